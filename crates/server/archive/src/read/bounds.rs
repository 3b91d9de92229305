//! What all databases of one restore must agree on, however long it takes and whoever reads them.
//!
//! The archived cluster may be running, and moving accounts. "The latest" of a source that is read
//! late could then lack accounts that have yet to arrive in a target that was read early.

use std::collections::BTreeMap;

use candor_disk::DatabaseId;
use candor_store::{Epoch, Position};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::timeline::REQUESTS_IN_FLIGHT;
use crate::{History, Result};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RestoreBounds {
    /// Nothing beyond these is read.
    ends: BTreeMap<DatabaseId, End>,
    /// Every new timeline follows this one.
    timeline_floor: Epoch,
}

/// Where a database's archive ended at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct End {
    pub timeline: Epoch,
    pub log: Position,
    /// Of the log in doubt, if there was any beyond the rest.
    pub tail: Option<Position>,
}

impl RestoreBounds {
    /// A restore takes that log, but a snapshot does not show it.
    pub fn has_log_in_doubt(&self) -> bool {
        self.ends.values().any(|it| it.tail.is_some())
    }
}

impl History {
    pub fn bounds(&self) -> RestoreBounds {
        self.0.bounds.lock().clone()
    }

    pub fn set_bounds(&self, bounds: RestoreBounds) {
        *self.0.bounds.lock() = bounds;
    }

    pub(super) fn pinned_end(&self, database: DatabaseId) -> Option<End> {
        self.0.bounds.lock().ends.get(&database).copied()
    }

    /// What these databases have archived by now is "the latest" from now on. Returns those for
    /// which that is a change.
    pub async fn pin_ends(&self, databases: Vec<DatabaseId>) -> Result<Vec<DatabaseId>> {
        // They tell of log that the archive lacks now, and that may be put back in time.
        let marks = self.marks_where(|_| true).await?.unwrap_or_default();
        let mut marked = BTreeMap::<_, Option<End>>::new();
        for mark in marks {
            let (timeline, log, tail) = (mark.timeline, mark.end.position, None);
            let end = marked.entry(mark.database).or_default();
            *end = Some(End {
                timeline,
                log,
                tail,
            })
            .max(*end);
        }
        let list = async |id| Result::Ok((id, self.listed_end(id).await?));
        let mut ends = stream::iter(databases)
            .map(list)
            .buffered(REQUESTS_IN_FLIGHT);
        let mut changed = Vec::new();
        while let Some((id, listed)) = ends.try_next().await? {
            if let Some(end) = listed.max(marked.remove(&id).flatten())
                && self.0.bounds.lock().ends.insert(id, end) != Some(end)
            {
                changed.push(id);
            }
        }
        Ok(changed)
    }

    async fn listed_end(&self, database: DatabaseId) -> Result<Option<End>> {
        let Some(timeline) = self.newest_timeline(database).await? else {
            return Ok(None);
        };
        let tail = timeline.tails().await?.iter().map(|it| it.end).max();
        let in_sets = timeline.sets().await?.iter().map(|it| it.through).max();
        let in_log = timeline.last_segment(|_| true).await?.map(|it| it.end);
        let log = in_log.max(in_sets).unwrap_or_default();
        Ok(Some(End {
            timeline: timeline.epoch,
            log,
            tail: tail.filter(|&it| it > log),
        }))
    }

    /// Where accounts have moved, any database's timeline may have raised their UIDVALIDITYs.
    pub async fn pin_timeline_floor(&self) -> Result<()> {
        let count = self.most_databases().await?;
        if count > self.description().databases {
            let last = stream::iter(0..count).map(|id| self.last_timeline(DatabaseId(id)));
            let last: Vec<_> = last.buffered(REQUESTS_IN_FLIGHT).try_collect().await?;
            self.0.bounds.lock().timeline_floor = last.into_iter().max().unwrap_or_default();
        }
        Ok(())
    }

    /// The timeline that a restore of the database has to follow.
    pub(super) async fn timeline_floor(&self, database: DatabaseId) -> Result<Epoch> {
        let own = self.last_timeline(database).await?;
        Ok(own.max(self.0.bounds.lock().timeline_floor))
    }
}
