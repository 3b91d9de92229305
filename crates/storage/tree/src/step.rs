//! Long work is cut into steps that each fit in one job.

use candor_store::MAX_JOB_PAGES;

/// The most leaves or chunks that one step handles, whatever limit the caller gives. Each of them
/// may bring branches, siblings and bitmaps into the job.
pub const MAX_STEP: usize = MAX_JOB_PAGES / 16;

#[must_use]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    Done,
    /// The step reached its limit. Call again, in another transaction.
    More,
}

/// At least one, so that calling until done always ends.
pub(crate) fn budget(limit: usize) -> usize {
    limit.clamp(1, MAX_STEP)
}
