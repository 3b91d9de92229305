//! Which of a folder's UIDs were given out before a forcing. Those that it undoes are given out again.

use candor_store::Epoch;
use serde::{Deserialize, Serialize};

use super::{FolderId, ModSeq, TransferId, Uid};

/// A timeline that began below this level has left no trace in the folders.
pub const UID_HISTORY_LEVEL: u64 = 5;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UidHistory {
    /// The account's.
    pub(crate) timeline: Epoch,
    /// The last two timelines in which the folder changed, the later first, each with the UIDNEXT and the MODSEQ that it reached.
    pub(crate) reached: [(Epoch, Uid, ModSeq); 2],
    /// A skip or a transfer can pass over UIDs without giving them to messages.
    pub(crate) gaps: (u64, Option<TransferId>),
}

impl UidHistory {
    /// For a folder in two timelines: both gave the UIDs below this to the same messages.
    /// `None` if that cannot be told.
    pub fn parted_at(&self, other: &Self) -> Option<Uid> {
        let [ours, theirs] = self.ends_of_common_timeline(other)?;
        Some(ours.0.min(theirs.0))
    }

    /// Likewise, the MODSEQ of the last change that both have.
    pub fn last_common_change(&self, other: &Self) -> Option<ModSeq> {
        let [(_, ours), (_, theirs)] = self.ends_of_common_timeline(other)?;
        let (lower, higher) = (ours.min(theirs), ours.max(theirs));
        (lower > ModSeq(0) && !crate::may_have_skipped(lower, higher)).then_some(lower)
    }

    fn ends_of_common_timeline(&self, other: &Self) -> Option<[(Uid, ModSeq); 2]> {
        if self.timeline == other.timeline || self.gaps != other.gaps {
            return None;
        }
        self.reached.iter().find_map(|ours| {
            let theirs = other.reached.iter().find(|it| it.0 == ours.0)?;
            Some([ours, theirs].map(|it| (it.1, it.2)))
        })
    }
}

/// The last ids that an account gave out in one timeline, and under one count of skips.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct IdsGiven {
    pub(crate) timeline: Epoch,
    pub(crate) skips: u64,
    pub last_folder: FolderId,
    /// A message keeps its stored id when it is moved or copied.
    pub last_stored: u64,
}

impl IdsGiven {
    /// For an account in two timelines: both gave the ids up to these to the same folders and messages.
    pub fn common(ours: &[Self], theirs: &[Self]) -> Option<Self> {
        ours.iter().find_map(|our| {
            let their =
                (theirs.iter()).find(|it| (it.timeline, it.skips) == (our.timeline, our.skips))?;
            Some(Self {
                last_folder: FolderId(our.last_folder.0.min(their.last_folder.0)),
                last_stored: our.last_stored.min(their.last_stored),
                ..*our
            })
        })
    }
}
