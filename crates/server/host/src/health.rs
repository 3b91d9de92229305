//! Gives [`Health`] this node's clock and links, and tells the copies who is suspected.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_replica::{Evidence, HealthActions, HealthMessage, Input, NodeId, Suspicion};
use candor_router::Route;

use crate::copies::Copies;
use crate::copy::Work;
use crate::node_state::NodeState;
use crate::peers::detours::Order;
use crate::steering::Steering;
use crate::wire::Frame;

/// A node that its partners find slow.
#[derive(Clone, Debug)]
pub struct Suspect {
    pub evidence: Evidence,
    pub voters: Vec<NodeId>,
    /// How long ago the symptom was last seen.
    pub well_for: Duration,
}

pub(crate) async fn watch(copies: Arc<Copies>) {
    let mut logged = BTreeMap::new();
    loop {
        let now = copies.node.now().monotonic;
        let (actions, wait) = copies
            .node
            .health
            .tick(now, |node| copies.peers.links.packets(node));
        copies.act_on_health(actions);
        log_changes(&mut logged, copies.node.health.suspects());
        tokio::time::sleep((now + wait).saturating_sub(copies.node.now().monotonic)).await;
    }
}

fn log_changes(logged: &mut BTreeMap<NodeId, Suspicion>, suspects: BTreeMap<NodeId, Suspicion>) {
    for (node, suspicion) in suspects.iter().filter(|it| !logged.contains_key(it.0)) {
        tracing::warn!("node {node} is suspected: {}", suspicion.evidence);
    }
    for node in logged.keys().filter(|node| !suspects.contains_key(node)) {
        tracing::info!("node {node} is no longer suspected");
    }
    *logged = suspects;
}

impl NodeState {
    /// Every node hears every vote, so all name the same suspects within moments.
    pub fn suspects(&self) -> BTreeMap<NodeId, Suspect> {
        let now = self.now().monotonic;
        let describe = |suspicion: Suspicion| Suspect {
            evidence: suspicion.evidence,
            voters: suspicion.voters,
            well_for: now.saturating_sub(suspicion.seen_at),
        };
        let suspects = self.health.suspects().into_iter();
        suspects.map(|(node, it)| (node, describe(it))).collect()
    }

    pub fn is_suspect(&self, node: NodeId) -> bool {
        self.health.is_suspect(node)
    }

    /// Whether both are known to have a site, and not the same.
    pub fn are_apart(&self, one: NodeId, other: NodeId) -> bool {
        self.health.are_apart(one, other)
    }

    /// The nodes of a site that is far from the others.
    pub fn far_nodes(&self) -> Arc<BTreeSet<NodeId>> {
        self.health.far_nodes()
    }

    /// How often this node has become a suspect since it started.
    pub fn times_suspected(&self) -> u64 {
        self.health.times_suspected()
    }
}

impl Copies {
    pub(crate) fn hear_of_health(self: &Arc<Self>, from: NodeId, message: HealthMessage) {
        self.act_on_health(
            self.node
                .health
                .receive(self.node.now().monotonic, from, message),
        );
    }

    pub(crate) fn report_storm(self: &Arc<Self>) {
        self.act_on_health(self.node.health.report_storm());
    }

    fn act_on_health(self: &Arc<Self>, actions: HealthActions) {
        for (node, message) in actions.messages {
            self.peers.send(node, Frame::Health(message));
        }
        if actions.has_changed {
            // On a task of its own, since a busy copy must hold up neither a link nor the next tick.
            let copies = self.clone();
            (self.node.runtime).spawn(async move { copies.tell_copies(|| Input::HealthChanged) });
        }
    }
}

impl Steering {
    /// Only asks. [`Self::assignment`] shows whether it happened. The database moves there once
    /// that copy has been well for a while.
    pub fn prefer(&self, database: DatabaseId, node: NodeId) {
        let route = self.node.find_route(database);
        match route.map(|route| route.read(Route::active)) {
            Some(active) if active == self.node.me() => {
                self.copies
                    .drive(database, [Work::Input(Input::Prefer(node))]);
            }
            Some(active) => self.peers.send_order(active, database, Order::Prefer(node)),
            None => {}
        }
    }
}
