//! Nodes tell each other of revoked tokens, since a coordinator that was restored has forgotten some.

use std::time::Duration;

use candor_cluster::Membership;
use candor_replica::NodeId;

use super::{ANSWER_TIMEOUT, Events, QUICK_ANSWER_TIMEOUT, Question};

pub(super) const SAVE_TIMEOUT: Duration = Duration::from_secs(15);

fn revoking(hashes: impl IntoIterator<Item = String>) -> Membership {
    Membership {
        named_tokens: hashes.into_iter().map(|it| (it, None)).collect(),
        ..Membership::default()
    }
}

impl Events {
    /// Has every node that is up save all that this one knows of. False unless half of all nodes
    /// have, so that any majority includes one of them.
    pub(crate) async fn spread_revocations(&self) -> bool {
        let tokens = self.overseer.membership().named_tokens.into_iter();
        let hashes = Vec::from_iter(tokens.filter(|it| it.1.is_none()).map(|it| it.0));
        if hashes.is_empty() {
            return true;
        }
        // A slow node is waited for only if it is needed.
        for within in [QUICK_ANSWER_TIMEOUT, SAVE_TIMEOUT] {
            let question = Question::SaveRevocations(hashes.clone());
            let (saved, _) = self
                .ask_each::<()>(&self.nodes_up(), question, within)
                .await;
            if 2 * saved.len() >= self.host.node().nodes().len() {
                return true;
            }
        }
        false
    }

    /// False unless most nodes have answered.
    pub(crate) async fn gather_revocations(&self) -> bool {
        let (answers, _) = self
            .ask_each::<Vec<String>>(
                &self.nodes_up(),
                Question::Revocations,
                QUICK_ANSWER_TIMEOUT,
            )
            .await;
        let are_most = 2 * answers.len() > self.host.node().nodes().len();
        self.overseer
            .learn(&revoking(answers.into_iter().flat_map(|it| it.1)));
        are_most
    }

    /// Whether any node but `leaving` still has a config whose token is not its own.
    pub(crate) async fn is_shared_token_in_use(&self, leaving: NodeId) -> bool {
        let (answers, _) = self
            .ask_each::<bool>(&self.nodes_up(), Question::HasOwnToken, ANSWER_TIMEOUT)
            .await;
        answers
            .iter()
            .any(|&(node, has_own)| node != leaving && !has_own)
    }

    pub(super) async fn save_revocations(&self, hashes: Vec<String>) -> bool {
        let news = revoking(hashes);
        self.overseer.save_within(&news, SAVE_TIMEOUT).await
    }

    pub(super) fn nodes_up(&self) -> Vec<NodeId> {
        let nodes = self.host.node().nodes();
        nodes
            .iter()
            .copied()
            .filter(|&it| self.host.peers().is_up(it))
            .collect()
    }
}
