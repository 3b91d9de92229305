//! What a node keeps of one database's record.

use candor_store::Epoch;
use serde::{Deserialize, Serialize};

use crate::failover::VERSIONS_PER_EPOCH;
use crate::{Assignment, NodeId};

/// The latest of all the records that went into it. They may be merged in any order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Seen {
    /// The highest epoch that was claimed.
    pub claimed: Epoch,
    /// These three are from one record.
    pub published: Epoch,
    pub placement_number: u64,
    pub copies: Vec<NodeId>,
}

impl Seen {
    pub fn of(record: &Assignment) -> Self {
        Self {
            claimed: record.epoch,
            published: record.published_epoch,
            placement_number: record.placement_number,
            copies: record.copies.clone(),
        }
    }

    /// Returns whether anything was new.
    pub fn merge(&mut self, other: &Self) -> bool {
        let is_later = other.is_later_than(self);
        let (is_new, claimed) = (
            other.claimed > self.claimed,
            other.claimed.max(self.claimed),
        );
        if is_later {
            self.clone_from(other);
        }
        self.claimed = claimed;
        is_later || is_new
    }

    /// A claim alone makes no record later, since it can be made on one that has gone back.
    pub fn is_later_than(&self, other: &Self) -> bool {
        self.rank() > other.rank()
    }

    /// A forcing raises the placement's number by whole blocks, and comes first. Within a block the
    /// published epoch does, so that a step of a move which a restore undid for good is overtaken.
    fn rank(&self) -> (u64, Epoch, u64) {
        let number = self.placement_number;
        (number / VERSIONS_PER_EPOCH, self.published, number)
    }
}
