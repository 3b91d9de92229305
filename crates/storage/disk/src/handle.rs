//! One open file, and the quirks of the system calls on it.

use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut};
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use rustix::fs::{AtFlags, FallocateFlags, FlockOperation, OFlags, StatxFlags};
use rustix::io::{Errno, retry_on_intr};

use crate::page_cache::{self, EXT4, Evictor, ReadPath, XFS};
use crate::{BLOCK_BYTES, Buffer};

/// The kernel's IOV_MAX.
pub(crate) const MOST_SLICES: usize = 1024;
/// A file grows ahead in steps of this many bytes, but by a sixteenth of its length at most.
const GROWTH_STEPS: Range<u64> = 1 << 20..8 << 20;

pub(crate) struct Handle {
    file: File,
    has_o_direct: AtomicBool,
    /// As it was at the opening. An evictor has the last word.
    read_path: ReadPath,
    /// Set if the page cache could answer reads.
    evictor: OnceLock<Evictor>,
    /// If so, the handle holds a shared lock on the file, for [`Handle::is_in_use`].
    on_plain_file_system: bool,
    /// The file's length, as far as this handle knows. Only another program can make it shorter.
    known_length: AtomicU64,
}

/// What another program has done to an open file.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Harm {
    /// It has no name left.
    Deleted,
    Truncated {
        length: u64,
    },
}

impl Handle {
    pub fn open(path: &Path, create: bool) -> io::Result<Self> {
        let mut flags = OFlags::RDWR | OFlags::CLOEXEC;
        flags.set(OFlags::CREATE, create);
        let (file, has_o_direct) = page_cache::open_direct(path, flags)?;
        let (read_path, evicts) = page_cache::assess(&file, has_o_direct);
        let evictor = evicts.then(|| Evictor::new(&file, read_path));
        Ok(Self {
            on_plain_file_system: is_on_plain_file_system(&file)
                && rustix::fs::flock(&file, FlockOperation::NonBlockingLockShared).is_ok(),
            known_length: file.metadata()?.len().into(),
            file,
            has_o_direct: has_o_direct.into(),
            read_path,
            evictor: evictor.map_or_else(OnceLock::new, OnceLock::from),
        })
    }

    /// Whether any handle has the file open. The kernel keeps one, and so its lock, for as long
    /// as I/O on it is under way. A file that cannot be opened fails again when it is used.
    pub fn is_in_use(path: &Path) -> bool {
        File::open(path).is_ok_and(|file| {
            let lock = || rustix::fs::flock(&file, FlockOperation::NonBlockingLockExclusive);
            is_on_plain_file_system(&file) && retry_on_intr(lock) == Err(Errno::WOULDBLOCK)
        })
    }

    /// Whether I/O that ends there is likely to need nothing but the device.
    pub fn is_plain_through(&self, end: u64) -> bool {
        self.on_plain_file_system
            && self.read_path() == ReadPath::Direct
            && end <= self.known_length.load(Ordering::Relaxed)
    }

    /// A write that extends a file locks out all its other reads and writes until it has landed.
    /// So a large file is extended in steps, by blocks that read as zeros.
    pub fn grow_ahead(&self, write: Range<u64>) {
        let length = self.known_length.load(Ordering::Relaxed);
        let Some(scale) = (write.end / 16).checked_ilog2() else {
            return;
        };
        let step = GROWTH_STEPS.end.min(1 << scale);
        if write.end <= length || step < GROWTH_STEPS.start {
            return;
        }
        // The length depends on the highest byte alone, so copies agree on it. A gap stays a hole.
        let end = write.end.next_multiple_of(step);
        let start = if write.start < length + step {
            length
        } else {
            write.start
        };
        // If there is no room for the step, there may still be room for the write.
        if rustix::fs::fallocate(&self.file, FallocateFlags::empty(), start, end - start).is_ok() {
            self.known_length.fetch_max(end, Ordering::Relaxed);
        }
    }

    pub fn read_path(&self) -> ReadPath {
        (self.evictor.get()).map_or(self.read_path, |evictor| evictor.path)
    }

    pub fn reserve(&self, bytes: Range<u64>) -> io::Result<()> {
        let (flags, length) = (FallocateFlags::KEEP_SIZE, bytes.end - bytes.start);
        Ok(retry_on_intr(|| {
            rustix::fs::fallocate(&self.file, flags, bytes.start, length)
        })?)
    }

    /// `None` beyond the file's end, or if the file system cannot tell.
    pub fn next_hole(&self, from: u64) -> Option<u64> {
        rustix::fs::seek(&self.file, rustix::fs::SeekFrom::Hole(from)).ok()
    }

    /// Whether these bytes lie within the file, and have no data on the device.
    pub fn is_hole(&self, bytes: Range<u64>) -> bool {
        match rustix::fs::seek(&self.file, rustix::fs::SeekFrom::Data(bytes.start)) {
            Err(Errno::NXIO) => self.length().is_ok_and(|it| it >= bytes.end),
            next_data => next_data.is_ok_and(|it| it >= bytes.end),
        }
    }

    /// Sends the device whatever of these bytes only the page cache has.
    pub fn write_back(&self, bytes: Range<u64>) -> io::Result<()> {
        Ok((self.evictor.get()).map_or(Ok(()), |it| it.evict(&self.file, bytes))?)
    }

    pub fn punch_hole(&self, bytes: Range<u64>) -> io::Result<()> {
        let flags = FallocateFlags::KEEP_SIZE | FallocateFlags::PUNCH_HOLE;
        Ok(retry_on_intr(|| {
            rustix::fs::fallocate(&self.file, flags, bytes.start, bytes.end - bytes.start)
        })?)
    }

    /// Returns how many bytes lay inside the file. What follows them in the buffers is undefined.
    pub fn read(&self, offset: u64, into: &mut [Buffer]) -> io::Result<usize> {
        let end = offset + into.iter().map(|buffer| buffer.len() as u64).sum::<u64>();
        let mut slices: Vec<_> = into
            .iter_mut()
            .map(|buffer| IoSliceMut::new(buffer))
            .collect();
        let mut left = slices.as_mut_slice();
        // Leading empty buffers could fill a whole call, whose 0 would pass for the end of the file.
        IoSliceMut::advance_slices(&mut left, 0);
        let mut done = 0;
        while !left.is_empty() {
            let batch = left.len().min(MOST_SLICES);
            let position = offset + done as u64;
            let read = self.transfer(|| {
                if let Some(evictor) = self.evictor.get() {
                    evictor.evict(&self.file, position..end)?;
                }
                rustix::io::preadv(&self.file, &mut left[..batch], position)
            })?;
            done += read;
            // Reading on from a ragged end would be an unaligned call, which direct I/O may refuse.
            if read == 0
                || (!done.is_multiple_of(BLOCK_BYTES) && offset + done as u64 >= self.length()?)
            {
                break;
            }
            IoSliceMut::advance_slices(&mut left, read);
        }
        Ok(done)
    }

    pub fn write(&self, mut offset: u64, from: &[Arc<Buffer>]) -> io::Result<()> {
        let mut slices: Vec<_> = from.iter().map(|buffer| IoSlice::new(buffer)).collect();
        let mut left = slices.as_mut_slice();
        IoSlice::advance_slices(&mut left, 0);
        while !left.is_empty() {
            let batch = &left[..left.len().min(MOST_SLICES)];
            let written = self.transfer(|| rustix::io::pwritev(&self.file, batch, offset))?;
            if written == 0 {
                return Err(io::ErrorKind::WriteZero.into());
            }
            if let Some(evictor) = self.evictor.get() {
                evictor.note_write(offset..offset + written as u64);
            }
            offset += written as u64;
            self.known_length.fetch_max(offset, Ordering::Relaxed);
            IoSlice::advance_slices(&mut left, written);
        }
        Ok(())
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_data()?;
        (self.evictor.get()).map_or(Ok(()), Evictor::take_sync_failure)
    }

    /// A file that has lost its name still takes writes and syncs, but no restart will find it.
    pub fn is_at(&self, path: &Path) -> io::Result<bool> {
        let (open, named) = match std::fs::metadata(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(false),
            named => (self.file.metadata()?, named?),
        };
        Ok((open.dev(), open.ino()) == (named.dev(), named.ino()))
    }

    pub fn harm(&self) -> io::Result<Option<Harm>> {
        let known_length = self.known_length.load(Ordering::Acquire);
        // Asking for its times too would make the next write wait for a finer time stamp.
        let wanted = StatxFlags::NLINK | StatxFlags::SIZE;
        let (names, length) = match rustix::fs::statx(&self.file, "", AtFlags::EMPTY_PATH, wanted) {
            Ok(found) => (found.stx_nlink.into(), found.stx_size),
            Err(_) => self.file.metadata().map(|it| (it.nlink(), it.len()))?,
        };
        Ok((length < known_length)
            .then_some(Harm::Truncated { length })
            .or((names == 0).then_some(Harm::Deleted)))
    }

    pub fn known_length(&self) -> u64 {
        self.known_length.load(Ordering::Acquire)
    }

    pub fn accept_length(&self, length: u64) {
        self.known_length.store(length, Ordering::Release);
    }

    pub fn length(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    /// Some file systems accept O_DIRECT at open, and only refuse the reads and writes.
    fn transfer(&self, mut call: impl FnMut() -> Result<usize, Errno>) -> io::Result<usize> {
        loop {
            // Sampled first: another thread may fall back while this call is being refused.
            let was_direct = self.has_o_direct.load(Ordering::Acquire);
            match retry_on_intr(&mut call) {
                Err(Errno::INVAL) if was_direct => self.fall_back_to_buffered()?,
                result => return Ok(result?),
            }
        }
    }

    fn fall_back_to_buffered(&self) -> io::Result<()> {
        let (path, _) = page_cache::assess(&self.file, false);
        self.evictor.get_or_init(|| Evictor::new(&self.file, path));
        let flags = rustix::fs::fcntl_getfl(&self.file)?;
        rustix::fs::fcntl_setfl(&self.file, flags - OFlags::DIRECT)?;
        self.has_o_direct.store(false, Ordering::Release);
        Ok(())
    }
}

impl AsFd for Handle {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}

/// These overwrite in place, and can do so without waiting.
fn is_on_plain_file_system(file: &File) -> bool {
    matches!(page_cache::file_system(file), Some(EXT4 | XFS))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn handle_that_meets(mut errors: Vec<Errno>) -> (Handle, io::Result<usize>) {
        let folder = tempfile::tempdir().unwrap();
        let handle = Handle::open(&folder.path().join("file"), true).unwrap();
        handle.has_o_direct.store(true, Ordering::Release);
        let result = handle.transfer(|| errors.pop().map_or(Ok(7), Err));
        (handle, result)
    }

    #[test]
    fn an_interrupted_call_is_repeated() {
        let (handle, result) = handle_that_meets(vec![Errno::INTR; 3]);
        assert_eq!(result.unwrap(), 7);
        assert!(handle.has_o_direct.into_inner());
    }

    #[test]
    fn refused_direct_io_is_repeated_buffered() {
        let (handle, result) = handle_that_meets(vec![Errno::INVAL]);
        assert_eq!(result.unwrap(), 7);
        assert!(handle.evictor.get().is_some());
        assert_ne!(handle.read_path(), ReadPath::Direct);
        assert!(
            !rustix::fs::fcntl_getfl(&handle.file)
                .unwrap()
                .contains(OFlags::DIRECT)
        );
    }

    #[test]
    fn refused_buffered_io_is_an_error() {
        let (_, result) = handle_that_meets(vec![Errno::INVAL; 2]);
        assert_eq!(result.unwrap_err().kind(), io::ErrorKind::InvalidInput);
    }
}
