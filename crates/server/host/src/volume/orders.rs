//! Adding and retiring a disk. An order only changes the manifest, and `relocation` does the rest.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_replica::{DataFolderId, NodeId};
use serde::{Deserialize, Serialize};

use super::Disks;
use super::manifest::{Duty, Home, LastSeen, numbered};
use super::presence::{LOOK_TIMEOUT, NO_ANSWER, Presence};
use super::{DiskNumber, FIRST_DISK, MAX_DISKS, Volume, blocking};
use crate::peers::Asker;
use crate::wire::{Question, Response};

const ORDER_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum DiskOrder {
    Add,
    /// The operator's word that another disk is at the path for good.
    Replace,
    Retire,
    /// The operator's word that a retired disk is gone for good, with whatever it still held.
    Forget,
}

#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
pub enum DiskRefusal {
    #[error("the node has no such disk; see `candor disk list`")]
    NoSuchDisk,
    #[error("disks are numbered from {FIRST_DISK} to {MAX_DISKS}")]
    BadNumber,
    #[error("{0} is no folder. Mount the disk there, or make it a link to a folder on the disk")]
    NoFolder(String),
    #[error("{0} still has the files of old copies. Move its db* folders away first")]
    NotEmpty(String),
    #[error("{0}")]
    Unusable(String),
    #[error("the node has no other sound disk with room. Add one, or drain the node")]
    NoOtherDisk,
    #[error("the node cannot save its list of disks: {0}")]
    NotSaved(String),
    #[error("the node does not answer. Run the command again once it is up")]
    NoAnswer,
    #[error(
        "a node restores from an archive into its data_dir alone. Let it finish without any \
         disk<K> folder there, and then use `candor disk add`"
    )]
    Restoring,
}

impl From<io::Error> for DiskRefusal {
    fn from(error: io::Error) -> Self {
        Self::NotSaved(error.to_string())
    }
}

impl Disks {
    /// Returns once the node has saved the order. Giving it again does no harm.
    pub async fn order_disk(
        &self,
        node: NodeId,
        disk: DiskNumber,
        order: DiskOrder,
    ) -> Result<(), DiskRefusal> {
        let question = || Question::Disk(disk, order);
        let answers = self.peers.order(&[node], question, ORDER_TIMEOUT).await;
        match answers.map(|mut it| it.pop()) {
            Ok(Some(Response::Disk(outcome))) => outcome,
            _ => Err(DiskRefusal::NoAnswer),
        }
    }

    pub(crate) fn obey_disk_order(
        self: &Arc<Self>,
        disk: DiskNumber,
        order: DiskOrder,
        asker: Asker,
    ) {
        let disks = self.clone();
        self.node.runtime.spawn(async move {
            let worker = disks.clone();
            let outcome = match order {
                DiskOrder::Add => disks.add_disk(disk, false).await,
                DiskOrder::Replace => disks.add_disk(disk, true).await,
                DiskOrder::Retire => blocking(move || worker.retire_disk(disk)).await,
                DiskOrder::Forget => blocking(move || worker.forget_disk(disk)).await,
            };
            disks.peers.respond(asker, Response::Disk(outcome));
        });
    }

    async fn add_disk(
        self: &Arc<Self>,
        disk: DiskNumber,
        is_replaced: bool,
    ) -> Result<(), DiskRefusal> {
        if !(FIRST_DISK..=MAX_DISKS).contains(&disk) {
            return Err(DiskRefusal::BadNumber);
        } else if self.restoring.as_ref().is_some_and(|it| it.is_unfinished()) {
            return Err(DiskRefusal::Restoring);
        }
        let disks = self.clone();
        let examining = blocking(move || disks.examine_disk(disk, is_replaced));
        let examined = tokio::time::timeout(LOOK_TIMEOUT, examining).await;
        let (volume, id) = examined.map_err(|_| DiskRefusal::Unusable(NO_ANSWER.into()))??;
        let disks = self.clone();
        blocking(move || disks.take_up_disk(volume, id)).await?;
        // So that the next status raises no alarm for it.
        let mut presence = self.volumes.get(disk).presence.subscribe();
        let looking = presence.wait_for(|it| *it == Presence::There);
        drop(tokio::time::timeout(LOOK_TIMEOUT / 2, looking).await);
        Ok(())
    }

    /// It blocks for as long as the disk hangs, and so holds no lock. The data folder has no id here.
    fn examine_disk(
        &self,
        disk: DiskNumber,
        is_replaced: bool,
    ) -> Result<(Arc<Volume>, Option<DataFolderId>), DiskRefusal> {
        let volumes = &self.volumes;
        let before = volumes.manifest.read().clone();
        let known = before.disks.get(&disk).copied();
        let entry = known.unwrap_or_default();
        let path = entry.path(&volumes.data_folder, disk);
        if !path.is_dir() {
            return Err(DiskRefusal::NoFolder(path.display().to_string()));
        } else if known.is_some() && before.is_single() {
            return Ok((volumes.first(), None));
        }
        let held = Vec::from_iter(before.copies_on(disk).map(|it| it.0));
        let is_in_use = known.is_some_and(|it| it.duty != Duty::Retire);
        let is_known =
            |id: &u32| held.contains(id) || before.old_copies.contains(&(DatabaseId(*id), disk));
        let found = numbered(&path, "db").map_err(|it| DiskRefusal::Unusable(it.to_string()))?;
        let has_strays = found.iter().any(|it| !is_known(it));
        if has_strays && (is_replaced || !is_in_use) {
            return Err(DiskRefusal::NotEmpty(path.display().to_string()));
        }
        let volume = volumes.attach(disk, entry)?;
        let may_hold_mail = !held.is_empty() || before.seen_on(disk) != LastSeen::default();
        let must_be_same = !is_replaced && (is_in_use || may_hold_mail);
        let id = (volume.identify)(entry.folder.filter(|_| must_be_same));
        let id = Some(id.map_err(DiskRefusal::Unusable)?).filter(|_| !entry.is_data_folder);
        Ok((volume, id))
    }

    fn take_up_disk(
        self: &Arc<Self>,
        mut volume: Arc<Volume>,
        id: Option<DataFolderId>,
    ) -> Result<(), DiskRefusal> {
        let (volumes, disk) = (&self.volumes, volume.number);
        let _ordering = volumes.ordering.lock();
        let known = volumes.manifest.read().disks.get(&disk).copied();
        if known.is_some() && volumes.is_single() {
            return Ok(());
        }
        let is_another = known.is_some_and(|it| it.folder != id);
        let mut entry = known.unwrap_or_default();
        (entry.folder, entry.duty, entry.is_forgotten) = (id, Duty::Fill, false);
        // First, so that no request to the old disk can reach a copy on the new one.
        if is_another {
            volume = volumes.attach_anew(disk, entry)?;
            volume.assume(volumes.manifest.read().seen_on(disk));
        }
        let saving = volumes.change(|manifest| {
            if is_another {
                manifest.forget_files_on(disk);
            }
            if manifest.is_single() {
                manifest.adopt_copies(&volumes.data_folder);
                let home = Home {
                    disk: FIRST_DISK,
                    salt: 0,
                };
                manifest
                    .homes
                    .extend(self.copies.hosted().map(|it| (it, home)));
            }
            manifest.disks.insert(disk, entry);
        });
        if is_another || (known.is_none() && saving.is_ok()) {
            self.watch_volume(&volume);
        }
        saving?;
        *volume.refused_copy.lock() = None;
        tracing::info!("disk {disk} is in use, at {}", volume.path.display());
        Ok(())
    }

    fn forget_disk(&self, disk: DiskNumber) -> Result<(), DiskRefusal> {
        let volumes = &self.volumes;
        let volume = volumes.all().into_iter().find(|it| it.number == disk);
        let volume = volume.ok_or(DiskRefusal::NoSuchDisk)?;
        if matches!(
            *volume.presence.borrow(),
            Presence::Unseen | Presence::There
        ) {
            return Err(DiskRefusal::Unusable(
                "it is still there. Unmount it first".into(),
            ));
        } else if volumes.manifest.read().copies_on(disk).next().is_some() {
            let why = "it still has copies. Use `candor disk retire --wait` first";
            return Err(DiskRefusal::Unusable(why.into()));
        }
        self.retire_disk(disk)?;
        volumes.change(|manifest| {
            manifest.forget_files_on(disk);
            (manifest.disks.entry(disk)).and_modify(|it| it.is_forgotten = true);
        })?;
        volume.assume(LastSeen::default());
        tracing::warn!("an operator has said that disk {disk} is gone for good");
        Ok(())
    }

    pub(super) fn retire_disk(&self, disk: DiskNumber) -> Result<(), DiskRefusal> {
        let volumes = &self.volumes;
        let _ordering = volumes.ordering.lock();
        let before = volumes.manifest.read().clone();
        if before.disks.get(&disk).ok_or(DiskRefusal::NoSuchDisk)?.duty == Duty::Retire {
            return Ok(());
        }
        let size = |id| self.copy_bytes(self.status_of(id).as_deref());
        let needed: u64 = before.copies_on(disk).map(size).sum();
        let others = self
            .sound_volumes()
            .into_iter()
            .filter(|it| it.number != disk);
        let room = others
            .map(|it| it.spare_bytes())
            .reduce(u64::saturating_add);
        if room.is_none_or(|it| it < needed) {
            return Err(DiskRefusal::NoOtherDisk);
        }
        volumes.change(|it| it.set_duty(disk, Duty::Retire))?;
        tracing::warn!("disk {disk} is being retired: its copies go to this node's other disks");
        Ok(())
    }
}
