//! Which disk gets a copy: the sound one with the fewest for its size.

use std::sync::Arc;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_replica::DataFolderId;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::manifest::{Duty, Home, Manifest};
use super::{DiskNumber, DiskRefusal, Volume, blocking};
use crate::{Host, forcing, incidents, space};

const LOOK_FOR_DISK_EVERY: Duration = Duration::from_secs(1);
const LOOK_TIMEOUT: Duration = Duration::from_secs(10);
const NO_ANSWER: &str = "it does not answer";

impl Host {
    /// Call it once for each disk, before a copy opens there.
    pub(crate) fn watch_volume(&self, volume: &Arc<Volume>) {
        if !self.0.volumes.is_single() {
            self.0.volumes.each_pacer(|it| it.gauge_apart());
        }
        incidents::keep_spell(self, volume);
        tokio::spawn(space::watch(self.clone(), volume.clone()));
        tokio::spawn(forcing::watch_set_aside(volume.clone()));
        // Whatever is mounted at the data folder is used, so that one is never missing.
        match volume.path == self.0.volumes.data_folder {
            true => _ = volume.presence.send_replace(Some(Ok(()))),
            false => drop(tokio::spawn(watch_presence(self.clone(), volume.clone()))),
        }
    }

    /// The disks that may be given copies.
    pub(super) fn sound_volumes(&self) -> Vec<Arc<Volume>> {
        let mut all = self.0.volumes.all();
        all.retain(|it| {
            self.0.volumes.duty(it.number) != Duty::Retire && self.fault_of(it).is_none()
        });
        all
    }

    /// Gives the copy a disk if it has none, and returns the id under which it answers there.
    pub(crate) async fn folder_for(
        &self,
        database: DatabaseId,
        data_folder: DataFolderId,
    ) -> Result<DataFolderId, String> {
        let volumes = &self.0.volumes;
        if volumes.is_single() {
            return Ok(data_folder);
        }
        if volumes.home(database).is_none() {
            let deadline = Instant::now() + LOOK_TIMEOUT;
            for volume in volumes.all() {
                let mut presence = volume.presence.subscribe();
                drop(timeout_at(deadline, presence.wait_for(Option::is_some)).await);
            }
        }
        let host = self.clone();
        blocking(move || {
            let volumes = &host.0.volumes;
            let home = volumes
                .home(database)
                .map_or_else(|| host.choose_home(database), Ok);
            let home = home.map_err(|it| it.to_string())?;
            let volume = volumes.get(home.disk);
            let id = volumes.identify(&volume)?;
            _ = volume.folders.finish_removal(database);
            Ok(DataFolderId(id.0 ^ home.salt))
        })
        .await
    }

    /// Ends once the disk on which the copy was opened as `folder` is no longer at its path. Its open
    /// files may still work, but the next start would not find them.
    pub(crate) async fn await_loss_of_disk(&self, database: DatabaseId, folder: DataFolderId) {
        let volumes = &self.0.volumes;
        let volume = volumes.of(database);
        let mut presence = volume.presence.subscribe();
        loop {
            (presence.changed().await).expect("the volume has the sender");
            let is_missing = matches!(&*presence.borrow(), Some(Err(why)) if why != NO_ANSWER);
            let id = volumes.manifest.read().disks[&volume.number].folder;
            let is_replaced = (id.zip(volumes.home(database)))
                .is_some_and(|(id, home)| id.0 ^ home.salt != folder.0);
            if is_missing || is_replaced {
                return;
            }
        }
    }

    fn choose_home(&self, database: DatabaseId) -> Result<Home, DiskRefusal> {
        let mut sound = self.sound_volumes();
        let old = self.0.volumes.manifest.read().old_copies.clone();
        sound.retain(|it| !old.contains(&(database, it.number)));
        // The manifest may have lost a write, or the first disk was added as this copy began.
        let has_files = |it: &Volume| it.folders.has_copy(database).unwrap_or(false);
        let rank = |it: &Arc<Volume>| (has_files(it), it.spare_bytes() > 0);
        let best = sound.iter().map(rank).max();
        sound.retain(|it| Some(rank(it)) == best);
        self.0.volumes.change(|manifest| {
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

async fn watch_presence(host: Host, volume: Arc<Volume>) {
    loop {
        let (host, looked_at) = (host.clone(), volume.clone());
        let presence = blocking(move || {
            host.0.volumes.identify(&looked_at)?;
            if looked_at.pacer.space().report().is_none() {
                looked_at.pacer.space().sample(&*looked_at.disk());
            }
            Ok(())
        });
        let mut looking = std::pin::pin!(presence);
        let presence = Some(match timeout(LOOK_TIMEOUT, &mut looking).await {
            Ok(presence) => presence,
            Err(_) => {
                volume.presence.send_replace(Some(Err(NO_ANSWER.into())));
                looking.await
            }
        });
        if volume.presence.send_replace(presence.clone()) != presence
            && let Some(Err(problem)) = presence
        {
            tracing::error!("disk {}: {problem}", volume.number);
        }
        sleep(LOOK_FOR_DISK_EVERY).await;
    }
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
