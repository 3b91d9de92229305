//! Nodes that join or leave the cluster while this one runs.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use candor_replica::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::Host;
use crate::wire::{Question, Response};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
const ASK_EVERY: Duration = Duration::from_millis(250);
const CONFIRM_EVERY: Duration = Duration::from_millis(50);

#[derive(Serialize, Deserialize)]
pub(crate) struct KnownNodes {
    present: Vec<NodeId>,
    removed: BTreeSet<NodeId>,
}

/// While the coordinator cannot tell of removals, the peers are asked in turn. Their word ends
/// links, but is not saved: it lasts as long as this process.
pub(crate) async fn ask_about_removals(host: Host) {
    confirm_members(&host).await;
    for turn in 0.. {
        candor_cluster::sleep_aligned(ASK_EVERY).await;
        if host.0.coordinator.is_reachable() {
            continue;
        }
        let mut peers = host.nodes().to_vec();
        peers.retain(|&node| node != host.me() && host.is_up(node));
        if let Some(at) = usize::checked_rem(turn, peers.len()) {
            host.learn_removals_from(peers[at]).await;
        }
    }
}

/// A node that starts may have missed a removal. This ends once the coordinator has admitted it, or
/// a majority has told it of theirs. A node with a new data folder has forgotten every removal, so it
/// needs a majority of the others.
async fn confirm_members(host: &Host) {
    let is_folder_new = host.level() == 0;
    let mut answered = BTreeSet::from([host.me()]);
    while !host.knows_members() {
        sleep(CONFIRM_EVERY).await;
        let mut peers = host.nodes().to_vec();
        peers.retain(|node| !answered.contains(node) && host.0.links.is_verified(*node));
        for node in peers {
            if host.learn_removals_from(node).await {
                answered.insert(node);
            }
        }
        let mut nodes = host.nodes().to_vec();
        nodes.retain(|&it| !(is_folder_new && it == host.me()));
        let has_majority =
            2 * nodes.iter().filter(|it| answered.contains(it)).count() > nodes.len();
        host.0
            .has_heard_members
            .store(has_majority, Ordering::Relaxed);
    }
}

impl Host {
    /// Until then, it takes no other node's token, and exchanges no mail with any.
    pub fn knows_members(&self) -> bool {
        self.0.roster.is_admitted() || self.0.has_heard_members.load(Ordering::Relaxed)
    }

    /// Returns whether it answered.
    async fn learn_removals_from(&self, node: NodeId) -> bool {
        let Some(known) = self.nodes_known_to(node).await else {
            return false;
        };
        let others = known.removed.into_iter().filter(|&it| it != self.me());
        others.for_each(|node| self.remove_node(node));
        true
    }

    pub(crate) fn known_nodes(&self) -> KnownNodes {
        KnownNodes {
            present: self.nodes().to_vec(),
            removed: self.0.roster.removed(),
        }
    }

    async fn nodes_known_to(&self, node: NodeId) -> Option<KnownNodes> {
        match timeout(ANSWER_TIMEOUT, self.ask(node, Question::Members)).await {
            Ok(Response::Members(known)) => Some(known),
            _ => None,
        }
    }

    /// The highest number that `node` knows to have been used. `None` if it does not answer.
    pub(crate) async fn highest_number_known_to(&self, node: NodeId) -> Option<NodeId> {
        let known = self.nodes_known_to(node).await?;
        known.present.into_iter().chain(known.removed).max()
    }

    /// All of the cluster's, in the order of their ids.
    pub fn nodes(&self) -> Arc<[NodeId]> {
        self.0.nodes.read().clone()
    }

    /// Does nothing for a node that is known already, or has been removed.
    pub fn add_node(&self, node: NodeId, peer_address: &str) {
        if self.nodes().contains(&node) || self.0.roster.is_removed(node) {
            return;
        }
        self.0.questions.add_node(node);
        self.change_nodes(|nodes| nodes.push(node));
        (self.0.links).add_peer(node, peer_address.to_owned(), Arc::new(self.clone()));
    }

    /// Ends its link, and refuses it another, for good.
    pub fn remove_node(&self, node: NodeId) {
        self.0.roster.note_removal(node);
        self.0.memory.changed.notify_one();
        if node != self.me() && self.nodes().contains(&node) {
            self.change_nodes(|nodes| nodes.retain(|&it| it != node));
        }
    }

    /// How many removals this node has heard of.
    pub fn removals(&self) -> usize {
        self.0.roster.removed().len()
    }

    fn change_nodes(&self, change: impl FnOnce(&mut Vec<NodeId>)) {
        let mut shared = self.0.nodes.write();
        let mut nodes = shared.to_vec();
        change(&mut nodes);
        nodes.sort();
        nodes.dedup();
        *shared = nodes.into();
        drop(shared);
        self.0.memory.changed.notify_one();
        (self.0.health).start(self.me(), &self.nodes(), self.now().monotonic);
    }
}
