//! What work costs, in about the time that it takes the node. It is reckoned from what a job read
//! and wrote, because a clock would also count the time in which the thread was not running.

use std::time::Duration;

use super::super::sizes::reply_bytes;
use crate::job::Stride;
use crate::{Answer, Flags, News, Reply};

/// Any attempt of a job, also one that is interrupted.
pub const ATTEMPT: Duration = Duration::from_micros(20);
/// For a job that had to wait for its turn, and then asks for pages. Its real cost is known only
/// later, and meanwhile all the account's other jobs would ask for theirs.
pub const DEPOSIT: Duration = Duration::from_millis(1);
/// A change that brings more than this is not a small one.
pub const SMALL_CHANGE_BYTES: usize = 256 << 10;

/// It is shipped, written twice and read back, on three copies.
const LOG_BYTE_NANOS: u64 = 10;
const REPLY_BYTE_NANOS: u64 = 2;
/// The unit of a [`Stride`]: one record looked up.
const RECORD_NANOS: u64 = 750;
const KEYWORD_NANOS: u64 = 200;

pub fn of_log(bytes: u64) -> Duration {
    Duration::from_nanos(bytes * LOG_BYTE_NANOS)
}

pub fn of_step(stride: Stride) -> Duration {
    Duration::from_nanos(stride.records() as u64 * RECORD_NANOS)
}

pub fn of_reply(reply: &Reply) -> Duration {
    let of_row = |flags: &Flags| 2 * RECORD_NANOS + flags.keywords.len() as u64 * KEYWORD_NANOS;
    let rows = match &reply.answer {
        // It may have looked at a whole stride of messages, and found no change.
        Answer::Messages {
            messages,
            next: Some(_),
        } if messages.is_empty() => Stride::USUAL.records() as u64 * RECORD_NANOS,
        Answer::Messages { messages, .. } => messages.iter().map(|it| of_row(&it.flags)).sum(),
        Answer::Matching { next: Some(_), .. } => Stride::USUAL.records() as u64 * RECORD_NANOS,
        Answer::SaveDates { dates, .. } => dates.len() as u64 * RECORD_NANOS,
        Answer::Sizes { next: Some(_), .. } => Stride::USUAL.records() as u64 * RECORD_NANOS,
        Answer::Sizes { sizes, .. } => sizes.len() as u64 * RECORD_NANOS,
        Answer::EmailIds { ids, .. } => ids.len() as u64 * RECORD_NANOS,
        Answer::Names(names) => names.len() as u64 * RECORD_NANOS,
        Answer::Folders(folders) | Answer::FoldersWithSalts(folders, _) => {
            folders.len() as u64 * RECORD_NANOS
        }
        _ => 0,
    };
    let news = match &reply.news {
        Some(News::Changes(changes)) => changes.flags.iter().map(|it| of_row(&it.2)).sum(),
        _ => 0,
    };
    Duration::from_nanos(rows + news + reply_bytes(reply) as u64 * REPLY_BYTE_NANOS)
}
