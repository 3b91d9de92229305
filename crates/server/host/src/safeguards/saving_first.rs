//! From level 6 on, an order is applied only once the coordinator or a majority of the nodes has saved it.
//! A forcing reads both, so it hears of every order, even one that was never answered.

use std::time::Duration;

use candor_cluster::{BegunOrder, OrderOutcome, Safeguard, SafeguardNote, Safeguards};
use candor_disk::DatabaseId;
use candor_mail::{Address, CommitPoint, Refusal, TIMELINE_RECORD_LEVEL};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;

use super::asking::Ask;
use crate::Host;

/// On each node. A database's list has room for four times as many open ones.
pub(super) const MAX_ORDERS_AT_ONCE: usize = 64;
/// The nodes are asked if the coordinator takes longer.
const COORDINATOR_HEAD_START: Duration = Duration::from_secs(1);
const COORDINATOR_TIMEOUT: Duration = Duration::from_secs(3);

/// One that is dropped stays open, and counts as undone at the database's next forcing unless it is repeated.
pub struct SavedOrder {
    database: DatabaseId,
    begun: BegunOrder,
    is_on_nodes: bool,
    _turn: OwnedSemaphorePermit,
}

impl Host {
    /// `None` below level 6, where an order gets its note only afterwards.
    pub async fn save_order_first(
        &self,
        database: DatabaseId,
        account: &Address,
        safeguard: Safeguard,
    ) -> Result<Option<SavedOrder>, Refusal> {
        if self.level() < TIMELINE_RECORD_LEVEL {
            return Ok(None);
        }
        let CommitPoint { epoch, position } = self.present_commit(database).await?;
        let turn = self.0.notes.turns.clone().acquire_owned().await;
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
            _turn: turn.expect("it is never closed"),
        };
        self.merge_unsaved(database, &order.entry());
        if self.await_coordinator(&order, COORDINATOR_HEAD_START).await {
            return Ok(Some(order));
        }
        order.is_on_nodes = true;
        if self.save_on_majority(database, &order.entry()).await
            || self.await_coordinator(&order, COORDINATOR_TIMEOUT).await
        {
            return Ok(Some(order));
        }
        tracing::warn!(%account, "an order is refused, since neither etcd nor a majority of the nodes can save it");
        self.end_order(order, Err(&Refusal::Unavailable));
        Err(Refusal::Unavailable)
    }

    /// `result` has a commit that includes the order, or says why it failed.
    pub fn end_order(&self, mut order: SavedOrder, result: Result<CommitPoint, &Refusal>) {
        order.begun.outcome = match result {
            Ok(_) => OrderOutcome::Noted,
            Err(Refusal::InDoubt) => return,
            Err(_) => OrderOutcome::Refused,
        };
        let (database, mut entry) = (order.database, order.entry());
        entry.notes.extend(result.ok().map(|it| SafeguardNote {
            commit: (it.epoch, it.position),
            ..order.begun.note
        }));
        self.merge_unsaved(database, &entry);
        if order.is_on_nodes {
            let host = self.clone();
            (self.0.runtime).spawn(async move { host.save_on_majority(database, &entry).await });
        }
    }

    async fn await_coordinator(&self, order: &SavedOrder, limit: Duration) -> bool {
        let mut unsaved = self.0.notes.unsaved.subscribe();
        let lacks = |it: &Safeguards| it.begun.iter().any(|it| it.id == order.begun.id);
        let saved = unsaved.wait_for(|all| !all.get(&order.database).is_some_and(lacks));
        self.0.coordinator.is_reachable() && timeout(limit, saved).await.is_ok()
    }

    async fn save_on_majority(&self, database: DatabaseId, notes: &Safeguards) -> bool {
        let json = serde_json::to_vec(notes).expect("notes can be encoded");
        let (nodes, ask) = (self.nodes(), Ask::Keep(json.into()));
        let majority = nodes.len() / 2 + 1;
        let answers = self.ask_about_notes(&nodes, majority, database, ask).await;
        answers.len() >= majority
    }

    /// Before a forcing: what the nodes have yet to give the coordinator. If those that do not answer
    /// are a majority, they may have saved any order.
    pub async fn gather_unsaved_orders(&self, database: DatabaseId) -> Safeguards {
        let (nodes, mut all) = (self.nodes(), Safeguards::default());
        if self.level() < TIMELINE_RECORD_LEVEL {
            return all;
        }
        let answers = (self.ask_about_notes(&nodes, nodes.len(), database, Ask::Unsaved)).await;
        answers.iter().flatten().for_each(|it| all.merge(it));
        if nodes.len() - answers.len() > nodes.len() / 2 {
            all.merge(&Safeguards::unknown());
        }
        all
    }
}

impl SavedOrder {
    fn entry(&self) -> Safeguards {
        Safeguards {
            begun: vec![self.begun.clone()],
            ..Safeguards::default()
        }
    }
}
