//! The database's one true log, and what it held after every record that was ever written.

use std::collections::BTreeMap;
use std::ops::Range;

use candor_store::{Epoch, LogPoint, Lsn, PageId, Position, Record};
use rand::RngExt;

use super::Random;
use super::model::Model;

pub(super) struct History {
    log: Vec<Record>,
    pub committed: Position,
    /// Also after the records that were cut, which a lone copy may find again.
    states: BTreeMap<Lsn, (LogPoint, Model)>,
    last_epoch: Epoch,
}

impl History {
    pub fn new() -> Self {
        Self {
            log: Vec::new(),
            committed: Position::START,
            states: [(Lsn::NEVER, (LogPoint::GENESIS, Model::default()))].into(),
            last_epoch: Epoch(0),
        }
    }

    pub fn fresh_epoch(&mut self) -> Epoch {
        self.last_epoch.0 += 1;
        self.last_epoch
    }

    pub fn end(&self) -> LogPoint {
        self.log.last().map_or(LogPoint::GENESIS, Record::end)
    }

    pub fn model_at(&self, point: LogPoint) -> &Model {
        match self.states.get(&point.last) {
            Some((known, model)) if *known == point => model,
            _ => panic!("wrong log: the history never passed through {point:?}"),
        }
    }

    pub fn newest_model(&self) -> &Model {
        self.model_at(self.end())
    }

    pub fn push(&mut self, record: Record, model: Model) {
        assert!(record.follows(&self.end()), "wrong log: {record:?} forks");
        self.states.insert(record.lsn(), (record.end(), model));
        self.log.push(record);
    }

    pub fn cut(&mut self, position: Position) {
        self.log.truncate(self.index(position));
    }

    fn index(&self, position: Position) -> usize {
        (self.log).partition_point(|record| record.position() < position)
    }

    /// The records that start in the range.
    pub fn records(&self, range: Range<Position>) -> &[Record] {
        &self.log[self.index(range.start)..self.index(range.end.max(range.start))]
    }

    pub fn pages_changed(&self, range: Range<Position>) -> impl Iterator<Item = PageId> {
        self.records(range).iter().flat_map(Record::pages)
    }

    /// Whether the true log passes through the point.
    pub fn has(&self, point: LogPoint) -> bool {
        let last = self.log.get(self.index(point.last.position));
        point == LogPoint::GENESIS || last.is_some_and(|record| record.end() == point)
    }

    /// Any record boundary from one to another, both included.
    pub fn some_boundary(&self, random: &mut Random, from: Position, to: Position) -> Position {
        let records = self.records(from..to);
        let chosen = records.get(random.random_range(0..=records.len()));
        chosen.map_or(to.max(from), Record::position)
    }
}
