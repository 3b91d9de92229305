//! When to prune and scrub, and replacing what is damaged.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use candor_store::{Lsn, Position};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use super::archiver::{LOOK_EVERY, State, Task};
use super::future_times::Reach;
use super::{Archiver, LiveCopy, Pace};
use crate::error::damage;
use crate::format::{SetKind, note};
use crate::read::Defects;
use crate::timeline::Timeline;
use crate::{ArchiveError, Audit, Flaw, History, Result, UnixMs};

const CONFIRM_EVERY: Duration = Duration::from_secs(3600);
/// A round that is overdue still waits this long in a new session, so that it adds no load to a failover.
/// Only an overdue pruning does not.
const MIN_UPKEEP_DELAY: Duration = Duration::from_secs(300);
const PRUNE_EVERY: Duration = Duration::from_secs(24 * 3600);
const RETRY_OVERDUE_PRUNING_AFTER: Duration = Duration::from_secs(5);
/// For a session to begin, or for a page set to get past a problem.
const VERIFY_STALL_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Verification {
    pub found: Audit,
    /// After what could be was replaced from the copies.
    pub is_latest_whole: bool,
}

impl<C: LiveCopy> Archiver<C> {
    pub(super) async fn keep_up(&self, timeline: &Timeline) -> Result<Infallible> {
        let (cutoffs, pruned) = watch::channel(UnixMs(0));
        tokio::select! {
            never = self.do_rounds(timeline, &cutoffs) => Ok(never),
            never = self.keep_blanking(pruned) => Ok(never),
        }
    }

    async fn do_rounds(&self, timeline: &Timeline, cutoffs: &watch::Sender<UnixMs>) -> Infallible {
        // Turns come by the calendar, and at another moment for each database.
        let spread = u64::from(self.database.0).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 24;
        let turn_at = |time: UnixMs, every: Duration| {
            time.0.saturating_add(spread) / (every.as_millis() as u64).max(1)
        };
        let (turn, mut pruned) = (|every| turn_at(UnixMs::now(), every), None);
        // The next round reports any problem.
        _ = self.correct_future_times(timeline, Reach::Recent).await;
        let mut round_at = self.next_round();
        while Instant::now() < round_at {
            match self.prune_if_overdue(timeline, cutoffs).await {
                Ok(true) => break,
                Ok(false) | Err(_) => sleep(RETRY_OVERDUE_PRUNING_AFTER).await,
            }
        }
        loop {
            sleep_until(round_at).await;
            let round = async {
                // First, since an archive that is full is never found to be whole.
                if pruned != Some(turn(PRUNE_EVERY)) && self.try_pruning(timeline, cutoffs).await? {
                    pruned = Some(turn(PRUNE_EVERY));
                }
                self.correct_future_times(timeline, Reach::Recent).await?;
                if !self.confirm(timeline).await? {
                    return Ok(());
                }
                let every = self.settings.scrub_every;
                if (timeline.time_in(&timeline.scrub_note()).await?)
                    .is_some_and(|it| turn_at(it, every) != turn(every))
                {
                    self.scrub(timeline).await?;
                    self.history.note_time_in(&timeline.scrub_note()).await?;
                }
                Ok(())
            };
            self.note(Task::Upkeep, &round.await);
            *self.last_upkeep.lock() = Some(Instant::now());
            round_at = self.next_round();
        }
    }

    fn next_round(&self) -> Instant {
        // A process's first round is overdue, or one that restarts often would make none.
        let waited = (self.last_upkeep.lock()).map_or(CONFIRM_EVERY, |it| it.elapsed());
        Instant::now() + CONFIRM_EVERY.saturating_sub(waited).max(MIN_UPKEEP_DELAY)
    }

    /// Deleted mail must leave the archive even if no session lasts until its first round.
    /// Returns false if it has to be tried again.
    async fn prune_if_overdue(
        &self,
        timeline: &Timeline,
        cutoffs: &watch::Sender<UnixMs>,
    ) -> Result<bool> {
        let last = timeline.time_in(&self.pruning_note()).await?;
        // A time far ahead is from a wrong clock, and proves nothing.
        let age = last.map(|it| Duration::from_millis(it.0.abs_diff(UnixMs::now().0)));
        Ok(age < Some(PRUNE_EVERY) || self.try_pruning(timeline, cutoffs).await?)
    }

    /// Returns false if no two nodes agree on the time.
    async fn try_pruning(
        &self,
        timeline: &Timeline,
        cutoffs: &watch::Sender<UnixMs>,
    ) -> Result<bool> {
        self.join(timeline).await?;
        let Some(agreed) = self.copy.rough_time() else {
            return Ok(false);
        };
        let cutoff = self.prune(timeline, agreed).await?;
        self.correct_future_times(timeline, Reach::All).await?;
        cutoffs.send_replace(cutoff);
        Ok(true)
    }

    /// Holds the time at which a pruning last finished, together with the blanking that follows it.
    pub(super) fn pruning_note(&self) -> String {
        let history = self.history.description().name();
        format!("{history}/pruned/{}", self.database)
    }

    /// No clock that is far ahead may empty the archive. So it goes by the time that two nodes have
    /// `agreed` on, or by the archive's own if that is earlier. Returns the cutoff.
    async fn prune(&self, timeline: &Timeline, agreed: UnixMs) -> Result<UnixMs> {
        let (bucket, mut newest) = (timeline.bucket(), format!("{}/clock", timeline.prefix));
        // A full archive takes no probe, and must still be pruned.
        if let Err(error) = bucket.write(&newest, Bytes::from_static(b"\n")).await {
            newest = timeline.set_object(timeline.sets().await?.pop().ok_or(error)?);
        }
        let now = bucket.written_at(&newest).await?.min(agreed);
        let cutoff = now.minus(self.settings.keep);
        timeline.prune(cutoff).await?;
        bucket.remove_leftovers(&timeline.prefix, cutoff).await?;
        Ok(cutoff)
    }

    /// Reads back all that the archive has of the database, and replaces what it can.
    pub async fn verify(&self) -> Result<Verification> {
        let timeline = self.timeline(self.look().ok_or(ArchiveError::NotUploading)?);
        // The first page set may be under way.
        self.wait_until(|state| {
            state
                .progress
                .as_ref()
                .is_some_and(|it| it.last_set.is_some())
        })
        .await?;
        let found = self.scrub(&timeline).await?;
        let mut is_latest_whole = found.is_latest_whole;
        if found.damaged_objects > 0 || !is_latest_whole {
            let mended = async {
                self.wait_until(|state| state.wanted_set.is_none()).await?;
                let applied = self.inspect(&timeline, |store| store.applied())?;
                let (epoch, position) = (applied.last.epoch, applied.position);
                self.flush(Lsn { epoch, position }).await?;
                self.with_progress(|it| it.last_set.map(|set| set.kind))
            };
            is_latest_whole = mended.await.ok().flatten() == Some(SetKind::Whole);
        }
        // No upload replaces a tail.
        let log_end = self.state.lock().log_end;
        if let Some(end) = log_end {
            is_latest_whole &= timeline.tail_after(end, None).await?.1.is_none();
        }
        Ok(Verification {
            found,
            is_latest_whole,
        })
    }

    async fn wait_until(&self, is_done: impl Fn(&State) -> bool) -> Result<()> {
        let mut stalled = Duration::ZERO;
        while !is_done(&self.state.lock()) {
            match self.status().ok_or(ArchiveError::NotUploading)?.problem {
                Some(it) if stalled > VERIFY_STALL_TIMEOUT => {
                    return Err(ArchiveError::Stalled(it));
                }
                Some(_) => stalled += LOOK_EVERY,
                None => stalled = Duration::ZERO,
            }
            sleep(LOOK_EVERY).await;
        }
        Ok(())
    }

    async fn scrub(&self, timeline: &Timeline) -> Result<Audit> {
        let mut audit = Audit::default();
        for description in self.history.join().await? {
            audit.note(description);
        }
        let turn = self.history.0.scrubs.acquire().await;
        let (log_end, last_set) = self.with_progress(|it| (it.end, it.last_set))?;
        let mut pace = Pace::new(self.settings.bytes_a_second);
        // An unmount in the middle must not brand sound packs as damaged.
        let history = self.history.anchored();
        let audited = |epoch| Timeline::new(&history, self.database, self.identity, epoch);
        for epoch in history.timelines(self.database).await? {
            if epoch < timeline.epoch {
                (audited(epoch).audit(&mut audit, Position(0), &mut pace)).await?;
            }
        }
        let defects = audited(timeline.epoch)
            .audit(&mut audit, log_end, &mut pace)
            .await?;
        drop(turn);
        let listed = timeline.sets().await?;
        if let Some(set) = last_set.filter(|set| !listed.is_empty() && !listed.contains(set)) {
            audit.note(Flaw::Missing.of(&timeline.set_object(set)));
            audit.is_latest_whole = false;
        }
        audit.damaged.iter().for_each(|it| self.history.report(it));
        // In the archive, so that the next uploader knows, and every later set avoids them.
        for &pack in &defects.packs {
            let note = timeline.damage_note(pack);
            timeline
                .bucket()
                .write(&note, Bytes::from_static(b"\n"))
                .await?;
        }
        self.replace_log(timeline, &defects).await?;
        let mut state = self.state.lock();
        state.damaged_objects = audit.damaged_objects;
        if !audit.is_latest_whole {
            let avoided = state.wanted_set.get_or_insert_default();
            avoided.extend(defects.packs);
        }
        Ok(audit)
    }

    /// As far as the rings still have it.
    async fn replace_log(&self, timeline: &Timeline, defects: &Defects) -> Result<()> {
        let gaps = defects.gaps.iter().map(|&(from, to)| (from, to, None));
        let segments = defects
            .segments
            .iter()
            .map(|&it| (it.start, it.end, Some(it)));
        for (mut from, to, mut damaged) in Vec::from_iter(gaps.chain(segments)) {
            let latest = damaged.map_or(UnixMs::LATEST, |it| it.time);
            while from < to {
                match self.upload_segment(timeline, from..to, None, latest).await {
                    Ok((name, _)) => (from, damaged) = (name.end, damaged.filter(|it| *it != name)),
                    Err(ArchiveError::LogUnreadable(..)) => break,
                    Err(error) => return Err(error),
                }
            }
            if let Some(name) = damaged.filter(|_| from >= to) {
                (timeline.bucket().delete(&timeline.segment_object(name))).await?;
            }
        }
        Ok(())
    }
}

impl Timeline {
    pub(super) fn scrub_note(&self) -> String {
        format!("{}/scrubbed", self.prefix)
    }

    /// When the work of that note last finished. If that is not on record, the time of the oldest page set.
    async fn time_in(&self, object: &str) -> Result<Option<UnixMs>> {
        match damage(self.history.note(object).await)? {
            Ok(time) => Ok(Some(time)),
            Err(_) => Ok(self.sets().await?.first().map(|it| it.time)),
        }
    }
}

impl History {
    pub(super) async fn note_time_in(&self, object: &str) -> Result<()> {
        let note = note::encode(&UnixMs::now(), &self.seal(object));
        self.bucket().write(object, note).await
    }
}
