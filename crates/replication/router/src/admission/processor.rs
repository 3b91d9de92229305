//! What an overloaded node does when it is itself short of processor time.
//!
//! A refusal then takes time from the work that was let in, and a handshake takes much more. So most
//! new connections are turned away, slow handshakes are given up, and refusals are spread out.
//! That slows the clients, each of which waits for its answer before it asks again.

use std::time::Duration;

/// Ticks that come this late on average have waited behind other work.
const SHORT_LATENESS: Duration = Duration::from_millis(4);
/// The means are of about this many ticks.
const MEAN_TICKS: u32 = 8;
const MAX_REFUSAL_DELAY: Duration = Duration::from_secs(1);
const REFUSAL_DELAY_STEP: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Processor {
    lateness: Duration,
    pub is_short: bool,
    /// Refusals less answers, of late.
    surplus: f64,
    has_taken_connection: bool,
    pub refusal_delay: Duration,
}

impl Processor {
    pub fn tick(&mut self, lateness: Duration, is_overloaded: bool) {
        self.lateness = (self.lateness * (MEAN_TICKS - 1) + lateness) / MEAN_TICKS;
        self.is_short = is_overloaded && self.lateness >= SHORT_LATENESS;
        self.has_taken_connection = false;
        self.surplus *= 1.0 - 1.0 / f64::from(MEAN_TICKS);
        self.refusal_delay = match self.is_short && self.surplus > 0.0 {
            true => (self.refusal_delay + REFUSAL_DELAY_STEP).min(MAX_REFUSAL_DELAY),
            false if is_overloaded => self.refusal_delay.saturating_sub(REFUSAL_DELAY_STEP / 4),
            false => Duration::ZERO,
        };
    }

    pub fn count(&mut self, is_refusal: bool) {
        self.surplus += if is_refusal { 1.0 } else { -1.0 };
    }

    /// One in each tick gets in, so that nobody is shut out for good.
    pub fn takes_connection(&mut self) -> bool {
        !self.is_short || !std::mem::replace(&mut self.has_taken_connection, true)
    }
}
