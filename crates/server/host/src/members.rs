//! Nodes that join or leave the cluster while this one runs.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use candor_replica::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::node_state::NodeState;
use crate::peers::Peers;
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
pub(crate) async fn ask_about_removals(peers: Arc<Peers>) {
    confirm_members(&peers).await;
    for turn in 0.. {
        candor_cluster::sleep_aligned(ASK_EVERY).await;
        if peers.node.coordinator.is_reachable() {
            continue;
        }
        let mut others = peers.node.other_nodes();
        others.retain(|&node| peers.is_up(node));
        if let Some(at) = usize::checked_rem(turn, others.len()) {
            peers.learn_removals_from(others[at]).await;
        }
    }
}

/// A node that starts may have missed a removal. This ends once the coordinator has admitted it, or
/// most of the other nodes have told it of theirs. Those may all be removed ones, and its disk may be old.
/// So it must also know of each removal that it has known since its host booted.
async fn confirm_members(peers: &Arc<Peers>) {
    let mut answered = BTreeSet::new();
    while !peers.node.knows_members() {
        sleep(CONFIRM_EVERY).await;
        for node in peers.node.other_nodes() {
            if !answered.contains(&node)
                && peers.links.is_verified(node)
                && peers.learn_removals_from(node).await
            {
                answered.insert(node);
            }
        }
        let nodes = peers.node.other_nodes();
        let has_majority =
            2 * nodes.iter().filter(|it| answered.contains(it)).count() > nodes.len();
        let node = &peers.node;
        let has_heard =
            has_majority && (node.removals_since_boot).are_among(&node.roster.removed());
        node.has_heard_members.store(has_heard, Ordering::Relaxed);
    }
}

impl NodeState {
    /// Until then, it takes no other node's token, and exchanges no mail with any.
    pub fn knows_members(&self) -> bool {
        self.roster.is_admitted() || self.has_heard_members.load(Ordering::Relaxed)
    }

    fn other_nodes(&self) -> Vec<NodeId> {
        let mut others = self.nodes().to_vec();
        others.retain(|&it| it != self.me());
        others
    }

    pub(crate) fn known_nodes(&self) -> KnownNodes {
        KnownNodes {
            present: self.nodes().to_vec(),
            removed: self.roster.removed(),
        }
    }

    /// All of the cluster's, in the order of their ids.
    pub fn nodes(&self) -> Arc<[NodeId]> {
        self.nodes.read().clone()
    }

    /// Ends its link, and refuses it another, for good.
    pub fn remove_node(&self, node: NodeId) {
        self.roster.note_removal(node);
        self.members_changed.notify_one();
        if node != self.me() && self.nodes().contains(&node) {
            self.change_nodes(|nodes| nodes.retain(|&it| it != node));
        }
    }

    /// Before this node says that it has saved them. `has_coordinators` if none of the coordinator's is missing.
    pub fn remember_removals(&self, removed: &BTreeSet<NodeId>, has_coordinators: bool) {
        self.removals_since_boot.add(removed, has_coordinators);
    }

    /// How many removals this node has heard of.
    pub fn removals(&self) -> usize {
        self.roster.removed().len()
    }

    fn change_nodes(&self, change: impl FnOnce(&mut Vec<NodeId>)) {
        let mut shared = self.nodes.write();
        let mut nodes = shared.to_vec();
        change(&mut nodes);
        nodes.sort();
        nodes.dedup();
        *shared = nodes.into();
        drop(shared);
        self.members_changed.notify_one();
        (self.health).start(self.me(), &self.nodes(), self.now().monotonic);
    }
}

impl Peers {
    /// Returns whether it answered.
    async fn learn_removals_from(&self, node: NodeId) -> bool {
        let Some(known) = self.nodes_known_to(node).await else {
            return false;
        };
        let removed = known.removed.into_iter().filter(|&it| it != self.node.me());
        removed.for_each(|node| self.node.remove_node(node));
        true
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

    /// Does nothing for a node that is known already, or has been removed.
    pub fn add_node(&self, node: NodeId, peer_address: &str) {
        if self.node.nodes().contains(&node) || self.node.roster.is_removed(node) {
            return;
        }
        self.questions.add_node(node);
        self.node.change_nodes(|nodes| nodes.push(node));
        (self.links).add_peer(node, peer_address.to_owned(), self.dispatcher().clone());
    }
}
