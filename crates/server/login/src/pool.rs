//! A few threads for hashing passwords, with a queue in which suspects go last.
//!
//! One hash takes 19 MiB and tens of milliseconds. A flood of logins must cost neither unbounded
//! memory nor the threads that carry mail.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::{Condvar, Mutex};
use rustix::process::setpriority_process;

const MAX_THREADS: usize = 4;
/// Several seconds of work. Beyond that, it is kinder to say "try again".
const QUEUE_PER_THREAD: usize = 256;
/// On a core that both want, mail gets three quarters. With less, a busy node would let nobody in.
const NICENESS: i32 = 5;

/// Lower goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank(pub(super) u32);

impl Rank {
    pub const FIRST: Self = Self(0);
}

type Job = Box<dyn FnOnce() + Send>;

pub struct Pool {
    capacity: usize,
    queue: Mutex<Queue>,
    has_work: Condvar,
}

#[derive(Default)]
struct Queue {
    /// By rank, then by arrival.
    jobs: BTreeMap<(Rank, u64), Job>,
    arrivals: u64,
}

impl Pool {
    pub fn start() -> io::Result<Arc<Self>> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let threads = (cores / 2).clamp(1, MAX_THREADS);
        let pool = Self::without_threads(threads * QUEUE_PER_THREAD);
        for _ in 0..threads {
            let pool = pool.clone();
            std::thread::Builder::new()
                .name("passwords".into())
                .spawn(move || pool.work())?;
        }
        Ok(pool)
    }

    pub fn without_threads(capacity: usize) -> Arc<Self> {
        Arc::new(Self {
            capacity,
            queue: Mutex::default(),
            has_work: Condvar::new(),
        })
    }

    /// If the queue is full, the last in it is dropped undone. That may be this one.
    pub fn submit(&self, rank: Rank, job: impl FnOnce() + Send + 'static) {
        let mut queue = self.queue.lock();
        queue.arrivals += 1;
        let place = (rank, queue.arrivals);
        queue.jobs.insert(place, Box::new(job));
        if queue.jobs.len() > self.capacity {
            queue.jobs.pop_last();
        }
        self.has_work.notify_one();
    }

    fn work(&self) {
        // On Linux each thread has its own priority. Where this is refused, mail only shares more.
        let _ = setpriority_process(Some(rustix::thread::gettid()), NICENESS);
        loop {
            while self.do_next() {}
            (self.has_work).wait_while(&mut self.queue.lock(), |queue| queue.jobs.is_empty());
        }
    }

    /// False if the queue is empty.
    pub fn do_next(&self) -> bool {
        let next = self.queue.lock().jobs.pop_first();
        next.map(|(_, job)| job()).is_some()
    }
}
