//! Takes a working copy to another disk of its node, with its files. To the database this is a restart.
//!
//! 1. The copy is verified. Its files are duplicated while it serves, again and again, until little has changed.
//! 2. The copy closes, at a time when the other two are whole. The last changes are duplicated.
//! 3. The manifest names the new disk, and the copy opens there under the folder id that it had.
//! 4. `disposal` deletes the old files.
//!
//! Files from a disk that lies, or could not be read in full, may lack commits. They get a new folder id,
//! by the rules for a copy that starts empty, and the other copies supply what is missing.
//!
//! After any failure before step 3 the copy goes on where it was.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use candor_disk::DatabaseId;
use tokio::time::{Instant, sleep, timeout};

use super::Disks;
use super::departure::{Departure, Obstacle};
use super::manifest::{Duty, Home};
use super::mirror::{Mirror, MirrorError, Progress};
use super::{DiskRefusal, Volume, blocking};

/// A round this short leaves little for the time in which the copy is closed.
const FEW_PIECES: u64 = 1024;
const LOOK_EVERY: Duration = Duration::from_millis(250);
const STALL_TIMEOUT: Duration = Duration::from_secs(30);

/// The changes to the copy's files are tracked for as long as this lasts.
pub(super) struct Copying {
    disks: Arc<Disks>,
    database: DatabaseId,
    from: Arc<Volume>,
    to: Arc<Volume>,
    /// Between two openings, files change without being tracked.
    opening: u64,
    progress: Arc<Progress>,
}

impl Disks {
    /// What it waits for is noted for the disk that is the `reason` for the move.
    pub(super) async fn move_with_files(
        self: &Arc<Self>,
        database: DatabaseId,
        to: Arc<Volume>,
        reason: &Volume,
    ) -> Result<(), Obstacle> {
        let copying = Arc::new(Copying {
            opening: self.opening_of(database).ok_or(MirrorError::Interrupted)?,
            disks: self.clone(),
            from: self.volumes.of(database),
            progress: Arc::default(),
            database,
            to,
        });
        copying.from.queue.changes.start(database);
        let (mut mirror, mut last) = (copying.begin().await?, u64::MAX);
        copying.verify_source().await?;
        loop {
            let pieces;
            (mirror, pieces) = copying.catch_up(mirror, true).await?;
            if (FEW_PIECES..std::mem::replace(&mut last, pieces)).contains(&pieces) {
                continue;
            }
            let turn = self.take_turn_to_leave(database).await;
            match self.prepare_to_close(database).await {
                Ok(()) => {
                    return turn
                        .depart(Departure::WithFiles(copying, mirror.into()))
                        .await;
                }
                Err(why) => reason.note_obstacle(database, Some(&why)),
            }
            drop(turn);
            sleep(super::relocation::round_pause()).await;
        }
    }

    fn opening_of(&self, database: DatabaseId) -> Option<u64> {
        Some(self.copies.get(&database)?.change(None, |_| ())?.0)
    }
}

impl Copying {
    async fn begin(&self) -> Result<Mirror, Obstacle> {
        let (disks, database, progress) =
            (self.disks.clone(), self.database, self.progress.clone());
        let (from, to) = (self.from.clone(), self.to.clone());
        self.on_disks(move || {
            let volumes = &disks.volumes;
            let claim = (volumes.claim_folder(&to, database)).ok_or(MirrorError::Interrupted)?;
            if to
                .folders
                .has_copy(database)
                .map_err(|it| MirrorError::Target(it.to_string()))?
            {
                return Err(Obstacle::OldFiles);
            }
            // So that whatever a failure or a crash leaves there is deleted.
            let noting = volumes.change(|it| it.old_copies.insert((database, to.number)));
            noting.map_err(DiskRefusal::from)?;
            Ok(Mirror::begin(
                &from,
                claim,
                disks.node.store_config(database).identity,
                progress,
            )?)
        })
        .await
    }

    /// Damage that was copied unseen would be held against the new disk.
    async fn verify_source(&self) -> Result<(), MirrorError> {
        let mut verifying = std::pin::pin!(self.disks.reads_every_page_right(self.database));
        while self.is_wanted() && self.disks.works(self.database) {
            if self.disks.only_lies(&self.from) {
                return Ok(());
            }
            match timeout(LOOK_EVERY, &mut verifying).await {
                Ok(true) => return Ok(()),
                Ok(false) => break,
                Err(_) => {}
            }
        }
        Err(MirrorError::Interrupted)
    }

    async fn catch_up(&self, mut mirror: Mirror, serves: bool) -> Result<(Mirror, u64), Obstacle> {
        if serves && !self.is_current() {
            return Err(MirrorError::Interrupted.into());
        }
        let changes = self.from.queue.changes.take(self.database);
        let changes = changes.ok_or(MirrorError::Interrupted)?;
        self.on_disks(move || {
            let pieces = mirror.catch_up(changes, serves)?;
            Ok((mirror, pieces))
        })
        .await
    }

    /// Whether the copy has stayed open since the tracking began.
    pub fn is_current(&self) -> bool {
        self.disks.opening_of(self.database) == Some(self.opening)
    }

    /// The end of step 2, and step 3. The copy must be closed, with no request under way.
    pub async fn finish(&self, mirror: Mirror) -> Result<(), Obstacle> {
        let (mirror, _) = self.catch_up(mirror, false).await?;
        let is_doubtful =
            mirror.has_gaps || (self.from.pacer).disk_keeps_lying(self.disks.node.now().monotonic);
        if is_doubtful {
            self.disks
                .await_leave_for_new_id(self.database, true)
                .await?;
        }
        let (disks, from, to) = (self.disks.clone(), self.from.clone(), self.to.clone());
        let placing = self.on_disks(move || {
            let claim = mirror.put_in_place()?;
            let id_of = |it| (disks.volumes.identify(it)).map_err(DiskRefusal::Unusable);
            Ok((claim, id_of(&from)?.0 ^ id_of(&to)?.0))
        });
        let (claim, change_of_id) = placing.await?;
        let (disks, database) = (self.disks.clone(), self.database);
        let (from, disk) = (self.from.clone(), self.to.number);
        let switching = blocking(move || {
            let (volumes, _claim) = (&disks.volumes, claim);
            volumes.change(|manifest| {
                let salt = match is_doubtful {
                    true => crate::random(),
                    false => manifest.homes[&database].salt ^ change_of_id,
                };
                from.leave(manifest, database, Home { disk, salt }, true);
            })
        });
        switching.await.map_err(DiskRefusal::from)?;
        let mut how = "with all its files";
        if is_doubtful {
            self.to.brought_damage.lock().insert(database);
            how = "with all its files, as far as the old disk has kept them";
        }
        self.disks.note_departure(database, &self.from, how);
        Ok(())
    }

    /// Gives up if the move has lost its reason, or either disk fails or hangs.
    async fn on_disks<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T, Obstacle> + Send + 'static,
    ) -> Result<T, Obstacle> {
        let (disks, both) = (self.disks.clone(), [self.from.clone(), self.to.clone()]);
        let mut working = std::pin::pin!(blocking(move || {
            for volume in &both {
                (disks.volumes.identify(volume)).map_err(DiskRefusal::Unusable)?;
            }
            work()
        }));
        let (mut steps, mut stepped_at) = (0, Instant::now());
        while self.is_wanted() && stepped_at.elapsed() < STALL_TIMEOUT {
            if let Ok(outcome) = timeout(LOOK_EVERY, &mut working).await {
                if let Err(Obstacle::Copying(MirrorError::Target(why))) = &outcome {
                    self.to.note_refused_copy(why);
                }
                return outcome;
            } else if std::mem::replace(&mut steps, self.progress.steps.load(Relaxed)) != steps {
                stepped_at = Instant::now();
            }
        }
        if self.is_wanted() && self.disks.works(self.database) {
            self.to.note_refused_copy("it hangs");
        }
        Err(MirrorError::Interrupted.into())
    }

    fn is_wanted(&self) -> bool {
        let duties = [&self.from, &self.to].map(|it| self.disks.volumes.duty(it.number));
        matches!(duties, [_, Duty::Fill] | [Duty::Retire, Duty::Serve])
            && self.disks.fault_of(&self.to).is_none()
            && (self.disks.fault_of(&self.from).is_none() || self.disks.only_lies(&self.from))
    }
}

impl Drop for Copying {
    fn drop(&mut self) {
        self.progress.is_cancelled.store(true, Relaxed);
        self.from.queue.changes.stop(self.database);
    }
}
