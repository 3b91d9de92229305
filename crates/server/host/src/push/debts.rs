//! The nodes that have to be told that they have missed a frame.

use std::collections::{BTreeMap, BTreeSet};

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
}

impl Debts {
    pub fn owe(&self, node: NodeId, debt: Debt) {
        self.owed.lock().insert((node, debt));
        self.incurred.notify_one();
    }

    /// Must come before the call is passed on.
    pub fn note_relay(&self, from: NodeId, to: NodeId) {
        self.relayed.lock().entry(to).or_default().insert(from);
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
