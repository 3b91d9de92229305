//! A busy node's threads take turns, so that work is done in batches.
//!
//! Waking a thread costs more than most of what it is woken for. So a thread that runs out of work
//! sleeps until a turn of its own before it listens again. While all do that, a packet wakes nobody,
//! and each turn finds several commands, which share their messages and their log writes. Work that
//! outlasts its turn is joined by the next thread, so nothing waits behind a long task.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};

fn knob(name: &str, usual: u64) -> u64 {
    std::env::var(name).map_or(usual, |it| it.parse().unwrap())
}

pub struct Turns {
    calls: AtomicU32,
    last: Mutex<Instant>,
    each: Duration,
    most: Duration,
}

/// A client's call that is under way.
pub struct Busy<'a>(&'a Turns);

impl Drop for Busy<'_> {
    fn drop(&mut self) {
        self.0.calls.fetch_sub(1, Relaxed);
    }
}

impl Turns {
    pub fn start() -> std::io::Result<(Arc<Self>, Runtime)> {
        let turns = Arc::new(Self {
            calls: AtomicU32::new(0),
            last: Mutex::new(Instant::now()),
            each: Duration::from_micros(knob("EACH", 40)),
            most: Duration::from_micros(knob("MOST", 600)),
        });
        let own = turns.clone();
        let patience = Duration::from_micros(knob("FLOOR", 0));
        let floor = super::floor::Floor { holder: Mutex::new((None, Instant::now())), standby: Mutex::new(()), patience };
        let runtime = Builder::new_multi_thread()
            .worker_threads(knob("THREADS", 4) as usize)
            .event_interval(knob("EVENTS", 61) as u32)
            .on_thread_park(move || {
            let calls = own.calls.load(Relaxed);
            if patience.is_zero() { std::thread::sleep(own.wait(Instant::now())) } else if calls > 2 { floor.rest((own.each * (calls - 2)).min(own.most)) }
            })
            .enable_all()
            .build()?;
        Ok((turns, runtime))
    }

    pub fn busy(&self) -> Busy<'_> {
        self.calls.fetch_add(1, Relaxed);
        Busy(self)
    }

    fn wait(&self, now: Instant) -> Duration {
        let length = (self.each * self.calls.load(Relaxed).saturating_sub(2)).min(self.most);
        if length.is_zero() {
            return Duration::ZERO;
        }
        let mut last = self.last.lock();
        *last = (*last + length).max(now);
        *last - now
    }
}
