//! A segment holds whole records, as the ring does, in blocks of equal size. So a record's position
//! says which blocks to read. The last block is the trailer.

use bytes::Bytes;
use candor_store::{Identity, LogPoint, Position, Record};
use serde::{Deserialize, Serialize};

use super::seal::OVERHEAD_BYTES;
use super::{Seal, SegmentName, UnixMs};
use crate::Flaw;

pub(crate) const LOG_BLOCK_BYTES: u64 = 256 << 10;

/// At that time, the log was known to be committed that far. It stands in for a record's own time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub time: UnixMs,
    pub position: Position,
}

/// The changes in that part of the log were not saved until then, whatever their own times say.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Delay {
    pub start: Position,
    pub end: Position,
    pub until: UnixMs,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Trailer {
    pub end: LogPoint,
    pub marks: Vec<Mark>,
    pub delays: Vec<Delay>,
}

pub(crate) struct Segment {
    /// Not empty, and each follows the one before.
    pub records: Vec<Record>,
    pub marks: Vec<Mark>,
    pub delays: Vec<Delay>,
}

impl SegmentName {
    fn blocks(&self) -> u64 {
        self.log_bytes().div_ceil(LOG_BLOCK_BYTES)
    }

    /// The offset and length in the object.
    pub fn block(&self, number: u64) -> (u64, usize) {
        let content = (self.log_bytes() - number * LOG_BLOCK_BYTES).min(LOG_BLOCK_BYTES);
        let offset = number * (LOG_BLOCK_BYTES + OVERHEAD_BYTES as u64);
        (offset, content as usize + OVERHEAD_BYTES)
    }

    pub fn trailer_offset(&self) -> u64 {
        self.log_bytes() + self.blocks() * OVERHEAD_BYTES as u64
    }
}

impl Trailer {
    pub fn decode(block: &[u8], name: SegmentName, seal: &Seal) -> Result<Self, Flaw> {
        let content = seal.open_last(block, name.trailer_offset())?;
        // Earlier programs wrote no list of delays. An empty one is a zero.
        let earlier = |_| super::decode(&[&content[..], &[0]].concat());
        let trailer: Self = super::decode(&content).or_else(earlier)?;
        let is_within = |mark: &Mark| name.start < mark.position && mark.position <= name.end;
        let is_sound = trailer.end.position == name.end && trailer.marks.iter().all(is_within);
        is_sound.then_some(trailer).ok_or(Flaw::Inconsistent)
    }
}

impl Segment {
    /// `None` if the record changes no page. No time is later than the name's.
    pub fn time_of(&self, record: &Record, name: SegmentName) -> Option<UnixMs> {
        record.pages().next()?;
        let mark = || self.marks.iter().find(|it| it.position > record.position());
        let time = record.time().map(UnixMs).or_else(|| Some(mark()?.time));
        Some(time.unwrap_or(name.time).min(name.time))
    }

    pub fn is_saved_after(&self, record: &Record, at: UnixMs) -> bool {
        let first = self
            .delays
            .partition_point(|it| it.end <= record.position());
        (self.delays.get(first)).is_some_and(|it| it.start <= record.position() && it.until > at)
    }

    pub fn encode(self, seal: &Seal) -> Bytes {
        let log = Vec::from_iter(self.records.iter().map(|record| &record.bytes()[..])).concat();
        let mut object = Vec::with_capacity(log.len() + log.len() / 1024 + 4096);
        for block in log.chunks(LOG_BLOCK_BYTES as usize) {
            seal.append(&mut object, block);
        }
        let trailer = Trailer {
            end: self.records.last().expect("a segment has records").end(),
            marks: self.marks,
            delays: self.delays,
        };
        seal.append(&mut object, &super::encode(&trailer));
        object.into()
    }

    pub fn decode(
        object: &[u8],
        name: SegmentName,
        seal: &Seal,
        identity: Identity,
    ) -> Result<Self, Flaw> {
        let from = |offset: u64| object.get(offset as usize..).ok_or(Flaw::CutShort);
        let mut log = Vec::with_capacity(object.len());
        for (offset, length) in (0..name.blocks()).map(|number| name.block(number)) {
            log.extend(seal.open_exact(from(offset)?, offset, length)?);
        }
        let Trailer { end, marks, delays } =
            Trailer::decode(from(name.trailer_offset())?, name, seal)?;
        let (mut log, mut records) = (Bytes::from(log), Vec::<Record>::new());
        while !log.is_empty() {
            let record = Record::take(&mut log, identity).map_err(|_| Flaw::Inconsistent)?;
            let is_next = match records.last() {
                Some(last) => record.follows(&last.end()),
                None => record.position() == name.start,
            };
            records.push(is_next.then_some(record).ok_or(Flaw::Inconsistent)?);
        }
        let ends_right = records.last().is_some_and(|last| last.end() == end);
        (ends_right.then_some(Self {
            records,
            marks,
            delays,
        }))
        .ok_or(Flaw::Inconsistent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trailer_from_before_delays_is_read() {
        let (end, time) = (LogPoint::GENESIS, UnixMs(1));
        let name = SegmentName {
            start: Position(0),
            end: end.position,
            time,
        };
        let marks = vec![Mark {
            time,
            position: end.position,
        }];
        let (seal, offset) = (
            Seal::new(&[1; 32], "segment"),
            name.trailer_offset() as usize,
        );
        let mut object = vec![0; offset];
        seal.append(&mut object, &crate::format::encode(&(end, &marks)));
        let trailer = Trailer::decode(&object[offset..], name, &seal).unwrap();
        assert_eq!((trailer.marks, trailer.delays), (marks, Vec::new()));
    }
}
