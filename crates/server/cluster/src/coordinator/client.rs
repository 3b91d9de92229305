//! What a node asks of the coordinator, whichever kind it is.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use candor_disk::DatabaseId;
use candor_replica::{Assignment, CoordinatorReply, CoordinatorRequest, NodeId, NotedCommit};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout_at};

use super::backend::{AskStatus, Backend, ConnectionCount, Swap, Transaction, Values};
use super::health::{Access, Health};
use super::queue::{Priority, Queue};
use super::records::{Commits, Keys, Record};
use super::restores::Sighting;
use super::upkeep::Warnings;
use super::watching::slowdown;
use super::{CoordinatorAddress, CoordinatorError, Orders};
use crate::Layout;
use crate::requester::{Effect, NotWanted, is_still_wanted};

/// For a whole call, however many round trips it takes.
pub(super) const CALL_TIMEOUT: Duration = Duration::from_millis(1500);
/// A fleet's start is given 10 s among 48 nodes, and 29 s from 120.
const START_PER_SIZE_STEP: Duration = Duration::from_millis(1500);

/// A node's handle on the coordinator. It connects when first used, and again after any failure.
/// Every call ends within 1.5 s.
#[derive(Clone)]
pub struct Coordinator(Arc<Shared>);

struct Shared {
    backend: Arc<Backend>,
    queue: Queue,
    start_ends: Instant,
    connections: ConnectionCount,
    layout: Layout,
    keys: Keys,
    health: Mutex<Health>,
    warnings: Mutex<Warnings>,
    sighting: Mutex<Option<Sighting>>,
    stamping_node: OnceLock<NodeId>,
    /// A change has been seen that this node's stamp does not cover yet.
    news: Notify,
    watch_began: watch::Sender<()>,
    watch_doubted: watch::Sender<()>,
    orders: watch::Sender<Orders>,
    has_seen_orders: AtomicBool,
    /// Each node's note, as this process last saw it stored.
    last_notes: Mutex<BTreeMap<NodeId, Bytes>>,
}

impl Coordinator {
    pub fn new(address: CoordinatorAddress, layout: Layout) -> Result<Self, CoordinatorError> {
        layout.validate()?;
        let connections = ConnectionCount::default();
        let start_ends = Instant::now() + START_PER_SIZE_STEP * (slowdown(layout.nodes.len()) - 1);
        let backend = Arc::new(Backend::new(address, connections.clone(), start_ends)?);
        Ok(Self(Arc::new(Shared {
            queue: Queue::new(backend.clone(), connections.subscribe()),
            start_ends,
            backend,
            connections,
            keys: Keys::new(&layout),
            layout,
            health: Mutex::default(),
            warnings: Mutex::default(),
            sighting: Mutex::default(),
            stamping_node: OnceLock::new(),
            news: Notify::new(),
            watch_began: watch::Sender::new(()),
            watch_doubted: watch::Sender::new(()),
            orders: watch::Sender::default(),
            has_seen_orders: AtomicBool::new(false),
            last_notes: Mutex::default(),
        })))
    }

    /// Until then, a large fleet may be starting as a whole. Among fewer than 12 nodes it is in the past.
    pub fn start_ends(&self) -> Instant {
        self.0.start_ends
    }

    /// Stores the layout if the coordinator has none, and otherwise checks that it is the same.
    pub async fn check_layout(&self) -> Result<(), CoordinatorError> {
        self.read_layout(true).await
    }

    /// Checks the stored layout, if there is one, and stores nothing. It is for a node that cannot
    /// tell yet whether its config is right.
    pub async fn compare_layout(&self) -> Result<(), CoordinatorError> {
        self.read_layout(false).await
    }

    async fn read_layout(&self, may_store: bool) -> Result<(), CoordinatorError> {
        let deadline = Instant::now() + CALL_TIMEOUT;
        let key = self.0.keys.layout();
        let mut transaction = Transaction {
            swap: None,
            gets: vec![key.clone()],
        };
        loop {
            if let Some(value) = &self.transact(&transaction, deadline).await?[0] {
                let stored = Layout::decode(&key, value)?;
                if stored.secret_fingerprint != self.0.layout.secret_fingerprint {
                    return Err(CoordinatorError::OtherStorageSecret);
                }
                if stored != self.0.layout {
                    return Err(CoordinatorError::LayoutMismatch { stored });
                }
                return Ok(());
            }
            if !may_store {
                return Ok(());
            }
            transaction.swap = Some(Swap {
                key: key.clone(),
                expected: None,
                new: self.0.layout.encode(),
            });
        }
    }

    /// Reads or swaps a database's record, linearizably. An absent record is created first.
    /// One from before a restore is shown as doubted, and only a swap that expects that is made.
    pub async fn ask(
        &self,
        database: DatabaseId,
        request: CoordinatorRequest,
    ) -> Result<CoordinatorReply, CoordinatorError> {
        let deadline = Instant::now() + CALL_TIMEOUT;
        self.check_database(database)?;
        let Shared { layout, keys, .. } = &*self.0;
        let (key, copies) = (keys.database(database), layout.copies(database));
        let swap = |expected, new: &Assignment| Swap {
            key: key.clone(),
            expected,
            new: new.encode(),
        };
        let change = match &request {
            CoordinatorRequest::Read => None,
            CoordinatorRequest::Swap { expected, new } => Some((expected, new)),
        };
        let priority = match change {
            Some((old, new))
                if (old.epoch, old.published_epoch) != (new.epoch, new.published_epoch) =>
            {
                Priority::Activation
            }
            _ => Priority::Ordinary,
        };
        // Such a database may have forgotten a handover, and this node's disk the growth behind it.
        if change.is_some_and(|(old, new)| (old.skips, old.timeline) != (new.skips, new.timeline))
            && !self.0.has_seen_orders.load(Ordering::Acquire)
        {
            let learnt = timeout_at(deadline, self.learn_added_databases()).await;
            learnt.unwrap_or_else(|_| Err(CoordinatorError::timed_out()))?;
        }
        let gets = |copies: &[NodeId]| {
            let notes = copies.iter().map(|node| keys.commits(*node));
            Vec::from_iter([key.clone()].into_iter().chain(notes))
        };
        // A swap that lands unawares in a restored coordinator is doubted too, but costs its active
        // the epoch. So after a break the record is read first.
        let first = change.filter(|(expected, _)| self.was_just_in(expected.generation));
        let mut transaction = Transaction {
            swap: first.map(|(expected, new)| swap(Some(expected.encode()), new)),
            gets: gets(change.map_or(&copies, |(_, new)| &new.copies)),
        };
        loop {
            let (mut values, generation) = self
                .transact_checked(&transaction, priority, deadline)
                .await?;
            let Some(stored) = &values[0] else {
                transaction.swap = Some(swap(None, &Assignment::new(copies.clone())));
                continue;
            };
            let assignment = Assignment::decode(&key, stored)?;
            // A node with a wrong layout may have created the record. If so, nobody has used it.
            if assignment.copies != copies
                && assignment == Assignment::new(assignment.copies.clone())
            {
                let ours = Assignment::new(copies.clone());
                transaction.swap = Some(swap(Some(stored.clone()), &ours));
                continue;
            }
            let assignment = assignment.as_of(generation);
            // The backend compares bytes, but an equal record may be spelled differently, by
            // another version or by an operator. Then the swap is due, against those bytes.
            if let Some((expected, new)) = change
                && assignment == *expected
                && assignment != *new
            {
                transaction.swap = Some(swap(Some(stored.clone()), new));
                continue;
            }
            // The notes must be those of the present copies. Reading them later only raises them.
            if transaction.gets != gets(&assignment.copies) {
                (transaction.swap, transaction.gets) = (None, gets(&assignment.copies));
                values = self.transact_as(priority, &transaction, deadline).await?;
            }
            let mut noted_commit = NotedCommit::default();
            for (key, note) in transaction.gets.iter().zip(&values).skip(1) {
                if let Some(note) = note
                    && let Some(noted) = Commits::decode(key, note)?.get(&database)
                {
                    noted_commit = noted_commit.max(*noted);
                }
            }
            return Ok(CoordinatorReply {
                assignment,
                noted_commit,
            });
        }
    }

    /// Raises the node's noted commit positions. None is ever lowered or dropped: they are merged
    /// with what is stored, since the node itself may have come back with an old disk.
    ///
    /// That is one round trip, unless the stored note is not the one that this process last saw.
    pub async fn note_commits(
        &self,
        node: NodeId,
        commits: &BTreeMap<DatabaseId, NotedCommit>,
    ) -> Result<(), CoordinatorError> {
        let deadline = Instant::now() + CALL_TIMEOUT;
        for database in commits.keys() {
            self.check_database(*database)?;
        }
        let key = self.0.keys.commits(node);
        let (mut stored, mut is_read) = (self.0.last_notes.lock().get(&node).cloned(), false);
        loop {
            let mut merged = match &stored {
                Some(value) => Commits::decode(&key, value)?,
                None => Commits::new(),
            };
            let mut raised = false;
            for (database, commit) in commits {
                let noted = merged.entry(*database).or_default();
                if commit.is_beyond(noted) {
                    (*noted, raised) = (*commit, true);
                }
            }
            if is_read && !raised {
                self.0.last_notes.lock().extend(stored.map(|it| (node, it)));
                return Ok(());
            }
            let transaction = Transaction {
                swap: raised.then(|| Swap {
                    key: key.clone(),
                    expected: stored,
                    new: merged.encode(),
                }),
                gets: vec![key.clone()],
            };
            let values = self.transact_as(Priority::Note, &transaction, deadline);
            (stored, is_read) = (values.await?.remove(0), true);
        }
    }

    /// Changes whenever a watch starts afresh, or ends a stall. Anything may have been lost meanwhile, and a record
    /// that is gone shows in no watch.
    pub fn fresh_starts(&self) -> watch::Receiver<()> {
        self.0.watch_began.subscribe()
    }

    /// While this stays the same, the coordinator that answers has not restarted, and so not gone back.
    pub fn connections_made(&self) -> watch::Receiver<u64> {
        self.0.connections.subscribe()
    }

    /// As the watch on the nodes' records last showed them.
    pub fn seen_orders(&self) -> watch::Receiver<Orders> {
        self.0.orders.subscribe()
    }

    pub(super) fn note_orders(&self, orders: Orders) {
        self.0.layout.added.learn(&orders.members.added_databases);
        self.0.news.notify_one();
        self.0.has_seen_orders.store(true, Ordering::Release);
        (self.0.orders).send_if_modified(|seen| std::mem::replace(seen, orders) != *seen);
    }

    /// Also for keys that were deleted or went back, maybe under a watch that stayed up.
    pub(crate) fn note_fresh_start(&self) {
        self.0.watch_began.send_replace(());
    }

    /// As of the last read, or the last event or heartbeat of a watch. False before the first.
    pub fn is_reachable(&self) -> bool {
        *self.0.health.lock() != Health::Down
    }

    /// If it answers reads but takes no writes: why, and what to do.
    pub fn write_problem(&self) -> Option<String> {
        self.0.health.lock().write_problem()
    }

    pub(super) fn upkeep_warnings(&self) -> &Mutex<Warnings> {
        &self.0.warnings
    }

    pub(super) fn backend(&self) -> &Backend {
        &self.0.backend
    }

    /// Has the watches prove soon that they still work. Call it on any sign of trouble in the network.
    pub fn doubt_watches(&self) {
        self.0.watch_doubted.send_replace(());
    }

    pub(super) fn doubts(&self) -> watch::Receiver<()> {
        self.0.watch_doubted.subscribe()
    }

    pub(super) fn first_node_count(&self) -> usize {
        self.0.layout.nodes.len()
    }

    pub(super) fn health(&self) -> &Mutex<Health> {
        &self.0.health
    }

    pub(super) fn queue(&self) -> &Queue {
        &self.0.queue
    }

    pub(super) fn sighting(&self) -> &Mutex<Option<Sighting>> {
        &self.0.sighting
    }

    pub(super) fn stamping_node(&self) -> &OnceLock<NodeId> {
        &self.0.stamping_node
    }

    pub(super) fn news(&self) -> &Notify {
        &self.0.news
    }

    pub(super) fn keys(&self) -> &Keys {
        &self.0.keys
    }

    /// A new database's record can come before the watch on the orders tells of that database.
    pub(super) async fn learn_added_databases(&self) -> Result<(), CoordinatorError> {
        let members = self.orders().await?.members;
        self.0.layout.added.learn(&members.added_databases);
        Ok(())
    }

    pub(super) fn check_database(&self, database: DatabaseId) -> Result<(), CoordinatorError> {
        if database.0 >= self.0.layout.database_count() {
            return Err(CoordinatorError::UnknownDatabase(database));
        }
        Ok(())
    }

    pub(super) async fn transact(
        &self,
        transaction: &Transaction,
        deadline: Instant,
    ) -> Result<Values, CoordinatorError> {
        (self.transact_as(Priority::Ordinary, transaction, deadline)).await
    }

    async fn transact_as(
        &self,
        priority: Priority,
        transaction: &Transaction,
        deadline: Instant,
    ) -> Result<Values, CoordinatorError> {
        let asked = Instant::now();
        if transaction.swap.is_some() && !is_still_wanted(Effect::MayUndoLaterWork).await {
            return Err(CoordinatorError::unavailable(NotWanted));
        }
        // The wait for the sender is not the coordinator's fault.
        let (access, deadline) = (Access::of(transaction), deadline + asked.elapsed());
        let call = self
            .0
            .queue
            .transact(transaction, priority, AskStatus::Never);
        Ok(self.call(access, deadline, call).await?.0)
    }

    pub(super) async fn call<T>(
        &self,
        access: Access,
        deadline: Instant,
        call: impl Future<Output = Result<T, CoordinatorError>>,
    ) -> Result<T, CoordinatorError> {
        let result = timeout_at(deadline, call).await.unwrap_or_else(|_| {
            self.0.backend.forget_silent_connections();
            Err(CoordinatorError::timed_out())
        });
        if result.is_err() {
            self.doubt_watches();
        }
        self.0.health.lock().note(access, result.as_ref().err());
        result
    }
}
