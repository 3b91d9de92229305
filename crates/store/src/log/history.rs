//! Reading the log backwards, as a rebuild does.
//!
//! A busy page changes in almost every record. One read for each would keep its whole database
//! waiting for thousands of reads in a row, so a long, dense walk reads the log in stretches.

use bytes::Bytes;
use candor_disk::FileKind;

use super::{Epochs, Record, Run, read};
use crate::routine::Io;
use crate::{Config, Position};

const STRETCH_BYTES: u64 = 1 << 20;
/// Steps longer than this would waste most of a stretch.
const DENSE_BYTES: u64 = STRETCH_BYTES / 4;
/// Most walks end sooner.
const SINGLE_READS: usize = 8;

/// The log as it was when the rebuild began.
pub(crate) struct History {
    start: Position,
    epochs: Epochs,
    /// The records in memory, which the disk may have lost along with the page.
    tail: Vec<Record>,
    stretch: (Position, Bytes),
    last_asked: Position,
    reads: usize,
}

impl History {
    pub fn new(start: Position, epochs: Epochs, tail: Vec<Record>) -> Self {
        Self {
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
        if at < self.start {
            return None;
        }
        let is_read = !self.stretch.1.is_empty() && self.stretch.0 <= at;
        if !is_read && self.reads >= SINGLE_READS && at < after && after - at <= DENSE_BYTES {
            self.read_stretch(io, config, at, after).await;
        }
        if let Some(record) = self.in_stretch(config, at) {
            return Some(record);
        }
        self.reads += 1;
        let epoch = self.epochs.lsn(at).epoch;
        let run = Run {
            epoch,
            start: at,
            end: at + 1,
            parent: epoch,
        };
        read(io, config, &[run], 1).await.ok()?.pop()
    }

    /// It ends at `end`, and keeps within the ring's lap of `at`.
    async fn read_stretch(&mut self, io: &Io, config: &Config, at: Position, end: Position) {
        let ring = config.log_bytes;
        let lap = Position(at.0 - at.0 % ring);
        let from = Position(end.0.saturating_sub(STRETCH_BYTES));
        let from = from.max(lap).max(self.start).block_start();
        let length = (end.min(lap + ring) - from) as usize;
        let result = (io.read(config.file(FileKind::Log), from.0 % ring, length)).await;
        match result {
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
