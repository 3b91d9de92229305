//! What a stand-in asks of its files, and how it reads their records.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use candor_store::{Epoch, Identity, Position, Record, Run};

/// The files with records come first. The others have commit positions.
pub const LOG_FILES: usize = 2;
pub const FILES: usize = 4;
/// More than any record.
const READ_BYTES: u64 = 8 << 20;
pub(super) const WHOLE_FILE: Range<u64> = 0..u64::MAX;

/// The [`FILES`], numbered from 0, that a node has for one database. Calls may block.
pub trait StandInFiles {
    /// What the file has within that range. A file that was never written is empty.
    fn read(&mut self, file: usize, range: Range<u64>) -> io::Result<Bytes>;

    /// Writes the records at `offset`, and syncs them. The bytes that follow them may become zeros.
    /// A file that is shorter than `offset` gives `UnexpectedEof`, and is then read again.
    fn write(&mut self, file: usize, offset: u64, records: &[Bytes]) -> io::Result<()>;

    /// Removes all but zeros from `length` on. A crash may undo that.
    fn cut(&mut self, file: usize, length: u64) -> io::Result<()>;

    /// Empties a file with records that the database has `given_up`, and keeps those where an operator finds them.
    fn set_aside(&mut self, file: usize, given_up: &[Run]) -> io::Result<()>;
}

pub(super) fn parse(mut bytes: Bytes, identity: Identity) -> impl Iterator<Item = Record> {
    std::iter::from_fn(move || Record::take(&mut bytes, identity).ok())
}

/// Gives `take` each whole record within `range`, with its offset. It searches on beyond damage, since one
/// lost write says nothing about the later ones. Returns whether the file has any bytes there.
pub(super) fn read_records(
    files: &mut impl StandInFiles,
    file: usize,
    range: Range<u64>,
    identity: Identity,
    mut take: impl FnMut(u64, Record),
) -> io::Result<bool> {
    let mut offset = range.start;
    loop {
        let bytes = files.read(file, offset..range.end.min(offset + READ_BYTES))?;
        let is_last = (bytes.len() as u64) < READ_BYTES;
        let mut at = 0;
        let searched = loop {
            let Some(place) = Record::find(&bytes, at, identity) else {
                // A header may begin in the last bytes.
                break at.max(bytes.len().saturating_sub(Record::EMPTY_BYTES as usize));
            };
            match Record::take(&mut bytes.slice(place.start..), identity) {
                Ok(record) => {
                    take(offset + place.start as u64, record);
                    at = place.end;
                }
                Err(_) if place.end > bytes.len() && place.start > 0 && !is_last => {
                    break place.start;
                }
                Err(_) => at = place.start + Record::EMPTY_BYTES as usize,
            }
        };
        if is_last {
            return Ok(offset > range.start || !bytes.is_empty());
        }
        offset += searched as u64;
    }
}

/// For the opening of a copy that has led that epoch: see [`candor_store::OtherFile`].
pub fn records_of_own_epoch(
    files: &mut impl StandInFiles,
    identity: Identity,
    epoch: Epoch,
    range: Range<Position>,
) -> Vec<Record> {
    let mut records = Vec::new();
    for file in 0..LOG_FILES {
        // After an error the copy may lack records. An activation then waits for these files.
        _ = read_records(files, file, WHOLE_FILE, identity, |_, record| {
            if record.lsn().epoch == epoch && range.contains(&record.position()) {
                records.push(record);
            }
        });
    }
    records
}

/// Files in memory, for tests and simulations.
impl StandInFiles for Arc<Mutex<[Vec<u8>; FILES]>> {
    fn read(&mut self, file: usize, range: Range<u64>) -> io::Result<Bytes> {
        let bytes = &self.lock().expect("no holder panics")[file];
        let [start, end] = [range.start, range.end].map(|it| it.min(bytes.len() as u64) as usize);
        Ok(Bytes::copy_from_slice(&bytes[start..end]))
    }

    fn write(&mut self, file: usize, offset: u64, records: &[Bytes]) -> io::Result<()> {
        let bytes = &mut self.lock().expect("no holder panics")[file];
        let mut at = offset as usize;
        for record in records {
            bytes.resize(bytes.len().max(at + record.len()), 0);
            bytes[at..][..record.len()].copy_from_slice(record);
            at += record.len();
        }
        let block_end = at
            .next_multiple_of(candor_disk::BLOCK_BYTES)
            .min(bytes.len());
        bytes[at..block_end].fill(0);
        Ok(())
    }

    fn cut(&mut self, file: usize, length: u64) -> io::Result<()> {
        self.lock().expect("no holder panics")[file].truncate(length as usize);
        Ok(())
    }

    fn set_aside(&mut self, _: usize, _: &[Run]) -> io::Result<()> {
        Err(io::Error::other("memory has no place for it"))
    }
}
