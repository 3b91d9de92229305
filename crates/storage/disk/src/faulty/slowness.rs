//! A disk that is honest, but slow. It owns no clock, so the simulator uses it too.

use std::time::Duration;

use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};

use super::PlanError;

/// Callers that already wait are not woken when the slowness ends, so no wait may be endless.
const MAX_WAIT_MS: u64 = 60_000;

/// The parts add up, for every read, write and sync. The default is none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Slowness {
    pub delay_ms: u64,
    /// A further delay, drawn evenly from zero up to this.
    pub random_delay_ms: u64,
    /// Calls beyond this rate queue up, in arrival order. Zero means no cap.
    pub ios_per_second: u32,
    /// No call ends during the first `stall_ms` of every `stall_every_ms`.
    pub stall_ms: u64,
    pub stall_every_ms: u64,
}

/// Tells each call how long to wait.
#[derive(Clone, Debug, Default)]
pub struct Throttle {
    slowness: Slowness,
    started_at: Duration,
    next_turn_at: Duration,
}

impl Throttle {
    /// The first stall begins at `now`.
    pub fn new(slowness: Slowness, now: Duration) -> Result<Self, PlanError> {
        let waits = [
            slowness.delay_ms,
            slowness.random_delay_ms,
            slowness.stall_ms,
        ];
        if waits.into_iter().any(|wait| wait > MAX_WAIT_MS) {
            return Err(PlanError::TooSlow(MAX_WAIT_MS));
        }
        if slowness.stall_ms > 0 && slowness.stall_every_ms <= slowness.stall_ms {
            return Err(PlanError::EndlessStall);
        }
        Ok(Self {
            slowness,
            started_at: now,
            next_turn_at: now,
        })
    }

    /// Draws from `random` only if there is a random delay.
    pub fn wait(&mut self, now: Duration, random: &mut impl Rng) -> Duration {
        let slowness = self.slowness;
        let mut ends_at = now;
        if slowness.ios_per_second > 0 {
            ends_at = now.max(self.next_turn_at);
            self.next_turn_at = ends_at + Duration::from_secs(1) / slowness.ios_per_second;
        }
        ends_at += Duration::from_millis(slowness.delay_ms);
        if slowness.random_delay_ms > 0 {
            let micros = random.random_range(0..=slowness.random_delay_ms * 1_000);
            ends_at += Duration::from_micros(micros);
        }
        if slowness.stall_ms > 0 {
            let elapsed_ms = ends_at.saturating_sub(self.started_at).as_millis() as u64;
            let into_cycle_ms = elapsed_ms % slowness.stall_every_ms;
            ends_at += Duration::from_millis(slowness.stall_ms.saturating_sub(into_cycle_ms));
        }
        ends_at - now
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn waits_ms(slowness: Slowness, arrivals_ms: &[u64]) -> Vec<u128> {
        let mut throttle = Throttle::new(slowness, Duration::ZERO).unwrap();
        let mut random = ChaCha8Rng::seed_from_u64(0);
        let wait = |&at| throttle.wait(Duration::from_millis(at), &mut random);
        (arrivals_ms.iter().map(wait).map(|it| it.as_millis())).collect()
    }

    #[test]
    fn calls_beyond_the_cap_queue_up_and_idle_time_is_not_saved() {
        let slowness = Slowness {
            ios_per_second: 100,
            ..Slowness::default()
        };
        let waits = waits_ms(slowness, &[0, 0, 5, 1_000, 1_000]);
        assert_eq!(waits, [0, 10, 15, 0, 10]);
    }

    #[test]
    fn a_call_that_would_end_in_a_stall_ends_after_it() {
        let slowness = Slowness {
            delay_ms: 10,
            stall_ms: 1_000,
            stall_every_ms: 5_000,
            ..Slowness::default()
        };
        let waits = waits_ms(slowness, &[0, 400, 2_000, 4_995]);
        assert_eq!(waits, [1_000, 600, 10, 1_005]);
    }

    #[test]
    fn random_delays_cover_their_range() {
        let slowness = Slowness {
            random_delay_ms: 400,
            ..Slowness::default()
        };
        let waits = waits_ms(slowness, &[0; 100]);
        assert!(waits.iter().all(|&wait| wait <= 400));
        assert!(waits.iter().any(|&wait| wait < 50) && waits.iter().any(|&wait| wait > 350));
    }
}
