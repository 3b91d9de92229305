//! The active's side of one stand-in: it sends the log that is not secured yet.

use std::ops::Range;
use std::time::Duration;

use candor_store::{Epoch, Position};

use super::failures::FAILS_AFTER;
use super::lateness::{Lateness, Pace};
use crate::active::WINDOW_BYTES;
use crate::context::{BATCH_BYTES, Context};
use crate::stand_in::Request;
use crate::{InstanceId, NodeId};

/// Without an answer for this long, a message may have been lost.
const SEND_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// While mail is rare, no single debt lasts that long. So this many in a row count the same.
const SILENT_AFTER_MISSES: u32 = 8;

#[derive(Default)]
pub(super) struct StandInFeed {
    /// It has been asked to save the log up to here, though not all may have been sent.
    due: Position,
    sent: Position,
    /// It has the log from where that is secured up to here.
    saved: Position,
    /// If some log was left out, it counts only from here: see [`Self::skip_to_commit`].
    counts_from: Position,
    /// When it last saved more, or was sent something while it owed nothing.
    progressed: Duration,
    pub lateness: Lateness,
    /// See [`Pace`].
    allowance: Duration,
    /// It could not save what it was last sent.
    pub is_refusing: bool,
    /// How often in a row its log was secured elsewhere, and it never saved that.
    misses: u32,
}

impl StandInFeed {
    pub fn holds(&self) -> Position {
        match self.saved >= self.counts_from {
            true => self.saved,
            false => Position(0),
        }
    }

    pub fn observe(&mut self, paired: Position, secured: Position, now: Duration, pace: &Pace) {
        // Log that another disk has secured is not sent again, so it is not owed for long.
        if self.due <= secured && now >= self.progressed + SEND_AGAIN_AFTER + pace.allowance {
            *self = Self {
                misses: (self.misses).saturating_add((self.saved < self.sent).into()),
                ..Self::default()
            };
        }
        self.allowance = pace.allowance;
        self.lateness
            .observe(self.saved, paired.min(self.due), now, pace);
    }

    /// One that never saved its last log is not waited for again.
    pub fn is_overdue(&self, limit: Duration, now: Duration) -> bool {
        self.is_refusing || self.misses > 0 || self.lateness.has_owed_for(limit, now)
    }

    pub fn owes_answer(&self) -> bool {
        self.saved < self.sent
    }

    pub fn is_silent(&self, now: Duration) -> bool {
        self.lateness.has_owed_for(FAILS_AFTER, now) || self.misses >= SILENT_AFTER_MISSES
    }

    pub fn saved(&mut self, range: Option<Range<Position>>, secured: Position, now: Duration) {
        self.is_refusing = range.is_none();
        if range.is_some() {
            self.misses = 0;
        }
        if let Some(range) = range
            && range.start <= self.saved.max(secured)
            && range.end > self.saved
        {
            (self.saved, self.progressed) = (range.end, now);
        }
    }

    /// Returns whether it has begun to send some log again.
    pub fn ship(
        &mut self,
        cx: &mut Context,
        node: NodeId,
        active: (Epoch, InstanceId),
        unsecured: Range<Position>,
        may_give_way: bool,
    ) -> bool {
        if unsecured.is_empty() {
            return false;
        }
        self.due = unsecured.end;
        let mut needed = self.saved.max(unsecured.start);
        let is_repeat =
            self.sent > needed && cx.since(self.progressed) >= SEND_AGAIN_AFTER + self.allowance;
        if self.sent <= needed || is_repeat {
            (self.sent, self.progressed) = (self.sent.min(needed), cx.now);
        }
        let mut next = self.sent.max(needed);
        while next < unsecured.end && next - needed < WINDOW_BYTES {
            let until = unsecured.end.min(next + BATCH_BYTES);
            let batch = cx.store.recent_records(next).map(|records| {
                let batch = records.take_while(|record| record.position() < until);
                Vec::from_iter(batch.map(|record| record.bytes().clone()))
            });
            match batch {
                Some(records) => {
                    next = next + records.iter().map(|it| it.len() as u64).sum::<u64>();
                    self.sent = next;
                    cx.ask_stand_in(
                        node,
                        Request::Save {
                            active,
                            records,
                            may_give_way,
                        },
                    );
                }
                None if self.skip_to_commit(cx) => (next, needed) = (self.saved, self.saved),
                None => break,
            }
        }
        is_repeat
    }

    /// Leaves out log that was committed without a third disk, and has left memory since: `gap` sends it.
    /// A new record carries that commit position. Once the stand-in has it, it is as good as a note in the coordinator.
    fn skip_to_commit(&mut self, cx: &mut Context) -> bool {
        let has_record = cx.store.mark(cx.store.end().mark, cx.nonce).is_ok();
        if has_record {
            self.saved = cx.store.committed();
            self.counts_from = cx.store.end().position;
        }
        has_record
    }
}
