//! `stalls/db<N>` has what a copy knows of stalled commits. Every call here blocks.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};

use candor_disk::DatabaseId;
use candor_process::small_file;

/// Several times what a copy writes at most.
const MAX_FILE_BYTES: u64 = 4 << 20;

pub(super) struct StallNotesFile {
    folder: PathBuf,
    path: PathBuf,
}

impl StallNotesFile {
    pub fn new(data_folder: &Path, database: DatabaseId) -> Self {
        let folder = data_folder.join("stalls");
        let path = folder.join(format!("db{database}"));
        Self { folder, path }
    }

    pub fn load(&self) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        File::open(&self.path)?
            .take(MAX_FILE_BYTES)
            .read_to_end(&mut bytes)?;
        Ok(bytes)
    }

    pub fn save(&self, bytes: &[u8]) -> io::Result<()> {
        match fs::create_dir(&self.folder) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            created => created?,
        }
        small_file::replace(&self.path, bytes)
    }
}
