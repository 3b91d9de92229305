//! Which events belong to an account that has been deleted.
//!
//! What was under way at the deletion is recorded after it. So an event goes by when its client
//! named the account, and the deletions are remembered for a while.

use std::collections::HashMap;
use std::time::Duration;

use jiff::Timestamp;
use serde::Deserialize;

use crate::history::line::{self, Line};

/// Far longer than a session outlasts its account.
const REMEMBERED_FOR: Duration = Duration::from_hours(24);
/// About 10 MB. Beyond that the older half is forgotten.
const MAX_REMEMBERED: usize = 100_000;

/// When each was deleted, by its name in JSON.
#[derive(Default)]
pub(crate) struct Deletions(HashMap<Vec<u8>, Timestamp>);

/// The fields of an event that tell whose it is, among those who have had its address.
#[derive(Deserialize)]
pub struct EventTimes {
    time: Timestamp,
    #[serde(default)]
    session_ms: u64,
}

impl EventTimes {
    pub fn began_by(&self, time: Timestamp) -> bool {
        self.time.duration_since(time).as_micros() <= i128::from(self.session_ms) * 1000
    }
}

impl Deletions {
    pub fn add(&mut self, accounts: &[(String, Timestamp)]) {
        for &(ref account, time) in accounts {
            let known = self.0.entry(line::spell(Some(account))).or_insert(time);
            *known = time.max(*known);
        }
        if self.0.len() > MAX_REMEMBERED {
            let mut times = Vec::from_iter(self.0.values().copied());
            let median = *times.select_nth_unstable(MAX_REMEMBERED / 2).1;
            self.0.retain(|_, time| *time > median);
        }
    }

    pub fn forget_old(&mut self, now: Timestamp) {
        self.0.retain(|_, time| *time > now - REMEMBERED_FOR);
    }

    pub fn keys(&self) -> impl Iterator<Item = u64> {
        self.0.keys().map(|it| line::key_of(it))
    }

    /// What operators did is never the account's.
    pub fn cover(&self, line: &Line) -> bool {
        line.event != b"admin"
            && self.0.get(line.account).is_some_and(|&deleted| {
                !serde_json::from_slice::<EventTimes>(line.text)
                    .is_ok_and(|it| !it.began_by(deleted))
            })
    }

    /// Whole lines, without those that they cover.
    pub fn sift(&self, text: Vec<u8>) -> Vec<u8> {
        let is_covered = |text: &[u8]| Line::parse(text).is_some_and(|it| self.cover(&it));
        if self.0.is_empty() || !line::split(&text).any(is_covered) {
            return text;
        }
        let lines = text.split_inclusive(|&it| it == b'\n');
        Vec::from_iter(lines.filter(|it| !is_covered(it))).concat()
    }
}
