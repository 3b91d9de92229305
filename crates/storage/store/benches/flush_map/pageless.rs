//! A disk that throws pages away, and keeps the log, the map and the root in memory.

use std::sync::Arc;

use candor_disk::{Buffer, DatabaseId, Disk, DiskError, FileId, FileKind, MemoryDisk, SegmentName};
use candor_store::PAGE_BYTES;
use parking_lot::Mutex;

/// A map that is an array on disk, whose changed pieces are rewritten at each checkpoint.
pub struct InPlaceMap {
    pub entry_bits: u64,
    pub piece_bytes: u64,
}

pub const IN_PLACE_MAPS: [InPlaceMap; 3] = [
    InPlaceMap {
        entry_bits: 64,
        piece_bytes: 16 << 10,
    },
    InPlaceMap {
        entry_bits: 64,
        piece_bytes: 4 << 10,
    },
    InPlaceMap {
        entry_bits: 2,
        piece_bytes: 8 << 10,
    },
];

#[derive(Default)]
pub struct Observed {
    /// The disk just before a snapshot began, when its deltas were at their largest.
    pub before_snapshot: Option<MemoryDisk>,
    /// The pieces that each of [`IN_PLACE_MAPS`] would have written.
    pub in_place_writes: [u64; IN_PLACE_MAPS.len()],
    pages_since_checkpoint: Vec<u64>,
}

#[derive(Default)]
pub struct PagelessDisk {
    kept: MemoryDisk,
    pub observed: Mutex<Observed>,
}

impl Observed {
    fn checkpointed(&mut self) {
        let mut pages = std::mem::take(&mut self.pages_since_checkpoint);
        pages.sort_unstable();
        for (map, writes) in IN_PLACE_MAPS.iter().zip(&mut self.in_place_writes) {
            let entries = map.piece_bytes * 8 / map.entry_bits;
            *writes += pages.chunk_by(|a, b| a / entries == b / entries).count() as u64;
        }
    }
}

impl Disk for PagelessDisk {
    fn read(&self, file: FileId, offset: u64, into: &mut [Buffer]) -> Result<usize, DiskError> {
        assert_ne!(file.kind, FileKind::Pages, "the pages were thrown away");
        self.kept.read(file, offset, into)
    }

    fn write(&self, file: FileId, offset: u64, from: &[Arc<Buffer>]) -> Result<(), DiskError> {
        let mut observed = self.observed.lock();
        match file.kind {
            FileKind::Pages => {
                let first = offset / PAGE_BYTES as u64;
                (observed.pages_since_checkpoint).extend(first..first + from.len() as u64);
                return Ok(());
            }
            FileKind::MapA | FileKind::MapB if offset == 0 => {
                observed.before_snapshot = Some(self.kept.clone());
            }
            FileKind::Root => observed.checkpointed(),
            _ => {}
        }
        self.kept.write(file, offset, from)
    }

    fn sync(&self, file: FileId) -> Result<(), DiskError> {
        self.kept.sync(file)
    }

    fn segments(&self, database: DatabaseId) -> Result<Vec<SegmentName>, DiskError> {
        self.kept.segments(database)
    }

    fn remove(&self, file: FileId) -> Result<(), DiskError> {
        self.kept.remove(file)
    }

    fn length(&self, file: FileId) -> Result<u64, DiskError> {
        self.kept.length(file)
    }
}
