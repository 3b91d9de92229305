//! Changes that were saved later than their records say.
//!
//! | the copy that logged it | a change counts from |
//! |---|---|
//! | remembers it | when that copy saw it committed, but no later than any other copy did |
//! | has restarted, and had saved a note of the stall | the end of that, or when the first other copy got it if that is later |
//! | has restarted without one, or is silent | when the first other copy got it, if all of them remember that |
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

/// What a copy keeps in a file about the log that the archive still lacks. A stall that had not ended
/// is there as far as it had got.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct StallNotes {
    timeline: Epoch,
    stalls: Vec<Stall>,
    openings: Vec<Mark>,
}

impl StallNotes {
    /// Notes are added at the end, and only the last ones grow.
    pub fn has_news_for(&self, saved: &Self) -> bool {
        !saved.stalls.ends_with(&self.stalls) || !saved.openings.ends_with(&self.openings)
    }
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
    /// What an earlier process has saved.
    recalled: StallNotes,
}

fn push<T>(notes: &mut VecDeque<T>, note: T) {
    if notes.len() == MAX_NOTES {
        notes.pop_front();
    }
    notes.push_back(note);
}

fn newest<T>(mut notes: Vec<T>) -> Vec<T> {
    notes.split_off(notes.len().saturating_sub(MAX_NOTES))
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
                recalled: std::mem::take(&mut self.recalled),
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

    pub fn recall(&mut self, notes: StallNotes) {
        self.recalled = notes;
    }

    fn recalled(&self) -> impl Iterator<Item = &StallNotes> {
        std::iter::once(&self.recalled).filter(|it| it.timeline == self.timeline)
    }

    pub fn notes_from(&self, position: Position) -> StallNotes {
        let log = position..Position(u64::MAX);
        StallNotes {
            timeline: self.timeline,
            stalls: newest(self.stalls_in(&log)),
            openings: newest(self.openings_after(position)),
        }
    }

    fn stalls_in(&self, log: &Range<Position>) -> Vec<Stall> {
        let open = (self.waiting.iter()).filter_map(|it| it.stall(it.log.end, Instant::now()));
        let recalled = self.recalled().flat_map(|it| &it.stalls);
        let stalls = recalled.chain(&self.ended).copied().chain(open);
        Vec::from_iter(stalls.filter(|it| it.start < log.end && log.start < it.end))
    }

    fn openings_after(&self, position: Position) -> Vec<Mark> {
        let recalled = self.recalled().flat_map(|it| &it.openings);
        let openings = recalled.chain(&self.openings).copied();
        Vec::from_iter(openings.filter(|it| it.position > position))
    }

    /// `time` is the present.
    pub fn within(&self, log: Range<Position>, time: UnixMs) -> Timings {
        let position = self.end;
        let arrivals = self.arrivals.iter().copied();
        let mut arrivals = Vec::from_iter(arrivals.chain([Mark { time, position }]));
        arrivals.retain(|it| it.position < log.end);
        let earlier = arrivals.partition_point(|it| it.position <= log.start);
        Timings {
            since: self.since,
            led: self.led.iter().copied().collect(),
            stalls: self.stalls_in(&log),
            openings: self.openings_after(log.start),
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
    let stalled_until = |of: &Timings| {
        let mut stalls = of.stalls.iter();
        let stall = stalls.find(|it| it.epoch == epoch && (it.start..it.end).contains(&at))?;
        let ms = stall.ms.saturating_add(UNSEEN_STALL_MS);
        Some(UnixMs(time.saturating_add(ms)))
    };
    let stalled = timings.iter().find_map(stalled_until);
    if timings.iter().any(|it| it.led.contains(&epoch)) {
        return stalled;
    }
    // A copy that started without the record may have had it on another disk. So it counts only if the
    // leader tells of a stall too.
    let counts = |it: &&Timings| match stalled {
        Some(_) => it.since.is_some() && stalled_until(it).is_none(),
        None => it.since.is_some_and(|since| since.0 <= time),
    };
    let arrival = |it: &Timings| Some(it.arrivals.iter().rfind(|it| it.position <= at)?.time);
    let others = Vec::from_iter(timings.iter().filter(counts).map(arrival));
    let first = others.iter().copied().min().flatten();
    let is_late =
        |it: &UnixMs| others.len() + 1 == timings.len() && it.since(UnixMs(time)) >= SHORTEST;
    stalled.max(first.filter(is_late))
}
