//! Takes an operator's questions and orders round a cut link, through a node that reaches both ends.

use std::sync::Arc;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_replica::{Chore, MoveOrder, NodeId};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::Peers;
use crate::peers::{Asker, CHORE_PATIENCE};
use crate::wire::{Frame, Question, Response};
use crate::{NodeReport, archive};

const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
const SENDING_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_NODES_TRIED: usize = 2;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Passed {
    Report,
    Archive(archive::Ask),
    /// The response is an echo, once it has been sent on.
    Order(DatabaseId, Order),
    Chore(DatabaseId, Chore),
}

/// For a database's active.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Order {
    Switchover(NodeId),
    Prefer(NodeId),
    Move(MoveOrder),
}

impl Order {
    fn into_frame(self, database: DatabaseId) -> Frame {
        match self {
            Self::Switchover(to) => Frame::Switchover(database, to),
            Self::Prefer(node) => Frame::Prefer(database, node),
            Self::Move(order) => Frame::Move(database, order),
        }
    }
}

impl Peers {
    /// It may be lost, so the caller repeats it until it shows.
    pub(crate) fn send_order(self: &Arc<Self>, active: NodeId, database: DatabaseId, order: Order) {
        if self.is_up(active) {
            self.send(active, order.into_frame(database));
            return;
        }
        let (peers, passed) = (self.clone(), Passed::Order(database, order));
        self.node.runtime.spawn(async move {
            _ = timeout(SENDING_TIMEOUT, peers.ask_through_others(active, passed)).await;
        });
    }

    pub async fn report_through(&self, through: NodeId, node: NodeId) -> Option<NodeReport> {
        let asking = self.ask_through(through, node, Passed::Report);
        match timeout(REPORT_TIMEOUT, asking).await {
            Ok(Response::Report(report)) => Some(report),
            _ => None,
        }
    }

    /// For a node whose link is down.
    pub async fn report_through_others(&self, node: NodeId) -> Option<NodeReport> {
        match timeout(
            REPORT_TIMEOUT,
            self.ask_through_others(node, Passed::Report),
        )
        .await
        {
            Ok(Response::Report(report)) => Some(report),
            _ => None,
        }
    }

    pub(crate) async fn ask_for_chore(
        &self,
        node: NodeId,
        database: DatabaseId,
        chore: Chore,
    ) -> Response {
        match node == self.node.me() || self.is_up(node) {
            true => self.ask(node, Question::Chore(database, chore)).await,
            false => {
                self.ask_through_others(node, Passed::Chore(database, chore))
                    .await
            }
        }
    }

    /// For a node whose link is down. The caller bounds the wait.
    pub(crate) async fn ask_through_others(&self, node: NodeId, passed: Passed) -> Response {
        let mut others = self.node.nodes().to_vec();
        others.retain(|&it| it != self.node.me() && self.is_up(it));
        others.sort_by_key(|&it| self.node.health.is_suspect(it));
        for through in others.into_iter().take(MAX_NODES_TRIED) {
            match self.ask_through(through, node, passed.clone()).await {
                Response::Nothing => {}
                response => return response,
            }
        }
        Response::Nothing
    }

    async fn ask_through(&self, through: NodeId, node: NodeId, passed: Passed) -> Response {
        self.ask(through, Question::Pass(node, passed)).await
    }

    pub(crate) fn pass_on(self: &Arc<Self>, to: NodeId, passed: Passed, asker: Asker) {
        let (question, limit) = match passed {
            Passed::Report => (Question::Report, REPORT_TIMEOUT),
            Passed::Archive(ask) => (Question::Archive(ask), archive::ORDER_TIMEOUT),
            Passed::Chore(database, chore) => (Question::Chore(database, chore), CHORE_PATIENCE),
            Passed::Order(database, order) => {
                let response = match self.send(to, order.into_frame(database)) {
                    true => Response::Echo,
                    false => Response::Nothing,
                };
                return self.respond(asker, response);
            }
        };
        let peers = self.clone();
        self.node.runtime.spawn(async move {
            let response = timeout(limit, peers.ask(to, question)).await;
            peers.respond(asker, response.unwrap_or(Response::Nothing));
        });
    }
}
