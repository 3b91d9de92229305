//! Finding out whether the archive has what was uploaded, and waiting until it does.

use std::convert::Infallible;
use std::time::Duration;

use candor_store::Lsn;
use tokio::time::{Instant, sleep};

use super::archiver::Task;
use super::{Archiver, LiveCopy};
use crate::rules::Progress;
use crate::timeline::Timeline;
use crate::{ArchiveError, Result};

const FLUSH_POLL: Duration = Duration::from_millis(20);
/// A flush fails once the uploader has had a problem for this long.
const FLUSH_PROBLEM_TIMEOUT: Duration = Duration::from_secs(5);
/// After this many in a row, uploading again is no cure.
const MAX_LOSSES: u32 = 4;
const CONFIRM_AGAIN_AFTER: Duration = Duration::from_secs(10);
const KEEPS_LOSING: &str = "the archive keeps losing what is uploaded, or cannot serve it. The node's log names the objects";

impl<C: LiveCopy> Archiver<C> {
    /// Has a new session start if the archive has lost something. Returns whether it is whole.
    pub(super) async fn confirm(&self, timeline: &Timeline) -> Result<bool> {
        let believed = self.with_progress(|it| (it.end, it.restorable()))?;
        let checked = async {
            self.join(timeline).await?;
            self.refuse_foreign_log(timeline).await
        };
        let checked = checked.await;
        if let Err(ArchiveError::Diverged(_) | ArchiveError::NotOurs { .. }) = checked {
            // The next session meets the same, so uploading stops and the status tells.
            self.note(Task::Log, &checked);
            self.state.lock().is_outdated = true;
        }
        checked?;
        let (mut found, _) = self.survey(timeline).await?;
        found.sets_checked(&timeline.spoilt_among(&found.unchecked_sets()).await?);
        let is_whole = found.end >= believed.0 && found.restorable() >= believed.1;
        if is_whole {
            self.state.lock().losses = 0;
            self.note(Task::Confirming, &Ok(()));
        } else {
            self.note_loss();
        }
        Ok(is_whole)
    }

    /// So that the status tells when the archive has stopped losing uploads.
    pub(super) async fn keep_confirming(&self, timeline: &Timeline) -> Infallible {
        loop {
            sleep(CONFIRM_AGAIN_AFTER).await;
            if self.state.lock().losses >= MAX_LOSSES
                && let Err(error) = self.confirm(timeline).await
            {
                self.note(Task::Confirming, &Err::<(), _>(error));
            }
        }
    }

    fn note_loss(&self) {
        tracing::warn!(
            "database {}: objects have gone from the archive. They are being replaced",
            self.database
        );
        let losses = {
            let mut state = self.state.lock();
            // Several flushes may find the same one.
            state.losses += u32::from(!std::mem::replace(&mut state.is_outdated, true));
            state.losses
        };
        if losses >= MAX_LOSSES {
            let error = ArchiveError::Stalled(KEEPS_LOSING.to_owned());
            self.note(Task::Confirming, &Err::<(), _>(error));
        }
    }

    /// Returns once the archive alone could restore the log that an active had applied up to
    /// `through`, in that epoch.
    pub async fn flush(&self, through: Lsn) -> Result<()> {
        let (mut well_at, mut has_asked_for_set) = (Instant::now(), false);
        loop {
            let timeline = self.timeline(self.look().ok_or(ArchiveError::NotUploading)?);
            let epoch = self.inspect(&timeline, |store| store.applied().last.epoch)?;
            let is_there = {
                let mut state = self.state.lock();
                state.wait_for(through.position);
                state.is_flush_waiting = true;
                let progress = state.progress.clone().filter(|_| !state.is_outdated);
                if progress.as_ref().is_some_and(Progress::lacks_pages) && !has_asked_for_set {
                    has_asked_for_set = true;
                    state.wanted_set.get_or_insert_default();
                }
                let is_trying =
                    state.wanted_set.is_some() && state.problems.iter().all(Option::is_none);
                match state.problem().filter(|_| !is_trying) {
                    Some(problem) if well_at.elapsed() > FLUSH_PROBLEM_TIMEOUT => {
                        return Err(ArchiveError::Stalled(problem));
                    }
                    Some(_) => {}
                    None => well_at = Instant::now(),
                }
                progress.and_then(|it| it.restorable()) >= Some(through.position)
            };
            if is_there && epoch >= through.epoch && self.confirm(&timeline).await? {
                return Ok(());
            }
            sleep(FLUSH_POLL).await;
        }
    }
}
