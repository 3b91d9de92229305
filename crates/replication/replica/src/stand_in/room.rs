//! How much log a stand-in keeps (I9).
//!
//! | the active last said that the log is | once the room is used up |
//! |---|---|
//! | about to be released | nothing goes. New log is refused, so the next third party takes it |
//! | lasting: a copy is away or unsound, or it may be the last source of a page | the same |
//! | to give way, since no other node has room for more | the older half goes, with an alarm |

use candor_disk::DiskSpace;
use serde::{Deserialize, Serialize};

/// A database may have this much even if others have used up the share, unless the disk is nearly full.
pub const STAND_IN_BASE_BYTES: u64 = 32 << 20;
/// Precautions end while this share of the disk can still be filled with mail.
const MAIL_ROOM_PERCENT: u64 = 5;

/// The rows of that table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Need {
    #[default]
    Passing,
    Precaution,
    Lasting,
}

/// The room for one database, whose files have `own_bytes` of the `all_bytes` that the node holds as a
/// stand-in. Together they take at most `percent` of the disk, and half of what it has to spare.
pub fn stand_in_room(disk: DiskSpace, percent: u8, all_bytes: u64, own_bytes: u64) -> u64 {
    let hundredth = disk.total_bytes / 100;
    let spare = (disk.free_bytes + all_bytes).saturating_sub(hundredth * MAIL_ROOM_PERCENT);
    let share = (hundredth * u64::from(percent)).min(spare / 2);
    let base = STAND_IN_BASE_BYTES.min((disk.free_bytes + own_bytes) / 16);
    (share + own_bytes).saturating_sub(all_bytes).max(base)
}
