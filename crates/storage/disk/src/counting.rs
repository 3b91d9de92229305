use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    Buffer, DatabaseId, Disk, DiskError, DiskSpace, FileId, FileKind, ReadPath, SegmentName,
};

/// Calls made, and bytes asked for, whether or not they succeeded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IoCounts {
    pub reads: u64,
    pub writes: u64,
    pub syncs: u64,
    pub bytes_read: u64,
    pub bytes_written: u64,
}

/// Counts the I/O that passes through it, by kind of file.
pub struct CountingDisk<D> {
    inner: D,
    counts: Mutex<[IoCounts; FileKind::ALL.len()]>,
}

impl<D> CountingDisk<D> {
    pub fn new(inner: D) -> Self {
        Self {
            inner,
            counts: Mutex::default(),
        }
    }

    pub fn inner(&self) -> &D {
        &self.inner
    }

    pub fn counts(&self, kind: FileKind) -> IoCounts {
        self.counts.lock()[kind.index()]
    }

    pub fn total(&self) -> IoCounts {
        self.counts
            .lock()
            .iter()
            .fold(IoCounts::default(), |sum, counts| IoCounts {
                reads: sum.reads + counts.reads,
                writes: sum.writes + counts.writes,
                syncs: sum.syncs + counts.syncs,
                bytes_read: sum.bytes_read + counts.bytes_read,
                bytes_written: sum.bytes_written + counts.bytes_written,
            })
    }

    pub fn reset(&self) {
        *self.counts.lock() = Default::default();
    }

    fn count(&self, file: FileId, add: impl FnOnce(&mut IoCounts)) {
        add(&mut self.counts.lock()[file.kind.index()]);
    }
}

impl<D: Disk> Disk for CountingDisk<D> {
    fn read(&self, file: FileId, offset: u64, into: &mut [Buffer]) -> Result<usize, DiskError> {
        self.count(file, |counts| {
            counts.reads += 1;
            counts.bytes_read += into.iter().map(|buffer| buffer.len() as u64).sum::<u64>();
        });
        self.inner.read(file, offset, into)
    }

    fn write(&self, file: FileId, offset: u64, from: &[Arc<Buffer>]) -> Result<(), DiskError> {
        self.count(file, |counts| {
            counts.writes += 1;
            counts.bytes_written += from.iter().map(|buffer| buffer.len() as u64).sum::<u64>();
        });
        self.inner.write(file, offset, from)
    }

    fn sync(&self, file: FileId) -> Result<(), DiskError> {
        self.count(file, |counts| counts.syncs += 1);
        self.inner.sync(file)
    }

    fn release(&self, database: DatabaseId) {
        self.inner.release(database);
    }

    fn length(&self, file: FileId) -> Result<u64, DiskError> {
        self.inner.length(file)
    }

    fn segments(&self, database: DatabaseId) -> Result<Vec<SegmentName>, DiskError> {
        self.inner.segments(database)
    }

    fn remove(&self, file: FileId) -> Result<(), DiskError> {
        self.inner.remove(file)
    }

    fn read_path(&self) -> ReadPath {
        self.inner.read_path()
    }

    fn has_harmed_twin(&self, database: DatabaseId) -> bool {
        self.inner.has_harmed_twin(database)
    }

    fn space(&self) -> Option<DiskSpace> {
        self.inner.space()
    }

    fn reserve(&self, file: FileId, bytes: Range<u64>) -> Result<(), DiskError> {
        self.inner.reserve(file, bytes)
    }
}
