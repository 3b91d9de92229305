//! Single blocks, and runs of them.

use std::ops::{Deref, Range};
use std::sync::{Arc, LazyLock};

use crate::{BLOCK_BYTES, Buffer, Cause, DiskError, FileId, Operation};

pub(crate) const BLOCK_STRIDE: u64 = BLOCK_BYTES as u64;

/// One block of a buffer that someone wrote. Keeping it copies nothing.
#[derive(Clone)]
pub struct SharedBlock {
    buffer: Arc<Buffer>,
    start: usize,
}

impl SharedBlock {
    pub(crate) fn split(buffers: &[Arc<Buffer>]) -> impl Iterator<Item = Self> {
        buffers.iter().flat_map(|buffer| {
            (0..buffer.len()).step_by(BLOCK_BYTES).map(|start| Self {
                buffer: buffer.clone(),
                start,
            })
        })
    }

    pub(crate) fn zeros() -> Self {
        static ZEROS: LazyLock<Arc<Buffer>> = LazyLock::new(|| Buffer::zeroed(BLOCK_BYTES).into());
        Self {
            buffer: ZEROS.clone(),
            start: 0,
        }
    }

    pub(crate) fn copy_of(bytes: &[u8]) -> Self {
        assert!(!bytes.is_empty() && bytes.len() <= BLOCK_BYTES);
        Self {
            buffer: Arc::new(Buffer::padded(bytes)),
            start: 0,
        }
    }
}

impl Deref for SharedBlock {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.buffer[self.start..self.start + BLOCK_BYTES]
    }
}

pub(crate) fn blocks_mut(buffers: &mut [Buffer]) -> impl Iterator<Item = &mut [u8]> {
    buffers
        .iter_mut()
        .flat_map(|buffer| buffer.chunks_exact_mut(BLOCK_BYTES))
}

/// Adjacent blocks of one file, by block number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Span {
    pub file: FileId,
    pub first: u64,
    pub count: usize,
}

impl Span {
    /// Offsets can come from damaged data, so a bad one is an error rather than a panic.
    pub fn new(
        file: FileId,
        operation: Operation,
        offset: u64,
        bytes: usize,
    ) -> Result<Self, DiskError> {
        let fits = offset
            .checked_add(bytes as u64)
            .is_some_and(|end| i64::try_from(end).is_ok());
        if !fits || !offset.is_multiple_of(BLOCK_STRIDE) {
            let cause = Cause::Other(format!(
                "offset {offset} is not the start of a block that a file can have"
            ));
            return Err(DiskError::new(file, operation, cause));
        }
        Ok(Self {
            file,
            first: offset / BLOCK_STRIDE,
            count: bytes / BLOCK_BYTES,
        })
    }

    pub fn of_read(file: FileId, offset: u64, into: &[Buffer]) -> Result<Self, DiskError> {
        Self::new(
            file,
            Operation::Read,
            offset,
            into.iter().map(|buffer| buffer.len()).sum(),
        )
    }

    pub fn of_write(file: FileId, offset: u64, from: &[Arc<Buffer>]) -> Result<Self, DiskError> {
        Self::new(
            file,
            Operation::Write,
            offset,
            from.iter().map(|buffer| buffer.len()).sum(),
        )
    }

    pub fn blocks(self) -> Range<u64> {
        self.first..self.first + self.count as u64
    }

    pub fn offset(self) -> u64 {
        self.first * BLOCK_STRIDE
    }

    pub fn bytes(self) -> usize {
        self.count * BLOCK_BYTES
    }

    pub fn end_offset(self) -> u64 {
        self.blocks().end * BLOCK_STRIDE
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.file == other.file
            && self.first < other.blocks().end
            && other.first < self.blocks().end
    }

    /// How many of these bytes lie inside a file of that length.
    pub fn bytes_within(self, length: u64) -> usize {
        length
            .saturating_sub(self.offset())
            .min(self.bytes() as u64) as usize
    }
}
