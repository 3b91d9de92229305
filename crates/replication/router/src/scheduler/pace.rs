//! How fast new clients are let in. The rest wait in the kernel's backlog, where they cost nothing.
//!
//! A crowd that reconnects must not make the node late, so its pace follows the node's lateness.
//! But a node can be late for other reasons, and holding its everyday logins back would then cure nothing,
//! and make a queue without end. So the clients that are in already earn places for new ones, beyond
//! the pace: new clients give way only as far as they are a large part of the work.

use std::time::Duration;

/// So many new clients come in at once.
const BURST_CONNECTIONS: f64 = 64.0;
/// In connections a second.
const RATES: std::ops::RangeInclusive<f64> = 200.0..=10_000.0;
const FIRST_RATE: f64 = 1000.0;
/// For a tick with time to spare, and for one without.
const RATE_FACTORS: [f64; 2] = [1.02, 0.85];
/// A younger session's operations earn nothing, or a crowd would let itself in.
const SETTLED_AGE: Duration = Duration::from_secs(2);
/// Four times the logins of a provider's everyday mix.
const PLACES_AN_OPERATION: f64 = 0.5;
/// With a whole place, nothing would slow a crowd whose visits are short.
const PLACES_A_DEPARTURE: f64 = 0.75;

pub struct Pace {
    rate: f64,
    /// When all clients so far would have come in at that rate.
    paced_until: Duration,
    is_pacing: bool,
}

impl Default for Pace {
    fn default() -> Self {
        Self {
            rate: FIRST_RATE,
            paced_until: Duration::ZERO,
            is_pacing: false,
        }
    }
}

impl Pace {
    /// For a client that has been let in: how long the next stays in the backlog.
    pub fn pause_after_connection(&mut self, now: Duration) -> Duration {
        self.paced_until = self.paced_until.max(now) + self.time_for(1.0);
        let pause = (self.paced_until - now).saturating_sub(self.time_for(BURST_CONNECTIONS));
        self.is_pacing |= !pause.is_zero();
        pause
    }

    /// Whether a client could come in now, with no pause after it.
    pub(super) fn has_place(&mut self, now: Duration) -> bool {
        let has_place = self.paced_until <= now + self.time_for(BURST_CONNECTIONS - 1.0);
        self.is_pacing |= !has_place;
        has_place
    }

    pub fn note_operation(&mut self, session_age: Duration) {
        if session_age >= SETTLED_AGE {
            self.earn(PLACES_AN_OPERATION);
        }
    }

    /// For a client that was let in at this pace, and has left.
    pub fn note_departure(&mut self) {
        self.earn(PLACES_A_DEPARTURE);
    }

    pub(super) fn is_pacing(&self) -> bool {
        self.is_pacing
    }

    pub(super) fn tick(&mut self, now: Duration, is_late: bool) {
        self.is_pacing &= now < self.paced_until;
        let rate = self.rate * RATE_FACTORS[usize::from(is_late)];
        self.rate = match self.is_pacing {
            true => rate.clamp(*RATES.start(), *RATES.end()),
            false => self.rate.min(FIRST_RATE),
        };
    }

    fn earn(&mut self, places: f64) {
        self.paced_until = self.paced_until.saturating_sub(self.time_for(places));
    }

    fn time_for(&self, connections: f64) -> Duration {
        Duration::from_secs_f64(connections / self.rate)
    }
}
