//! Whether a copy's disk is hung, or only slow.
//!
//! | its oldest request is | the disk | an active |
//! |---|---|---|
//! | under 2 s old | works | stays |
//! | older, but not far beyond those that the node has lately seen end | *lags*, and works | goes only to a node whose disk is far quicker |
//! | far beyond those, or nothing has ended for unusually long | is hung | goes to any copy whose disk works |

use std::time::Duration;

use candor_store::IoId;
use serde::{Deserialize, Serialize};

use crate::context::Context;

const LAGS_AFTER: Duration = Duration::from_secs(2);
/// However slow the disk has been.
const HUNG_AFTER: Duration = Duration::from_secs(30);
const TIMES_SLOWER: u32 = 4;
const TIMES_LONGER_PAUSE: u32 = 2;
const WAIT_STEP: Duration = Duration::from_millis(500);
/// An activation without progress for this long lets another copy try, if the disks are quick.
const ACTIVATION_TIMEOUT: Duration = Duration::from_secs(3);
/// About how many requests follow each other in an activation.
const ACTIVATION_REQUESTS: u32 = 5;

/// The longest recent wait for a node's disk. It is in whole steps, since each change is reported.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DiskWait(u8);

impl DiskWait {
    fn of(wait: Duration) -> Self {
        Self((wait.min(HUNG_AFTER).as_millis() / WAIT_STEP.as_millis()) as u8)
    }

    fn at_least(self) -> Duration {
        WAIT_STEP * self.0.into()
    }

    pub(crate) fn is_long(self) -> bool {
        self.at_least() >= LAGS_AFTER
    }
}

impl Context {
    pub fn io_ended(&mut self, id: IoId) {
        if let Some(started) = self.io_started.remove(&id) {
            let took = self.since(started);
            self.slowest_since_claim = self.slowest_since_claim.max(took);
            self.health.note_request(took, self.now);
        }
        if let Some((_, write)) = self.log_write.take_if(|(of, _)| *of == id) {
            write.end(self.now);
        }
    }

    /// A try that follows a failed one keeps what that has learnt of the disk.
    pub fn note_claim(&mut self) {
        if self.unwilling_until.is_zero() || self.since(self.unwilling_until) >= HUNG_AFTER {
            self.slowest_since_claim = Duration::ZERO;
        }
    }

    fn oldest_request(&self) -> Duration {
        (self.io_started.values().next()).map_or(Duration::ZERO, |&started| self.since(started))
    }

    pub fn disk_lags(&self) -> bool {
        self.oldest_request() >= LAGS_AFTER
    }

    fn disk_hangs(&self) -> bool {
        self.disk_lags() && {
            let (age, pace) = (self.oldest_request(), self.health.pace(self.now));
            let pause = age.min(self.since(pace.moved_at));
            age >= HUNG_AFTER.min(pace.slowest * TIMES_SLOWER)
                || pause >= LAGS_AFTER.max(pace.longest_pause * TIMES_LONGER_PAUSE)
        }
    }

    pub fn disk_works(&self) -> bool {
        self.store.refused_write().is_none() && !self.disk_hangs()
    }

    pub fn disk_wait(&self) -> DiskWait {
        DiskWait::of((self.health.pace(self.now).slowest).max(self.oldest_request()))
    }

    pub fn disk_is_far_slower_than(&self, other: DiskWait) -> bool {
        self.oldest_request() >= (other.at_least() + WAIT_STEP) * TIMES_SLOWER
    }

    /// `others` are the waits of the other copies whose disks work. This copy's own disk earns more
    /// time only by ending requests, so one that hangs gives way as soon as ever.
    pub fn activation_timeout(&self, others: impl Iterator<Item = DiskWait>) -> Duration {
        let others = others.min().filter(|_| !self.disk_lags());
        let wait = DiskWait::of(self.slowest_since_claim).max(others.unwrap_or_default());
        HUNG_AFTER.min(ACTIVATION_TIMEOUT + wait.at_least() * ACTIVATION_REQUESTS)
    }
}
