//! How the layers above see pages.
//!
//! A job is a plain function over pages that never blocks. When it needs a page that is not in
//! memory it gets an [`Interrupt`], passes it up with `?`, and is run again from the start once the
//! page is there. An interrupted job's changes are thrown away, so it must have no other effects.

use crate::{Lsn, PageId, Payload};

/// The most pages that one job may touch.
pub const MAX_JOB_PAGES: usize = 2048;

/// Why a job did not finish.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Interrupt {
    /// The job is woken when it is worth running again.
    #[error("waiting for the disk, or for room to write")]
    Wait,
    /// The job is woken if the page is repaired.
    #[error("page {0} is waiting for repair")]
    Damaged(PageId),
    #[error("the change is too large for one transaction")]
    TooLarge,
    /// The copy has failed, or a write was tried on a copy that does not lead.
    #[error("this copy cannot serve the request")]
    Unavailable,
}

/// A consistent view of checked pages. A page that was never written reads as zeros.
pub trait ReadPages {
    fn read(&mut self, page: PageId) -> Result<&Payload, Interrupt>;

    /// Says that the page is about to be read. If the job is interrupted, all such pages are
    /// loaded together, and adjacent ones in one disk read.
    fn prefetch(&mut self, page: PageId);

    /// The version that a read would find, if it is known without one and is committed. Within one
    /// history, a page with the same version has the same bytes.
    fn version(&self, _page: PageId) -> Option<Lsn> {
        None
    }
}

/// A transaction. It reads its own changes, and they are logged all together or not at all.
pub trait WritePages: ReadPages {
    /// Only the bytes that end up different are logged.
    fn edit(&mut self, page: PageId) -> Result<&mut Payload, Interrupt>;

    /// Starts the page afresh from zeros, without reading it. This works on a damaged page too.
    fn overwrite(&mut self, page: PageId) -> Result<&mut Payload, Interrupt>;

    /// By how many bytes the page file should grow at most, or `None` if no data should be added
    /// even to its free pages. It is for the job to heed: deleting may need a new page too.
    fn growth_limit(&self) -> Option<u64> {
        Some(u64::MAX)
    }

    /// The disk is full, but the files have the blocks to take data into the pages that much
    /// deleting has freed. That holds even if [`Self::growth_limit`] is `None`.
    fn may_refill(&self) -> bool {
        false
    }

    /// Whether the page is known to be damaged or missing. It reads nothing.
    fn is_pending(&self, _page: PageId) -> bool {
        false
    }
}

/// A job's own error type, through which interrupts pass.
pub trait JobError: From<Interrupt> {
    fn interrupt(&self) -> Option<&Interrupt>;
}

impl JobError for Interrupt {
    fn interrupt(&self) -> Option<&Interrupt> {
        Some(self)
    }
}
