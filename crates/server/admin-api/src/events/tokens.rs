//! Nodes tell each other of tokens and removals over their links, which prove who speaks.

use std::sync::atomic::Ordering;

use candor_cluster::{Membership, TokenHash};
use candor_replica::NodeId;

use super::revocations::SAVE_TIMEOUT;
use super::{ANSWER_TIMEOUT, Events, QUICK_ANSWER_TIMEOUT, Question};

impl Events {
    pub(crate) async fn gather_tokens(&self) {
        self.overseer.await_data_folder(QUICK_ANSWER_TIMEOUT).await;
        let nodes = self.nodes_up();
        let (answers, _) = self
            .ask_each::<Membership>(&nodes, Question::Tokens, QUICK_ANSWER_TIMEOUT)
            .await;
        answers
            .iter()
            .for_each(|it| self.overseer.learn_from_node(&it.1));
        let are_most = 2 * answers.len() > self.host.node().nodes().len();
        self.has_gathered_tokens
            .fetch_or(are_most, Ordering::Relaxed);
    }

    /// Until most nodes have answered once.
    pub(crate) async fn gather_tokens_after_start(&self) {
        if !self.has_gathered_tokens.load(Ordering::Relaxed) {
            self.gather_tokens().await;
        }
    }

    /// Returns whether this node has all that the coordinator lists. It asks only if it lacks some.
    pub(crate) async fn gather_tokens_of(&self, listed: &Membership) -> bool {
        let lacks_some = || self.overseer.membership().merge(&listed.tokens());
        if lacks_some() {
            self.gather_tokens().await;
        }
        !lacks_some()
    }

    /// So that each data folder has them all. One that no node vouches for is asked for again and again.
    pub(super) async fn keep_gathering_tokens(self) {
        let (mut orders, mut pause) = (self.overseer.seen_orders(), QUICK_ANSWER_TIMEOUT);
        loop {
            let listed = orders.borrow_and_update().members.tokens();
            if self.gather_tokens_of(&listed).await {
                pause = QUICK_ANSWER_TIMEOUT;
                (orders.changed().await).expect("the coordinator has the sender");
            } else {
                tokio::time::sleep(pause).await;
                pause = SAVE_TIMEOUT.min(2 * pause);
            }
        }
    }

    /// Returns those of `nodes` that do not have `news` in their data folders.
    pub(crate) async fn have_saved(&self, nodes: &[NodeId], news: &Membership) -> Vec<NodeId> {
        let (up, mut lacking): (Vec<_>, Vec<_>) =
            nodes.iter().partition(|&&it| self.host.peers().is_up(it));
        let question = Question::Save(Box::new(news.clone()));
        lacking.extend(self.ask_each::<()>(&up, question, SAVE_TIMEOUT).await.1);
        lacking.sort();
        lacking
    }

    /// For a token that this node has just made. Others save it too, since it lasts only while a node has it.
    pub(crate) async fn vouch_for(&self, tokens: &Membership) {
        self.overseer.learn_from_node(tokens);
        let (nodes, question) = (self.nodes_up(), Question::Save(Box::new(tokens.clone())));
        self.ask_each::<()>(&nodes, question, QUICK_ANSWER_TIMEOUT)
            .await;
    }

    pub(super) async fn save_news(&self, news: &Membership) -> bool {
        self.overseer.learn_from_node(news);
        self.overseer.save_within(news, SAVE_TIMEOUT).await
    }

    /// Of the nodes that answer, and whose configs have no token of their own.
    pub(crate) async fn shared_tokens(&self) -> Vec<TokenHash> {
        let nodes = self.nodes_up();
        let (answers, _) = self
            .ask_each::<Option<TokenHash>>(&nodes, Question::SharedToken, ANSWER_TIMEOUT)
            .await;
        let theirs = answers.into_iter().filter_map(|it| it.1);
        theirs.chain(self.overseer.shared_token()).collect()
    }
}
