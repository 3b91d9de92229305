//! Mail that a transfer has taken out of its folder, and that can still be put back.

use serde::{Deserialize, Serialize};

use super::{Flags, FolderId, InternalDate, Uid};

/// Counted in the time that the database is served, so it is never less by any clock.
pub const HIDDEN_DAYS: u64 = 30;

/// Never used twice within an account. What was hidden later has a higher one.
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
    pub seconds_left: u64,
}

impl HiddenId {
    /// The one that it had in its folder.
    pub fn uid(self) -> Uid {
        self.uid
    }
}
