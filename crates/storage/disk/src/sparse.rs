//! Buffers that ask to take only one block of a page file. They read back like any other.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use crate::handle::Handle;
use crate::{BLOCK_BYTES, Buffer, FileId, FileKind};

const PAGE_BYTES: u64 = 4 * BLOCK_BYTES as u64;
/// Finding them takes about a tenth of a second. Beyond them, only the file's end gets a reserve.
const MAX_SOUGHT_HOLES: usize = 100_000;

pub(crate) fn may_be_sparse(file: FileId, buffer: &Buffer) -> bool {
    buffer.is_sparse()
        && file.kind == FileKind::Pages
        && buffer.len() as u64 == PAGE_BYTES
        && buffer[BLOCK_BYTES..].iter().all(|&byte| byte == 0)
}

/// The zeros reach the device before their blocks are given up, since a file system erases none.
pub(crate) fn write(
    handle: &Handle,
    file: FileId,
    mut offset: u64,
    from: &[Arc<Buffer>],
) -> io::Result<()> {
    let mut holes = Vec::new();
    for run in from.chunk_by(|a, b| !may_be_sparse(file, a) && !may_be_sparse(file, b)) {
        let end = offset + run.iter().map(|it| it.len() as u64).sum::<u64>();
        let is_sparse = may_be_sparse(file, &run[0]);
        let hole = is_sparse.then_some(offset + BLOCK_BYTES as u64..end);
        // A full disk has no blocks to fill a hole with.
        if hole.clone().is_some_and(|it| handle.is_hole(it)) {
            handle.write(offset, &[Arc::new(Buffer::padded(&run[0][..BLOCK_BYTES]))])?;
        } else {
            handle.write(offset, run)?;
        }
        holes.extend(hole);
        offset = end;
    }
    for hole in holes {
        handle.write_back(hole.clone())?;
        // Some file systems have no holes.
        _ = handle.punch_hole(hole);
    }
    Ok(())
}

/// Takes the space for these bytes of a page file, but for the holes of its sparse buffers.
pub(crate) fn reserve(handle: &Handle, Range { mut start, end }: Range<u64>) -> io::Result<()> {
    let (mut from, last) = (start, handle.length()?.min(end));
    let reserve = |bytes: Range<u64>| match bytes.is_empty() {
        true => Ok(()),
        false => handle.reserve(bytes),
    };
    for _ in 0..MAX_SOUGHT_HOLES {
        let Some(hole) = handle.next_hole(from).filter(|&it| it < last) else {
            return reserve(start..end);
        };
        let page = hole - hole % PAGE_BYTES;
        from = page + PAGE_BYTES;
        // A page that was never written lacks its first block too.
        if hole == page + BLOCK_BYTES as u64 {
            reserve(start..page)?;
            start = from;
        }
    }
    reserve(last..end)
}
