//! The hash-chained log (I5). It is one ring file: position `p` lies at byte `p % log_bytes`.
//!
//! A record stays until the ring comes round, which is as long as the size cap allows. Its newest
//! part, the tail, is also kept in memory.

mod epochs;
mod history;
mod mend;
mod reader;
mod record;
mod scan;
mod writer;

use std::collections::VecDeque;
use std::ops::Range;

use candor_disk::Buffer;

pub use epochs::Run;
pub(crate) use epochs::{EpochStart, Epochs};
pub(crate) use history::History;
pub(crate) use mend::mend;
pub(crate) use reader::read;
pub use record::Record;
pub(crate) use record::RecordBuilder;
pub(crate) use scan::{Scan, scan};
use writer::Writer;

use crate::outbox::Outbox;
use crate::{Config, Epoch, LogPoint, Position};

pub(crate) struct Log {
    /// Holds at least every record that is not applied yet.
    tail: VecDeque<Record>,
    tail_start: LogPoint,
    end: LogPoint,
    /// The last record boundary that is synced.
    durable: Position,
    pub epochs: Epochs,
    /// Records that recovery found beyond a hole, and that may yet join the log.
    islands: Vec<Run>,
    writer: Writer,
}

impl Log {
    /// A log whose `records` are already on disk.
    pub fn new(start: LogPoint, epochs: Epochs, records: Vec<Record>, islands: Vec<Run>) -> Self {
        let end = records.last().map_or(start, Record::end);
        let mut log = Self {
            tail: VecDeque::new(),
            tail_start: start,
            end: start,
            durable: end.position,
            epochs,
            islands: Vec::new(),
            writer: Writer::new(end.position),
        };
        records.into_iter().for_each(|record| log.push(record));
        log.islands = islands;
        log.prune_islands();
        log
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
        self.epochs.observe(record.lsn());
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
        while let Some(record) = (self.tail).pop_front_if(|first| first.end_position() <= position)
        {
            self.tail_start = record.end();
        }
    }

    pub fn write(&mut self, config: &Config, out: &mut Outbox) {
        if self.writer.flushed < self.end.position {
            let (records, reach) = (
                self.tail.range(self.index(self.writer.flushed)..),
                self.reach(),
            );
            self.writer
                .write(records, self.end.position, reach, config, out);
        }
    }

    pub fn is_writing(&self) -> bool {
        self.writer.busy
    }

    /// Writes nothing, while someone else rewrites that stretch, until [`Self::written`].
    pub fn stand_aside(&mut self, stretch: Range<Position>) {
        self.writer.stand_aside(stretch);
    }

    pub fn block_read(&mut self, block: Position, bytes: Buffer) {
        self.writer.block_read(block, bytes);
    }

    pub fn written(&mut self) {
        self.writer.written();
        self.durable = self.boundary(self.writer.flushed).position;
    }
}
