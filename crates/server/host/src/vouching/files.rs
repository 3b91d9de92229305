//! A node's [`NodeMemory`] on its disk, as `memory-a` and `memory-b`. Every call here blocks.
//!
//! Each save overwrites one and then the other, in place. So a crash spares one, a lost or garbled
//! write takes back no vote, and a full disk takes the write. The memory only grows, so a start merges the two.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use candor_process::files::Inode;
use candor_process::small_file::{self, overwrite};
use candor_replica::NodeMemory;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

const NAMES: [&str; 2] = ["memory-a", "memory-b"];
const FORMAT: u32 = 1;
const BLOCK_BYTES: usize = 4 << 10;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Stored {
    format: u32,
    memory: NodeMemory,
}

pub(super) struct MemoryFiles {
    folder: PathBuf,
    /// The one that holds less.
    next: usize,
    has_synced_name: [bool; 2],
    /// The folder in which they were read. `None` if neither was intact, and one could not be read.
    read_in: Option<Inode>,
    /// What they turned out to have after the start. Each save keeps it, for the next start.
    found_later: NodeMemory,
}

impl MemoryFiles {
    /// A file that is missing, garbled or unreadable adds nothing. Without either, the node is new.
    pub fn load(folder: &Path) -> (Self, NodeMemory) {
        let (inode, mut has_read_error) = (inode_of(folder), false);
        let found = NAMES.map(|name| {
            let read = try_read_checked(&folder.join(name));
            has_read_error |= read.is_err();
            let stored: Stored = read.ok()??;
            (stored.format == FORMAT).then_some(stored.memory)
        });
        let mut memory = NodeMemory::default();
        for one in found.iter().flatten() {
            memory.merge(one);
            memory.may_vote |= one.may_vote;
        }
        let files = Self {
            folder: folder.to_owned(),
            next: usize::from(found[0].as_ref() == Some(&memory)),
            has_synced_name: [false; 2],
            read_in: inode.filter(|_| !has_read_error || found.iter().any(Option::is_some)),
            found_later: NodeMemory::default(),
        };
        (files, memory)
    }

    /// It overwrites no files unread, such as those of a folder that was mounted since.
    pub fn save(&mut self, memory: &NodeMemory) -> io::Result<()> {
        if self.read_in.is_none() || self.read_in != inode_of(&self.folder) {
            let (files, found_later) = Self::load(&self.folder);
            if files.read_in.is_none() {
                return Err(io::Error::other(
                    "they cannot be read; if that lasts, remove them",
                ));
            }
            *self = Self {
                found_later,
                ..files
            };
        }
        let (format, mut memory) = (FORMAT, memory.clone());
        memory.merge(&self.found_later);
        let bytes = encode(&Stored { format, memory });
        NAMES.iter().try_for_each(|_| self.write_next(&bytes))
    }

    fn write_next(&mut self, bytes: &[u8]) -> io::Result<()> {
        overwrite(&self.folder.join(NAMES[self.next]), bytes)?;
        if !self.has_synced_name[self.next] {
            File::open(&self.folder)?.sync_all()?;
            self.has_synced_name[self.next] = true;
        }
        self.next = 1 - self.next;
        Ok(())
    }
}

pub(crate) fn write_checked(path: &Path, value: &impl Serialize) -> io::Result<()> {
    overwrite(path, &encode(value))
}

fn checksum_line(body: &str) -> String {
    format!("checksum {:016x}", XxHash3_64::oneshot(body.as_bytes()))
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    let body = serde_json::to_string(value).expect("it is plain data");
    let mut bytes = format!("{body}\n{}\n", checksum_line(&body)).into_bytes();
    bytes.resize(bytes.len().next_multiple_of(BLOCK_BYTES), b'\n');
    bytes
}

pub(super) fn read_checked<T: DeserializeOwned>(path: &Path) -> Option<T> {
    try_read_checked(path).ok()?
}

pub(crate) fn try_read_checked<T: DeserializeOwned>(path: &Path) -> io::Result<Option<T>> {
    let text = small_file::read_text(path)?.unwrap_or_default();
    let mut lines = text.lines();
    let body = lines
        .next()
        .filter(|it| lines.next() == Some(&checksum_line(it)));
    Ok(body.and_then(|it| serde_json::from_str(it).ok()))
}

pub(crate) fn inode_of(folder: &Path) -> Option<Inode> {
    fs::metadata(folder).ok().map(|it| Inode::of(&it))
}

#[cfg(test)]
#[allow(clippy::disallowed_methods, reason = "a test fails at any error")]
mod tests {
    use candor_replica::NodeId;

    use super::*;

    #[test]
    fn votes_that_could_not_be_read_at_the_start_are_not_overwritten() {
        let folder = tempfile::tempdir().unwrap();
        let with = |node| NodeMemory {
            enrolled: [NodeId(node)].into(),
            ..NodeMemory::default()
        };
        let load = || MemoryFiles::load(folder.path());
        load().0.save(&with(1)).unwrap();
        let paths = NAMES.map(|it| folder.path().join(it));
        for path in &paths {
            fs::rename(path, path.with_extension("away")).unwrap();
            fs::create_dir(path).unwrap();
        }
        let (mut files, _) = load();
        for path in &paths {
            fs::remove_dir(path).unwrap();
            fs::rename(path.with_extension("away"), path).unwrap();
        }
        files.save(&with(2)).unwrap();
        assert_eq!(load().1.enrolled.len(), 2);
    }

    #[test]
    fn one_damaged_file_loses_nothing_and_is_the_first_to_be_overwritten() {
        let folder = tempfile::tempdir().unwrap();
        let with = |nodes: u32| NodeMemory {
            enrolled: (0..nodes).map(NodeId).collect(),
            may_vote: true,
            ..NodeMemory::default()
        };
        let tear = |name| {
            let path = folder.path().join(name);
            fs::write(
                &path,
                fs::read_to_string(&path).unwrap().replace("[0", "[9"),
            )
            .unwrap();
        };
        let load = || MemoryFiles::load(folder.path());
        let (mut files, empty) = load();
        assert_eq!(empty, NodeMemory::default());
        (1..=3).for_each(|nodes| files.save(&with(nodes)).unwrap());
        assert_eq!(load().1, with(3));
        for (index, nodes) in [(0, 3), (1, 4)] {
            tear(NAMES[index]);
            let (mut files, found) = load();
            assert_eq!((found, files.next), (with(nodes), index));
            files.save(&with(nodes + 1)).unwrap();
        }
        NAMES.into_iter().for_each(tear);
        assert!(!load().1.may_vote);
    }
}
