//! Drives a new disk's [`Enrolment`], and answers those of other nodes.

use std::time::Duration;

use candor_replica::{Enrolment, NodeId};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::Host;
use crate::confirmed::LINKS_UP_AFTER_START;
use crate::peers::Asker;
use crate::wire::{Question, Response};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// Ends once this node votes.
pub(crate) async fn enrol(host: Host) {
    let (memory, mut enrolment) = (&host.0.memory, Enrolment::default());
    memory.await_loaded().await;
    host.0.roster.await_admission().await;
    // Their logs may tell of a forcing from before nodes kept a memory.
    memory.openings.closed().await;
    while !memory.live.lock().may_vote {
        if !host.uses_memory() || !try_round(&host, &mut enrolment).await {
            sleep(ASK_AGAIN_AFTER).await;
        }
    }
}

/// Returns whether the round has ended.
async fn try_round(host: &Host, enrolment: &mut Enrolment) -> bool {
    let (memory, me, mut asking) = (&host.0.memory, host.me(), JoinSet::new());
    let are_links_up = host.now().monotonic >= LINKS_UP_AFTER_START
        || (host.nodes().iter()).all(|&node| node == me || host.is_up(node));
    if !are_links_up {
        return false;
    }
    let is_due = |node: &NodeId| {
        *node != me && host.is_up(*node) && enrolment.wants_answer_of(*node, &memory.live.lock())
    };
    for node in host.nodes().iter().copied().filter(is_due) {
        let enrol = enrolment.asks_to_enrol().then_some(me);
        let (host, question) = (host.clone(), Question::Memory { enrol });
        asking.spawn(async move {
            (
                node,
                timeout(ANSWER_TIMEOUT, host.ask(node, question)).await,
            )
        });
    }
    loop {
        // It learns who votes only from the answers, and the quickest may be other new disks'.
        let may_end = enrolment.asks_to_enrol() || asking.is_empty();
        let voters = host.voters();
        if may_end && enrolment.advance(me, &mut memory.live.lock(), &voters) {
            memory.changed.notify_one();
            return true;
        }
        match asking.join_next().await {
            Some(Ok((node, Ok(Response::Memory(theirs))))) => {
                enrolment.take_answer(&mut memory.live.lock(), node, &theirs);
                memory.changed.notify_one();
            }
            Some(_) => {}
            None => return false,
        }
    }
}

impl Host {
    pub(crate) fn tell_memory(&self, enrol: Option<NodeId>, asker: Asker) {
        let host = self.clone();
        self.0.runtime.spawn(async move {
            let memory = &host.0.memory;
            memory.live.lock().enrolled.extend(enrol);
            memory.changed.notify_one();
            let saving =
                memory.await_saved(|it| enrol.is_none_or(|node| it.enrolled.contains(&node)));
            let response = match timeout(ANSWER_TIMEOUT, saving).await {
                Ok(()) => Response::Memory(memory.live.lock().clone()),
                Err(_) => Response::Nothing,
            };
            host.respond(asker, response);
        });
    }
}
