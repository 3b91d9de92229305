//! Runs the copies' disk requests, without ever making the caller wait.
//!
//! Plain reads and writes go in batches through io_uring. Threads do the rest, and do everything
//! where there is no ring, no direct I/O, or a fault injector in between.

mod changes;
mod haste;
mod pool;
mod ring;
mod share;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use candor_disk::{Disk, DiskError, FileKind, Outcome, Request};
use candor_store::PAGE_BYTES;
use parking_lot::Mutex;
use tokio::sync::Notify;

pub(crate) use changes::Changes;
use changes::{Change, ChangeTracker};
pub(crate) use haste::Backlog;
use haste::{Haste, USUAL_BYTES};
use pool::Pool;
use ring::RingThread;
use share::{Priority, Share};

const STUCK_AFTER: Duration = Duration::from_millis(50);

type Then = Box<dyn FnOnce(Result<Outcome, DiskError>) + Send>;

pub(crate) struct DiskQueue {
    pub disk: Arc<dyn Disk>,
    pub changes: ChangeTracker,
    pool: Arc<Pool>,
    ring: Option<Arc<RingThread>>,
    page_writes: Mutex<Share<(Request, Then)>>,
    page_write_came: Notify,
    pages_written: AtomicU64,
    haste: Mutex<Haste>,
}

impl DiskQueue {
    pub fn start(disk: Arc<dyn Disk>, tidy_up: fn()) -> io::Result<Arc<Self>> {
        let pool = Arc::new(Pool::new(disk.clone(), tidy_up));
        let ring = RingThread::start(pool.clone())
            .inspect_err(|error| tracing::info!("no io_uring, so threads do all I/O: {error}"));
        let queue = Arc::new(Self {
            disk,
            changes: ChangeTracker::default(),
            pool,
            ring: ring.ok(),
            page_writes: Mutex::new(Share::new(USUAL_BYTES)),
            page_write_came: Notify::new(),
            pages_written: AtomicU64::new(0),
            haste: Mutex::default(),
        });
        tokio::spawn(queue.clone().watch_page_writes());
        Ok(queue)
    }

    /// `then` runs on one of the disk's threads, and must not wait.
    pub fn submit(
        self: &Arc<Self>,
        request: Request,
        then: impl FnOnce(Result<Outcome, DiskError>) + Send + 'static,
    ) {
        let (queue, change) = (self.clone(), Change::of(&request));
        let then = Box::new(move |result| {
            change.into_iter().for_each(|it| queue.changes.note(it));
            then(result);
        });
        let kind = request.file().kind;
        let is_bulk = kind == FileKind::Pages || kind.is_segment();
        if !(is_bulk && matches!(request, Request::Write { .. })) {
            return self.run(request, then);
        }
        if kind == FileKind::Pages {
            (self.pages_written).fetch_add((request.bytes() / PAGE_BYTES) as u64, Relaxed);
        }
        // A copy writes a segment one chunk at a time, and its writers may be waiting for that.
        // In arrival order, each chunk would wait for all the pages of every checkpoint.
        let priority = match kind.is_segment() {
            true => Priority::High,
            false => Priority::Normal,
        };
        (self.page_writes.lock()).add(priority, request.bytes(), (request, then));
        self.run_page_writes();
        self.page_write_came.notify_one();
    }

    /// With those that are under way, or have failed.
    pub fn pages_written(&self) -> u64 {
        self.pages_written.load(Relaxed)
    }

    /// It takes effect when the next page write comes or ends.
    pub fn hurry(&self, backlog: Backlog) {
        self.haste.lock().note(backlog, Instant::now());
    }

    fn run_page_writes(self: &Arc<Self>) {
        let bound = self.haste.lock().bound(Instant::now());
        self.page_writes.lock().set_limit(bound);
        for ((request, then), taken) in std::iter::from_fn(|| self.page_writes.lock().next()) {
            let queue = self.clone();
            let then = move |result| {
                queue.page_writes.lock().ended(taken);
                queue.run_page_writes();
                then(result);
            };
            self.run(request, Box::new(then));
        }
    }

    async fn watch_page_writes(self: Arc<Self>) {
        loop {
            tokio::time::sleep(STUCK_AFTER).await;
            if self.page_writes.lock().has_waiting() {
                self.page_writes.lock().step_around_stuck();
                self.run_page_writes();
            } else {
                self.page_write_came.notified().await;
            }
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

#[cfg(test)]
mod tests {
    use candor_disk::{Buffer, DatabaseId, FileId, MemoryDisk, SegmentName};

    use super::*;

    /// Writes to the first database never end.
    struct PartlyHung(MemoryDisk);

    impl Disk for PartlyHung {
        fn read(&self, file: FileId, offset: u64, into: &mut [Buffer]) -> Result<usize, DiskError> {
            self.0.read(file, offset, into)
        }

        fn write(&self, file: FileId, offset: u64, from: &[Arc<Buffer>]) -> Result<(), DiskError> {
            if file.database == DatabaseId(0) {
                std::thread::sleep(Duration::MAX);
            }
            self.0.write(file, offset, from)
        }

        fn sync(&self, file: FileId) -> Result<(), DiskError> {
            self.0.sync(file)
        }

        fn segments(&self, database: DatabaseId) -> Result<Vec<SegmentName>, DiskError> {
            self.0.segments(database)
        }

        fn remove(&self, file: FileId) -> Result<(), DiskError> {
            self.0.remove(file)
        }

        fn length(&self, file: FileId) -> Result<u64, DiskError> {
            self.0.length(file)
        }
    }

    fn long_write(database: DatabaseId) -> Request {
        Request::Write {
            file: FileId {
                database,
                kind: FileKind::Pages,
            },
            offset: 0,
            data: vec![Buffer::zeroed(USUAL_BYTES).into()],
            sync: false,
        }
    }

    #[tokio::test]
    async fn a_backlog_has_more_pages_written_at_once() {
        let at_once = |backlog: Option<Backlog>| {
            let queue = DiskQueue::start(Arc::new(PartlyHung(MemoryDisk::new())), || ()).unwrap();
            backlog.into_iter().for_each(|it| queue.hurry(it));
            let starts = |_: &usize| {
                queue.submit(long_write(DatabaseId(0)), drop);
                !queue.page_writes.lock().has_waiting()
            };
            (0..).take_while(starts).count()
        };
        assert_eq!([None, Some(Backlog::Failover)].map(at_once), [1, 8]);
    }

    #[tokio::test]
    async fn each_page_of_a_write_counts_and_the_log_does_not() {
        let queue = DiskQueue::start(Arc::new(MemoryDisk::new()), || ()).unwrap();
        for kind in [FileKind::Pages, FileKind::Log] {
            let database = DatabaseId(1);
            let write = Request::Write {
                file: FileId { database, kind },
                offset: 0,
                data: vec![Buffer::zeroed(PAGE_BYTES).into(); 3],
                sync: false,
            };
            queue.submit(write, drop);
        }
        assert_eq!(queue.pages_written(), 3);
    }

    #[tokio::test]
    async fn a_page_file_that_hangs_does_not_stop_the_writes_of_another() {
        let queue = DiskQueue::start(Arc::new(PartlyHung(MemoryDisk::new())), || ()).unwrap();
        let (ended, mut endings) = tokio::sync::mpsc::unbounded_channel();
        for database in [0, 0, 0, 1].map(DatabaseId) {
            let ended = ended.clone();
            queue.submit(long_write(database), move |_| _ = ended.send(database));
        }
        let first = tokio::time::timeout(Duration::from_secs(30), endings.recv());
        assert_eq!(first.await, Ok(Some(DatabaseId(1))));
    }
}
