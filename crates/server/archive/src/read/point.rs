//! A *restore point*: a page set, and the log from its start to some record boundary.
//!
//! After a forcing, a new timeline has log long before it has a page set. Until then, the set and
//! the first part of the log come from those before. The hash chain proves each joint.

use candor_disk::DatabaseId;
use candor_store::{Identity, LogPoint, Position, Record};
use futures_util::{StreamExt, stream};

use super::bounds::End;
use crate::error::damage;
use crate::format::{Manifest, SegmentName, SetKind, SetName};
use crate::rules::{Chain, doubt_about, is_clearly_after};
use crate::timeline::Timeline;
use crate::{ArchiveError, CompletenessMark, Damaged, Flaw, History, Obstacle, Result, UnixMs};

const SEGMENTS_IN_FLIGHT: usize = 8;
pub(super) const ENDLESS: Position = Position(u64::MAX);

pub(super) struct Point {
    pub timeline: Timeline,
    pub set: SetName,
    /// All from the set's start on.
    segments: Vec<SegmentName>,
    pub at: UnixMs,
    pinned_end: Option<End>,
    /// The page sets prove that the log was uploaded this far.
    uploaded: Position,
    /// A log that ends before this lacks what a later timeline has of that time.
    succeeded_at: Position,
    doubt: Option<Obstacle>,
    /// The segments of [`Timeline::sequel`], and of each sequel of that.
    sequels: Vec<Vec<SegmentName>>,
    /// Of all timelines. `None` if the archive is from before there were any.
    marks: Option<Vec<CompletenessMark>>,
}

/// How far a replay got.
pub(super) struct Reached {
    pub point: LogPoint,
    pub time: UnixMs,
    /// Why it stopped short of the time that was asked for.
    pub obstacle: Option<Obstacle>,
    /// The archive goes on beyond that time.
    pub has_later_changes: bool,
    /// If not, it has all that was saved before this time, as far as the archive tells.
    pub complete_until: Option<UnixMs>,
}

/// Records that were logged by the time that was asked for, behind a commit that stalled beyond it.
#[derive(Default)]
struct Held {
    after: Option<LogPoint>,
    records: Vec<Record>,
}

impl Held {
    /// A leader that was deposed sees a stall where its successor goes on. The log shows that.
    fn is_committed_before(&self, change: &Record) -> bool {
        self.records.first().is_some_and(|first| {
            change.lsn().epoch != first.lsn().epoch || change.commit() > first.position()
        })
    }
}

/// Why a replay left a chain of segments.
enum Stop {
    AtTime,
    AtEnd,
    /// With the time of the first record that is left out.
    AtPinnedEnd(UnixMs),
    AtSequel,
    /// Another segment may hold the same log.
    Unreadable(SegmentName, Damaged),
    Blocked(Obstacle),
}

impl History {
    /// Runs `attempt` on the sets from which `at` can be reached, newest first, until one is not
    /// damaged.
    pub(super) async fn with_point<T, F: Future<Output = Result<T>>>(
        &self,
        database: DatabaseId,
        identity: Identity,
        at: UnixMs,
        attempt: impl Fn(Point) -> F,
    ) -> Result<T> {
        let (mut earliest, mut first_damage, mut succeeded_at) = (None, None, Position(0));
        // A timeline that had begun by then and yet has no set of that time, and its `succeeded_at`.
        let (mut begun, mut after_sequel) = (None::<Timeline>, Position(0));
        // Before any listing, which then has all that they vouch for.
        let marks = self.marks(database).await?;
        let epochs = self.timelines(database).await?.into_iter();
        let mut timelines =
            Vec::from_iter(epochs.map(|it| Timeline::new(self, database, identity, it)));
        // The latest state is in the newest timeline that was marked, also if none of that is left.
        let newest = marks.iter().flatten().map(|it| it.timeline).max();
        let lost = newest
            .filter(|&it| at == UnixMs::LATEST && Some(it) > timelines.first().map(|it| it.epoch))
            .map(|it| Flaw::Missing.of(&Timeline::new(self, database, identity, it).prefix));
        let pinned_end = self.pinned_end(database);
        timelines.retain(|it| pinned_end.is_none_or(|end| it.epoch <= end.timeline));
        for (number, timeline) in timelines.iter().enumerate() {
            if let Some(next) = &begun
                && number + 1 < timelines.len()
                && next.passing_over(timeline.epoch).await?.is_some()
            {
                continue;
            }
            let mut sets = timeline.sets().await?;
            sets.retain(|set| set.kind != SetKind::Partial);
            earliest = sets.iter().map(|set| set.time).chain(earliest).min();
            let mut uploaded = sets.iter().map(|set| set.through).max().unwrap_or_default();
            let last = last_position(pinned_end, timeline);
            sets.retain(|set| set.time <= at && set.through <= last);
            let (mut timeline, mut doubt, mut sequels) = (timeline.clone(), None, Vec::new());
            if let Some(next) = begun.take()
                && timeline.last_change().await?.is_none_or(|it| it.time <= at)
                && let Some(start) = next.log_start().await?
                && (sets.is_empty() || sets.iter().any(|set| set.through <= start))
            {
                // It was forced on again before it had a set, so that must come from further back.
                if sets.is_empty() {
                    let is_needed = timeline.log_start().await?.is_some_and(|it| it < start);
                    timeline.sequel = Some((start, Box::new(next.clone())));
                    begun = Some(if is_needed { timeline } else { next });
                    continue;
                }
                sets.retain(|set| set.through <= start);
                timeline.sequel = Some((start, Box::new(next)));
                for later in Vec::from_iter(timeline.and_sequels().skip(1)) {
                    let log = later.segments_from(Position(0)).await?;
                    let mut proved = later.sets().await?;
                    proved.retain(|it| it.kind != SetKind::Partial);
                    uploaded = (proved.iter().map(|set| set.through).max()).unwrap_or_default();
                    doubt = doubt.or(doubt_about(&log, at).filter(|_| at != UnixMs::LATEST));
                    sequels.push(log);
                }
            }
            if at != UnixMs::LATEST && !sets.is_empty() {
                let log = timeline.segments_from(Position(0)).await?;
                // A set's own time may be from a clock that was behind.
                let limit = timeline.first_change_after(&log, at).await?;
                sets.retain(|set| set.through <= limit);
                doubt = doubt.or(doubt_about(&log, at));
                if let Some(before) = timelines.get(number + 1)
                    && let Some(last) = before.last_change().await?
                    && is_clearly_after(last.time, at)
                {
                    doubt = Some(Obstacle::Clock(last.time, at));
                }
            }
            for set in sets.into_iter().rev() {
                let segments = timeline.segments_from(set.from).await?;
                let end = Chain::new(&segments, set.from).end;
                if end < set.through {
                    first_damage.get_or_insert(timeline.missing_log(end, set.through));
                    continue;
                }
                let point = Point {
                    timeline: timeline.clone(),
                    set,
                    segments,
                    at,
                    pinned_end,
                    uploaded,
                    succeeded_at: if sequels.is_empty() {
                        succeeded_at
                    } else {
                        after_sequel
                    },
                    sequels: sequels.clone(),
                    doubt: doubt.clone().or(lost.clone().map(Obstacle::from)),
                    marks: marks.clone(),
                };
                match damage(attempt(point).await)? {
                    Ok(value) => return Ok(value),
                    Err(damaged) => self.report(first_damage.get_or_insert(damaged)),
                }
            }
            // The timeline before has another past, so it is no stand-in for a damaged one.
            if let Some(damaged) = first_damage {
                return Err(damaged.into());
            }
            if number + 1 < timelines.len() && succeeded_at != ENDLESS {
                after_sequel = succeeded_at;
                let passing = timeline.passing_over(timelines[number + 1].epoch).await?;
                let start = match passing {
                    // Until it was opened, the mail was that of the timeline that it passes over.
                    Some((ENDLESS, _)) => Some(ENDLESS),
                    // The two logs have parted, so only the marks can tell if that one is whole.
                    Some((_, time)) if marks.is_some() => (time > at).then_some(Position(0)),
                    Some((opening, time)) => (time > at).then_some(opening),
                    None => timeline.start_if_after(at).await?,
                };
                succeeded_at = start.unwrap_or(ENDLESS);
                begun = start.is_none().then_some(timeline);
            }
        }
        Err(ArchiveError::NoRestorePoint { database, earliest })
    }
}

fn last_position(pinned_end: Option<End>, log: &Timeline) -> Position {
    (pinned_end.filter(|it| it.timeline == log.epoch)).map_or(ENDLESS, |it| it.log)
}

impl Point {
    /// Hands over each record that was committed by the time that was asked for. It stops at an
    /// obstacle, and fails if that comes before the set is consistent.
    pub async fn replay(
        &self,
        manifest: &Manifest,
        mut take: impl FnMut(&Record) -> Result<()>,
    ) -> Result<Reached> {
        let mut reached = Reached {
            point: manifest.from,
            time: self.set.time,
            obstacle: None,
            complete_until: None,
            has_later_changes: (self.segments.iter().chain(self.sequels.iter().flatten()))
                .any(|it| it.time > self.at),
        };
        let (mut listed, mut unreadable) = (self.segments.clone(), Vec::new());
        let (mut log, mut held) = (&self.timeline, Held::default());
        let mut sequels = self.sequels.iter().cloned();
        let obstacle = loop {
            let chain = Chain::new(&listed, reached.point.position);
            match self
                .follow(log, &chain, &mut reached, &mut held, &mut take)
                .await?
            {
                Stop::AtTime => break None,
                Stop::AtPinnedEnd(_) if self.at == UnixMs::LATEST => break None,
                Stop::AtPinnedEnd(next) => break self.end_early(next, &mut reached),
                Stop::AtSequel => {
                    log = &log.sequel.as_ref().expect("it has been reached").1;
                    (listed, unreadable) = (sequels.next().unwrap_or_default(), Vec::new());
                }
                Stop::Blocked(obstacle) => break Some(obstacle),
                Stop::Unreadable(name, damaged) => {
                    listed.retain(|it| *it != name);
                    unreadable.push((name, damaged));
                }
                Stop::AtEnd => {
                    let needed = unreadable.into_iter().find(|(it, _)| it.end > chain.end);
                    let obstacle = needed.map(|(_, it)| it.into());
                    let obstacle = obstacle.or_else(|| self.gap(log, &chain));
                    break obstacle.or_else(|| self.shortfall(log, &mut reached));
                }
            }
        };
        if let Some(point) = held.after {
            (reached.point, reached.has_later_changes) = (point, true);
        }
        if let Some(Obstacle::Damaged(damaged)) = &obstacle
            && reached.point.position < self.set.through
        {
            return Err(damaged.clone().into());
        }
        reached.obstacle = (self.doubt.clone()).or(obstacle.filter(|_| reached.time < self.at));
        Ok(reached)
    }

    /// The log in doubt after a replay that has `reached` the very end of the archive.
    /// If some of it is damaged, that becomes the obstacle.
    pub async fn tail(&self, reached: &mut Reached) -> Result<Vec<Record>> {
        let pinned = self.pinned_end.map(|it| it.tail);
        if self.at != UnixMs::LATEST || reached.obstacle.is_some() || pinned == Some(None) {
            return Ok(Vec::new());
        }
        let log = self.timeline.and_sequels().last().unwrap_or(&self.timeline);
        let (mut tail, damaged) = log.tail_after(reached.point, pinned.flatten()).await?;
        tail.retain(|it| pinned.is_none_or(|end| Some(it.position()) < end));
        reached.obstacle = damaged.map(Obstacle::from);
        Ok(tail)
    }

    fn mark(&self, log: &Timeline) -> Option<&CompletenessMark> {
        (self.marks.iter().flatten()).find(|it| it.timeline == log.epoch)
    }

    /// The log has ended before the time that was asked for. Was nothing saved, or nothing uploaded?
    fn shortfall(&self, log: &Timeline, reached: &mut Reached) -> Option<Obstacle> {
        self.marks.as_ref()?;
        self.end_early(self.mark(log).map_or(reached.time, |it| it.until), reached)
    }

    /// The replay has all that was saved before `until`, and perhaps not all that was asked for.
    fn end_early(&self, until: UnixMs, reached: &mut Reached) -> Option<Obstacle> {
        let until = until.max(reached.time);
        reached.complete_until = Some(until);
        (self.at != UnixMs::LATEST && is_clearly_after(self.at, until))
            .then_some(Obstacle::Incomplete(until))
    }

    /// What is known to be missing after the chain.
    fn gap(&self, log: &Timeline, chain: &Chain) -> Option<Obstacle> {
        let marked = self.mark(log).map_or(Position(0), |it| it.end.position);
        let end = (log.sequel.as_ref()).map_or(self.uploaded.max(marked), |(start, _)| *start);
        let unlisted = (end > chain.end).then_some(end);
        match chain.resumes_at.or(unlisted) {
            Some(to) => Some(log.missing_log(chain.end, to).into()),
            None => (self.succeeded_at > chain.end && !self.is_marked_whole(log))
                .then_some(Obstacle::Forced),
        }
    }

    /// Then whatever else a later timeline began with was not yet saved at that time.
    fn is_marked_whole(&self, log: &Timeline) -> bool {
        self.succeeded_at != ENDLESS && self.mark(log).is_some_and(|it| it.until > self.at)
    }

    async fn follow(
        &self,
        log: &Timeline,
        chain: &Chain,
        reached: &mut Reached,
        held: &mut Held,
        take: &mut impl FnMut(&Record) -> Result<()>,
    ) -> Result<Stop> {
        let joint = log.sequel.as_ref().map_or(ENDLESS, |(start, _)| *start);
        if reached.point.position == joint {
            return Ok(Stop::AtSequel);
        }
        let is_last = |name: &SegmentName| name.time > self.at && name.end >= self.set.through;
        let count = chain.segments.iter().position(is_last).map(|at| at + 1);
        let names = &chain.segments[..count.unwrap_or(chain.segments.len())];
        let read = async |name: SegmentName| (name, log.segment(name).await);
        let reads = Vec::from_iter(names.iter().copied().map(read));
        let mut reads = stream::iter(reads).buffered(SEGMENTS_IN_FLIGHT);
        while let Some((name, segment)) = reads.next().await {
            let segment = match damage(segment)? {
                Ok(segment) => segment,
                Err(damaged) => return Ok(Stop::Unreadable(name, damaged)),
            };
            let from = reached.point.position;
            for record in segment.records.iter().filter(|it| it.position() >= from) {
                let time = segment.time_of(record, name).unwrap_or_default();
                if time > self.at && record.position() >= self.set.through {
                    if record.time().is_none() {
                        return Ok(Stop::Blocked(Obstacle::Undated(time)));
                    }
                    // If the uploader knew that time to be too late, the true one may be early enough.
                    let stated = record.time().map_or(time, UnixMs);
                    return Ok(match is_clearly_after(stated, time) {
                        true => Stop::Blocked(Obstacle::Clock(stated, time)),
                        false => Stop::AtTime,
                    });
                }
                if record.position() >= last_position(self.pinned_end, log) {
                    return Ok(Stop::AtPinnedEnd(time));
                }
                if record.end().position > joint {
                    return Ok(Stop::Blocked(Obstacle::Forced));
                }
                let misses = |it: &CompletenessMark| {
                    let holds = record.position() < it.end.position
                        && it.end.position <= record.end().position;
                    holds && it.end != record.end()
                };
                if !record.follows(&reached.point) || self.mark(log).is_some_and(misses) {
                    let object = log.segment_object(name);
                    return Ok(Stop::Blocked(Flaw::Inconsistent.of(&object).into()));
                }
                if record.pages().next().is_some() && held.is_committed_before(record) {
                    std::mem::take(held)
                        .records
                        .iter()
                        .try_for_each(&mut *take)?;
                }
                let is_late = segment.is_saved_after(record, self.at)
                    && record.position() >= self.set.through;
                if is_late || held.after.is_some() {
                    held.after.get_or_insert(reached.point);
                    held.records.push(record.clone());
                } else {
                    take(record)?;
                }
                (reached.point, reached.time) = (record.end(), reached.time.max(time));
                if reached.point.position == joint {
                    return Ok(Stop::AtSequel);
                }
            }
        }
        Ok(count.map_or(Stop::AtEnd, |_| Stop::AtTime))
    }
}

impl Reached {
    pub fn refuse_if_short(&self, database: DatabaseId) -> Result<()> {
        self.obstacle.clone().map_or(Ok(()), |cause| {
            Err(ArchiveError::LogEnds {
                database,
                whole_until: self.complete_until.unwrap_or(self.time),
                cause,
            })
        })
    }
}
