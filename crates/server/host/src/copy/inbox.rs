//! Calls, frames and results reach a copy through its inbox. One task takes all that has come in one go.
//!
//! So no session, link or disk waits for a copy, and work that comes together shares one log write.

use std::future::poll_fn;
use std::sync::{Arc, Once};
use std::task::Poll;

use futures_util::task::AtomicWaker;
use parking_lot::Mutex;

use super::{HostedCopy, Work};
use crate::copies::Copies;

/// A link that brings more does the work itself, and so reads no further meanwhile. Calls from this
/// node are bounded by its sessions, and results by what the copy has asked for.
const MAX_WAITING: usize = 256;

pub(super) struct Inbox {
    waiting: Mutex<Vec<Work>>,
    task: AtomicWaker,
    task_start: Once,
}

impl Inbox {
    pub fn new() -> Self {
        Self {
            waiting: Mutex::default(),
            task: AtomicWaker::new(),
            task_start: Once::new(),
        }
    }

    /// Only under the copy's lock, so that nothing overtakes what this returns.
    pub fn take(&self) -> Vec<Work> {
        std::mem::take(&mut *self.waiting.lock())
    }

    /// Returns how much is waiting.
    fn add(&self, work: impl IntoIterator<Item = Work>) -> usize {
        let mut waiting = self.waiting.lock();
        waiting.extend(work);
        waiting.len()
    }
}

impl HostedCopy {
    /// From any thread. It never waits for the copy.
    pub fn post(self: &Arc<Self>, copies: Arc<Copies>, work: Work) {
        self.inbox.add([work]);
        self.wake(&copies);
    }

    pub fn post_from_link(self: &Arc<Self>, copies: &Arc<Copies>, work: Vec<Work>) {
        match self.inbox.add(work) > MAX_WAITING {
            true => self.drive(copies, []),
            false => self.wake(copies),
        }
    }

    fn wake(self: &Arc<Self>, copies: &Arc<Copies>) {
        self.inbox.task_start.call_once(|| {
            let task = self.clone().keep_taking(copies.clone());
            copies.node.pool.spawn(task).detach();
        });
        self.inbox.task.wake();
    }

    /// Each turn is one batch, so that a busy copy leaves turns to the others.
    async fn keep_taking(self: Arc<Self>, copies: Arc<Copies>) {
        poll_fn(|context| {
            self.inbox.task.register(context.waker());
            if !self.inbox.waiting.lock().is_empty() {
                self.drive(&copies, []);
            }
            Poll::Pending
        })
        .await
    }
}
