//! Asks every node about one account's sessions.

use candor_login::{Session, SessionsOf};
use candor_replica::NodeId;

use super::{ANSWER_TIMEOUT, Events, Question};

impl Events {
    /// With the nodes that did not answer.
    pub(crate) async fn sessions(
        &self,
        of: SessionsOf,
    ) -> (Vec<(NodeId, Vec<Session>)>, Vec<NodeId>) {
        let nodes = self.host.node().nodes();
        self.ask_each(&nodes, Question::Sessions(of), ANSWER_TIMEOUT)
            .await
    }

    /// The sessions that were ended, and the nodes that did not answer.
    pub(crate) async fn kick(&self, of: SessionsOf) -> (Vec<Session>, Vec<NodeId>) {
        let nodes = self.host.node().nodes();
        let (ended, unanswered) =
            (self.ask_each::<Vec<Session>>(&nodes, Question::Kick(of), ANSWER_TIMEOUT)).await;
        (ended.into_iter().flat_map(|it| it.1).collect(), unanswered)
    }
}
