//! Small files of text with a checksum. Every call here blocks.
//!
//! A file that nothing else can stand in for has a *twin*, `NAME-b`. The two are written one after
//! the other, so a crash, a full disk or one bad sector leaves one of them whole.

use std::fs::File;
use std::io;
use std::path::Path;

use candor_process::small_file;

fn with_checksum(body: &str) -> String {
    format!("{body}\nchecksum {}\n", blake3::hash(body.as_bytes()))
}

/// `None` if the file is missing or garbled.
pub fn read_checked(path: &Path) -> io::Result<Option<String>> {
    let text = small_file::read_text(path).inspect_err(|error| tracing::warn!("{error}"))?;
    let text = text.unwrap_or_default();
    let body = text.rsplit_once("\nchecksum ").map(|(body, _)| body);
    Ok((body.filter(|body| with_checksum(body) == text)).map(str::to_owned))
}

/// In place, since a torn file is written again.
pub fn write_checked(folder: &Path, name: &str, body: &str) -> io::Result<()> {
    small_file::overwrite(&folder.join(name), with_checksum(body).as_bytes())?;
    File::open(folder)?.sync_all()
}

/// For a file that has no twin, and whose old text must outlast a save that fails.
pub(super) fn replace_checked(folder: &Path, name: &str, body: &str) -> io::Result<()> {
    small_file::replace(&folder.join(name), with_checksum(body).as_bytes())
}

pub(super) fn twin_of(name: &str) -> String {
    format!("{name}-b")
}

/// Those of the two that are intact. It fails if neither is, and one cannot be read.
pub(super) fn read_twins(folder: &Path, name: &str) -> io::Result<Vec<String>> {
    let both = [name, &twin_of(name)].map(|it| read_checked(&folder.join(it)));
    let intact = Vec::from_iter(both.iter().flatten().flatten().cloned());
    match both.into_iter().find_map(Result::err) {
        Some(error) if intact.is_empty() => Err(error),
        _ => Ok(intact),
    }
}

/// The last intact one is overwritten only once the other is whole.
pub(super) fn write_twins(folder: &Path, name: &str, body: &str) -> io::Result<()> {
    let twin = twin_of(name);
    let order = match read_checked(&folder.join(name)) {
        Ok(Some(_)) => [&twin, name],
        _ => [name, &twin],
    };
    (order.into_iter()).try_for_each(|it| write_checked(folder, it, body))
}

/// Writes one that is missing or garbled again, from the other.
pub(super) fn mend_twins(folder: &Path, name: &str) -> io::Result<()> {
    let twin = twin_of(name);
    match (
        read_checked(&folder.join(name))?,
        read_checked(&folder.join(&twin))?,
    ) {
        (Some(body), None) => write_checked(folder, &twin, &body),
        (None, Some(body)) => write_checked(folder, name, &body),
        _ => Ok(()),
    }
}
