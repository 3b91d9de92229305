//! Adding and retiring a disk. An order only changes the manifest, and `relocation` does the rest.

use std::io;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_replica::NodeId;
use serde::{Deserialize, Serialize};

use super::manifest::{Duty, Home, numbered};
use super::{DiskNumber, FIRST_DISK, MAX_DISKS};
use crate::Host;
use crate::peers::Asker;
use crate::wire::{Question, Response};

const ORDER_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum DiskOrder {
    Add,
    /// The operator's word that another disk is at the path for good.
    Replace,
    Retire,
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

impl Host {
    /// Returns once the node has saved the order. Giving it again does no harm.
    pub async fn order_disk(
        &self,
        node: NodeId,
        disk: DiskNumber,
        order: DiskOrder,
    ) -> Result<(), DiskRefusal> {
        let asking = self.ask(node, Question::Disk(disk, order));
        match tokio::time::timeout(ORDER_TIMEOUT, asking).await {
            Ok(Response::Disk(outcome)) => outcome,
            _ => Err(DiskRefusal::NoAnswer),
        }
    }

    pub(crate) fn obey_disk_order(&self, disk: DiskNumber, order: DiskOrder, asker: Asker) {
        let host = self.clone();
        self.0.runtime.spawn_blocking(move || {
            let outcome = match order {
                DiskOrder::Add => host.add_disk(disk, false),
                DiskOrder::Replace => host.add_disk(disk, true),
                DiskOrder::Retire => host.retire_disk(disk),
            };
            host.respond(asker, Response::Disk(outcome));
        });
    }

    fn add_disk(&self, disk: DiskNumber, is_replaced: bool) -> Result<(), DiskRefusal> {
        if !(FIRST_DISK..=MAX_DISKS).contains(&disk) {
            return Err(DiskRefusal::BadNumber);
        } else if self
            .0
            .restoring
            .as_ref()
            .is_some_and(|it| it.is_unfinished())
        {
            return Err(DiskRefusal::Restoring);
        }
        let volumes = &self.0.volumes;
        let _ordering = volumes.ordering.lock();
        let before = volumes.manifest.read().clone();
        let known = before.disks.get(&disk).copied();
        let mut entry = known.unwrap_or_default();
        let path = entry.path(&volumes.data_folder, disk);
        if !path.is_dir() {
            return Err(DiskRefusal::NoFolder(path.display().to_string()));
        } else if known.is_some() && before.is_single() {
            return Ok(());
        }
        let held = Vec::from_iter(before.copies_on(disk).map(|it| it.0));
        let is_in_use = known.is_some_and(|it| it.duty != Duty::Retire);
        let is_known =
            |id: &u32| held.contains(id) || before.old_copies.contains(&(DatabaseId(*id), disk));
        let has_strays = numbered(&path, "db").iter().any(|it| !is_known(it));
        if has_strays && (is_replaced || !is_in_use) {
            return Err(DiskRefusal::NotEmpty(path.display().to_string()));
        }
        let volume = volumes.attach(disk, entry)?;
        let must_be_same = !is_replaced && (is_in_use || !held.is_empty());
        let id = (volume.identify)(entry.folder.filter(|_| must_be_same));
        let id = Some(id.map_err(DiskRefusal::Unusable)?).filter(|_| !entry.is_data_folder);
        if std::mem::replace(&mut entry.folder, id) != id {
            volume.pacer.forget_lies();
        }
        entry.duty = Duty::Fill;
        volume.pacer.space().sample(&*volume.disk());
        volumes.change(|manifest| {
            if manifest.is_single() {
                manifest.adopt_copies(&volumes.data_folder);
                let home = Home {
                    disk: FIRST_DISK,
                    salt: 0,
                };
                manifest.homes.extend(self.hosted().map(|it| (it, home)));
            }
            manifest.disks.insert(disk, entry);
        })?;
        volume.presence.send_replace(Some(Ok(())));
        if known.is_none() {
            self.watch_volume(&volume);
        }
        tracing::info!("disk {disk} is in use, at {}", path.display());
        Ok(())
    }

    pub(super) fn retire_disk(&self, disk: DiskNumber) -> Result<(), DiskRefusal> {
        let volumes = &self.0.volumes;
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
