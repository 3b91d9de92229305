//! What a data folder says of itself (I11): whose it is, which one it is, and for which layout.
//!
//! Both files lie on a disk that may lie, so only an intact one can refuse a node. If the owner file
//! and its twin are lost, the folder gets a new id, and counts as new until its copies have caught up.

mod checked;
mod owner;
mod stamp;
#[cfg(test)]
#[allow(clippy::disallowed_methods, reason = "a test fails at any error")]
mod tests;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use candor_cluster::{Layout, Membership};
use candor_mail::is_too_old_to_serve;
use candor_process::files::{FolderLock, Inode};
use candor_process::pinned_folder::shown;
use candor_process::random_bytes;
use candor_replica::{DataFolderId, NodeId};

use checked::{mend_twins, read_twins, twin_of, write_twins};
pub use checked::{read_checked, write_checked};
use owner::Owner;
use stamp::Stamp;

const OWNER_FILE: &str = "owner";
const NEXT_OWNER_FILE: &str = "owner.new";
/// Has the format level, and once a copy here has a commit, the layout. Until then a wrong config
/// may still be corrected.
const LAYOUT_FILE: &str = "layout";
/// Absent until a node is added or removed.
const MEMBERS_FILE: &str = "members";
/// Builds of level 1 refuse a folder with this level.
const LOWEST_CLAIMED_LEVEL: u64 = 2;

#[derive(Clone, Debug)]
pub struct DataFolder {
    pub path: PathBuf,
    pub id: DataFolderId,
    /// Names the lock that this process holds on it.
    pub lock_key: u64,
    /// It had no intact owner file, so `id` has just been drawn.
    pub is_new: bool,
    /// Its owner file could not be read, so `id` is on no disk, and the next start will not have it.
    pub is_unread: bool,
    /// It has held mail under the config's layout, which is therefore the right one.
    pub knows_layout: bool,
    /// The cluster's format level is at least this. Zero if the folder is new.
    pub level: u64,
}

#[derive(Debug, thiserror::Error)]
pub enum FolderError {
    #[error("the data folder {0} is in use by another process; stop that one first")]
    InUse(PathBuf),
    #[error(
        "the data folder {folder} belongs to another cluster ({found}); nothing was changed. \
         Check `data_dir`, and which disk is mounted there"
    )]
    OtherCluster { folder: PathBuf, found: String },
    #[error(
        "the data folder {folder} belongs to another node (node {found}); nothing was changed. \
         Check `node` and `data_dir`, and which disk is mounted there"
    )]
    OtherNode { folder: PathBuf, found: NodeId },
    #[error(
        "the data folder {folder} holds mail under a layout of {found}, but the config has \
         {configured}. That mail would not be found, so nothing was changed. Correct the config"
    )]
    OtherLayout {
        folder: PathBuf,
        found: String,
        configured: String,
    },
    #[error(
        "this cluster was restored for another layout than the config's, which has {0}. Its mail \
         would not be found, so nothing was changed. Correct the config, or restore again and give \
         --hosts the list that `candor init` got"
    )]
    RestoredForAnother(String),
    #[error(
        "the data folder {folder} is at format level {found}, and this build reads up to level \
         {build}; nothing was changed. No node can go back after `candor upgrade finish`. Run the \
         newer release"
    )]
    NewerLevel {
        folder: PathBuf,
        found: u64,
        build: u64,
    },
    #[error(
        "{0} is not the disk that was there before, so its copies stay closed. Mount that disk. If \
         it is gone for good, use `candor disk retire`, or `candor disk add --replace`"
    )]
    MissingDisk(PathBuf),
    #[error("cannot use the data folder {folder}: {cause}")]
    Unusable { folder: PathBuf, cause: io::Error },
}

impl DataFolder {
    /// For a build that reads up to the level `build`.
    pub fn claim(
        path: &Path,
        node: NodeId,
        layout: &Layout,
        build: u64,
    ) -> Result<(Self, FolderLock), FolderError> {
        if layout.is_id_bound_to_another() {
            return Err(FolderError::RestoredForAnother(describe(layout)));
        }
        let folder = shown(path);
        let unusable = |cause| FolderError::Unusable {
            folder: shown(path),
            cause,
        };
        let lock = FolderLock::take(path).map_err(unusable)?;
        let lock = lock.ok_or_else(|| FolderError::InUse(shown(path)))?;
        let mut owner_text = read_owner(path);
        while (owner_text.as_ref()).is_err_and(|it| it.kind() == ErrorKind::TimedOut) {
            tracing::error!(
                "{} does not answer. Only its files say whose it is and what it holds, so it is not used \
                 until it does. If it is the data folder, the node's start waits. Repair or replace its disk",
                shown(path).display()
            );
            owner_text = read_owner(path);
        }
        let is_readable = owner_text.is_ok();
        let owner = owner_text.ok().flatten().and_then(|it| Owner::parse(&it));
        let stamp_text = read_checked(&path.join(LAYOUT_FILE));
        let has_lost_stamp = !matches!(stamp_text, Ok(Some(_))) && has_copies(path);
        let is_stamp_readable = stamp_text.is_ok();
        let stamp = (stamp_text.ok().flatten()).map_or_else(Stamp::default, |it| Stamp::parse(&it));
        if stamp.level > build {
            let found = stamp.level;
            return Err(FolderError::NewerLevel {
                folder,
                found,
                build,
            });
        }
        if let Some(owner) = &owner {
            owner.check(path, node, layout)?;
        }
        let configured = describe(layout);
        if let Some(found) = (stamp.layout.clone()).filter(|found| *found != configured) {
            return Err(FolderError::OtherLayout {
                folder,
                found,
                configured,
            });
        }
        let level = match stamp.level {
            0 if !has_lost_stamp => 0,
            found => found.max(LOWEST_CLAIMED_LEVEL),
        };
        // Before anything else is written there. After a failure, the node's scrub tries again.
        if is_stamp_readable {
            _ = add_to_stamp(path, None, level);
        }
        let is_new = owner.is_none();
        let owner = owner.unwrap_or_else(|| Owner {
            cluster_id: layout.cluster_id,
            node,
            folder: DataFolderId(u64::from_le_bytes(random_bytes())),
        });
        // A file that cannot be read now may be readable at the next start, so it is left alone.
        if is_new && is_readable {
            match write_twins(path, OWNER_FILE, &owner.to_text()) {
                Ok(()) => {}
                Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                    return Err(unusable(error));
                }
                // A node with a failing disk can still pass requests on, and lend its pages.
                Err(error) => {
                    tracing::warn!(%error, folder = %shown(path).display(), "cannot write the owner file");
                }
            }
        }
        if !is_new {
            Self::scrub_owner(path, node, layout, owner.folder);
        }
        let claimed = Self {
            path: folder,
            id: owner.folder,
            lock_key: candor_process::files::inode_key(path, ""),
            is_new,
            is_unread: !is_readable,
            knows_layout: stamp.layout.is_some(),
            level,
        };
        Ok((claimed, lock))
    }

    /// The id in the owner file, if that can be read now and is intact.
    pub fn read_id(
        path: &Path,
        node: NodeId,
        layout: &Layout,
    ) -> Result<Option<DataFolderId>, FolderError> {
        let text = read_owner(path).ok().flatten();
        let owner = text.and_then(|it| Owner::parse(&it));
        (owner.map(|it| it.check(path, node, layout).map(|()| it.folder))).transpose()
    }

    /// For a folder that was emptied while the node ran. Its copies catch up under `folder`, so the
    /// next start must find that id.
    pub fn restore_owner(path: &Path, node: NodeId, layout: &Layout, folder: DataFolderId) {
        if matches!(path.join(OWNER_FILE).try_exists(), Ok(false)) {
            if matches!(path.join(LAYOUT_FILE).try_exists(), Ok(false)) {
                _ = write_checked(path, LAYOUT_FILE, &Stamp::text(None, 0));
            }
            for name in [OWNER_FILE, &twin_of(OWNER_FILE)] {
                Self::write_owner(path, name, node, layout, folder);
            }
        }
    }

    /// Reads the owner file from the disk, and writes it again if it is outdated, damaged, unreadable or gone.
    /// Otherwise the next start would take a full folder for a new one.
    pub fn scrub_owner(path: &Path, node: NodeId, layout: &Layout, folder: DataFolderId) {
        let owner = path.join(OWNER_FILE);
        let written = match read_checked(&owner) {
            Ok(Some(text)) if owner::admits_level_1(&text) => NEXT_OWNER_FILE,
            Ok(Some(text)) => {
                let twin = twin_of(OWNER_FILE);
                if read_checked(&path.join(&twin)).ok().flatten().as_ref() != Some(&text) {
                    // After a failure, the next scrub tries again.
                    _ = write_checked(path, &twin, &text);
                }
                return;
            }
            // A folder that has been emptied is new indeed.
            Ok(None) if matches!(owner.try_exists(), Ok(false)) && !has_copies(path) => return,
            Ok(None) => OWNER_FILE,
            // It may be intact, so it stays until its successor is known to be.
            Err(_) => NEXT_OWNER_FILE,
        };
        tracing::warn!(folder = %shown(path).display(), "the owner file is damaged or outdated, and is written again");
        Self::write_owner(path, written, node, layout, folder);
        let next = path.join(NEXT_OWNER_FILE);
        if written == NEXT_OWNER_FILE && matches!(read_checked(&next), Ok(Some(_))) {
            let moved = std::fs::rename(next, owner).and_then(|()| File::open(path)?.sync_all());
            if let Err(error) = moved {
                tracing::warn!(%error, folder = %shown(path).display(), "cannot replace the owner file");
            }
        }
    }

    fn write_owner(path: &Path, name: &str, node: NodeId, layout: &Layout, folder: DataFolderId) {
        let owner = Owner {
            cluster_id: layout.cluster_id,
            node,
            folder,
        };
        if let Err(error) = write_checked(path, name, &owner.to_text()) {
            tracing::warn!(%error, folder = %shown(path).display(), "cannot write the owner file");
        }
    }

    /// For a caller that can do without: it is empty if the files cannot be read, too.
    pub fn load_members(path: &Path) -> Membership {
        Self::read_members(path).unwrap_or_default()
    }

    /// Empty if both files are lost or torn. The coordinator and the other nodes know the same.
    pub fn read_members(path: &Path) -> io::Result<Membership> {
        let texts = read_twins(path, MEMBERS_FILE)?;
        let mut found = texts.iter().filter_map(|it| serde_json::from_str(it).ok());
        let mut members: Membership = found.next().unwrap_or_default();
        found.for_each(|it| _ = members.merge(&it));
        Ok(members)
    }

    /// Like [`Self::read_members`], but first writes a lost or torn one of the two files again.
    pub fn mend_members(path: &Path) -> io::Result<Membership> {
        // After a failure, the next save writes both.
        _ = mend_twins(path, MEMBERS_FILE);
        Self::read_members(path)
    }

    /// Adds to what is saved, and so fails while that cannot be read.
    pub fn save_members(path: &Path, members: &Membership) -> io::Result<()> {
        let mut all = members.clone();
        all.merge(&Self::read_members(path)?);
        write_twins(path, MEMBERS_FILE, &serde_json::to_string(&all)?)
    }

    /// Whether a copy in this folder, or on one of the node's other disks, has ever had a commit.
    pub fn has_held_mail(path: &Path) -> io::Result<bool> {
        let text = read_checked(&path.join(LAYOUT_FILE))?;
        Ok(text.is_some_and(|it| Stamp::parse(&it).layout.is_some()))
    }

    /// From now on the folder refuses any other layout.
    pub fn remember(&self, layout: &Layout) -> io::Result<()> {
        add_to_stamp(&self.path, Some(describe(layout)), self.level)
    }

    /// From now on the folder refuses builds below `level`. A lost layout file is written again.
    pub fn raise_level(path: &Path, level: u64) -> io::Result<()> {
        match path.join(OWNER_FILE).try_exists()? {
            true => add_to_stamp(path, None, level),
            // It has been emptied.
            false => Ok(()),
        }
    }

    /// Whether its level must rise before mail is served, which shuts out releases before 0.5.0.
    pub fn needs_conversion(path: &Path) -> bool {
        let text = read_checked(&path.join(LAYOUT_FILE)).ok().flatten();
        text.is_some_and(|it| is_too_old_to_serve(Stamp::parse(&it).level))
    }
}

fn add_to_stamp(path: &Path, layout: Option<String>, level: u64) -> io::Result<()> {
    // One for each folder, so that a disk that hangs holds up no other.
    static TURNS: Mutex<BTreeMap<Inode, Arc<Mutex<()>>>> = Mutex::new(BTreeMap::new());
    let inode = Inode::of(&std::fs::metadata(path)?);
    let turn = (TURNS
        .lock()
        .expect("a panic ends the process")
        .entry(inode)
        .or_default())
    .clone();
    let _turn = turn.lock();
    let found = read_checked(&path.join(LAYOUT_FILE))?;
    let stamp = found.as_deref().map_or_else(Stamp::default, Stamp::parse);
    let text = Stamp::text(layout.or(stamp.layout).as_deref(), level.max(stamp.level));
    match found.as_ref() == Some(&text) {
        true => Ok(()),
        false => checked::replace_checked(path, LAYOUT_FILE, &text),
    }
}

/// The twin speaks only for a folder that still has copies. Any other has been emptied, and is new.
fn read_owner(path: &Path) -> io::Result<Option<String>> {
    match has_copies(path) {
        true => Ok(read_twins(path, OWNER_FILE)?.into_iter().next()),
        false => read_checked(&path.join(OWNER_FILE)),
    }
}

/// It does not look into the disks that are mounted there, since one of them may hang. Their list stands for them.
fn has_copies(path: &Path) -> bool {
    let mut entries = std::fs::read_dir(path).into_iter().flatten().flatten();
    entries.any(|it| match it.file_name().as_encoded_bytes() {
        b"disks-a" | b"disks-b" => true,
        [b'd', b'b', ..] => matches!(it.path().join("log").try_exists(), Ok(true)),
        _ => false,
    })
}

/// This is stored and compared, so its wording is part of the format.
fn describe(layout: &Layout) -> String {
    let nodes: Vec<_> = layout.nodes.iter().map(NodeId::to_string).collect();
    let racks = match layout.racks.numbers() {
        [] => String::new(),
        numbers => format!(" in the racks {numbers:?}"),
    };
    format!(
        "{} databases, logs of {} bytes, nodes {}{racks} and the storage_secret with fingerprint {}",
        layout.databases,
        layout.log_bytes,
        nodes.join(" "),
        hex::encode(layout.secret_fingerprint)
    )
}
