//! The cache fault. Swallowed writes go to a spill, and reads lay them over the inner disk. The
//! inner disk never sees them, so losing the cache takes no I/O, and killing the process loses it too.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;

use super::change::{Change, WriteId};
use super::{Fault, FaultyDisk, Filter, State};
use crate::block::{BLOCK_STRIDE, SharedBlock, Span, blocks_mut};
use crate::{BLOCK_BYTES, Buffer, Disk, DiskError, FileId, MemoryDisk, Operation};

pub(super) struct Cache {
    filters: Vec<Filter>,
    spill: Arc<Spill>,
    harmful_writes: u64,
}

pub(super) enum Spill {
    Memory(MemoryDisk),
    Files {
        folder: PathBuf,
        files: Mutex<BTreeMap<FileId, Arc<File>>>,
    },
}

impl Spill {
    fn write(&self, span: Span, from: &[Arc<Buffer>]) -> Result<(), DiskError> {
        let (folder, files) = match self {
            Self::Memory(disk) => return disk.write(span.file, span.offset(), from),
            Self::Files { folder, files } => (folder, files),
        };
        let write = || -> io::Result<()> {
            let known = files.lock().get(&span.file).cloned();
            let file = match known {
                Some(file) => file,
                None => {
                    fs::create_dir_all(folder)?;
                    let file = Arc::new(tempfile::tempfile_in(folder)?);
                    files.lock().entry(span.file).or_insert(file).clone()
                }
            };
            let mut offset = span.offset();
            for buffer in from {
                file.write_all_at(buffer, offset)?;
                offset += buffer.len() as u64;
            }
            Ok(())
        };
        write().map_err(|error| DiskError::new(span.file, Operation::Write, error))
    }

    /// Reads a block that has been written.
    fn read(&self, file: FileId, block: u64, into: &mut [u8]) -> Result<(), DiskError> {
        let offset = block * BLOCK_STRIDE;
        match self {
            Self::Memory(disk) => {
                let mut buffers = [Buffer::zeroed(BLOCK_BYTES)];
                disk.read(file, offset, &mut buffers)?;
                into.copy_from_slice(&buffers[0]);
                Ok(())
            }
            Self::Files { files, .. } => {
                let spilled = files.lock()[&file].clone();
                spilled
                    .read_exact_at(into, offset)
                    .map_err(|error| DiskError::new(file, Operation::Read, error))
            }
        }
    }
}

impl State {
    /// The spill, if the cache fault covers this file.
    pub(super) fn spill_for(&self, file: FileId) -> Option<Arc<Spill>> {
        let cache = self.cache.as_ref()?;
        cache
            .filters
            .iter()
            .any(|filter| filter.matches(file))
            .then(|| cache.spill.clone())
    }

    /// Returns the cache, for the caller to drop without a lock: freeing a large spill is slow.
    pub(super) fn take_cache(&mut self) -> Option<Cache> {
        let cache = self.cache.take()?;
        self.records.forget_cached();
        self.records.count(Fault::LostCache).effective += cache.harmful_writes;
        Some(cache)
    }
}

impl<D: Disk> FaultyDisk<D> {
    /// From now on, writes to these files read back fine and their syncs succeed, but nothing
    /// reaches the inner disk. No other lie strikes those writes. A second call adds its files.
    pub fn start_cache_fault(&self, filter: Filter) {
        let _alone = self.gate.write();
        let mut state = self.state.lock();
        let cache = state.cache.get_or_insert_with(|| {
            let spill = match self.options.spill_folder.clone() {
                Some(folder) => Spill::Files {
                    folder,
                    files: Mutex::default(),
                },
                None => Spill::Memory(MemoryDisk::new()),
            };
            Cache {
                filters: Vec::new(),
                spill: Arc::new(spill),
                harmful_writes: 0,
            }
        });
        if !cache.filters.contains(&filter) {
            cache.filters.push(filter);
        }
    }

    /// Everything that the cache swallowed vanishes, and the cache fault ends.
    pub fn lose_cache(&self) {
        let alone = self.gate.write();
        let cache = self.state.lock().take_cache();
        drop(alone);
        drop(cache);
    }

    pub(super) fn swallow(
        &self,
        spill: &Spill,
        id: WriteId,
        span: Span,
        from: &[Arc<Buffer>],
    ) -> Result<(), DiskError> {
        let _claim = self.claims.claim(span);
        spill.write(span, from)?;
        self.state.lock().records.mark_cached(span);
        let changes = SharedBlock::split(from).map(|block| Change::lost(block, Fault::LostCache));
        let harmed = self.apply_claimed(id, span, changes.collect())?;
        let mut state = self.state.lock();
        state.records.count_injection(Fault::LostCache, false);
        if let Some(cache) = &mut state.cache {
            cache.harmful_writes += u64::from(!harmed.is_empty());
        }
        Ok(())
    }

    pub(super) fn cached_part(&self, span: Span) -> Option<CachedPart> {
        let state = self.state.lock();
        let is_cached = |block| state.records.is_cached(span.file, block);
        Some(CachedPart {
            spill: state.spill_for(span.file)?,
            span,
            is_cached: span.blocks().map(is_cached).collect(),
            length: state.records.cached_length(span.file),
        })
    }
}

/// The blocks of one read that the cache answers.
pub(super) struct CachedPart {
    spill: Arc<Spill>,
    span: Span,
    is_cached: Vec<bool>,
    length: u64,
}

impl CachedPart {
    /// Takes what the inner disk gave, and returns how many bytes lie inside the file.
    pub fn lay_over(self, read: &mut [Buffer], present: usize) -> Result<usize, DiskError> {
        let blocks = self.span.blocks().zip(blocks_mut(read));
        for ((block, bytes), is_cached) in blocks.zip(self.is_cached) {
            if is_cached {
                self.spill.read(self.span.file, block, bytes)?;
            }
        }
        Ok(present.max(self.span.bytes_within(self.length)))
    }
}
