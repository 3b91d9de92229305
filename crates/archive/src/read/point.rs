//! A *restore point*: a page set, and the log from its start to some record boundary.

use candor_disk::DatabaseId;
use candor_store::{Identity, LogPoint, Position, Record};
use futures_util::{StreamExt, stream};

use crate::error::damage;
use crate::format::{Manifest, SegmentName, SetKind, SetName};
use crate::rules::Chain;
use crate::timeline::Timeline;
use crate::{ArchiveError, Damaged, Flaw, History, Result, UnixMs};

const SEGMENTS_IN_FLIGHT: usize = 8;

pub(super) struct Point {
    pub timeline: Timeline,
    pub set: SetName,
    segments: Vec<SegmentName>,
    at: UnixMs,
    /// Log that is missing after the segments.
    gap: Option<Damaged>,
}

/// How far a replay got.
pub(super) struct Reached {
    pub point: LogPoint,
    pub time: UnixMs,
    /// Why it stopped short of the time that was asked for.
    pub obstacle: Option<Damaged>,
    /// The archive goes on beyond that time.
    pub has_later_changes: bool,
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
        let (mut earliest, mut first_damage) = (None, None);
        for epoch in self.timelines(database).await? {
            let timeline = Timeline::new(self, database, identity, epoch);
            let mut sets = timeline.sets().await?;
            sets.retain(|set| set.kind != SetKind::Partial);
            earliest = sets.iter().map(|set| set.time).chain(earliest).min();
            let newest = sets.iter().map(|set| set.through).max().unwrap_or_default();
            sets.retain(|set| set.time <= at);
            for set in sets.into_iter().rev() {
                let chain = Chain::new(&timeline.segments_from(set.from).await?, set.from);
                if chain.end < set.through {
                    first_damage.get_or_insert(timeline.missing_log(chain.end, set.through));
                    continue;
                }
                let resumes_at = chain.resumes_at.or((newest > chain.end).then_some(newest));
                let point = Point {
                    gap: resumes_at.map(|to| timeline.missing_log(chain.end, to)),
                    timeline: timeline.clone(),
                    segments: chain.segments,
                    set,
                    at,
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
        }
        Err(ArchiveError::NoRestorePoint { database, earliest })
    }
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
            obstacle: self.gap.clone(),
            has_later_changes: self.segments.iter().any(|it| it.time > self.at),
        };
        let is_last = |name: &SegmentName| name.time > self.at && name.end >= self.set.through;
        let count = self.segments.iter().position(is_last).map(|at| at + 1);
        let names = &self.segments[..count.unwrap_or(self.segments.len())];
        let read = async |name: SegmentName| (name, self.timeline.segment(name).await);
        let reads = Vec::from_iter(names.iter().copied().map(read));
        let mut reads = stream::iter(reads).buffered(SEGMENTS_IN_FLIGHT);
        while let Some((name, segment)) = reads.next().await {
            let segment = match damage(segment)? {
                Ok(segment) => segment,
                Err(damaged) => return self.stop(reached, damaged),
            };
            let (until, time) = match segment
                .marks
                .iter()
                .take_while(|it| it.time <= self.at)
                .last()
            {
                _ if name.time <= self.at => (name.end, name.time),
                Some(mark) => (mark.position, mark.time),
                None => (Position(0), reached.time),
            };
            let wanted = reached.point.position..until.max(self.set.through);
            for record in segment
                .records
                .iter()
                .filter(|it| wanted.contains(&it.position()))
            {
                if !record.follows(&reached.point) {
                    let object = self.timeline.segment_object(name);
                    return self.stop(reached, Flaw::Inconsistent.of(&object));
                }
                take(record)?;
                reached.point = record.end();
            }
            reached.time = reached.time.max(time);
        }
        reached
            .obstacle
            .take_if(|_| count.is_some() || reached.time >= self.at);
        Ok(reached)
    }

    fn stop(&self, reached: Reached, damaged: Damaged) -> Result<Reached> {
        if reached.point.position < self.set.through {
            return Err(damaged.into());
        }
        let obstacle = (reached.time < self.at).then_some(damaged);
        Ok(Reached {
            obstacle,
            ..reached
        })
    }
}

impl Reached {
    pub fn refuse_if_short(&self, database: DatabaseId) -> Result<()> {
        self.obstacle.clone().map_or(Ok(()), |cause| {
            Err(ArchiveError::LogEnds {
                database,
                whole_until: self.time,
                cause,
            })
        })
    }
}
