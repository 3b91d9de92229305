//! The one place where a copy's files are deleted. That takes a [`Verdict`], and files whose history
//! the database lacks are set aside instead.
//!
//! Their pages must have been read right elsewhere too. A copy that has moved to another node asks
//! for that itself (`candor_replica`'s `dismissed`). For an old copy, the node verifies the new one.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_replica::{Assignment, Chore, EpochHistory, RoleName};
use candor_store::{LogPoint, Position};
use tokio::time::timeout;

use super::inventory::Finding;
use super::presence::Presence;
use super::{Volume, Volumes, blocking, mirror};
use crate::lifecycle::store_config;
use crate::set_aside::read_contents;
use crate::wire::{Question, Response};
use crate::{CopyReport, Host};

const HISTORY_TIMEOUT: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Reading a disk that fails can stall it for seconds.
const LOOKS_BETWEEN_RETRIES: u64 = 10;

/// What a copy's files hold.
pub(crate) enum Contents {
    /// Neither log nor pages.
    Nothing,
    Log(LogPoint, EpochHistory),
    /// Their root or map is beyond use, or they are another cluster's.
    Unknown,
}

pub(crate) enum Verdict {
    Spare(SpareProof),
    /// They may hold mail that the database has given up.
    SetAside,
}

/// The database's present history has all that the files hold. Only [`Host::judge`] makes one.
pub(crate) struct SpareProof(DatabaseId);

impl Volume {
    /// It blocks. A crash leaves the files whole or absent.
    fn delete_copy(&self, proof: SpareProof) -> io::Result<()> {
        let database = proof.database();
        self.release(database);
        self.folders.remove_copy(proof)?;
        self.copy_folders.lock().remove(&database);
        Ok(())
    }
}

impl SpareProof {
    pub fn database(&self) -> DatabaseId {
        self.0
    }
}

impl Volumes {
    /// It blocks. The copy must be closed.
    pub fn remove_copy(&self, proof: SpareProof) -> io::Result<()> {
        let database = proof.database();
        self.of(database).delete_copy(proof)?;
        self.change(|it| _ = it.homes.remove(&database))
    }
}

impl Host {
    /// `record` must have just been read from the coordinator. `None` if its active does not answer.
    pub(crate) async fn judge(
        &self,
        database: DatabaseId,
        record: &Assignment,
        contents: Contents,
    ) -> Option<Verdict> {
        let asking = self.ask(record.active, Question::History(database));
        let Ok(Response::History(kept)) = timeout(HISTORY_TIMEOUT, asking).await else {
            return None;
        };
        let is_spare = match contents {
            Contents::Nothing => true,
            Contents::Log(end, own) => record.has_history_of(end) && kept.includes(&own),
            Contents::Unknown => false,
        };
        Some(match is_spare {
            true => Verdict::Spare(SpareProof(database)),
            false => Verdict::SetAside,
        })
    }

    /// The database's record, if this node's copy is whole, and the active has an acker and lacks no page.
    async fn record_if_whole(&self, database: DatabaseId) -> Option<Assignment> {
        self.has_whole_copy(database).then_some(())?;
        let record = self.read_assignment(database).await?;
        let copy = self.report(record.active).await?.copies.remove(&database)?;
        let is_whole = matches!(copy, CopyReport::Open(active)
            if (active.role, active.epoch) == (RoleName::Active, record.epoch)
                && active.pages_pending == 0
                && active.passives.iter().any(|it| it.is_acker));
        (is_whole && !record.doubted).then_some(record)
    }

    pub(super) async fn reads_every_page_right(&self, database: DatabaseId) -> bool {
        let (through, verify) = (Position(0), true);
        let report = self.chore(self.me(), database, Chore { through, verify });
        report.await.is_some_and(|it| it.unrepairable == 0)
    }

    /// Does nothing while the proof is lacking. The files of a copy that had stopped working are
    /// never deleted, since a write to them may still be under way.
    async fn dispose_of_old_copy(
        &self,
        volume: &Arc<Volume>,
        database: DatabaseId,
    ) -> io::Result<()> {
        let (host, key) = (self.clone(), (database, volume.number));
        let may_be_deleted = host.0.volumes.manifest.read().old_copies.contains(&key);
        let Some(record) = self.record_if_whole(database).await else {
            return Ok(());
        };
        let (config, folder) = (
            store_config(self, database),
            volume.folders.of_copy(database),
        );
        let read = move || read_contents(&folder, config);
        let has_nothing = matches!(blocking(read.clone()).await?, Contents::Nothing);
        let is_hosted = record.hosts().any(|it| it == self.me());
        if is_hosted && !has_nothing && !self.reads_every_page_right(database).await {
            return Ok(());
        }
        // Until now the copy could have come back to these files, so they are read again.
        let claimed = volume.clone();
        let reading = blocking(move || {
            let volumes = &host.0.volumes;
            let (claim, contents) = (volumes.claim_folder(&claimed, database), read()?);
            volumes.identify(&claimed).map_err(io::Error::other)?;
            io::Result::Ok(claim.map(|it| (it, contents)))
        });
        if let Some((claim, contents)) = reading.await?
            && has_nothing == matches!(contents, Contents::Nothing)
            && let Some(record) = self.record_if_whole(database).await
            && let Some(verdict) = self.judge(database, &record, contents).await
        {
            let host = self.clone();
            return blocking(move || {
                let (volumes, volume) = (&host.0.volumes, &claim.volume);
                volumes.identify(volume).map_err(io::Error::other)?;
                match verdict {
                    Verdict::Spare(proof) if may_be_deleted => volume.delete_copy(proof)?,
                    Verdict::Spare(_) => volume.note_finding(database, Finding::Spare),
                    Verdict::SetAside => host.set_old_copy_aside(volume, database)?,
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
        self.0.recorder.data_loss(database, "diverged", detail);
        Ok(())
    }
}

/// Each disk has its own task, so that one which hangs holds up no other.
pub(super) async fn keep_disposing(host: Host, volume: Arc<Volume>) {
    let volumes = &host.0.volumes;
    drop(volumes.is_several.subscribe().wait_for(|&it| it).await);
    for look in 0_u64.. {
        candor_cluster::sleep_aligned(LOOK_EVERY).await;
        if *volume.presence.borrow() != Presence::There {
            continue;
        }
        let (saver, saved) = (host.clone(), volume.clone());
        // After a failure the next round tries again.
        _ = blocking(move || {
            saver
                .0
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
            let mut disposing = std::pin::pin!(host.dispose_of_old_copy(&volume, database));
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
