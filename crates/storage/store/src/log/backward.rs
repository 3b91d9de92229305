//! Reading the log backwards, as a rebuild does.
//!
//! A busy page changes in almost every record. One read for each would keep its whole database
//! waiting for thousands of reads in a row, so a long, dense walk reads the log in stretches.

use std::ops::Range;

use bytes::Bytes;
use candor_disk::{FileId, FileKind};

use super::{Epochs, Record, Run, Segment, read};
use crate::routine::Io;
use crate::{Config, Position};

const STRETCH_BYTES: u64 = 1 << 20;
/// Steps longer than this would waste most of a stretch.
const DENSE_BYTES: u64 = STRETCH_BYTES / 4;
/// Most walks end sooner.
const SINGLE_READS: usize = 8;

/// The log as it was when the rebuild began.
pub(crate) struct BackwardReader {
    /// The ring holds only leftovers before this.
    start: Position,
    epochs: Epochs,
    segments: Vec<Segment>,
    /// The records in memory, which the disk may have lost along with the page.
    tail: Vec<Record>,
    stretch: (Position, Bytes),
    last_asked: Position,
    reads: usize,
}

impl BackwardReader {
    pub fn new(start: Position, epochs: Epochs, segments: Vec<Segment>, tail: Vec<Record>) -> Self {
        Self {
            segments,
            start,
            epochs,
            tail,
            stretch: Default::default(),
            last_asked: start,
            reads: 0,
        }
    }

    /// Each record asked for must lie before the last.
    pub async fn record(&mut self, io: &Io, config: &Config, at: Position) -> Option<Record> {
        let after = std::mem::replace(&mut self.last_asked, at);
        if let Ok(index) = self.tail.binary_search_by_key(&at, Record::position) {
            return Some(self.tail[index].clone());
        }
        let is_read = !self.stretch.1.is_empty() && self.stretch.0 <= at;
        if !is_read && self.reads >= SINGLE_READS && at < after && after - at <= DENSE_BYTES {
            self.read_stretch(io, config, at, after).await;
        }
        if let Some(record) = self.in_stretch(config, at) {
            return Some(record);
        }
        self.reads += 1;
        let lsn = self.epochs.lsn(at);
        let run = Run {
            epoch: lsn.epoch,
            start: at,
            end: at + 1,
            parent: lsn.epoch,
        };
        if at >= self.start
            && let Ok(mut records) = read(io, config, &[run], 1).await
        {
            return records.pop();
        }
        for segment in self.segments.iter().filter(|segment| segment.holds(at)) {
            let record = segment.read_record(io, config, at).await;
            if record.as_ref().is_some_and(|record| record.lsn() == lsn) {
                return record;
            }
        }
        // A seed skips part of the ring, where older records then outlast their lap.
        if at < self.start {
            return read(io, config, &[run], 1).await.ok()?.pop();
        }
        None
    }

    /// The file that should hold `at`, and the positions that lie in it from its first byte on.
    fn file_of(&self, config: &Config, at: Position) -> Option<(FileId, Range<Position>)> {
        if at >= self.start {
            let lap = Position(at.0 - at.0 % config.log_bytes);
            return Some((config.file(FileKind::Log), lap..lap + config.log_bytes));
        }
        let segment = self.segments.iter().find(|segment| segment.holds(at))?;
        let positions = segment.start().block_start()..segment.end();
        Some((segment.file(config), positions))
    }

    /// It ends at `end`, and keeps within the file that holds `at`.
    async fn read_stretch(&mut self, io: &Io, config: &Config, at: Position, end: Position) {
        let Some((file, positions)) = self.file_of(config, at) else {
            return;
        };
        let floor = if at >= self.start {
            self.start
        } else {
            positions.start
        };
        let from = Position(end.0.saturating_sub(STRETCH_BYTES));
        let from = from.max(positions.start).max(floor).block_start();
        let length = (end.min(positions.end) - from) as usize;
        match io.read(file, from - positions.start, length).await {
            Ok((bytes, _)) => self.stretch = (from, Bytes::from_owner(bytes)),
            // One bad block spoils a long read.
            Err(_) => self.reads = 0,
        }
    }

    fn in_stretch(&self, config: &Config, at: Position) -> Option<Record> {
        let (from, bytes) = &self.stretch;
        let offset = usize::try_from(at.0.checked_sub(from.0)?).ok()?;
        let mut rest = (offset < bytes.len()).then(|| bytes.slice(offset..))?;
        let record = Record::take(&mut rest, config.identity).ok()?;
        (record.lsn() == self.epochs.lsn(at)).then_some(record)
    }
}
