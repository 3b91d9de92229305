//! Changes that were saved later than their records say.
//!
//! | the copy that logged it | a change counts from |
//! |---|---|
//! | remembers it | when that copy saw it committed, but no later than any other copy did |
//! | has restarted, or is silent | when the first other copy got it, if all of them remember that |
//!
//! A leader measures durations, so no wrong clock gets into them.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use candor_store::{Epoch, Position, Record, Store};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::UnixMs;
use crate::format::{Delay, Mark};

/// A record's own time allows for a shorter wait.
const SHORTEST: Duration = Duration::from_millis(90);
/// Records that come this close together share one entry.
const GRAIN: Duration = Duration::from_millis(20);
/// Of each kind.
const MAX_NOTES: usize = 4096;
/// A copy that is looked at from outside is seen to log late.
const UNSEEN_STALL_MS: u64 = 100;

/// The leader of that epoch saw its records in that part of the log wait so long for their commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stall {
    pub epoch: Epoch,
    pub start: Position,
    pub end: Position,
    pub ms: u64,
}

/// What one copy remembers of a part of the log. The default is that of a silent one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timings {
    /// Since when it has noted all arrivals.
    pub(crate) since: Option<UnixMs>,
    pub(crate) led: Vec<Epoch>,
    pub(crate) stalls: Vec<Stall>,
    /// When it first saw each epoch committed.
    pub(crate) openings: Vec<Mark>,
    /// Until that time, its log ended at that position.
    pub(crate) arrivals: Vec<Mark>,
}

struct Waiting {
    epoch: Epoch,
    log: Range<Position>,
    since: Instant,
}

impl Waiting {
    fn stall(&self, end: Position, now: Instant) -> Option<Stall> {
        let (epoch, start, waited) = (self.epoch, self.log.start, now - self.since);
        (start < end && waited >= SHORTEST).then_some(Stall {
            epoch,
            start,
            end,
            ms: waited.as_millis() as u64,
        })
    }
}

#[derive(Default)]
pub(crate) struct Stalls {
    timeline: Epoch,
    since: Option<UnixMs>,
    applied_epoch: Epoch,
    end: Position,
    arrived_at: Option<Instant>,
    /// It outlasts the epoch, since a successor may commit them.
    waiting: VecDeque<Waiting>,
    ended: VecDeque<Stall>,
    led: VecDeque<Epoch>,
    openings: VecDeque<Mark>,
    arrivals: VecDeque<Mark>,
}

fn push<T>(notes: &mut VecDeque<T>, note: T) {
    if notes.len() == MAX_NOTES {
        notes.pop_front();
    }
    notes.push_back(note);
}

impl Stalls {
    /// What is new in the store has happened since `began`. `clock` is [`crate::LiveCopy::latest_time`].
    pub fn note(&mut self, store: &Store, began: Instant, clock: impl Fn() -> Option<UnixMs>) {
        let (now, end, applied) = (Instant::now(), store.end(), store.applied());
        let time = || clock().unwrap_or_else(UnixMs::now);
        if self.since.is_none() || self.timeline != store.applied_timeline() {
            *self = Self {
                timeline: store.applied_timeline(),
                since: Some(time()),
                end: end.position,
                ..Self::default()
            };
        }
        if std::mem::replace(&mut self.applied_epoch, applied.last.epoch) != applied.last.epoch {
            let (time, position) = (time(), applied.position);
            push(&mut self.openings, Mark { time, position });
        }
        let position = std::mem::replace(&mut self.end, end.position);
        if end.position < position {
            // What it gets from here on, it may have had before.
            (self.since, self.arrivals) = (Some(time()), VecDeque::new());
        } else if end.position > position && self.arrived_at.is_none_or(|it| now - it >= SHORTEST) {
            self.arrived_at = Some(now);
            let time = time();
            push(&mut self.arrivals, Mark { time, position });
        }

        let committed = store.committed();
        self.waiting.retain_mut(|it| {
            let stall = it.stall(it.log.end.min(committed), now);
            stall.into_iter().for_each(|it| push(&mut self.ended, it));
            it.log.start = it.log.start.max(committed);
            !it.log.is_empty()
        });
        if store.is_leading() {
            self.lead(end.last.epoch, committed..end.position, began);
        }
    }

    fn lead(&mut self, epoch: Epoch, open: Range<Position>, since: Instant) {
        if self.led.back() != Some(&epoch) {
            push(&mut self.led, epoch);
        }
        let last = self.waiting.back_mut().filter(|it| it.epoch == epoch);
        let log = last.as_ref().map_or(open.start, |it| it.log.end)..open.end;
        match last {
            _ if log.is_empty() => {}
            Some(last) if since - last.since < GRAIN => last.log.end = log.end,
            _ => push(&mut self.waiting, Waiting { epoch, log, since }),
        }
    }

    /// `time` is the present.
    pub fn within(&self, log: Range<Position>, time: UnixMs) -> Timings {
        let open = (self.waiting.iter()).filter_map(|it| it.stall(it.log.end, Instant::now()));
        let stalls = self.ended.iter().copied().chain(open);
        let position = self.end;
        let arrivals = self.arrivals.iter().copied();
        let mut arrivals = Vec::from_iter(arrivals.chain([Mark { time, position }]));
        arrivals.retain(|it| it.position < log.end);
        let earlier = arrivals.partition_point(|it| it.position <= log.start);
        let openings = self.openings.iter().copied();
        Timings {
            since: self.since,
            led: self.led.iter().copied().collect(),
            stalls: Vec::from_iter(stalls.filter(|it| it.start < log.end && log.start < it.end)),
            openings: Vec::from_iter(openings.filter(|it| it.position > log.start)),
            arrivals: arrivals.split_off(earlier.saturating_sub(1)),
        }
    }
}

/// Of each copy, `timings` has one. `seen` tells when the uploader saw the log go beyond a position.
pub(crate) fn delays(
    records: &[Record],
    timings: &[Timings],
    seen: impl Fn(Position) -> Option<UnixMs>,
) -> Vec<Delay> {
    let mut delays = Vec::<Delay>::new();
    for record in records {
        let Some(until) = saved_late(record, timings) else {
            continue;
        };
        let (start, end) = (record.position(), record.end().position);
        let openings = timings.iter().flat_map(|it| &it.openings);
        let opened = openings.filter(|it| it.position > start).map(|it| it.time);
        let until = opened.chain(seen(start)).fold(until, UnixMs::min);
        match delays.last_mut() {
            Some(last) if last.end == start && last.until == until => last.end = end,
            _ => delays.push(Delay { start, end, until }),
        }
    }
    delays
}

fn saved_late(record: &Record, timings: &[Timings]) -> Option<UnixMs> {
    let (time, epoch, at) = (record.time()?, record.lsn().epoch, record.position());
    if timings.iter().any(|it| it.led.contains(&epoch)) {
        let mut stalls = timings.iter().flat_map(|it| &it.stalls);
        let stall = stalls.find(|it| it.epoch == epoch && (it.start..it.end).contains(&at))?;
        let ms = stall.ms.saturating_add(UNSEEN_STALL_MS);
        return Some(UnixMs(time.saturating_add(ms)));
    }
    let remembers = |it: &&Timings| it.since.is_some_and(|since| since.0 <= time);
    let arrival = |it: &Timings| Some(it.arrivals.iter().rfind(|it| it.position <= at)?.time);
    let others = Vec::from_iter(timings.iter().filter(remembers).map(arrival));
    let first = others.iter().copied().min()??;
    (others.len() + 1 == timings.len() && first.since(UnixMs(time)) >= SHORTEST).then_some(first)
}
