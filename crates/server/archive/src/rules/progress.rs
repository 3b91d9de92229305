//! What the archive holds of one timeline, and so what is due.

use std::collections::BTreeSet;
use std::time::Duration;

use candor_store::Position;

use crate::format::{SegmentName, SetKind, SetName};
use crate::{Settings, UnixMs};

/// A set that lacks pages is taken again this soon, since their repair may have succeeded.
const RETRY_HOLED_SET_AFTER: Duration = Duration::from_secs(600);
/// This much log is uploaded at once, so that the ring does not overtake the archive.
pub(crate) const BACKLOG_BYTES: u64 = 4 << 20;

#[derive(Clone, Debug)]
pub(crate) struct Progress {
    /// The archived log is unbroken from here to `end`.
    unbroken_from: Position,
    pub end: Position,
    /// Of the whole sets that this log covers the start of, the one that needs least of it.
    base: Option<SetName>,
    /// The newest that is not partial.
    pub last_set: Option<SetName>,
    /// Nothing counts as restorable until their packs have been looked for.
    unchecked: BTreeSet<SetName>,
}

impl Progress {
    /// Both are in order. An empty archive starts at `applied`.
    pub fn new(sets: &[SetName], segments: &[SegmentName], applied: Position) -> Self {
        let log_end = segments.iter().map(|segment| segment.end).max();
        let finished = || sets.iter().filter(|set| set.kind != SetKind::Partial);
        let end = (log_end.max(finished().map(|set| set.from).max())).unwrap_or(applied);
        let mut by_end = segments.to_vec();
        by_end.sort_unstable_by_key(|segment| segment.end);
        let mut unbroken_from = end;
        for segment in by_end.iter().rev() {
            if segment.end >= unbroken_from {
                unbroken_from = unbroken_from.min(segment.start);
            }
        }
        let mut progress = Self {
            unbroken_from,
            end,
            base: None,
            last_set: None,
            unchecked: BTreeSet::new(),
        };
        finished().for_each(|&set| progress.set_uploaded(set));
        progress
    }

    /// How far the archive alone could bring the database back.
    pub fn restorable(&self) -> Option<Position> {
        let base = self.base.filter(|_| self.unchecked.is_empty())?;
        (base.through <= self.end).then_some(self.end)
    }

    pub fn has_log_from(&self, position: Position) -> bool {
        (self.unbroken_from..=self.end).contains(&position)
    }

    pub fn set_uploaded(&mut self, set: SetName) {
        self.last_set = Some(set);
        let is_base = set.kind == SetKind::Whole && set.from >= self.unbroken_from;
        if is_base && self.base.is_none_or(|base| set.through < base.through) {
            self.base = Some(set);
        }
    }

    pub fn await_check_of(&mut self, sets: BTreeSet<SetName>) {
        self.unchecked = sets;
    }

    pub fn unchecked_sets(&self) -> BTreeSet<SetName> {
        self.unchecked.clone()
    }

    /// The `spoilt` ones have lost pages. If the last is among them, another is due.
    pub fn sets_checked(&mut self, spoilt: &[SetName]) {
        self.unchecked.clear();
        self.base.take_if(|_| !spoilt.is_empty());
        self.last_set.take_if(|it| spoilt.contains(it));
    }

    /// No copy has the log up to `position` any more. Only a set from there on makes up for that.
    pub fn skip_to(&mut self, position: Position) {
        (self.unbroken_from, self.end) = (position, position);
        self.base.take_if(|base| base.from < position);
    }

    /// `awaited` is how far somebody waits for the archive to get.
    pub fn is_segment_due(
        &self,
        applied: Position,
        awaited: Position,
        since_last: Duration,
        settings: &Settings,
    ) -> bool {
        let awaited = awaited.max(self.base.map_or(awaited, |base| base.through));
        applied > self.end
            && (awaited > self.end
                || since_last >= settings.log_every
                || applied - self.end >= BACKLOG_BYTES)
    }

    pub fn is_set_due(&self, applied: Position, now: UnixMs, settings: &Settings) -> bool {
        let Some(last) = self.last_set.filter(|set| set.from >= self.unbroken_from) else {
            return true;
        };
        let (age, log_bytes) = (now.since(last.time), applied - last.from);
        (last.kind == SetKind::Holed && age >= RETRY_HOLED_SET_AFTER)
            || log_bytes >= settings.page_set_after_bytes
            || (log_bytes > 0 && age >= settings.page_set_every)
    }

    pub fn lacks_pages(&self) -> bool {
        self.base.is_none() && self.last_set.is_some_and(|set| set.kind == SetKind::Holed)
    }
}
