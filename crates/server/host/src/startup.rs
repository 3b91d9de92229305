//! Waiting for a node's copies to start, which in a large fleet comes before its watch on etcd.

use std::time::Duration;

use candor_mail::Database;
use tokio::time::{Instant, sleep};

use crate::copies::Copies;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Copies {
    /// Ends once each copy serves or follows a leader's log, and at once in a small cluster. It gives
    /// up when none has started for a third of the time that a fleet's start is given.
    pub(crate) async fn await_started_copies(&self) {
        let mut progressed = Instant::now();
        let patience = (self.node.coordinator.start_ends() - progressed) / 3;
        let has_started =
            |it: &Database| it.replica().serving().is_some() || it.replica().witness().is_some();
        let mut fewest_waiting = usize::MAX;
        while progressed.elapsed() < patience {
            let waiting = (self.values()).filter(|it| it.inspect(has_started) != Ok(true));
            match waiting.count() {
                0 => return,
                count if count < fewest_waiting => {
                    (fewest_waiting, progressed) = (count, Instant::now());
                }
                _ => {}
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}
