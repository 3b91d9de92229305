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
}

impl FileKind {
    pub const ALL: [Self; 5] = [Self::Pages, Self::Log, Self::MapA, Self::MapB, Self::Root];

    pub fn name(self) -> &'static str {
        match self {
            Self::Pages => "pages",
            Self::Log => "log",
            Self::MapA => "map-a",
            Self::MapB => "map-b",
            Self::Root => "root",
        }
    }
}

/// One file of one database. It displays as its path below the data folder, on every copy alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileId {
    pub database: DatabaseId,
    pub kind: FileKind,
}

impl fmt::Display for FileId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "db{}/{}", self.database, self.kind.name())
    }
}
