//! Carries results from the disk's threads into the runtime.
//!
//! They are announced through a pipe, so they arrive as packets do. A task that was woken from outside would
//! wake a thread of its own, or wait while the busy one listens to its sockets.

use std::fs::File;
use std::io::{self, Write};
use std::sync::Arc;

use candor_disk::{DiskError, Outcome};
use parking_lot::Mutex;
use tokio::io::AsyncReadExt;
use tokio::net::unix::pipe;

use super::Then;

pub(super) struct Results {
    waiting: Mutex<Vec<(Then, Result<Outcome, DiskError>)>>,
    announcements: File,
}

impl Results {
    pub fn start() -> io::Result<Arc<Self>> {
        let (sender, receiver) = pipe::pipe()?;
        let results = Arc::new(Self {
            waiting: Mutex::default(),
            announcements: sender.into_nonblocking_fd()?.into(),
        });
        tokio::spawn(results.clone().hand_out(receiver));
        Ok(results)
    }

    pub fn add(&self, then: Then, result: Result<Outcome, DiskError>) {
        let mut waiting = self.waiting.lock();
        waiting.push((then, result));
        if waiting.len() == 1 {
            drop(waiting);
            // A full pipe is announcement enough, and a closed one means that the node is stopping.
            let _ = (&self.announcements).write(&[0]);
        }
    }

    async fn hand_out(self: Arc<Self>, mut announcements: pipe::Receiver) {
        let mut batch = Vec::new();
        while let Ok(1..) = announcements.read(&mut [0; 64]).await {
            std::mem::swap(&mut batch, &mut *self.waiting.lock());
            batch.drain(..).for_each(|(then, result)| then(result));
        }
    }
}
