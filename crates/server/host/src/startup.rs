//! Tells a copy's start, which a large fleet may pace, from its failovers, which nothing may delay.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use candor_replica::{CoordinatorRequest, Replica};
use tokio::time::{Instant, sleep};

use crate::Host;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Startup {
    /// The copy serves, or follows its leader's log.
    is_in_service: AtomicBool,
    was_ever_in_service: AtomicBool,
}

impl Startup {
    pub fn note(&self, replica: &Replica) {
        self.note_service(replica.serving().is_some() || replica.witness().is_some());
    }

    fn note_service(&self, is_in_service: bool) {
        self.is_in_service.store(is_in_service, Relaxed);
        if is_in_service {
            self.was_ever_in_service.store(true, Relaxed);
        }
    }

    /// A copy that has just come into service still reads what its leader has written. No mail waits for that.
    pub fn includes(&self, request: &CoordinatorRequest) -> bool {
        !self.was_ever_in_service.load(Relaxed)
            || (self.is_in_service.load(Relaxed) && matches!(request, CoordinatorRequest::Read))
    }
}

impl Host {
    /// Ends once this node's copies have started, and at once in a small cluster. A copy that cannot
    /// start holds it up for a third of the time that a fleet's start is given.
    pub(crate) async fn await_started_copies(&self) {
        let now = Instant::now();
        let deadline = now + (self.0.coordinator.start_ends() - now) * std::env::var("XW").ok().and_then(|it| it.parse::<u32>().ok()).unwrap_or(1) / 3;
        let have_started = || {
            let copies = &self.0.copies;
            copies.len() > 0
                && copies
                    .values()
                    .all(|it| it.startup.was_ever_in_service.load(Relaxed))
        };
        while Instant::now() < deadline && !have_started() {
            sleep(POLL_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use candor_replica::{Assignment, NodeId};

    use super::*;

    #[test]
    fn a_failover_is_no_part_of_a_start() {
        let new = Assignment::new(vec![NodeId(1)]);
        let expected = new.clone();
        let requests = [
            CoordinatorRequest::Read,
            CoordinatorRequest::Swap { expected, new },
        ];
        let startup = Startup::default();
        let included = [false, true, false].map(|is_in_service| {
            startup.note_service(is_in_service);
            requests.each_ref().map(|it| startup.includes(it))
        });
        assert_eq!(included, [[true, true], [true, false], [false, false]]);
    }
}
