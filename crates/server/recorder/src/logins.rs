//! The logins of this node that have yet to be saved with their accounts.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use candor_events::Queue;
use jiff::Timestamp;
use parking_lot::Mutex;
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::deletions::Deletions;

/// About 20 MB.
const MAX_ACCOUNTS: usize = 200_000;

pub struct UnsavedLogins {
    pub save_interval: Duration,
    /// Locked while a batch is being noted.
    queue: Mutex<Arc<Queue>>,
    deletions: Arc<Mutex<Deletions>>,
    latest: Mutex<HashMap<String, Timestamp>>,
}

#[derive(Deserialize)]
struct Login<'a> {
    time: Timestamp,
    account: String,
    outcome: &'a str,
    master: Option<IgnoredAny>,
}

impl UnsavedLogins {
    pub(super) fn new(
        queue: Arc<Queue>,
        deletions: Arc<Mutex<Deletions>>,
        save_interval: Duration,
    ) -> Self {
        Self {
            save_interval,
            queue: queue.into(),
            deletions,
            latest: Mutex::default(),
        }
    }

    pub(super) fn absorb(&self) {
        let queue = self.queue.lock();
        let batch = queue.take();
        let text = self.deletions.lock().sift(batch.text);
        let events = text.split_inclusive(|&it| it == b'\n');
        let dropped = events.filter(|it| !self.note(it)).count() as u64;
        queue.settle(batch.events - dropped, true);
        queue.settle(dropped, false);
    }

    /// `event` is a login's. False if there is no room for it.
    pub(super) fn note(&self, event: &[u8]) -> bool {
        let Ok(Login {
            time,
            account,
            outcome: "ok",
            master: None,
        }) = serde_json::from_slice(event)
        else {
            return true;
        };
        let mut latest = self.latest.lock();
        let has_room = latest.len() < MAX_ACCOUNTS || latest.contains_key(&account);
        if has_room {
            let known = latest.entry(account).or_insert(time);
            *known = time.max(*known);
        }
        has_room
    }

    pub fn all(&self) -> Vec<(String, Timestamp)> {
        self.latest.lock().clone().into_iter().collect()
    }

    pub fn times_of(&self, accounts: &[String]) -> Vec<Option<Timestamp>> {
        self.absorb();
        let latest = self.latest.lock();
        accounts.iter().map(|it| latest.get(it).copied()).collect()
    }

    /// Each account's logins up to its time.
    pub fn forget(&self, accounts: &[(String, Timestamp)]) {
        self.absorb();
        let mut latest = self.latest.lock();
        for (account, time) in accounts {
            if latest.get(account).is_some_and(|it| it <= time) {
                latest.remove(account);
            }
        }
    }
}
