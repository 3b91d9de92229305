//! What the file of a log's twin needs beyond other files. The store decides what is written there.
//!
//! The twin's length is the size of its ring, so a write that lengthens it takes all its blocks
//! first. A twin that fails is removed and made anew, and its failure closes no other file.

use std::io;
use std::path::Path;

use crate::handle::Handle;
use crate::{Cause, DiskError};

/// Call it before each write, which could otherwise give a truncated twin its length back.
pub(crate) fn prepare_write(twin: &Handle, end: u64) -> io::Result<()> {
    expect_unharmed(twin)?;
    if end <= twin.known_length() {
        return Ok(());
    }
    match twin.reserve(0..end) {
        Err(error) if Cause::from(io::Error::from(error.kind())) == Cause::NoSpace => Err(error),
        // Some file systems cannot reserve. They may refuse a later write instead.
        _ => Ok(()),
    }
}

pub(crate) fn expect_unharmed(twin: &Handle) -> io::Result<()> {
    match twin.harm()? {
        None => Ok(()),
        Some(_) => Err(io::Error::other("it was deleted or truncated")),
    }
}

/// Whether another program has deleted, renamed or truncated it.
pub(crate) fn is_harmed(twin: &Handle, path: &Path) -> bool {
    matches!(twin.harm(), Ok(Some(_))) || matches!(twin.is_at(path), Ok(false))
}

pub(crate) fn report_failure(error: &DiskError) {
    tracing::warn!("the log does without its twin for now: {error}");
}
