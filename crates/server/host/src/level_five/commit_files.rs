//! The commit positions that a node has saved as a third party, in `commits-a` and `commits-b`.
//! Every call here blocks.
//!
//! Replies wait for each save, so it is one write and one sync. It overwrites the older file, and a
//! crash spares the newer.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::path::PathBuf;

use candor_disk::DatabaseId;
use candor_process::files::Inode;
use candor_replica::SavedCommit;
use candor_store::Lsn;
use serde::{Deserialize, Serialize};

use crate::vouching::files::{inode_of, try_read_checked, write_checked};

const NAMES: [&str; 2] = ["commits-a", "commits-b"];

#[derive(Default, Serialize, Deserialize)]
struct Stored {
    /// Counts the saves. An even one goes to the first file.
    number: u64,
    commits: BTreeMap<DatabaseId, SavedCommit>,
}

pub(super) struct CommitFiles {
    folder: PathBuf,
    /// The folder in which they were read. Another may be mounted in its place.
    read_in: Option<Inode>,
    /// The files whose names have been synced.
    named: [Option<Inode>; 2],
    /// What the next save builds on, with that one's number.
    next: Stored,
}

impl CommitFiles {
    pub fn new(folder: PathBuf) -> Self {
        Self {
            folder,
            read_in: None,
            named: [None; 2],
            next: Stored::default(),
        }
    }

    /// It must succeed before any other call. A file that cannot be read may be the newer, so that is an error.
    pub fn read_once(&mut self, check_owner: impl Fn() -> Result<(), String>) -> io::Result<()> {
        if self.read_in.is_some() && self.read_in == inode_of(&self.folder) {
            return Ok(());
        }
        check_owner().map_err(io::Error::other)?;
        let inode = inode_of(&self.folder);
        let [a, b] = NAMES.map(|name| try_read_checked::<Stored>(&self.folder.join(name)));
        let newer = a?.into_iter().chain(b?).max_by_key(|it| it.number);
        let newer = newer.unwrap_or_default();
        for (database, saved) in newer.commits {
            self.next.commits.entry(database).or_default().merge(saved);
        }
        (self.next.number, self.read_in) = (newer.number.wrapping_add(1), inode);
        Ok(())
    }

    pub fn get(&self, database: DatabaseId) -> SavedCommit {
        self.next
            .commits
            .get(&database)
            .copied()
            .unwrap_or_default()
    }

    pub fn save(&mut self, commits: impl Iterator<Item = (DatabaseId, Lsn)>) -> io::Result<()> {
        for (database, commit) in commits {
            self.next.commits.entry(database).or_default().note(commit);
        }
        let older = (self.next.number % 2) as usize;
        let path = self.folder.join(NAMES[older]);
        let is_named = self.named[older].is_some() && self.named[older] == inode_of(&path);
        let named = self.named[older].take();
        write_checked(&path, &self.next)?;
        self.named[older] = match is_named {
            true => named,
            false => File::open(&self.folder)?
                .sync_all()
                .map(|()| inode_of(&path))?,
        };
        self.next.number = self.next.number.wrapping_add(1);
        Ok(())
    }
}

#[cfg(test)]
#[allow(clippy::disallowed_methods, reason = "a test fails at any error")]
mod tests {
    use std::fs;
    use std::path::Path;

    use candor_store::{Epoch, Position};

    use super::*;

    const DATABASE: DatabaseId = DatabaseId(3);

    fn open(folder: &Path) -> io::Result<CommitFiles> {
        let mut files = CommitFiles::new(folder.into());
        files.read_once(|| Ok(())).map(|()| files)
    }

    fn save_after_a_start(folder: &Path, position: u64) {
        let (epoch, position) = (Epoch(1), Position(position));
        let commits = [(DATABASE, Lsn { epoch, position })].into_iter();
        open(folder).unwrap().save(commits).unwrap();
    }

    fn saved(folder: &Path) -> u64 {
        open(folder)
            .unwrap()
            .get(DATABASE)
            .before(Epoch(2))
            .position
            .0
    }

    #[test]
    fn a_torn_save_loses_no_earlier_one() {
        let folder = tempfile::tempdir().unwrap();
        for position in 1..5 {
            save_after_a_start(folder.path(), position);
            let next = NAMES[(position as usize + 1) % 2];
            fs::write(folder.path().join(next), "{torn").unwrap();
            assert_eq!(saved(folder.path()), position);
        }
    }

    #[test]
    fn a_file_that_cannot_be_read_is_not_taken_for_an_empty_one() {
        let folder = tempfile::tempdir().unwrap();
        save_after_a_start(folder.path(), 1);
        fs::create_dir(folder.path().join(NAMES[0])).unwrap();
        assert!(open(folder.path()).is_err());
    }
}
