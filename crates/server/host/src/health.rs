//! Gives [`Health`] this node's clock and links, and tells the copies who is suspected.

use std::collections::BTreeMap;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_replica::{Evidence, HealthActions, HealthMessage, Input, NodeId, Suspicion};
use candor_router::Route;

use crate::Host;
use crate::copy::Work;
use crate::peers::detours::Order;
use crate::wire::Frame;

/// A node that its partners find slow.
#[derive(Clone, Debug)]
pub struct Suspect {
    pub evidence: Evidence,
    pub voters: Vec<NodeId>,
    /// How long ago the symptom was last seen.
    pub well_for: Duration,
}

pub(crate) async fn watch(host: Host) {
    let mut logged = BTreeMap::new();
    loop {
        let now = host.now().monotonic;
        let (actions, wait) = host.0.health.tick(now, |node| host.0.links.packets(node));
        host.act_on_health(actions);
        log_changes(&mut logged, host.0.health.suspects());
        tokio::time::sleep((now + wait).saturating_sub(host.now().monotonic)).await;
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

impl Host {
    /// Every node hears every vote, so all name the same suspects within moments.
    pub fn suspects(&self) -> BTreeMap<NodeId, Suspect> {
        let now = self.now().monotonic;
        let describe = |suspicion: Suspicion| Suspect {
            evidence: suspicion.evidence,
            voters: suspicion.voters,
            well_for: now.saturating_sub(suspicion.seen_at),
        };
        let suspects = self.0.health.suspects().into_iter();
        suspects.map(|(node, it)| (node, describe(it))).collect()
    }

    pub fn is_suspect(&self, node: NodeId) -> bool {
        self.0.health.is_suspect(node)
    }

    /// How often this node has become a suspect since it started.
    pub fn times_suspected(&self) -> u64 {
        self.0.health.times_suspected()
    }

    /// Only asks. [`Self::assignment`] shows whether it happened. The database moves there once
    /// that copy has been well for a while.
    pub fn prefer(&self, database: DatabaseId, node: NodeId) {
        let route = self.find_route(database);
        match route.map(|route| route.read(Route::active)) {
            Some(active) if active == self.me() => {
                self.drive(database, [Work::Input(Input::Prefer(node))]);
            }
            Some(active) => self.send_order(active, database, Order::Prefer(node)),
            None => {}
        }
    }

    pub(crate) fn hear_of_health(&self, from: NodeId, message: HealthMessage) {
        self.act_on_health(self.0.health.receive(self.now().monotonic, from, message));
    }

    pub(crate) fn report_storm(&self) {
        self.act_on_health(self.0.health.report_storm());
    }

    fn act_on_health(&self, actions: HealthActions) {
        for (node, message) in actions.messages {
            self.send(node, Frame::Health(message));
        }
        if actions.has_changed {
            // On a task of its own, since a busy copy must hold up neither a link nor the next tick.
            let host = self.clone();
            (self.0.runtime).spawn(async move { host.tell_copies(|| Input::HealthChanged) });
        }
    }
}
