//! The thread that owns the ring.
//!
//! Even a request that is flagged not to wait can stop its submitter, when the file system has to
//! read an extent or journal a time stamp. So the runtime's threads never enter the ring.

use std::io;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use candor_disk::{Request, Shortcut};
use candor_ring::{Bell, Ending, Ring};
use candor_store::sabotage::Sabotage;
use candor_threads::after_ready_tasks;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Then;
use super::pool::Pool;

/// The ring refuses to be entered only while the kernel is short of memory.
const RETRY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct RingThread {
    waiting: Mutex<Vec<(Shortcut, Request, Then)>>,
    first_came: Notify,
}

impl RingThread {
    /// What the ring declines goes to `pool`.
    pub fn start(pool: Arc<Pool>) -> io::Result<Arc<Self>> {
        let thread = Arc::new(Self::default());
        let (started, start) = mpsc::channel();
        let own = thread.clone();
        let work = move || match Ring::new() {
            Ok(ring) => {
                if !ring.commits_go_first() {
                    tracing::info!("no CAP_SYS_NICE, so commits wait their turn on a busy disk");
                }
                drop(started.send(Ok(ring.bell())));
                own.work(ring, &pool);
            }
            Err(error) => drop(started.send(Err(error))),
        };
        (std::thread::Builder::new().name("disk-ring".into())).spawn(work)?;
        let bell = start.recv().map_err(io::Error::other)??;
        (candor_threads::Pool::current().spawn(thread.clone().announce(bell))).detach();
        Ok(thread)
    }

    pub fn submit(&self, shortcut: Shortcut, request: Request, then: Then) {
        let mut waiting = self.waiting.lock();
        waiting.push((shortcut, request, then));
        if waiting.len() == 1 {
            self.first_came.notify_one();
        }
    }

    /// Wakes the thread once for all that the ready tasks ask for.
    async fn announce(self: Arc<Self>, bell: Bell) {
        loop {
            self.first_came.notified().await;
            after_ready_tasks().await;
            if !self.waiting.lock().is_empty() {
                bell.ring();
            }
        }
    }

    fn work(&self, mut ring: Ring<Then>, pool: &Pool) {
        candor_threads::wake_promptly();
        if Sabotage::NoRingSync.is_on() {
            ring.omit_syncs();
        }
        let mut batch = Vec::new();
        loop {
            std::mem::swap(&mut batch, &mut *self.waiting.lock());
            for (shortcut, request, then) in batch.drain(..) {
                if let Some((request, then)) = ring.add(shortcut, request, then) {
                    pool.submit(request, then);
                }
            }
            let endings = ring.turn().unwrap_or_else(|error| {
                tracing::warn!("cannot start disk requests: {error}");
                std::thread::sleep(RETRY);
                Vec::new()
            });
            for (then, ending) in endings {
                match ending {
                    Ending::Done(result) => then(result),
                    Ending::Declined(request) => pool.submit(request, then),
                }
            }
        }
    }
}
