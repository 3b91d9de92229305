//! Making sure that the archive's log is this database's, and all that was uploaded.

use std::collections::BTreeSet;

use candor_store::{LogPoint, Position};
use tokio::time::{Instant, sleep};

use super::archiver::{BEHIND_TIMEOUT, LOOK_EVERY};
use super::{Archiver, LiveCopy};
use crate::format::SegmentName;
use crate::timeline::Timeline;
use crate::{ArchiveError, Mismatch, Result};

impl<C: LiveCopy> Archiver<C> {
    pub(crate) async fn join(&self, timeline: &Timeline) -> Result<()> {
        self.history.join().await?;
        // Every restore would take a later timeline, and none of what is added to this one.
        if self.history.timelines(self.database).await?.first() > Some(&timeline.epoch) {
            return Err(ArchiveError::Diverged(self.database));
        }
        self.check_recorded_end().await
    }

    /// Fails if the archive ends before the point that the cluster has recorded, or differs there.
    /// One whose own marks go that far is no older copy. It has lost objects, which are replaced.
    pub async fn check_recorded_end(&self) -> Result<()> {
        let Some((epoch, end)) = self.copy.recorded_end().await else {
            return Ok(());
        };
        let timeline = self.timeline(epoch);
        let segments = timeline
            .segments_between(end.position, end.position)
            .await?;
        for &name in segments.iter().filter(|it| it.end == end.position) {
            let trailer = timeline.usable(timeline.trailer(name).await)?;
            if trailer.is_some_and(|it| it.end != end) {
                return Err(ArchiveError::Diverged(self.database));
            }
        }
        if !segments.is_empty() {
            return Ok(());
        }
        let mut marks = self
            .history
            .marks(self.database)
            .await?
            .into_iter()
            .flatten();
        let sets = timeline.sets().await?;
        let is_reached = marks.any(|it| (it.timeline, it.end.position) >= (epoch, end.position))
            || sets.iter().any(|it| it.through >= end.position);
        match is_reached {
            true => Ok(()),
            false => Err(self.history.mismatch(Mismatch::OlderCopy)),
        }
    }

    /// Waits for this copy to have applied the log up to there. False if it never does.
    pub(super) async fn catches_up(&self, timeline: &Timeline, to: Position) -> Result<bool> {
        let began = Instant::now();
        while self.inspect(timeline, |store| store.applied().position)? < to {
            if began.elapsed() > BEHIND_TIMEOUT {
                return Ok(false);
            }
            sleep(LOOK_EVERY).await;
        }
        Ok(true)
    }

    /// Whether the point is proven to lie on another log than this copy's.
    pub(super) async fn is_foreign(&self, timeline: &Timeline, point: LogPoint) -> Result<bool> {
        let (applied, log_start, has_epoch) = self.inspect(timeline, |store| {
            let has_epoch = store.has_applied(point.last);
            (store.applied(), store.log_start(), has_epoch)
        })?;
        if !has_epoch || point.position >= applied.position {
            return Ok(point != applied);
        }
        if point.position < log_start {
            return Ok(false);
        }
        let records = self.copy.read_log(timeline.epoch, point.position, 1).await;
        Ok(match records.first() {
            Some(next) if next.position() == point.position => !next.follows(&point),
            _ => (self.is_inside_a_record(timeline, log_start, point.position)).await,
        })
    }

    /// Each upload is checked to follow the one before. So a segment of another log shows at the
    /// end, or as one that no other continues, or that two continue.
    pub(super) async fn refuse_foreign_log(&self, timeline: &Timeline) -> Result<()> {
        let log_start = self.inspect(timeline, |store| store.log_start())?;
        let segments = timeline.segments_from(log_start).await?;
        let mut suspects = BTreeSet::from_iter(segments.last().copied());
        let mut furthest = None::<SegmentName>;
        for &name in &segments {
            if let Some(before) = furthest.filter(|it| it.end != name.start) {
                suspects.extend([before, name]);
            }
            furthest = furthest.filter(|it| it.end > name.end).or(Some(name));
        }
        for name in suspects {
            if let Some(trailer) = timeline.usable(timeline.trailer(name).await)? {
                let applied = self.inspect(timeline, |store| store.applied().position)?;
                // Another copy that uploads may be a little ahead.
                if trailer.end.position > applied {
                    let wait = self.catches_up(timeline, trailer.end.position);
                    _ = tokio::time::timeout(super::archiver::AHEAD_TIMEOUT, wait).await;
                }
                if self.is_foreign(timeline, trailer.end).await? {
                    return Err(ArchiveError::Diverged(self.database));
                }
            }
        }
        Ok(())
    }

    /// Moves what another cluster has written for this database into `set-aside/`, so that
    /// uploading can go on. This copy must have applied `through`, which an active has just named.
    pub async fn set_foreign_objects_aside(&self, through: Position) -> Result<u64> {
        let timeline = self.timeline(self.look().ok_or(ArchiveError::NotUploading)?);
        let label = self.history.check_label().await?;
        let log_start = self.inspect(&timeline, |store| store.log_start())?;
        let sets = timeline.sets().await?;
        let from = sets.last().map_or(log_start, |it| it.from.min(log_start));
        let segments = timeline.segments_from(from).await?;
        if !self.catches_up(&timeline, through).await? {
            return Err(ArchiveError::NotUploading);
        }
        let mut fork = self.inspect(&timeline, |store| store.applied().position)?;
        let mut foreign = Vec::new();
        for name in segments.into_iter().rev() {
            if let Some(trailer) = timeline.usable(timeline.trailer(name).await)?
                && self.is_foreign(&timeline, trailer.end).await?
            {
                fork = fork.min(name.start);
                foreign.push(timeline.segment_object(name));
            } else if name.end < log_start {
                break;
            }
        }
        // Sets go first, so that a second run still finds the fork.
        let sets = sets.into_iter().filter(|set| set.through > fork);
        let mut objects = Vec::from_iter(sets.map(|it| timeline.set_object(it)).chain(foreign));
        let mut later = self.history.timelines(self.database).await?;
        later.retain(|&it| it > timeline.epoch);
        let bucket = self.history.bucket();
        for &epoch in &later {
            objects.extend(bucket.list_all(&self.timeline(epoch).prefix).await?);
        }
        let history = self.history.description().name();
        for object in &objects {
            let within = object.strip_prefix(&history).unwrap_or(object);
            let aside = format!("{history}/set-aside/{:016x}{within}", label.id);
            bucket.rename(object, &aside).await?;
        }
        for epoch in later {
            bucket.tidy_all(&self.timeline(epoch).prefix).await;
        }
        self.state.lock().is_outdated = true;
        Ok(objects.len() as u64)
    }
}
