//! Keeps a folder's UIDs within reach of the next skip: journal/reserving-uids.md.
//!
//! A folder's UIDs are cut into *ranges* of half a skip. While the commit that has entered a range could be
//! forgotten unseen, the folder enters no further one. So a skip passes over all that clients can have seen.
//! This module stops a change that would enter a range, and `database::uid_ranges` lets it go on.

use super::skips::SKIPPED_UIDS;
use crate::account::mailbox::Mailbox;
use crate::job::{Result, Stop};
use crate::schema::FolderState;

pub(crate) const RANGE_UIDS: u64 = SKIPPED_UIDS as u64 / 2;

impl Mailbox<'_> {
    /// Refuses unless the folder can give out `uids` more UIDs, and hold `growth` more messages.
    pub fn check_room(&self, folder: &FolderState, uids: u64, growth: u64) -> Result<()> {
        folder.check_room(uids, growth)?;
        let next = u64::from(folder.next_uid().0);
        match (next + uids) / RANGE_UIDS - next / RANGE_UIDS {
            ranges if ranges > self.allowed_uid_ranges => Err(Stop::NewUidRanges(ranges)),
            _ => Ok(()),
        }
    }
}
