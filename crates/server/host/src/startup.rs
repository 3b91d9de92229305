//! Waiting for a node's copies to start, which in a large fleet comes before its watch on etcd.

use std::time::Duration;

use candor_mail::Database;
use tokio::time::{Instant, sleep};

use crate::Host;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Host {
    /// Ends once each copy serves or follows a leader's log, and at once in a small cluster. A copy
    /// that cannot start holds it up for a third of the time that a fleet's start is given.
    pub(crate) async fn await_started_copies(&self) {
        let (now, copies) = (Instant::now(), &self.0.copies);
        let deadline = now + (self.0.coordinator.start_ends() - now) / 3;
        let has_started =
            |it: &Database| it.replica().serving().is_some() || it.replica().witness().is_some();
        let have_started = || {
            copies
                .values()
                .all(|it| it.inspect(has_started) == Ok(true))
        };
        while Instant::now() < deadline && !have_started() {
            sleep(POLL_INTERVAL).await;
        }
    }
}
