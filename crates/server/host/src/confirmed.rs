//! Asks all nodes and the archive how far they have seen a database commit, for an activation that no
//! running copy vouches for, or whose copies silent nodes may have left behind.

use std::sync::Arc;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_replica::{Confirmed, Input, NodeId};
use candor_store::{Epoch, Lsn};
use futures_util::future::join_all;
use tokio::time::{sleep, timeout};

use crate::archive::Archiving;
use crate::copies::Copies;
use crate::copy::{HostedCopy, Work};
use crate::node_state::NodeState;
use crate::peers::Peers;
use crate::wire::{Question, Response};

/// A node that has just started cannot yet tell a dead peer from one whose link is coming up.
pub(crate) const LINKS_UP_AFTER_START: Duration = Duration::from_secs(2);
/// Longer than a silent link stays up.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(20);

/// Finds out how far a database is known to have committed.
pub(crate) struct Confirmations {
    pub node: Arc<NodeState>,
    pub peers: Arc<Peers>,
    pub copies: Arc<Copies>,
    pub archiving: Arc<Archiving>,
}

/// What one node has told. Each is `None` if it did not.
struct Answer {
    in_memory: Option<Lsn>,
    saved: Option<Lsn>,
}

impl NodeState {
    pub(crate) fn tell_confirmed(&self, database: DatabaseId) -> Response {
        let route = self.find_route(database);
        route.map_or(Response::Nothing, |it| {
            Response::Confirmed(it.read(|it| it.confirmed()))
        })
    }
}

impl Confirmations {
    pub(crate) fn gather_confirmed(
        self: &Arc<Self>,
        copy: Arc<HostedCopy>,
        generation: u64,
        claimed: Epoch,
    ) {
        let confirmations = self.clone();
        self.node.runtime.spawn(async move {
            let asks_for_saved = copy.inspect(|it| it.replica().asks_for_saved_commits());
            let saved_before = (asks_for_saved != Ok(false)).then_some(claimed);
            let ask = |&node: &NodeId| confirmations.confirmed_by(node, copy.id, saved_before);
            let archived = confirmations.archiving.archived_end(copy.id);
            let nodes = confirmations.node.nodes();
            let (answers, archived) = tokio::join!(join_all(nodes.iter().map(ask)), archived);
            let silent = nodes
                .iter()
                .zip(&answers)
                .filter(|(_, it)| it.saved.is_none());
            let known = answers.iter().filter_map(|it| it.in_memory.max(it.saved));
            let confirmed = Confirmed {
                highest: known.fold(archived, Lsn::max),
                silent: silent.map(|(&node, _)| node).collect(),
                asked: nodes.to_vec(),
            };
            copy.post(
                confirmations.copies.clone(),
                Work::Result(generation, Input::Confirmed(claimed, confirmed)),
            );
        });
    }

    /// With `saved_before`, it also asks what the node saved at format level 5, before that epoch.
    async fn confirmed_by(
        &self,
        node: NodeId,
        database: DatabaseId,
        saved_before: Option<Epoch>,
    ) -> Answer {
        let saved = async {
            let Some(claimed) = saved_before else {
                return Some(Lsn::NEVER);
            };
            (self.ask_for_commit(node, || Question::SavedCommit(database, claimed))).await
        };
        let in_memory = self.ask_for_commit(node, || Question::Confirmed(database));
        let (in_memory, saved) = tokio::join!(in_memory, saved);
        Answer { in_memory, saved }
    }

    async fn ask_for_commit(&self, node: NodeId, question: impl Fn() -> Question) -> Option<Lsn> {
        let asking = async {
            while self.peers.is_up(node) || self.node.now().monotonic < LINKS_UP_AFTER_START {
                if let Response::Confirmed(highest) = self.peers.ask(node, question()).await {
                    return Some(highest);
                }
                sleep(ASK_AGAIN_AFTER).await;
            }
            None
        };
        timeout(ANSWER_TIMEOUT, asking).await.ok()?
    }
}
