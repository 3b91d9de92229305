//! What a copy tells the operator about itself.

use std::time::Duration;

use candor_store::{Epoch, Position};
use serde::{Deserialize, Serialize};

use crate::{NodeId, Waiting};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RoleName {
    Leaderless,
    /// Has claimed an epoch, and does not serve yet.
    Activating,
    Active,
    Passive {
        of: NodeId,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyStatus {
    pub role: RoleName,
    /// The highest epoch that the copy knows of.
    pub epoch: Epoch,
    /// Trusted, and either active or abreast of the active.
    pub caught_up: bool,
    /// Taking a flush map from the active, or the pages that it names.
    pub seeding: bool,
    pub log_end: Position,
    pub applied: Position,
    pub pages_detected: u64,
    pub pages_repaired: u64,
    pub pages_pending: u64,
    /// Set while the database takes no mail, if this copy knows why.
    pub waiting: Option<Waiting>,
    /// A write that the disk keeps refusing, or that it hangs.
    pub disk_trouble: Option<String>,
    /// Known only to the active, and only for the passives that it is feeding.
    pub passives: Vec<PassiveStatus>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PassiveStatus {
    pub node: NodeId,
    pub lag_bytes: u64,
    pub lag: Duration,
    /// Trusted, answering, and listed in the coordinator's record.
    pub is_acker: bool,
}
