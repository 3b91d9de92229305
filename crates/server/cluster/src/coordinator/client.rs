//! What a node asks of the coordinator, whichever kind it is.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_replica::{Assignment, CoordinatorReply, CoordinatorRequest, NodeId, NotedCommit};
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, timeout_at};

use super::backend::{Backend, ConnectionCount, Entry, HEARTBEAT, Swap, Transaction, Values};
use super::health::{Access, Health};
use super::records::{Commits, Keys, Record};
use super::restores::Sighting;
use super::upkeep::Warnings;
use super::{CoordinatorAddress, CoordinatorError, Orders};
use crate::Layout;

/// For a whole call, however many round trips it takes.
pub(super) const CALL_TIMEOUT: Duration = Duration::from_millis(1500);
const WATCH_AGAIN_AFTER: Duration = Duration::from_millis(250);
const LATE_WATCH_GRACE: Duration = Duration::from_millis(500);
const WATCH_QUEUE: usize = 256;

/// A node's handle on the coordinator. It connects when first used, and again after any failure.
/// Every call ends within 1.5 s.
#[derive(Clone)]
pub struct Coordinator(Arc<Shared>);

struct Shared {
    backend: Backend,
    connections: ConnectionCount,
    layout: Layout,
    keys: Keys,
    health: Mutex<Health>,
    warnings: Mutex<Warnings>,
    sighting: Mutex<Option<Sighting>>,
    watch_began: watch::Sender<()>,
    orders: watch::Sender<Orders>,
}

impl Coordinator {
    pub fn new(address: CoordinatorAddress, layout: Layout) -> Result<Self, CoordinatorError> {
        layout.validate()?;
        let connections = ConnectionCount::default();
        Ok(Self(Arc::new(Shared {
            backend: Backend::new(address, connections.clone())?,
            connections,
            keys: Keys::new(&layout),
            layout,
            health: Mutex::default(),
            warnings: Mutex::default(),
            sighting: Mutex::default(),
            watch_began: watch::Sender::new(()),
            orders: watch::Sender::default(),
        })))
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
            let (mut values, generation) = self.transact_checked(&transaction, deadline).await?;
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
                values = self.transact(&transaction, deadline).await?;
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
        let mut transaction = Transaction {
            swap: None,
            gets: vec![key.clone()],
        };
        loop {
            let stored = self.transact(&transaction, deadline).await?.remove(0);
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
            if !raised {
                return Ok(());
            }
            transaction.swap = Some(Swap {
                key: key.clone(),
                expected: stored,
                new: merged.encode(),
            });
        }
    }

    /// Every existing record, and then each change. After any break it starts again with every
    /// record, so they may repeat, or be older than the last. Each comes with the number of breaks
    /// so far. Dropping the receiver ends it.
    ///
    /// # Panics
    /// Outside a Tokio runtime.
    pub fn watch(&self) -> mpsc::Receiver<(DatabaseId, Assignment, u64)> {
        let (sender, receiver) = mpsc::channel(WATCH_QUEUE);
        let coordinator = self.clone();
        tokio::spawn(async move {
            let follow = async {
                for breaks in 0..=u64::MAX {
                    let Err(error) = coordinator.follow(&sender, breaks).await;
                    tracing::debug!(%error, "the watch on the coordinator broke");
                    sleep(WATCH_AGAIN_AFTER).await;
                }
            };
            tokio::select! {
                () = sender.closed() => {}
                () = follow => {}
            }
        });
        receiver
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
        (self.0.orders).send_if_modified(|seen| std::mem::replace(seen, orders) != *seen);
    }

    /// Keys were deleted or went back, maybe under a watch that stayed up, so this counts as a fresh start too.
    pub(crate) fn note_deleted_keys(&self) {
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

    async fn follow(
        &self,
        sender: &mpsc::Sender<(DatabaseId, Assignment, u64)>,
        breaks: u64,
    ) -> Result<Infallible, CoordinatorError> {
        let prefix = self.0.keys.databases();
        let opening = self.0.backend.list_and_watch(&prefix);
        let mut watch = self
            .call(Access::Read, Instant::now() + CALL_TIMEOUT, opening)
            .await?;
        self.0.watch_began.send_replace(());
        loop {
            for Entry { key, value } in self.await_changes(watch.next()).await? {
                let database = self.0.keys.database_of(&key);
                let Some(database) = database.filter(|id| self.check_database(*id).is_ok()) else {
                    continue;
                };
                match Assignment::decode(&key, &value) {
                    // If the receiver is gone, this task is about to end.
                    Ok(assignment) => drop(sender.send((database, assignment, breaks)).await),
                    // One bad record must not hide the others.
                    Err(error) => tracing::error!(%error),
                }
            }
        }
    }

    /// A break stops a lone active's rebuild. So a late watch is given up only once the coordinator
    /// answers otherwise: it may merely have stalled, or this process may have.
    async fn await_changes(
        &self,
        next: impl Future<Output = Result<Vec<Entry>, CoordinatorError>>,
    ) -> Result<Vec<Entry>, CoordinatorError> {
        let (mut next, mut is_late) = (pin!(next), true);
        let first = async {
            let changes = (&mut next).await;
            is_late = false;
            changes
        };
        let deadline = Instant::now() + HEARTBEAT + CALL_TIMEOUT;
        let outcome = self.call(Access::Read, deadline, first).await;
        if !is_late {
            return outcome;
        }
        let (swap, gets) = (None, vec![self.0.keys.layout()]);
        let read = Transaction { swap, gets };
        let answers_otherwise = async {
            while (self.transact(&read, Instant::now() + CALL_TIMEOUT).await).is_err() {
                sleep(WATCH_AGAIN_AFTER).await;
            }
            self.0.watch_began.send_replace(());
            sleep(LATE_WATCH_GRACE).await;
        };
        let changes = tokio::select! {
            biased;
            changes = next => changes?,
            () = answers_otherwise => return outcome,
        };
        self.0.health.lock().note(Access::Read, None);
        self.0.watch_began.send_replace(());
        Ok(changes)
    }

    pub(super) fn sighting(&self) -> &Mutex<Option<Sighting>> {
        &self.0.sighting
    }

    pub(super) fn keys(&self) -> &Keys {
        &self.0.keys
    }

    fn check_database(&self, database: DatabaseId) -> Result<(), CoordinatorError> {
        if database.0 >= self.0.layout.databases {
            return Err(CoordinatorError::UnknownDatabase(database));
        }
        Ok(())
    }

    pub(super) async fn transact(
        &self,
        transaction: &Transaction,
        deadline: Instant,
    ) -> Result<Values, CoordinatorError> {
        let access = Access::of(transaction);
        self.call(access, deadline, self.0.backend.transact(transaction))
            .await
    }

    pub(super) async fn call<T>(
        &self,
        access: Access,
        deadline: Instant,
        call: impl Future<Output = Result<T, CoordinatorError>>,
    ) -> Result<T, CoordinatorError> {
        let result = timeout_at(deadline, call).await.unwrap_or_else(|_| {
            self.0.backend.forget_connections();
            Err(CoordinatorError::unavailable("it did not answer in time"))
        });
        self.0.health.lock().note(access, result.as_ref().err());
        result
    }
}
