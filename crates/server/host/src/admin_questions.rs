//! Carries what the nodes' admin APIs ask each other about events and timings. It means nothing here.

use std::pin::Pin;
use std::sync::Arc;

use candor_replica::NodeId;

use crate::peers::Asker;
use crate::peers::Peers;
use crate::wire::{Question, Response};

pub type AdminAnswerer =
    Box<dyn Fn(Vec<u8>) -> Pin<Box<dyn Future<Output = Option<Vec<u8>>> + Send>> + Send + Sync>;

impl Peers {
    /// # Panics
    /// If called twice.
    pub fn serve_admin_questions(&self, answerer: AdminAnswerer) {
        assert!(
            self.admin_answerer.set(answerer).is_ok(),
            "a node has one admin API"
        );
    }

    /// The caller bounds the wait.
    pub async fn ask_admin(&self, node: NodeId, question: Vec<u8>) -> Option<Vec<u8>> {
        match self.ask(node, Question::Admin(question.into())).await {
            Response::Admin(answer) => Some(answer.into()),
            _ => None,
        }
    }

    pub(crate) fn answer_admin(self: &Arc<Self>, question: Vec<u8>, asker: Asker) {
        let Some(answerer) = self.admin_answerer.get() else {
            return self.respond(asker, Response::Nothing);
        };
        let (peers, answer) = (self.clone(), answerer(question));
        self.node.runtime.spawn(async move {
            let answer = answer.await.map(|it| Response::Admin(it.into()));
            peers.respond(asker, answer.unwrap_or(Response::Nothing));
        });
    }
}
