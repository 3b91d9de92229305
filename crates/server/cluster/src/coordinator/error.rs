use std::io;
use std::path::PathBuf;

use candor_disk::DatabaseId;

use crate::{Layout, LayoutError};

#[derive(Debug, thiserror::Error)]
pub enum CoordinatorError {
    #[error(transparent)]
    BadLayout(#[from] LayoutError),
    #[error("the coordinator's address {address:?} is unusable: {reason}")]
    BadAddress { address: String, reason: String },
    /// Worth trying again. A swap may have happened, or may happen yet.
    #[error("the coordinator is unavailable: {0}")]
    Unavailable(String),
    #[error(
        "this node's config disagrees with the layout that the cluster was created with, which \
         has nodes {:?} in that order, first_racks = {:?}, {} databases and logs of {} bytes. Correct the config.",
        stored.nodes.iter().map(|node| node.0).collect::<Vec<_>>(),
        stored.racks.numbers(),
        stored.databases,
        stored.log_bytes
    )]
    LayoutMismatch { stored: Layout },
    #[error(
        "this node's `storage_secret` is not the one that the cluster was created with, so it can \
         verify no stored mail. No mail was changed. Copy the secret from another node's config."
    )]
    OtherStorageSecret,
    #[error("the cluster has no database {0}")]
    UnknownDatabase(DatabaseId),
    #[error("the coordinator's value at {key} is unreadable, and was left as it is: {reason}")]
    BadRecord { key: String, reason: String },
    #[error(
        "the coordinator's file {path} is damaged: {reason}. No mail is kept in it. Restore or \
         remove it; each database then waits until it has heard from all of its copies."
    )]
    DamagedFile { path: PathBuf, reason: &'static str },
    #[error("the coordinator's file {path} is in use by another process")]
    FileInUse { path: PathBuf },
    #[error("cannot use the coordinator's file {path}: {source}")]
    File { path: PathBuf, source: io::Error },
}

impl CoordinatorError {
    pub(super) fn timed_out() -> Self {
        Self::unavailable("it did not answer in time")
    }

    pub(super) fn unavailable(reason: impl ToString) -> Self {
        Self::Unavailable(reason.to_string())
    }
}
