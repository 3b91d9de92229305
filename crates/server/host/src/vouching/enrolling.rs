//! Drives a new disk's [`Enrolment`], and answers those of other nodes.

use std::sync::Arc;
use std::time::Duration;

use candor_replica::{Enrolment, NodeId};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::Votes;
use crate::confirmed::LINKS_UP_AFTER_START;
use crate::peers::Asker;
use crate::wire::{Question, Response};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// Ends once this node votes.
pub(crate) async fn enrol(votes: Arc<Votes>) {
    let (memory, mut enrolment) = (&votes.memory, Enrolment::default());
    memory.await_loaded().await;
    votes.node.roster.await_admission().await;
    // Their logs may tell of a forcing from before nodes kept a memory.
    memory.openings.closed().await;
    while !memory.voter.lock().known().may_vote {
        if !votes.uses_memory() || !try_round(&votes, &mut enrolment).await {
            sleep(ASK_AGAIN_AFTER).await;
        }
    }
}

/// Returns whether the round has ended.
async fn try_round(votes: &Arc<Votes>, enrolment: &mut Enrolment) -> bool {
    let (memory, me, mut asking) = (&votes.memory, votes.node.me(), JoinSet::new());
    let are_links_up = votes.node.now().monotonic >= LINKS_UP_AFTER_START
        || (votes.node.nodes().iter()).all(|&node| node == me || votes.peers.is_up(node));
    if !are_links_up {
        return false;
    }
    let is_due = |node: &NodeId| {
        *node != me
            && votes.peers.is_up(*node)
            && enrolment.wants_answer_of(*node, memory.voter.lock().known())
    };
    for node in votes.node.nodes().iter().copied().filter(is_due) {
        let enrol = enrolment.asks_to_enrol().then_some(me);
        let (votes, question) = (votes.clone(), Question::Memory { enrol });
        asking.spawn(async move {
            (
                node,
                timeout(ANSWER_TIMEOUT, votes.peers.ask(node, question)).await,
            )
        });
    }
    loop {
        // It learns who votes only from the answers, and the quickest may be other new disks'.
        let may_end = enrolment.asks_to_enrol() || asking.is_empty();
        let voters = votes.voters();
        if may_end && memory.voter.lock().advance(enrolment, me, &voters) {
            memory.changed.notify_one();
            return true;
        }
        match asking.join_next().await {
            Some(Ok((node, Ok(Response::Memory(theirs))))) => {
                memory.voter.lock().take_answer(enrolment, node, &theirs);
                memory.changed.notify_one();
            }
            Some(_) => {}
            None => return false,
        }
    }
}

impl Votes {
    pub(crate) fn tell_memory(self: &Arc<Self>, enrol: Option<NodeId>, asker: Asker) {
        let votes = self.clone();
        self.node.runtime.spawn(async move {
            let answer = votes
                .memory
                .await_answer(|it| it.answer_enrolment(enrol).cloned());
            let response =
                (timeout(ANSWER_TIMEOUT, answer).await).map_or(Response::Nothing, Response::Memory);
            votes.peers.respond(asker, response);
        });
    }
}
