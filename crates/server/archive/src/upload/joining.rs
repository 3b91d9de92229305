//! Making sure that the archive is the cluster's, and has all that was uploaded.

use candor_store::Position;
use tokio::time::{Instant, sleep};

use super::archiver::{BEHIND_TIMEOUT, LOOK_EVERY};
use super::{Archiver, LiveCopy};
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

    /// A node that has started on an older copy may have nothing of its own by which to tell.
    /// One other node's last marks are enough, since the third may have started on such a copy.
    pub(super) async fn check_marks_of_others(&self) -> Result<()> {
        let archive = self.history.ownership().label().map(|it| it.id);
        let mut others = self.copy.marks_elsewhere().await;
        others.retain(|it| Some(it.1.archive) == archive);
        for &(node, saved) in &others {
            if self.history.has_marks_of(node, saved).await? {
                return Ok(());
            }
        }
        match others.is_empty() {
            true => Ok(()),
            false => Err(self.history.mismatch(Mismatch::OlderCopy)),
        }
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
}
