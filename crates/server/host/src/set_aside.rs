//! Keeps what a database has given up: the folder `set-aside` in the data folder.
//!
//! | entry | holds |
//! |---|---|
//! | `db<N>-<time>-diverged` | A whole copy whose log the database does not share |
//! | `db<N>-<time>-forced` | A copy's log, twin, maps and root before a forced activation, and its pages from beyond the kept log |
//! | `db<N>-<time>-log` | A file that had taken one of the log's two names, and may have records that the other lacks |
//! | `db<N>-<time>-stand-in` | A stand-in's file with log that the database has gone on without |
//!
//! An entry appears by one rename, so a crash leaves it whole or absent. Only an operator removes
//! one. Every call here blocks.

mod asking;
mod reading;
mod rival_logs;

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use candor_disk::{DatabaseId, Disk, FileId, FileKind};
use candor_store::{Config, Lsn, PAGE_BYTES, Run, claimed_version};
use jiff::Timestamp;
use parking_lot::Mutex;

use crate::copies::Copies;
use crate::node_state::NodeState;
use crate::peers::Peers;
use crate::volume::Volumes;
pub(crate) use asking::{SetAsideAnswer, SetAsideQuestion};
pub use reading::lacks_page;
pub(crate) use reading::read_contents;

const FOLDER: &str = "set-aside";
const DIVERGED: &str = "diverged";
/// Such an entry takes no room that its file did not have, so no bound counts it.
const STAND_IN: &str = "stand-in";
const MAX_ENTRIES_A_DATABASE: usize = 4;
const PAGES_A_READ: usize = 256;

/// Sets copies aside, and reads those that any node has set aside.
pub struct SetAsideCopies {
    pub(crate) node: Arc<NodeState>,
    pub(crate) peers: Arc<Peers>,
    pub(crate) copies: Arc<Copies>,
    pub(crate) volumes: Arc<Volumes>,
}

pub(crate) struct SetAside {
    data_folder: PathBuf,
    /// As of the last look, so that a report never waits for the disk.
    entries: Mutex<Vec<(DatabaseId, String)>>,
    /// Held while an entry is made.
    adding: Mutex<()>,
    /// So that an older list never replaces a newer one.
    listing: Mutex<()>,
    opened: Mutex<reading::Opened>,
    snapshot: Mutex<reading::LastSnapshot>,
}

impl SetAside {
    pub fn new(data_folder: &Path) -> Self {
        Self {
            data_folder: data_folder.to_owned(),
            entries: Mutex::default(),
            adding: Mutex::default(),
            listing: Mutex::default(),
            opened: Mutex::default(),
            snapshot: Mutex::default(),
        }
    }

    /// With their paths.
    pub fn entries(&self) -> Vec<(DatabaseId, String)> {
        self.entries.lock().clone()
    }

    /// For a disk that cannot be looked at just now.
    pub fn assume(&self, entries: Vec<(DatabaseId, String)>) {
        *self.entries.lock() = entries;
    }

    /// Keeps the last list unless the disk `is_still_there` afterwards, which it returns.
    pub fn refresh_if(&self, is_still_there: impl Fn() -> bool) -> io::Result<bool> {
        let _listing = self.listing.lock();
        let (entries, is_there) = (self.list()?, is_still_there());
        if is_there {
            self.assume(entries);
        }
        Ok(is_there)
    }

    fn refresh(&self) -> io::Result<()> {
        self.refresh_if(|| true).map(drop)
    }

    fn list(&self) -> io::Result<Vec<(DatabaseId, String)>> {
        let mut entries = Vec::new();
        match fs::read_dir(self.folder()) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            listing => {
                for entry in listing? {
                    let path = entry?.path();
                    entries.extend(database_of(&path).map(|id| (id, path.display().to_string())));
                }
            }
        }
        if !entries.is_empty() {
            // Earlier builds left it open to all. A read-only disk must not hide the entries.
            _ = fs::set_permissions(self.folder(), Permissions::from_mode(0o700));
        }
        entries.sort();
        Ok(entries)
    }

    /// Moves the files of a closed copy, so that it opens as a new one.
    pub fn move_copy(&self, disk: &dyn Disk, database: DatabaseId) -> io::Result<PathBuf> {
        self.refresh()?;
        let entries = self.entries();
        let last = (entries.iter()).rfind(|it| it.0 == database && !it.1.ends_with(STAND_IN));
        // An earlier attempt may have failed after its rename.
        if let Some((_, entry)) = last
            && !self.copy_folder(database).try_exists()?
        {
            return sync(&self.folder()).map(|()| entry.into());
        }
        self.add(database, DIVERGED, || {
            disk.release(database);
            Ok(self.copy_folder(database))
        })
    }

    /// Saves what a copy is about to overwrite, if its log is to go on from `kept`. Only the pages
    /// themselves say which are newer than that, so it reads them all. `None` for an empty copy.
    pub fn keep_evidence(
        &self,
        disk: &dyn Disk,
        database: DatabaseId,
        kept: Lsn,
    ) -> io::Result<Option<PathBuf>> {
        let is_empty = |kind| disk.length(FileId { database, kind }) == Ok(0);
        if [FileKind::Log, FileKind::Twin, FileKind::Pages]
            .into_iter()
            .all(is_empty)
        {
            return Ok(None);
        }
        let entry = self.add(database, "forced", || {
            // What an interrupted attempt left here is all still in the copy.
            let partial = self.folder().join(format!("partial-db{database}"));
            fs::create_dir_all(&partial)?;
            let segments = disk.segments(database).map_err(io::Error::other)?;
            let segments = segments.into_iter().map(FileKind::Segment);
            for kind in FileKind::ALL
                .into_iter()
                .chain([FileKind::Twin])
                .chain(segments)
            {
                let is_wanted = |piece: &[u8]| match kind {
                    FileKind::Pages => claimed_version(piece)
                        .is_some_and(|version| version.position >= kept.position || version > kept),
                    _ => piece.iter().any(|&byte| byte != 0),
                };
                copy_pieces(disk, FileId { database, kind }, &partial, is_wanted)?;
            }
            sync(&partial)?;
            Ok(partial)
        });
        entry.map(Some)
    }

    /// Whether some whole copy here has all that log.
    pub fn has_log(&self, config: Config, wanted: &[Run]) -> bool {
        let copies = self.copies(config.database).unwrap_or_default().into_iter();
        let mut logs = (copies.filter(|it| it.ends_with(DIVERGED)))
            .filter(|it| self.read_pages(config, it, Vec::new()).is_ok())
            .filter_map(|it| self.runs(config, &it).ok());
        logs.any(|log| {
            (wanted.iter()).all(|run| {
                log.iter()
                    .any(|it| it.epoch == run.epoch && it.end >= run.end)
            })
        })
    }

    /// Keeps a stand-in's file, which the caller must then remove, and not overwrite.
    pub fn keep_stand_in_file(&self, database: DatabaseId, file: &Path) -> io::Result<PathBuf> {
        self.add(database, STAND_IN, || {
            let partial = self
                .folder()
                .join(format!("partial-{STAND_IN}-db{database}"));
            // What an interrupted attempt left here is still in the stand-in's file.
            _ = fs::remove_dir_all(&partial);
            fs::create_dir(&partial)?;
            let kept = partial.join("records");
            fs::hard_link(file, &kept).or_else(|_| fs::copy(file, &kept).map(drop))?;
            sync(&kept)?;
            sync(&partial)?;
            Ok(partial)
        })
    }

    fn add(
        &self,
        database: DatabaseId,
        kind: &str,
        prepare: impl FnOnce() -> io::Result<PathBuf>,
    ) -> io::Result<PathBuf> {
        let (_adding, folder) = (self.adding.lock(), self.folder());
        self.refresh()?;
        let entries = self.entries().into_iter();
        let counted = entries.filter(|it| it.0 == database && !it.1.ends_with(STAND_IN));
        if kind != STAND_IN && counted.count() >= MAX_ENTRIES_A_DATABASE {
            return Err(io::Error::other(format!(
                "{} already has {MAX_ENTRIES_A_DATABASE} entries of database {database}; move some \
                 elsewhere",
                folder.display()
            )));
        }
        fs::create_dir_all(&folder)?;
        sync(&self.data_folder)?;
        let time = Timestamp::now().strftime("%Y%m%dT%H%M%S%.3fZ");
        let entry = folder.join(format!("db{database}-{time}-{kind}"));
        fs::rename(prepare()?, &entry)?;
        self.refresh()?;
        sync(&folder)?;
        sync(&self.data_folder)?;
        Ok(entry)
    }

    fn folder(&self) -> PathBuf {
        self.data_folder.join(FOLDER)
    }

    fn copy_folder(&self, database: DatabaseId) -> PathBuf {
        self.data_folder.join(format!("db{database}"))
    }
}

fn database_of(entry: &Path) -> Option<DatabaseId> {
    let name = entry.file_name()?.to_str()?.strip_prefix("db")?;
    name.split_once('-')?.0.parse().ok().map(DatabaseId)
}

fn sync(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Copies a file into `folder` in pieces of a page. Those that are not wanted, or cannot be read,
/// become holes: a database may be waiting because of just such an error.
fn copy_pieces(
    disk: &dyn Disk,
    file: FileId,
    folder: &Path,
    is_wanted: impl Fn(&[u8]) -> bool,
) -> io::Result<()> {
    let path = PathBuf::from(file.to_string());
    #[expect(clippy::disallowed_methods, reason = "it is no small file")]
    let target = File::create(folder.join(path.file_name().expect("a file has a name")))?;
    let length = disk.length(file).map_err(io::Error::other)?;
    let mut unread = 0_u64;
    for start in (0..length).step_by(PAGES_A_READ * PAGE_BYTES) {
        let batch = disk.read_new(file, start, PAGES_A_READ, PAGE_BYTES).ok();
        let mut batch = batch.into_iter().flat_map(|(pieces, _)| pieces);
        for offset in (start..length).step_by(PAGE_BYTES).take(PAGES_A_READ) {
            let alone = || disk.read_new(file, offset, 1, PAGE_BYTES).ok()?.0.pop();
            match batch.next().or_else(alone) {
                Some(piece) if is_wanted(&piece) => target.write_all_at(&piece, offset)?,
                Some(_) => {}
                None => unread += 1,
            }
        }
    }
    if unread > 0 {
        tracing::error!(
            "{unread} pieces of {file} cannot be read, so what is set aside lacks them"
        );
    }
    // A twin's length says where its records lie.
    target.set_len(length)?;
    target.sync_all()
}

#[cfg(test)]
#[allow(clippy::disallowed_methods, reason = "a test fails at any error")]
mod tests {
    use std::sync::Arc;

    use candor_disk::{Buffer, Fault, FaultOptions, FaultyDisk, FileDisk, MemoryDisk, Rule};

    use super::*;

    #[test]
    fn evidence_is_kept_of_all_that_can_be_read() {
        let folder = tempfile::tempdir().unwrap();
        let disk = FaultyDisk::new(MemoryDisk::new(), FaultOptions::simulation(0));
        let (database, kind) = (DatabaseId(7), FileKind::Log);
        let log = FileId { database, kind };
        let written = vec![1; 3 * PAGE_BYTES];
        disk.write(log, 0, &[Arc::new(Buffer::padded(&written))])
            .unwrap();
        // The whole batch fails, and then its first piece.
        disk.script(Rule::new(Fault::ReadError, log).times(2));
        let entry = SetAside::new(folder.path()).keep_evidence(&disk, database, Lsn::NEVER);
        let kept = fs::read(entry.unwrap().unwrap().join("log")).unwrap();
        assert!(
            kept[..PAGE_BYTES] == [0; PAGE_BYTES] && kept[PAGE_BYTES..] == written[PAGE_BYTES..]
        );
    }

    #[test]
    fn copies_are_kept_whole_up_to_a_bound_and_then_left_in_place() {
        let folder = tempfile::tempdir().unwrap();
        let (disk, set_aside) = (
            FileDisk::open(&folder).unwrap(),
            SetAside::new(folder.path()),
        );
        let (database, kind) = (DatabaseId(7), FileKind::Log);
        let log = FileId { database, kind };
        let write = |byte| {
            disk.write(log, 0, &[Arc::new(Buffer::padded(&[byte]))])
                .unwrap()
        };
        for byte in 1..=MAX_ENTRIES_A_DATABASE as u8 {
            write(byte);
            set_aside.move_copy(&disk, database).unwrap();
            assert_eq!(disk.length(log).unwrap(), 0);
            std::thread::sleep(std::time::Duration::from_millis(2));
        }
        write(9);
        assert!(set_aside.move_copy(&disk, database).is_err());
        assert!(disk.length(log).unwrap() > 0);

        let entries = set_aside.entries();
        let first_byte = |(_, path): &(_, String)| fs::read(format!("{path}/log")).unwrap()[0];
        assert_eq!(Vec::from_iter(entries.iter().map(first_byte)), [1, 2, 3, 4]);
        fs::remove_dir_all(&entries[0].1).unwrap();
        set_aside.move_copy(&disk, database).unwrap();
    }
}
