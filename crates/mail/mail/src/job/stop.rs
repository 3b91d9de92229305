use candor_store::{Interrupt, JobError};
use candor_tree::TreeError;

use crate::{FolderId, Refusal};

pub(crate) type Result<T> = std::result::Result<T, Stop>;

/// Why a job gave no reply. Its changes are thrown away.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Stop {
    #[error(transparent)]
    Interrupted(#[from] Interrupt),
    /// A long change to the mailbox is part done. Nobody may look until [`crate::request::resume`] has
    /// finished it.
    #[error("a long change is under way")]
    Unfinished,
    /// The account's count of folders may not go this far yet. See [`crate::folder::reservation`].
    #[error("a UIDVALIDITY is not reserved")]
    Unreserved(FolderId),
    /// A folder's UIDs would enter so many new ranges. See [`crate::folder::uid_ranges`].
    #[error("some UIDs are not reserved")]
    NewUidRanges(u64),
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The pages passed their checks, and yet make no sense. The client is told to try again.
    #[error("{0}")]
    Broken(String),
}

impl Stop {
    pub(crate) fn broken(what: &str) -> Self {
        Self::Broken(what.to_owned())
    }

    pub(crate) fn invalid(why: impl Into<String>) -> Self {
        Refusal::Invalid(why.into()).into()
    }

    pub(crate) fn over_limit(why: impl Into<String>) -> Self {
        Refusal::OverLimit(why.into()).into()
    }
}

impl JobError for Stop {
    fn interrupt(&self) -> Option<&Interrupt> {
        match self {
            Self::Interrupted(interrupt) => Some(interrupt),
            _ => None,
        }
    }
}

impl From<TreeError> for Stop {
    fn from(error: TreeError) -> Self {
        match error {
            TreeError::Interrupted(interrupt) => interrupt.into(),
            // Mail must wait in the sender's queue, not bounce.
            TreeError::Full => Refusal::Unavailable.into(),
            other => Self::Broken(other.to_string()),
        }
    }
}

/// For a read that the work can do without.
pub(crate) fn unless_damaged<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(Stop::Interrupted(Interrupt::Damaged(_))) => Ok(None),
        other => other.map(Some),
    }
}

/// For a counter that the pages say is smaller than what they take from it.
pub(crate) fn reduce(count: u64, by: u64) -> Result<u64> {
    (count.checked_sub(by)).ok_or_else(|| Stop::broken("a count has fallen below zero"))
}

/// For a counter that the pages say is larger than any mailbox could make it.
pub(crate) fn increase(count: u64, by: u64) -> Result<u64> {
    (count.checked_add(by)).ok_or_else(|| Stop::broken("a count has overflowed"))
}
