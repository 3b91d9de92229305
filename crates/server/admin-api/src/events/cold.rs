//! What the nodes ask each other about cold mail.

use std::time::Duration;

use candor_cold::{Findings, Fleet, Halt, NodeReport, Order};
use candor_disk::DatabaseId;
use candor_replica::NodeId;
use futures_util::future::BoxFuture;

use super::{ANSWER_TIMEOUT, Events, QUICK_ANSWER_TIMEOUT, Question};

/// A walk gives up when it is stuck. This only bounds the wait for a lost response.
const ORDER_TIMEOUT: Duration = Duration::from_secs(30 * 24 * 3600);

impl Fleet for Events {
    fn find_probe(&self, url: String, name: String) -> BoxFuture<'static, Vec<bool>> {
        let (events, question) = (self.clone(), Question::FindColdProbe(url, name));
        Box::pin(async move {
            let (answers, _) = events
                .ask_each(&events.nodes_up(), question, ANSWER_TIMEOUT)
                .await;
            answers.into_iter().map(|(_, finds)| finds).collect()
        })
    }

    fn recalls_mark(&self, store: String) -> BoxFuture<'static, Result<bool, String>> {
        let coordinator = self.host.node().coordinator().clone();
        Box::pin(async move {
            (coordinator.knows_cold_store(&store).await).map_err(|it| it.to_string())
        })
    }

    fn remember_mark(&self, store: String) -> BoxFuture<'static, Result<(), String>> {
        let coordinator = self.host.node().coordinator().clone();
        Box::pin(async move {
            (coordinator.record_cold_store(&store).await).map_err(|it| it.to_string())
        })
    }

    fn tell_of_cold_mail(&self) -> BoxFuture<'static, ()> {
        let (events, question) = (self.clone(), Question::NoteColdMail);
        Box::pin(async move {
            _ = events
                .ask_each::<()>(&events.nodes_up(), question, QUICK_ANSWER_TIMEOUT)
                .await;
        })
    }
}

impl Events {
    pub(super) fn serve_cold_mail(&self) {
        let mail = self.host.cold().started();
        mail.expect("cold mail is started first").join(self.clone());
    }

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
