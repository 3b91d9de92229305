//! A node's part in moves: it passes orders to the active, saves each placement, and removes a copy
//! that the coordinator's record has dismissed. The rules are in `candor_replica`.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use candor_disk::{DatabaseId, FileId, FileKind};
use candor_replica::{
    Assignment, CoordinatorRequest, EpochHistory, Input, Move, MoveRefusal, NodeId, NotRestored,
    Placement, RoleName,
};
use candor_store::{LogPoint, StoreError};
use tokio::time::{Instant, sleep, timeout};

use crate::copy::{HostedCopy, Work};
use crate::peers::detours::Order;
use crate::placements::Placements;
use crate::volume::{Contents, Verdict};
use crate::wire::{Frame, Response};
use crate::{CopyReport, Host, lifecycle};

/// Long enough for a failover.
const ORDER_TIMEOUT: Duration = Duration::from_secs(10);
const ORDER_AGAIN_DELAY: Duration = Duration::from_millis(100);
const RETRY_DELAY: Duration = Duration::from_secs(1);

impl Host {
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

    /// The databases of which this node runs a copy now.
    pub fn hosted(&self) -> impl Iterator<Item = DatabaseId> {
        self.0.copies.values().map(|copy| copy.id)
    }

    /// Returns once the coordinator's record has the move. The active then carries it out.
    pub async fn move_copy(&self, database: DatabaseId, wanted: Move) -> Result<(), MoveRefusal> {
        if !self.nodes().contains(&wanted.joining) {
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
        let unix_seconds = self.now().unix_seconds;
        let word = NotRestored {
            watch,
            unix_seconds,
        };
        match node == self.me() {
            true => self.drive(database, [Work::Input(Input::NotRestored(word))]),
            false => _ = self.send(node, Frame::NotRestored(database, word)),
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
            if let Some(record) = self.read_assignment(database).await {
                if is_done(&record)? {
                    return Ok(());
                }
                let order = record.order_move(wanted);
                match record.serving() {
                    Some(active) if active == self.me() => {
                        self.drive(database, [Work::Input(Input::Move(order))]);
                    }
                    Some(active) => self.send_order(active, database, Order::Move(order)),
                    None => {}
                }
            }
            sleep(delay).await;
            delay = (delay * 2).min(RETRY_DELAY);
        }
        Err(MoveRefusal::NotRecorded)
    }

    pub(crate) async fn read_assignment(&self, database: DatabaseId) -> Option<Assignment> {
        let reply = self.ask_coordinator(database, CoordinatorRequest::Read);
        reply.await.map(|reply| reply.assignment)
    }

    /// From now on the node looks after its copy of this database, whether or not it has one.
    /// A copy that `is_expected` is reported from the start, before the disk has been looked at.
    pub(crate) fn attend(&self, database: DatabaseId, is_expected: bool) {
        if database.0 < self.layout().database_count()
            && let Some(copy) = self.0.copies.create(database)
        {
            self.0.copies.set_running(&copy, is_expected);
            tokio::spawn(lifecycle::keep_running(self.clone(), copy.clone()));
            tokio::spawn(lifecycle::ring_alarms(self.clone(), copy));
        }
    }

    /// The placement on this node's disk, or else the layout's. `None` if it has no copy to run.
    pub(crate) async fn placement_to_run(
        &self,
        database: DatabaseId,
    ) -> io::Result<Option<Placement>> {
        let host = self.clone();
        let (saved, has_files) = self
            .on_placements(move |files| {
                let has_files = host.0.volumes.has_copy(database);
                Ok((files.load(database)?, has_files?))
            })
            .await?;
        let first = Assignment::new(self.layout().copies(database)).placement();
        let is_known = saved.is_some() || first.has_voter(self.me());
        let (saved, record) = (saved.unwrap_or(first), self.assignment(database));
        let is_wanted = saved.runs_on(self.me(), record.as_ref());
        // A joining copy that is cancelled while its node is down must be found again, and removed.
        if is_wanted && !is_known {
            self.save_placement(database, &saved).await?;
        }
        // A first node with a new disk must learn again that its copy has moved. Otherwise three
        // such nodes and a wiped coordinator would make an empty database.
        if let Some(record) = record.filter(|it| it.placement_number > 0)
            && is_known
            && !is_wanted
            && saved.number == 0
        {
            self.save_placement(database, &record.placement()).await?;
        }
        // Files that are left run as a copy without a voice, until a record dismisses them.
        Ok((is_wanted || has_files).then_some(saved))
    }

    /// Saves each later placement than `saved`, until a record dismisses the copy and its active agrees.
    pub(crate) async fn await_dismissal(
        &self,
        copy: &Arc<HostedCopy>,
        saved: &mut Placement,
    ) -> Assignment {
        loop {
            let mut must_retry = false;
            if let Some(record) = self.assignment(copy.id) {
                let placement = record.placement();
                if placement.number >= saved.number.max(1) && placement != *saved {
                    match self.save_placement(copy.id, &placement).await {
                        Ok(()) => {
                            saved.clone_from(&placement);
                            copy.drive(self, [Work::Input(Input::PlacementSaved(placement))]);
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
                if record.dismisses(self.me(), saved) {
                    // A closed copy cannot ask. `remove_copy` leaves it alone unless it is blank.
                    if copy.inspect(|it| it.replica().is_spare()).unwrap_or(true)
                        && let Some(record) = self.read_assignment(copy.id).await
                        && record.dismisses(self.me(), saved)
                        && self.is_served_without_me(copy.id, &record).await
                    {
                        return record;
                    }
                    must_retry = true;
                }
            }
            // With three nodes no copy can move.
            if self.nodes().len() > saved.copies.len() {
                let database = copy.id;
                _ = (self.on_placements(move |files| files.keep_spare(database))).await;
            }
            match must_retry {
                true => _ = timeout(RETRY_DELAY, copy.reassigned.notified()).await,
                false => copy.reassigned.notified().await,
            }
        }
    }

    /// A record stays published when all its copies are lost, and this one may then be the last.
    /// So its active must say that it serves, lacks no page, has an acker, and does not feed this node.
    async fn is_served_without_me(&self, database: DatabaseId, record: &Assignment) -> bool {
        let report = self.report(record.active).await;
        let copy = report.and_then(|mut report| report.copies.remove(&database));
        matches!(copy, Some(CopyReport::Open(active))
            if (active.role, active.epoch) == (RoleName::Active, record.epoch)
                && active.pages_pending == 0
                && active.passives.iter().any(|it| it.is_acker)
                && active.passives.iter().all(|it| it.node != self.me()))
    }

    pub(crate) fn tell_history(&self, database: DatabaseId) -> Response {
        let history = self.0.copies.get(&database).map(|copy| {
            copy.inspect(|it| {
                (it.replica().serving()).map(|_| EpochHistory::of(it.replica().store()))
            })
        });
        match history {
            Some(Ok(Some(history))) => Response::History(history),
            _ => Response::Nothing,
        }
    }

    async fn is_blank(&self, database: DatabaseId) -> bool {
        let disk = self.0.volumes.of(database).disk();
        let is_empty = move |kind| disk.length(FileId { database, kind }) == Ok(0);
        let looking = move || {
            [FileKind::Log, FileKind::Twin, FileKind::Pages]
                .into_iter()
                .all(is_empty)
        };
        tokio::task::spawn_blocking(looking).await.unwrap_or(false)
    }

    /// The copy must be closed. If it could not be opened there is no `log`, and nobody can tell
    /// what it holds. Then it stays, and is opened and dismissed again; so too if the active does not answer.
    pub(crate) async fn remove_copy(
        &self,
        copy: &HostedCopy,
        record: &Assignment,
        log: Option<(LogPoint, EpochHistory)>,
    ) {
        let database = copy.id;
        let contents = match log {
            Some((end, history)) => Contents::Log(end, history),
            None if self.is_blank(database).await => Contents::Nothing,
            None => return,
        };
        let proof = match self.judge(database, record, contents).await {
            Some(Verdict::Spare(proof)) => proof,
            Some(Verdict::SetAside) => return self.set_aside(copy, &StoreError::Moved).await,
            None => return,
        };
        let (placement, host) = (record.placement(), self.clone());
        let removal = self.on_placements(move |files| {
            // A full disk may have room for this only afterwards.
            let saving = files.save(database, &placement);
            host.0.volumes.remove_copy(proof)?;
            saving.or_else(|_| files.save(database, &placement))
        });
        match removal.await {
            Ok(()) => tracing::info!("database {database}: this node's copy has been removed"),
            Err(error) => tracing::error!("database {database}: cannot remove its copy: {error}"),
        }
    }

    async fn save_placement(&self, database: DatabaseId, placement: &Placement) -> io::Result<()> {
        let placement = placement.clone();
        (self.on_placements(move |files| files.save(database, &placement))).await
    }

    async fn on_placements<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Placements) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let host = self.clone();
        tokio::task::spawn_blocking(move || work(&host.0.placements)).await?
    }
}

/// The coordinator may have forgotten the copies that were moved here.
pub(crate) async fn find_moved_copies(host: Host) {
    let _opening = host.0.memory.openings.subscribe();
    for database in host.0.volumes.databases() {
        host.attend(database, false);
    }
    loop {
        match host.on_placements(Placements::list).await {
            Ok(databases) => return databases.into_iter().for_each(|id| host.attend(id, false)),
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
        host.add_node(joining, "127.0.0.1:1");
        let moving = async || host.read_assignment(database).await.map(|it| it.moving);
        let mut ordering = pin!(host.move_copy(database, Move { leaving, joining }));
        // Once the move is recorded, the order gets no turn until it has been cancelled.
        let is_ordering = tokio::select! {
            () = async { while moving().await.flatten().is_none() {} } => true,
            _ = &mut ordering => false,
        };
        host.cancel_move(database).await.unwrap();
        if is_ordering {
            _ = ordering.await;
        }
        assert_eq!(moving().await, Some(None));
    }
}
