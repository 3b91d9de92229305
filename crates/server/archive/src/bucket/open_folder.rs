//! Writing to an archive that is a folder.
//!
//! The folder may be unmounted at any moment, and its path then leads to whatever lies under the mount
//! point. So each write opens the folder once, checks what it has opened, and writes through that descriptor.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use rustix::fs::{AtFlags, Dir, Mode, OFlags, mkdirat, openat, renameat, statat, unlinkat};
use rustix::io::Errno;

/// The umask narrows both.
const FILE_MODE: Mode = Mode::from_raw_mode(0o666);
const FOLDER_MODE: Mode = Mode::from_raw_mode(0o777);

/// The device and the inode. Mounting the same volume again may change them.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct FolderId(u64, u64);

pub(crate) struct OpenFolder {
    descriptor: File,
    pub id: FolderId,
}

impl OpenFolder {
    pub fn open(path: &Path) -> io::Result<Self> {
        let descriptor = File::open(path)?;
        let found = descriptor.metadata()?;
        let id = FolderId(found.dev(), found.ino());
        Ok(Self { descriptor, id })
    }

    pub fn has(&self, name: &str) -> bool {
        statat(&self.descriptor, name, AtFlags::empty()).is_ok()
    }

    /// The names in that folder, as far as they can be read.
    pub fn list(&self, name: &str) -> Vec<String> {
        let listing = open_in(&self.descriptor, name, OFlags::RDONLY).and_then(Dir::new);
        let entries = listing.into_iter().flatten().map_while(Result::ok);
        (entries.map(|it| it.file_name().to_string_lossy().into_owned())).collect()
    }

    pub fn read(&self, name: &str) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        open_in(&self.descriptor, name, OFlags::RDONLY)?.read_to_end(&mut bytes)?;
        Ok(bytes)
    }

    /// The object appears whole or not at all, and is synced together with the folders above it.
    pub fn write(&self, name: &str, content: &[u8]) -> io::Result<()> {
        let (folders, name) = name.rsplit_once('/').unwrap_or(("", name));
        let mut parent = self.descriptor.try_clone()?;
        for folder in folders.split_terminator('/') {
            parent = enter(&parent, folder)?;
        }
        let (mut file, temporary) = create_temporary(&parent, name)?;
        let written = (file.write_all(content))
            .and_then(|()| file.sync_all())
            .and_then(|()| Ok(renameat(&parent, &temporary, &parent, name)?));
        if written.is_err() {
            _ = unlinkat(&parent, &temporary, AtFlags::empty());
        }
        written.and_then(|()| parent.sync_all())
    }

    /// Returns false if the file has another name too, as in a backup by hard links.
    pub fn write_in_place(&self, name: &str, content: &[u8]) -> io::Result<bool> {
        let file = open_in(&self.descriptor, name, OFlags::WRONLY)?;
        if file.metadata()?.nlink() != 1 {
            return Ok(false);
        }
        file.write_all_at(content, 0)?;
        file.set_len(content.len() as u64)?;
        file.sync_data().map(|()| true)
    }
}

fn open_in(parent: &File, name: &str, flags: OFlags) -> rustix::io::Result<File> {
    openat(parent, name, flags | OFlags::CLOEXEC, FILE_MODE).map(File::from)
}

/// Makes the folder if it is missing.
fn enter(parent: &File, name: &str) -> io::Result<File> {
    let open = || open_in(parent, name, OFlags::RDONLY | OFlags::DIRECTORY);
    match open() {
        Err(Errno::NOENT) => {}
        opened => return Ok(opened?),
    }
    match mkdirat(parent, name, FOLDER_MODE) {
        Ok(()) | Err(Errno::EXIST) => parent.sync_all()?,
        Err(error) => return Err(error.into()),
    }
    Ok(open()?)
}

/// It is called `NAME#1`, or has the next free number. No listing shows such a file.
fn create_temporary(parent: &File, name: &str) -> io::Result<(File, String)> {
    let mut number = 1_u64;
    loop {
        let temporary = format!("{name}#{number}");
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL;
        match open_in(parent, &temporary, flags) {
            Err(Errno::EXIST) => number += 1,
            created => return Ok((created?, temporary)),
        }
    }
}
