//! The logs beside the one that is restored, which may hold orders that it lacks.

use std::collections::BTreeSet;

use candor_disk::DatabaseId;
use candor_store::{Epoch, Lsn, Position};

use super::point::ENDLESS;
use crate::{History, Result, UnixMs};

/// The forcings and restores that a log has been through.
pub struct Lineage {
    /// Where each of its timelines began, oldest first. The very first is left out.
    pub(super) starts: Vec<Lsn>,
    /// Where each of its epochs began, oldest first.
    pub(super) openings: Vec<Lsn>,
    pub(super) end: Position,
}

/// What another log of a database shares with one.
pub enum Shared {
    All,
    /// That timeline, up to that position.
    Until(Epoch, Position),
    Nothing,
}

impl Lineage {
    pub fn shared_with(&self, other: &Self) -> Shared {
        let count = self.shared_starts(other);
        let left_at = |log: &Self| log.starts.get(count).map_or(log.end, |it| it.position);
        let timeline = self.starts[..count].last().map_or(Epoch(0), |it| it.epoch);
        // A forcing keeps a former active's uncommitted tail, which the next epoch had left out.
        let next_epoch = self.first_unshared_opening(other, timeline);
        match left_at(self).min(left_at(other)).min(next_epoch) {
            Position::START => Shared::Nothing,
            end if end == self.end => Shared::All,
            end => Shared::Until(timeline, end),
        }
    }

    /// The first of its timelines that `other` never had.
    pub fn first_own_timeline(&self, other: &Self) -> Option<Epoch> {
        (self.starts.get(self.shared_starts(other))).map(|it| it.epoch)
    }

    /// Whether one of the two was forced or restored out of the other's past.
    pub fn has_branched_from(&self, other: &Self) -> bool {
        self.starts != other.starts && !matches!(self.shared_with(other), Shared::Nothing)
    }

    /// Where an epoch after `timeline` begins that only one of the two has.
    fn first_unshared_opening(&self, other: &Self, timeline: Epoch) -> Position {
        let [ours, theirs] = [self, other].map(|log| {
            let later = log.openings.iter().filter(|it| it.epoch > timeline);
            BTreeSet::from_iter(later.map(|it| (it.position, it.epoch)))
        });
        (ours.symmetric_difference(&theirs).next()).map_or(ENDLESS, |it| it.0)
    }

    fn shared_starts(&self, other: &Self) -> usize {
        let pairs = self.starts.iter().zip(&other.starts);
        pairs.take_while(|(ours, theirs)| ours == theirs).count()
    }
}

impl History {
    /// By the archive's clock. For a database that it lacks, it is when the cluster was last heard of.
    pub async fn last_changed(&self, database: DatabaseId) -> Result<UnixMs> {
        Ok(match self.newest_timeline(database).await? {
            Some(timeline) => timeline.last_changed().await?.written,
            None => self.all_complete_until().await?.unwrap_or_default(),
        })
    }

    /// The same history, as if that database had never been forced out of that timeline.
    pub async fn ending_with(&self, database: DatabaseId, timeline: Epoch) -> Result<Self> {
        let history = self.anchored();
        history.pin_to_timeline(database, timeline).await?;
        Ok(history)
    }

    /// The same history, as if that database's log ended there.
    pub fn ending_at(&self, database: DatabaseId, timeline: Epoch, log: Position) -> Self {
        let history = self.anchored();
        history.pin_to_position(database, timeline, log);
        history
    }
}
