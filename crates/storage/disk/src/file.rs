use std::fmt;

use serde::{Deserialize, Serialize};

/// A database's number within its cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DatabaseId(pub u32);

impl fmt::Display for DatabaseId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum FileKind {
    Pages,
    Log,
    /// The flush map takes turns between two files, so a new snapshot never overwrites the last.
    MapA,
    MapB,
    Root,
    /// Log that is kept beyond the ring. A copy has any number of these, and most often none.
    Segment(SegmentName),
    /// A second place for the log since the checkpoint. It can be made anew, so a copy may lack it.
    Twin,
}

/// The part of the log that a segment holds. It is in the file's name, where no bad block can spoil it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentName {
    pub start: u64,
    pub end: u64,
    /// Tells apart two segments of the same range, so that none is ever overwritten.
    pub serial: u32,
}

impl SegmentName {
    /// `None` for any name that [`fmt::Display`] would not have made.
    pub fn parse(file_name: &str) -> Option<Self> {
        let mut numbers = file_name.strip_prefix("segment-")?.split('-');
        let name = Self {
            start: numbers.next()?.parse().ok()?,
            end: numbers.next()?.parse().ok()?,
            serial: numbers.next()?.parse().ok()?,
        };
        (name.start <= name.end && name.to_string() == file_name).then_some(name)
    }
}

impl fmt::Display for SegmentName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "segment-{}-{}-{}", self.start, self.end, self.serial)
    }
}

impl FileKind {
    /// The files that every copy has.
    pub const ALL: [Self; 5] = [Self::Pages, Self::Log, Self::MapA, Self::MapB, Self::Root];

    pub fn name(self) -> &'static str {
        match self {
            Self::Pages => "pages",
            Self::Log => "log",
            Self::MapA => "map-a",
            Self::MapB => "map-b",
            Self::Root => "root",
            Self::Segment(_) => "segment",
            // No pattern that is meant for log files matches it.
            Self::Twin => "twin",
        }
    }

    /// Whether commits wait for its writes.
    pub fn takes_commits(self) -> bool {
        matches!(self, Self::Log | Self::Twin)
    }

    /// Whether the copy can go on after a write or sync of it has failed, by giving the file up.
    pub fn is_expendable(self) -> bool {
        matches!(self, Self::Segment(_) | Self::Twin)
    }

    pub fn is_segment(self) -> bool {
        matches!(self, Self::Segment(_))
    }

    /// Its place in [`Self::ALL`]. Segments and the twin count as log, in statistics and in filters of faults.
    pub fn index(self) -> usize {
        match self {
            Self::Pages => 0,
            Self::Log | Self::Segment(_) | Self::Twin => 1,
            Self::MapA => 2,
            Self::MapB => 3,
            Self::Root => 4,
        }
    }
}

/// One file of one database. It displays as its path below the data folder, on every copy alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileId {
    pub database: DatabaseId,
    pub kind: FileKind,
}

impl FileId {
    /// Its name, if it is one of that database's segments.
    pub(crate) fn segment_of(self, database: DatabaseId) -> Option<SegmentName> {
        match self.kind {
            FileKind::Segment(name) if self.database == database => Some(name),
            _ => None,
        }
    }
}

impl fmt::Display for FileId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.kind {
            FileKind::Segment(name) => write!(f, "db{}/{name}", self.database),
            kind => write!(f, "db{}/{}", self.database, kind.name()),
        }
    }
}
