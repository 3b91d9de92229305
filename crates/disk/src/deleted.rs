//! Puts back a log, map or root that was deleted or rotated away while it was open. A clean-up job
//! may do that on every node, and then the descriptors hold the last copies of the newest mail.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;

use crate::handle::Handle;
use crate::{BLOCK_BYTES, Buffer};

const PIECE_BYTES: usize = 1 << 20;

/// Whether the file has lost its name, and nothing but an empty file has taken that.
pub(crate) fn is_missed(handle: &Handle, path: &Path) -> bool {
    match fs::symlink_metadata(path) {
        Ok(named) => named.len() == 0 && handle.is_at(path).is_ok_and(|is_at| !is_at),
        Err(error) => error.kind() == ErrorKind::NotFound,
    }
}

/// Nothing may write to it meanwhile.
pub(crate) fn put_back(handle: &Handle, path: &Path) -> io::Result<()> {
    let draft = path.with_added_extension("draft");
    _ = fs::remove_file(&draft);
    let copied = copy(handle, &draft).and_then(|()| fs::rename(&draft, path));
    copied.inspect_err(|_| _ = fs::remove_file(&draft))?;
    fs::File::open(path.with_file_name(""))?.sync_all()
}

fn copy(handle: &Handle, to: &Path) -> io::Result<()> {
    let (target, length) = (Handle::open(to, true)?, handle.length()?);
    for offset in (0..length).step_by(PIECE_BYTES) {
        let bytes = PIECE_BYTES.min((length - offset) as usize);
        let mut piece = [Buffer::zeroed(bytes.next_multiple_of(BLOCK_BYTES))];
        handle.read(offset, &mut piece)?;
        target.write(offset, &piece.map(Arc::new))?;
    }
    target.sync()
}
