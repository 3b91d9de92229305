//! Carries what nodes ask each other about passwords. It is sealed, and means nothing here.

use std::time::Duration;

use candor_replica::NodeId;

use crate::peers::Peers;
use crate::wire::{Question, Response};

const SUSPICION_POLL: Duration = Duration::from_millis(20);

/// Responds to a peer's message. It is called on the link's task, and must not wait.
pub type Keeper = Box<dyn Fn(&[u8]) -> Option<Vec<u8>> + Send + Sync>;

impl Peers {
    /// # Panics
    /// If called twice.
    pub fn serve_as_keeper(&self, keeper: Keeper) {
        assert!(self.keeper.set(keeper).is_ok(), "a node has one keeper");
    }

    /// It gives up on a node that becomes a suspect. Otherwise the caller bounds the wait.
    pub async fn ask_keeper(&self, node: NodeId, message: Vec<u8>) -> Option<Vec<u8>> {
        let suspicion = async {
            while !self.node.is_suspect(node) {
                tokio::time::sleep(SUSPICION_POLL).await;
            }
        };
        let response = tokio::select! {
            response = self.ask(node, Question::Keeper(message)) => response,
            () = suspicion => Response::Nothing,
        };
        match response {
            Response::Keeper(reply) => Some(reply),
            _ => None,
        }
    }

    pub(crate) fn keeper_response(&self, message: &[u8]) -> Response {
        let reply = self.keeper.get().and_then(|keeper| keeper(message));
        reply.map_or(Response::Nothing, Response::Keeper)
    }
}
