//! Which data folder lies at a running node's path (I11).
//!
//! A disk that is mounted late, or unmounted, changes that. Each copy then opens again in
//! the other folder. It must answer under that folder's id from then on: a
//! failover would otherwise look for its commits in the wrong one.
//!
//! The path can change between a check and a write, so both go through one `PinnedFolder`.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use candor_cluster::{Build, Layout};
use candor_config::Config;
use candor_config::data_folder::{DataFolder, FolderError};
use candor_host::Host;
use candor_process::files::{FolderLock, Inode};
use candor_process::pinned_folder::PinnedFolder;
use candor_replica::{DataFolderId, NodeId};
use parking_lot::Mutex;

const SCRUB_INTERVAL: Duration = Duration::from_secs(10);

type Turn = Arc<Mutex<()>>;

pub struct Mounts {
    path: PathBuf,
    node: NodeId,
    layout: Layout,
    /// Every folder that this process has claimed at the path. It is never locked while a disk is touched.
    claimed: Mutex<Vec<(Inode, DataFolder)>>,
    /// Held while that folder is claimed. So one that hangs does not hold up the next at the path.
    turns: Mutex<Vec<(Inode, Turn)>>,
}

impl Mounts {
    pub fn new(config: &Config, first: DataFolder, lock: FolderLock) -> Self {
        Self {
            path: config.data_dir.clone(),
            node: config.node,
            layout: config.cluster.layout(),
            claimed: Mutex::new(vec![(hold(lock), first)]),
            turns: Mutex::default(),
        }
    }

    /// For one of several disks. Nothing is claimed yet.
    pub fn of_disk(config: &Config, path: &Path) -> Self {
        Self {
            path: path.to_owned(),
            node: config.node,
            layout: config.cluster.layout(),
            claimed: Mutex::default(),
            turns: Mutex::default(),
        }
    }

    /// Leaves any folder but the `expected` one untouched, so a bare mount point is never taken for an empty disk.
    pub fn identify_disk(
        &self,
        expected: Option<DataFolderId>,
    ) -> Result<DataFolderId, FolderError> {
        let Some(expected) = expected else {
            return self.identify();
        };
        let missing = || FolderError::MissingDisk(self.path.clone());
        let folder = PinnedFolder::open(&self.path).map_err(|_| missing())?;
        let found = match self.claimed_id(&folder) {
            None => DataFolder::read_id(folder.path(), self.node, &self.layout)?,
            claimed => claimed,
        };
        match found == Some(expected) && self.take_up(&folder, folder.path())? == expected {
            true => Ok(expected),
            false => Err(missing()),
        }
    }

    /// Never returns. A disk can lose the one write of the owner or layout file like any other.
    pub async fn keep_scrubbing(self: Arc<Self>, host: Host) {
        let mut rises = host.node().level_rises();
        loop {
            let (mounts, level) = (self.clone(), host.node().level());
            let _ = tokio::task::spawn_blocking(move || mounts.scrub(level)).await;
            let _ = tokio::time::timeout(SCRUB_INTERVAL, rises.changed()).await;
        }
    }

    fn claimed_id(&self, pinned: &PinnedFolder) -> Option<DataFolderId> {
        (self.claimed.lock().iter())
            .find(|(known, folder)| *known == pinned.inode && !folder.is_unread)
            .map(|(_, folder)| folder.id)
    }

    fn scrub(&self, level: u64) {
        if let Ok(folder) = PinnedFolder::open(&self.path)
            && let Some(id) = self.claimed_id(&folder)
        {
            DataFolder::scrub_owner(folder.path(), self.node, &self.layout, id);
            if let Err(error) = DataFolder::raise_level(folder.path(), level) {
                tracing::warn!(%error, folder = %self.path.display(), "cannot write the layout file");
            }
        }
    }

    fn turn_for(&self, inode: Inode) -> Turn {
        let mut turns = self.turns.lock();
        if let Some((_, turn)) = turns.iter().find(|it| it.0 == inode) {
            return turn.clone();
        }
        let turn = Turn::default();
        turns.push((inode, turn.clone()));
        turn
    }

    /// Claims the folder, as a start would, if it is not one that this process knows.
    pub fn identify(&self) -> Result<DataFolderId, FolderError> {
        let look = || PinnedFolder::open(&self.path);
        let pinned = look().or_else(|error| match error.kind() {
            ErrorKind::NotFound => std::fs::create_dir_all(&self.path).and_then(|()| look()),
            _ => Err(error),
        });
        let folder = self.path.clone();
        let pinned = pinned.map_err(|cause| FolderError::Unusable { folder, cause })?;
        // Any folder will do, so a claim that hangs may go on in the one that is mounted in its place.
        self.take_up(&pinned, &self.path)
    }

    /// Makes a claim at `claimed_at`, unless this process has claimed that folder before.
    fn take_up(
        &self,
        pinned: &PinnedFolder,
        claimed_at: &Path,
    ) -> Result<DataFolderId, FolderError> {
        let (inode, path) = (pinned.inode, pinned.path());
        let turn = self.turn_for(inode);
        let _turn = turn.lock();
        let index = (self.claimed.lock().iter()).position(|it| it.0 == inode);
        if let Some(index) = index {
            let mut folder = self.claimed.lock()[index].1.clone();
            // After the next start, commits made under an id that is on no disk would seem to be elsewhere.
            if folder.is_unread
                && let Some(id) = DataFolder::read_id(path, self.node, &self.layout)?
            {
                (folder.id, folder.is_unread) = (id, false);
                self.claimed.lock()[index].1 = folder.clone();
            }
            DataFolder::restore_owner(path, self.node, &self.layout, folder.id);
            return Ok(folder.id);
        }
        let (folder, lock) =
            DataFolder::claim(claimed_at, self.node, &self.layout, Build::this().level)?;
        let mut claimed = self.claimed.lock();
        if !claimed.is_empty() {
            tracing::warn!(
                "the data folder {} has been replaced by another ({}) while the node ran. If a disk was \
             unmounted, mount it again. The copies catch up from the others",
                self.path.display(),
                folder.id
            );
        }
        let id = folder.id;
        claimed.push((hold(lock), folder));
        Ok(id)
    }
}

/// Disk threads may write until the process has ended, so only its end may release a folder.
fn hold(lock: FolderLock) -> Inode {
    let inode = lock.inode;
    std::mem::forget(lock);
    inode
}
