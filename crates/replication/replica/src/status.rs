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
    /// Pages that were bad or missing, and have not been read right from the disk since.
    pub pages_unconfirmed: u64,
    /// Those of them whose repair the disk has lost twice. They count as pending too.
    pub pages_rejected: u64,
    pub kept_log: KeptLog,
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
    /// Its watch on the coordinator, while it waits for nodes that an operator can answer for.
    pub unproven_watch: Option<u64>,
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
    /// Trusted, answering, listed in the coordinator's record, and not being taken off it.
    pub is_acker: bool,
}

/// A database runs on two disks, since every further one has failed, or is unknown to the coordinator.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TwoDisks {
    /// The nodes that could stand in, but refuse the log. While there are any, new mail is put off.
    pub without_room: Vec<NodeId>,
}

/// The log that a copy keeps beyond its ring (I9).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct KeptLog {
    pub bytes: u64,
    /// The part that is known to be needed by a page that is not right on this disk.
    pub last_source_bytes: u64,
    pub alarm: Option<KeptLogAlarm>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum KeptLogAlarm {
    #[error(
        "it cannot keep all the log for the archive, or for a copy that is away or unsound, and gives up the oldest. \
         No mail is lost, but less could be rebuilt if this disk lies. Bring that back, or make room"
    )]
    OutOfRoom,
    #[error(
        "it cannot save log that may be the last source of a page ({0}). Nothing is discarded, \
         but it takes no new mail. Make room on the disk, or replace it"
    )]
    CannotSave(String),
    #[error(
        "its disk does not take pages, and the log that is kept for them fills its share of the disk. \
         Nothing is discarded, but it takes no new mail. Replace the disk"
    )]
    LastSourcesFillBudget,
    #[error(
        "some of the log that it keeps is damaged on its disk, so less could be rebuilt from it. \
         Nothing is discarded. Restore three sound copies, then replace the disk"
    )]
    Damaged,
}
