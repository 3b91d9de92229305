//! The built-in coordinator's file: a magic line, the BLAKE3 hash of the rest, and then all keys
//! and values in postcard's encoding. It is only ever replaced whole.

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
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
    _lock: File,
}

impl TableFile {
    /// An absent file is created empty.
    pub fn open(path: PathBuf) -> Result<(Self, Contents), CoordinatorError> {
        let _lock = lock(&path)?;
        let contents = match fs::read(&path) {
            Ok(bytes) => decode(&bytes).map_err(|reason| {
                let path = path.clone();
                CoordinatorError::DamagedFile { path, reason }
            })?,
            Err(error) if error.kind() == io::ErrorKind::NotFound => Contents::new(),
            Err(error) => return Err(failed(&path, error)),
        };
        let file = Self { path, _lock };
        // The last process may have died between its rename and the sync that makes it last.
        file.replace(&encode(&contents))?;
        Ok((file, contents))
    }

    /// When it returns, the bytes are durable. A crash leaves either them or the old ones.
    pub fn replace(&self, bytes: &[u8]) -> Result<(), CoordinatorError> {
        let replace = || {
            let draft_path = self.path.with_added_extension("new");
            let mut draft = File::create(&draft_path)?;
            draft.write_all(bytes)?;
            draft.sync_all()?;
            fs::rename(draft_path, &self.path)?;
            File::open(self.path.with_file_name("."))?.sync_all()
        };
        replace().map_err(|error| failed(&self.path, error))
    }
}

pub fn encode(contents: &Contents) -> Vec<u8> {
    let body = postcard::to_stdvec(contents).expect("the table is plain data");
    [MAGIC, blake3::hash(&body).as_bytes(), &body].concat()
}

fn decode(bytes: &[u8]) -> Result<Contents, &'static str> {
    let rest = bytes.strip_prefix(MAGIC).ok_or("its header is unknown")?;
    let (hash, body) = rest.split_first_chunk::<32>().ok_or("it is cut short")?;
    if blake3::hash(body) != *hash {
        return Err("its checksum does not match");
    }
    postcard::from_bytes(body).map_err(|_| "its contents do not parse")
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
