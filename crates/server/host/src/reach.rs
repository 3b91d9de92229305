//! Whom a node reaches just now. It tries, since what it last saw may be seconds old.

use std::sync::Arc;
use std::time::Duration;

use candor_replica::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::peers::Asker;
use crate::peers::Peers;
use crate::wire::{Question, Response};

const TRY_TIMEOUT: Duration = Duration::from_secs(2);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reach {
    /// Those of the nodes asked about that have answered it.
    pub nodes: Vec<NodeId>,
    /// Why it could not write to the coordinator.
    pub coordinator_problem: Option<String>,
}

impl Peers {
    /// `None` if `node` itself does not answer.
    pub async fn reach_of(&self, node: NodeId, others: Vec<NodeId>) -> Option<Reach> {
        match timeout(ANSWER_TIMEOUT, self.ask(node, Question::Reach(others))).await {
            Ok(Response::Reach(reach)) => Some(reach),
            _ => None,
        }
    }

    pub(crate) fn answer_about_reach(self: &Arc<Self>, others: Vec<NodeId>, asker: Asker) {
        let peers = self.clone();
        self.node.runtime.spawn(async move {
            let known = peers.node.nodes().to_vec().into_iter();
            let tries = known.filter(|it| others.contains(it));
            let tries =
                Vec::from_iter(tries.map(|it| (it, tokio::spawn(peers.clone().echoes(it)))));
            let coordinator_problem =
                match timeout(TRY_TIMEOUT, peers.node.coordinator.orders()).await {
                    Ok(Ok(_)) => peers.node.coordinator.write_problem(),
                    Ok(Err(error)) => Some(error.to_string()),
                    Err(_) => Some("the coordinator does not answer".into()),
                };
            let mut nodes = Vec::new();
            for (node, echoes) in tries {
                nodes.extend(echoes.await.unwrap_or(false).then_some(node));
            }
            let reach = Reach {
                nodes,
                coordinator_problem,
            };
            peers.respond(asker, Response::Reach(reach));
        });
    }

    async fn echoes(self: Arc<Self>, node: NodeId) -> bool {
        let response = timeout(TRY_TIMEOUT, self.ask(node, Question::Echo)).await;
        matches!(response, Ok(Response::Echo))
    }
}
