//! Decides which copies change disks: those of a retiring disk, and a new disk's share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_replica::CopyStatus;
use candor_store::PAGE_BYTES;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

use super::choice::load;
use super::manifest::Duty;
use super::{Volume, blocking};
use crate::{CopyReport, Host};

const ROUND_PAUSE_MS: u64 = 250;

/// Retires each disk that has been at fault for `retire_after`, and moves the copies that must move.
pub(crate) async fn keep_relocating(host: Host, retire_after: Duration) {
    let (mut faulty_since, mut deletions) = (BTreeMap::new(), BTreeMap::new());
    let volumes = &host.0.volumes;
    while volumes.is_single() {
        volumes.changed.notified().await;
    }
    loop {
        // Uneven, so that two nodes that gave way to each other do not meet again.
        sleep(Duration::from_millis(
            ROUND_PAUSE_MS + crate::random() % ROUND_PAUSE_MS,
        ))
        .await;
        for volume in volumes.all() {
            let disk = volume.number;
            if host.fault_of(&volume).is_none() || volumes.duty(disk) == Duty::Retire {
                faulty_since.remove(&disk);
            } else if faulty_since
                .entry(disk)
                .or_insert_with(Instant::now)
                .elapsed()
                >= retire_after
            {
                let host = host.clone();
                // If no other disk can take its copies, the planner moves them to other nodes.
                _ = blocking(move || host.retire_disk(disk)).await;
            }
            if deletions.get(&disk).is_none_or(JoinHandle::is_finished) {
                let deleting = delete_old_copies(host.clone(), volume.clone());
                deletions.insert(disk, tokio::spawn(deleting));
            }
            let is_held_up = host.relocate_for(&volume).await;
            let mut since = volume.held_up_since.lock();
            *since = is_held_up.then(|| since.unwrap_or_else(Instant::now));
        }
    }
}

async fn delete_old_copies(host: Host, volume: Arc<Volume>) {
    let old = host.0.volumes.manifest.read().old_copies.clone();
    for (database, disk) in old.into_iter().filter(|it| it.1 == volume.number) {
        if host.has_whole_copy(database) {
            let (host, volume) = (host.clone(), volume.clone());
            // After a failure the next round tries again.
            blocking(move || {
                let volumes = &host.0.volumes;
                if volumes.identify(&volume).is_ok() && volume.remove_copy(database).is_ok() {
                    _ = volumes.change(|it| it.old_copies.remove(&(database, disk)));
                }
            })
            .await;
        }
    }
}

pub(super) fn is_whole(copy: &CopyStatus) -> bool {
    copy.caught_up && !copy.seeding && copy.pages_pending == 0 && copy.disk_trouble.is_none()
}

impl Host {
    pub(super) fn status_of(&self, database: DatabaseId) -> Option<Box<CopyStatus>> {
        match self.0.copies.get(&database)?.report() {
            CopyReport::Open(status) => Some(status),
            CopyReport::Closed(_) => None,
        }
    }

    /// Also true if the copy has moved on to another node.
    pub(super) fn has_whole_copy(&self, database: DatabaseId) -> bool {
        self.0.volumes.home(database).is_none()
            || (self.status_of(database))
                .is_some_and(|it| is_whole(&it) && it.pages_unconfirmed == 0)
    }

    pub(super) fn copy_bytes(&self, copy: Option<&CopyStatus>) -> u64 {
        let pages = copy.map_or(0, |it| u64::from(it.scrubbed.1));
        pages * PAGE_BYTES as u64 + self.layout().log_bytes
    }

    /// Returns whether copies should move, and none does.
    async fn relocate_for(&self, volume: &Volume) -> bool {
        let (volumes, disk) = (&self.0.volumes, volume.number);
        let wanted = match volumes.duty(disk) {
            Duty::Serve => return false,
            Duty::Retire => volumes.manifest.read().copies_on(disk).collect(),
            Duty::Fill if self.fault_of(volume).is_some() => return false,
            Duty::Fill => self.copies_to_fill(volume),
        };
        if wanted.is_empty() && volumes.duty(disk) == Duty::Fill && self.arriving().is_none() {
            let host = self.clone();
            let end_filling = move || {
                host.0.volumes.change(|it| {
                    if it.disks[&disk].duty == Duty::Fill {
                        it.set_duty(disk, Duty::Serve);
                    }
                })
            };
            _ = blocking(end_filling).await;
        }
        let mut obstacle = None;
        for database in wanted {
            // Copies that still work go one at a time. The others have nothing to lose.
            let works = self.status_of(database).is_some_and(|it| is_whole(&it));
            if works && let Some(other) = self.arriving().filter(|&it| it != database) {
                obstacle = Some(format!("database {other}: its new copy is not whole yet"));
                continue;
            }
            *volumes.leaving.lock() = Some(database);
            if let Err(why) = self.send_off(database).await {
                obstacle = Some(format!("database {database}: {why}"));
            }
            *volumes.leaving.lock() = None;
        }
        let is_held_up = obstacle.is_some() && self.arriving().is_none();
        *volume.obstacle.lock() = obstacle;
        is_held_up
    }

    /// Whether its disk may keep the copy from ever catching up.
    pub(super) fn is_broken(&self, database: DatabaseId) -> bool {
        let volume = self.0.volumes.of(database);
        let is_unopened = volume.unopened.lock().contains(&database);
        let is_retiring = self.0.volumes.duty(volume.number) == Duty::Retire;
        is_unopened
            || (is_retiring && volume.slow_to_open.lock().contains(&database))
            || self.fault_of(&volume).is_some()
            || self
                .status_of(database)
                .is_some_and(|it| it.disk_trouble.is_some())
    }

    fn arriving(&self) -> Option<DatabaseId> {
        let old = self.0.volumes.manifest.read().old_copies.clone();
        (old.into_iter().map(|it| it.0)).find(|&it| !self.has_whole_copy(it))
    }

    /// Those of the most crowded disk, if giving up one would make the two more even.
    fn copies_to_fill(&self, new: &Volume) -> Vec<DatabaseId> {
        let sound = self.sound_volumes();
        let manifest = self.0.volumes.manifest.read().clone();
        let load = |it: &Volume, more| {
            load(
                manifest.copies_on(it.number).count() + more,
                it.total_bytes(),
            )
        };
        let fullest = sound
            .iter()
            .max_by(|a, b| load(a, 0).total_cmp(&load(b, 0)));
        let giver = fullest.filter(|it| load(it, 0) > load(new, 1));
        let fits =
            |&id: &DatabaseId| self.copy_bytes(self.status_of(id).as_deref()) <= new.spare_bytes();
        giver.map_or_else(Vec::new, |it| {
            manifest.copies_on(it.number).filter(fits).collect()
        })
    }
}
