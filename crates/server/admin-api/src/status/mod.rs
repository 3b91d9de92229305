//! The body of `GET /v1/status`.

mod sites;
#[cfg(test)]
pub(crate) mod tests;

use candor_disk::{DatabaseId, ReadPath};
use candor_host::Suspect;
use candor_replica::{NodeId, SpaceReport};
use serde::{Deserialize, Serialize};

use super::health::SuspicionStatus;

pub use candor_operations::survey::{
    CopyState, CopySummary, DatabaseState, DatabaseStatus, MoveStatus, Survey,
};
pub use sites::{EtcdMembers, SiteStatus, judge_sites};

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
    /// Empty unless the nodes have sites.
    #[serde(default)]
    pub sites: Vec<SiteStatus>,
    pub nodes: Vec<NodeStatus>,
    pub databases: Vec<DatabaseStatus>,
    /// The node that answers cannot tell whether databases have been added.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_lack_databases: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub archive: Option<super::archive::ArchiveStatus>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cold: Option<super::cold::ColdStatus>,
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
    pub site: Option<String>,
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

    pub fn nodes_of_gone_sites(&self) -> impl Iterator<Item = NodeId> {
        let is_gone = |name: &String| (self.sites.iter()).any(|it| it.gone && it.name == *name);
        let nodes = self.nodes.iter();
        nodes.filter_map(move |it| it.site.as_ref().is_some_and(is_gone).then_some(it.id))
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

impl NodeStatus {
    pub fn of(survey: &Survey, id: NodeId, suspect: Option<Suspect>) -> NodeStatus {
        let up = survey.report(id).is_some();
        let disk = survey.report(id).and_then(|report| report.space);
        let read_path = survey.report(id).map(|report| report.read_path);
        NodeStatus {
            id,
            up,
            version: survey.report(id).map(|it| it.build.version.clone()),
            build_level: survey.report(id).map(|it| it.build.level),
            level: survey.report(id).map(|it| it.level).filter(|&it| it > 0),
            rack: String::new(),
            site: None,
            disks: survey
                .report(id)
                .map_or_else(Vec::new, |it| it.disks.clone()),
            draining: false,
            old_copies: Vec::new(),
            silent_old_copies: Vec::new(),
            set_aside: Vec::new(),
            read_path,
            disk,
            no_vote: survey.report(id).and_then(|it| it.no_vote.clone()),
            suspected: suspect.map(Into::into),
        }
    }
}
