//! How many bytes of pages may be in flight.
//!
//! The usual bound keeps commits quick. But a busy disk takes tens of milliseconds over each request,
//! so it then gets a few tens of MB a second, which is too little to work off a backlog.

use std::time::{Duration, Instant};

/// About a millisecond of a fast disk's time. More in flight adds waiting, but no speed.
pub(super) const USUAL_BYTES: usize = 1 << 20;

/// A reason to write more pages at once, though each commit then takes longer.
#[derive(Clone, Copy)]
pub(crate) enum Backlog {
    /// Mail has queued for the databases of a node that went.
    Failover,
    /// A passive lags. At the pace of its peers it would never catch up.
    Lag,
}

impl Backlog {
    /// The bound, and how long it lasts.
    fn allowance(self) -> (usize, Duration) {
        match self {
            Self::Failover => (8 * USUAL_BYTES, Duration::from_secs(3)),
            Self::Lag => (2 * USUAL_BYTES, Duration::from_millis(100)),
        }
    }
}

/// For each kind of backlog, its bound and the end of that.
#[derive(Default)]
pub(super) struct Haste([Option<(usize, Instant)>; 2]);

impl Haste {
    pub fn note(&mut self, backlog: Backlog, now: Instant) {
        let (bytes, time) = backlog.allowance();
        self.0[backlog as usize] = Some((bytes, now + time));
    }

    pub fn bound(&self, now: Instant) -> usize {
        let in_force = self.0.iter().flatten().filter(|(_, until)| now < *until);
        in_force.map(|it| it.0).max().unwrap_or(USUAL_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_widest_bound_holds_until_its_backlog_is_over() {
        let (mut haste, start) = (Haste::default(), Instant::now());
        let at = |millis| start + Duration::from_millis(millis);
        haste.note(Backlog::Failover, at(0));
        haste.note(Backlog::Lag, at(2950));
        let bounds = [2950, 3000, 3050].map(|millis| haste.bound(at(millis)) / USUAL_BYTES);
        assert_eq!(bounds, [8, 2, 1]);
    }
}
