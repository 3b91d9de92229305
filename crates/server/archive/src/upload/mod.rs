//! Keeping the archive up with a running copy. Nothing in a copy ever waits for this.
//!
//! One copy of each database uploads. If two do for a while, their objects overlap, which does no
//! harm. An uploader keeps no state of its own: it lists the archive, and goes on from there.

mod archiver;
mod blanking;
mod flushing;
mod foreign;
mod future_times;
mod joining;
mod log;
mod marking;
mod page_sets;
mod pruning;
mod ranges;
mod relief;
mod stall_notes;
mod tails;
mod upkeep;

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use candor_store::{Epoch, LogPoint, PageId, Position, Record, Store, VerifiedPage};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

pub use archiver::Archiver;
pub use foreign::ForeignLog;
pub use upkeep::Verification;

use crate::{Saved, Timings, UnixMs};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Settings {
    /// The longest that committed log waits for its upload to begin.
    pub log_every: Duration,
    /// A page set is taken after this long, or this much log, whichever comes first.
    pub page_set_every: Duration,
    pub page_set_after_bytes: u64,
    /// For each page set and each scrub.
    pub bytes_a_second: u64,
    /// Any point that is no older than this can be restored.
    pub keep: Duration,
    pub scrub_every: Duration,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            log_every: Duration::from_secs(5),
            page_set_every: Duration::from_secs(24 * 3600),
            page_set_after_bytes: 2 << 30,
            bytes_a_second: 64 << 20,
            keep: Duration::from_secs(30 * 24 * 3600),
            scrub_every: Duration::from_secs(30 * 24 * 3600),
        }
    }
}

/// A copy of one database, on this node. While it is closed, everything is `None` or empty.
pub trait LiveCopy: Send + Sync + 'static {
    fn inspect<T>(&self, look: impl FnOnce(&Store) -> T) -> Option<T>;

    fn is_uploader(&self) -> bool;

    /// No change so far can rightly have a later time, if two nodes' clocks agree on that.
    fn latest_time(&self) -> Option<UnixMs>;

    /// The time, if two nodes' clocks agree on it within minutes.
    fn rough_time(&self) -> Option<UnixMs>;

    /// How far the cluster has recorded this archive's log to reach, and in which timeline.
    fn recorded_end(&self) -> impl Future<Output = Option<(Epoch, LogPoint)>> + Send;

    /// The [`crate::History::last_saved`] of each other copy's node that answers.
    fn marks_elsewhere(&self) -> impl Future<Output = Vec<(u32, Saved)>> + Send;

    /// The last that any copy of the database has recorded.
    fn foreign_log(&self) -> impl Future<Output = Option<ForeignLog>> + Send;

    fn record_foreign_log(&self, log: ForeignLog) -> impl Future<Output = ()> + Send;

    /// The [`Archiver::timings`] of each other copy.
    fn timings_elsewhere(&self, log: Range<Position>) -> impl Future<Output = Vec<Timings>> + Send;

    /// What this node has last saved. It is empty if there is none.
    fn load_stall_notes(&self) -> impl Future<Output = Bytes> + Send;

    /// Returns whether they will outlast a restart.
    fn save_stall_notes(&self, notes: Bytes) -> impl Future<Output = bool> + Send;

    /// Has another copy [`Archiver::relieve`] this one. Each `turn` asks the next.
    fn relief(
        &self,
        timeline: Epoch,
        from: Position,
        turn: usize,
    ) -> impl Future<Output = Option<Position>> + Send;

    /// About `max_bytes` of that timeline's committed log, from this copy or another.
    fn read_log(
        &self,
        timeline: Epoch,
        from: Position,
        max_bytes: u64,
    ) -> impl Future<Output = Vec<Record>> + Send;

    /// The pages, which are in rising order, at some version that was current during the call.
    /// A page that waits for repair is `None`, or older.
    fn read_pages(
        &self,
        pages: &[PageId],
    ) -> impl Future<Output = Option<Vec<Option<VerifiedPage>>>> + Send;
}

/// As the uploader sees it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// The archive has a whole page set, and all the log since it but for the lag.
    pub is_restorable: bool,
    /// Log that a restore would lack, and the age of the oldest. It is committed, or long in doubt.
    pub lag_bytes: u64,
    pub lag_ms: u64,
    pub last_page_set: Option<UnixMs>,
    /// As the last scrub in this process counted them.
    pub damaged_objects: u64,
    pub problem: Option<String>,
}

/// Holds long work to a rate.
pub(crate) struct Pace {
    bytes_a_second: u64,
    next: Instant,
}

impl Pace {
    pub fn new(bytes_a_second: u64) -> Self {
        Self {
            bytes_a_second: bytes_a_second.max(1),
            next: Instant::now(),
        }
    }

    pub async fn spend(&mut self, bytes: u64) {
        let cost = Duration::from_secs_f64(bytes as f64 / self.bytes_a_second as f64);
        self.next = (self.next + cost).max(Instant::now());
        if self.next > Instant::now() {
            tokio::time::sleep_until(self.next).await;
        }
    }
}
