//! How large a copy's files will be once all that is in its log has been written out.

use candor_disk::FileKind;
use candor_store::sabotage::Sabotage;
use candor_store::{PAGE_BYTES, Store};

/// Sizes are rounded up to this, so that most commits change no footprint.
const STEP_BYTES: u64 = 128 << 10;
/// A map file holds a snapshot of at most 12 bytes a page, and deltas of half as much again.
const MAP_BYTES_A_PAGE: u64 = 22;
/// However small its snapshot, it takes 256 KiB of deltas before the next.
const MIN_MAP_BYTES: u64 = 384 << 10;
const ROOT_BYTES: u64 = 64 << 10;
/// Flagging, moving and expunging scattered messages each log about as much as their pages hold.
const LOG_FOR_DELETING_A_BYTE: u64 = 4;

/// Flagging every other message splits the runs of flags, which adds a ninth to pages that hold only entries.
const PAGE_BYTES_FOR_A_BYTE_OF_FLAGS: u64 = 4;

/// How much a disk keeps back for each of its copies.
#[derive(Clone, Copy, Default)]
pub(super) struct Reserve {
    /// What the page file and the log each have to grow into, however small the database is.
    pub bytes: u64,
    /// The most that a page file has beyond that, for flagging the messages that are to be deleted.
    pub max_flag_bytes: u64,
    pub has_whole_ring: bool,
}

impl Reserve {
    /// With less than this, it is topped up.
    pub fn low(self) -> Self {
        let bytes = self.bytes / 2;
        Self { bytes, ..self }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Footprint {
    pub page_bytes: u64,
    /// The part of the ring that has been written.
    pub log_bytes: u64,
    pub ring_bytes: u64,
    /// It is an hour old, so it is no trial, and takes its whole ring however much is free.
    pub is_established: bool,
}

impl Footprint {
    pub fn of(store: &Store) -> Self {
        let (end, ring_bytes) = (store.end().position, store.config().log_bytes);
        // Which pages those records add is not known yet, so they count by their length.
        let unapplied = end - store.applied().position;
        let page_bytes = match Sabotage::ThinCopies.is_on() {
            true => 0,
            false => u64::from(store.page_count()) * PAGE_BYTES as u64,
        };
        Self {
            page_bytes: (page_bytes + unapplied / STEP_BYTES * STEP_BYTES)
                .next_multiple_of(STEP_BYTES),
            log_bytes: end.0.min(ring_bytes).next_multiple_of(STEP_BYTES),
            ring_bytes,
            is_established: store.has_old_log(),
        }
    }

    /// The file's size, with its reserve.
    pub(super) fn wanted_bytes(&self, kind: FileKind, reserve: Reserve) -> u64 {
        // A larger database has more pages for its deletions to split.
        let for_splits = self.page_bytes / (8 << 30) * reserve.bytes;
        let for_flags =
            (self.page_bytes / PAGE_BYTES_FOR_A_BYTE_OF_FLAGS).min(reserve.max_flag_bytes);
        let page_bytes = self.page_bytes + reserve.bytes + for_splits.max(for_flags);
        match kind {
            FileKind::Pages => page_bytes,
            FileKind::Log if reserve.has_whole_ring || self.is_established => self.ring_bytes,
            FileKind::Log => {
                let for_deleting = LOG_FOR_DELETING_A_BYTE * self.page_bytes;
                (self.log_bytes + reserve.bytes + for_deleting).min(self.ring_bytes)
            }
            FileKind::MapA | FileKind::MapB => {
                let bytes = page_bytes / PAGE_BYTES as u64 * MAP_BYTES_A_PAGE;
                (MIN_MAP_BYTES + bytes).next_multiple_of(STEP_BYTES)
            }
            FileKind::Root => ROOT_BYTES,
            // They take all their blocks at once, and only from space that is free.
            FileKind::Segment(_) | FileKind::Twin => 0,
        }
    }
}
