//! Nodes tell each other of revoked tokens, since a coordinator that was restored has forgotten some.

use candor_cluster::{Membership, Orders};
use candor_replica::NodeId;

use super::{Events, QUICK_ANSWER_TIMEOUT, Question};

fn revoking(hashes: impl IntoIterator<Item = String>) -> Membership {
    Membership {
        named_tokens: hashes.into_iter().map(|it| (it, None)).collect(),
        ..Membership::default()
    }
}

impl Events {
    /// Has every node that is up save them. One that is slow is not waited for.
    pub(crate) async fn spread_revocations(&self, hashes: Vec<String>) {
        let (nodes, question) = (self.nodes_up(), Question::SaveRevocations(hashes));
        self.ask_each::<()>(&nodes, question, QUICK_ANSWER_TIMEOUT)
            .await;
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
        let are_most = 2 * answers.len() > self.host.nodes().len();
        self.overseer
            .learn(&revoking(answers.into_iter().flat_map(|it| it.1)));
        are_most
    }

    pub(super) async fn save_revocations(&self, hashes: Vec<String>) {
        let orders = Orders {
            members: revoking(hashes),
            ..Orders::default()
        };
        self.overseer.save(&orders).await;
    }

    fn nodes_up(&self) -> Vec<NodeId> {
        let nodes = self.host.nodes();
        nodes
            .iter()
            .copied()
            .filter(|&it| self.host.is_up(it))
            .collect()
    }
}
