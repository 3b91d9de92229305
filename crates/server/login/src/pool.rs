//! A few threads for hashing passwords, with a queue in which suspects go last.
//!
//! One hash takes 19 MiB and tens of milliseconds. A flood of logins must cost neither unbounded
//! memory nor the threads that carry mail.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::{Condvar, Mutex};
use rustix::process::setpriority_process;

/// A node's bound on memory has room for a hash beside each of its first copies. With one thread for every
/// two copies beyond that, hashing takes under a sixth of the copies' memory.
const THREADS_WITH_FEW_COPIES: usize = 4;
const COPIES_PER_THREAD: usize = 2;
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
    queue_per_thread: usize,
    max_threads: Box<dyn Fn() -> usize + Send + Sync>,
    queue: Mutex<Queue>,
    has_work: Condvar,
}

#[derive(Default)]
struct Queue {
    /// By rank, then by arrival.
    jobs: BTreeMap<(Rank, u64), Job>,
    arrivals: u64,
    threads: usize,
    idle_threads: usize,
}

impl Pool {
    pub fn start(copies: impl Fn() -> usize + Send + Sync + 'static) -> io::Result<Arc<Self>> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let pool = Self::new(QUEUE_PER_THREAD, move || max_threads(cores, copies()));
        pool.add_thread(&mut pool.queue.lock())?;
        Ok(pool)
    }

    #[cfg(test)]
    pub fn without_threads(capacity: usize) -> Arc<Self> {
        Self::new(capacity, || 0)
    }

    fn new(
        queue_per_thread: usize,
        max_threads: impl Fn() -> usize + Send + Sync + 'static,
    ) -> Arc<Self> {
        Arc::new(Self {
            queue_per_thread,
            max_threads: Box::new(max_threads),
            queue: Mutex::default(),
            has_work: Condvar::new(),
        })
    }

    fn add_thread(self: &Arc<Self>, queue: &mut Queue) -> io::Result<()> {
        let (pool, builder) = (self.clone(), std::thread::Builder::new());
        builder
            .name("passwords".into())
            .spawn(move || pool.work())?;
        queue.threads += 1;
        Ok(())
    }

    /// If the queue is full, the last in it is dropped undone. That may be this one.
    pub fn submit(self: &Arc<Self>, rank: Rank, job: impl FnOnce() + Send + 'static) {
        let max_threads = (self.max_threads)();
        let mut queue = self.queue.lock();
        queue.arrivals += 1;
        let place = (rank, queue.arrivals);
        queue.jobs.insert(place, Box::new(job));
        if queue.jobs.len() > queue.idle_threads && queue.threads < max_threads {
            // Without another thread, the present ones do the work.
            let _ = self.add_thread(&mut queue);
        }
        if queue.jobs.len() > self.queue_per_thread * max_threads.max(1) {
            queue.jobs.pop_last();
        }
        self.has_work.notify_one();
    }

    fn work(&self) {
        // On Linux each thread has its own priority. Where this is refused, mail only shares more.
        let _ = setpriority_process(Some(rustix::thread::gettid()), NICENESS);
        loop {
            while self.do_next() {}
            let mut queue = self.queue.lock();
            queue.idle_threads += 1;
            (self.has_work).wait_while(&mut queue, |queue| queue.jobs.is_empty());
            queue.idle_threads -= 1;
        }
    }

    /// False if the queue is empty.
    pub fn do_next(&self) -> bool {
        let next = self.queue.lock().jobs.pop_first();
        next.map(|(_, job)| job()).is_some()
    }
}

fn max_threads(cores: usize, copies: usize) -> usize {
    let fitting = (copies.clamp(1, THREADS_WITH_FEW_COPIES)).max(copies / COPIES_PER_THREAD);
    (cores * 3 / 4).clamp(1, fitting)
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};
    use std::time::Duration;

    use super::*;

    #[test]
    fn as_many_hashes_run_at_once_as_cores_and_memory_allow() {
        for (cores, copies, threads) in [
            (1, 48, 1),
            (32, 0, 1),
            (32, 1, 1),
            (32, 6, 4),
            (16, 48, 12),
            (128, 48, 24),
        ] {
            let pool = Pool::new(QUEUE_PER_THREAD, move || max_threads(cores, copies));
            let (together, (done, ended)) = (Arc::new(Barrier::new(threads)), mpsc::channel());
            for _ in 0..3 * threads {
                let (together, done) = (together.clone(), done.clone());
                pool.submit(Rank::FIRST, move || done.send(together.wait()).unwrap());
            }
            for _ in 0..3 * threads {
                ended.recv_timeout(Duration::from_secs(60)).unwrap();
            }
            assert_eq!(pool.queue.lock().threads, threads);
        }
    }
}
