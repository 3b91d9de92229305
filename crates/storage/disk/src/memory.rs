use std::ops::Range;
use std::sync::Arc;

use parking_lot::RwLock;
use rustc_hash::FxHashMap;

use crate::block::{BLOCK_STRIDE, SharedBlock, Span, blocks_mut};
use crate::{
    BLOCK_BYTES, Buffer, Cause, DatabaseId, Disk, DiskError, DiskSpace, FileId, Operation,
    SegmentName,
};

/// An honest, sparse disk in memory. It keeps the buffers that it is given instead of copying them.
///
/// A clone is an independent disk, which shares each block until one of the two overwrites it.
#[derive(Default)]
pub struct MemoryDisk {
    files: RwLock<FxHashMap<FileId, Arc<Contents>>>,
    capacity_bytes: RwLock<Option<u64>>,
}

#[derive(Clone, Default)]
struct Contents {
    blocks: FxHashMap<u64, SharedBlock>,
    length: u64,
}

impl MemoryDisk {
    pub fn new() -> Self {
        Self::default()
    }

    /// A write that needs new blocks beyond this fails, and overwrites go on. A capacity below what
    /// is stored acts like a disk that another program has filled.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        *self.capacity_bytes.write() = bytes;
    }

    pub fn used_bytes(&self) -> u64 {
        used_bytes(&self.files.read())
    }

    fn check_capacity(
        &self,
        files: &FxHashMap<FileId, Arc<Contents>>,
        file: FileId,
        blocks: impl Iterator<Item = u64>,
    ) -> Result<(), DiskError> {
        let Some(capacity) = *self.capacity_bytes.read() else {
            return Ok(());
        };
        let stored = files.get(&file);
        let is_new = |block: &u64| stored.is_none_or(|it| !it.blocks.contains_key(block));
        let new_bytes = blocks.filter(is_new).count() as u64 * BLOCK_STRIDE;
        match new_bytes <= capacity.saturating_sub(used_bytes(files)) {
            true => Ok(()),
            false => Err(DiskError::new(file, Operation::Write, Cause::NoSpace)),
        }
    }

    /// Sets the file's length, which need not be whole blocks.
    pub fn truncate(&self, file: FileId, length: u64) {
        let mut files = self.files.write();
        let contents = Arc::make_mut(files.entry(file).or_default());
        contents.length = length;
        contents
            .blocks
            .retain(|number, _| number * BLOCK_STRIDE < length);
        if let Some(last) = contents.blocks.get_mut(&(length / BLOCK_STRIDE)) {
            *last = SharedBlock::copy_of(&last[..(length % BLOCK_STRIDE) as usize]);
        }
    }
}

fn used_bytes(files: &FxHashMap<FileId, Arc<Contents>>) -> u64 {
    let blocks = files.values().map(|contents| contents.blocks.len() as u64);
    blocks.sum::<u64>() * BLOCK_STRIDE
}

impl Clone for MemoryDisk {
    fn clone(&self) -> Self {
        Self {
            files: RwLock::new(self.files.read().clone()),
            capacity_bytes: RwLock::new(*self.capacity_bytes.read()),
        }
    }
}

impl Disk for MemoryDisk {
    fn read(&self, file: FileId, offset: u64, into: &mut [Buffer]) -> Result<usize, DiskError> {
        let span = Span::of_read(file, offset, into)?;
        let files = self.files.read();
        let contents = files.get(&file);
        for (number, block) in span.blocks().zip(blocks_mut(into)) {
            match contents.and_then(|contents| contents.blocks.get(&number)) {
                Some(stored) => block.copy_from_slice(stored),
                None => block.fill(0),
            }
        }
        Ok(contents.map_or(0, |contents| span.bytes_within(contents.length)))
    }

    fn read_new(
        &self,
        file: FileId,
        offset: u64,
        pieces: usize,
        piece_bytes: usize,
    ) -> Result<(Vec<Buffer>, usize), DiskError> {
        let each = piece_bytes.div_ceil(BLOCK_BYTES);
        let span = Span::new(file, Operation::Read, offset, pieces * each * BLOCK_BYTES)?;
        let files = self.files.read();
        let contents = files.get(&file);
        let block = |index| Some(&contents?.blocks.get(&(span.first + index as u64))?[..]);
        let piece = |piece| Buffer::of_blocks((piece * each..(piece + 1) * each).map(block));
        let present = contents.map_or(0, |contents| span.bytes_within(contents.length));
        Ok(((0..pieces).map(piece).collect(), present))
    }

    fn read_shared(
        &self,
        file: FileId,
        offset: u64,
        blocks: usize,
    ) -> Result<Vec<SharedBlock>, DiskError> {
        let span = Span::new(file, Operation::Read, offset, blocks * BLOCK_BYTES)?;
        let files = self.files.read();
        let contents = files.get(&file);
        let stored = |number| contents?.blocks.get(&number).cloned();
        let block = |number| stored(number).unwrap_or_else(SharedBlock::zeros);
        Ok(span.blocks().map(block).collect())
    }

    fn write(&self, file: FileId, offset: u64, from: &[Arc<Buffer>]) -> Result<(), DiskError> {
        let span = Span::of_write(file, offset, from)?;
        if span.count > 0 {
            let mut files = self.files.write();
            self.check_capacity(&files, file, span.blocks())?;
            let contents = Arc::make_mut(files.entry(file).or_default());
            contents
                .blocks
                .extend(span.blocks().zip(SharedBlock::split(from)));
            contents.length = contents.length.max(span.end_offset());
        }
        Ok(())
    }

    fn sync(&self, _: FileId) -> Result<(), DiskError> {
        Ok(())
    }

    fn space(&self) -> Option<DiskSpace> {
        let total_bytes = (*self.capacity_bytes.read())?;
        Some(DiskSpace {
            total_bytes,
            free_bytes: total_bytes.saturating_sub(self.used_bytes()),
        })
    }

    fn segments(&self, database: DatabaseId) -> Result<Vec<SegmentName>, DiskError> {
        let files = self.files.read();
        let names = files.keys().filter_map(|file| file.segment_of(database));
        let mut names: Vec<_> = names.collect();
        names.sort_unstable();
        Ok(names)
    }

    fn remove(&self, file: FileId) -> Result<(), DiskError> {
        self.files.write().remove(&file);
        Ok(())
    }

    fn reserve(&self, file: FileId, bytes: Range<u64>) -> Result<(), DiskError> {
        let blocks = bytes.start / BLOCK_STRIDE..bytes.end.div_ceil(BLOCK_STRIDE);
        let mut files = self.files.write();
        self.check_capacity(&files, file, blocks.clone())?;
        let (contents, zeros) = (
            Arc::make_mut(files.entry(file).or_default()),
            SharedBlock::zeros(),
        );
        for block in blocks {
            contents
                .blocks
                .entry(block)
                .or_insert_with(|| zeros.clone());
        }
        Ok(())
    }

    fn length(&self, file: FileId) -> Result<u64, DiskError> {
        Ok(self
            .files
            .read()
            .get(&file)
            .map_or(0, |contents| contents.length))
    }
}
