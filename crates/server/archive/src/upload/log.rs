//! Uploading the log, one segment after another, so that a crash leaves no gap.

use std::convert::Infallible;
use std::time::Duration;

use candor_store::{LogPoint, Position, Record};
use tokio::time::{Instant, sleep};

use super::archiver::{LOOK_EVERY, RETRY_AFTER, Task};
use super::{Archiver, LiveCopy};
use crate::format::{Segment, SegmentName, shard_of};
use crate::rules::{BACKLOG_BYTES, delays, is_clearly_after};
use crate::timeline::Timeline;
use crate::{ArchiveError, Result, UnixMs};

/// One more record may follow.
const SEGMENT_BYTES: u64 = 8 << 20;
/// A hole in the ring may be filled, or a copy may come back, within this time.
const LOG_READ_TIMEOUT: Duration = Duration::from_secs(2);

impl<C: LiveCopy> Archiver<C> {
    /// `end` is where the archived log ends, if it has any.
    pub(super) async fn upload_log(
        &self,
        timeline: &Timeline,
        mut end: Option<LogPoint>,
    ) -> Result<Infallible> {
        let (mut last_began, mut unreadable_since) = (None::<Instant>, None);
        loop {
            let (applied, log_start) =
                self.inspect(timeline, |store| (store.applied(), store.log_start()))?;
            let progress = self.with_progress(|it| it.clone())?;
            let since_last = last_began.map_or(Duration::MAX, |it| it.elapsed());
            let awaited = self.state.lock().awaited;
            if !progress.is_segment_due(applied.position, awaited, since_last, &self.settings) {
                sleep(LOOK_EVERY).await;
                continue;
            }
            let (began, from) = (Instant::now(), progress.end);
            let uploaded =
                self.upload_segment(timeline, from..applied.position, end, UnixMs::LATEST);
            self.state.lock().is_sending_backlog = applied.position - from >= BACKLOG_BYTES;
            let uploaded = self.watched(uploaded).await;
            self.state.lock().is_sending_backlog = false;
            match uploaded {
                Ok((name, point)) => {
                    if name.has_changes() {
                        self.state.lock().last_change = name.time;
                    }
                    (end, unreadable_since) = (Some(point), None);
                    last_began = Some(began).filter(|_| point.position >= applied.position);
                    self.state.lock().log_end = Some(point);
                    self.state.lock().last_segment = Some(name);
                    self.with_progress(|it| it.end = point.position)?;
                    self.note(Task::Log, &Ok(()));
                }
                Err(error @ ArchiveError::LogUnreadable(..)) => {
                    // The archive was not asked.
                    self.state.lock().answered_at = None;
                    let waited = unreadable_since.get_or_insert(began).elapsed();
                    if waited < LOG_READ_TIMEOUT {
                        sleep(LOOK_EVERY).await;
                        continue;
                    }
                    if self
                        .is_inside_a_record(timeline, Some(log_start), from)
                        .await
                    {
                        return Err(ArchiveError::Diverged(self.database));
                    }
                    tracing::warn!(
                        "{error}. No restore can end between there and the page set that is now taken"
                    );
                    (end, unreadable_since) = (Some(applied), None);
                    self.state.lock().log_end = Some(applied);
                    self.with_progress(|it| it.skip_to(applied.position))?;
                    // No log is left to try, and the page set reports its own problems.
                    self.note(Task::Log, &Ok(()));
                }
                Err(error @ (ArchiveError::Diverged(_) | ArchiveError::NotOurs { .. })) => {
                    return Err(error);
                }
                Err(error) => {
                    self.note(Task::Log, &Err::<(), _>(error));
                    sleep(RETRY_AFTER).await;
                }
            }
        }
    }

    /// Where a timeline's archived log is to start: if a ring allows, at its opening, or earlier
    /// where that of the timeline before ends. Then the two join, and no page set is waited for.
    pub(super) async fn first_to_upload(&self, timeline: &Timeline) -> Result<Position> {
        let earlier = self.history.timelines(self.database).await?.into_iter();
        // A timeline after this epoch had left this copy out, so it is passed over.
        let parent = self.inspect(timeline, |store| {
            let epochs = store.applied_epochs().into_iter().map(|it| it.epoch);
            epochs.filter(|&it| it < timeline.epoch).max()
        })?;
        let mut joint = None;
        for epoch in earlier.filter(|&it| it <= parent.unwrap_or(it) && it < timeline.epoch) {
            let before = self.timeline(epoch);
            if let Some(last) = before.last_segment(|_| true).await? {
                joint = before.usable(before.trailer(last).await)?.map(|it| it.end);
            } else if let Some(set) = before.sets().await?.pop() {
                joint = before.usable(before.manifest(set).await)?.map(|it| it.from);
            } else {
                continue;
            }
            break;
        }
        // A copy that has just been seeded has to borrow that log.
        let mut is_lent = false;
        if let Some(at) = joint.map(|it| it.position) {
            let records = self.copy.read_log(timeline.epoch, at, 1).await;
            is_lent = records.first().is_some_and(|it| it.position() == at);
        }
        self.inspect(timeline, |store| {
            let (oldest, mut openings) = (store.log_start(), store.applied_epochs().into_iter());
            let joint =
                joint.filter(|it| store.has_applied(it.last) && (is_lent || it.position >= oldest));
            match (joint, openings.find(|it| it.epoch == timeline.epoch)) {
                (Some(joint), Some(opening)) => joint.position.min(opening.position),
                // A restored copy has the opening only in its map.
                (_, Some(it)) if it.position + Record::EMPTY_BYTES >= oldest => {
                    it.position.max(oldest)
                }
                _ => store.applied().position,
            }
        })
    }

    /// Where a clone's log ends looks just like a hole, until the log is walked from an earlier record.
    /// If this copy's log begins later, another copy may still have it from the recorded end on.
    pub(super) async fn is_inside_a_record(
        &self,
        of: &Timeline,
        own_start: Option<Position>,
        at: Position,
    ) -> bool {
        let start = match own_start.filter(|&it| it <= at) {
            Some(start) => start,
            None => match self.copy.recorded_end().await {
                Some((epoch, end)) if epoch == of.epoch => end.position,
                _ => return false,
            },
        };
        let mut next = start;
        while next < at {
            let records = self.copy.read_log(of.epoch, next, SEGMENT_BYTES).await;
            let Some(last) = records.iter().rfind(|record| record.position() < at) else {
                return false;
            };
            next = last.end().position;
        }
        start < at && next > at
    }

    /// Uploads the start of `log`, which should follow `after`, and was committed by `latest`.
    pub(super) async fn upload_segment(
        &self,
        timeline: &Timeline,
        log: std::ops::Range<Position>,
        after: Option<LogPoint>,
        latest: UnixMs,
    ) -> Result<(SegmentName, LogPoint)> {
        let (start, mut next, mut records) = (log.start, log.start, Vec::<Record>::new());
        let limit = log.end.min(start + SEGMENT_BYTES);
        let fits = |position| position < limit && shard_of(position) == shard_of(start);
        while fits(next) {
            let asked_from = next;
            for record in self.copy.read_log(timeline.epoch, next, limit - next).await {
                let last = records.last().map(Record::end);
                let follows = last.is_none_or(|last| record.follows(&last));
                if record.position() == next && fits(next) && follows {
                    next = record.end().position;
                    records.push(record);
                }
            }
            if next == asked_from {
                break;
            }
        }
        let Some(first) = records.first() else {
            return Err(ArchiveError::LogUnreadable(self.database, start));
        };
        if after.is_some_and(|after| !first.follows(&after)) {
            return Err(ArchiveError::Diverged(self.database));
        }
        self.look();
        let latest = self.copy.latest_time().map_or(latest, |it| it.min(latest));
        let before = after
            .map(|_| self.state.lock().last_change)
            .unwrap_or_default();
        let time = self.cut_where_times_fall(&mut records, before, latest);
        let end = records.last().expect("the first stays").end();
        let name = SegmentName {
            start,
            end: end.position,
            time,
        };
        let mut timings = self.copy.timings_elsewhere(start..name.end).await;
        timings.push(self.timings(start..name.end));
        // The marks are by this node's clock, which may be outvoted.
        let agreed = self.copy.latest_time();
        let error = agreed.map_or(0, |it| it.0.wrapping_sub(UnixMs::now().0) as i64);
        let seen = |position| {
            let time = self.state.lock().marks.passed(position)?;
            Some(UnixMs(time.0.saturating_add_signed(error)))
        };
        let delays = delays(&records, &timings, seen);
        let segment = Segment {
            records,
            marks: self.state.lock().marks.within(start, name.end),
            delays,
        };
        self.history.check_label().await?;
        timeline.put_segment(name, segment).await?;
        Ok((name, end))
    }

    /// A change whose time is earlier than that of the one before goes into a segment of its own,
    /// so that a listing shows both times. Returns the time for the segment's name.
    fn cut_where_times_fall(
        &self,
        records: &mut Vec<Record>,
        before: UnixMs,
        latest: UnixMs,
    ) -> UnixMs {
        let mut peak = UnixMs(0);
        let count = records.iter().enumerate().find_map(|(number, record)| {
            record.pages().next()?;
            let seen = || self.state.lock().marks.passed(record.position());
            let time = record.time().map(UnixMs).or_else(seen);
            let time = time.unwrap_or_else(UnixMs::now).min(latest).max(UnixMs(1));
            if is_clearly_after(peak, time) {
                return Some(number);
            }
            peak = peak.max(time);
            is_clearly_after(before, time).then_some(number + 1)
        });
        records.truncate(count.unwrap_or(records.len()));
        peak
    }
}
