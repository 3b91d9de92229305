//! Notices that etcd has a new leader, so that a late call is made again and need not run out of time.
//!
//! A lost site often takes the leader along, and every failover waits for the next one.

use std::future::pending;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use super::endpoints::Endpoints;

/// Once a call is this late, each member is asked for its term this often.
pub const ASK_EVERY: Duration = Duration::from_millis(100);

pub struct Elections {
    /// Raft's term, as of the last answer. Zero before the first.
    term: AtomicU64,
    /// One late call asks for all of them.
    asking: Mutex<()>,
    /// While a large fleet starts, late calls mean a busy etcd, which must not get more work.
    start_ends: Instant,
}

impl Elections {
    pub fn new(start_ends: Instant) -> Self {
        Self {
            term: AtomicU64::new(0),
            asking: Mutex::new(()),
            start_ends,
        }
    }

    pub fn note_term(&self, term: u64) {
        self.term.store(term, Relaxed);
    }

    /// For as long as a call is under way.
    pub async fn await_new_leader(&self, endpoints: &Endpoints) {
        let term = self.term.load(Relaxed);
        if term == 0 {
            return pending().await;
        }
        sleep_until(self.start_ends.max(Instant::now() + ASK_EVERY)).await;
        let _asking = self.asking.lock().await;
        if self.term.load(Relaxed) <= term {
            self.note_term(endpoints.await_term_after(term).await);
        }
    }
}
