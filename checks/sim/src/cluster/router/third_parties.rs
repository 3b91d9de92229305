//! Replies that wait until a third party has heard of their commit, as in `host::vouching::noting`.

use std::time::Duration;

use candor_mail::{Refusal, Reply};
use candor_replica::{NodeId, NotedCommit};
use candor_router::{Links, Party, THIRD_PARTY_TIMEOUT, ThirdParties};
use candor_store::Lsn;
use candor_store::sabotage::Sabotage;

use super::{Attempt, Pending, Routing};
use crate::cluster::process::Local;
use crate::cluster::world::{Cluster, Event, MACHINES};

const NOTE_TIME: Duration = Duration::from_millis(4);

pub(super) struct HeldReply {
    pub pending: Pending,
    reply: Reply,
    parties: ThirdParties,
}

pub(in crate::cluster) enum Telling {
    /// At the node that is told. The others are for the one that holds the reply.
    Commit(Lsn),
    Answer(Party, bool),
    Late,
}

impl Cluster {
    /// Changes that an active has answered, and whose clients have yet to hear so from this node.
    pub fn held_replies(&self, node: NodeId) -> u64 {
        (self.nodes[node].process.as_ref()).map_or(0, |it| it.router.held.len() as u64)
    }

    pub(super) fn reply_once_witnessed(
        &mut self,
        node: NodeId,
        pending: Pending,
        result: Result<Reply, Refusal>,
    ) {
        let is_up = MACHINES.map(|peer| peer == node || self.network.is_up(node, peer));
        let health = self.process(node).pacer.health();
        let links = Links {
            nodes: self.machines(),
            is_up: &|peer| is_up[peer.0 as usize],
            is_suspect: &|peer| health.is_suspect(peer),
        };
        let must_tell = self.nodes[node].replica().is_some()
            && self.tells_third_parties()
            && !Sabotage::NoThirdParty.is_on();
        let parties = (self.process(node).router.route).third_parties(&pending.call, links);
        match (result, parties.filter(|_| must_tell)) {
            (Ok(reply), Some(parties)) => {
                let (attempt, first) = (pending.attempt, parties.first_round());
                let head_start = parties.head_start.div_f64(self.nodes[node].clock.rate);
                self.tell_holder(attempt, head_start, Telling::Late);
                let held = HeldReply {
                    pending,
                    reply,
                    parties,
                };
                (self.process(node).router.held).insert(attempt.number, held);
                self.tell_parties(node, attempt, first);
            }
            (result, _) => self.give_reply(pending, result),
        }
    }

    pub(super) fn go_on_telling(&mut self, node: NodeId, attempt: Attempt, news: Telling) {
        let router = &mut self.process(node).router;
        let further = match (news, router.held.get_mut(&attempt.number)) {
            (Telling::Commit(commit), _) => {
                router.route.note_confirmed(commit);
                if let Some(delay) = self.ping_transit(node, attempt.origin.node) {
                    self.tell_holder(attempt, delay, Telling::Answer(Party::Node(node), true));
                }
                return;
            }
            (_, None) => return,
            (Telling::Answer(party, heard), Some(held)) => held.parties.take_answer(party, heard),
            (Telling::Late, Some(held)) => held.parties.begin_second_round(),
        };
        if !router.held[&attempt.number].parties.may_reply() {
            return self.tell_parties(node, attempt, further);
        }
        let held = router.held.remove(&attempt.number).expect("it is held");
        self.give_reply(held.pending, Ok(held.reply));
    }

    /// The link to `peer` has gone down.
    pub(super) fn stop_telling(&mut self, node: NodeId, peer: NodeId) {
        let held = self.process(node).router.held.values();
        for attempt in Vec::from_iter(held.map(|it| it.pending.attempt)) {
            self.go_on_telling(node, attempt, Telling::Answer(Party::Node(peer), false));
        }
    }

    fn tell_parties(&mut self, node: NodeId, attempt: Attempt, parties: Vec<Party>) {
        let point = self.process(node).router.held[&attempt.number]
            .reply
            .committed;
        let (epoch, position) = (point.epoch, point.position);
        for party in parties {
            let (delay, has_heard) = match party {
                Party::Node(peer) if !self.network.is_up(node, peer) => (Duration::ZERO, false),
                Party::Node(peer) => {
                    if let Some(delay) = self.ping_transit(node, peer) {
                        let news = Telling::Commit(Lsn { epoch, position });
                        self.tell(peer, delay, Local::Routing(Routing::Telling(attempt, news)));
                    }
                    (
                        THIRD_PARTY_TIMEOUT.div_f64(self.nodes[node].clock.rate),
                        false,
                    )
                }
                Party::Coordinator => {
                    let store = self.nodes[node].replica().map(|it| it.store());
                    let epochs = store.map(|it| it.timeline()..=it.end().last.epoch);
                    let note = (epochs.filter(|it| it.contains(&epoch))).map(|it| NotedCommit {
                        timeline: *it.start(),
                        position,
                        unix_seconds: 0,
                    });
                    (NOTE_TIME, self.try_note(node, note.unwrap_or_default()))
                }
            };
            self.tell_holder(attempt, delay, Telling::Answer(party, has_heard));
        }
    }

    fn tell_holder(&mut self, attempt: Attempt, delay: Duration, news: Telling) {
        let news = Local::Routing(Routing::Telling(attempt, news));
        self.after(delay, Event::Local(attempt.origin, news));
    }
}
