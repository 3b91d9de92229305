//! Keeps the kernel's page cache from answering reads.
//!
//! A read that a cache answers says nothing about the disk, so lost writes would go unseen. Some
//! file systems refuse `O_DIRECT`, and some accept it and cache all the same.

use std::fs::File;
use std::io;
use std::num::NonZeroU64;
use std::ops::Range;
use std::path::Path;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::fs::{Advice, AtFlags, Mode, OFlags, StatxFlags};
use rustix::io::{Errno, retry_on_intr};
use serde::{Deserialize, Serialize};

// The file systems' magic numbers.
pub(crate) const EXT4: u32 = 0xef53;
pub(crate) const XFS: u32 = 0x5846_5342;
const BTRFS: u32 = 0x9123_683e;
const FUSE: u32 = 0x6573_5546;
const NFS: u32 = 0x6969;
const TMPFS: u32 = 0x0102_1994;
const ZFS: u32 = 0x2fc1_2fc1;

/// The kernel caches a file in aligned pieces of up to this size, and evicts only whole ones.
const CHUNK_BYTES: u64 = 2 << 20;

/// How reads reach the device, from best to worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReadPath {
    #[default]
    Direct,
    /// Through the page cache, from which the bytes are evicted first.
    Evicting,
    /// They pass the page cache, but the file system may have a cache of its own.
    Unconfirmed,
}

impl ReadPath {
    /// How reads of an existing file would reach the device.
    pub fn of(file: &Path) -> io::Result<Self> {
        let (file, has_o_direct) = open_direct(file, OFlags::RDONLY | OFlags::CLOEXEC)?;
        Ok(assess(&file, has_o_direct).0)
    }

    /// What the operator should know.
    pub fn warning(self) -> Option<&'static str> {
        match self {
            Self::Direct => None,
            Self::Evicting => Some(
                "the file system gives no assurance of direct I/O, so each read first evicts its \
                 bytes from the kernel's cache. Checks reach the disk, but reads are slower. \
                 Use XFS, or ext4 without data=journal, on Linux 6.1 or later",
            ),
            Self::Unconfirmed => Some(
                "the file system may answer direct I/O from a cache of its own. No damaged page is \
                 served, but verify and the scrubber may miss damage on the disk, and the log that \
                 could repair it may be gone by then. Use XFS or ext4",
            ),
        }
    }
}

/// Returns whether the file system took `O_DIRECT`. The file is opened either way.
pub(crate) fn open_direct(path: &Path, flags: OFlags) -> io::Result<(File, bool)> {
    let open = |flags| retry_on_intr(|| rustix::fs::open(path, flags, Mode::RUSR | Mode::WUSR));
    Ok(match open(flags | OFlags::DIRECT) {
        Err(Errno::INVAL) => (open(flags)?.into(), false),
        opened => (opened?.into(), true),
    })
}

pub(crate) fn file_system(file: &File) -> Option<u32> {
    Some(rustix::fs::fstatfs(file).ok()?.f_type as u32)
}

/// Returns how reads of this file reach the device, and whether each needs an eviction.
/// It asks for each file, since ext4 can journal the data of a single one.
pub(crate) fn assess(file: &File, has_o_direct: bool) -> (ReadPath, bool) {
    // An alignment of 0 means that direct I/O is buffered. Before Linux 6.1 there is no answer.
    let kernel_says_direct = rustix::fs::statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN)
        .ok()
        .filter(|about| about.stx_mask & StatxFlags::DIOALIGN.bits() != 0)
        .map(|about| about.stx_dio_offset_align != 0);
    match (file_system(file), kernel_says_direct) {
        (Some(FUSE | NFS | TMPFS | ZFS), _) => (ReadPath::Unconfirmed, !has_o_direct),
        // It reads compressed and inline extents through the cache, in any file.
        (Some(BTRFS), _) => (ReadPath::Evicting, true),
        (_, Some(true)) | (Some(XFS), None) if has_o_direct => (ReadPath::Direct, false),
        (_, Some(_)) | (Some(EXT4 | XFS), None) => (ReadPath::Evicting, true),
        _ => (ReadPath::Unconfirmed, true),
    }
}

/// Evicts parts of one file. The kernel keeps dirty pages, so fresh writes are synced first.
pub(crate) struct Evictor {
    pub path: ReadPath,
    writes: Mutex<Writes>,
    /// Held while syncing. The kernel reports a failure once, so it is kept for the file's owner.
    sync_failure: Mutex<Option<Errno>>,
}

/// Writes are numbered as they end. Number 1 stands for all that came before the evictor.
struct Writes {
    last: u64,
    synced_through: u64,
    last_unsynced_by_chunk: FxHashMap<u64, u64>,
}

impl Evictor {
    pub fn new(file: &File, path: ReadPath) -> Self {
        // Only saves work: whatever was read ahead would be evicted unused.
        let _ = rustix::fs::fadvise(file, 0, None, Advice::Random);
        Self {
            path,
            writes: Mutex::new(Writes {
                last: 1,
                synced_through: 0,
                last_unsynced_by_chunk: FxHashMap::default(),
            }),
            sync_failure: Mutex::new(None),
        }
    }

    pub fn note_write(&self, bytes: Range<u64>) {
        let writes = &mut *self.writes.lock();
        writes.last += 1;
        (writes.last_unsynced_by_chunk).extend(chunks(bytes).map(|chunk| (chunk, writes.last)));
    }

    pub fn evict(&self, file: &File, bytes: Range<u64>) -> Result<(), Errno> {
        let chunks = chunks(bytes);
        let Some(length) = NonZeroU64::new((chunks.end - chunks.start) * CHUNK_BYTES) else {
            return Ok(());
        };
        let writes = self.writes.lock();
        let newest = (chunks.clone())
            .filter_map(|chunk| writes.last_unsynced_by_chunk.get(&chunk))
            .fold(1, |newest, &write| newest.max(write));
        let is_dirty = newest > writes.synced_through;
        drop(writes);
        if is_dirty {
            self.sync_through(file, newest)?;
        }
        let start = chunks.start * CHUNK_BYTES;
        rustix::fs::fadvise(file, start, Some(length), Advice::DontNeed)
    }

    /// Call it after a sync of the file, which may have succeeded because this one failed.
    pub fn take_sync_failure(&self) -> std::io::Result<()> {
        (self.sync_failure.lock().take()).map_or(Ok(()), |error| Err(error.into()))
    }

    fn sync_through(&self, file: &File, write: u64) -> Result<(), Errno> {
        let mut failure = self.sync_failure.lock();
        let last = match &*self.writes.lock() {
            writes if writes.synced_through >= write => return Ok(()),
            writes => writes.last,
        };
        // With data=journal the first sync may only fill the journal, and leave the pages dirty.
        for _ in 0..2 {
            retry_on_intr(|| rustix::fs::fdatasync(file))
                .inspect_err(|&error| *failure = Some(error))?;
        }
        let mut writes = self.writes.lock();
        writes.synced_through = last;
        (writes.last_unsynced_by_chunk).retain(|_, &mut write| write > last);
        Ok(())
    }
}

fn chunks(bytes: Range<u64>) -> Range<u64> {
    bytes.start / CHUNK_BYTES..bytes.end.div_ceil(CHUNK_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sync_that_fails_in_a_read_is_reported_to_the_owner_too() {
        let cannot_sync = File::open("/dev/null").unwrap();
        let evictor = Evictor::new(&cannot_sync, ReadPath::Evicting);
        assert!(evictor.evict(&cannot_sync, 0..1).is_err());
        assert!(evictor.take_sync_failure().is_err());
        assert!(evictor.take_sync_failure().is_ok());
    }

    #[test]
    fn only_a_read_near_a_fresh_write_waits_for_a_sync() {
        let file = tempfile::tempfile().unwrap();
        let evictor = Evictor::new(&file, ReadPath::Evicting);
        let synced_by_read_at = |offset| {
            evictor.evict(&file, offset..offset + 1).unwrap();
            evictor.writes.lock().synced_through
        };
        assert_eq!(synced_by_read_at(0), 1);
        evictor.note_write(CHUNK_BYTES - 1..CHUNK_BYTES + 1);
        assert_eq!(synced_by_read_at(2 * CHUNK_BYTES), 1);
        assert_eq!(synced_by_read_at(2 * CHUNK_BYTES - 1), 2);
        assert!(evictor.writes.lock().last_unsynced_by_chunk.is_empty());
    }
}
