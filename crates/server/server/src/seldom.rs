//! Keeps a warning that every connection could cause from flooding the log.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

const INTERVAL: Duration = Duration::from_secs(10);

/// When the warning was last given.
pub struct Seldom(Mutex<Option<Instant>>);

impl Seldom {
    pub const fn new() -> Self {
        Self(Mutex::new(None))
    }

    /// If it is, the caller must give the warning.
    pub fn is_due(&self) -> bool {
        let mut last = self.0.lock();
        let is_due = last.is_none_or(|last| last.elapsed() >= INTERVAL);
        if is_due {
            *last = Some(Instant::now());
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_warning_is_due_at_first_and_then_only_after_a_while() {
        let warning = Seldom::new();
        assert_eq!([warning.is_due(), warning.is_due()], [true, false]);
        *warning.0.lock() = Instant::now().checked_sub(INTERVAL);
        assert!(warning.is_due());
    }
}
