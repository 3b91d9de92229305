//! A stand-in's files for one database, in the node's data folder. `stand-in/db<N>-a` and `-b` have records,
//! and `commits/db<N>-a` and `-b` the commit position of those that it has dropped.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use candor_disk::{BLOCK_BYTES, DatabaseId, RecordFile};
use candor_replica::{STAND_IN_FILES, STAND_IN_LOG_FILES, StandInFiles};
use candor_store::{Config, Run};

use crate::volume::Volumes;

const FOLDER: &str = "stand-in";
const COMMITS_FOLDER: &str = "commits";

pub(super) struct Files {
    data_folder: PathBuf,
    volumes: Arc<Volumes>,
    config: Config,
    /// Whether this process has synced each file's name.
    is_named: [bool; STAND_IN_FILES],
    /// The file of records that was written last.
    open: Option<(usize, RecordFile)>,
}

impl Files {
    pub fn new(data_folder: &Path, volumes: Arc<Volumes>, config: Config) -> Self {
        Self {
            data_folder: data_folder.to_owned(),
            volumes,
            config,
            is_named: [false; STAND_IN_FILES],
            open: None,
        }
    }

    fn folder(&self, file: usize) -> PathBuf {
        self.data_folder.join(match file < STAND_IN_LOG_FILES {
            true => FOLDER,
            false => COMMITS_FOLDER,
        })
    }

    fn path(&self, file: usize) -> PathBuf {
        let name = format!("db{}-{}", self.config.database.0, ["a", "b"][file % 2]);
        self.folder(file).join(name)
    }

    /// No write goes to a file that another program has deleted.
    fn open_to_write(&mut self, file: usize) -> io::Result<RecordFile> {
        let (path, folder) = (self.path(file), self.folder(file));
        if let Some((_, open)) = self.open.take_if(|it| it.0 == file) {
            if open.is_at(&path)? {
                return Ok(open);
            }
            self.is_named[file] = false;
        }
        match RecordFile::open(&path, false) {
            Ok(opened) if self.is_named[file] => return Ok(opened),
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => self.is_named[file] = false,
        }
        match fs::create_dir(&folder) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
            _ => {}
        }
        let opened = RecordFile::open(&path, true)?;
        for parent in [&folder, &self.data_folder] {
            File::open(parent)?.sync_all()?;
        }
        self.is_named[file] = true;
        Ok(opened)
    }
}

impl StandInFiles for Files {
    fn read(&mut self, file: usize, range: Range<u64>) -> io::Result<Bytes> {
        let mut opened = match File::open(self.path(file)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Bytes::new()),
            opened => opened?,
        };
        let mut bytes = Vec::new();
        opened.seek(SeekFrom::Start(range.start))?;
        (opened.take(range.end - range.start)).read_to_end(&mut bytes)?;
        Ok(bytes.into())
    }

    fn write(&mut self, file: usize, offset: u64, records: &[Bytes]) -> io::Result<()> {
        let mut opened = self.open_to_write(file)?;
        opened.write(offset, records)?;
        if file < STAND_IN_LOG_FILES {
            self.open = Some((file, opened));
        }
        Ok(())
    }

    #[allow(
        clippy::disallowed_methods,
        reason = "what a crash brings back is dropped again"
    )]
    fn cut(&mut self, file: usize, length: u64) -> io::Result<()> {
        self.open.take_if(|it| it.0 == file);
        let opened = match OpenOptions::new().write(true).open(self.path(file)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            opened => opened?,
        };
        // Zeros fill the last block of each write.
        let length = length.next_multiple_of(BLOCK_BYTES as u64);
        match opened.metadata()?.len() > length {
            true => opened.set_len(length),
            false => Ok(()),
        }
    }

    fn set_aside(&mut self, file: usize, given_up: &[Run]) -> io::Result<()> {
        // A former active's copy has gone there before.
        let (config, volumes) = (self.config, self.volumes.all());
        if (volumes.iter()).any(|it| it.set_aside.has_log(config, given_up)) {
            return self.cut(file, 0);
        }
        let (database, path) = (config.database, self.path(file));
        let volume = self.volumes.first_mounted();
        let volume =
            volume.ok_or_else(|| io::Error::other("no disk can take what it must set aside"))?;
        let entry = volume.set_aside.keep_stand_in_file(database, &path)?;
        self.open.take_if(|it| it.0 == file);
        fs::remove_file(&path)?;
        tracing::error!(
            "database {database}: this node has log as a stand-in that the database has gone on \
             without. It may be confirmed mail, and is kept in {}",
            entry.display()
        );
        File::open(self.folder(file))?.sync_all()
    }
}

/// The databases for which some file is not empty.
pub(super) fn databases_with_records(data_folder: &Path) -> io::Result<Vec<DatabaseId>> {
    let entries = match fs::read_dir(data_folder.join(FOLDER)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries?,
    };
    let mut databases = Vec::new();
    for entry in entries {
        let entry = entry?;
        let name = entry.file_name();
        let number = (name.to_str()).and_then(|it| it.strip_prefix("db")?.split('-').next());
        if entry.metadata()?.len() > 0 {
            databases.extend(number.and_then(|it| it.parse().ok()).map(DatabaseId));
        }
    }
    Ok(databases)
}
