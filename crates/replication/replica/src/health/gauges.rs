//! What a node measures of itself, pooled over all its copies.
//!
//! The disk is judged by writes of the log alone. Every copy of a database syncs the same log,
//! whereas reads and page writes differ from node to node with roles, sweeps and checkpoints.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use candor_disk::DatabaseId;
use serde::{Deserialize, Serialize};

use super::Symptom;

/// This many bad pages within the window are a storm.
pub(super) const STORM_PAGES: u32 = 250;
const BAD_PAGES_WINDOW: Duration = Duration::from_secs(5);
/// Pings keep their pace through a lull of this length.
const BUSY_FOR: Duration = Duration::from_secs(5);

/// The worst of one tick.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Vitals {
    pub timer_lateness_ms: u32,
    /// `None` if no write was under way.
    pub log_write_ms: Option<u32>,
    pub bad_pages: u32,
    pub is_busy: bool,
}

impl Vitals {
    pub fn figure(&self, symptom: Symptom) -> Option<u32> {
        match symptom {
            Symptom::Processor => Some(self.timer_lateness_ms),
            Symptom::PacketLoss | Symptom::Link => None,
            Symptom::Disk => self.log_write_ms,
            Symptom::BadPages => Some(self.bad_pages),
        }
    }
}

#[derive(Default)]
pub(super) struct Gauges {
    pub last: Vitals,
    pub worked_at: Option<Duration>,
    pub log_writes_began_at: BTreeMap<DatabaseId, Duration>,
    slowest_log_write: Option<Duration>,
    new_bad_pages: u32,
    has_reported_storm: bool,
    /// By tick.
    bad_pages: VecDeque<(Duration, u32)>,
}

impl Gauges {
    pub fn begin_log_write(&mut self, database: DatabaseId, now: Duration) {
        self.log_writes_began_at.insert(database, now);
        self.worked_at = Some(now);
    }

    /// Returns when it began.
    pub fn measure_log_write(&mut self, database: DatabaseId, now: Duration) -> Option<Duration> {
        let began_at = *self.log_writes_began_at.get(&database)?;
        self.slowest_log_write = (self.slowest_log_write).max(Some(now.saturating_sub(began_at)));
        Some(began_at)
    }

    pub fn forget_log_write(&mut self, database: DatabaseId) {
        self.log_writes_began_at.remove(&database);
    }

    /// The age of the oldest write of the log that is under way.
    pub fn unfinished_write(&self, now: Duration) -> Option<Duration> {
        let oldest = self.log_writes_began_at.values().min();
        oldest.map(|&at| now.saturating_sub(at))
    }

    pub fn note_bad_page(&mut self) {
        self.new_bad_pages = self.new_bad_pages.saturating_add(1);
    }

    /// The bad pages so far, once for each storm.
    pub fn take_storm(&mut self) -> Option<u32> {
        let bad_pages = self.last.bad_pages.saturating_add(self.new_bad_pages);
        let is_storm = bad_pages >= STORM_PAGES;
        let was_reported = std::mem::replace(&mut self.has_reported_storm, is_storm);
        (is_storm && !was_reported).then_some(bad_pages)
    }

    /// Ends a tick. A write that is still under way counts with its age, or a stall would show
    /// only once it is over.
    pub fn sample(&mut self, now: Duration, timer_lateness: Duration) -> Vitals {
        let age = self.unfinished_write(now);
        if self.new_bad_pages > 0 {
            (self.bad_pages).push_back((now, std::mem::take(&mut self.new_bad_pages)));
        }
        self.bad_pages
            .retain(|&(at, _)| now < at + BAD_PAGES_WINDOW);
        self.last = Vitals {
            timer_lateness_ms: millis(timer_lateness),
            log_write_ms: self.slowest_log_write.take().max(age).map(millis),
            bad_pages: (self.bad_pages.iter()).fold(0, |sum, it| it.1.saturating_add(sum)),
            is_busy: self.worked_at.is_some_and(|at| now < at + BUSY_FOR),
        };
        self.has_reported_storm &= self.last.bad_pages >= STORM_PAGES;
        self.last
    }
}

pub(super) fn millis(time: Duration) -> u32 {
    time.as_millis().try_into().unwrap_or(u32::MAX)
}
