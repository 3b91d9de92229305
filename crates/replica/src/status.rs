//! What a copy tells the operator about itself.

use std::time::Duration;

use candor_store::{Epoch, Position};
use serde::{Deserialize, Serialize};

use crate::{Loss, NodeId, RepairCounts, Room, Waiting};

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
    pub counts: RepairCounts,
    pub pages_pending: u64,
    /// Pending pages that no source that is up can supply.
    pub pages_unrepairable: u64,
    /// More bad pages may be about to be found.
    pub sweeping: bool,
    /// The scrubber's place, and the number of pages.
    pub scrubbed: (u32, u32),
    /// The same for a verification, if one is running.
    pub verified: Option<(u32, u32)>,
    /// The disk has been caught again and again, so this copy avoids being active.
    pub disk_lies: bool,
    /// Set while the database takes no mail, if this copy knows why.
    pub waiting: Option<Waiting>,
    /// Set while it waits, unless for the coordinator.
    pub loss: Option<Box<Loss>>,
    /// The copies that this leader cannot feed until they have been set aside.
    pub diverged: Vec<NodeId>,
    /// A write that the disk keeps refusing, or that it hangs.
    pub disk_trouble: Option<String>,
    /// See [`crate::Replica::room`].
    pub room: Room,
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
