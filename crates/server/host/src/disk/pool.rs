//! Threads that wait for the disk.
//!
//! The log, reads and background writes each have their own, so that neither a checkpoint nor a
//! burst of reads can hold up a commit. The queues are bounded by what the stores keep in flight.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread::{self, Thread};

use candor_disk::{Buffer, Disk, Outcome, READ_ATTEMPTS, Request};
use parking_lot::Mutex;

use super::Then;

const READ_THREADS: usize = 32;
const BACKGROUND_THREADS: usize = 16;

type Task = Box<dyn FnOnce() + Send>;

pub(super) struct Pool {
    disk: Arc<dyn Disk>,
    log: Arc<Workers>,
    reads: Arc<Workers>,
    background: Arc<Workers>,
}

impl Pool {
    pub fn new(disk: Arc<dyn Disk>, tidy_up: fn()) -> Self {
        Self {
            disk,
            // Each copy has one group of records in flight at most, which bounds these.
            log: Workers::new("disk-log", usize::MAX, || ()),
            reads: Workers::new("disk-read", READ_THREADS, tidy_up),
            background: Workers::new("disk-write", BACKGROUND_THREADS, tidy_up),
        }
    }

    pub fn submit(&self, request: Request, then: Then) {
        let workers = match &request {
            Request::Read { .. } | Request::Length { .. } | Request::Segments { .. } => &self.reads,
            Request::Write { file, .. } if file.kind.takes_commits() => &self.log,
            Request::Write { .. } | Request::Sync { .. } | Request::Remove { .. } => {
                &self.background
            }
        };
        let disk = self.disk.clone();
        let Request::Read {
            file,
            offset,
            pieces,
            piece_bytes,
        } = request
        else {
            return workers.push(Box::new(move || then(request.run(&*disk))));
        };
        // The allocator keeps half a MiB for each thread and size, so the many readers take none.
        let mut pieces = Vec::from_iter((0..pieces).map(|_| Buffer::to_overwrite(piece_bytes)));
        workers.push(Box::new(move || {
            let mut read = || disk.read(file, offset, &mut pieces);
            let present = (1..READ_ATTEMPTS).fold(read(), |last, _| last.or_else(|_| read()));
            then(present.map(|present| Outcome::Read { pieces, present }));
        }));
    }
}

/// Threads are started when work finds none idle, up to a limit.
struct Workers {
    name: &'static str,
    limit: usize,
    tidy_up: fn(),
    queue: Mutex<Queue>,
}

#[derive(Default)]
struct Queue {
    tasks: VecDeque<Task>,
    threads: usize,
    /// The last to fall asleep is woken first, since its memory is still in the processor's cache.
    asleep: Vec<Thread>,
}

impl Workers {
    fn new(name: &'static str, limit: usize, tidy_up: fn()) -> Arc<Self> {
        Arc::new(Self {
            name,
            limit,
            tidy_up,
            queue: Mutex::default(),
        })
    }

    fn push(self: &Arc<Self>, task: Task) {
        let mut queue = self.queue.lock();
        queue.tasks.push_back(task);
        if let Some(sleeper) = queue.asleep.pop() {
            drop(queue);
            return sleeper.unpark();
        }
        if queue.threads >= self.limit {
            return;
        }
        let workers = self.clone();
        match (thread::Builder::new().name(self.name.into())).spawn(move || workers.work()) {
            Ok(_) => queue.threads += 1,
            Err(error) => tracing::warn!("cannot start a {} thread: {error}", self.name),
        }
    }

    fn work(&self) {
        let me = thread::current();
        loop {
            let mut queue = self.queue.lock();
            // It may have woken for no reason.
            queue.asleep.retain(|it| it.id() != me.id());
            if let Some(task) = queue.tasks.pop_front() {
                drop(queue);
                task();
                (self.tidy_up)();
            } else {
                queue.asleep.push(me.clone());
                drop(queue);
                thread::park();
            }
        }
    }
}
