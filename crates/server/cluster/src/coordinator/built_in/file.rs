//! The built-in coordinator's file: a magic line, the BLAKE3 hash of the rest, and then all keys
//! and values and a count of the writes in postcard's encoding, padded with zeros.
//!
//! A draft beside it is overwritten first, so a crash leaves one of the two whole. A rename would
//! wait for the file system's journal, and on a busy disk so would every failover.

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use bytes::Bytes;

use crate::coordinator::CoordinatorError;

const MAGIC: &[u8] = b"candor coordinator 1\n";
/// A process that was just killed may hold its lock for a moment longer.
const LOCK_PATIENCE: Duration = Duration::from_secs(2);
const LOCK_AGAIN_AFTER: Duration = Duration::from_millis(20);

pub type Contents = BTreeMap<String, Bytes>;

pub struct TableFile {
    path: PathBuf,
    draft: PathBuf,
    _lock: File,
}

impl TableFile {
    /// An absent file is created empty. The number is that of the writes so far.
    pub fn open(path: PathBuf) -> Result<(Self, Contents, u64), CoordinatorError> {
        let _lock = lock(&path)?;
        let draft = path.with_added_extension("new");
        let read = |path| fs::read(path).map(|bytes| decode(&bytes));
        let is_absent = |error: &io::Error| error.kind() == io::ErrorKind::NotFound;
        let ((contents, writes), source, other) = match (read(&path), read(&draft)) {
            // The disk may have lost the last write to the file.
            (Ok(Ok(old)), Ok(Ok(new))) if new.1 > old.1 => (new, &draft, &path),
            // It may be the later one, and would be overwritten.
            (_, Err(error)) if !is_absent(&error) => return Err(failed(&draft, error)),
            (Ok(Ok(table)), _) => (table, &path, &draft),
            (Ok(Err(_)), Ok(Ok(table))) => (table, &draft, &path),
            (Ok(Err(reason)), _) => return Err(CoordinatorError::DamagedFile { path, reason }),
            (Err(error), Ok(Ok(table))) if is_absent(&error) => (table, &draft, &path),
            (Err(error), _) if is_absent(&error) => ((Contents::new(), 0), &path, &draft),
            (Err(error), _) => return Err(failed(&path, error)),
        };
        // The last process may have died between a write and the sync that makes it last.
        let rewrite = || {
            if source.try_exists()? {
                File::open(source)?.sync_all()?;
            }
            let bytes = encode(&contents, writes);
            overwrite(other, &bytes)?;
            overwrite(source, &bytes)?;
            sync_folder(&path)
        };
        rewrite().map_err(|error| failed(&path, error))?;
        Ok((Self { path, draft, _lock }, contents, writes))
    }

    /// When it returns, the bytes are durable. A crash leaves either them or the old ones.
    pub fn replace(&self, bytes: &[u8]) -> Result<(), CoordinatorError> {
        let write = || overwrite(&self.draft, bytes).and_then(|()| overwrite(&self.path, bytes));
        // A failover must not wait for the commits of the databases that go on.
        candor_ring::urgently(write).map_err(|error| failed(&self.path, error))
    }
}

fn overwrite(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let file = (File::options().write(true).create(true).truncate(false)).open(path)?;
    let was_bytes = file.metadata()?.len();
    file.write_all_at(bytes, 0)?;
    if was_bytes == bytes.len() as u64 {
        return file.sync_data();
    }
    file.set_len(bytes.len() as u64)?;
    file.sync_all()?;
    sync_folder(path)
}

fn sync_folder(file: &Path) -> io::Result<()> {
    File::open(file.with_file_name("."))?.sync_all()
}

/// Its length seldom changes, since that too is a matter for the journal.
pub fn encode(contents: &Contents, writes: u64) -> Vec<u8> {
    let mut body = postcard::to_stdvec(&(contents, writes)).expect("the table is plain data");
    body.resize(body.len().next_power_of_two(), 0);
    [MAGIC, blake3::hash(&body).as_bytes(), &body].concat()
}

fn decode(bytes: &[u8]) -> Result<(Contents, u64), &'static str> {
    let rest = bytes.strip_prefix(MAGIC).ok_or("its header is unknown")?;
    let (hash, body) = rest.split_first_chunk::<32>().ok_or("it is cut short")?;
    if blake3::hash(body) != *hash {
        return Err("its checksum does not match");
    }
    let (contents, rest) =
        postcard::take_from_bytes(body).map_err(|_| "its contents do not parse")?;
    // An earlier release did not count.
    Ok((contents, postcard::from_bytes(rest).unwrap_or(0)))
}

/// The lock has a file of its own, since it would not follow the table through a rename.
fn lock(path: &Path) -> Result<File, CoordinatorError> {
    let lock = File::create(path.with_added_extension("lock"));
    let lock = lock.map_err(|error| failed(path, error))?;
    let deadline = Instant::now() + LOCK_PATIENCE;
    while Instant::now() < deadline {
        match lock.try_lock() {
            Ok(()) => return Ok(lock),
            Err(TryLockError::WouldBlock) => std::thread::sleep(LOCK_AGAIN_AFTER),
            Err(TryLockError::Error(error)) => return Err(failed(path, error)),
        }
    }
    Err(CoordinatorError::FileInUse { path: path.into() })
}

fn failed(path: &Path, source: io::Error) -> CoordinatorError {
    let path = path.into();
    CoordinatorError::File { path, source }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_draft_stands_in_for_a_file_that_is_gone() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("table");
        fs::write(
            path.with_added_extension("new"),
            encode(&Contents::new(), 7),
        )
        .unwrap();
        assert_eq!(TableFile::open(path).unwrap().2, 7);
    }
}
