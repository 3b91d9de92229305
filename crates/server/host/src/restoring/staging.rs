//! The copies that a restore is writing on this node: `restoring/db<N>`, and `db<N>.sealed` once whole.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use candor_disk::{BLOCK_BYTES, Buffer, DatabaseId, Disk, FileDisk, FileId, FileKind};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};

const FOLDER: &str = "restoring";
pub(super) const MAX_PIECE_BYTES: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
pub(crate) enum Order {
    /// Deletes what earlier attempts have left.
    Begin,
    Write(FileKind, u64, Bytes),
    Read(FileKind, u64, usize),
    Length(FileKind),
    Sync(FileKind),
    Seal,
    /// The next piece of the JSON that tells what the restore has undone.
    Undone(Bytes),
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Outcome {
    pub bytes: Bytes,
    /// The file's length, or how many of the bytes lay inside the file.
    pub length: u64,
}

/// The id of the attempt that may write, and its files.
type Attempt = Arc<RwLock<Option<(u64, FileDisk)>>>;

pub(super) struct Staging {
    data_folder: PathBuf,
    expected: Mutex<BTreeMap<DatabaseId, Attempt>>,
    /// By database and attempt, what [`Order::Undone`] has brought.
    undone: Mutex<BTreeMap<(DatabaseId, u64), Vec<u8>>>,
}

impl Staging {
    pub fn new(data_folder: &Path) -> Self {
        Self {
            data_folder: data_folder.to_owned(),
            expected: Mutex::default(),
            undone: Mutex::default(),
        }
    }

    fn folder(&self) -> PathBuf {
        self.data_folder.join(FOLDER)
    }

    fn staged(&self, id: DatabaseId) -> PathBuf {
        self.folder().join(format!("db{id}"))
    }

    fn sealed(&self, id: DatabaseId) -> PathBuf {
        self.staged(id).with_extension("sealed")
    }

    fn in_place(&self, id: DatabaseId) -> PathBuf {
        self.data_folder.join(format!("db{id}"))
    }

    /// False if the copy is in place already.
    pub fn expect(&self, id: DatabaseId) -> io::Result<bool> {
        let has_copy = self.in_place(id).try_exists()?;
        let mut expected = self.expected.lock();
        match has_copy {
            true => _ = expected.remove(&id),
            false => _ = expected.entry(id).or_default(),
        }
        Ok(!has_copy)
    }

    pub fn expects(&self, id: DatabaseId) -> bool {
        self.expected.lock().contains_key(&id)
    }

    /// Without a sealed copy the node starts an empty one, which its peers fill.
    pub fn put_in_place(&self, id: DatabaseId) -> io::Result<()> {
        let attempt = self.expected.lock().remove(&id).unwrap_or_default();
        let mut attempt = attempt.write();
        *attempt = None;
        unless_absent(fs::remove_dir_all(self.staged(id)))?;
        unless_absent(fs::rename(self.sealed(id), self.in_place(id)))?;
        File::open(&self.data_folder)?.sync_all()
    }

    pub fn take_undone(&self, database: DatabaseId, attempt: u64) -> Option<Vec<u8>> {
        self.undone.lock().remove(&(database, attempt))
    }

    pub fn tidy(&self) {
        _ = fs::remove_dir_all(self.folder());
    }

    pub fn obey(&self, database: DatabaseId, attempt: u64, order: Order) -> io::Result<Outcome> {
        let unexpected = || io::Error::other("it has restarted, or waits for no such restore");
        let current = self.expected.lock().get(&database).cloned();
        let current = current.ok_or_else(unexpected)?;
        if let Order::Begin = order {
            let mut current = current.write();
            if !self.expects(database) {
                return Err(unexpected());
            }
            *current = None;
            self.undone.lock().retain(|key, _| key.0 != database);
            unless_absent(fs::remove_dir_all(self.staged(database)))?;
            // Half a copy must never have a sealed one's name.
            unless_absent(fs::rename(self.sealed(database), self.staged(database)))?;
            fs::create_dir_all(self.folder())?;
            File::open(self.folder())?.sync_all()?;
            unless_absent(fs::remove_dir_all(self.staged(database)))?;
            *current = Some((attempt, FileDisk::open(self.folder())?));
        }
        let current = current.read();
        let (_, disk) = (current.as_ref().filter(|it| it.0 == attempt)).ok_or_else(unexpected)?;
        let (file, mut outcome) = (|kind| FileId { database, kind }, Outcome::default());
        let done = match order {
            Order::Begin => Ok(()),
            Order::Write(kind, at, bytes) => {
                check_extent(at, bytes.len())?;
                disk.write(file(kind), at, &[Arc::new(Buffer::padded(&bytes))])
            }
            Order::Read(kind, at, bytes) => {
                check_extent(at, bytes)?;
                (disk.read_new(file(kind), at, 1, bytes)).map(|(read, present)| {
                    outcome.bytes = Bytes::copy_from_slice(&read[0]);
                    outcome.length = present as u64;
                })
            }
            Order::Length(kind) => disk.length(file(kind)).map(|it| outcome.length = it),
            Order::Sync(kind) => disk.sync(file(kind)),
            Order::Undone(piece) => {
                let mut undone = self.undone.lock();
                undone.entry((database, attempt)).or_default().extend(piece);
                Ok(())
            }
            Order::Seal => {
                disk.release(database);
                fs::rename(self.staged(database), self.sealed(database))?;
                File::open(self.folder())?.sync_all()?;
                Ok(())
            }
        };
        done.map(|()| outcome).map_err(io::Error::other)
    }
}

fn check_extent(at: u64, bytes: usize) -> io::Result<()> {
    let is_aligned = (at | bytes as u64).is_multiple_of(BLOCK_BYTES as u64);
    match is_aligned && (1..=MAX_PIECE_BYTES).contains(&bytes) {
        true => Ok(()),
        false => Err(ErrorKind::InvalidInput.into()),
    }
}

fn unless_absent(done: io::Result<()>) -> io::Result<()> {
    match done {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        done => done,
    }
}
