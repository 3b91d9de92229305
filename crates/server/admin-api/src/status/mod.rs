//! The body of `GET /v1/status`.

mod moves;
mod survey;
#[cfg(test)]
pub(crate) mod tests;

use std::fmt;

use candor_disk::{DatabaseId, ReadPath};
use candor_replica::{NodeId, RepairCounts, SpaceReport};
use candor_store::Epoch;
use serde::{Deserialize, Serialize};

use super::health::SuspicionStatus;

pub use moves::MoveStatus;
pub use survey::Survey;

#[derive(Debug, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub page_bytes: usize,
    /// What is up or reachable is as this node sees it.
    pub answered_by: NodeId,
    pub coordinator_reachable: bool,
    /// If it answers reads but takes no writes: why, and what to do.
    pub coordinator_problem: Option<String>,
    /// What needs an operator although the coordinator works.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub coordinator_warnings: Vec<String>,
    pub nodes: Vec<NodeStatus>,
    pub databases: Vec<DatabaseStatus>,
    /// The node that answers cannot tell whether databases have been added.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_lack_databases: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub archive: Option<super::archive::ArchiveStatus>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub id: NodeId,
    pub up: bool,
    /// Its release and commit, and the highest format level that those read. Set while it is up.
    pub version: Option<String>,
    pub build_level: Option<u64>,
    /// The cluster's format level, if it is up and has heard of that.
    pub level: Option<u64>,
    pub rack: String,
    /// Empty if it is down, or its data folder is its only disk.
    #[serde(default)]
    pub disks: Vec<candor_host::DiskReport>,
    /// It is to have no copy. `GET /v1/fleet` shows how far that is.
    pub draining: bool,
    /// The databases that have moved away, and whose old copies it keeps as sources of pages.
    /// Known only while it is up.
    #[serde(default)]
    pub old_copies: Vec<DatabaseId>,
    /// The databases of which it may have an old copy that cannot be asked for a page.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub silent_old_copies: Vec<DatabaseId>,
    /// The paths of what it has set aside of databases that no longer have a copy there.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub set_aside: Vec<(DatabaseId, String)>,
    /// How reads, and so all checks, reach its disk. Set while it is up.
    pub read_path: Option<ReadPath>,
    /// Absent if the node is down, or its disk does not tell its size.
    pub disk: Option<SpaceReport>,
    /// Set while other nodes find it slow.
    pub suspected: Option<SuspicionStatus>,
    /// Why it does not count towards the quorum of a failover, although it is up.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub no_vote: Option<String>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct DatabaseStatus {
    pub id: DatabaseId,
    pub epoch: Epoch,
    /// Set only while the database is online.
    pub active: Option<NodeId>,
    /// Where it is active when all is well.
    pub preferred: Option<NodeId>,
    pub state: DatabaseState,
    pub waiting_for: Vec<NodeId>,
    /// Why it waits.
    pub reason: Option<String>,
    /// Why it may tell senders to try again although it is online.
    pub short_of_room: Option<String>,
    /// In order of preference for being active.
    pub copies: Vec<CopySummary>,
    /// The new copy joins `copies` only when the move has finished.
    #[serde(rename = "move", default, skip_serializing_if = "Option::is_none")]
    pub moving: Option<MoveStatus>,
    /// As the active counts them. `GET /v1/quarantine` names them.
    pub quarantined_mailboxes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DatabaseState {
    Online,
    Activating,
    Waiting,
}

/// Figures that nobody knows, such as those of a dead node, are zero.
#[derive(Debug, Serialize, Deserialize)]
pub struct CopySummary {
    pub node: NodeId,
    /// Which of the node's disks holds it, from 1. Known only while the node is up.
    pub disk: Option<candor_host::DiskNumber>,
    pub state: CopyState,
    pub lag_bytes: u64,
    pub lag_ms: u64,
    #[serde(flatten)]
    pub counts: RepairCounts,
    pub pages_pending: u64,
    /// Pending pages that no source that is up can supply.
    pub pages_unrepairable: u64,
    /// Pages that were repaired or seeded, or still have to be, and have not been read back yet.
    pub pages_unconfirmed: u64,
    /// Pages whose repair the disk keeps losing. They count as pending.
    pub pages_rejected: u64,
    /// Log that is kept beyond the ring.
    pub kept_log_bytes: u64,
    /// Why not all the log that should be kept can be.
    pub kept_log_alarm: Option<String>,
    pub pages: u32,
    /// The scrubber's place among those pages.
    pub scrubbed_to: u32,
    /// The same for a verification, if one is reading.
    pub verified_to: Option<u32>,
    /// Recent writes are being read back, because a bad page was found on this disk.
    pub sweeping: bool,
    /// The disk has been caught again and again, so this copy avoids being active.
    pub disk_lies: bool,
    /// Why the copy is down although its node is up.
    pub problem: Option<String>,
    /// It holds changes that the database does not, and waits to be set aside.
    pub diverged: bool,
    /// The paths of earlier files of this copy, which hold changes that the database gave up.
    pub set_aside: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CopyState {
    Healthy,
    CatchingUp,
    Seeding,
    Repairing,
    Down,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "node {0} may not know every database, since it lacks news from the coordinator and the other \
     nodes; ask another node"
)]
pub struct MayLackDatabases(pub NodeId);

impl ClusterStatus {
    /// For a command that is to cover the whole cluster.
    pub fn all_databases(&self) -> Result<Vec<DatabaseId>, MayLackDatabases> {
        match self.may_lack_databases {
            true => Err(MayLackDatabases(self.answered_by)),
            false => Ok(self.databases.iter().map(|it| it.id).collect()),
        }
    }

    /// The nodes that may have a page of the database, and cannot be asked for it.
    pub fn silent_sources(&self, database: DatabaseId) -> Vec<NodeId> {
        let own = self.databases.iter().filter(|it| it.id == database);
        let down = (own.flat_map(|it| &it.copies)).filter(|it| it.state == CopyState::Down);
        let old = (self.nodes.iter())
            .filter(|it| it.silent_old_copies.contains(&database) || self.may_hide_old_copies(it));
        down.map(|it| it.node).chain(old.map(|it| it.id)).collect()
    }

    /// Whether the node is down, and all its copies have moved away.
    pub fn may_hide_old_copies(&self, node: &NodeStatus) -> bool {
        let mut copies = self.databases.iter().flat_map(|it| &it.copies);
        !node.up && copies.all(|it| it.node != node.id)
    }
}

impl DatabaseStatus {
    pub fn is_healthy(&self) -> bool {
        let is_healthy = |copy: &CopySummary| copy.state == CopyState::Healthy;
        self.state == DatabaseState::Online && self.copies.iter().all(is_healthy)
    }
}

impl fmt::Display for DatabaseState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl fmt::Display for CopyState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}
