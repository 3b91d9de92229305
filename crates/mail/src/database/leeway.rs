//! How many steps of a long change may share one commit.
//!
//! Waiting for each step's commit gives other calls their turn. But on a slow disk hundreds of such
//! waits outlast the client. So time spent waiting earns steps that need not wait.

use std::time::Duration;

/// Twice what a step takes, so that steps which are taken together do not earn as many again.
const WAIT_FOR_A_STEP: Duration = Duration::from_millis(8);
const MAX_STEPS: u128 = 7;
/// The rest of the log's window is left to other writers.
const MAX_UNCOMMITTED_BYTES: u64 = 256 << 10;

#[derive(Default)]
pub(super) struct Leeway {
    steps: u128,
}

impl Leeway {
    /// Whether the next step may follow at once, after one that had `waited` for its turn.
    pub fn allows_step(&mut self, waited: Duration, uncommitted_bytes: u64) -> bool {
        let earned = waited.as_nanos() / WAIT_FOR_A_STEP.as_nanos();
        self.steps = (self.steps + earned).min(MAX_STEPS);
        let is_allowed = self.steps > 0 && uncommitted_bytes < MAX_UNCOMMITTED_BYTES;
        self.steps -= u128::from(is_allowed);
        is_allowed
    }
}
