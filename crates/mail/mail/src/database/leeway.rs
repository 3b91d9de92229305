//! How many steps of long changes may share one commit.
//!
//! Waiting for each step's commit gives other calls their turn. But on a slow disk hundreds of such
//! waits outlast the client. So time spent waiting earns steps that need not wait.

use std::time::Duration;

/// Twice what a step takes, so that steps which are taken together do not earn as many again.
const WAIT_FOR_A_STEP: Duration = Duration::from_millis(8);
const MAX_STEPS: u128 = 7;
/// The rest of the log's window is left to other writers.
const MAX_UNCOMMITTED_BYTES: u64 = 256 << 10;

/// One for a database. Otherwise jobs would earn steps by waiting for each other's.
#[derive(Default)]
pub(super) struct Leeway {
    steps: u128,
    counted_until: Duration,
}

impl Leeway {
    /// Whether the next step may follow at once, after one that had waited `since` then.
    pub fn allows_step(&mut self, since: Duration, now: Duration, uncommitted_bytes: u64) -> bool {
        let waited = now.saturating_sub(since.max(self.counted_until));
        self.counted_until = now;
        self.steps = (self.steps + waited.as_nanos() / WAIT_FOR_A_STEP.as_nanos()).min(MAX_STEPS);
        let is_allowed = self.steps > 0 && uncommitted_bytes < MAX_UNCOMMITTED_BYTES;
        self.steps -= u128::from(is_allowed);
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The most steps in one round, if each takes 4 ms and each round's commit takes `commit_ms`.
    fn longest_round(jobs: u32, commit_ms: u64) -> u32 {
        let (mut leeway, mut since, mut now) = (Leeway::default(), Duration::ZERO, Duration::ZERO);
        let round = |_| {
            let mut steps = 0;
            for _ in 0..jobs {
                steps += 1;
                while leeway.allows_step(since, now, 0) {
                    steps += 1;
                }
            }
            since = now;
            now += Duration::from_millis(4 * u64::from(steps) + commit_ms);
            steps
        };
        (0..100).map(round).max().unwrap()
    }

    #[test]
    fn steps_share_a_commit_on_a_slow_disk_but_do_not_pile_up_on_a_quick_one() {
        assert_eq!(longest_round(1, 40), 8);
        assert_eq!(longest_round(1, 1), 1);
        assert_eq!(longest_round(2, 1), 3);
    }
}
