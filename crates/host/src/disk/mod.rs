//! Runs the copies' disk requests, without ever making the caller wait.
//!
//! Plain reads and writes go in batches through io_uring. Threads do the rest, and do everything
//! where there is no ring, no direct I/O, or a fault injector in between.

mod pool;
mod results;
mod ring;
mod share;

use std::io;
use std::sync::Arc;

use candor_disk::{Disk, DiskError, FileKind, Outcome, Request};
use parking_lot::Mutex;

use pool::Pool;
use results::Results;
use ring::RingThread;
use share::Share;

/// About a millisecond of a fast disk's time. More in flight adds waiting, but no speed.
const PAGE_WRITE_BYTES_IN_FLIGHT: usize = 1 << 20;

type Then = Box<dyn FnOnce(Result<Outcome, DiskError>) + Send>;

pub(crate) struct DiskQueue {
    pub disk: Arc<dyn Disk>,
    pool: Arc<Pool>,
    ring: Option<Arc<RingThread>>,
    results: Arc<Results>,
    page_writes: Mutex<Share<(Request, Then)>>,
}

impl DiskQueue {
    pub fn start(disk: Arc<dyn Disk>, copies: usize) -> io::Result<Arc<Self>> {
        let pool = Arc::new(Pool::new(disk.clone(), copies));
        let ring = RingThread::start(pool.clone())
            .inspect_err(|error| tracing::info!("no io_uring, so threads do all I/O: {error}"));
        Ok(Arc::new(Self {
            disk,
            pool,
            ring: ring.ok(),
            results: Results::start()?,
            page_writes: Mutex::new(Share::new(PAGE_WRITE_BYTES_IN_FLIGHT)),
        }))
    }

    /// `then` runs in the runtime, on the one task that hands out all results.
    pub fn submit(
        self: &Arc<Self>,
        request: Request,
        then: impl FnOnce(Result<Outcome, DiskError>) + Send + 'static,
    ) {
        let (queue, then): (_, Then) = (self.clone(), Box::new(then));
        if !matches!(request, Request::Write { file, .. } if file.kind == FileKind::Pages) {
            return self.run(
                request,
                Box::new(move |result| queue.results.add(then, result)),
            );
        }
        let bytes = request.bytes();
        let then = Box::new(move |result| {
            queue.page_writes.lock().ended(bytes);
            queue.run_page_writes();
            queue.results.add(then, result);
        });
        self.page_writes.lock().add(bytes, (request, then));
        self.run_page_writes();
    }

    fn run_page_writes(&self) {
        for (request, then) in std::iter::from_fn(|| self.page_writes.lock().next()) {
            self.run(request, then);
        }
    }

    fn run(&self, request: Request, then: Then) {
        if let Some(ring) = &self.ring
            && let Some(shortcut) = self.disk.shortcut(&request)
        {
            return ring.submit(shortcut, request, then);
        }
        self.pool.submit(request, then);
    }
}
