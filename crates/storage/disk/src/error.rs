use std::{fmt, io};

use crate::FileId;

/// A failure that the disk admitted to.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot {operation} {file}: {cause}")]
pub struct DiskError {
    pub file: FileId,
    pub operation: Operation,
    pub cause: Cause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    Open,
    Read,
    Write,
    Sync,
    Remove,
}

impl fmt::Display for Operation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Open => "open",
            Self::Read => "read",
            Self::Write => "write",
            Self::Sync => "sync",
            Self::Remove => "remove",
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Cause {
    #[error("the disk is full")]
    NoSpace,
    #[error("the device reported an I/O error")]
    Device,
    /// Only a write of the log tells so, and only once.
    #[error("it was truncated while in use")]
    Truncated,
    #[error("{0}")]
    Other(String),
}

impl From<io::Error> for Cause {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::NoSpace,
            _ if error.raw_os_error() == Some(rustix::io::Errno::IO.raw_os_error()) => Self::Device,
            _ => Self::Other(error.to_string()),
        }
    }
}

impl DiskError {
    pub fn new(file: FileId, operation: Operation, cause: impl Into<Cause>) -> Self {
        Self {
            file,
            operation,
            cause: cause.into(),
        }
    }
}
