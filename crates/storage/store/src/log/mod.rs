//! The hash-chained log (I5). It is one ring file: position `p` lies at byte `p % log_bytes`.
//!
//! A record stays until the ring comes round. What must stay longer is copied to a segment. The
//! log's newest part, the tail, is also kept in memory.

mod backward;
mod epochs;
mod mend;
mod reader;
mod record;
mod scan;
mod segment;
mod twin;
mod writer;

use std::collections::VecDeque;

pub(crate) use backward::BackwardReader;
pub use epochs::{EpochId, Run};
pub(crate) use epochs::{EpochStart, Epochs};
pub(crate) use mend::{Stretch, mend};
pub(crate) use reader::read;
pub use record::Record;
pub(crate) use record::RecordBuilder;
pub(crate) use scan::{Scan, scan};
pub use segment::SegmentError;
pub(crate) use segment::{Chunk, MAX_IMAGES, Segment};
pub use twin::OtherFile;
pub(crate) use twin::{FoundTwin, Twin};
use writer::Writer;

use crate::{Epoch, LogPoint, Position};

pub(crate) struct Log {
    /// Holds at least every record that is not applied yet.
    tail: VecDeque<Record>,
    tail_start: LogPoint,
    /// The bytes of the tail's first block that lie before the tail, unless they could not be read.
    before_tail: Option<Vec<u8>>,
    end: LogPoint,
    /// Recovery could not read everything, so committed records may lie beyond the end.
    pub has_unread_end: bool,
    /// The last record boundary that is synced.
    durable: Position,
    pub epochs: Epochs,
    /// Records that recovery found beyond a hole, and that may yet join the log.
    islands: Vec<Run>,
    /// Those of the islands' records that only the twin had, in order.
    twin_islands: Vec<Record>,
    writer: Writer,
    released: Option<Released>,
}

/// What the tail has given up since the start, for as long as no checkpoint can save it.
struct Released {
    start: LogPoint,
    before_start: Option<Vec<u8>>,
    records: Vec<Record>,
}

impl Log {
    /// A log whose `records` are already on disk.
    pub fn new(
        start: LogPoint,
        before_start: Option<Vec<u8>>,
        epochs: Epochs,
        records: Vec<Record>,
        islands: Vec<Run>,
    ) -> Self {
        let end = records.last().map_or(start, Record::end);
        let mut log = Self {
            tail: VecDeque::new(),
            tail_start: start,
            before_tail: before_start.clone(),
            end: start,
            has_unread_end: false,
            durable: end.position,
            epochs,
            islands: Vec::new(),
            twin_islands: Vec::new(),
            writer: Writer::new(end.position),
            released: Some(Released {
                start,
                before_start,
                records: Vec::new(),
            }),
        };
        records.into_iter().for_each(|record| log.push(record));
        log.islands = islands;
        log.prune_islands();
        log
    }

    /// For a log that has just been opened. What only the twin had is written to the ring again.
    pub fn take_from_twin(&mut self, supplied: &[Record], islands: Vec<Record>) {
        if let Some(first) = supplied.first() {
            self.writer.cut(first.position());
        }
        self.twin_islands = islands;
        self.prune_islands();
    }

    /// The island's records from `position` on, for as long as only the twin had them.
    pub fn twin_islands_from(&self, position: Position) -> impl Iterator<Item = &Record> {
        let first = (self.twin_islands).partition_point(|it| it.position() < position);
        let mut next = position;
        (self.twin_islands[first..].iter())
            .take_while(move |it| std::mem::replace(&mut next, it.end_position()) == it.position())
    }

    pub fn end(&self) -> LogPoint {
        self.end
    }

    pub fn durable(&self) -> Position {
        self.durable
    }

    pub fn timeline(&self) -> Epoch {
        self.epochs.timeline(self.end.position)
    }

    pub fn tail_start(&self) -> Position {
        self.tail_start.position
    }

    pub fn islands(&self) -> &[Run] {
        &self.islands
    }

    /// The highest position that the ring may hold.
    pub fn reach(&self) -> Position {
        (self.islands.iter().map(|island| island.end)).fold(self.end.position, Position::max)
    }

    pub fn push(&mut self, record: Record) {
        assert!(record.follows(&self.end), "callers check the chain");
        self.end = record.end();
        self.epochs.observe(&record);
        self.tail.push_back(record);
        self.prune_islands();
    }

    /// Forgets the islands that the log has passed, and those of epochs that it has left.
    fn prune_islands(&mut self) {
        let end = self.end;
        self.islands.retain_mut(|island| {
            if island.start < end.position {
                if island.epoch != end.last.epoch {
                    return false;
                }
                (island.start, island.parent) = (end.position, island.epoch);
            }
            island.epoch >= end.last.epoch && island.start < island.end
        });
        if self.islands.is_empty() {
            self.twin_islands = Vec::new();
        }
    }

    /// The records in memory, from the one that holds `position`.
    pub fn records_from(&self, position: Position) -> impl Iterator<Item = &Record> {
        self.tail.range(self.index(position)..)
    }

    fn index(&self, position: Position) -> usize {
        (self.tail).partition_point(|record| record.end_position() <= position)
    }

    /// The last record boundary in memory at or before `position`.
    pub fn boundary(&self, position: Position) -> LogPoint {
        let before = self.index(position).checked_sub(1);
        before.map_or(self.tail_start, |index| self.tail[index].end())
    }

    /// Only memory changes. Until new records overwrite the cut ones, a restart finds them again,
    /// which is no worse than a restart just before the cut.
    pub fn cut(&mut self, end: LogPoint) {
        self.tail.truncate(self.index(end.position));
        self.end = end;
        self.durable = self.durable.min(end.position);
        self.epochs.cut(end.position);
        self.writer.cut(end.position);
    }

    /// Frees the memory of records that end at or before `position`.
    pub fn release(&mut self, position: Position) {
        let position = position.min(self.writer.flushed);
        while let Some(record) = (self.tail).pop_front_if(|first| first.end_position() <= position)
        {
            let block = record.end_position().block_start();
            if block >= record.position() {
                self.before_tail.get_or_insert_default().clear();
            }
            if let Some(known) = &mut self.before_tail {
                known.extend_from_slice(&record.bytes()[(block - record.position()) as usize..]);
            }
            self.tail_start = record.end();
            if let Some(released) = &mut self.released {
                released.records.push(record);
            }
        }
    }

    pub fn forget_released(&mut self) {
        self.released = None;
    }

    /// For a file that was truncated, and so has lost the unknown bytes of its first block too.
    pub fn take_back_released(&mut self) {
        if let Some(released) = &mut self.released {
            (released.records.drain(..).rev()).for_each(|it| self.tail.push_front(it));
            (self.tail_start, self.before_tail) = (released.start, released.before_start.clone());
            self.give_up_start_of_block();
        }
    }

    /// Memory has every byte of the log from here on.
    fn memory_start(&self) -> Position {
        match self.before_tail {
            Some(_) => self.tail_start().block_start(),
            None => self.tail_start(),
        }
    }

    /// Fills `into` with the log from `from` on, all of which is in memory.
    fn copy_from_memory(&self, from: Position, into: &mut [u8]) {
        let to = from + into.len() as u64;
        assert!(self.memory_start() <= from && to <= self.end.position);
        let before_tail = (self.before_tail.iter()).map(|bytes| (self.memory_start(), &bytes[..]));
        let records = (self.records_from(from)).map(|it| (it.position(), &it.bytes()[..]));
        for (start, bytes) in before_tail.chain(records).take_while(|&(at, _)| at < to) {
            let (first, last) = (start.max(from), to.min(start + bytes.len() as u64));
            if first < last {
                into[(first - from) as usize..(last - from) as usize]
                    .copy_from_slice(&bytes[(first - start) as usize..(last - start) as usize]);
            }
        }
    }

    /// What a log that starts over at `start` must keep of its first block: this log's part of it.
    pub fn block_before(&self, start: Position) -> Vec<u8> {
        let block = start.block_start();
        let mut bytes = vec![0; (start - block) as usize];
        let (from, to) = (block.max(self.memory_start()), start.min(self.end.position));
        if from < to {
            self.copy_from_memory(
                from,
                &mut bytes[(from - block) as usize..(to - block) as usize],
            );
        }
        bytes
    }

    /// Whether the ring's bytes after `position` may be worth more than zeros.
    fn may_hold_records_after(&self, position: Position) -> bool {
        self.has_unread_end || self.islands.iter().any(|island| position < island.end)
    }

    pub fn lacks_start_of_block(&self) -> bool {
        self.writer.flushed.block_start() < self.memory_start()
    }

    pub fn give_up_start_of_block(&mut self) {
        let bytes = self.tail_start() - self.tail_start().block_start();
        (self.before_tail).get_or_insert_with(|| vec![0; bytes as usize]);
    }
}
