//! How many I/Os background repair may have of one disk: this node's, or a peer's.
//!
//! Nobody knows how many a disk can do. So repair is charged for the time that its requests take,
//! which grows as the disk gets busy, and it has so few under way that a commit never queues long.

use std::time::Duration;

use crate::TICK;

const MAX_IOS_IN_FLIGHT: usize = 4;
/// A request is charged this many times as long as it took.
const CHARGE_FACTOR: u32 = 3;
/// So repair has 25 I/Os a second however busy or far away the disk is, if they end that soon.
const MAX_CHARGE_AN_IO: Duration = Duration::from_millis(40);

#[derive(Default)]
pub(super) struct IoBudget {
    in_flight: usize,
    spent_until: Duration,
}

impl IoBudget {
    /// How many may begin now. A copy that gets none asks again a tick later, so that much is lent.
    pub fn available(&self, now: Duration) -> usize {
        match now + TICK < self.spent_until {
            true => 0,
            false => MAX_IOS_IN_FLIGHT.saturating_sub(self.in_flight),
        }
    }

    pub fn begin(&mut self, ios: usize) {
        self.in_flight += ios;
    }

    pub fn end(&mut self, ios: usize) {
        self.in_flight -= ios;
    }

    pub fn charge(&mut self, ios: usize, took: Duration, now: Duration) {
        let charge = (took * CHARGE_FACTOR).min(MAX_CHARGE_AN_IO * ios as u32);
        self.spent_until = self.spent_until.max(now) + charge;
    }
}

/// For each of the items, how many I/Os it takes together with those before it.
pub(super) fn count_ios<T>(items: &[T], share_one: impl Fn(&T, &T) -> bool) -> Vec<usize> {
    let runs = items.chunk_by(share_one).zip(1..);
    (runs.flat_map(|(run, ios)| std::iter::repeat_n(ios, run.len()))).collect()
}
