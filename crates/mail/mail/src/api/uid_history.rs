//! Which of a folder's UIDs were given out before a forcing. Those that it undoes are given out again.

use candor_store::Epoch;
use serde::{Deserialize, Serialize};

use super::{TransferId, Uid};

/// A timeline that began below this level has left no trace in the folders.
pub const UID_HISTORY_LEVEL: u64 = 5;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UidHistory {
    /// The account's.
    pub(crate) timeline: Epoch,
    /// The last two timelines in which the folder changed, the later first, each with the UIDNEXT that it reached.
    pub(crate) reached: [(Epoch, Uid); 2],
    /// A skip or a transfer can pass over UIDs without giving them to messages.
    pub(crate) gaps: (u64, Option<TransferId>),
}

impl UidHistory {
    /// For a folder in two timelines: both gave the UIDs below this to the same messages.
    /// `None` if that cannot be told.
    pub fn parted_at(&self, other: &Self) -> Option<Uid> {
        if self.timeline == other.timeline || self.gaps != other.gaps {
            return None;
        }
        self.reached.iter().find_map(|&(timeline, ours)| {
            let &(_, theirs) = other.reached.iter().find(|it| it.0 == timeline)?;
            Some(ours.min(theirs))
        })
    }
}
