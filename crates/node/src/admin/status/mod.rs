//! The body of `GET /v1/status`.

mod survey;
#[cfg(test)]
mod tests;

use std::fmt;

use candor_disk::DatabaseId;
use candor_replica::NodeId;
use candor_store::Epoch;
use serde::{Deserialize, Serialize};

pub use survey::Survey;

#[derive(Debug, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub page_bytes: usize,
    /// What is up or reachable is as this node sees it.
    pub answered_by: NodeId,
    pub coordinator_reachable: bool,
    pub nodes: Vec<NodeStatus>,
    pub databases: Vec<DatabaseStatus>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub id: NodeId,
    pub up: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct DatabaseStatus {
    pub id: DatabaseId,
    pub epoch: Epoch,
    /// Set only while the database is online.
    pub active: Option<NodeId>,
    pub state: DatabaseState,
    pub waiting_for: Vec<NodeId>,
    /// Why it waits.
    pub reason: Option<String>,
    /// In order of preference for being active.
    pub copies: Vec<CopySummary>,
    /// A request that needs a bad page waits or is told to try again. No mailbox is set aside.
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
    pub state: CopyState,
    pub lag_bytes: u64,
    pub lag_ms: u64,
    pub pages_detected: u64,
    pub pages_repaired: u64,
    pub pages_pending: u64,
    /// Why the copy is down although its node is up.
    pub problem: Option<String>,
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
