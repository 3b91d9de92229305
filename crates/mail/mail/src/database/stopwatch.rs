//! Time that passes only while this copy is running.

use std::time::Duration;

/// Patrols come more often than this. A longer gap is a freeze or a jump, which must age nothing.
const LONGEST_STEP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Stopwatch {
    elapsed: Duration,
    /// By the monotonic clock.
    advanced_at: Duration,
}

impl Stopwatch {
    pub fn advance(&mut self, now: Duration) {
        self.elapsed += now.saturating_sub(self.advanced_at).min(LONGEST_STEP);
        self.advanced_at = now;
    }

    pub fn reset(&mut self) {
        self.elapsed = Duration::ZERO;
    }

    pub fn elapsed(&self) -> Duration {
        self.elapsed
    }
}
