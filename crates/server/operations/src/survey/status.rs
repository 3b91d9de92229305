//! How a database and its copies are. It is part of the body of `GET /v1/status`.

use std::fmt;

use candor_disk::DatabaseId;
use candor_replica::{NodeId, RepairCounts};
use candor_store::Epoch;
use serde::{Deserialize, Serialize};

use super::MoveStatus;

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
