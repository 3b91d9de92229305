//! Which disks a node has, and which of them holds each copy: `disks-a` and `disks-b` in its data folder.
//!
//! A copy is opened only where the manifest says, so a disk that returns cannot give the node a
//! second one (I11). A node whose only disk is its data folder saves no manifest. Every call here blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use candor_disk::DatabaseId;
use candor_process::files::replace_private;
use candor_process::small_file;
use candor_replica::DataFolderId;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::presence::OWNER_FILE;
use super::{DiskNumber, FIRST_DISK};

const NAMES: [&str; 2] = ["disks-a", "disks-b"];
/// Stands for the id of a disk that was away when the manifest was lost. Any of this node's will do.
pub(super) const UNKNOWN_FOLDER: DataFolderId = DataFolderId(0);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Manifest {
    /// Counts the changes. Zero if it was never saved.
    pub generation: u64,
    pub disks: BTreeMap<DiskNumber, DiskEntry>,
    pub homes: BTreeMap<DatabaseId, Home>,
    /// The old copies that the node deletes, once the database is shown to have all that they hold.
    pub old_copies: BTreeSet<(DatabaseId, DiskNumber)>,
    /// An older release drops this, and the next look at each disk brings it back.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub last_seen: BTreeMap<DiskNumber, LastSeen>,
}

/// What a disk held that the database may lack, when it could last be read.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct LastSeen {
    pub old_copies: BTreeSet<DatabaseId>,
    /// With their paths.
    pub set_aside: Vec<(DatabaseId, String)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct DiskEntry {
    pub is_data_folder: bool,
    /// The id in its owner file, once it has been claimed. No other folder passes for this disk.
    pub folder: Option<DataFolderId>,
    pub duty: Duty,
    /// How long it has been at fault, roughly. An older release drops this, and counts from zero.
    #[serde(default)]
    pub faulty_seconds: u64,
    /// An operator has said that it is gone for good, so a removal of the node does not wait to search it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_forgotten: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) enum Duty {
    #[default]
    Serve,
    /// It takes copies from the others until it has its share.
    Fill,
    Retire,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Home {
    pub disk: DiskNumber,
    /// Mixed into the disk's folder id, so that a copy is new even on a disk where it was before.
    pub salt: u64,
}

impl DiskEntry {
    pub fn path(&self, data_folder: &Path, number: DiskNumber) -> PathBuf {
        match self.is_data_folder {
            true => data_folder.to_owned(),
            false => data_folder.join(format!("disk{number}")),
        }
    }
}

impl Manifest {
    /// The later of the intact files. If both are absent or garbled, it goes by the folders that it
    /// finds. It makes no such guess while a file cannot be read.
    pub fn load(data_folder: &Path) -> io::Result<Self> {
        let texts = NAMES.map(|name| small_file::read_text(&data_folder.join(name)));
        let intact = texts.iter().flatten().flatten().filter_map(|it| decode(it));
        if let Some(latest) = intact.max_by_key(|it| it.generation) {
            return Ok(latest);
        } else if let Some(error) = texts.into_iter().find_map(Result::err) {
            return Err(io::Error::other(format!(
                "{error}. It lists this node's disks. If it stays unreadable, remove disks-a and \
                 disks-b, make sure that every disk is mounted, and start the node again"
            )));
        }
        Self::discover(data_folder)
    }

    fn discover(data_folder: &Path) -> io::Result<Self> {
        let mut found = numbered(data_folder, "disk")?;
        let is_data_folder =
            !found.contains(&FIRST_DISK) || !numbered(data_folder, "db")?.is_empty();
        let is_bare = |&disk: &DiskNumber| {
            let owner = DiskEntry::default()
                .path(data_folder, disk)
                .join(OWNER_FILE);
            matches!(owner.try_exists(), Ok(false))
        };
        let bare = BTreeSet::from_iter(found.iter().copied().filter(is_bare));
        if is_data_folder {
            found.retain(|it| {
                !bare.contains(it) && DiskEntry::default().path(data_folder, *it).is_dir()
            });
        }
        let mut manifest = Self::default();
        (manifest.disks).extend(found.into_iter().map(|it| (it, DiskEntry::default())));
        manifest.disks.entry(FIRST_DISK).or_default().is_data_folder = is_data_folder;
        if !manifest.is_single() {
            manifest.adopt_copies(data_folder);
        }
        // Beside a disk with copies, a bare folder is most likely a mount point.
        if !is_data_folder && !manifest.homes.is_empty() {
            for disk in bare {
                if manifest.copies_on(disk).next().is_none() {
                    manifest.disks.entry(disk).or_default().folder = Some(UNKNOWN_FOLDER);
                }
            }
        }
        Ok(manifest)
    }

    /// Of two copies of a database it takes the one that was written last. A wrong choice is an old
    /// disk, which catches up before it counts. The other stays in the inventory as an old copy.
    pub fn adopt_copies(&mut self, data_folder: &Path) {
        let mut copies = BTreeSet::new();
        for (&disk, entry) in &self.disks {
            let path = entry.path(data_folder, disk);
            // The copies of a disk that fails now are found once it can be listed.
            for database in numbered(&path, "db").unwrap_or_default() {
                let log = fs::metadata(path.join(format!("db{database}/log")));
                copies.insert((log.and_then(|it| it.modified()).ok(), database, disk));
            }
        }
        for (_, database, disk) in copies {
            (self.homes).insert(DatabaseId(database), Home { disk, salt: 0 });
        }
    }

    pub fn seen_on(&self, disk: DiskNumber) -> LastSeen {
        let mut seen = self.last_seen.get(&disk).cloned().unwrap_or_default();
        let listed = self.old_copies.iter().filter(|it| it.1 == disk);
        seen.old_copies.extend(listed.map(|it| it.0));
        seen
    }

    /// For a disk that is gone for good.
    pub fn forget_files_on(&mut self, disk: DiskNumber) {
        self.last_seen.remove(&disk);
        self.old_copies.retain(|it| it.1 != disk);
    }

    /// Whether all copies lie in the data folder itself.
    pub fn is_single(&self) -> bool {
        self.disks.values().all(|it| it.is_data_folder)
    }

    /// The change stands once the first file has it. The second guards against a lost write.
    pub fn save(&self, data_folder: &Path) -> io::Result<()> {
        let body = serde_json::to_string(self)?;
        let write = |name| replace_private(&data_folder.join(name), &with_checksum(&body));
        write(NAMES[0])?;
        if let Err(error) = write(NAMES[1]) {
            tracing::warn!(%error, "cannot write the second list of this node's disks");
        }
        Ok(())
    }

    pub fn copies_on(&self, disk: DiskNumber) -> impl Iterator<Item = DatabaseId> {
        (self.homes.iter()).filter_map(move |(&id, home)| (home.disk == disk).then_some(id))
    }

    pub fn set_duty(&mut self, disk: DiskNumber, duty: Duty) {
        self.disks.entry(disk).and_modify(|it| it.duty = duty);
    }
}

/// The numbers of the entries that are called `<prefix><number>`.
pub(super) fn numbered(folder: &Path, prefix: &str) -> io::Result<BTreeSet<u32>> {
    let entries = match fs::read_dir(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(BTreeSet::new()),
        entries => entries?,
    };
    let number = |it: fs::DirEntry| it.file_name().to_str()?.strip_prefix(prefix)?.parse().ok();
    entries
        .filter_map(|it| it.map(number).transpose())
        .collect()
}

fn with_checksum(body: &str) -> String {
    let checksum = XxHash3_64::oneshot(body.as_bytes());
    format!("{body}\nchecksum {checksum:016x}\n")
}

fn decode(text: &str) -> Option<Manifest> {
    let body = text.lines().next().filter(|it| with_checksum(it) == text)?;
    serde_json::from_str(body).ok()
}

#[cfg(test)]
#[allow(clippy::disallowed_methods, reason = "a test fails at any error")]
mod tests {
    use super::*;

    fn folder_with(paths: &[&str]) -> tempfile::TempDir {
        let folder = tempfile::tempdir().unwrap();
        for path in paths {
            fs::create_dir_all(folder.path().join(path)).unwrap();
        }
        folder
    }

    #[test]
    fn folders_that_an_operator_made_beside_the_copies_are_no_disks() {
        let is_single = |paths| {
            Manifest::load(folder_with(paths).path())
                .unwrap()
                .is_single()
        };
        assert!(is_single(&[]));
        assert!(is_single(&["db0", "disk1/db3", "disk2"]));
        assert!(!is_single(&["disk1", "disk2"]));
    }

    #[test]
    fn either_file_may_be_stale_or_garbled() {
        let (folder, database) = (folder_with(&["disk1/db0", "disk2"]), DatabaseId(0));
        let mut manifest = Manifest::load(folder.path()).unwrap();
        assert_eq!(manifest.homes[&database].disk, 1);
        manifest.save(folder.path()).unwrap();
        let stale = fs::read_to_string(folder.path().join(NAMES[0])).unwrap();
        let garbled = stale.replace("\"generation\":0", "\"generation\":8");
        manifest.generation += 1;
        manifest.homes.insert(database, Home { disk: 2, salt: 7 });
        for (name, text) in NAMES
            .into_iter()
            .flat_map(|it| [(it, &stale), (it, &garbled)])
        {
            manifest.save(folder.path()).unwrap();
            fs::write(folder.path().join(name), text).unwrap();
            assert_eq!(Manifest::load(folder.path()).unwrap(), manifest);
        }
    }
}
