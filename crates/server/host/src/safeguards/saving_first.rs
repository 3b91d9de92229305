//! From level 6 on, an order is applied only once the coordinator or a majority of the nodes has saved it.
//! A forcing reads both, and knows when it may have missed one.

use std::sync::Arc;
use std::time::Duration;

use candor_cluster::{BegunOrder, KeptOrders, OrderOutcome, nodes_to_save_on};
use candor_cluster::{Safeguard, SafeguardNote, Safeguards};
use candor_disk::DatabaseId;
use candor_mail::{CommitPoint, Refusal, TIMELINE_RECORD_LEVEL};
use futures_util::future::join_all;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{sleep, timeout};

use super::OrderNotes;
use super::asking::Ask;

/// On each node. A database's list has room for four times as many open ones.
pub(super) const MAX_ORDERS_AT_ONCE: usize = 64;
/// The nodes are asked if the coordinator takes longer.
const COORDINATOR_HEAD_START: Duration = Duration::from_secs(1);
const COORDINATOR_TIMEOUT: Duration = Duration::from_secs(3);
const FIRST_COMMITS_AT_ONCE: usize = 16;
const FIRST_COMMIT_TIMEOUT: Duration = Duration::from_secs(2);
const FIRST_COMMIT_PAUSE: Duration = Duration::from_secs(1);

/// One that is dropped stays open, and counts as undone at the database's next forcing unless it is repeated.
pub struct SavedOrder {
    database: DatabaseId,
    begun: BegunOrder,
    is_on_nodes: bool,
    turn: Option<OwnedSemaphorePermit>,
}

impl SavedOrder {
    /// For an order that is open in many databases at once, and so must not keep the others waiting.
    pub fn without_turn(mut self) -> Self {
        drop(self.turn.take());
        self
    }
}

impl OrderNotes {
    /// `None` below level 6, where an order gets its note only afterwards.
    pub async fn save_order_first(
        self: &Arc<Self>,
        database: DatabaseId,
        account: &str,
        safeguard: Safeguard,
    ) -> Result<Option<SavedOrder>, Refusal> {
        if self.node.level() < TIMELINE_RECORD_LEVEL {
            return Ok(None);
        }
        let CommitPoint { epoch, position } = self.calls.present_commit(database).await?;
        let turn = self.notes.turns.clone().acquire_owned().await;
        let note = SafeguardNote {
            account: account.to_string(),
            safeguard,
            is_lifted: false,
            commit: (epoch, position),
            name: None,
        };
        let (id, outcome) = (crate::random(), OrderOutcome::Open);
        let mut order = SavedOrder {
            database,
            begun: BegunOrder { id, note, outcome },
            is_on_nodes: false,
            turn: Some(turn.expect("it is never closed")),
        };
        self.merge_unsaved(database, &order.begun.entry());
        if self.await_coordinator(&order, COORDINATOR_HEAD_START).await {
            return Ok(Some(order));
        }
        order.is_on_nodes = self.do_nodes_save_orders();
        if (order.is_on_nodes && self.save_on_majority(database, &order.begun.entry()).await)
            || self.await_coordinator(&order, COORDINATOR_TIMEOUT).await
        {
            return Ok(Some(order));
        }
        tracing::warn!(%account, "an order is refused, since neither etcd nor a majority of the nodes can save it");
        self.end_order(order, Err(&Refusal::Unavailable));
        Err(Refusal::Unavailable)
    }

    /// `result` has a commit that includes the order, or says why it failed.
    pub fn end_order(self: &Arc<Self>, order: SavedOrder, result: Result<CommitPoint, &Refusal>) {
        if result == Err(&Refusal::InDoubt) {
            return;
        }
        let commit = result.ok().map(|it| (it.epoch, it.position));
        let (database, entry) = (order.database, order.begun.ended(commit));
        self.merge_unsaved(database, &entry);
        if order.is_on_nodes {
            let order_notes = self.clone();
            (self.node.runtime)
                .spawn(async move { order_notes.save_on_majority(database, &entry).await });
        }
    }

    /// For an order that lifts earlier ones, also those that never ended.
    pub fn end_open_orders(&self, database: DatabaseId, note: SafeguardNote) {
        let (id, outcome, commit) = (crate::random(), OrderOutcome::Open, note.commit);
        let entry = BegunOrder { id, note, outcome }.ended(Some(commit));
        self.merge_unsaved(database, &entry);
    }

    async fn await_coordinator(&self, order: &SavedOrder, limit: Duration) -> bool {
        let mut unsaved = self.notes.unsaved.subscribe();
        let lacks = |it: &Safeguards| it.begun.iter().any(|it| it.id == order.begun.id);
        let saved = unsaved.wait_for(|all| !all.get(&order.database).is_some_and(lacks));
        self.node.coordinator.is_reachable() && timeout(limit, saved).await.is_ok()
    }

    async fn save_on_majority(&self, database: DatabaseId, notes: &Safeguards) -> bool {
        let json = serde_json::to_vec(notes).expect("notes can be encoded");
        let (nodes, ask) = (self.node.nodes(), Ask::Keep(json.into()));
        let needed = nodes_to_save_on(nodes.len());
        let answers: Vec<()> = self.ask_about_notes(&nodes, needed, database, ask).await;
        answers.len() >= needed
    }

    /// The built-in coordinator runs as long as its nodes do, so they need not stand in for it.
    fn do_nodes_save_orders(&self) -> bool {
        self.node.level() >= TIMELINE_RECORD_LEVEL && !self.node.coordinator.is_built_in()
    }

    /// Before an operator hears that an order is in force though the coordinator lacks its note.
    /// A node that had saved it first may have restarted before it was applied.
    pub async fn keep_note_on_nodes(&self, database: DatabaseId, note: SafeguardNote) -> bool {
        let notes = Safeguards {
            notes: vec![note],
            ..Safeguards::default()
        };
        !self.do_nodes_save_orders() || self.save_on_majority(database, &notes).await
    }

    /// Before a forcing: how many nodes may have saved orders, and the answers of those that give one.
    pub async fn gather_kept_orders(&self, database: DatabaseId) -> (usize, Vec<KeptOrders>) {
        if !self.do_nodes_save_orders() {
            return (0, Vec::new());
        }
        let nodes = self.node.nodes();
        let answers = self.ask_about_notes(&nodes, nodes.len(), database, Ask::Kept);
        (nodes.len(), answers.await)
    }
}

/// Asks each database once. Until one has answered, this node's word counts for nothing in its forcing.
pub(super) async fn learn_first_commits(order_notes: &Arc<OrderNotes>) {
    let OrderNotes { node, notes, .. } = &**order_notes;
    let learn = async |database| {
        let removals = node.removals();
        let asking = order_notes.calls.present_commit(database);
        if let Ok(Ok(it)) = timeout(FIRST_COMMIT_TIMEOUT, asking).await {
            (notes.first_commits.lock()).insert(database, ((it.epoch, it.position), removals));
        }
    };
    while !node.coordinator.is_built_in() {
        let (layout, known) = (node.layout(), notes.first_commits.lock().len() as u32);
        if let Some(added) = known.checked_sub(layout.databases) {
            tracing::info!("this node can now vouch for the lockouts of every database");
            layout.added.await_more_than(added).await;
        }
        if order_notes.do_nodes_save_orders() {
            let is_unknown = |it: &DatabaseId| !notes.first_commits.lock().contains_key(it);
            let unknown = Vec::from_iter(layout.database_ids().filter(is_unknown));
            for some in unknown.chunks(FIRST_COMMITS_AT_ONCE) {
                join_all(some.iter().map(|&it| learn(it))).await;
            }
        }
        sleep(FIRST_COMMIT_PAUSE).await;
    }
}
