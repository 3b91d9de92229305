use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::PlanError;
use crate::Operation;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    /// A write is acknowledged and never lands.
    Drop,
    /// A write lands somewhere else, perhaps in another file.
    Misdirect,
    /// A write is acknowledged and lands after newer ones. Syncs don't hurry it.
    Reorder,
    /// Some of a write's sectors land, and some don't.
    Tear,
    /// A write lands with one bit wrong, or a bit rots in place.
    FlipBit,
    ReadError,
    /// EIO, after anything from none to all of the blocks have been written.
    WriteError,
    /// EIO, and the file's unsynced writes are lost, if the disk tracks them.
    SyncError,
    /// ENOSPC, with nothing written.
    NoSpace,
    /// A call takes long. It can meet another fault as well.
    Stall,
    /// A write reads back fine until the cache is lost. Only `start_cache_fault` brings this about.
    LostCache,
}

impl Fault {
    pub const ALL: [Self; 11] = [
        Self::Drop,
        Self::Misdirect,
        Self::Reorder,
        Self::Tear,
        Self::FlipBit,
        Self::ReadError,
        Self::WriteError,
        Self::SyncError,
        Self::NoSpace,
        Self::Stall,
        Self::LostCache,
    ];

    /// The faults that strike one write and report success.
    pub const LIES: [Self; 5] = [
        Self::Drop,
        Self::Misdirect,
        Self::Reorder,
        Self::Tear,
        Self::FlipBit,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::Drop => "drop",
            Self::Misdirect => "misdirect",
            Self::Reorder => "reorder",
            Self::Tear => "tear",
            Self::FlipBit => "flip-bit",
            Self::ReadError => "read-error",
            Self::WriteError => "write-error",
            Self::SyncError => "sync-error",
            Self::NoSpace => "no-space",
            Self::Stall => "stall",
            Self::LostCache => "lost-cache",
        }
    }

    /// The one operation that it strikes. A stall strikes any.
    pub(super) fn operation(self) -> Option<Operation> {
        match self {
            Self::Stall => None,
            Self::ReadError => Some(Operation::Read),
            Self::SyncError => Some(Operation::Sync),
            _ => Some(Operation::Write),
        }
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

impl FromStr for Fault {
    type Err = PlanError;

    fn from_str(name: &str) -> Result<Self, PlanError> {
        Self::ALL
            .into_iter()
            .find(|fault| fault.name() == name)
            .ok_or_else(|| PlanError::UnknownFault(name.to_owned()))
    }
}
