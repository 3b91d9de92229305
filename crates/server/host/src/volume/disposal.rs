//! The one place where a copy's files are deleted. That takes a [`SpareProof`], and files whose history
//! the database lacks are set aside instead. The rules are in `candor_replica`'s `removal`.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_replica::{Chore, Clearance, DataFolderId, ReadFiles, SpareProof, Verdict};
use candor_store::Position;
use tokio::time::timeout;

use super::Disks;
use super::inventory::Finding;
use super::presence::Presence;
use super::{Volume, blocking, mirror};
use crate::set_aside::read_contents;
use crate::wire::{Question, Response};

const HISTORY_TIMEOUT: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Reading a disk that fails can stall it for seconds.
const LOOKS_BETWEEN_RETRIES: u64 = 10;

impl Volume {
    /// It blocks. A crash leaves the files whole or absent. `folder` is what lies at its path now.
    fn delete_copy(&self, proof: SpareProof, folder: DataFolderId) -> io::Result<()> {
        let database = proof.database_in(folder).map_err(io::Error::other)?;
        self.release(database);
        self.folders.remove_copy(proof, folder)?;
        self.copy_folders.lock().remove(&database);
        Ok(())
    }
}

impl Disks {
    /// It blocks. The copy must be closed.
    pub(crate) fn remove_copy(&self, database: DatabaseId, proof: SpareProof) -> io::Result<()> {
        let volume = self.volumes.of(database);
        // As `folder_for` finds it.
        let folder = match self
            .volumes
            .home(database)
            .filter(|_| !self.volumes.is_single())
        {
            Some(home) => (self.volumes.identify(&volume)).map(|it| DataFolderId(it.0 ^ home.salt)),
            None => (self.node.identify_folder)(),
        };
        volume.delete_copy(proof, folder.map_err(io::Error::other)?)?;
        self.volumes.change(|it| _ = it.homes.remove(&database))
    }

    /// `None` if the active does not answer.
    pub(crate) async fn judge(&self, clearance: &Clearance, files: &ReadFiles) -> Option<Verdict> {
        let asking = (self.peers).ask(clearance.record().active, Question::History(files.database));
        match timeout(HISTORY_TIMEOUT, asking).await {
            Ok(Response::History(kept)) => Some(clearance.judge(files, &kept)),
            _ => None,
        }
    }

    async fn clear_old_files(&self, database: DatabaseId) -> Option<Clearance> {
        // By the record as last seen, to spare the coordinator a read.
        self.has_whole_copy(database).then_some(())?;
        let (record, active) = self.peers.read_record_and_active(database).await?;
        let own = self.status_of(database);
        Clearance::for_old_files(self.node.me(), own.as_deref(), record, &active)
    }

    pub(super) async fn reads_every_page_right(&self, database: DatabaseId) -> bool {
        let (through, verify) = (Position(0), true);
        let report = self
            .peers
            .chore(self.node.me(), database, Chore { through, verify });
        report.await.is_some_and(|it| it.unrepairable == 0)
    }

    /// Does nothing while the proof is lacking. The files of a copy that had stopped working are
    /// never deleted, since a write to them may still be under way.
    async fn dispose_of_old_copy(
        self: &Arc<Self>,
        volume: &Arc<Volume>,
        database: DatabaseId,
    ) -> io::Result<()> {
        let (disks, key) = (self.clone(), (database, volume.number));
        let may_be_deleted = disks.volumes.manifest.read().old_copies.contains(&key);
        let Some(clearance) = self.clear_old_files(database).await else {
            return Ok(());
        };
        let (config, folder) = (
            self.node.store_config(database),
            volume.folders.of_copy(database),
        );
        let read = move || read_contents(&folder, config);
        let (me, contents) = (self.node.me(), blocking(read.clone()).await?);
        let is_verified = clearance.wants_verification(me, &contents);
        if is_verified && !self.reads_every_page_right(database).await {
            return Ok(());
        }
        // Until now the copy could have come back to these files, so they are read again.
        let claimed = volume.clone();
        let reading = blocking(move || {
            let volumes = &disks.volumes;
            let folder = volumes.identify(&claimed).map_err(io::Error::other)?;
            let (claim, contents) = (volumes.claim_folder(&claimed, database), read()?);
            volumes.identify(&claimed).map_err(io::Error::other)?;
            io::Result::Ok(claim.map(|it| {
                (
                    it,
                    ReadFiles {
                        database,
                        folder,
                        contents,
                    },
                )
            }))
        });
        if let Some((claim, files)) = reading.await?
            && let Some(clearance) = self.clear_old_files(database).await
            && (is_verified || !clearance.wants_verification(me, &files.contents))
            && let Some(verdict) = self.judge(&clearance, &files).await
        {
            let disks = self.clone();
            return blocking(move || {
                let (volumes, volume) = (&disks.volumes, &claim.volume);
                let folder = volumes.identify(volume).map_err(io::Error::other)?;
                match verdict {
                    Verdict::Spare(proof) if may_be_deleted => volume.delete_copy(proof, folder)?,
                    Verdict::Spare(_) => volume.note_finding(database, Finding::Spare),
                    Verdict::SetAside => disks.set_old_copy_aside(volume, database)?,
                }
                volumes.change(|it| _ = it.old_copies.remove(&key))?;
                volumes.save_inventory(volume)
            })
            .await;
        }
        Ok(())
    }

    fn set_old_copy_aside(&self, volume: &Volume, database: DatabaseId) -> io::Result<()> {
        volume.release(database);
        let path = volume.set_aside.move_copy(&*volume.disk(), database)?;
        volume.copy_folders.lock().remove(&database);
        let detail = format!(
            "the files that its copy left on disk {} may hold mail that it gave up. They are kept in {}",
            volume.number,
            path.display()
        );
        tracing::error!("database {database}: {detail}");
        self.node.recorder.data_loss(database, "diverged", detail);
        Ok(())
    }
}

/// Each disk has its own task, so that one which hangs holds up no other.
pub(super) async fn keep_disposing(disks: Arc<Disks>, volume: Arc<Volume>) {
    let volumes = &disks.volumes;
    drop(volumes.is_several.subscribe().wait_for(|&it| it).await);
    for look in 0_u64.. {
        candor_cluster::sleep_aligned(LOOK_EVERY).await;
        if *volume.presence.borrow() != Presence::There {
            continue;
        }
        let (saver, saved) = (disks.clone(), volume.clone());
        // After a failure the next round tries again.
        _ = blocking(move || {
            saver
                .volumes
                .save_inventory(&saved)
                .and(mirror::discard_abandoned(&saved))
        })
        .await;
        let mut old = volumes.old_copies(&volume);
        let listed = volumes.manifest.read().old_copies.clone();
        for (database, _) in listed.into_iter().filter(|it| it.1 == volume.number) {
            old.entry(database).or_insert(Finding::MayBeNeeded);
        }
        for (database, finding) in old {
            let is_due = match finding {
                Finding::MayBeNeeded => !volume.is_folder_claimed(database),
                Finding::Failing => look.is_multiple_of(LOOKS_BETWEEN_RETRIES),
                Finding::Spare => false,
            };
            if !is_due {
                continue;
            }
            let mut disposing = std::pin::pin!(disks.dispose_of_old_copy(&volume, database));
            let outcome = loop {
                match timeout(super::presence::LOOK_TIMEOUT, &mut disposing).await {
                    Ok(outcome) => break outcome,
                    // A disk may take reads, and still hang at a deletion.
                    Err(_) if volume.is_folder_claimed(database) => {
                        volume.note_finding(database, Finding::Failing);
                    }
                    Err(_) => {}
                }
            };
            if let Err(error) = outcome
                && finding != Finding::Failing
            {
                let disk = volume.number;
                tracing::warn!("database {database}: its old files stay on disk {disk}: {error}");
                volume.note_finding(database, Finding::Failing);
            }
        }
    }
}
