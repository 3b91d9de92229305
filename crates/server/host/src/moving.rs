//! A node's part in moves: it passes orders to the active, saves each placement, and removes a copy
//! that the coordinator's record has dismissed. The rules are in `candor_replica`.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_replica::{
    Assignment, Clearance, Contents, CoordinatorRequest, CopyStatus, DataFolderId, EpochHistory,
    Input, Move, MoveRefusal, NodeId, NotRestored, OpeningPlan, Placement, ReadFiles, Verdict,
};
use candor_store::StoreError;
use tokio::time::{Instant, sleep, timeout};

use crate::copies::Copies;
use crate::copy::{HostedCopy, Work, timers};
use crate::lifecycle::Lifecycle;
use crate::node_state::NodeState;
use crate::peers::Peers;
use crate::peers::detours::Order;
use crate::placements::Placements;
use crate::steering::Steering;
use crate::wire::{Frame, Response};
use crate::{CopyReport, lifecycle};

/// Long enough for a failover.
const ORDER_TIMEOUT: Duration = Duration::from_secs(10);
const ORDER_AGAIN_DELAY: Duration = Duration::from_millis(100);
const RETRY_DELAY: Duration = Duration::from_secs(1);

impl NodeState {
    /// The database's three copies, by the coordinator's record as last seen.
    pub fn copies(&self, database: DatabaseId) -> Vec<NodeId> {
        let recorded = self.assignment(database).map(|record| record.copies);
        recorded.unwrap_or_else(|| self.layout().copies(database))
    }

    /// The same, and the joining copy of a move.
    pub fn hosts(&self, database: DatabaseId) -> Vec<NodeId> {
        let recorded = self.assignment(database).map(|it| it.hosts().collect());
        recorded.unwrap_or_else(|| self.layout().copies(database))
    }

    pub(crate) async fn read_assignment(&self, database: DatabaseId) -> Option<Assignment> {
        let reply = self.ask_coordinator(database, CoordinatorRequest::Read);
        reply.await.map(|reply| reply.assignment)
    }
}

impl Peers {
    /// The coordinator's present record, and then what its active says of itself.
    pub(crate) async fn read_record_and_active(
        &self,
        database: DatabaseId,
    ) -> Option<(Assignment, Box<CopyStatus>)> {
        let record = self.node.read_assignment(database).await?;
        match self.report(record.active).await?.copies.remove(&database)? {
            CopyReport::Open(active) => Some((record, active)),
            CopyReport::Closed(_) => None,
        }
    }
}

impl Copies {
    /// The databases of which this node runs a copy now.
    pub fn hosted(&self) -> impl Iterator<Item = DatabaseId> {
        self.values().map(|copy| copy.id)
    }

    pub(crate) fn tell_history(&self, database: DatabaseId) -> Response {
        let history = self.get(&database).map(|copy| {
            copy.inspect(|it| {
                (it.replica().serving()).map(|_| EpochHistory::of(it.replica().store()))
            })
        });
        match history {
            Some(Ok(Some(history))) => Response::History(history),
            _ => Response::Nothing,
        }
    }
}

impl Steering {
    /// Returns once the coordinator's record has the move. The active then carries it out.
    pub async fn move_copy(&self, database: DatabaseId, wanted: Move) -> Result<(), MoveRefusal> {
        if !self.node.nodes().contains(&wanted.joining) {
            return Err(MoveRefusal::UnknownNode(wanted.joining));
        }
        let mut first_seen = None;
        self.order_move(database, Some(wanted), |record| {
            let has_begun = record.move_begun_in > *first_seen.get_or_insert(record.version);
            let has_finished =
                record.copies.contains(&wanted.joining) && !record.copies.contains(&wanted.leaving);
            if has_begun && has_finished {
                return Ok(true);
            }
            record.check_move(wanted)?;
            match record.moving {
                // Ordering it again would undo a cancel.
                None if has_begun => Err(MoveRefusal::Overtaken),
                moving => Ok(moving.is_some()),
            }
        })
        .await
    }

    /// Returns once the move can no longer finish.
    pub async fn cancel_move(&self, database: DatabaseId) -> Result<(), MoveRefusal> {
        let mut first_seen = None;
        self.order_move(database, None, |record| {
            let current = record.moving.map(|it| (it, record.move_begun_in));
            first_seen = first_seen.or(current);
            match first_seen {
                Some((it, _)) if !record.copies.contains(&it.joining) => Ok(current != first_seen),
                _ => Err(MoveRefusal::NothingToCancel),
            }
        })
        .await
    }

    /// Only tells the active on `node`. Its status shows whether it has heard.
    pub fn vouch_for_watch(&self, node: NodeId, database: DatabaseId, watch: u64) {
        let unix_seconds = self.node.now().unix_seconds;
        let word = NotRestored {
            watch,
            unix_seconds,
        };
        match node == self.node.me() {
            true => self
                .copies
                .drive(database, [Work::Input(Input::NotRestored(word))]),
            false => _ = self.peers.send(node, Frame::NotRestored(database, word)),
        }
    }

    async fn order_move(
        &self,
        database: DatabaseId,
        wanted: Option<Move>,
        mut is_done: impl FnMut(&Assignment) -> Result<bool, MoveRefusal>,
    ) -> Result<(), MoveRefusal> {
        let deadline = Instant::now() + ORDER_TIMEOUT;
        let mut delay = ORDER_AGAIN_DELAY;
        while Instant::now() < deadline {
            if let Some(record) = self.node.read_assignment(database).await {
                if is_done(&record)? {
                    return Ok(());
                }
                let order = record.order_move(wanted);
                match record.serving() {
                    Some(active) if active == self.node.me() => {
                        self.copies
                            .drive(database, [Work::Input(Input::Move(order))]);
                    }
                    Some(active) => self.peers.send_order(active, database, Order::Move(order)),
                    None => {}
                }
            }
            sleep(delay).await;
            delay = (delay * 2).min(RETRY_DELAY);
        }
        Err(MoveRefusal::NotRecorded)
    }
}

impl Lifecycle {
    /// From now on the node looks after its copy of this database, whether or not it has one.
    /// A copy that `is_expected` is reported from the start, before the disk has been looked at.
    pub(crate) fn attend(self: &Arc<Self>, database: DatabaseId, is_expected: bool) {
        if database.0 < self.node.layout().database_count()
            && let Some(copy) = self.copies.create(database)
        {
            self.copies.set_running(&copy, is_expected);
            tokio::spawn(lifecycle::keep_running(self.clone(), copy.clone()));
            tokio::spawn(timers::ring_alarms(self.copies.clone(), copy));
        }
    }

    /// The placement on this node's disk, or else the layout's. `None` if it has no copy to run.
    pub(crate) async fn placement_to_run(
        self: &Arc<Self>,
        database: DatabaseId,
    ) -> io::Result<Option<Placement>> {
        let lifecycle = self.clone();
        let (saved, has_files) = self
            .on_placements(move |files| {
                let has_files = lifecycle.volumes.has_copy(database);
                Ok((files.load(database)?, has_files?))
            })
            .await?;
        let first = Assignment::new(self.node.layout().copies(database)).placement();
        let record = self.node.assignment(database);
        let plan = OpeningPlan::new(self.node.me(), (saved, first), record.as_ref(), has_files);
        if let Some(placement) = &plan.save_first {
            self.save_placement(database, placement).await?;
        }
        Ok(plan.run)
    }

    /// Saves each later placement than `saved`, until a record dismisses the copy and its active agrees.
    pub(crate) async fn await_dismissal(
        self: &Arc<Self>,
        copy: &Arc<HostedCopy>,
        saved: &mut Placement,
    ) -> Clearance {
        loop {
            let mut must_retry = false;
            if let Some(record) = self.node.assignment(copy.id) {
                if let Some(placement) = saved.successor_in(&record) {
                    match self.save_placement(copy.id, &placement).await {
                        Ok(()) => {
                            saved.clone_from(&placement);
                            copy.drive(
                                &self.copies,
                                [Work::Input(Input::PlacementSaved(placement))],
                            );
                        }
                        Err(error) => {
                            tracing::warn!(
                                "database {}: cannot save its placement: {error}",
                                copy.id
                            );
                            must_retry = true;
                        }
                    }
                }
                // A watch may show an old record, so only a read decides.
                if record.dismisses(self.node.me(), saved) {
                    // A closed copy cannot ask. `remove_copy` leaves it alone unless it is blank.
                    if copy.inspect(|it| it.replica().is_spare()).unwrap_or(true)
                        && let Some((record, active)) =
                            self.peers.read_record_and_active(copy.id).await
                        && let Some(clearance) =
                            Clearance::for_moved_copy(self.node.me(), saved, record, &active)
                    {
                        return clearance;
                    }
                    must_retry = true;
                }
            }
            // With three nodes no copy can move.
            if self.node.nodes().len() > saved.copies.len() {
                let database = copy.id;
                _ = (self.on_placements(move |files| files.keep_spare(database))).await;
            }
            match must_retry {
                true => _ = timeout(RETRY_DELAY, copy.reassigned.notified()).await,
                false => copy.reassigned.notified().await,
            }
        }
    }

    async fn is_blank(&self, database: DatabaseId) -> bool {
        let disk = self.volumes.of(database).disk();
        let looking = move || Contents::is_nothing_on(&*disk, database);
        tokio::task::spawn_blocking(looking).await.unwrap_or(false)
    }

    /// The copy must be closed. If it could not be opened there are no `contents`, and nobody can tell
    /// what it holds. Then it stays, and is opened and dismissed again; so too if the active does not answer.
    pub(crate) async fn remove_copy(
        self: &Arc<Self>,
        copy: &HostedCopy,
        clearance: &Clearance,
        folder: DataFolderId,
        contents: Option<Contents>,
    ) {
        let database = copy.id;
        let contents = match contents {
            Some(contents) => contents,
            None if self.is_blank(database).await => Contents::Nothing,
            None => return,
        };
        let files = ReadFiles {
            database,
            folder,
            contents,
        };
        let proof = match self.disks.judge(clearance, &files).await {
            Some(Verdict::Spare(proof)) => proof,
            Some(Verdict::SetAside) => {
                return self.set_aside.set_aside(copy, &StoreError::Moved).await;
            }
            None => return,
        };
        let (placement, lifecycle) = (clearance.record().placement(), self.clone());
        let removal = self.on_placements(move |files| {
            // A full disk may have room for this only afterwards.
            let saving = files.save(database, &placement);
            lifecycle.disks.remove_copy(database, proof)?;
            saving.or_else(|_| files.save(database, &placement))
        });
        match removal.await {
            Ok(()) => tracing::info!("database {database}: this node's copy has been removed"),
            Err(error) => tracing::error!("database {database}: cannot remove its copy: {error}"),
        }
    }

    async fn save_placement(
        self: &Arc<Self>,
        database: DatabaseId,
        placement: &Placement,
    ) -> io::Result<()> {
        let placement = placement.clone();
        (self.on_placements(move |files| files.save(database, &placement))).await
    }

    async fn on_placements<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Placements) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let lifecycle = self.clone();
        tokio::task::spawn_blocking(move || work(&lifecycle.placements)).await?
    }
}

/// The coordinator may have forgotten the copies that were moved here.
pub(crate) async fn find_moved_copies(lifecycle: Arc<Lifecycle>) {
    let _opening = lifecycle.votes.memory.openings.subscribe();
    for database in lifecycle.volumes.databases() {
        lifecycle.attend(database, false);
    }
    loop {
        match lifecycle.on_placements(Placements::list).await {
            Ok(databases) => {
                return databases
                    .into_iter()
                    .for_each(|id| lifecycle.attend(id, false));
            }
            Err(_) => sleep(RETRY_DELAY).await,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use super::*;
    use crate::push::tests::hosts::Rig;

    #[tokio::test(flavor = "multi_thread")]
    async fn an_order_does_not_undo_a_cancel_that_falls_between_two_of_its_looks() {
        let (rig, database) = (Rig::start().await, DatabaseId(0));
        let (host, leaving, joining) = (&rig.near, rig.near.me(), NodeId(4));
        host.peers().add_node(joining, "127.0.0.1:1");
        let moving = async || {
            host.node()
                .read_assignment(database)
                .await
                .map(|it| it.moving)
        };
        let mut ordering = pin!(
            host.steering()
                .move_copy(database, Move { leaving, joining })
        );
        // Once the move is recorded, the order gets no turn until it has been cancelled.
        let is_ordering = tokio::select! {
            () = async { while moving().await.flatten().is_none() {} } => true,
            _ = &mut ordering => false,
        };
        host.steering().cancel_move(database).await.unwrap();
        if is_ordering {
            _ = ordering.await;
        }
        assert_eq!(moving().await, Some(None));
    }
}
