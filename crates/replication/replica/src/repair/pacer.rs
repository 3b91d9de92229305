//! Keeps a node's repair work from delaying its mail. The copies on a disk share one.
//!
//! Each supplier of pages has a [`Window`], which counts pages, since those fill a link. Background
//! work also needs an [`IoBudget`] of the disk that it reads, which counts I/Os.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_store::Position;
use candor_store::SegmentBytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::hedge::HedgeBudget;
use super::io_budget::IoBudget;
use super::lies::{Lies, LyingSpell};
use super::scrub_queue::{ScrubQueue, Turn};
use super::seed_window::{SeedWindow, SeedWork};
use super::window::Window;
use crate::catch_up_budget::CatchUpBudget;
use crate::{Health, NodeId, SpaceGauge};

const LAG_LASTS: Duration = Duration::from_millis(300);
/// For the whole disk. One find has each of its copies read 32 MiB of log or more.
const LOG_SWEEP_BYTES_A_SECOND: u64 = 64 << 20;
/// Damage counts as shared for this long after a peer has failed one of the bad pages too, and
/// then until repairs have paused for as long.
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
    /// Background work on a seeded copy, which the database's safety waits for. It has no fixed rate,
    /// no budget, and a wider window.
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
    io_budgets: BTreeMap<Supplier, IoBudget>,
    /// Each copy's replication lag, and when it was seen.
    lags: BTreeMap<DatabaseId, (Duration, Duration)>,
    seed_windows: [SeedWindow; 2],
    scrubbing: ScrubQueue,
    log_sweeping: ScrubQueue,
    hedging: HedgeBudget,
    space: SpaceGauge,
    health: Health,
    catch_up_budget: CatchUpBudget,
    /// Set on a node with several disks.
    own_gauges: Option<Health>,
    segment_bytes: BTreeMap<DatabaseId, SegmentBytes>,
    surprises: u64,
    new_lies: u64,
    damage_is_shared_until: Duration,
    lies: Lies,
}

/// Leave to ask for some pages. Dropping it gives them back to the window.
pub(crate) struct Grant {
    pacer: Pacer,
    supplier: Supplier,
    pub pages: usize,
    /// What it takes of the budget.
    ios: usize,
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
            catch_up_budget: state.catch_up_budget.clone(),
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

    pub(crate) fn catch_up_budget(&self) -> CatchUpBudget {
        self.0.lock().catch_up_budget.clone()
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

    /// Grants some of the wanted pages from the first on, and at least one. `ios` has an entry for
    /// each: how many I/Os it takes together with those before it.
    pub(crate) fn grant(
        &self,
        supplier: Supplier,
        urgency: Urgency,
        ios: &[usize],
        now: Duration,
    ) -> Option<Grant> {
        let mut state = self.0.lock();
        let is_paced = state.settings.paced;
        // The last resorts are asked for few pages, and have limits of their own.
        let is_budgeted = is_paced
            && urgency == Urgency::Background
            && !matches!(supplier, Supplier::SetAside | Supplier::Archive);
        let available = match is_budgeted {
            true => state.io_budget(supplier).available(now),
            false => usize::MAX,
        };
        let wanted = ios.partition_point(|&it| it <= available);
        let window = state.window(supplier);
        let pages = match wanted {
            0 => return None,
            _ if is_paced => window.admit(urgency, wanted, now)?,
            _ => wanted,
        };
        window.begin(pages, is_budgeted);
        let ios = if is_budgeted { ios[pages - 1] } else { 0 };
        state.io_budget(supplier).begin(ios);
        Some(Grant {
            pacer: self.clone(),
            supplier,
            pages,
            ios,
            at: now,
        })
    }

    /// Whether a peer, or the link to it, is what holds repair back, and this disk is not.
    pub(super) fn are_peers_scarce(&self, now: Duration) -> bool {
        let state = self.0.lock();
        let congested = state.windows.iter().filter(|it| it.1.is_congested(now));
        let congested = congested.map(|it| *it.0);
        congested.clone().any(|it| matches!(it, Supplier::Peer(_)))
            && !congested.clone().any(|it| it == Supplier::Disk)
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

    /// It starts an episode, unless it is part of the last one.
    pub(super) fn note_new_lie(&self, now: Duration) {
        let mut state = self.0.lock();
        state.new_lies += 1;
        state.lies.note_lie(now);
    }

    /// So far, in any database.
    pub(super) fn new_lies(&self) -> u64 {
        self.0.lock().new_lies
    }

    /// A bad page that no sweep was about to find.
    pub(super) fn note_surprise(&self) {
        self.0.lock().surprises += 1;
    }

    pub(super) fn note_shared_damage(&self, now: Duration) {
        self.0.lock().damage_is_shared_until = now + SHARED_DAMAGE_MEMORY;
    }

    /// Only its repair shows whether a bad page speaks for moving this disk's actives. If a peer has
    /// the damage too, they would go to the last sound copy, whose link must carry all the patches.
    pub(super) fn note_repaired_page(&self, now: Duration) {
        let is_shared = now < self.0.lock().damage_is_shared_until;
        match is_shared {
            // One of the two disks is done first. The other's storm is still the same one.
            true => self.note_shared_damage(now),
            false => self.disk_gauges().note_bad_page(),
        }
    }

    /// So far, in any database.
    pub(super) fn surprises(&self) -> u64 {
        self.0.lock().surprises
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

impl State {
    fn window(&mut self, supplier: Supplier) -> &mut Window {
        (self.windows.entry(supplier)).or_insert_with(|| Window::of(supplier))
    }

    fn io_budget(&mut self, supplier: Supplier) -> &mut IoBudget {
        let disk = match supplier {
            Supplier::Log => Supplier::Disk,
            other => other,
        };
        self.io_budgets.entry(disk).or_default()
    }
}

impl Grant {
    pub fn finish(self, now: Duration, suppliers_lag: Duration) {
        let lag = self.pacer.lag(now).max(suppliers_lag);
        let mut state = self.pacer.0.lock();
        state.window(self.supplier).adapt(self.at, now, lag);
        let took = now.saturating_sub(self.at);
        state.io_budget(self.supplier).charge(self.ios, took, now);
    }
}

impl Drop for Grant {
    fn drop(&mut self) {
        let mut state = self.pacer.0.lock();
        state.window(self.supplier).end(self.pages, self.ios > 0);
        state.io_budget(self.supplier).end(self.ios);
    }
}

#[cfg(test)]
mod tests;
