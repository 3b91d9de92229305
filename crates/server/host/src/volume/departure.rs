//! Takes a copy to another disk of its node. To the database this is a replaced disk (I11).
//!
//! 1. The other copies must be whole: one the active, and the other its acker.
//! 2. The copy closes. The others must still be whole, and have all its log. Otherwise it opens again.
//!    Each node asks only after it has closed, so two cannot both go on.
//! 3. The manifest names the new disk and a new folder id. The copy starts empty there, and is seeded.
//! 4. Once it has read its pages back, the old files are deleted. Those of a copy that was not
//!    following the active may hold mail that the database gave up, and are left to the operator.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_replica::{CopyStatus, Input, NodeId, RoleName};
use candor_store::Position;
use tokio::time::{Instant, sleep, timeout};

use super::choice::emptiest;
use super::manifest::Home;
use super::relocation::is_whole;
use super::{DiskRefusal, Volume, blocking};
use crate::copy::{HostedCopy, Work};
use crate::{CopyReport, Host, lifecycle};

const ASK_AGAIN_DELAY: Duration = Duration::from_millis(100);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(5);
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(2);
const SLOW_OPENING_AFTER: Duration = Duration::from_secs(10);
const DEPARTURE_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Debug, thiserror::Error)]
pub enum Obstacle {
    #[error("its copy on node {0} is not healthy")]
    Unhealthy(NodeId),
    #[error("its copy on node {0} is behind")]
    Behind(NodeId),
    #[error("its copy on node {0} is changing disks")]
    Leaving(NodeId),
    #[error("no other copy is active yet")]
    NoOtherActive,
    #[error(transparent)]
    Disk(#[from] DiskRefusal),
}

type Others = BTreeMap<NodeId, Box<CopyStatus>>;

fn has_active(others: &Others) -> bool {
    (others.values()).any(|it| it.role == RoleName::Active && it.waiting.is_none())
}

impl Host {
    /// Whether the database would still have two whole copies without the one on `node`.
    pub async fn can_spare_copy(&self, database: DatabaseId, node: NodeId) -> Result<(), Obstacle> {
        match self.other_copies(database, node).await {
            Ok(_) | Err(Obstacle::Leaving(_)) => Ok(()),
            Err(obstacle) => Err(obstacle),
        }
    }

    async fn other_copies(&self, database: DatabaseId, but: NodeId) -> Result<Others, Obstacle> {
        let mut others = Others::new();
        for node in self.copies(database).into_iter().filter(|&it| it != but) {
            let mut report = self.report(node).await.ok_or(Obstacle::Unhealthy(node))?;
            if report.disks.iter().any(|it| it.leaving == Some(database)) {
                return Err(Obstacle::Leaving(node));
            }
            match report.copies.remove(&database) {
                Some(CopyReport::Open(copy)) if is_whole(&copy) => others.insert(node, copy),
                _ => return Err(Obstacle::Unhealthy(node)),
            };
        }
        let active = others.iter().find(|it| it.1.role == RoleName::Active);
        if let Some((&leader, active)) = active {
            let is_acker = |node| {
                active
                    .passives
                    .iter()
                    .any(|it| it.node == node && it.is_acker)
            };
            if let Some(&node) = others.keys().find(|&&it| it != leader && !is_acker(it)) {
                return Err(Obstacle::Behind(node));
            }
        }
        Ok(others)
    }

    /// The sound disks with room for the copy, and without files of an earlier one.
    async fn targets(
        &self,
        database: DatabaseId,
        others: &Others,
    ) -> Result<Vec<Arc<Volume>>, DiskRefusal> {
        let bytes = others.values().map(|it| self.copy_bytes(Some(it))).max();
        let (mut sound, from) = (self.sound_volumes(), self.disk_of(database));
        let old = self.0.volumes.manifest.read().old_copies.clone();
        blocking(move || {
            sound.retain(|it| {
                it.number != from
                    && Some(it.spare_bytes()) >= bytes
                    && !old.contains(&(database, it.number))
                    && matches!(it.folders.has_copy(database), Ok(false))
            });
            (!sound.is_empty())
                .then_some(sound)
                .ok_or(DiskRefusal::NoOtherDisk)
        })
        .await
    }

    /// Step 1. The copy's own task takes the next two, in [`Self::leave_disk`].
    pub(super) async fn send_off(&self, database: DatabaseId) -> Result<(), Obstacle> {
        if !self.status_of(database).is_some_and(|it| it.caught_up) && !self.is_broken(database) {
            return Err(Obstacle::Behind(self.me()));
        }
        let others = self.other_copies(database, self.me()).await?;
        self.targets(database, &others).await?;
        if !has_active(&others) {
            if let Some((&successor, _)) = others.iter().min_by_key(|it| it.1.disk_lies) {
                self.switchover(database, successor);
            }
            return Err(Obstacle::NoOtherActive);
        }
        let departure = &self.0.volumes.departure;
        departure.send_replace(Some(database));
        let mut ended = departure.subscribe();
        drop(timeout(DEPARTURE_TIMEOUT, ended.wait_for(Option::is_none)).await);
        departure.send_replace(None);
        Ok(())
    }

    pub(crate) async fn await_departure(&self, database: DatabaseId) {
        let mut departure = self.0.volumes.departure.subscribe();
        drop(departure.wait_for(|it| *it == Some(database)).await);
    }

    /// Steps 2 and 3. The copy is closed afterwards, whether or not it has another disk.
    pub(crate) async fn leave_disk(&self, copy: &Arc<HostedCopy>) {
        let database = copy.id;
        let (before, is_broken) = (self.status_of(database), self.is_broken(database));
        copy.drive(self, [Work::Input(Input::Dismiss)]);
        let is_hung = before.is_some()
            && timeout(CLOSE_TIMEOUT, lifecycle::run(self, copy))
                .await
                .is_err();
        let has_followed = before.as_ref().is_some_and(|it| it.caught_up);
        let end = copy.change(None, |it| it.replica().store().end().position);
        let log_end = end.filter(|_| has_followed).map(|it| it.1);
        copy.close("it is moving to another disk".into());
        let deadline = Instant::now() + CATCH_UP_TIMEOUT;
        while (has_followed || is_broken || is_hung)
            && let Err(obstacle) = self.switch_disk(database, log_end).await
        {
            let may_pass = matches!(obstacle, Obstacle::Behind(_) | Obstacle::Leaving(_));
            // Files with a write in flight must not be opened again.
            if !(is_hung || (may_pass && Instant::now() < deadline)) {
                tracing::warn!("database {database} stays on its disk for now: {obstacle}");
                break;
            }
            sleep(ASK_AGAIN_DELAY).await;
        }
        self.end_departure(database);
    }

    /// Runs a step of opening the copy. `None` if its disk hangs, and the copy has left for another.
    /// The step may then still end, but on files that are never opened again.
    pub(crate) async fn unless_sent_off<T>(
        &self,
        database: DatabaseId,
        step: impl Future<Output = T>,
    ) -> Option<T> {
        let (volume, mut step) = (self.0.volumes.of(database), std::pin::pin!(step));
        if let Ok(done) = timeout(SLOW_OPENING_AFTER, &mut step).await {
            return Some(done);
        }
        volume.slow_to_open.lock().insert(database);
        let done = loop {
            tokio::select! {
                done = &mut step => break Some(done),
                () = self.await_departure(database) => {}
            }
            let switched = self.switch_disk(database, None).await;
            self.end_departure(database);
            if switched.is_ok() {
                break None;
            }
        };
        volume.slow_to_open.lock().remove(&database);
        done
    }

    fn end_departure(&self, database: DatabaseId) {
        (self.0.volumes.departure)
            .send_if_modified(|it| it.take_if(|it| *it == database).is_some());
    }

    /// `log_end` is that of the closed copy, if it was following the active.
    async fn switch_disk(
        &self,
        database: DatabaseId,
        log_end: Option<Position>,
    ) -> Result<(), Obstacle> {
        let others = self.other_copies(database, self.me()).await?;
        if let Some((&node, _)) = others.iter().find(|it| Some(it.1.log_end) < log_end) {
            return Err(Obstacle::Behind(node));
        } else if !has_active(&others) {
            return Err(Obstacle::NoOtherActive);
        }
        let targets = self.targets(database, &others).await?;
        let (host, old) = (self.clone(), self.0.volumes.of(database));
        let from = old.number;
        let switching = blocking(move || {
            host.0.volumes.change(|manifest| {
                let disk = emptiest(manifest, &targets).ok_or(DiskRefusal::NoOtherDisk)?;
                let salt = crate::random();
                manifest.homes.insert(database, Home { disk, salt });
                manifest
                    .old_copies
                    .extend(log_end.map(|_| (database, from)));
                Ok::<_, DiskRefusal>(disk)
            })?
        });
        let to = switching.await?;
        tracing::info!(
            "database {database}: this copy has left disk {from}, and starts anew on disk {to}"
        );
        old.note_opening(database, true);
        // Nothing waits for this, since that disk may hang.
        self.0.runtime.spawn_blocking(move || {
            old.pacer.withdraw(database);
            old.queue.disk.release(database);
        });
        Ok(())
    }
}
