//! What the nodes ask each other about cold mail.

use std::time::Duration;

use candor_cold::{Findings, Halt, NodeReport, Order};
use candor_disk::DatabaseId;
use candor_replica::NodeId;

use super::{Events, QUICK_ANSWER_TIMEOUT, Question};

/// A walk gives up when it is stuck. This only bounds the wait for a lost response.
const ORDER_TIMEOUT: Duration = Duration::from_secs(30 * 24 * 3600);

impl Events {
    pub(crate) async fn cold_reports(&self, within: Duration) -> Vec<(NodeId, NodeReport)> {
        let within = within.min(QUICK_ANSWER_TIMEOUT);
        self.ask_each(&self.nodes_up(), Question::ColdReport, within)
            .await
            .0
    }

    pub(crate) async fn order_cold(
        &self,
        node: NodeId,
        database: DatabaseId,
        order: Order,
    ) -> Option<Result<Findings, Halt>> {
        self.ask(node, &Question::ColdOrder(database, order), ORDER_TIMEOUT)
            .await
    }

    pub(crate) async fn forget_cold_suspects(&self) {
        let question = Question::ForgetColdSuspects;
        self.ask_each::<()>(&self.nodes_up(), question, QUICK_ANSWER_TIMEOUT)
            .await;
    }
}
