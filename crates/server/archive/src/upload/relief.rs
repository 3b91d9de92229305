//! Another copy that stands in must first list the archive, which is slow if the archive is. So an
//! uploader that is stuck also has the others upload its overdue log, and tells them where that begins.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;

use candor_store::{Epoch, Position};
use tokio::time::{Instant, sleep};

use super::archiver::{LOOK_EVERY, RETRY_AFTER};
use super::{Archiver, LiveCopy};
use crate::timeline::Timeline;
use crate::{Result, UnixMs};

/// After `log_every`.
const OVERDUE_AFTER: Duration = Duration::from_secs(1);
const MAX_SIGHTINGS: usize = 4096;

impl<C: LiveCopy> Archiver<C> {
    /// The timeline and the end of the archive's log, if this copy has a session.
    pub fn archived(&self) -> Option<(Epoch, Position)> {
        let state = self.state.lock();
        Some((state.timeline, state.progress.as_ref()?.end))
    }

    /// What another copy's [`Self::archived`] gave. This one may hang before it has found that out.
    pub fn note_archived(&self, (timeline, end): (Epoch, Position)) {
        let mut state = self.state.lock();
        if state.timeline == timeline {
            state.archived = state.archived.max(Some(end));
        }
    }

    pub(super) async fn seek_relief(&self, timeline: &Timeline) -> Infallible {
        // The log had not reached these positions, which the archive lacks, much before these times.
        let mut lacking = VecDeque::<(Instant, Position)>::new();
        // What the last uploader has left may be due already.
        let (now, mut failures) = (Instant::now(), 0);
        let mut looked_at = now.checked_sub(self.settings.log_every).unwrap_or(now);
        loop {
            let since = std::mem::replace(&mut looked_at, Instant::now());
            if let Ok(applied) = self.inspect(timeline, |store| store.applied().position)
                && lacking.back().is_none_or(|it| it.1 < applied)
            {
                lacking.truncate(MAX_SIGHTINGS);
                lacking.push_back((since, applied));
            }
            // Without a session, an error may mean that this log does not belong there.
            let is_stuck = match self.archived() {
                Some(archived) => {
                    self.note_archived(archived);
                    self.is_stuck()
                }
                None => self.hangs(),
            };
            let from = self.state.lock().archived;
            lacking.retain(|it| Some(it.1) > from);
            let waited = lacking.front().map(|it| it.0.elapsed());
            let is_overdue = waited >= Some(self.settings.log_every + OVERDUE_AFTER);
            let Some(from) = from.filter(|_| is_stuck && is_overdue) else {
                sleep(LOOK_EVERY).await;
                continue;
            };
            match self.copy.relief(timeline.epoch, from, failures).await {
                Some(end) if end > from => self.note_archived((timeline.epoch, end)),
                _ => {
                    failures += 1;
                    sleep(RETRY_AFTER / 2).await;
                }
            }
        }
    }

    /// Uploads one segment for another copy, which knows the archive's log to reach `from`. Returns its end.
    pub async fn relieve(&self, timeline: Epoch, from: Position) -> Result<Position> {
        let timeline = self.timeline(timeline);
        let applied = self.inspect(&timeline, |store| store.applied().position)?;
        // With a session, it has stood in by now.
        if let Ok(end) = self.with_progress(|it| it.end) {
            return Ok(end);
        }
        let uploaded = self.upload_segment(&timeline, from..applied, None, UnixMs::LATEST);
        Ok(uploaded.await?.0.end)
    }
}
