//! How a node gets its clients' calls answered: it asks whichever copy seems active, asks again
//! under the same id, and in the end gives up.

use std::collections::BTreeMap;
use std::time::Duration;

use candor_mail::{Call, CallId, Era, Operation, Refusal, Reply, Request};
use candor_replica::NodeId;
use candor_store::Epoch;
use candor_store::sabotage::Sabotage;
use rand::RngExt;

use super::Path;
use super::mailbox::Deed;
use super::process::Local;
use super::swarm::millis;
use super::workload::Errand;
use super::world::{Cluster, Event, NODES, Run};

const GIVE_UP_AFTER: Duration = Duration::from_secs(10);

/// One sending of one call. Only a call's latest attempt is listened to.
#[derive(Clone, Copy)]
pub(super) struct Attempt {
    origin: Run,
    client: usize,
    number: u64,
}

struct Pending {
    errand: Errand,
    call: Call,
    deadline: Duration,
    attempt: u64,
    /// Where the latest attempt went, until it is answered.
    asked: Option<NodeId>,
    hint: Option<NodeId>,
    went_unanswered: bool,
    was_sent_twice: bool,
    first_epoch: Epoch,
}

#[derive(Default)]
pub(super) struct Router {
    pending: BTreeMap<usize, Pending>,
    changes: u64,
    attempts: u64,
    era: Era,
}

impl Router {
    pub fn into_errands(self) -> impl Iterator<Item = Errand> {
        self.pending.into_values().map(|pending| pending.errand)
    }

    fn settled_below(&self) -> u64 {
        let calls = self.pending.values().map(|pending| &pending.call);
        let changes = calls.filter(|call| matches!(call.request.operation, Operation::Change(_)));
        changes
            .map(|call| call.id.number)
            .min()
            .unwrap_or(self.changes + 1)
    }

    fn current(&mut self, attempt: Attempt) -> Option<&mut Pending> {
        self.pending
            .get_mut(&attempt.client)
            .filter(|pending| pending.attempt == attempt.number)
    }
}

impl Cluster {
    pub(super) fn call(&mut self, errand: Errand, request: Request) {
        let (node, client, deadline) = (errand.node, errand.client, self.now + GIVE_UP_AFTER);
        let first_epoch = self.assignment().epoch;
        let process = self.process(node);
        let router = &mut process.router;
        router.changes += u64::from(matches!(request.operation, Operation::Change(_)));
        let id = CallId {
            origin: node,
            run: process.run.number,
            number: router.changes,
            settled_below: 0,
            is_retry: false,
            era: router.era,
        };
        let pending = Pending {
            errand,
            call: Call { id, request },
            deadline,
            attempt: 0,
            asked: None,
            hint: None,
            went_unanswered: false,
            was_sent_twice: false,
            first_epoch,
        };
        router.pending.insert(client, pending);
        self.attempt(node, client);
    }

    fn attempt(&mut self, node: NodeId, client: usize) {
        let guess = NODES[self.random.random_range(0..NODES.len())];
        let now = self.now;
        let process = self.process(node);
        let leader = process.replica().and_then(|replica| replica.leader());
        let witness = process.replica().and_then(|replica| replica.witness());
        let (origin, router) = (process.run, &mut process.router);
        let settled_below = router.settled_below();
        let pending = router.pending.get_mut(&client).expect("it has a call");
        if Sabotage::RetryWithoutId.is_on() && pending.call.id.is_retry {
            router.changes += 1;
            pending.call.id.number = router.changes;
        }
        router.attempts += 1;
        let target = pending.hint.take().or(leader).unwrap_or(guess);
        pending.went_unanswered |= pending.asked.replace(target).is_some();
        (pending.attempt, pending.call.id.settled_below) = (router.attempts, settled_below);
        let (call, time_left) = (Box::new(pending.call.clone()), pending.deadline - now);
        pending.was_sent_twice = std::mem::replace(&mut pending.call.id.is_retry, true);

        let attempt = Attempt {
            origin,
            client,
            number: router.attempts,
        };
        let patience = match target == node || self.network.is_up(node, target) {
            true => self.swarm.attempt_patience,
            false => millis(&mut self.random, 16, 200),
        };
        // A real node has no word to send when its copy is busy.
        let witness = witness.filter(|_| !attempt.number.is_multiple_of(4));
        self.transmit(node, target, Local::Call(attempt, call, witness));
        self.tell(node, patience.min(time_left), Local::Retry(attempt));
    }

    pub(super) fn retry(&mut self, attempt: Attempt) {
        let (node, now) = (attempt.origin.node, self.now);
        let router = &mut self.process(node).router;
        match router.current(attempt) {
            None => {}
            Some(pending) if now < pending.deadline => self.attempt(node, attempt.client),
            Some(_) => {
                let pending = router
                    .pending
                    .remove(&attempt.client)
                    .expect("it is current");
                self.give_up(pending.errand);
            }
        }
    }

    pub(super) fn retry_calls_to(&mut self, node: NodeId, peer: NodeId) {
        let process = self.process(node);
        let (origin, calls) = (process.run, process.router.pending.iter());
        let lost: Vec<_> = calls
            .filter(|(_, pending)| pending.asked == Some(peer))
            .map(|(&client, pending)| Attempt {
                origin,
                client,
                number: pending.attempt,
            })
            .collect();
        lost.into_iter().for_each(|attempt| self.retry(attempt));
    }

    pub(super) fn send_reply(
        &mut self,
        from: NodeId,
        attempt: Attempt,
        result: Result<Reply, Refusal>,
    ) {
        if let Some(delay) = self.transit(from, attempt.origin.node) {
            self.after(
                delay,
                Event::Local(attempt.origin, Local::Reply(attempt, Box::new(result))),
            );
        }
    }

    pub(super) fn take_reply(&mut self, attempt: Attempt, result: Result<Reply, Refusal>) {
        let node = attempt.origin.node;
        let router = &mut self.process(node).router;
        if let Err(Refusal::NewEra(era)) = result {
            router.era = router.era.max(era);
        }
        let Some(pending) = router.current(attempt) else {
            return;
        };
        if let Err(Refusal::NewEra(era)) = result
            && !pending.was_sent_twice
        {
            (pending.call.id.era, pending.call.id.is_retry) = (era, false);
        }
        if let Err(refusal) = &result
            && refusal.is_temporary()
        {
            pending.asked = None;
            if let Refusal::NotActive { try_instead } = refusal {
                pending.hint = *try_instead;
            }
            let delay = millis(&mut self.random, 16, 200);
            return self.tell(node, delay, Local::Retry(attempt));
        }
        let pending = router
            .pending
            .remove(&attempt.client)
            .expect("it is current");
        if pending.went_unanswered && pending.errand.deed.is_change() {
            self.totals.hit(Path::RetryAcknowledged);
        }
        if matches!(pending.errand.deed, Deed::Delete | Deed::Rename { .. })
            && result.is_ok()
            && pending.went_unanswered
            && pending.first_epoch < self.assignment().epoch
        {
            self.totals.hit(Path::ReshapedAcrossFailover);
        }
        self.answered(pending.errand, result.map(|reply| reply.answer));
    }
}
