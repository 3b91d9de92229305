//! Why an operation was refused, or did not finish.

use candor_cluster::CoordinatorError;
use candor_disk::DatabaseId;
use candor_mail::{BadAddress, Refusal};

#[derive(Debug, thiserror::Error)]
pub enum OperationError {
    #[error("{0}")]
    BadRequest(String),
    #[error(transparent)]
    BadAddress(#[from] BadAddress),
    #[error(transparent)]
    Coordinator(#[from] CoordinatorError),
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(
        "there was no such account at that time. Give a time between its adding and its deletion"
    )]
    NoAccountThen,
    #[error("database {0} is not online; see `candor status`")]
    Offline(DatabaseId),
    #[error("{0}. Nothing was changed")]
    CannotForce(String),
    #[error("database {0} has not come online; see `candor status`, and try again if it waits")]
    ForceUnfinished(DatabaseId),
    #[error(
        "no copy of database {0} has confirmed the order, and it has not come online; see the links \
         in `candor status`, and try again if it waits"
    )]
    ForceUnconfirmed(DatabaseId),
    #[error("the cluster cannot grow: {0}. No database was added")]
    CannotGrow(String),
    #[error("this node has no archive; see [archive] in its configuration")]
    NoArchive,
    #[error("{0}")]
    Archive(String),
    /// From the caller's [`Directory`](crate::user_restore::Directory).
    #[error(transparent)]
    Directory(Box<dyn std::error::Error + Send + Sync>),
}

impl From<candor_archive::ArchiveError> for OperationError {
    fn from(error: candor_archive::ArchiveError) -> Self {
        Self::Archive(error.to_string())
    }
}
