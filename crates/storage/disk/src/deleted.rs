//! Puts back a log, map or root that was deleted or rotated away while it was open. A clean-up job
//! may do that on every node, and then the descriptors hold the last copies of the newest mail.
//!
//! A crash would take those too, so the log has a second name, where the file system has hard links.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;

use crate::handle::Handle;
use crate::{BLOCK_BYTES, Buffer};

const PIECE_BYTES: usize = 1 << 20;
/// No pattern that is meant for log files matches it.
const SECOND_NAME: &str = "ring";
const DISPLACED_NAME: &str = "other-ring";
/// A file of one of these names that is not the log may have records that the log lacks.
pub const OTHER_LOG_NAMES: [&str; 2] = [DISPLACED_NAME, SECOND_NAME];

/// Without it the log still works, so a failure is passed over. Another file that has the name
/// is kept: that may be the real log, which only its records can tell.
pub(crate) fn give_second_name(log: &Handle, path: &Path) {
    let second = path.with_file_name(SECOND_NAME);
    if log.is_at(&second).is_ok_and(|is_at| !is_at) && log.is_at(path).unwrap_or(false) {
        let displacing = fs::hard_link(&second, path.with_file_name(DISPLACED_NAME));
        _ = displacing.and_then(|()| fs::remove_file(&second));
        _ = fs::hard_link(path, second);
    }
}

/// For a log that is about to be opened. A rotation leaves no file, some text, or its last bytes.
pub(crate) fn restore_first_name(path: &Path) -> io::Result<()> {
    // We write only whole blocks, and never make a log shorter.
    let likeness = |path| match fs::metadata(path).map(|it| it.len()) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        length => length.map(|it| (it > 0).then(|| (it.is_multiple_of(BLOCK_BYTES as u64), it))),
    };
    let second = path.with_file_name(SECOND_NAME);
    if likeness(path)? < likeness(&second)? {
        replace(path, |draft| fs::hard_link(&second, draft))?;
        tracing::error!("{} was deleted, and has been put back", path.display());
    }
    Ok(())
}

/// Whether the file has lost its name, and nothing but an empty file has taken that.
pub(crate) fn is_missed(handle: &Handle, path: &Path) -> bool {
    match fs::symlink_metadata(path) {
        Ok(named) => named.len() == 0 && handle.is_at(path).is_ok_and(|is_at| !is_at),
        Err(error) => error.kind() == ErrorKind::NotFound,
    }
}

/// Nothing may write to it meanwhile.
pub(crate) fn put_back(handle: &Handle, path: &Path) -> io::Result<()> {
    let second = path.with_file_name(SECOND_NAME);
    replace(path, |draft| match handle.is_at(&second)? {
        true => fs::hard_link(&second, draft),
        false => copy(handle, draft),
    })
}

fn replace(path: &Path, make: impl FnOnce(&Path) -> io::Result<()>) -> io::Result<()> {
    let draft = path.with_added_extension("draft");
    _ = fs::remove_file(&draft);
    let made = make(&draft).and_then(|()| fs::rename(&draft, path));
    made.inspect_err(|_| _ = fs::remove_file(&draft))?;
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
