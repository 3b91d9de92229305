//! Block I/O. This crate knows which files a database has, but nothing of what is in them.

mod block;
mod buffer;
mod counting;
mod error;
mod faulty;
mod file;
mod file_disk;
mod handle;
mod memory;
mod request;

use std::sync::Arc;

pub use buffer::{BLOCK_BYTES, Buffer};
pub use counting::{CountingDisk, IoCounts};
pub use error::{Cause, DiskError, Operation};
pub use faulty::{
    CutWrite, Damage, Fault, FaultCount, FaultOptions, FaultRates, FaultyDisk, Filter, Ledger,
    PlanError, Rule, SECTOR_BYTES, StallMode,
};
pub use file::{DatabaseId, FileId, FileKind};
pub use file_disk::FileDisk;
pub use memory::MemoryDisk;
pub use request::{Outcome, Request};

/// One data disk, which holds the files of many databases. Calls block.
///
/// Offsets are multiples of [`BLOCK_BYTES`]. A file that was never written is empty, not absent.
pub trait Disk: Send + Sync {
    /// Fills the buffers in order, with zeros past the end of the file.
    /// Returns how many of those bytes lay inside the file.
    fn read(&self, file: FileId, offset: u64, into: &mut [Buffer]) -> Result<usize, DiskError>;

    /// Writes the buffers in order. After an error, any part of them may have been written.
    fn write(&self, file: FileId, offset: u64, from: &[Arc<Buffer>]) -> Result<(), DiskError>;

    /// Makes the file, and every write to it that has returned, survive a power cut.
    /// After an error those writes may be gone, whatever a later sync says.
    fn sync(&self, file: FileId) -> Result<(), DiskError>;

    fn length(&self, file: FileId) -> Result<u64, DiskError>;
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
}
