//! Whether a copy's disk is hung, or only slow.
//!
//! | its oldest request is | the disk | an active |
//! |---|---|---|
//! | under 2 s old | works | stays |
//! | older, but not far beyond those that the node has lately seen end | *lags*, and works | goes only to a node whose disk is far quicker |
//! | far beyond those, or anything but a sync that holds up no mail on a disk that is quick again, or nothing has ended for unusually long | is hung | goes to any copy whose disk works |

use std::time::Duration;

use candor_disk::Request;
use candor_store::IoId;
use serde::{Deserialize, Serialize};

use crate::Health;
use crate::context::Context;

const LAGS_AFTER: Duration = Duration::from_secs(2);
/// However slow the disk has been.
const HUNG_AFTER: Duration = Duration::from_secs(30);
const TIMES_SLOWER: u32 = 4;
/// Once the queues are over, a sync may take only this much longer than they did.
const CALM_EXCESS: Duration = Duration::from_secs(5);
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

/// For a disk that lags, given the ages of a copy's oldest request and of its oldest short one.
fn hangs(health: &Health, now: Duration, age: Duration, short_age: Duration) -> bool {
    let pace = health.pace(now);
    let pause = age.min(now.saturating_sub(pace.moved_at));
    age >= HUNG_AFTER.min(pace.slowest * TIMES_SLOWER)
        || pause >= LAGS_AFTER.max(pace.longest_pause * TIMES_LONGER_PAUSE)
        // Only a queue makes these slow, so a slow spell that is over does not excuse them.
        || (pace.is_calm && short_age >= LAGS_AFTER)
        || (pace.is_calm && age >= pace.slowest + CALM_EXCESS)
}

/// Whether it is quick on a disk without queues. A sync or a removal may have any amount to do, but
/// the log's sync has only its own write.
fn is_short(request: &Request) -> bool {
    match request {
        Request::Write { file, sync, .. } => !sync || file.kind.takes_commits(),
        Request::Read { .. } => true,
        _ => false,
    }
}

impl Context {
    pub fn io_began(&mut self, id: IoId, request: &Request) {
        self.io_started.insert(id, (self.now, is_short(request)));
    }

    pub fn io_ended(&mut self, id: IoId) {
        if let Some((started, _)) = self.io_started.remove(&id) {
            let took = self.since(started);
            self.slowest_since_claim = self.slowest_since_claim.max(took);
            self.pacer.disk_gauges().note_request(took, self.now);
        }
        if let Some((requests, _)) = &mut self.log_write {
            requests.retain(|it| *it != id);
        }
        if let Some((_, write)) = self.log_write.take_if(|(requests, _)| requests.is_empty()) {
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
        (self.io_started.values().next()).map_or(Duration::ZERO, |it| self.since(it.0))
    }

    pub fn disk_lags(&self) -> bool {
        self.oldest_request() >= LAGS_AFTER
    }

    fn disk_hangs(&self) -> bool {
        self.disk_lags() && {
            // A long request is excused only while no mail can be waiting for it.
            let holds_up_mail = !self.store.has_room_to_apply();
            let short = self
                .io_started
                .values()
                .find(|(_, is_short)| *is_short || holds_up_mail);
            let short_age = short.map_or(Duration::ZERO, |it| self.since(it.0));
            hangs(
                &self.pacer.disk_gauges(),
                self.now,
                self.oldest_request(),
                short_age,
            )
        }
    }

    pub fn disk_works(&self) -> bool {
        self.store.refused_write().is_none() && !self.disk_hangs()
    }

    pub fn disk_wait(&self) -> DiskWait {
        DiskWait::of((self.pacer.disk_gauges().pace(self.now).slowest).max(self.oldest_request()))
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

#[cfg(test)]
mod tests {
    use candor_disk::{DatabaseId, FileId, FileKind};

    use super::*;

    const LONG: Duration = Duration::from_secs(7);
    const STEP: Duration = Duration::from_millis(100);

    /// The node's other copies keep the disk busy.
    #[derive(Default)]
    struct Disk(Health, Duration);

    impl Disk {
        fn requests_take(mut self, took: Duration) -> Self {
            for _ in 0..100 {
                self.1 += STEP;
                self.0.note_request(took, self.1);
            }
            self
        }

        fn stalls(mut self) -> Self {
            self.1 += LONG;
            self.0.note_request(LONG, self.1);
            self
        }

        fn hangs(&self, request: Request) -> bool {
            let short_age = LAGS_AFTER * is_short(&request).into();
            hangs(&self.0, self.1, LAGS_AFTER, short_age)
        }
    }

    fn write(kind: FileKind, sync: bool) -> Request {
        let database = DatabaseId(0);
        Request::Write {
            file: FileId { database, kind },
            offset: 0,
            data: Vec::new(),
            sync,
        }
    }

    #[test]
    fn a_stall_that_is_over_excuses_no_file() {
        let disk = Disk::default().requests_take(STEP).stalls();
        assert!(disk.requests_take(STEP).hangs(write(FileKind::Pages, true)));
    }

    #[test]
    fn long_queues_excuse_the_log_only_while_they_last() {
        let disk = Disk::default().requests_take(LONG);
        assert!(!disk.hangs(write(FileKind::Log, true)));
        assert!(disk.requests_take(STEP).hangs(write(FileKind::Log, true)));
    }

    #[test]
    fn long_queues_that_are_over_excuse_no_page_file() {
        let disk = Disk::default().requests_take(LONG);
        assert!(!disk.hangs(write(FileKind::Pages, false)));
        assert!(
            disk.requests_take(STEP)
                .hangs(write(FileKind::Pages, false))
        );
    }

    #[test]
    fn the_next_long_sync_of_a_busy_disk_is_no_hang() {
        let disk = Disk::default().requests_take(LONG).requests_take(STEP);
        assert!(!disk.hangs(write(FileKind::Pages, true)));
    }

    #[test]
    fn long_queues_that_are_over_excuse_no_sync_that_takes_twice_as_long() {
        let disk = Disk::default().requests_take(LONG);
        let Disk(health, now) = disk.requests_take(STEP).requests_take(STEP);
        let is_hung = hangs(&health, now, 2 * LONG, Duration::ZERO);
        assert!(is_hung, "the sync is excused");
        assert!(!hangs(&health, now, LONG + LAGS_AFTER, Duration::ZERO));
    }

    #[test]
    fn long_queues_that_are_over_excuse_no_sync_that_holds_up_mail() {
        let mut cx = Context::of_new_copy();
        let requests_take = |cx: &mut Context, took, count| {
            for _ in 0..count {
                cx.now += STEP;
                cx.pacer.disk_gauges().note_request(took, cx.now);
            }
        };
        requests_take(&mut cx, LONG, 100);
        requests_take(&mut cx, STEP, 100);
        cx.store.request_checkpoint();
        let Some(candor_store::Event::Io(id, _)) = cx.store.poll() else {
            panic!("a checkpoint uses the disk");
        };
        cx.io_began(id, &write(FileKind::Pages, true));
        requests_take(&mut cx, STEP, 25);
        assert!(cx.disk_works());
        // This leaves no window, so changes wait for the checkpoint.
        cx.store.plan_twin(candor_store::TwinPlan {
            allowed_bytes: 0,
            ..Default::default()
        });
        assert!(!cx.disk_works());
    }
}
