//! Which of two histories served: a cluster's, or that of a restore which archives beside it.
//!
//! Only changes count, since a dead cluster that gets power again holds elections. If both have changes
//! of their own, the operator must choose: a log does not tell mail from a database's own upkeep.
//! A time counts only if the cluster's clock and the archive's say the same.

use candor_disk::DatabaseId;
use candor_store::{Epoch, Identity, Position, Record};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::rules::Chain;
use crate::timeline::{REQUESTS_IN_FLIGHT, Timeline};
use crate::{History, Result, UnixMs};

/// When something was archived, by both clocks.
#[derive(Clone, Copy, Default)]
pub(crate) struct When {
    pub stated: UnixMs,
    pub written: UnixMs,
}

pub(crate) enum Served {
    Older,
    Later,
    Unknown,
}

/// Of one database, or of all together.
#[derive(Default)]
struct Evidence {
    /// The later one did not restore it.
    is_left_out: bool,
    /// Each has changes that the other lacks.
    older_has_more: bool,
    later_has_more: bool,
    older_last: When,
    later_last: When,
}

impl When {
    /// The archive's clock may show whole seconds only.
    fn is_after(self, other: Self) -> bool {
        self.stated > other.stated && self.written >= other.written
    }

    fn max(self, other: Self) -> Self {
        Self {
            stated: self.stated.max(other.stated),
            written: self.written.max(other.written),
        }
    }
}

impl Evidence {
    fn and(self, other: Self) -> Self {
        Self {
            is_left_out: self.is_left_out || other.is_left_out,
            older_has_more: self.older_has_more || other.older_has_more,
            later_has_more: self.later_has_more || other.later_has_more,
            older_last: self.older_last.max(other.older_last),
            later_last: self.later_last.max(other.later_last),
        }
    }

    fn verdict(&self, began: When) -> Served {
        let has_outlived = self.older_last.is_after(self.later_last.max(began));
        match (self.is_left_out, self.later_has_more) {
            (true, false) => Served::Older,
            (false, _) if !self.older_has_more => Served::Later,
            (_, false) if has_outlived => Served::Older,
            _ => Served::Unknown,
        }
    }
}

impl History {
    pub(crate) async fn compare_with(&self, later: &Self, began: When) -> Result<Served> {
        let count = self
            .database_count()
            .await?
            .max(later.database_count().await?);
        let databases = stream::iter((0..count).map(DatabaseId));
        let evidence = databases.map(|it| self.evidence(later, it));
        let add = async |all: Evidence, one| Ok(all.and(one));
        let all = (evidence.buffered(REQUESTS_IN_FLIGHT)).try_fold(Evidence::default(), add);
        let all = all.await?;
        Ok(match all.verdict(began) {
            // A quiet cluster may have been in service all along.
            Served::Later if all.later_has_more && self.saw_begin(later).await? => Served::Unknown,
            verdict => verdict,
        })
    }

    /// No record is read, so no identity is needed.
    pub(crate) async fn newest_timeline(&self, database: DatabaseId) -> Result<Option<Timeline>> {
        let epoch = self.timelines(database).await?.into_iter().next();
        Ok(epoch.map(|it| Timeline::new(self, database, Identity([0; 16]), it)))
    }

    async fn evidence(&self, later: &Self, database: DatabaseId) -> Result<Evidence> {
        // What is missing may have had changes.
        let older_lacks_log = self.lacks_marked_log(database).await?;
        let later_lacks_log = later.lacks_marked_log(database).await?;
        let older = self.newest_timeline(database).await?;
        let later = later.newest_timeline(database).await?;
        let fork = match (&older, &later) {
            (Some(older), Some(later)) => later.fork_from(older.epoch).await?,
            _ => None,
        };
        let mut evidence = Evidence {
            is_left_out: fork == Some(Position::START)
                || later.as_ref().is_none_or(|it| it.epoch == Epoch(0)),
            ..Evidence::default()
        };
        // A restore to a time before a database was added has left nothing out.
        evidence.is_left_out &= database.0 < self.description().databases;
        if let Some(older) = older {
            evidence.older_has_more = older.may_have_changes_from(fork).await?;
            evidence.older_last = older.last_changed().await?;
        }
        if let Some(later) = later {
            let opened = fork.map(|it| it + Record::EMPTY_BYTES);
            evidence.later_has_more = later.may_have_changes_from(opened).await?;
            evidence.later_last = later.last_changed().await?;
        }
        evidence.older_has_more |= older_lacks_log;
        evidence.later_has_more |= later_lacks_log;
        Ok(evidence)
    }

    async fn lacks_marked_log(&self, database: DatabaseId) -> Result<bool> {
        let marks = self.marks(database).await?.into_iter().flatten();
        let marked = marks.map(|it| (it.timeline, it.end.position)).max();
        Ok(marked
            > self
                .listed_end(database)
                .await?
                .map(|it| (it.timeline, it.log)))
    }
}

impl Timeline {
    /// Where this log left that timeline, if it did, and a page set says so.
    pub(super) async fn fork_from(&self, timeline: Epoch) -> Result<Option<Position>> {
        let Some(set) = self.sets().await?.pop() else {
            return Ok(None);
        };
        let manifest = self.usable(self.manifest(set).await)?;
        let (mut parent, mut current) = (Epoch(0), Epoch(0));
        for opening in manifest.into_iter().flat_map(|it| it.epochs) {
            if opening.epoch.starts_timeline(parent) {
                let is_left_empty = opening.position == Position::START && opening.epoch > timeline;
                if current == timeline || is_left_empty {
                    return Ok(Some(opening.position));
                }
                current = opening.epoch;
            }
            parent = opening.epoch;
        }
        Ok(None)
    }

    async fn may_have_changes_from(&self, from: Option<Position>) -> Result<bool> {
        let last = self.last_change().await?;
        let Some(from) = from.filter(|&from| last.is_none_or(|it| it.end <= from)) else {
            return Ok(true);
        };
        let chain = Chain::new(&self.segments_from(from).await?, from);
        let has_gap = self.sets().await?.iter().any(|set| set.through > chain.end);
        Ok(has_gap || chain.resumes_at.is_some())
    }

    /// Without such a segment, the newest page set bounds it.
    pub(super) async fn last_changed(&self) -> Result<When> {
        let (stated, object) = match (self.last_change().await?, self.sets().await?.pop()) {
            (Some(last), Some(set)) if self.has_log_between(last.end, set.through).await? => {
                (last.time, self.segment_object(last))
            }
            (_, Some(set)) => (set.time, self.set_object(set)),
            (Some(last), None) => (last.time, self.segment_object(last)),
            (None, None) => return Ok(When::default()),
        };
        let written = self.bucket().written_at(&object).await?;
        Ok(When { stated, written })
    }

    async fn has_log_between(&self, from: Position, to: Position) -> Result<bool> {
        Ok(Chain::new(&self.segments_between(from, to).await?, from).end >= to)
    }
}
