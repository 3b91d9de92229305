//! Mail that a transfer has taken out of its folder, and that can still be put back. Or that was
//! expunged under a legal hold, or that an operator has withdrawn.

use serde::{Deserialize, Serialize};

use super::{Flags, FolderId, InternalDate, Uid};

/// Counted in the time that the database is served, so it is never less by any clock.
pub const HIDDEN_DAYS: u64 = 30;
/// Level 7. It never comes.
const WITHDRAWN_DUE: u64 = u64::MAX - 1;

/// Never used twice within an account. What a transfer hid later has a higher one, and what a legal
/// hold has kept comes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HiddenId {
    /// When it may be destroyed, in seconds of the database's own count.
    pub(crate) due: u64,
    pub(crate) folder: FolderId,
    pub(crate) uid: Uid,
    pub(crate) stored: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HiddenMessage {
    pub id: HiddenId,
    /// The name that its folder had.
    pub folder: String,
    pub flags: Flags,
    pub date: InternalDate,
    pub bytes: u64,
    /// Until it may be destroyed. The highest number while the account is under a legal hold.
    pub seconds_left: u64,
}

impl HiddenId {
    /// The folder and UID that its message had.
    pub fn former_place(self) -> (FolderId, Uid) {
        (self.folder, self.uid)
    }

    pub(crate) fn kept_by_hold(folder: FolderId, uid: Uid, stored: u64) -> Self {
        Self {
            due: u64::MAX,
            folder,
            uid,
            stored,
        }
    }

    /// Then its owner has deleted it, and must not get it back unasked.
    pub fn is_kept_by_hold(self) -> bool {
        self.due == u64::MAX
    }

    pub(crate) fn withdrawn(folder: FolderId, uid: Uid, stored: u64) -> Self {
        Self {
            due: WITHDRAWN_DUE,
            ..Self::kept_by_hold(folder, uid, stored)
        }
    }

    /// Then an operator has taken it out of sight, and only that order's reinstatement puts it back.
    pub fn is_withdrawn(self) -> bool {
        self.due == WITHDRAWN_DUE
    }

    pub fn is_hidden_by_transfer(self) -> bool {
        self.due < WITHDRAWN_DUE
    }

    /// The one that it had in its folder.
    pub fn uid(self) -> Uid {
        self.uid
    }
}
