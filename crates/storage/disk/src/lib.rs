//! Block I/O. This crate knows which files a database has, but nothing of what is in them.

mod block;
mod buffer;
mod counting;
mod deleted;
mod error;
mod faulty;
mod file;
mod file_disk;
mod handle;
mod memory;
mod open_file;
mod page_cache;
mod record_file;
mod request;
mod shortcut;
mod space;
mod sparse;
mod twin;

use std::ops::Range;
use std::sync::Arc;

pub use block::SharedBlock;
pub use buffer::{BLOCK_BYTES, Buffer};
pub use counting::{CountingDisk, IoCounts};
pub use deleted::OTHER_LOG_NAMES;
pub use error::{Cause, DiskError, Operation};
pub use faulty::{
    CutWrite, Damage, Fault, FaultCount, FaultOptions, FaultRates, FaultyDisk, Filter, Ledger,
    PlanError, Rule, SECTOR_BYTES, Slowness, StallMode, Throttle,
};
pub use file::{DatabaseId, FileId, FileKind, SegmentName};
pub use file_disk::FileDisk;
pub use memory::MemoryDisk;
pub use page_cache::ReadPath;
pub use record_file::RecordFile;
pub use request::{Outcome, READ_ATTEMPTS, Request};
pub use shortcut::Shortcut;
pub use space::DiskSpace;

/// One data disk, which holds the files of many databases. Calls block.
///
/// Offsets are multiples of [`BLOCK_BYTES`]. A file that was never written is empty, not absent.
pub trait Disk: Send + Sync {
    /// Fills the buffers in order, with zeros past the end of the file.
    /// Returns how many of those bytes lay inside the file.
    fn read(&self, file: FileId, offset: u64, into: &mut [Buffer]) -> Result<usize, DiskError>;

    /// Like [`Disk::read`], into new buffers. A disk in memory saves zeroing them first.
    fn read_new(
        &self,
        file: FileId,
        offset: u64,
        pieces: usize,
        piece_bytes: usize,
    ) -> Result<(Vec<Buffer>, usize), DiskError> {
        let mut pieces: Vec<_> = (0..pieces)
            .map(|_| Buffer::to_overwrite(piece_bytes))
            .collect();
        let present = self.read(file, offset, &mut pieces)?;
        Ok((pieces, present))
    }

    /// Blocks to keep, and never to change. A disk in memory saves copying them.
    fn read_shared(
        &self,
        file: FileId,
        offset: u64,
        blocks: usize,
    ) -> Result<Vec<SharedBlock>, DiskError> {
        let (mut pieces, _) = self.read_new(file, offset, 1, blocks * BLOCK_BYTES)?;
        Ok(SharedBlock::split(&[Arc::new(pieces.swap_remove(0))]).collect())
    }

    /// Writes the buffers in order. After an error, any part of them may have been written.
    fn write(&self, file: FileId, offset: u64, from: &[Arc<Buffer>]) -> Result<(), DiskError>;

    /// Makes the file, and every write to it that has returned, survive a power cut.
    /// After an error those writes may be gone, whatever a later sync says.
    fn sync(&self, file: FileId) -> Result<(), DiskError>;

    /// A large file may go on beyond its last write, with zeros.
    fn length(&self, file: FileId) -> Result<u64, DiskError>;

    /// `None` if the disk does not tell, or has no limit.
    fn space(&self) -> Option<DiskSpace> {
        None
    }

    /// Whether another program has deleted, renamed or truncated the twin of the database's log.
    fn has_harmed_twin(&self, _database: DatabaseId) -> bool {
        false
    }

    /// The database's segments, in order.
    fn segments(&self, database: DatabaseId) -> Result<Vec<SegmentName>, DiskError>;

    /// Deletes the file, if it exists. A power cut may bring it back.
    fn remove(&self, file: FileId) -> Result<(), DiskError>;

    /// Lets go of the database's files, which are about to be moved. No call may be under way.
    fn release(&self, _database: DatabaseId) {}

    /// How reads reach the device. Only the use of a file can reveal that they are not direct.
    fn read_path(&self) -> ReadPath {
        ReadPath::Direct
    }

    /// Takes the space for later writes to these bytes. It creates the file, but changes neither
    /// its length nor its content. It fails on a file system that cannot do this.
    fn reserve(&self, file: FileId, _bytes: Range<u64>) -> Result<(), DiskError> {
        let unsupported = std::io::Error::from(std::io::ErrorKind::Unsupported);
        Err(DiskError::new(file, Operation::Write, unsupported))
    }

    /// Offered if one read or write of the kernel's can do all that the request asks. Never blocks.
    fn shortcut(&self, _request: &Request) -> Option<Shortcut> {
        None
    }
}

impl<D: Disk + ?Sized> Disk for Arc<D> {
    fn read(&self, file: FileId, offset: u64, into: &mut [Buffer]) -> Result<usize, DiskError> {
        D::read(self, file, offset, into)
    }

    fn write(&self, file: FileId, offset: u64, from: &[Arc<Buffer>]) -> Result<(), DiskError> {
        D::write(self, file, offset, from)
    }

    fn sync(&self, file: FileId) -> Result<(), DiskError> {
        D::sync(self, file)
    }

    fn length(&self, file: FileId) -> Result<u64, DiskError> {
        D::length(self, file)
    }

    fn space(&self) -> Option<DiskSpace> {
        D::space(self)
    }

    fn has_harmed_twin(&self, database: DatabaseId) -> bool {
        D::has_harmed_twin(self, database)
    }

    fn segments(&self, database: DatabaseId) -> Result<Vec<SegmentName>, DiskError> {
        D::segments(self, database)
    }

    fn remove(&self, file: FileId) -> Result<(), DiskError> {
        D::remove(self, file)
    }

    fn release(&self, database: DatabaseId) {
        D::release(self, database);
    }

    fn read_path(&self) -> ReadPath {
        D::read_path(self)
    }

    fn reserve(&self, file: FileId, bytes: Range<u64>) -> Result<(), DiskError> {
        D::reserve(self, file, bytes)
    }

    fn shortcut(&self, request: &Request) -> Option<Shortcut> {
        D::shortcut(self, request)
    }
}
