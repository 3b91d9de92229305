//! Decides how much more data a copy may be given, so that a disk never runs out of room for
//! deletions, checkpoints and repair.
//!
//! Two things are kept back. Each file has a *reserve* of blocks beyond its end, which no other
//! program can take. And a *margin* of the disk stays free, beside what the rings have yet to grow.
//!
//! | free space, less what the page files, maps and reserves still lack | new mail |
//! |---|---|
//! | more than the margin and the rings' growth | is taken |
//! | at least half the margin | is taken where deleted mail has left pages free |
//! | less, but the copy has its whole ring and its reserves | the same, once much has been deleted |
//! | less | is told to try again |

mod footprint;
#[cfg(test)]
mod tests;
mod twin;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use candor_disk::{DatabaseId, Disk, DiskSpace, FileId, FileKind};
use candor_store::MIN_TWIN_BYTES;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub(crate) use footprint::Footprint;
use footprint::Reserve;

const MIB: u64 = 1 << 20;
/// The page files stop growing with this much to spare. It is more than one piece of a message
/// needs, so the alarm comes before the first refusal.
const MIN_GROWTH_BYTES: u64 = 2 * MIB;
/// No single change needs more.
const MAX_GROWTH_BYTES: u64 = 64 << 30;
const FINE_STEPS_FROM_BYTES: u64 = 128 * MIB;
/// On all but the smallest disks, the margin has this much, and more for each copy.
const MIN_MARGIN_BYTES: u64 = 64 * MIB;
/// The most pages that a copy's uncommitted changes can add.
const UNCOMMITTED_BYTES: u64 = 16 * MIB;
/// The reserves of all copies on a disk, and the limits for one file.
const MAX_RESERVES_BYTES: u64 = 128 * MIB;
const MIN_RESERVE_BYTES: u64 = MIB / 4;
const MAX_RESERVE_BYTES: u64 = 8 * MIB;
/// Twins grow beyond their least size only with more than this to spare.
const LARGE_TWINS_FROM_BYTES: u64 = 128 * MIB;
/// Enough to flag every other one of five million messages.
const MAX_FLAG_RESERVE_BYTES: u64 = 32 * MIB;
/// With less to spare, the rings take all their space before another program can. Until then they
/// take it as they grow, so that a new cluster has small files.
const WHOLE_RINGS_BELOW_BYTES: u64 = 2 << 30;

/// By how many bytes a page file may grow, or why no data may be added even to its free pages.
pub type Room = Result<u64, NoRoom>;

pub(crate) const AMPLE_ROOM: Room = Ok(MAX_GROWTH_BYTES);

/// Why changes that add data get "try again". Reading, deleting and repair go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum NoRoom {
    #[error("the disk is full")]
    DiskFull,
    #[error("log that may be the last source of a page cannot be kept any longer")]
    LastSource,
}

/// Enough to be worth a switchover. Disks of one size fill together, and must not cause one.
pub(crate) fn is_ample(room: Room) -> bool {
    room.is_ok_and(|growth_bytes| growth_bytes >= 4 * MIN_GROWTH_BYTES)
}

/// Down to a power of two. Half of a large room would be too much to hold back, so that has finer steps.
fn rounded(bytes: u64) -> u64 {
    match 1 << bytes.max(1).ilog2() {
        power @ ..FINE_STEPS_FROM_BYTES => power,
        power => bytes - bytes % (power / 8),
    }
}

/// The rows of the table above.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fullness {
    #[default]
    Normal,
    NearlyFull,
    Full,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpaceReport {
    pub total_bytes: u64,
    pub free_bytes: u64,
    /// How much more may be stored before the disk counts as nearly full.
    pub spare_bytes: u64,
    /// The free space below which it does.
    pub needed_bytes: u64,
    pub fullness: Fullness,
}

impl fmt::Display for SpaceReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (free, total) = (self.free_bytes / MIB, self.total_bytes / MIB);
        let (state, new_mail) = match self.fullness {
            Fullness::Normal => return write!(f, "the disk has {free} of {total} MiB free"),
            Fullness::NearlyFull => (
                match self.needed_bytes > self.total_bytes {
                    true => "nearly full, since it is too small for its log rings",
                    false => "nearly full",
                },
                "is taken only where deleted mail has left room",
            ),
            Fullness::Full => ("full", "is refused until much mail has been deleted"),
        };
        write!(
            f,
            "the disk is {state}: {free} of {total} MiB are free, and {} are needed for the logs, \
             deletions and repair. New mail {new_mail}, unless two other copies have \
             space; senders are told to try again. Reading, deleting and repair go on. \
             Free some space, or enlarge the disk",
            self.needed_bytes.div_ceil(MIB)
        )
    }
}

/// The space on one disk. All the copies on that disk share one.
#[derive(Clone, Default)]
pub struct SpaceGauge {
    state: Arc<Mutex<State>>,
    /// Held for the whole of a sample.
    sampling: Arc<Mutex<()>>,
}

#[derive(Default)]
struct State {
    disk: Option<DiskSpace>,
    copies: BTreeMap<DatabaseId, Footprint>,
    /// As of the same sample as `disk`.
    files: BTreeMap<FileId, Holding>,
    /// Since the latest sample began. What it finds of their files may no longer be true.
    forgotten: BTreeSet<DatabaseId>,
    /// Their copies have not heard of that yet.
    harmed_twins: BTreeSet<DatabaseId>,
    report: Option<SpaceReport>,
}

/// How much of the disk a file has already.
#[derive(Clone, Copy, Default)]
struct Holding {
    reserved_bytes: u64,
    /// At least that. It is the file's length where the file system cannot reserve.
    held_bytes: u64,
}

impl SpaceGauge {
    /// Tops up the reserves, and measures the disk. It blocks on the disk, but no replica waits
    /// for it. Call it every [`crate::PATROL`], and on [`crate::Action::SampleSpace`].
    pub fn sample(&self, disk: &dyn Disk) {
        let _sampling = self.sampling.lock();
        // A disk that fails to tell keeps its last sample.
        let Some(before) = disk.space() else {
            return;
        };
        self.look_at_twins(disk);
        let shortfalls = {
            let mut state = self.state.lock();
            state.forgotten.clear();
            state.shortfalls(before)
        };
        let mut free_bytes = before.free_bytes;
        let mut holdings = Vec::new();
        for (file, holding, wanted) in shortfalls {
            // A seed can want more than the disk has, and a failed call keeps what it got.
            let most = (free_bytes / 2).max(2 * MAX_RESERVE_BYTES);
            let Ok(length) = disk.length(file) else {
                continue;
            };
            let held_bytes = holding.held_bytes.max(length);
            let end = wanted.min(held_bytes + most);
            let reserved_bytes = match disk.reserve(file, holding.reserved_bytes..end) {
                Ok(()) => end,
                Err(_) => holding.reserved_bytes,
            };
            free_bytes = free_bytes.saturating_sub(reserved_bytes.saturating_sub(held_bytes));
            let held_bytes = held_bytes.max(reserved_bytes);
            let holding = Holding {
                reserved_bytes,
                held_bytes,
            };
            holdings.push((file, holding));
        }
        // Measured last, so that what is written meanwhile counts twice rather than not at all.
        let after = if holdings.is_empty() {
            Some(before)
        } else {
            disk.space()
        };
        let mut state = self.state.lock();
        holdings.retain(|(file, _)| !state.forgotten.contains(&file.database));
        state.files.extend(holdings);
        state.disk = after.or(Some(before));
        state.assess();
    }

    /// An idle log has no write that would notice harm to its twin.
    fn look_at_twins(&self, disk: &dyn Disk) {
        let mut databases = BTreeSet::from_iter(self.state.lock().copies.keys().copied());
        databases.retain(|&it| disk.has_harmed_twin(it));
        self.state.lock().harmed_twins = databases;
    }

    pub(crate) fn take_harm_to_twin(&self, database: DatabaseId) -> bool {
        self.state.lock().harmed_twins.remove(&database)
    }

    /// The size to which each twin may grow, and the larger one that it may keep. Twins take a
    /// quarter of the spare space at most, and shrink before new mail would be refused.
    pub(crate) fn twin_sizes(&self) -> (u64, u64) {
        let state = self.state.lock();
        let Some(report) = state.report else {
            return (u64::MAX, u64::MAX);
        };
        let copies = state.copies.len().max(1) as u64;
        let least = (report.total_bytes / 20 / copies).clamp(MIN_TWIN_BYTES, 2 * MIN_TWIN_BYTES);
        let share = report.spare_bytes.saturating_sub(LARGE_TWINS_FROM_BYTES) / copies;
        (1 << least.max(share / 4).ilog2(), least.max(share))
    }

    /// `None` if the disk does not tell its size.
    pub fn report(&self) -> Option<SpaceReport> {
        self.state.lock().report
    }

    /// The last sample, if the disk tells its size.
    pub fn disk(&self) -> Option<DiskSpace> {
        self.state.lock().disk
    }

    /// How much more may be stored before new mail is refused.
    pub fn spare_bytes(&self) -> Option<u64> {
        self.report().map(|report| report.spare_bytes)
    }

    /// For a closed copy whose files are about to be moved. It waits until no sample touches them.
    pub fn withdraw(&self, database: DatabaseId) {
        let _sampling = self.sampling.lock();
        self.state.lock().copies.remove(&database);
    }

    /// For a copy that has just been opened, or harmed. Its files may not be the ones that were measured.
    pub(crate) fn forget_files(&self, database: DatabaseId) {
        let mut state = self.state.lock();
        state.files.retain(|file, _| file.database != database);
        state.forgotten.insert(database);
    }

    /// Between samples, this is how the gauge follows the disk as it fills. Returns true if a burst
    /// is using up the reserves, which then cannot wait for the next sample.
    pub(crate) fn note_footprint(&self, database: DatabaseId, footprint: Footprint) -> bool {
        let mut state = self.state.lock();
        state.copies.insert(database, footprint);
        state.assess();
        let Some(disk) = state.disk.filter(|disk| disk.free_bytes > 0) else {
            return false;
        };
        let low_reserve = state.reserve(disk).low();
        [FileKind::Pages, FileKind::Log].into_iter().any(|kind| {
            // Asking again is of no use where the file system has reserved nothing.
            let short = 1..footprint.wanted_bytes(kind, low_reserve);
            let holding = state.files.get(&FileId { database, kind });
            holding.is_none_or(|holding| short.contains(&holding.reserved_bytes))
        })
    }

    pub(crate) fn is_full(&self) -> bool {
        self.report()
            .is_some_and(|it| it.fullness == Fullness::Full)
    }

    /// Rounded down, so that a passive seldom has news of it for its active.
    pub(crate) fn room(&self, database: DatabaseId) -> Room {
        let Some(report) = self.report() else {
            return AMPLE_ROOM;
        };
        match report.fullness {
            Fullness::Normal => Ok(MAX_GROWTH_BYTES.min(rounded(report.spare_bytes))),
            Fullness::NearlyFull => Ok(0),
            Fullness::Full if self.state.lock().has_reserves(database) => Ok(0),
            Fullness::Full => Err(NoRoom::DiskFull),
        }
    }
}

impl State {
    fn reserve(&self, disk: DiskSpace) -> Reserve {
        let copies = self.copies.len().max(1) as u64;
        let each = (disk.total_bytes / 16).min(MAX_RESERVES_BYTES) / (2 * copies);
        Reserve {
            bytes: each.clamp(MIN_RESERVE_BYTES, MAX_RESERVE_BYTES),
            max_flag_bytes: (disk.total_bytes / 32 / copies).min(MAX_FLAG_RESERVE_BYTES),
            has_whole_ring: false,
        }
    }

    /// A hundredth of what the copies store. Not of the disk, which may be mostly another program's.
    fn margin_bytes(&self, disk: DiskSpace) -> u64 {
        let stored: u64 = self.copies.values().map(|it| it.page_bytes).sum();
        let least = MIN_MARGIN_BYTES + self.copies.len() as u64 * UNCOMMITTED_BYTES;
        least.min(disk.total_bytes / 16).max(stored / 100)
    }

    fn holding(&self, file: FileId) -> Holding {
        self.files.get(&file).copied().unwrap_or_default()
    }

    /// Whether the copy needs no further block to put mail into free pages, and to delete it again.
    fn has_reserves(&self, database: DatabaseId) -> bool {
        let Some((disk, footprint)) = self.disk.zip(self.copies.get(&database)) else {
            return false;
        };
        // Deleting may have used the room for flags. Free pages now stand in for it.
        let least = Reserve {
            max_flag_bytes: 0,
            has_whole_ring: true,
            ..self.reserve(disk).low()
        };
        FileKind::ALL.into_iter().all(|kind| {
            self.holding(FileId { database, kind }).reserved_bytes
                >= footprint.wanted_bytes(kind, least)
        })
    }

    /// The files whose reserve is due to be topped up, and to what size.
    fn shortfalls(&self, disk: DiskSpace) -> Vec<(FileId, Holding, u64)> {
        // What is spare already allows for the rings' growth, so this takes nothing from new mail.
        let spare_bytes = (self.report).and_then(|it| disk.free_bytes.checked_sub(it.needed_bytes));
        let reserve = Reserve {
            has_whole_ring: spare_bytes.is_some_and(|it| it < WHOLE_RINGS_BELOW_BYTES),
            ..self.reserve(disk)
        };
        // Reserving makes the file's writers wait, so it is done in steps, unless space is running out.
        let is_running_out = disk.free_bytes < self.margin_bytes(disk);
        let mut shortfalls = Vec::new();
        for (&database, footprint) in &self.copies {
            for kind in FileKind::ALL {
                let file = FileId { database, kind };
                let (holding, wanted) = (self.holding(file), footprint.wanted_bytes(kind, reserve));
                let least = match is_running_out {
                    true => wanted,
                    false => footprint.wanted_bytes(kind, reserve.low()),
                };
                if holding.reserved_bytes < least {
                    shortfalls.push((file, holding, wanted));
                }
            }
        }
        shortfalls
    }

    fn assess(&mut self) {
        let Some(disk) = self.disk else {
            return;
        };
        let (reserve, margin) = (self.reserve(disk), self.margin_bytes(disk));
        let (mut lacking, mut rings, mut rings_held) = (0, 0, 0);
        for (&database, footprint) in &self.copies {
            rings += footprint.ring_bytes;
            for kind in FileKind::ALL {
                let wanted = footprint.wanted_bytes(kind, reserve);
                // The files of a copy that has just been opened are on the disk already.
                let holding = self.files.get(&FileId { database, kind });
                let held = holding.map_or(wanted, |holding| holding.held_bytes);
                lacking += wanted.saturating_sub(held);
                if kind == FileKind::Log {
                    rings_held += wanted.max(held).min(footprint.ring_bytes);
                }
            }
        }
        // All of it: once rings have filled a disk, not even a deletion can be logged.
        let rings_growth = rings.saturating_sub(rings_held);
        let needed_bytes = lacking + rings_growth + margin + MIN_GROWTH_BYTES;

        // It takes a little more to leave a state than to enter it, so that the alarm does not flap.
        let was = self.report.map_or(Fullness::Normal, |it| it.fullness);
        let extra = |applies| if applies { margin / 8 } else { 0 };
        let needed_bytes = needed_bytes + extra(was != Fullness::Normal);
        let fullness = if disk.free_bytes >= needed_bytes {
            Fullness::Normal
        } else if disk.free_bytes >= lacking + margin / 2 + extra(was == Fullness::Full) {
            Fullness::NearlyFull
        } else {
            Fullness::Full
        };
        self.report = Some(SpaceReport {
            total_bytes: disk.total_bytes,
            free_bytes: disk.free_bytes,
            spare_bytes: match fullness {
                Fullness::Normal => disk.free_bytes - needed_bytes + MIN_GROWTH_BYTES,
                Fullness::NearlyFull | Fullness::Full => 0,
            },
            needed_bytes,
            fullness,
        });
    }
}
