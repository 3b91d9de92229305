//! A stand-in's two files for one database: `stand-in/db<N>-a` and `-b` in the node's data folder.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use candor_disk::DatabaseId;
use candor_replica::StandInFiles;

const FOLDER: &str = "stand-in";

pub(super) struct Files {
    data_folder: PathBuf,
    database: DatabaseId,
    /// Whether this process has synced each file's name.
    is_named: [bool; 2],
}

impl Files {
    pub fn new(data_folder: &Path, database: DatabaseId) -> Self {
        Self {
            data_folder: data_folder.to_owned(),
            database,
            is_named: [false; 2],
        }
    }

    fn path(&self, file: usize) -> PathBuf {
        let name = format!("db{}-{}", self.database.0, ["a", "b"][file]);
        self.data_folder.join(FOLDER).join(name)
    }

    /// It is opened for each write, so that none goes to a file that another program has deleted.
    fn open_to_append(&mut self, file: usize) -> io::Result<File> {
        let (path, folder) = (self.path(file), self.data_folder.join(FOLDER));
        match OpenOptions::new().append(true).open(&path) {
            Ok(opened) if self.is_named[file] => return Ok(opened),
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => self.is_named[file] = false,
        }
        match fs::create_dir(&folder) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
            _ => {}
        }
        let opened = OpenOptions::new().append(true).create(true).open(&path)?;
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
        let mut opened = self.open_to_append(file)?;
        let length = opened.metadata()?.len();
        if length < offset {
            let why = "another program has shortened or deleted one";
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, why));
        } else if length > offset {
            opened.set_len(offset)?;
        }
        opened.write_all(&records.concat())?;
        opened.sync_data()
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
