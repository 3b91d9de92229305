use serde::{Deserialize, Serialize};

use crate::{Epoch, Lsn, Position};

/// The record that opened an epoch.
pub(crate) type EpochStart = Lsn;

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
#[derive(Clone, Debug, Default)]
pub(crate) struct Epochs(Vec<EpochStart>);

impl Epochs {
    /// Refuses an entry that is out of order.
    pub fn push(&mut self, start: EpochStart) -> bool {
        let last = self.0.last().copied().unwrap_or(Lsn::NEVER);
        let rises = start.epoch > last.epoch && start.position > last.position;
        if rises {
            self.0.push(start);
        }
        rises
    }

    /// Notes a record, which may open an epoch.
    pub fn observe(&mut self, record: Lsn) {
        self.push(record);
    }

    pub fn lsn(&self, position: Position) -> Lsn {
        let after = self.0.partition_point(|start| start.position <= position);
        let epoch = after.checked_sub(1).map_or(Epoch(0), |at| self.0[at].epoch);
        Lsn { epoch, position }
    }

    /// The timeline of a log that ends at `end`.
    pub fn timeline(&self, end: Position) -> Epoch {
        let (mut timeline, mut parent) = (Epoch(0), Epoch(0));
        for start in self.0.iter().take_while(|start| start.position < end) {
            if start.epoch.starts_timeline(parent) {
                timeline = start.epoch;
            }
            parent = start.epoch;
        }
        timeline
    }

    pub fn since(&self, position: Position) -> &[EpochStart] {
        &self.0[self.0.partition_point(|start| start.position < position)..]
    }

    pub fn cut(&mut self, end: Position) {
        self.0.retain(|start| start.position < end);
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
        let pairs = self.0.iter().zip(&other.0);
        let shared = pairs.take_while(|(ours, theirs)| ours == theirs).count();
        let parts_at = |epochs: &Self, end| epochs.0.get(shared).map_or(end, |it| it.position);
        parts_at(self, end).min(parts_at(other, other_end))
    }

    /// Where `epoch` ends in a log that ends at `end`, if it is part of that log.
    pub fn end_of(&self, epoch: Epoch, end: Position) -> Option<Position> {
        let at = self
            .0
            .binary_search_by_key(&epoch, |start| start.epoch)
            .ok()?;
        Some(self.0.get(at + 1).map_or(end, |next| next.position))
    }
}
