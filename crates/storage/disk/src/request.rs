//! I/O as data, so that the layers above can ask for it without doing it.

use std::sync::Arc;

use crate::{BLOCK_BYTES, Buffer, Disk, DiskError, FileId, SegmentName};

/// Most read errors pass at once, so a read fails only after this many in a row.
pub const READ_ATTEMPTS: u32 = 3;

#[derive(Clone, Debug)]
pub enum Request {
    /// Reads `pieces` adjacent buffers of `piece_bytes` each.
    Read {
        file: FileId,
        offset: u64,
        pieces: usize,
        piece_bytes: usize,
    },
    /// With `sync`, the file is synced after the write, which saves a trip through the I/O queue.
    Write {
        file: FileId,
        offset: u64,
        data: Vec<Arc<Buffer>>,
        sync: bool,
    },
    Sync {
        file: FileId,
    },
    Length {
        file: FileId,
    },
    /// Lists the segments of the `log`'s database.
    Segments {
        log: FileId,
    },
    Remove {
        file: FileId,
    },
}

#[derive(Debug)]
pub enum Outcome {
    /// `present` counts the bytes that lay inside the file. The rest are zeros.
    Read {
        pieces: Vec<Buffer>,
        present: usize,
    },
    Done,
    Length(u64),
    Segments(Vec<SegmentName>),
}

impl Request {
    pub fn file(&self) -> FileId {
        match self {
            Self::Read { file, .. }
            | Self::Write { file, .. }
            | Self::Sync { file }
            | Self::Length { file }
            | Self::Segments { log: file }
            | Self::Remove { file } => *file,
        }
    }

    /// How much it reads or writes.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Read {
                pieces,
                piece_bytes,
                ..
            } => pieces * piece_bytes.next_multiple_of(BLOCK_BYTES),
            Self::Write { data, .. } => data.iter().map(|buffer| buffer.len()).sum(),
            _ => 0,
        }
    }

    pub fn run(&self, disk: &dyn Disk) -> Result<Outcome, DiskError> {
        match *self {
            Self::Read {
                file,
                offset,
                pieces,
                piece_bytes,
            } => {
                let read = || disk.read_new(file, offset, pieces, piece_bytes);
                let (pieces, present) =
                    (1..READ_ATTEMPTS).fold(read(), |last, _| last.or_else(|_| read()))?;
                Ok(Outcome::Read { pieces, present })
            }
            Self::Write {
                file,
                offset,
                ref data,
                sync,
            } => {
                disk.write(file, offset, data)?;
                if sync {
                    disk.sync(file)?;
                }
                Ok(Outcome::Done)
            }
            Self::Sync { file } => disk.sync(file).map(|()| Outcome::Done),
            Self::Length { file } => disk.length(file).map(Outcome::Length),
            Self::Segments { log } => disk.segments(log.database).map(Outcome::Segments),
            Self::Remove { file } => disk.remove(file).map(|()| Outcome::Done),
        }
    }
}
