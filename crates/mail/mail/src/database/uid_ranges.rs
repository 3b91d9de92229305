//! Lets a change enter new [ranges of UIDs](crate::folder::uid_ranges), and has the coordinator note that.
//!
//! | the change enters | it runs | its account is answered |
//! |---|---|---|
//! | one range | once the account's last such change is noted | at once |
//! | more | once all earlier log is noted, which shows that the coordinator works | once it is noted itself |
//!
//! Only the active's memory is needed, since the coordinator has each later epoch before anything is served in it.

use std::collections::BTreeMap;

use candor_store::{JobId, Position};

use super::Database;
use crate::AccountKey;

#[derive(Default)]
pub(super) struct UidRanges {
    /// Each account's last change that has entered a range, until that is noted.
    unnoted: BTreeMap<AccountKey, Entering>,
}

#[derive(Clone, Copy)]
struct Entering {
    end: Position,
    ranges: u64,
}

impl UidRanges {
    pub fn forget_noted(&mut self, noted: Position) {
        self.unnoted.retain(|_, it| it.end > noted);
    }
}

impl Database {
    /// For a job that would enter new ranges. If so, it is ready again once the note is there.
    pub(super) fn awaits_uid_range(&mut self, id: JobId) -> bool {
        let Some(job) = self.jobs.get_mut(&id).filter(|it| it.new_uid_ranges > 0) else {
            return false;
        };
        let last = self.uid_ranges.unnoted.get(&job.call.request.account.key());
        let earlier_log = (job.new_uid_ranges > 1).then_some(job.log_end);
        let awaited = last.map(|it| it.end).max(earlier_log);
        self.awaits_note(id, awaited)
    }

    /// The job has written a record that ends at `end`.
    pub(super) fn note_uid_ranges(&mut self, id: JobId, end: Position) {
        let job = self.jobs.get_mut(&id).expect("it has just run");
        let ranges = std::mem::take(&mut job.new_uid_ranges);
        let account = job.call.request.account.key();
        (self.uid_ranges.unnoted).insert(account, Entering { end, ranges });
        self.replica.have_noted(end);
    }

    /// The note that must come before any answer which may show the account's newest UIDs.
    pub(super) fn note_before_answer(&self, id: JobId) -> Option<Position> {
        let job = &self.jobs[&id];
        let last = (self.uid_ranges.unnoted).get(&job.call.request.account.key())?;
        (last.ranges > 1 && job.tells_of >= last.end).then_some(last.end)
    }

    pub(super) fn awaits_note(&mut self, id: JobId, position: Option<Position>) -> bool {
        let Some(position) = position.filter(|&it| !self.replica.have_noted(it)) else {
            return false;
        };
        self.jobs.entry(id).and_modify(|it| it.log_end = position);
        self.awaiting_note.insert((position, id))
    }
}
