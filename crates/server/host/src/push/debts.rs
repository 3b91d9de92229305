//! The nodes that have to be told that they have missed a frame.

use std::collections::{BTreeMap, BTreeSet};

use candor_disk::DatabaseId;
use candor_replica::NodeId;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// What a node has missed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Debt {
    Hints,
    Responses,
}

#[derive(Default)]
pub(crate) struct Debts {
    owed: Mutex<BTreeSet<(NodeId, Debt)>>,
    incurred: Notify,
    /// For each node, those whose interests this one has carried there.
    relayed: Mutex<BTreeMap<NodeId, BTreeSet<NodeId>>>,
    /// The same, for each database.
    relayed_for: Mutex<BTreeMap<DatabaseId, BTreeSet<NodeId>>>,
}

impl Debts {
    pub fn owe(&self, node: NodeId, debt: Debt) {
        self.owed.lock().insert((node, debt));
        self.incurred.notify_one();
    }

    /// Must come before the call is passed on.
    pub fn note_relay(&self, from: NodeId, to: NodeId, database: DatabaseId) {
        self.relayed.lock().entry(to).or_default().insert(from);
        (self.relayed_for.lock().entry(database).or_default()).insert(from);
    }

    /// The nodes whose interests this one has carried to that database since the last call.
    pub fn take_askers_of(&self, database: DatabaseId) -> BTreeSet<NodeId> {
        (self.relayed_for.lock().remove(&database)).unwrap_or_default()
    }

    /// Hints from `node` may have been lost, and with them those that were for others.
    pub fn pass_on_doubt(&self, node: NodeId) {
        let askers = self.relayed.lock().remove(&node);
        askers
            .into_iter()
            .flatten()
            .for_each(|it| self.owe(it, Debt::Hints));
    }

    /// Waits until there are any.
    pub async fn take(&self) -> BTreeSet<(NodeId, Debt)> {
        self.incurred.notified().await;
        std::mem::take(&mut self.owed.lock())
    }
}
