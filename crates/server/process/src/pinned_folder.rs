//! A folder that stays the same, whatever is mounted or unmounted at its path meanwhile.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags, open};

use crate::files::Inode;

/// For each pinned folder's path, the one that the operator knows.
static NAMES: Mutex<BTreeMap<PathBuf, PathBuf>> = Mutex::new(BTreeMap::new());

pub struct PinnedFolder {
    _descriptor: File,
    path: PathBuf,
    pub inode: Inode,
}

impl PinnedFolder {
    /// It blocks.
    pub fn open(name: &Path) -> io::Result<Self> {
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
        let descriptor = File::from(open(name, flags, Mode::empty())?);
        let inode = Inode::of(&descriptor.metadata()?);
        let path = PathBuf::from(format!("/proc/self/fd/{}", descriptor.as_raw_fd()));
        // Without /proc there is only the name.
        let path = if path.is_symlink() { path } else { name.into() };
        NAMES.lock().insert(path.clone(), name.to_owned());
        Ok(Self {
            _descriptor: descriptor,
            path,
            inode,
        })
    }

    /// It leads to this folder until that is dropped. Use [`shown`] to put it in a message.
    pub fn path(&self) -> &Path {
        &self.path
    }
}

impl Drop for PinnedFolder {
    fn drop(&mut self) {
        NAMES.lock().remove(&self.path);
    }
}

/// The path as the operator knows it. Only one through a pinned folder changes.
pub fn shown(path: &Path) -> PathBuf {
    let names = NAMES.lock();
    let renamed = names.iter().find_map(|(pinned, name)| {
        let rest = path.strip_prefix(pinned).ok()?;
        Some(name.iter().chain(rest).collect())
    });
    renamed.unwrap_or_else(|| path.to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::small_file;

    #[test]
    fn a_write_goes_to_the_folder_that_was_opened_and_messages_have_its_name() {
        let root = tempfile::tempdir().unwrap();
        let (name, away) = (root.path().join("disk"), root.path().join("away"));
        std::fs::create_dir(&name).unwrap();
        let folder = PinnedFolder::open(&name).unwrap();
        std::fs::rename(&name, &away).unwrap();
        std::fs::create_dir(&name).unwrap();

        let file = folder.path().join("owner");
        small_file::replace(&file, b"text").unwrap();
        assert_eq!(std::fs::read_dir(&name).unwrap().count(), 0);
        assert!(small_file::read(&away.join("owner")).unwrap().is_some());
        assert_eq!(shown(&file), name.join("owner"));
        assert_eq!(shown(folder.path()).as_os_str(), name.as_os_str());
    }
}
