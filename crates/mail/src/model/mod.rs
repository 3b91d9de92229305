//! Requests, answered as jobs over pages.

use candor_store::{Interrupt, JobError, ReadPages, WritePages};
use candor_tree::Progress;

use crate::{Address, Call, Change, Query, Refusal, Reply, Request};

/// Why a job gave no reply. Its changes are thrown away.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Stop {
    #[error(transparent)]
    Interrupted(#[from] Interrupt),
    /// A long change to the mailbox is part done. Nobody may look until [`resume`] has finished it.
    #[error("a long change is under way")]
    Unfinished,
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The pages passed their checks, and yet make no sense. The client is told to try again.
    #[error("{0}")]
    Broken(String),
}

impl JobError for Stop {
    fn interrupt(&self) -> Option<&Interrupt> {
        match self {
            Self::Interrupted(interrupt) => Some(interrupt),
            _ => None,
        }
    }
}

pub(crate) fn query(_: &mut dyn ReadPages, _: &Request, _: &Query) -> Result<Reply, Stop> {
    todo!()
}

/// Applies the change, or repeats its first answer. `None` means that a long change has only been
/// begun: call again, and get `Unfinished`, or in the end its answer.
pub(crate) fn change(
    _: &mut dyn WritePages,
    _: &Call,
    _: &Change,
    _unix_seconds: u64,
) -> Result<Option<Reply>, Stop> {
    todo!()
}

/// Leaves a receipt for a change that was refused, so that no other copy of the call succeeds.
pub(crate) fn refuse(_: &mut dyn WritePages, _: &Call, _: &Refusal) -> Result<(), Stop> {
    todo!()
}

/// Takes the account's long change, if it has one, one bounded step further.
pub(crate) fn resume(_: &mut dyn WritePages, _: &Address) -> Result<Progress, Stop> {
    todo!()
}

/// Frees some of the space of expunged mail, deleted accounts and forgotten uploads.
pub(crate) fn tidy(_: &mut dyn WritePages, _unix_seconds: u64) -> Result<Progress, Stop> {
    todo!()
}
