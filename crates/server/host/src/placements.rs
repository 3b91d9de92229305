//! What a node keeps on disk of the moves that concerned it, and the removal of a copy's files.
//!
//! | path | holds |
//! |---|---|
//! | `placements/db<N>` | The latest placement. It outlives the copy, so that a restored coordinator cannot bring that back empty |
//! | `placements/spare-db<N>` | A block for the next placement, in case the disk is full by then |
//! | `removed-db<N>` | A copy that is being deleted. It gets there by one rename |
//!
//! A database that never moved has at most the spare. Every call here blocks.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use candor_disk::DatabaseId;
use candor_process::small_file;
use candor_replica::{DataFolderId, Placement, SpareProof};
use candor_store::ReadErrorTimer;
use parking_lot::Mutex;
use twox_hash::XxHash3_64;

const MAX_FILE_BYTES: u64 = 4 << 10;

pub(crate) struct Placements {
    pub data_folder: PathBuf,
    /// A save whose caller has stopped waiting must not overwrite a later one.
    saving: Mutex<()>,
    read_errors: Mutex<BTreeMap<DatabaseId, ReadErrorTimer>>,
    started: Instant,
}

impl Placements {
    pub fn new(data_folder: &Path) -> Self {
        Self {
            data_folder: data_folder.to_owned(),
            saving: Mutex::default(),
            read_errors: Mutex::default(),
            started: Instant::now(),
        }
    }

    /// Those with a placement or a copy, since the disk may have lost the one or the other.
    pub fn list(&self) -> io::Result<Vec<DatabaseId>> {
        let mut databases = Vec::new();
        let placements = unless_absent(fs::read_dir(self.folder()))?;
        let copies = unless_absent(fs::read_dir(&self.data_folder))?;
        for entry in placements.into_iter().chain(copies).flatten() {
            let name = entry?.file_name();
            let number = name
                .to_str()
                .and_then(|it| it.strip_prefix("db")?.parse().ok());
            databases.extend(number.map(DatabaseId));
        }
        Ok(databases)
    }

    /// `None` if the file is missing or garbled, which is one more way for a disk to lie.
    /// So is a read error, once it has lasted.
    pub fn load(&self, database: DatabaseId) -> io::Result<Option<Placement>> {
        self.load_at(database, self.started.elapsed())
    }

    fn load_at(&self, database: DatabaseId, now: Duration) -> io::Result<Option<Placement>> {
        let (read, mut errors) = (self.read(database), self.read_errors.lock());
        if read.is_ok() {
            errors.remove(&database);
        } else if errors.entry(database).or_default().has_lasted(now) {
            return Ok(None);
        }
        read
    }

    fn read(&self, database: DatabaseId) -> io::Result<Option<Placement>> {
        let path = self.folder().join(name(database));
        let Some(file) = unless_absent(File::open(path))? else {
            return Ok(None);
        };
        let mut bytes = Vec::new();
        file.take(MAX_FILE_BYTES).read_to_end(&mut bytes)?;
        let body = bytes.split(|&byte| byte == b'\n').next();
        let placement = body.and_then(|body| serde_json::from_slice(body).ok());
        Ok(placement.filter(|it| encode(database, it).as_bytes() == bytes))
    }

    /// Does nothing if a later one is saved.
    pub fn save(&self, database: DatabaseId, placement: &Placement) -> io::Result<()> {
        let (_saving, folder) = (self.saving.lock(), self.folder());
        if (self.load(database)?).is_some_and(|saved| saved.number > placement.number) {
            return Ok(());
        }
        fs::create_dir_all(&folder)?;
        let (mut draft, text) = (folder.join("draft"), encode(database, placement));
        if let Err(error) = small_file::overwrite(&draft, text.as_bytes()) {
            draft = self.spare(database);
            small_file::overwrite(&draft, text.as_bytes()).map_err(|_| error)?;
        }
        fs::rename(draft, folder.join(name(database)))?;
        File::open(folder)?.sync_all()?;
        File::open(&self.data_folder)?.sync_all()
    }

    /// Does nothing if it is there.
    pub fn keep_spare(&self, database: DatabaseId) -> io::Result<()> {
        let (_saving, spare) = (self.saving.lock(), self.spare(database));
        if fs::metadata(&spare).is_ok_and(|it| it.len() > 0) {
            return Ok(());
        }
        fs::create_dir_all(self.folder())?;
        small_file::overwrite(&spare, &[b' '; MAX_FILE_BYTES as usize])
    }

    fn spare(&self, database: DatabaseId) -> PathBuf {
        self.folder().join(format!("spare-{}", name(database)))
    }

    fn folder(&self) -> PathBuf {
        self.data_folder.join("placements")
    }
}

/// The copies' folders on one disk.
pub(crate) struct CopyFolders {
    disk: PathBuf,
}

impl CopyFolders {
    pub fn new(disk: &Path) -> Self {
        Self {
            disk: disk.to_owned(),
        }
    }

    pub fn of_copy(&self, database: DatabaseId) -> PathBuf {
        self.disk.join(name(database))
    }

    pub fn has_copy(&self, database: DatabaseId) -> io::Result<bool> {
        self.disk.join(name(database)).try_exists()
    }

    /// The copy must be closed. A crash leaves it whole or absent. `folder` is what lies here now.
    pub fn remove_copy(&self, proof: SpareProof, folder: DataFolderId) -> io::Result<()> {
        let database = proof.database_in(folder).map_err(io::Error::other)?;
        self.finish_removal(database)?;
        if self.has_copy(database)? {
            fs::rename(self.disk.join(name(database)), self.removed(database))?;
            File::open(&self.disk)?.sync_all()?;
        }
        self.finish_removal(database)
    }

    pub fn finish_removal(&self, database: DatabaseId) -> io::Result<()> {
        unless_absent(fs::remove_dir_all(self.removed(database))).map(drop)
    }

    /// No folder has to be made for it, which a full disk would refuse.
    fn removed(&self, database: DatabaseId) -> PathBuf {
        self.disk.join(format!("removed-{}", name(database)))
    }
}

fn name(database: DatabaseId) -> String {
    format!("db{database}")
}

fn encode(database: DatabaseId, placement: &Placement) -> String {
    let body = serde_json::to_string(placement).expect("a placement is plain data");
    let checksum = XxHash3_64::oneshot_with_seed(database.0.into(), body.as_bytes());
    format!("{body}\nchecksum {checksum:016x}\n")
}

fn unless_absent<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

#[cfg(test)]
#[allow(clippy::disallowed_methods, reason = "a test fails at any error")]
mod tests {
    use candor_replica::NodeId;

    use super::*;

    #[test]
    fn a_placement_never_goes_back_and_a_garbled_or_misplaced_one_is_not_believed() {
        let folder = tempfile::tempdir().unwrap();
        let (placements, database) = (Placements::new(folder.path()), DatabaseId(7));
        let numbered = |number| Placement {
            number,
            copies: [1, 2, 3].map(NodeId).into(),
            closing: None,
        };
        assert_eq!(placements.list().unwrap(), []);
        placements.save(database, &numbered(4)).unwrap();
        placements.save(database, &numbered(2)).unwrap();
        assert_eq!(placements.load(database).unwrap(), Some(numbered(4)));
        assert_eq!(placements.list().unwrap(), [database]);

        let text = fs::read_to_string(placements.folder().join("db7")).unwrap();
        fs::write(placements.folder().join("db8"), &text).unwrap();
        fs::write(placements.folder().join("db7"), text.replace("[1,", "[5,")).unwrap();
        for database in [database, DatabaseId(8)] {
            assert_eq!(placements.load(database).unwrap(), None);
        }
    }

    #[test]
    fn a_read_error_counts_as_a_lost_file_only_once_it_has_lasted() {
        let folder = tempfile::tempdir().unwrap();
        let placements = Placements::new(folder.path());
        fs::create_dir_all(placements.folder().join("db7")).unwrap();
        let load = |second| placements.load_at(DatabaseId(7), Duration::from_secs(second));
        assert!((0..20).all(|second| load(second).is_err()));
        assert_eq!(load(20).unwrap(), None);
    }
}
