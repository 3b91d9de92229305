//! One thread does a busy node's work, for as long as it keeps up.
//!
//! The runtime wakes another thread whenever two tasks are ready. That costs more than most tasks
//! do, and spreads over many cores what one core's cache would hold. So one thread *has the floor*.
//! Any other that runs out of work stands by, where the runtime cannot wake it, until the holder
//! has not run out of work for a while. Then it takes the floor, and both work.

use std::io;
use std::num::NonZero;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};

/// About the longest that work waits behind other work while there is a thread to spare. A delivery
/// meets it a dozen times. Less costs more processor time: journal/the-healthy-tail.md has the curve.
const JOIN_IN_AFTER: Duration = Duration::from_micros(200);
/// Each thread keeps memory of its own, and a full server's mail needs less than one.
const MAX_THREADS: usize = 8;
/// While a thread stands by, work from outside the runtime waits for the next packet. With fewer
/// calls under way than this, packets are rare.
const BUSY_CALLS: usize = 3;
/// Polling less often than the usual 61 makes larger batches.
const TASKS_BETWEEN_POLLS: u32 = 127;

#[derive(Default)]
pub struct Floor {
    calls: AtomicUsize,
    is_idle: std::sync::atomic::AtomicBool,
    /// And when it last ran out of work.
    holder: Mutex<Option<(ThreadId, Instant)>>,
    /// Only the first in line watches the clock.
    line: Mutex<()>,
}

/// A client's call that is under way.
pub struct Busy<'a>(&'a Floor);

impl Drop for Busy<'_> {
    fn drop(&mut self) {
        self.0.calls.fetch_sub(1, Relaxed);
    }
}

impl Floor {
    /// Each thread calls `tidy_up` when it runs out of work.
    pub fn runtime(self: &Arc<Self>, tidy_up: fn()) -> io::Result<Runtime> {
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        let (floor, woken) = (self.clone(), self.clone());
        Builder::new_multi_thread()
            .worker_threads(cores.min(knob("X_THREADS", MAX_THREADS as u64) as usize))
            .event_interval(TASKS_BETWEEN_POLLS)
            .on_thread_park(move || {
                tidy_up();
                floor.stand_by();
            })
            .on_thread_unpark(move || {
                if *AWAKE
                    && let Some((holder, since)) = &mut *woken.holder.lock()
                    && *holder == thread::current().id()
                {
                    *since = Instant::now();
                    woken.is_idle.store(false, Relaxed);
                }
            })
            .enable_all()
            .build()
    }

    pub fn busy(&self) -> Busy<'_> {
        self.calls.fetch_add(1, Relaxed);
        Busy(self)
    }

    fn stand_by(&self) {
        let wait = || self.claim(thread::current().id(), Instant::now());
        if wait().is_some() {
            let _first = self.line.lock();
            while let Some(time) = wait() {
                thread::sleep(time);
            }
        }
    }

    /// For a thread that is out of work: how long it must stand by before it asks again.
    fn claim(&self, me: ThreadId, now: Instant) -> Option<Duration> {
        if self.calls.load(Relaxed) < BUSY_CALLS {
            return None;
        }
        let mut holder = self.holder.lock();
        match *holder {
            Some((other, _))
                if other != me
                    && *AWAKE
                    && self.is_idle.load(Relaxed)
                    && now < holder.unwrap().1 + Duration::from_millis(1) =>
            {
                Some(*JOIN)
            }
            Some((other, since)) if other != me && now < since + *JOIN => Some(since + *JOIN - now),
            _ => {
                *holder = Some((me, now));
                self.is_idle.store(true, Relaxed);
                None
            }
        }
    }
}

fn knob(name: &str, usual: u64) -> u64 {
    std::env::var(name).map_or(usual, |it| it.parse().unwrap())
}
static JOIN: std::sync::LazyLock<Duration> = std::sync::LazyLock::new(|| {
    Duration::from_micros(knob("X_JOIN", JOIN_IN_AFTER.as_micros() as u64))
});
static AWAKE: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| knob("X_AWAKE", 0) == 1);

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    fn two_threads() -> [ThreadId; 2] {
        [(); 2].map(|()| thread::spawn(|| ()).thread().id())
    }

    #[test]
    fn others_stand_by_only_while_the_node_is_busy_and_the_holder_keeps_up() {
        let (floor, [first, second], start) = (Floor::default(), two_threads(), Instant::now());
        let mut calls: Vec<_> = (0..BUSY_CALLS).map(|_| floor.busy()).collect();
        assert_eq!(floor.claim(first, start), None);
        assert_eq!(floor.claim(second, start), Some(JOIN_IN_AFTER));
        assert_eq!(floor.claim(first, start + JOIN_IN_AFTER / 2), None);
        assert_eq!(
            floor.claim(second, start + JOIN_IN_AFTER),
            Some(JOIN_IN_AFTER / 2)
        );

        let late = start + 2 * JOIN_IN_AFTER;
        assert_eq!(floor.claim(second, late), None);
        assert_eq!(floor.claim(first, late), Some(JOIN_IN_AFTER));
        calls.pop();
        assert_eq!(floor.claim(first, late), None);
    }

    #[test]
    fn every_thread_joins_in_when_tasks_do_not_end() {
        let floor = Arc::new(Floor::default());
        let _calls: Vec<_> = (0..BUSY_CALLS).map(|_| floor.busy()).collect();
        let runtime = floor.runtime(|| ()).unwrap();
        let threads = runtime.metrics().num_workers();
        for _ in 0..20 {
            let all = Arc::new(Barrier::new(threads));
            let meet = |all: Arc<Barrier>| runtime.spawn(async move { _ = all.wait() });
            let tasks: Vec<_> = std::iter::repeat_n(all, threads).map(meet).collect();
            let met = futures_util::future::join_all(tasks);
            let met = async { tokio::time::timeout(Duration::from_secs(60), met).await };
            runtime.block_on(met).expect("a thread stayed away");
        }
    }
}
