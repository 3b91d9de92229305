use serde::{Deserialize, Serialize};

use crate::envelope::Checksum;
use crate::{Epoch, Lsn, Position, Record};

/// The record that opened an epoch.
pub(crate) type EpochStart = Lsn;

/// Tells apart two forks that opened one epoch at one position. It is the checksum of the epoch's
/// second record, in which an active puts a random number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochId {
    record: Lsn,
    checksum: Checksum,
}

impl EpochId {
    pub fn position(&self) -> Position {
        self.record.position
    }

    /// Whether a log with these ids, in their order, has another in this one's place.
    pub fn contradicts(&self, ids: &[Self]) -> bool {
        let found = ids.binary_search_by_key(&self.record.epoch, |it| it.record.epoch);
        found.is_ok_and(|at| ids[at].record == self.record && ids[at] != *self)
    }
}

/// A stretch of records that one copy holds, all of one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub epoch: Epoch,
    pub start: Position,
    pub end: Position,
    /// The epoch of the record before `start`.
    pub parent: Epoch,
}

impl Run {
    pub fn starts_timeline(&self) -> bool {
        self.epoch.starts_timeline(self.parent)
    }
}

/// Where each epoch of a log began. It grows by one entry a failover.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Epochs {
    starts: Vec<EpochStart>,
    /// An epoch has none if an earlier release opened it, or the map was made from an archive.
    ids: Vec<EpochId>,
}

impl Epochs {
    /// Refuses an entry that is out of order.
    pub fn push(&mut self, start: EpochStart) -> bool {
        let last = self.starts.last().copied().unwrap_or(Lsn::NEVER);
        let rises = start.epoch > last.epoch && start.position > last.position;
        if rises {
            self.starts.push(start);
        }
        rises
    }

    /// Refuses one that is out of order, or not of an epoch's second record.
    pub fn push_id(&mut self, id: EpochId) -> bool {
        let Lsn { epoch, position } = id.record;
        let opening = Position(position.0.saturating_sub(Record::EMPTY_BYTES));
        let is_second = |it: &EpochStart| (it.epoch, it.position) == (epoch, opening);
        let fits = self.ids.last().is_none_or(|it| it.record.epoch < epoch)
            && self.since(opening).first().is_some_and(is_second);
        if fits {
            self.ids.push(id);
        }
        fits
    }

    /// Notes a record, which may open an epoch or give it its id.
    pub fn observe(&mut self, record: &Record) {
        if !self.push(record.lsn()) && record.has_nonce() {
            let (checksum, record) = (record.end().hash, record.lsn());
            self.push_id(EpochId { record, checksum });
        }
    }

    /// Those of the epoch that `position` lies in, and of all later ones.
    pub fn ids_from(&self, position: Position) -> &[EpochId] {
        let epoch = self.lsn(position).epoch;
        &self.ids[self.ids.partition_point(|id| id.record.epoch < epoch)..]
    }

    /// Whether it has one of those epochs under another id, wherever that began.
    pub fn disputes(&self, ids: &[EpochId]) -> bool {
        ids.iter().any(|id| {
            let found = (self.ids).binary_search_by_key(&id.record.epoch, |it| it.record.epoch);
            found.is_ok_and(|at| self.ids[at] != *id)
        })
    }

    pub fn ids_since(&self, position: Position) -> &[EpochId] {
        &self.ids[self.ids.partition_point(|id| id.record.position < position)..]
    }

    pub fn lsn(&self, position: Position) -> Lsn {
        let after = self
            .starts
            .partition_point(|start| start.position <= position);
        let epoch = after
            .checked_sub(1)
            .map_or(Epoch(0), |at| self.starts[at].epoch);
        Lsn { epoch, position }
    }

    /// The timeline of a log that ends at `end`.
    pub fn timeline(&self, end: Position) -> Epoch {
        let (mut timeline, mut parent) = (Epoch(0), Epoch(0));
        for start in self.starts.iter().take_while(|start| start.position < end) {
            if start.epoch.starts_timeline(parent) {
                timeline = start.epoch;
            }
            parent = start.epoch;
        }
        timeline
    }

    pub fn since(&self, position: Position) -> &[EpochStart] {
        &self.starts[self
            .starts
            .partition_point(|start| start.position < position)..]
    }

    pub fn cut(&mut self, end: Position) {
        self.starts.retain(|start| start.position < end);
        self.ids.retain(|id| id.record.position < end);
    }

    /// The log between two record boundaries, epoch by epoch.
    pub fn runs(&self, mut start: Position, end: Position) -> Vec<Run> {
        let mut runs = Vec::new();
        while start < end {
            let next = self
                .since(start + 1)
                .first()
                .map_or(end, |next| next.position);
            runs.push(Run {
                epoch: self.lsn(start).epoch,
                start,
                end: next.min(end),
                parent: self.lsn(Position(start.0.saturating_sub(1))).epoch,
            });
            start = next;
        }
        runs
    }

    /// How far a log that ends at `end` is the same as another.
    pub fn shared_end(&self, end: Position, other: &Self, other_end: Position) -> Position {
        let pairs = self.starts.iter().zip(&other.starts);
        let shared = pairs.take_while(|(ours, theirs)| ours == theirs).count();
        let parts_at = |epochs: &Self, end| epochs.starts.get(shared).map_or(end, |it| it.position);
        parts_at(self, end).min(parts_at(other, other_end))
    }

    /// Up to here two logs are surely the same: an id covers the hash of all before it.
    pub fn proven_end(&self, other: &Self) -> Position {
        let shared = self.ids.iter().rfind(|id| other.ids.contains(id));
        shared.map_or(Position(0), EpochId::position)
    }

    /// Where the last timeline that both logs have began. One forcing or restore chose all before that.
    pub fn shared_timeline_start(&self, other: &Self) -> Position {
        let endless = Position(u64::MAX);
        let timeline = self.timeline(self.shared_end(endless, other, endless));
        let start = self.starts.iter().find(|start| start.epoch == timeline);
        start.map_or(Position(0), |start| start.position)
    }

    /// Where `epoch` ends in a log that ends at `end`, if it is part of that log.
    pub fn end_of(&self, epoch: Epoch, end: Position) -> Option<Position> {
        let at = self
            .starts
            .binary_search_by_key(&epoch, |start| start.epoch)
            .ok()?;
        Some(self.starts.get(at + 1).map_or(end, |next| next.position))
    }
}
