//! A listing alone shows what can be restored, since each name says what its object covers.
//! A name has one spelling, and whatever else lies in the archive is ignored.

use std::fmt;
use std::time::{Duration, SystemTime};

use candor_store::Position;
use serde::{Deserialize, Serialize};

/// The records that start in each 64 MiB of the log share a folder, so one short listing finds one.
const SHARD_BITS: u32 = 26;
/// A segment holds a few MiB. This bounds what a made-up name can make a reader ask for.
const MAX_SEGMENT_BYTES: u64 = 32 << 20;

/// By some node's wall clock. It names restore points, and decides nothing about their content.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct UnixMs(pub u64);

impl UnixMs {
    /// Later than anything in any archive.
    pub const LATEST: Self = Self(u64::MAX);

    pub fn now() -> Self {
        let since = SystemTime::UNIX_EPOCH.elapsed();
        Self(since.map_or(0, |since| since.as_millis() as u64))
    }

    pub(crate) fn since(self, earlier: Self) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0))
    }

    pub(crate) fn minus(self, time: Duration) -> Self {
        Self(self.0.saturating_sub(time.as_millis() as u64))
    }
}

impl fmt::Display for UnixMs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let time = i64::try_from(self.0).map(jiff::Timestamp::from_millisecond);
        match time {
            Ok(Ok(time)) => write!(f, "{time}"),
            _ => write!(f, "{} ms after 1970", self.0),
        }
    }
}

pub(crate) fn shard_of(position: Position) -> u64 {
    position.0 >> SHARD_BITS
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SegmentName {
    pub start: Position,
    pub end: Position,
    /// Of its last change to a page, or zero if it has none, as after a mere election.
    pub time: UnixMs,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum SetKind {
    /// Saved on the way, so that another uploader need not start again. No restore starts from it.
    Partial,
    /// It lacks pages that no copy could supply.
    Holed,
    Whole,
}

/// Pages are read while mail flows, so each is as it was somewhere between `from` and `through`.
/// With the log from `from`, the set yields any point from `through` on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SetName {
    pub from: Position,
    pub through: Position,
    /// When it ended.
    pub time: UnixMs,
    pub kind: SetKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct PackName {
    pub time: UnixMs,
    pub random: u64,
}

fn hexadecimal(part: &str) -> Option<u64> {
    u64::from_str_radix(part, 16).ok()
}

fn parts<const N: usize>(name: &str) -> Option<[&str; N]> {
    Vec::from_iter(name.split('-')).try_into().ok()
}

fn spelled<T: fmt::Display>(parsed: T, name: &str) -> Option<T> {
    (parsed.to_string() == name).then_some(parsed)
}

impl SegmentName {
    pub fn parse(name: &str) -> Option<Self> {
        let [start, end, time] = parts(name)?;
        let (start, end) = (Position(hexadecimal(start)?), Position(hexadecimal(end)?));
        let time = UnixMs(time.parse().ok()?);
        spelled(Self { start, end, time }, name)
            .filter(|it| (1..=MAX_SEGMENT_BYTES).contains(&it.log_bytes()))
    }

    pub fn log_bytes(&self) -> u64 {
        self.end - self.start
    }

    pub fn has_changes(&self) -> bool {
        self.time != UnixMs(0)
    }

    pub fn holds(&self, position: Position) -> bool {
        (self.start..self.end).contains(&position)
    }
}

impl fmt::Display for SegmentName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (start, end, time) = (self.start.0, self.end.0, self.time.0);
        write!(f, "{start:016x}-{end:016x}-{time}")
    }
}

impl SetKind {
    fn word(self) -> &'static str {
        match self {
            Self::Partial => "partial",
            Self::Holed => "holed",
            Self::Whole => "whole",
        }
    }
}

impl SetName {
    pub fn parse(name: &str) -> Option<Self> {
        let [from, through, time, kind] = parts(name)?;
        let mut kinds = [SetKind::Partial, SetKind::Holed, SetKind::Whole].into_iter();
        let parsed = Self {
            from: Position(hexadecimal(from)?),
            through: Position(hexadecimal(through)?),
            time: UnixMs(time.parse().ok()?),
            kind: kinds.find(|it| it.word() == kind)?,
        };
        spelled(parsed, name).filter(|it| it.from <= it.through)
    }
}

impl fmt::Display for SetName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (from, through, time) = (self.from.0, self.through.0, self.time.0);
        write!(f, "{from:016x}-{through:016x}-{time}-{}", self.kind.word())
    }
}

impl PackName {
    pub fn parse(name: &str) -> Option<Self> {
        let [time, random] = parts(name)?;
        let (time, random) = (UnixMs(time.parse().ok()?), hexadecimal(random)?);
        spelled(Self { time, random }, name)
    }
}

impl fmt::Display for PackName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:016x}", self.time.0, self.random)
    }
}
