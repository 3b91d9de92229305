//! Closes a copy that is to change disks. A working copy takes its files along: see `copying`.
//!
//! A copy that has stopped working starts empty on the other disk, under a new folder id, and is
//! seeded. To the database that is a replaced disk (I11). It may go only if:
//!
//! - Another copy is active, and so has all the mail. If this copy still works, the third must be whole too.
//! - No other copy is on its way. Each node asks again after it has closed, so two cannot both go on.
//! - The coordinator's record has dropped it as an acker, so that no failover looks for commits on it.
//!   A record never drops its last acker, so a broken copy beside a lone active does not wait for that.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_replica::{CopyStatus, Input, NodeId, RoleName};
use candor_store::StoreError;
use tokio::sync::{MutexGuard, oneshot};
use tokio::time::{Instant, sleep, timeout};

use super::Disks;
use super::copying::Copying;
use super::manifest::Home;
use super::mirror::{Mirror, MirrorError};
use super::{DiskRefusal, Volume, Volumes, blocking};
use crate::CopyReport;
use crate::copy::{HostedCopy, Work, timers};

const ASK_AGAIN_DELAY: Duration = Duration::from_millis(100);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(5);
const DROP_ACKER_TIMEOUT: Duration = Duration::from_secs(5);
const SLOW_OPENING_AFTER: Duration = Duration::from_secs(10);
const PICK_UP_TIMEOUT: Duration = Duration::from_secs(2);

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
    #[error("the coordinator does not answer")]
    NoCoordinator,
    #[error("the coordinator's record still counts on this copy")]
    StillListed,
    #[error("this copy has not closed yet")]
    NotClosed,
    #[error("its turn comes after database {0}, whose new copy is not whole yet")]
    Queued(DatabaseId),
    #[error("the other sound disks have files of an earlier copy of it")]
    OldFiles,
    #[error(transparent)]
    Copying(#[from] MirrorError),
    #[error(transparent)]
    Disk(#[from] DiskRefusal),
}

pub(super) enum Departure {
    WithFiles(Arc<Copying>, Box<Mirror>),
    Empty,
}

/// Waits for the copy's own task, which alone opens and closes it.
pub(super) struct DepartureOrder {
    database: DatabaseId,
    departure: Departure,
    outcome: oneshot::Sender<Result<(), Obstacle>>,
}

/// While it lasts, the node reports that the copy is leaving, and none of its other copies does.
pub(super) struct Turn<'a> {
    volumes: &'a Volumes,
    database: DatabaseId,
    _turn: MutexGuard<'a, ()>,
}

impl Turn<'_> {
    pub async fn depart(self, departure: Departure) -> Result<(), Obstacle> {
        let (outcome, mut ended) = oneshot::channel();
        self.volumes.departure.send_replace(Some(DepartureOrder {
            database: self.database,
            departure,
            outcome,
        }));
        let outcome = match timeout(PICK_UP_TIMEOUT, &mut ended).await {
            Ok(outcome) => outcome,
            Err(_) => {
                // An order that has been picked up is carried out all the same.
                self.volumes.departure.send_replace(None);
                ended.await
            }
        };
        outcome.unwrap_or(Err(Obstacle::NotClosed))
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        *self.volumes.leaving.lock() = None;
    }
}

/// A database's other copies. `None` stands for one that is closed, or does not answer.
struct Others(BTreeMap<NodeId, Option<Box<CopyStatus>>>);

impl Others {
    fn open(&self) -> impl Iterator<Item = (NodeId, &CopyStatus)> {
        (self.0.iter()).filter_map(|(&node, copy)| Some((node, copy.as_deref()?)))
    }

    /// It may be waiting for a passive.
    fn active(&self) -> Option<(NodeId, &CopyStatus)> {
        let actives = self.open().filter(|it| it.1.role == RoleName::Active);
        actives.max_by_key(|it| it.1.epoch)
    }

    fn expect_whole(&self) -> Result<(), Obstacle> {
        if let Some((&node, _)) =
            (self.0.iter()).find(|it| !it.1.as_deref().is_some_and(CopyStatus::is_whole))
        {
            return Err(Obstacle::Unhealthy(node));
        }
        let Some((leader, active)) = self.active() else {
            return Ok(());
        };
        let acks = |node| (active.passives.iter()).any(|it| it.node == node && it.is_acker);
        let behind = self.0.keys().find(|&&it| it != leader && !acks(it));
        behind.map_or(Ok(()), |&node| Err(Obstacle::Behind(node)))
    }
}

impl Disks {
    /// Whether the database would still have two whole copies without the one on `node`.
    pub async fn can_spare_copy(&self, database: DatabaseId, node: NodeId) -> Result<(), Obstacle> {
        match self.other_copies(database, node).await {
            Err(Obstacle::Leaving(_)) => Ok(()),
            others => others?.expect_whole(),
        }
    }

    async fn other_copies(&self, database: DatabaseId, but: NodeId) -> Result<Others, Obstacle> {
        let mut others = BTreeMap::new();
        for node in self
            .node
            .copies(database)
            .into_iter()
            .filter(|&it| it != but)
        {
            let report = self.peers.report(node).await;
            if (report.iter().flat_map(|it| &it.disks)).any(|it| it.leaving == Some(database)) {
                return Err(Obstacle::Leaving(node));
            }
            match report.and_then(|mut it| it.copies.remove(&database)) {
                Some(CopyReport::Open(copy)) => others.insert(node, Some(copy)),
                _ => others.insert(node, None),
            };
        }
        Ok(Others(others))
    }

    pub(super) async fn take_turn_to_leave(&self, database: DatabaseId) -> Turn<'_> {
        let volumes = &self.volumes;
        let _turn = volumes.turn_to_leave.lock().await;
        *volumes.leaving.lock() = Some(database);
        Turn {
            volumes,
            database,
            _turn,
        }
    }

    /// Succeeds if mail would flow without this copy. An active copy begins to hand over.
    pub(super) async fn prepare_to_close(&self, database: DatabaseId) -> Result<(), Obstacle> {
        // Without the coordinator, the copy would not count again once it has opened.
        (self.node.read_assignment(database).await).ok_or(Obstacle::NoCoordinator)?;
        let others = self.other_copies(database, self.node.me()).await?;
        others.expect_whole()?;
        if others.active().is_some_and(|it| it.1.waiting.is_none()) {
            return Ok(());
        } else if let Some((successor, _)) = others.open().min_by_key(|it| it.1.disk_lies) {
            self.steering.switchover(database, successor);
        }
        Err(Obstacle::NoOtherActive)
    }

    /// The rules at the top of this file.
    async fn may_start_empty(&self, database: DatabaseId, works: bool) -> Result<(), Obstacle> {
        if works {
            self.prepare_to_close(database).await?;
        }
        let others = self.other_copies(database, self.node.me()).await?;
        let (leader, active) = others.active().ok_or(Obstacle::NoOtherActive)?;
        let is_on_its_way = |it: &CopyStatus| !it.caught_up && it.disk_trouble.is_none();
        if let Some((node, _)) = others.open().find(|it| is_on_its_way(it.1)) {
            return Err(Obstacle::Behind(node));
        } else if active.disk_trouble.is_some() {
            return Err(Obstacle::Unhealthy(leader));
        }
        let record = (self.node.read_assignment(database).await).ok_or(Obstacle::NoCoordinator)?;
        let is_alone = others.open().all(|it| it.0 == leader || !it.1.follows());
        if record.doubted || (record.serving(), record.epoch) != (Some(leader), active.epoch) {
            return Err(Obstacle::NoOtherActive);
        } else if record.ackers.contains(&self.node.me()) && (works || !is_alone) {
            return Err(Obstacle::StillListed);
        }
        Ok(())
    }

    pub(super) async fn move_without_files(
        self: &Arc<Self>,
        database: DatabaseId,
    ) -> Result<(), Obstacle> {
        self.choose_target(database, false).await?;
        let turn = self.take_turn_to_leave(database).await;
        match self.may_start_empty(database, self.works(database)).await {
            // Closing it ends that.
            Ok(()) | Err(Obstacle::StillListed) => {}
            Err(obstacle) => return Err(obstacle),
        }
        // A trial, so that the copy does not close in vain again and again.
        let disks = self.clone();
        let saving = blocking(move || disks.volumes.change(|it| it.generation += 1));
        saving.await.map_err(DiskRefusal::from)?;
        turn.depart(Departure::Empty).await
    }

    pub(crate) async fn await_departure(&self, database: DatabaseId) {
        let mut departure = self.volumes.departure.subscribe();
        let is_due = |it: &Option<DepartureOrder>| it.iter().any(|it| it.database == database);
        drop(departure.wait_for(is_due).await);
    }

    fn pick_up_order(&self, database: DatabaseId) -> Option<DepartureOrder> {
        let mut order = None;
        (self.volumes.departure).send_modify(|it| order = it.take_if(|it| it.database == database));
        order
    }

    /// Returns whether the copy is closed, be it on another disk or the same. One that still has a
    /// request under way closes only if it leaves, since those files must not be opened again.
    pub(crate) async fn leave_disk(self: &Arc<Self>, copy: &Arc<HostedCopy>) -> bool {
        let (database, is_open) = (copy.id, copy.change(None, |_| ()).is_some());
        let Some(order) = self.pick_up_order(database) else {
            return !is_open;
        };
        let has_worked = self.works(database);
        let is_tracked = matches!(&order.departure, Departure::WithFiles(it, _) if it.is_current());
        copy.drive(&self.copies, [Work::Input(Input::Dismiss)]);
        let closing = match is_open {
            true => Some(timeout(CLOSE_TIMEOUT, timers::run(&self.copies, copy)).await),
            false => None,
        };
        let is_hung = matches!(closing, Some(Err(_)));
        let is_clean = has_worked && matches!(closing, Some(Ok(StoreError::Moved)));
        let outcome = match order.departure {
            Departure::WithFiles(it, mirror) if is_tracked && is_clean => it.finish(*mirror).await,
            Departure::WithFiles(..) => Err(MirrorError::Interrupted.into()),
            Departure::Empty => self.start_empty(database, is_clean).await,
        };
        let is_closed = outcome.is_ok() || !is_hung;
        if is_closed && (is_open || outcome.is_ok()) {
            copy.close("it is moving to another disk".into());
        }
        _ = order.outcome.send(outcome);
        is_closed
    }

    /// Runs a step of opening the copy. `None` if the copy has another disk by now. The step may
    /// then still end, but on files that are never opened again.
    pub(crate) async fn unless_sent_off<T>(
        self: &Arc<Self>,
        database: DatabaseId,
        step: impl Future<Output = T>,
    ) -> Option<T> {
        let (volume, mut step) = (self.volumes.of(database), std::pin::pin!(step));
        if let Ok(done) = timeout(SLOW_OPENING_AFTER, &mut step).await {
            return Some(done);
        }
        volume.slow_to_open.lock().insert(database);
        let done = loop {
            tokio::select! {
                done = &mut step => break Some(done),
                () = volume.await_replacement() => break None,
                () = self.await_departure(database) => {}
            }
            if let Some(order) = self.pick_up_order(database)
                && let Departure::Empty = order.departure
            {
                _ = order.outcome.send(self.start_empty(database, false).await);
            }
            if self.disk_of(database) != volume.number {
                break None;
            }
        };
        volume.slow_to_open.lock().remove(&database);
        done
    }

    /// Waits until the rules at the top of this file let the stopped copy give up its folder id.
    pub(super) async fn await_leave_for_new_id(
        &self,
        database: DatabaseId,
        has_worked: bool,
    ) -> Result<(), Obstacle> {
        let deadline = Instant::now() + DROP_ACKER_TIMEOUT;
        while let Err(obstacle) = self.may_start_empty(database, has_worked).await {
            let may_pass = matches!(obstacle, Obstacle::StillListed | Obstacle::Leaving(_));
            if !may_pass || Instant::now() >= deadline {
                tracing::warn!("database {database} stays on its disk for now: {obstacle}");
                return Err(obstacle);
            }
            sleep(ASK_AGAIN_DELAY).await;
        }
        Ok(())
    }

    /// The copy must have stopped. If it `has_worked` until then, its old files are deleted in time.
    async fn start_empty(
        self: &Arc<Self>,
        database: DatabaseId,
        has_worked: bool,
    ) -> Result<(), Obstacle> {
        self.await_leave_for_new_id(database, has_worked).await?;
        let to = self.choose_target(database, false).await?;
        let (disks, from) = (self.clone(), self.volumes.of(database));
        blocking(move || {
            disks
                .volumes
                .change(|manifest| {
                    if to.is_folder_claimed(database) {
                        return Err(Obstacle::OldFiles);
                    }
                    let (disk, salt) = (to.number, crate::random());
                    from.leave(manifest, database, Home { disk, salt }, has_worked);
                    Ok(())
                })
                .map_err(DiskRefusal::from)??;
            disks.note_departure(database, &from, "where the active fills it");
            Ok(())
        })
        .await
    }

    pub(super) fn note_departure(&self, database: DatabaseId, old: &Arc<Volume>, how: &str) {
        let (from, to, old) = (old.number, self.disk_of(database), old.clone());
        tracing::info!(
            "database {database}: this copy has left disk {from}, and starts anew on disk {to}, {how}"
        );
        old.note_opening(database, true);
        old.uncopyable.lock().remove(&database);
        // Nothing waits for this, since that disk may hang.
        self.node
            .runtime
            .spawn_blocking(move || old.release(database));
    }
}
