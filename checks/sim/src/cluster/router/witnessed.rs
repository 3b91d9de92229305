//! Reads that their own node proves, as in `host::witnessed`.

use candor_mail::{Call, Clock, Database, Refusal, Reply, Ticket};
use candor_replica::{NodeId, Witness, Witnesses};
use candor_router::{Links, WITNESS_TIMEOUT, Way};

use super::{Attempt, Routing};
use crate::cluster::Path;
use crate::cluster::process::Local;
use crate::cluster::world::{Cluster, Event, MACHINES};

/// What one attempt has gathered so far.
pub(super) struct Gathered {
    active: NodeId,
    acker: NodeId,
    call: Box<Call>,
    answer: Option<(Box<Result<Reply, Refusal>>, Witnesses)>,
    witness: Option<Witness>,
}

pub(in crate::cluster) enum Witnessing {
    /// At the acker. The others are for the asker.
    Asked,
    Witness(Witness),
    Answer(Box<Result<Reply, Refusal>>, Witnesses),
    Late,
}

pub(in crate::cluster) enum Proving {
    ByActive(Option<Witness>),
    ByAsker,
}

impl Proving {
    pub fn submit(self, database: &mut Database, now: Clock, ticket: Ticket, call: Call) {
        match self {
            Self::ByActive(witness) => database.submit(now, ticket, call, witness),
            Self::ByAsker => database.submit_unproven(now, ticket, call),
        }
    }
}

impl Cluster {
    /// For a call that has no witness from its own node.
    pub(super) fn ask_without_witness(
        &mut self,
        node: NodeId,
        to: NodeId,
        attempt: Attempt,
        call: Box<Call>,
    ) {
        let is_up = MACHINES.map(|peer| peer == node || self.network.is_up(node, peer));
        let health = self.process(node).pacer.health();
        let links = Links {
            nodes: self.machines(),
            // Not itself, or no witness would cross the network among three nodes.
            is_up: &|peer| is_up[peer.0 as usize] && peer != node,
            is_suspect: &|peer| health.is_suspect(peer),
        };
        let health = self.process(node).pacer.health();
        let router = &mut self.process(node).router;
        let acker = (router.route)
            .choose_witness(&call, Way::direct(to), links, |it| health.distance_to(it));
        let Some(acker) = acker.filter(|_| attempt.relay.is_none()) else {
            let question = Local::Call(attempt, call, Proving::ByActive(None));
            return self.send_question(node, to, attempt, question);
        };
        router.current(attempt).expect("it is being sent").gathered = Some(Gathered {
            active: to,
            acker,
            call: call.clone(),
            answer: None,
            witness: None,
        });
        self.send_question(
            node,
            to,
            attempt,
            Local::Call(attempt, call, Proving::ByAsker),
        );
        self.transmit(
            node,
            acker,
            Local::Routing(Routing::Witnessing(attempt, Witnessing::Asked)),
        );
    }

    pub(in crate::cluster) fn reply(
        &mut self,
        node: NodeId,
        attempt: Attempt,
        ticket: Ticket,
        result: Result<Reply, Refusal>,
    ) {
        let is_overtaken = matches!(result, Err(Refusal::Overtaken(..)));
        self.totals.add(Path::ChangeOvertaken, is_overtaken.into());
        let database = self.process(node).database();
        match database.and_then(|it| it.take_witnesses(ticket)) {
            Some(needed) => {
                self.tell_asker(node, attempt, Witnessing::Answer(result.into(), needed))
            }
            None => self.reply_once_noted(node, attempt, result),
        }
    }

    fn tell_asker(&mut self, from: NodeId, attempt: Attempt, news: Witnessing) {
        if let Some(delay) = self.transit(from, attempt.origin.node) {
            let news = Local::Routing(Routing::Witnessing(attempt, news));
            self.after(delay, Event::Local(attempt.origin, news));
        }
    }

    pub(super) fn go_on_witnessing(&mut self, node: NodeId, attempt: Attempt, news: Witnessing) {
        if matches!(news, Witnessing::Asked) {
            if let Some(witness) = self.nodes[node].replica().and_then(|it| it.witness()) {
                self.tell_asker(node, attempt, Witnessing::Witness(witness));
            }
            return;
        }
        let router = &mut self.process(node).router;
        let Some(slot) = router.current(attempt).map(|it| &mut it.gathered) else {
            return;
        };
        let Some(mut gathered) = slot.take() else {
            return;
        };
        match news {
            Witnessing::Witness(witness) => gathered.witness = Some(witness),
            Witnessing::Answer(result, witnesses) => gathered.answer = Some((result, witnesses)),
            Witnessing::Asked | Witnessing::Late => {
                router.route.witness_failed(gathered.acker);
                let question = Local::Call(attempt, gathered.call, Proving::ByActive(None));
                return self.send_question(node, gathered.active, attempt, question);
            }
        }
        match (gathered.answer, gathered.witness) {
            (Some((result, witnesses)), Some(witness)) if witnesses.include(witness) => {
                self.route(node, Routing::Response(attempt, Some(result)));
            }
            (answer, _) => {
                if slot
                    .insert(Gathered { answer, ..gathered })
                    .answer
                    .is_some()
                {
                    let late = Routing::Witnessing(attempt, Witnessing::Late);
                    self.tell(node, WITNESS_TIMEOUT, Local::Routing(late));
                }
            }
        }
    }
}
