//! Reading records back from the ring. Every record names its own place, so it can be checked
//! without its neighbours.

use bytes::{Buf, Bytes};
use candor_disk::{BLOCK_BYTES, FileId, FileKind};

use super::record::{ALIGNMENT, HEADER_BYTES};
use super::{Record, Run};
use crate::envelope;
use crate::routine::Io;
use crate::{Config, Damage, Finding, Position};

const MAX_READ_BYTES: u64 = 1 << 20;

/// A place in the ring, and the bytes from there on that have been read.
pub(super) struct Cursor<'a> {
    io: &'a Io,
    config: &'a Config,
    /// The log's file or its twin, and the size of that file's ring.
    file: FileId,
    ring_bytes: u64,
    pub at: Position,
    window: Bytes,
    /// The latest read, and where it starts. Only what straddles two reads is copied.
    latest: (Position, Bytes),
    /// Reads go at least this far, if that keeps them under the maximum.
    read_ahead_to: Position,
    /// The first position that was found to lie past the end of the file.
    file_end: Option<Position>,
    /// A long read failed somewhere before here, so reads are single blocks until then.
    suspect_until: Position,
}

impl<'a> Cursor<'a> {
    pub fn new(io: &'a Io, config: &'a Config, at: Position, read_ahead_to: Position) -> Self {
        Self {
            io,
            config,
            file: config.file(FileKind::Log),
            ring_bytes: config.log_bytes,
            at,
            window: Bytes::new(),
            latest: (at, Bytes::new()),
            read_ahead_to,
            file_end: None,
            suspect_until: Position(0),
        }
    }

    /// Reads the twin instead, whose ring has that size.
    pub fn in_twin(self, ring_bytes: u64) -> Self {
        Self {
            file: self.config.file(FileKind::Twin),
            ring_bytes,
            ..self
        }
    }

    async fn fill(&mut self, bytes: usize) -> Result<(), Finding> {
        while self.window.len() < bytes {
            let next = self.at + self.window.len() as u64;
            let (from, latest) = &self.latest;
            if next < *from + latest.len() as u64 {
                self.window = if self.at >= *from {
                    latest.slice((self.at - *from) as usize..)
                } else {
                    let more = &latest[(next - *from) as usize..];
                    let needed = more.len().min(bytes - self.window.len());
                    [&self.window, &more[..needed]].concat().into()
                };
                continue;
            }
            let (start, ring) = (next.block_start(), self.ring_bytes);
            let wanted = self.read_ahead_to.max(self.at + bytes as u64) - start;
            let length = match start < self.suspect_until {
                true => BLOCK_BYTES,
                false => wanted.min(MAX_READ_BYTES).min(ring - start.0 % ring) as usize,
            };
            let (more, present) = match self.io.read(self.file, start.0 % ring, length).await {
                Err(_) if length > BLOCK_BYTES => {
                    self.suspect_until = start + length as u64;
                    continue;
                }
                result => result?,
            };
            if present < more.len() {
                self.file_end.get_or_insert(start + present as u64);
            }
            self.latest = (start, Bytes::from_owner(more));
        }
        Ok(())
    }

    /// The bytes of the block that lie before the cursor. Call it before any other read.
    pub async fn block_before(&mut self) -> Result<Vec<u8>, Finding> {
        self.fill(1).await?;
        let (start, bytes) = &self.latest;
        Ok(bytes[..(self.at - *start) as usize].to_vec())
    }

    pub fn skip(&mut self, bytes: u64) {
        self.window.advance(self.window.len().min(bytes as usize));
        self.at = self.at + bytes;
    }

    pub fn finding(&self, damage: Damage) -> Finding {
        Finding {
            file: self.file,
            offset: self.at.0 % self.ring_bytes,
            damage,
        }
    }

    /// The record that lies here, if it is of this lap of the ring or a later one.
    pub async fn record(&mut self) -> Result<Record, Finding> {
        self.fill(HEADER_BYTES).await?;
        let (identity, ring) = (self.config.identity, self.ring_bytes);
        let Some((lsn, length)) = Record::claim(&self.window, identity) else {
            let damage = envelope::open(&self.window, envelope::RECORD, identity).err();
            return Err(self.failure(HEADER_BYTES, damage.unwrap_or(Damage::Corrupt)));
        };
        // Another format may keep its position elsewhere, so only its envelope is judged.
        let names_place =
            envelope::peek(&self.window).is_some_and(|it| it.format() == envelope::FORMAT);
        if names_place && lsn.position.0 % ring != self.at.0 % ring {
            return Err(self.failure(HEADER_BYTES, Damage::Misplaced));
        }
        if names_place && lsn.position < self.at {
            return Err(self.finding(Damage::Stale { found: lsn }));
        }
        if length as u64 > self.config.max_record_bytes() {
            return Err(self.finding(Damage::Corrupt));
        }
        self.fill(length).await?;
        // A copy, so that one small record does not keep the whole window alive.
        let mut bytes = Bytes::copy_from_slice(&self.window[..length]);
        Record::take(&mut bytes, identity).map_err(|damage| self.failure(length, damage))
    }

    fn failure(&self, length: usize, damage: Damage) -> Finding {
        let cut_short = self
            .file_end
            .is_some_and(|end| end < self.at + length as u64);
        self.finding(if cut_short { Damage::Truncated } else { damage })
    }

    /// Moves past bytes that are no record, to the next place that may hold one.
    pub fn skip_debris(&mut self, debris: &Finding) {
        let ring = self.ring_bytes;
        if matches!(debris.damage, Damage::Unreadable(_)) {
            self.skip(BLOCK_BYTES as u64 - self.at.0 % BLOCK_BYTES as u64);
        } else if self.file_end.take_if(|end| *end <= self.at).is_some() {
            self.skip(ring - self.at.0 % ring);
        } else {
            let last = self.window.len().saturating_sub(HEADER_BYTES);
            let next = Record::find(&self.window, ALIGNMENT, self.config.identity)
                .map_or((last + 1).next_multiple_of(ALIGNMENT), |it| it.start);
            self.skip(next as u64);
        }
    }
}

/// Reads at least one record from the start of `runs`, which say what should be there.
/// Damage after the first record ends the batch, and is reported by the next read.
pub(crate) async fn read(
    io: &Io,
    config: &Config,
    runs: &[Run],
    max_bytes: u64,
) -> Result<Vec<Record>, Finding> {
    let from = runs[0].start;
    let until = (from + max_bytes.max(1)).min(runs[runs.len() - 1].end);
    let mut cursor = Cursor::new(io, config, from, until);
    let mut records = Vec::new();
    while cursor.at < until {
        let at = cursor.at;
        let epoch = runs.iter().find(|run| at < run.end).map(|run| run.epoch);
        let finding = match cursor.record().await {
            Ok(record) if record.position() == at && Some(record.lsn().epoch) == epoch => {
                cursor.skip(record.bytes().len() as u64);
                records.push(record);
                continue;
            }
            // A later lap, or a tail that was cut and whose overwriting was lost.
            Ok(_) => cursor.finding(Damage::Leftover),
            Err(finding) => finding,
        };
        return if records.is_empty() {
            Err(finding)
        } else {
            Ok(records)
        };
    }
    Ok(records)
}
