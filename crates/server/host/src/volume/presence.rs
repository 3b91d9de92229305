//! Looks at each disk again and again, on a thread, so that nothing else has to wait for one.

use std::sync::Arc;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_process::files::Inode;
use candor_process::small_file;
use candor_replica::DataFolderId;
use tokio::time::timeout;

use super::Disks;
use super::manifest::Manifest;
use super::{Volume, blocking, disposal};
use crate::{incidents, space};

const LOOK_AT_DISK_EVERY: Duration = Duration::from_secs(1);
const LOOK_AT_DATA_FOLDER_EVERY: Duration = Duration::from_secs(2);
pub(super) const LOOK_TIMEOUT: Duration = Duration::from_secs(10);
pub(super) const NO_ANSWER: &str = "it does not answer";
pub(super) const OWNER_FILE: &str = "owner";

#[derive(Clone, PartialEq)]
pub(super) enum Presence {
    Unseen,
    There,
    /// It hangs, or cannot be listed. Its copies go on for as long as they can.
    Failing(String),
    /// Its path leads to another folder, or to none.
    Missing(String),
}

/// The folders in which a copy was opened.
#[derive(Clone, Copy)]
pub(crate) struct OpenedIn {
    pub data_folder: DataFolderId,
    /// The id under which the copy answers.
    pub folder: DataFolderId,
}

impl Volume {
    pub fn is_missing(&self) -> bool {
        matches!(*self.presence.borrow(), Presence::Missing(_))
    }

    /// Ends once an operator has put another disk in its place. Its requests may never end.
    pub async fn await_replacement(&self) {
        drop(self.is_replaced.subscribe().wait_for(|&it| it).await);
    }

    fn spawn_until_replaced(self: &Arc<Self>, task: impl Future<Output = ()> + Send + 'static) {
        let volume = self.clone();
        tokio::spawn(async move {
            tokio::select! {
                () = task => {}
                () = volume.await_replacement() => {}
            }
        });
    }
}

impl Disks {
    /// Call it once for each disk, before a copy opens there.
    pub(crate) fn watch_volume(self: &Arc<Self>, volume: &Arc<Volume>) {
        if !self.volumes.is_single() {
            self.volumes.each_pacer(|it| it.gauge_apart());
        }
        volume.spawn_until_replaced(incidents::keep_spell(self.node.clone(), volume.clone()));
        volume.spawn_until_replaced(space::watch(self.node.clone(), volume.clone()));
        volume.spawn_until_replaced(disposal::keep_disposing(self.clone(), volume.clone()));
        match volume.path == self.volumes.data_folder {
            true => volume.spawn_until_replaced(watch_data_folder(self.clone(), volume.clone())),
            false => volume.spawn_until_replaced(watch_disk(self.clone(), volume.clone())),
        }
    }

    /// Ends once a folder in which the copy was opened is no longer at its path. Its open files may
    /// still work, but the next start would not find them.
    pub(crate) async fn await_loss_of_disk(&self, database: DatabaseId, opened_in: OpenedIn) {
        let volumes = &self.volumes;
        let volume = volumes.of(database);
        let (mut presence, mut data_folder) = (
            volume.presence.subscribe(),
            volumes.data_folder_id.subscribe(),
        );
        loop {
            let id = volumes.manifest.read().disks[&volume.number].folder;
            let is_replaced = (id.zip(volumes.home(database)))
                .is_some_and(|(id, home)| id.0 ^ home.salt != opened_in.folder.0);
            if is_replaced || *data_folder.borrow() != Some(opened_in.data_folder) {
                return;
            }
            tokio::select! {
                // The copy may have found the disk before the next look did.
                _ = presence.changed() => if volume.is_missing() { return },
                _ = data_folder.changed() => {}
            }
        }
    }

    /// It blocks. If another folder has been mounted there, all copies open again. If that one
    /// lists other disks, the node starts again.
    pub(crate) fn identify_data_folder(&self) -> Result<DataFolderId, String> {
        let (volumes, id) = (&self.volumes, (self.node.identify_folder)()?);
        let last = *volumes.data_folder_id.borrow();
        if last.is_some_and(|it| it != id) {
            let _changing = volumes.changing.lock();
            let found = Manifest::load(&volumes.data_folder).map_err(|it| it.to_string())?;
            if !found.is_single() && found != *volumes.manifest.read() {
                volumes.has_other_disks.notify_one();
                return Err("the node is starting again, on the disks of its data folder".into());
            }
            tracing::warn!("the data folder was replaced while in use, so the copies open again");
        }
        (volumes.data_folder_id).send_if_modified(|it| it.replace(id) != Some(id));
        Ok(id)
    }

    /// Ends if a data folder with other disks has been mounted. The node must then start again.
    pub async fn await_other_disks(&self) {
        self.volumes.has_other_disks.notified().await;
    }
}

/// Whatever is mounted at the data folder is used, so that one is never missing.
async fn watch_data_folder(disks: Arc<Disks>, volume: Arc<Volume>) {
    let mut known = None;
    loop {
        let (disks, looked_at) = (disks.clone(), volume.clone());
        known = blocking(move || {
            // After an error the last list stands.
            _ = looked_at.list_files(|| true);
            incidents::recall_spell(&disks.node, &looked_at);
            let inode = std::fs::metadata(&looked_at.path)
                .map(|it| Inode::of(&it))
                .ok();
            // The copies are in no hurry to leave their files for a bare mount point.
            let is_taken_up = inode != known
                && matches!(looked_at.path.join(OWNER_FILE).try_exists(), Ok(true))
                && disks.identify_data_folder().is_ok();
            if is_taken_up { inode } else { known }
        })
        .await;
        volume
            .presence
            .send_if_modified(|it| std::mem::replace(it, Presence::There) != *it);
        candor_cluster::sleep_aligned(LOOK_AT_DATA_FOLDER_EVERY).await;
    }
}

async fn watch_disk(disks: Arc<Disks>, volume: Arc<Volume>) {
    loop {
        let (disks, looked_at) = (disks.clone(), volume.clone());
        let mut looking = std::pin::pin!(blocking(move || look_at_disk(&disks, &looked_at)));
        let note = |presence: Presence| {
            if volume.presence.send_replace(presence.clone()) != presence
                && let Presence::Failing(problem) | Presence::Missing(problem) = presence
            {
                tracing::error!("disk {}: {problem}", volume.number);
            }
        };
        match timeout(LOOK_TIMEOUT, &mut looking).await {
            Ok(presence) => note(presence),
            Err(_) => {
                note(Presence::Failing(NO_ANSWER.into()));
                note(looking.await);
            }
        }
        tokio::time::sleep(LOOK_AT_DISK_EVERY).await;
    }
}

fn look_at_disk(disks: &Arc<Disks>, volume: &Volume) -> Presence {
    if let Err(problem) = disks.volumes.identify(volume) {
        return Presence::Missing(problem);
    }
    if volume.pacer.space().report().is_none() {
        volume.pacer.space().sample(&*volume.disk());
    }
    incidents::recall_spell(&disks.node, volume);
    // The kernel knows names by heart. Only a read shows that a disk without copies hangs.
    let owner = small_file::read(&volume.path.join(OWNER_FILE));
    if owner.is_err_and(|it| it.kind() == std::io::ErrorKind::TimedOut) {
        return Presence::Failing(NO_ANSWER.into());
    }
    match volume.list_files(|| disks.volumes.identify(volume).is_ok()) {
        Ok(()) => Presence::There,
        Err(error) => Presence::Failing(format!("it cannot be listed: {error}")),
    }
}
