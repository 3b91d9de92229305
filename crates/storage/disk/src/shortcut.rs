//! The common requests need no thread to wait for them: the kernel can do each in one step.

use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;

use crate::block::Span;
use crate::handle::MOST_SLICES;
use crate::open_file::{OpenFile, OpenFiles};
use crate::sparse::may_be_sparse;
use crate::{Buffer, DiskError, FileKind, Operation, Outcome, Request, twin};

/// A descriptor on which one vectored read or write does all that a request asks. The transfer
/// must be flagged `RWF_NOWAIT`, and `RWF_DSYNC` if the request asks for a sync.
pub struct Shortcut {
    open: Arc<OpenFile>,
    files: Arc<OpenFiles>,
}

impl Shortcut {
    pub(crate) fn find(files: &Arc<OpenFiles>, request: &Request) -> Option<Self> {
        let (offset, pieces, sync) = match *request {
            Request::Read { offset, pieces, .. } => (offset, pieces, false),
            Request::Write {
                offset,
                ref data,
                sync,
                file,
            } if !data.iter().any(|it| may_be_sparse(file, it)) => (offset, data.len(), sync),
            _ => return None,
        };
        let file = request.file();
        let span = Span::new(file, Operation::Read, offset, request.bytes()).ok()?;
        // The syncs of other files also look whether anything was deleted.
        if pieces > MOST_SLICES || (sync && !file.kind.takes_commits()) {
            return None;
        }
        // `RWF_DSYNC` vouches for its own bytes alone, so all else must be durable already.
        let open = files.get_if(file, |open| {
            open.handle.is_plain_through(span.end_offset()) && (!sync || open.is_synced())
        })?;
        let files = files.clone();
        Some(Self { open, files })
    }

    /// Makes the request's result of the transfer's, and of the `pieces` that a read filled.
    /// `None` means that it has to be [run](Request::run) after all, which is safe at any point.
    pub fn conclude(
        self,
        request: &Request,
        transferred: io::Result<usize>,
        pieces: Vec<Buffer>,
    ) -> Option<Result<Outcome, DiskError>> {
        match (request, transferred) {
            (Request::Read { .. }, Ok(present)) if present == request.bytes() => {
                Some(Ok(Outcome::Read { pieces, present }))
            }
            (Request::Write { sync, file, .. }, Ok(written)) if written == request.bytes() => {
                if !sync {
                    self.open.note_write();
                }
                if file.kind.takes_commits() && !matches!(self.open.handle.harm(), Ok(None)) {
                    return None;
                }
                Some(Ok(Outcome::Done))
            }
            // It may have been the sync that failed, and a second one could wrongly succeed.
            (&Request::Write { file, sync, .. }, Err(error)) if sync && !is_refusal(&error) => {
                let error = DiskError::new(file, Operation::Sync, error);
                match file.kind {
                    FileKind::Twin => twin::report_failure(&error),
                    _ => self.files.close(file.database, &[]),
                }
                Some(Err(error))
            }
            _ => None,
        }
    }
}

impl AsFd for Shortcut {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.open.handle.as_fd()
    }
}

/// The kernel would not do it this way, which says nothing about the disk.
fn is_refusal(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        ErrorKind::WouldBlock
            | ErrorKind::Interrupted
            | ErrorKind::Unsupported
            | ErrorKind::InvalidInput
            | ErrorKind::FileTooLarge
    )
}
