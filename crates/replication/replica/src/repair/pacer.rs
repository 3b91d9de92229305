//! Keeps a node's repair work from delaying its mail. The copies on a disk share one.
//!
//! Each supplier of pages has a window: how many may be asked of it at once. The window shrinks when
//! answers slow down or replication lags, at either end. So a backlog waits here, where a reader can
//! pass it, and not in a network or disk queue that the log must go through as well.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_store::Position;
use candor_store::SegmentBytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::hedge::HedgeBudget;
use super::lies::{Lies, LyingSpell};
use super::scrub_queue::{ScrubQueue, Turn};
use super::seed_window::{SeedWindow, SeedWork};
use crate::{Health, NodeId, SpaceGauge};

const MIN_WINDOW_PAGES: f64 = 8.0;
/// A busy disk is always late, so its windows stay at their least. A rebuild then reads a whole record
/// for a few of its pages, and repair would crawl while it adds to the load.
const MIN_UNPROTECTED_WINDOW_PAGES: usize = 128;
const MAX_WINDOW_PAGES: f64 = 128.0;
/// Readers may overfill a window by this much. The short queue that they make at the supplier then
/// shrinks the windows of other nodes, whose background work would otherwise take an equal share.
const READERS_EXTRA_PAGES: usize = 24;
/// An answer that takes this much longer than the quickest has stood in a queue.
const QUEUEING: Duration = Duration::from_millis(8);
pub(super) const QUICKEST_LASTS: Duration = Duration::from_secs(30);
pub(super) const TOLERATED_LAG: Duration = Duration::from_millis(60);
const LAG_LASTS: Duration = Duration::from_millis(300);
/// Even when nothing suffers visibly, background work takes no more of one supplier than this.
const BACKGROUND_PAGES_A_SECOND: f64 = 8192.0;
/// For the whole disk. One find has each of its copies read 32 MiB of log or more.
const LOG_SWEEP_BYTES_A_SECOND: u64 = 64 << 20;
/// Work that was turned away keeps less urgent work out until it has had a tick to come back.
pub(super) const RIGHT_OF_WAY: Duration = Duration::from_millis(60);
/// Damage counts as shared for this long after a peer has failed one of the bad pages too.
const SHARED_DAMAGE_MEMORY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RepairSettings {
    /// A peer's page at the wanted version.
    pub exact_patches: bool,
    /// A peer's newer page, held back until the log confirms it.
    pub newer_patches: bool,
    /// An older image, rolled forward along the retained log.
    pub log_rebuilds: bool,
    pub paced: bool,
    /// For the whole disk. The default covers 10 TB in a week.
    pub scrub_bytes_a_second: u64,
    /// The least time from the start of one pass over a copy to the next.
    pub scrub_every: Duration,
    /// The share of the disk for log that is kept while a database has fewer than three sound copies.
    pub kept_log_percent: u8,
}

impl Default for RepairSettings {
    fn default() -> Self {
        Self {
            exact_patches: true,
            newer_patches: true,
            log_rebuilds: true,
            paced: true,
            scrub_bytes_a_second: 16 << 20,
            scrub_every: Duration::from_secs(30),
            kept_log_percent: 25,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Supplier {
    /// Sweeps of this disk.
    Disk,
    Log,
    Peer(NodeId),
    SetAside,
    Archive,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    /// A reader of a copy that has asked for nothing else. It is never turned away, since only its
    /// own answers or a tick would wake it.
    FirstReader,
    Reader,
    /// Like `LogReuse`, from a copy with no such request under way. It is never turned away, or
    /// a stream of readers would starve it until the database's writers stop.
    FirstLogReuse,
    /// Writers will soon wait, because the log that could rebuild the page must be recycled.
    LogReuse,
    /// Background work that the database's safety waits for. It has no fixed rate, and a wider window.
    Unprotected,
    Background,
}

#[derive(Clone, Default)]
pub struct Pacer(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    settings: RepairSettings,
    has_archive: bool,
    /// Where the log begins that each copy keeps for the archive.
    unarchived: BTreeMap<DatabaseId, Position>,
    windows: BTreeMap<Supplier, Window>,
    /// Each copy's replication lag, and when it was seen.
    lags: BTreeMap<DatabaseId, (Duration, Duration)>,
    seed_windows: [SeedWindow; 2],
    scrubbing: ScrubQueue,
    log_sweeping: ScrubQueue,
    hedging: HedgeBudget,
    space: SpaceGauge,
    health: Health,
    /// Set on a node with several disks.
    own_gauges: Option<Health>,
    segment_bytes: BTreeMap<DatabaseId, SegmentBytes>,
    faults: u64,
    damage_is_shared_until: Duration,
    lies: Lies,
}

#[derive(Default)]
struct Window {
    above_minimum: f64,
    in_flight: usize,
    shrunk_at: Duration,
    quickest: Option<(Duration, Duration)>,
    /// Background work has used up its rate until this time.
    spent_until: Duration,
    turned_away: Option<(Urgency, Duration)>,
}

/// Leave to ask for some pages. Dropping it gives them back to the window.
pub(crate) struct Grant {
    pacer: Pacer,
    supplier: Supplier,
    pub pages: usize,
    pub at: Duration,
}

impl Pacer {
    /// For another disk of the same node. It shares the node's health, and starts with these settings.
    pub fn for_another_disk(&self) -> Self {
        let state = self.0.lock();
        Self(Arc::new(Mutex::new(State {
            settings: state.settings,
            has_archive: state.has_archive,
            unarchived: state.unarchived.clone(),
            health: state.health.clone(),
            ..State::default()
        })))
    }

    /// From now on this disk's bad pages and waits say nothing about its node's other disks.
    pub fn gauge_apart(&self) {
        self.0.lock().own_gauges.get_or_insert_default();
    }

    pub(crate) fn disk_gauges(&self) -> Health {
        let state = self.0.lock();
        state.own_gauges.as_ref().unwrap_or(&state.health).clone()
    }

    pub fn space(&self) -> SpaceGauge {
        self.0.lock().space.clone()
    }

    pub fn health(&self) -> Health {
        self.0.lock().health.clone()
    }

    pub fn settings(&self) -> RepairSettings {
        self.0.lock().settings
    }

    pub fn set(&self, settings: RepairSettings) {
        self.0.lock().settings = settings;
    }

    /// From now on, copies ask for `Action::FetchArchived` when all other sources have failed.
    pub fn use_archive(&self) {
        self.0.lock().has_archive = true;
    }

    pub fn keep_log_for_archive(&self, database: DatabaseId, from: Option<Position>) {
        let all = &mut self.0.lock().unarchived;
        match from {
            Some(from) => all.insert(database, from),
            None => all.remove(&database),
        };
    }

    pub(crate) fn unarchived(&self, database: DatabaseId) -> Option<Position> {
        self.0.lock().unarchived.get(&database).copied()
    }

    pub(crate) fn has_archive(&self) -> bool {
        self.0.lock().has_archive
    }

    /// Grants up to `wanted` pages, and at least one.
    pub(crate) fn grant(
        &self,
        supplier: Supplier,
        urgency: Urgency,
        wanted: usize,
        now: Duration,
    ) -> Option<Grant> {
        let mut state = self.0.lock();
        let is_paced = state.settings.paced;
        let window = state.windows.entry(supplier).or_default();
        let pages = if is_paced {
            window.admit(urgency, wanted, now)?
        } else {
            wanted
        };
        window.in_flight += pages;
        Some(Grant {
            pacer: self.clone(),
            supplier,
            pages,
            at: now,
        })
    }

    pub(super) fn seed_window(&self, work: SeedWork) -> SeedWindow {
        self.0.lock().seed_windows[work as usize].clone()
    }

    pub(crate) fn note_lag(&self, database: DatabaseId, lag: Duration, now: Duration) {
        self.0.lock().lags.insert(database, (lag, now));
    }

    /// The worst recent replication lag of the databases that this node is active for.
    pub(crate) fn lag(&self, now: Duration) -> Duration {
        let state = self.0.lock();
        let recent = state
            .lags
            .values()
            .filter(|(_, seen)| now < *seen + LAG_LASTS);
        recent.map(|&(lag, _)| lag).max().unwrap_or_default()
    }

    /// Whether a scrubber may read that much now. If not, `turn` keeps its place in the disk's queue.
    pub(crate) fn may_scrub(&self, turn: &mut Option<Turn>, bytes: u64, now: Duration) -> bool {
        let mut state = self.0.lock();
        let rate = state.settings.scrub_bytes_a_second;
        state.scrubbing.earn(rate, now);
        state.scrubbing.admit(turn, bytes)
    }

    /// The same for a sweep of the log, which has a rate of its own.
    pub(crate) fn may_sweep_log(&self, turn: &mut Option<Turn>, bytes: u64, now: Duration) -> bool {
        let queue = &mut self.0.lock().log_sweeping;
        queue.earn(LOG_SWEEP_BYTES_A_SECOND, now);
        queue.admit(turn, bytes)
    }

    pub(super) fn hedging<T>(&self, work: impl FnOnce(&mut HedgeBudget) -> T) -> T {
        work(&mut self.0.lock().hedging)
    }

    pub(crate) fn note_segment_bytes(&self, database: DatabaseId, bytes: SegmentBytes) {
        let all = &mut self.0.lock().segment_bytes;
        match bytes.all {
            0 => all.remove(&database),
            _ => all.insert(database, bytes),
        };
    }

    /// For a closed copy whose files are about to go. It blocks like [`SpaceGauge::withdraw`].
    pub fn withdraw(&self, database: DatabaseId) {
        self.note_segment_bytes(database, SegmentBytes::default());
        self.space().withdraw(database);
    }

    /// Summed over the disk's copies.
    pub(crate) fn segment_bytes(&self) -> SegmentBytes {
        let state = self.0.lock();
        let copies = || state.segment_bytes.values();
        SegmentBytes {
            all: copies().map(|bytes| bytes.all).sum(),
            needed: copies().map(|bytes| bytes.needed).sum(),
        }
    }

    /// Whether the copy keeps at least half as much as a precaution as any other on the disk.
    /// Those are the ones that give some up when room is short.
    pub(crate) fn keeps_much(&self, database: DatabaseId) -> bool {
        let copies = &self.0.lock().segment_bytes;
        let spare = |bytes: &SegmentBytes| bytes.all - bytes.needed;
        let most = copies.values().map(spare).max().unwrap_or(0);
        copies.get(&database).map_or(0, spare) >= most / 2
    }

    /// A new lie starts an episode, unless it is part of the last one.
    pub(crate) fn fault_found(&self, now: Duration, is_new_lie: bool) {
        let mut state = self.0.lock();
        state.faults += 1;
        if is_new_lie {
            state.lies.note_lie(now);
        }
    }

    pub(super) fn note_shared_damage(&self, now: Duration) {
        self.0.lock().damage_is_shared_until = now + SHARED_DAMAGE_MEMORY;
    }

    /// Only its repair shows whether a bad page speaks for moving this disk's actives. If a peer has
    /// the damage too, they would go to the last sound copy, whose link must carry all the patches.
    pub(super) fn note_repaired_page(&self, now: Duration) {
        if now >= self.0.lock().damage_is_shared_until {
            self.disk_gauges().note_bad_page();
        }
    }

    /// The faults found on this disk so far, in any database.
    pub(crate) fn faults(&self) -> u64 {
        self.0.lock().faults
    }

    pub fn disk_keeps_lying(&self, now: Duration) -> bool {
        self.0.lock().lies.is_named(now)
    }

    /// For the node to save, so that a restart does not clear the disk's name.
    pub fn lies(&self, now: Duration) -> Option<LyingSpell> {
        self.0.lock().lies.spell(now)
    }

    /// From now on the disk is named only for a spell that the node has saved.
    pub fn expect_lies_to_be_saved(&self) {
        self.0.lock().lies.expect_saving();
    }

    /// A spell that an earlier process has saved.
    pub fn recall_lies(&self, spell: LyingSpell, now: Duration) {
        self.0.lock().lies.recall(spell, now);
    }

    /// What the node has saved.
    pub fn note_saved_lies(&self, spell: Option<LyingSpell>, as_of: Duration) {
        self.0.lock().lies.note_saved(spell, as_of);
    }
}

impl Window {
    fn admit(&mut self, urgency: Urgency, wanted: usize, now: Duration) -> Option<usize> {
        let size = (MIN_WINDOW_PAGES + self.above_minimum) as usize;
        let size = match urgency {
            Urgency::Unprotected => size.max(MIN_UNPROTECTED_WINDOW_PAGES),
            _ => size,
        };
        let limit = match urgency <= Urgency::Reader {
            true => size + READERS_EXTRA_PAGES,
            false => size,
        };
        let free = limit.saturating_sub(self.in_flight);
        if matches!(urgency, Urgency::FirstReader | Urgency::FirstLogReuse) {
            return Some(wanted.min(free.max(MIN_WINDOW_PAGES as usize)));
        }
        self.turned_away
            .take_if(|(_, at)| now >= *at + RIGHT_OF_WAY);
        if self.turned_away.is_some_and(|(other, _)| other < urgency) {
            return None;
        }
        if urgency == Urgency::Background && now + crate::TICK < self.spent_until {
            return None;
        }
        // Small leftovers of the window would only make for many small requests.
        if free < wanted.min(size / 4) {
            self.turned_away = Some((urgency, now));
            return None;
        }
        let pages = wanted.min(free);
        if urgency == Urgency::Background {
            let takes = Duration::from_secs_f64(pages as f64 / BACKGROUND_PAGES_A_SECOND);
            self.spent_until = self.spent_until.max(now) + takes;
        }
        Some(pages)
    }

    fn adapt(&mut self, asked_at: Duration, now: Duration, lag: Duration) {
        let took = now.saturating_sub(asked_at);
        self.quickest
            .take_if(|(quickest, at)| took <= *quickest || now > *at + QUICKEST_LASTS);
        let (quickest, _) = *self.quickest.get_or_insert((took, now));
        let size = MIN_WINDOW_PAGES + self.above_minimum;
        let size = if took <= quickest + QUEUEING && lag <= TOLERATED_LAG {
            size + 1.0
        } else if asked_at >= self.shrunk_at {
            // Once for each round trip: older requests say nothing of the present window.
            self.shrunk_at = now;
            size * 0.7
        } else {
            size
        };
        self.above_minimum = size.clamp(MIN_WINDOW_PAGES, MAX_WINDOW_PAGES) - MIN_WINDOW_PAGES;
    }
}

impl Grant {
    pub fn finish(self, now: Duration, suppliers_lag: Duration) {
        let lag = self.pacer.lag(now).max(suppliers_lag);
        if let Some(window) = self.pacer.0.lock().windows.get_mut(&self.supplier) {
            window.adapt(self.at, now, lag);
        }
    }
}

impl Drop for Grant {
    fn drop(&mut self) {
        if let Some(window) = self.pacer.0.lock().windows.get_mut(&self.supplier) {
            window.in_flight -= self.pages;
        }
    }
}

#[cfg(test)]
mod tests;
