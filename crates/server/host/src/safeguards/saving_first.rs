//! Before an order is applied, the coordinator or else the nodes are asked to save it. A forcing reads both.
//! A lockout must always work, so it is applied even if neither answers.

use std::sync::Arc;
use std::time::Duration;

use candor_cluster::{BegunOrder, OrderOutcome, nodes_to_save_on};
use candor_cluster::{Safeguard, SafeguardNote, Safeguards};
use candor_disk::DatabaseId;
use candor_mail::{CommitPoint, Refusal};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;

use super::OrderNotes;
use super::asking::Ask;

/// On each node. A database's list has room for four times as many open ones.
pub(super) const MAX_ORDERS_AT_ONCE: usize = 64;
/// The nodes are asked if the coordinator takes longer.
const COORDINATOR_HEAD_START: Duration = Duration::from_secs(1);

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
    pub async fn save_order_first(
        self: &Arc<Self>,
        database: DatabaseId,
        account: &str,
        safeguard: Safeguard,
    ) -> Result<SavedOrder, Refusal> {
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
        if !self.await_coordinator(&order).await && self.do_nodes_save_orders() {
            order.is_on_nodes = true;
            self.save_on_majority(database, &order.begun.entry()).await;
        }
        Ok(order)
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

    async fn await_coordinator(&self, order: &SavedOrder) -> bool {
        let mut unsaved = self.notes.unsaved.subscribe();
        let lacks = |it: &Safeguards| it.begun.iter().any(|it| it.id == order.begun.id);
        let saved = unsaved.wait_for(|all| !all.get(&order.database).is_some_and(lacks));
        self.node.coordinator.is_reachable() && timeout(COORDINATOR_HEAD_START, saved).await.is_ok()
    }

    async fn save_on_majority(&self, database: DatabaseId, notes: &Safeguards) {
        let json = serde_json::to_vec(notes).expect("notes can be encoded");
        let (nodes, ask) = (self.node.nodes(), Ask::Keep(json.into()));
        let needed = nodes_to_save_on(nodes.len());
        let _: Vec<()> = self.ask_about_notes(&nodes, needed, database, ask).await;
    }

    /// The built-in coordinator runs as long as its nodes do, so they need not stand in for it.
    fn do_nodes_save_orders(&self) -> bool {
        !self.node.coordinator.is_built_in()
    }

    /// Before an operator hears that an order is in force though the coordinator lacks its note.
    /// A node that had saved it first may have restarted before it was applied.
    pub async fn keep_note_on_nodes(&self, database: DatabaseId, note: SafeguardNote) {
        let notes = Safeguards {
            notes: vec![note],
            ..Safeguards::default()
        };
        if self.do_nodes_save_orders() {
            self.save_on_majority(database, &notes).await;
        }
    }

    /// Before a forcing: what the nodes that answer have saved in the coordinator's place.
    pub async fn gather_unsaved_orders(&self, database: DatabaseId) -> Vec<Safeguards> {
        if !self.do_nodes_save_orders() {
            return Vec::new();
        }
        let nodes = self.node.nodes();
        (self.ask_about_notes(&nodes, nodes.len(), database, Ask::Unsaved)).await
    }
}
