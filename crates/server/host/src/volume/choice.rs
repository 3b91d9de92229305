//! Which disk gets a copy: the sound one with the fewest for its size.

use std::sync::Arc;

use candor_disk::DatabaseId;
use candor_replica::DataFolderId;
use tokio::time::{Instant, timeout_at};

use super::Disks;
use super::departure::Obstacle;
use super::manifest::{Duty, Home, Manifest};
use super::presence::{LOOK_TIMEOUT, Presence};
use super::{DiskNumber, DiskRefusal, Volume, blocking};
use crate::CopyReport;

impl Disks {
    /// The disks that may be given copies.
    pub(super) fn sound_volumes(&self) -> Vec<Arc<Volume>> {
        let mut all = self.volumes.all();
        all.retain(|it| {
            self.volumes.duty(it.number) != Duty::Retire && self.fault_of(it).is_none()
        });
        all
    }

    /// Gives the copy a disk if it has none, and returns the id under which it answers there.
    pub(crate) async fn folder_for(
        self: &Arc<Self>,
        database: DatabaseId,
        data_folder: DataFolderId,
    ) -> Result<DataFolderId, String> {
        let volumes = &self.volumes;
        if volumes.is_single() {
            return Ok(data_folder);
        }
        if volumes.home(database).is_none() {
            let deadline = Instant::now() + LOOK_TIMEOUT;
            for volume in volumes.all() {
                let mut presence = volume.presence.subscribe();
                drop(timeout_at(deadline, presence.wait_for(|it| *it != Presence::Unseen)).await);
            }
        }
        let disks = self.clone();
        blocking(move || {
            let volumes = &disks.volumes;
            let home = volumes
                .home(database)
                .map_or_else(|| disks.choose_home(database), Ok);
            let home = home.map_err(|it| it.to_string())?;
            let volume = volumes.get(home.disk);
            let id = volumes.identify(&volume)?;
            _ = volume.folders.finish_removal(database);
            Ok(DataFolderId(id.0 ^ home.salt))
        })
        .await
    }

    /// The disk to which the copy should go. One that goes without its files returns to those that
    /// it left last, if it can.
    pub(super) async fn choose_target(
        &self,
        database: DatabaseId,
        has_files: bool,
    ) -> Result<Arc<Volume>, Obstacle> {
        let manifest = self.volumes.manifest.read().clone();
        let (mut sound, from) = (self.sound_volumes(), self.disk_of(database));
        let is_share = has_files && manifest.disks[&from].duty != Duty::Retire;
        sound.retain(|it| {
            it.number != from && (!is_share || self.volumes.duty(it.number) == Duty::Fill)
        });
        let (mut free, mut obstacle) = (Vec::new(), DiskRefusal::NoOtherDisk.into());
        let bytes = self.database_bytes(database).await;
        for volume in sound {
            let is_listed = manifest.old_copies.contains(&(database, volume.number));
            let is_claimed = volume.is_folder_claimed(database);
            match volume.has_folder(database) {
                true if is_listed && !has_files && !is_claimed => return Ok(volume),
                true => obstacle = Obstacle::OldFiles,
                false if is_claimed => obstacle = Obstacle::OldFiles,
                false if self.room_on(&volume, &manifest).await >= bytes => free.push(volume),
                false => {}
            }
        }
        let disk = emptiest(&manifest, &free).ok_or(obstacle)?;
        Ok(self.volumes.get(disk))
    }

    /// Less what the copies that are still being filled there may yet take.
    async fn room_on(&self, volume: &Volume, manifest: &Manifest) -> u64 {
        let mut promised = 0;
        for id in manifest.copies_on(volume.number) {
            promised += match self.status_of(id) {
                Some(it) if it.caught_up && !it.seeding => {
                    it.pages_unconfirmed * candor_store::PAGE_BYTES as u64
                }
                _ => self.database_bytes(id).await,
            };
        }
        volume.spare_bytes().saturating_sub(promised)
    }

    /// The room that a copy needs here. One that is closed or empty cannot tell, so all are asked.
    async fn database_bytes(&self, database: DatabaseId) -> u64 {
        let (hosts, mut bytes) = (self.node.hosts(database), self.copy_bytes(None));
        if !hosts.contains(&self.node.me()) {
            return 0;
        }
        for node in hosts {
            let report = self.peers.report(node).await;
            if let Some(CopyReport::Open(it)) =
                report.and_then(|mut it| it.copies.remove(&database))
            {
                bytes = bytes.max(self.copy_bytes(Some(&it)));
            }
        }
        bytes
    }

    fn choose_home(&self, database: DatabaseId) -> Result<Home, DiskRefusal> {
        let mut sound = self.sound_volumes();
        let old = self.volumes.manifest.read().old_copies.clone();
        sound.retain(|it| !old.contains(&(database, it.number)));
        // The manifest may have lost a write, or the first disk was added as this copy began.
        let rank = |it: &Arc<Volume>| (it.has_folder(database), it.spare_bytes() > 0);
        let best = sound.iter().map(rank).max();
        sound.retain(|it| Some(rank(it)) == best);
        self.volumes.change(|manifest| {
            sound.retain(|it| !it.is_folder_claimed(database));
            let disk = emptiest(manifest, &sound).ok_or(DiskRefusal::NoOtherDisk)?;
            Ok(*(manifest.homes.entry(database)).or_insert(Home { disk, salt: 0 }))
        })?
    }
}

pub(super) fn emptiest(manifest: &Manifest, among: &[Arc<Volume>]) -> Option<DiskNumber> {
    emptiest_of(
        manifest,
        among.iter().map(|it| (it.number, it.total_bytes())),
    )
}

fn emptiest_of(
    manifest: &Manifest,
    sizes: impl IntoIterator<Item = (DiskNumber, u64)>,
) -> Option<DiskNumber> {
    let load = |&(disk, bytes): &_| load(manifest.copies_on(disk).count() + 1, bytes);
    let best = sizes.into_iter().min_by(|a, b| load(a).total_cmp(&load(b)));
    best.map(|it| it.0)
}

/// How crowded a disk of that size is with that many copies.
pub(super) fn load(copies: usize, disk_bytes: u64) -> f64 {
    copies as f64 / disk_bytes.max(1) as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_disk_gets_copies_by_its_size() {
        let (mut manifest, sizes) = (
            Manifest::default(),
            [(1, 4 << 40), (2, 8 << 40), (3, 12 << 40)],
        );
        for database in (0..48).map(DatabaseId) {
            let disk = emptiest_of(&manifest, sizes).unwrap();
            manifest.homes.insert(database, Home { disk, salt: 0 });
        }
        assert_eq!(
            sizes.map(|it| manifest.copies_on(it.0).count()),
            [8, 16, 24]
        );
    }
}
