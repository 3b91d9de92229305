//! When the databases that prefer this node may come back to it.
//!
//! They come in a *round*: one on trial, then the rest in turn. Each round doubles the wait for the
//! next, so a fault that flaps causes few switchovers.

use std::time::Duration;

const FIRST_DELAY: Duration = Duration::from_secs(20);
/// Twice that is 80 s, which lets all be back within two minutes of a recovery.
const MAX_DOUBLINGS: u32 = 2;
/// A node that keeps crashing remembers no earlier round, so it starts with a long wait.
const DELAY_AFTER_START: Duration = Duration::from_secs(60);
const TRIAL: Duration = Duration::from_secs(5);
const GAP: Duration = Duration::from_millis(200);
/// A round is over once no copy has asked for this long.
const ROUND_ENDS_AFTER: Duration = Duration::from_secs(10);
const FORGIVE_AFTER: Duration = Duration::from_secs(900);

#[derive(Default)]
pub(super) struct Returns {
    pub times_suspected: u64,
    is_suspect: bool,
    well_since: Duration,
    not_before: Duration,
    /// Those that are over, and not forgiven.
    rounds: u32,
    is_in_round: bool,
    allowed_at: Duration,
}

impl Returns {
    pub fn new(now: Duration) -> Self {
        Self {
            not_before: now + DELAY_AFTER_START,
            ..Self::default()
        }
    }

    pub fn note_suspicion(&mut self, is_suspect: bool, now: Duration) {
        self.times_suspected += u64::from(is_suspect && !self.is_suspect);
        if is_suspect || self.is_suspect {
            self.well_since = now;
        }
        self.is_suspect = is_suspect;
    }

    pub fn allow(&mut self, following_since: Duration, now: Duration) -> bool {
        if now >= self.allowed_at + ROUND_ENDS_AFTER && std::mem::take(&mut self.is_in_round) {
            self.rounds = (self.rounds + 1).min(MAX_DOUBLINGS);
        }
        if now >= self.allowed_at + FORGIVE_AFTER {
            self.rounds = 0;
        }
        let due_at = self.well_since.max(following_since) + FIRST_DELAY * (1 << self.rounds);
        if self.is_suspect || now < due_at.max(self.not_before) {
            return false;
        }
        let was_in_round = std::mem::replace(&mut self.is_in_round, true);
        self.not_before = now + if was_in_round { GAP } else { TRIAL };
        self.allowed_at = now;
        true
    }
}
