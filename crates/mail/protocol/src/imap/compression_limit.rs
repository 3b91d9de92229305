//! Limits the memory and the CPU time that a node gives to COMPRESS=DEFLATE.
//!
//! Compressing makes a download cost several times the CPU, and apps ask for it by themselves.
//! So a node has a budget, and sends what is beyond it in stored blocks (journal/imap-extensions.md).

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

/// Each keeps the 32 KiB of its client's window, and the inflater's tables.
const MAX_SESSIONS: usize = 4096;
/// Under a tenth of a core.
const BUDGET_BYTES_PER_SECOND: f64 = 4e6;
/// The compressor's time follows its output more than its input, since long matches are cheap.
const INPUT_BYTES_PER_BUDGET_BYTE: usize = 8;
/// The budget of this long may be used at once.
const MAX_BURST: Duration = Duration::from_millis(500);

/// Clones share one count of sessions, and one budget.
#[derive(Clone, Debug)]
pub struct CompressionLimit {
    sessions: Arc<Semaphore>,
    spent_until: Arc<Mutex<Instant>>,
}

impl CompressionLimit {
    pub fn new(sessions: usize) -> Self {
        Self {
            sessions: Arc::new(Semaphore::new(sessions)),
            spent_until: Arc::new(Mutex::new(Instant::now())),
        }
    }

    pub(super) fn admit(&self) -> Option<CompressionPermit> {
        Some(CompressionPermit {
            _session: self.sessions.clone().try_acquire_owned().ok()?,
            spent_until: self.spent_until.clone(),
        })
    }
}

impl Default for CompressionLimit {
    fn default() -> Self {
        Self::new(MAX_SESSIONS)
    }
}

pub struct CompressionPermit {
    _session: OwnedSemaphorePermit,
    spent_until: Arc<Mutex<Instant>>,
}

impl CompressionPermit {
    pub fn has_budget(&self) -> bool {
        *self.spent_until() < Instant::now() + MAX_BURST
    }

    pub fn charge(&self, input_bytes: usize, output_bytes: usize) {
        let bytes = output_bytes + input_bytes / INPUT_BYTES_PER_BUDGET_BYTE;
        let cost = Duration::from_secs_f64(bytes as f64 / BUDGET_BYTES_PER_SECOND);
        let mut spent_until = self.spent_until();
        *spent_until = Instant::now().max(*spent_until) + cost;
    }

    fn spent_until(&self) -> MutexGuard<'_, Instant> {
        self.spent_until
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
    }
}
