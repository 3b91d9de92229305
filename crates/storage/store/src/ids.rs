use std::fmt;
use std::ops::{Add, Sub};

use candor_disk::BLOCK_BYTES;
use serde::{Deserialize, Serialize};

use crate::PAGE_BYTES;
use crate::envelope::Checksum;
use crate::map::Digest;

/// Bounds the flush map, whatever page numbers a disk or a peer comes up with.
pub const MAX_PAGES: u32 = 1 << 27;

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

number!(PageId(u32));
number!(
    /// A byte offset in a database's endless log. It is the same on every copy.
    Position(u64)
);
number!(
    /// The term of one active copy. No two copies ever write in the same epoch.
    Epoch(u32)
);
number!(
    /// Chosen by the caller, in rising order: when memory is short, the lowest goes first.
    JobId(u64)
);
number!(IoId(u64));
number!(
    /// Chosen by the caller, to match a read of the log with its result.
    ReadId(u64)
);

impl Epoch {
    /// A forced activation skips at least this many epochs, and no other activation does.
    pub const TIMELINE_GAP: u32 = 1 << 22;

    /// Whether a log that goes from `parent` to this epoch may have given up committed records.
    ///
    /// A *timeline* is the log from one such step to the next. It is named by its first epoch, and
    /// the first timeline by zero. Commit positions of different timelines cannot be compared.
    pub fn starts_timeline(self, parent: Self) -> bool {
        self.0.saturating_sub(parent.0) >= Self::TIMELINE_GAP
    }

    /// The first epoch of a timeline that follows this epoch. It is the time, raised by whole gaps
    /// only, so that two such timelines differ even where this epoch is ahead of the clock.
    ///
    /// It is at least a seventh above the time. Some UIDVALIDITYs count from a timeline's epoch, and
    /// others from a past time plus an eighth of that epoch. So the former are never the lower.
    pub fn next_timeline(self, unix_seconds: u64) -> Option<Self> {
        // A clock that is far ahead must not use up the epochs.
        const MAX_SECONDS: u32 = 3 << 30;
        let now = unix_seconds.min(MAX_SECONDS.into()) as u32;
        let floor = (now + now / 7).min(MAX_SECONDS).max(self.0);
        let gaps = (floor - now).div_ceil(Self::TIMELINE_GAP) + 1;
        Some(Self(
            now.checked_add(gaps.checked_mul(Self::TIMELINE_GAP)?)?,
        ))
    }
}

impl PageId {
    /// Where the page lies in the page file.
    pub fn offset(self) -> u64 {
        u64::from(self.0) * PAGE_BYTES as u64
    }
}

impl Position {
    /// The first record's position. Zero is kept to mean "never written".
    pub const START: Self = Self(BLOCK_BYTES as u64);

    pub(crate) fn block_start(self) -> Self {
        Self(self.0 - self.0 % BLOCK_BYTES as u64)
    }
}

impl Add<u64> for Position {
    type Output = Self;

    fn add(self, bytes: u64) -> Self {
        Self(self.0.saturating_add(bytes))
    }
}

/// How far the first position is ahead of the second, or zero.
impl Sub for Position {
    type Output = u64;

    fn sub(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

/// Names one log record for all time, and so one version of each page that the record changed.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Lsn {
    pub epoch: Epoch,
    pub position: Position,
}

impl Lsn {
    /// The version of a page that was never written.
    pub const NEVER: Self = Self {
        epoch: Epoch(0),
        position: Position(0),
    };
}

impl fmt::Display for Lsn {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.epoch, self.position)
    }
}

/// The boundary after a record. It pins down the whole log and flush map up to there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPoint {
    /// Where the next record goes.
    pub position: Position,
    pub last: Lsn,
    pub hash: Checksum,
    pub digest: Digest,
    /// The last number that was given to `Store::mark`.
    pub mark: u64,
}

impl LogPoint {
    pub const GENESIS: Self = Self {
        position: Position::START,
        last: Lsn::NEVER,
        hash: Checksum::ZERO,
        digest: Digest::EMPTY,
        mark: 0,
    };
}

/// A secret that only a database's copies know. It keys the tag on everything that they write, so
/// that nothing of another database passes, nor anything that a sender forged inside a message
/// (I10). It is never stored, sent or printed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Identity(pub [u8; 16]);

impl fmt::Debug for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Identity(..)")
    }
}
