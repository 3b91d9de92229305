//! Finding what a copy of the cluster has written into the archive, and setting it aside.
//!
//! Only the database's own log can prove that a segment is foreign, and that log does not last.
//! So the cluster records the find, and it holds for as long as that segment is in the archive.

use std::collections::BTreeSet;

use candor_store::{LogPoint, Position, Store};

use super::archiver::AHEAD_TIMEOUT;
use super::{Archiver, LiveCopy};
use crate::format::SegmentName;
use crate::timeline::Timeline;
use crate::{ArchiveError, History, Result};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ForeignLog {
    /// The archive's log is the cluster's own at least up to here.
    pub after: Position,
    /// Of a segment that was proven to be foreign.
    pub end: LogPoint,
}

/// Whose log a point lies on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Origin {
    Own,
    Foreign,
    /// This copy has not got that far.
    Ahead,
    /// No copy has the log there any more.
    Unknown,
}

impl<C: LiveCopy> Archiver<C> {
    pub(super) async fn origin(&self, timeline: &Timeline, point: LogPoint) -> Result<Origin> {
        let (applied, starts, has_epoch) = self.inspect(timeline, |store| {
            let has_epoch = store.has_applied(point.last);
            (store.applied(), store.log_starts(), has_epoch)
        })?;
        let own_if = |is_own| if is_own { Origin::Own } else { Origin::Foreign };
        if point.position > applied.position {
            return Ok(Origin::Ahead);
        }
        if !has_epoch || point.position == applied.position {
            return Ok(own_if(point == applied));
        }
        let records = self.copy.read_log(timeline.epoch, point.position, 1).await;
        if let Some(next) = records.first().filter(|it| it.position() == point.position) {
            return Ok(own_if(next.follows(&point)));
        }
        let start = starts.into_iter().filter(|&it| it < point.position).max();
        Ok(
            match self
                .is_inside_a_record(timeline, start, point.position)
                .await
            {
                true => Origin::Foreign,
                false => Origin::Unknown,
            },
        )
    }

    /// Fails if archived log that ends there is foreign, or goes beyond this copy's.
    pub(super) async fn refuse_if_foreign(&self, timeline: &Timeline, end: LogPoint) -> Result<()> {
        match self.origin(timeline, end).await? {
            Origin::Own | Origin::Unknown => return Ok(()),
            Origin::Foreign => {
                let own = self
                    .copy
                    .recorded_end()
                    .await
                    .filter(|it| it.0 == timeline.epoch);
                let after = own.map_or(end.position, |it| it.1.position.min(end.position));
                self.copy
                    .record_foreign_log(ForeignLog { after, end })
                    .await;
            }
            Origin::Ahead => {}
        }
        Err(ArchiveError::Diverged(self.database))
    }

    /// Unless it has left the archive.
    async fn recorded_foreign_log(&self, timeline: &Timeline) -> Result<Option<ForeignLog>> {
        let Some(log) = self.copy.foreign_log().await else {
            return Ok(None);
        };
        let at = log.end.position;
        for name in timeline.segments_between(at, at).await? {
            if name.end == at && timeline.end_of(name).await? == Some(log.end) {
                return Ok(Some(log));
            }
        }
        Ok(None)
    }

    /// Each upload is checked to follow the one before. So a segment of another log shows at the
    /// end, or as one that no other continues, or that two continue.
    pub(super) async fn refuse_foreign_log(&self, timeline: &Timeline) -> Result<()> {
        if let Some(log) = self.recorded_foreign_log(timeline).await? {
            // The coordinator may have been away the first time.
            self.copy.record_foreign_log(log).await;
            return Err(ArchiveError::Diverged(self.database));
        }
        let (log_start, applied) =
            self.inspect(timeline, |it| (it.log_start(), it.applied().position))?;
        let segments = timeline.segments_from(log_start).await?;
        // If the last is ahead, only an earlier one can be proven foreign.
        let last_reached = segments.iter().rfind(|it| it.end <= applied);
        let mut suspects =
            BTreeSet::from_iter(segments.last().into_iter().chain(last_reached).copied());
        let mut furthest = None::<SegmentName>;
        for &name in &segments {
            if let Some(before) = furthest.filter(|it| it.end != name.start) {
                suspects.extend([before, name]);
            }
            furthest = furthest.filter(|it| it.end > name.end).or(Some(name));
        }
        for name in suspects {
            if let Some(end) = timeline.end_of(name).await? {
                // Another copy that uploads may be a little ahead.
                let wait = self.catches_up(timeline, end.position);
                _ = tokio::time::timeout(AHEAD_TIMEOUT, wait).await;
                self.refuse_if_foreign(timeline, end).await?;
            }
        }
        Ok(())
    }

    /// In the order in which to remove them: an attempt that breaks off leaves the rest recognisable.
    async fn foreign_segments(
        &self,
        timeline: &Timeline,
        listed: Vec<SegmentName>,
        recorded: Option<ForeignLog>,
        judged_from: Position,
    ) -> Result<Vec<SegmentName>> {
        let mut judged = Vec::new();
        for name in listed.into_iter().rev() {
            let origin = match timeline.end_of(name).await? {
                Some(end) if recorded.is_some_and(|it| it.end == end) => Origin::Foreign,
                Some(end) => self.origin(timeline, end).await?,
                None => Origin::Unknown,
            };
            if name.end < judged_from && matches!(origin, Origin::Own | Origin::Unknown) {
                break;
            }
            judged.push((name, origin));
        }
        let (mut foreign, mut ends) = (Vec::new(), BTreeSet::new());
        for (name, origin) in judged.into_iter().rev() {
            let is_within = |it: ForeignLog| it.after < name.end && name.end < it.end.position;
            let is_foreign = match origin {
                Origin::Own => false,
                Origin::Foreign | Origin::Ahead => true,
                Origin::Unknown => ends.contains(&name.start) || recorded.is_some_and(is_within),
            };
            if is_foreign {
                ends.insert(name.end);
                foreign.push(name);
            }
        }
        foreign.reverse();
        foreign.sort_by_key(|name| recorded.is_some_and(|it| it.end.position == name.end));
        Ok(foreign)
    }

    /// Moves what another cluster has written for this database into `set-aside/`, so that
    /// uploading can go on. This copy must have applied `through`, which an active has just named.
    pub async fn set_foreign_objects_aside(&self, through: Position) -> Result<u64> {
        let timeline = self.timeline(self.look().ok_or(ArchiveError::NotUploading)?);
        self.history.check_label().await?;
        let recorded = self.recorded_foreign_log(&timeline).await?;
        let starts = self.inspect(&timeline, Store::log_starts)?.into_iter();
        let judged_from = (starts.chain(recorded.map(|it| it.after)).min()).unwrap_or_default();
        let sets = timeline.sets().await?;
        let from = sets
            .last()
            .map_or(judged_from, |it| it.from.min(judged_from));
        let listed = timeline.segments_from(from).await?;
        if !self.catches_up(&timeline, through).await? {
            return Err(ArchiveError::NotUploading);
        }
        let applied = self.inspect(&timeline, |store| store.applied().position)?;
        let foreign = self
            .foreign_segments(&timeline, listed, recorded, judged_from)
            .await?;
        let fork = foreign
            .iter()
            .map(|it| it.start)
            .fold(applied, Position::min);
        // Sets go first, so that a second run still finds the fork.
        let sets = sets.into_iter().filter(|set| set.through > fork);
        let mut objects = Vec::from_iter(sets.map(|it| timeline.set_object(it)));
        objects.extend(foreign.into_iter().map(|it| timeline.segment_object(it)));
        let mut count = self.history.set_aside(&objects).await?;
        for epoch in self.history.timelines(self.database).await? {
            if epoch > timeline.epoch {
                count += self
                    .history
                    .set_folder_aside(&self.timeline(epoch).prefix)
                    .await?;
            }
        }
        self.state.lock().is_outdated = true;
        Ok(count)
    }
}

impl Timeline {
    /// `None` if the segment is damaged.
    async fn end_of(&self, name: SegmentName) -> Result<Option<LogPoint>> {
        Ok(self.usable(self.trailer(name).await)?.map(|it| it.end))
    }
}

impl History {
    /// For databases that a copy of the cluster has added. Returns how many objects they had.
    pub async fn set_databases_aside(&self, numbers: std::ops::Range<u32>) -> Result<u64> {
        let (name, mut count) = (self.description().name(), 0);
        for number in numbers {
            count += self.set_folder_aside(&format!("{name}/db{number}")).await?;
        }
        Ok(count)
    }

    async fn set_folder_aside(&self, prefix: &str) -> Result<u64> {
        let count = self
            .set_aside(&self.bucket().list_all(prefix).await?)
            .await?;
        self.bucket().tidy_all(prefix).await;
        Ok(count)
    }

    async fn set_aside(&self, objects: &[String]) -> Result<u64> {
        let (label, history) = (self.check_label().await?, self.description().name());
        for object in objects {
            let within = object.strip_prefix(&history).unwrap_or(object);
            let aside = format!("{history}/set-aside/{:016x}{within}", label.id);
            self.bucket().rename(object, &aside).await?;
        }
        Ok(objects.len() as u64)
    }
}
