//! What all databases of one restore must agree on, however long it takes and whoever reads them.
//!
//! The archived cluster may be running, and moving accounts. "The latest" of a source that is read
//! late could then lack accounts that have yet to arrive in a target that was read early. So could a
//! time up to which the archive is not complete yet.

use std::collections::BTreeMap;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_store::{Epoch, Identity, Position};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::timeline::{REQUESTS_IN_FLIGHT, Timeline};
use crate::{CompletenessMark, History, Result, UnixMs};

/// Twice the time within which a working cluster marks a moment as archived.
const MARKS_TIMEOUT: Duration = Duration::from_secs(20);
const MARKS_POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RestoreBounds {
    /// Nothing beyond these is read.
    ends: BTreeMap<DatabaseId, End>,
    /// Every new timeline follows this one.
    timeline_floor: Epoch,
}

/// Where a database's archive ended at one moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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

    /// Whether the database has archived more since its end was pinned.
    pub async fn goes_on_beyond_bounds(&self, database: DatabaseId) -> Result<bool> {
        let Some(end) = self.pinned_end(database) else {
            return Ok(false);
        };
        let Some(newest) = self.anchored().newest_timeline(database).await? else {
            return Ok(false);
        };
        let last = newest.last_segment(|_| true).await?;
        Ok(newest.epoch > end.timeline || last.is_some_and(|it| it.end > end.log))
    }

    /// Gives a running cluster its usual time to archive all that it saved by `at`.
    pub async fn await_completeness(&self, at: UnixMs) -> Result<()> {
        let is_near = |now: UnixMs| now.since(at).max(at.since(now)) < MARKS_TIMEOUT;
        while is_near(UnixMs::now()) && self.last_marks().await?.values().any(|it| it.until <= at) {
            tokio::time::sleep(MARKS_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Nothing that these databases archive from now on changes what they had at `at`. Returns
    /// those whose bound has changed.
    pub async fn pin_ends(
        &self,
        databases: Vec<DatabaseId>,
        at: UnixMs,
    ) -> Result<Vec<DatabaseId>> {
        // They tell of log that the archive lacks now, and that may be put back in time.
        let (marks, tails) = (self.last_marks().await?, self.marked_tails().await?);
        let find = async |id| Result::Ok((id, self.end_for(id, marks.get(&id), at).await?));
        let mut ends = stream::iter(databases)
            .map(find)
            .buffered(REQUESTS_IN_FLIGHT);
        let mut changed = Vec::new();
        while let Some((id, mut end)) = ends.try_next().await? {
            if let Some((end, &(timeline, tail))) = end.as_mut().zip(tails.get(&id))
                && timeline == end.timeline
                && tail > end.log
            {
                end.tail = end.tail.max(Some(tail));
            }
            let pinned = &mut self.0.bounds.lock().ends;
            let before = match end {
                Some(end) => pinned.insert(id, end),
                None => pinned.remove(&id),
            };
            changed.extend((before != end).then_some(id));
        }
        Ok(changed)
    }

    /// All that any database saved before this time is archived. `None` if one has no mark.
    pub async fn all_complete_until(&self) -> Result<Option<UnixMs>> {
        let marks = self.last_marks().await?;
        let until = |id| Some(marks.get(&DatabaseId(id))?.until);
        Ok((0..self.database_count().await?).map(until).min().flatten())
    }

    async fn last_marks(&self) -> Result<BTreeMap<DatabaseId, CompletenessMark>> {
        let mut marks = self.marks_where(|_| true).await?.unwrap_or_default();
        marks.sort_by_key(|it| (it.timeline, it.end.position, it.until));
        Ok(marks.into_iter().map(|it| (it.database, it)).collect())
    }

    /// A database that has archived all up to `at` needs none.
    async fn end_for(
        &self,
        database: DatabaseId,
        mark: Option<&CompletenessMark>,
        at: UnixMs,
    ) -> Result<Option<End>> {
        if mark.is_some_and(|it| it.until > at) {
            return Ok(None);
        }
        let marked = mark.map(|it| End {
            timeline: it.timeline,
            log: it.end.position,
            tail: None,
        });
        // An added one that has archived nothing yet stays empty.
        let empty = (database.0 >= self.description().databases).then(End::default);
        Ok(self.listed_end(database).await?.max(marked).max(empty))
    }

    pub(super) async fn listed_end(&self, database: DatabaseId) -> Result<Option<End>> {
        let Some(timeline) = self.newest_timeline(database).await? else {
            return Ok(None);
        };
        Ok(Some(Self::end_of(&timeline).await?))
    }

    pub(super) async fn pin_to_timeline(&self, database: DatabaseId, epoch: Epoch) -> Result<()> {
        // No record is read, so no identity is needed.
        let end = Self::end_of(&Timeline::new(self, database, Identity([0; 16]), epoch)).await?;
        self.0.bounds.lock().ends.insert(database, end);
        Ok(())
    }

    pub(super) fn pin_to_position(&self, database: DatabaseId, timeline: Epoch, log: Position) {
        let end = End {
            timeline,
            log,
            tail: None,
        };
        self.0.bounds.lock().ends.insert(database, end);
    }

    async fn end_of(timeline: &Timeline) -> Result<End> {
        let tail = timeline.tails().await?.iter().map(|it| it.end).max();
        let in_sets = timeline.sets().await?.iter().map(|it| it.through).max();
        let in_log = timeline.last_segment(|_| true).await?.map(|it| it.end);
        let log = in_log.max(in_sets).unwrap_or_default();
        Ok(End {
            timeline: timeline.epoch,
            log,
            tail: tail.filter(|&it| it > log),
        })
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
