//! How far a third disk is behind the first two, in time.

use std::time::Duration;

use candor_store::Position;

use super::OVERDUE_AFTER;
use super::failures::FAILS_AFTER;
use crate::active::dispatch::ACK_LATE_AFTER;

const MAX_ALLOWANCE: Duration = Duration::from_secs(1);

/// Times the first acker. While even that is slow, all disks have queues, and asking a further one
/// would only lengthen them. So the others get more time too.
#[derive(Default)]
pub(super) struct Pace {
    /// Log that has left, and when.
    timed: Option<(Position, Duration)>,
    /// What is added to each limit.
    pub allowance: Duration,
}

impl Pace {
    pub fn observe(&mut self, released: Position, on_acker: Position, now: Duration) {
        if let Some((_, since)) = self.timed.take_if(|(timed, _)| on_acker >= *timed) {
            self.allowance = MAX_ALLOWANCE.min(2 * now.saturating_sub(since + ACK_LATE_AFTER));
        }
        if on_acker < released && self.timed.is_none() {
            self.timed = Some((released, now));
        }
    }
}

#[derive(Default)]
pub(super) struct Lateness {
    /// The oldest log that the disk owes, and from when its time counts.
    owed: Option<(Position, Duration)>,
    due: Position,
    /// It was late with the last log that it saved. So the next group goes to a further disk at once,
    /// and a slow disk costs one wait, not one for each group.
    was_late: bool,
    has_failed: bool,
}

impl Lateness {
    pub fn observe(&mut self, holds: Position, due: Position, now: Duration, pace: &Pace) {
        if let Some((_, since)) = self.owed.take_if(|(owed, _)| holds >= *owed) {
            self.was_late = now >= since + ACK_LATE_AFTER;
            self.has_failed &= now >= since + OVERDUE_AFTER;
        } else if due > self.due && holds >= due {
            self.was_late = false;
        }
        self.due = due;
        if holds < due && self.owed.is_none() {
            self.owed = Some((due, now + pace.allowance));
        }
        self.has_failed = holds < due && (self.has_failed || self.has_owed_for(FAILS_AFTER, now));
    }

    /// That lasts until it has caught up, so that no commit waits while it works off a backlog.
    pub fn has_failed(&self) -> bool {
        self.has_failed
    }

    pub fn is_late(&self, now: Duration) -> bool {
        self.was_late || self.has_owed_for(ACK_LATE_AFTER, now)
    }

    pub fn has_owed_for(&self, time: Duration, now: Duration) -> bool {
        self.owed.is_some_and(|(_, since)| now >= since + time)
    }

    /// Whether it is overdue, and when it will next become late or overdue.
    pub fn judge(&self, overdue_after: Duration, now: Duration) -> (bool, Option<Duration>) {
        let limits = self.owed.into_iter();
        let limits = limits.flat_map(|(_, since)| [since + ACK_LATE_AFTER, since + overdue_after]);
        let alarm = limits.filter(|&at| at > now).min();
        (self.has_owed_for(overdue_after, now), alarm)
    }
}
