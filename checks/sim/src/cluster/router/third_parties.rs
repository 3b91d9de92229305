//! Replies that wait until a third party has saved their commit's position, as in `host::level_five`,
//! and the activations that ask for those.

use std::time::Duration;

use candor_mail::{Refusal, Reply};
use candor_replica::{Confirmed, Input, NodeId, NotedCommit};
use candor_router::{Links, Party, THIRD_PARTY_DISK_TIMEOUT, THIRD_PARTY_TIMEOUT, ThirdParties};
use candor_store::sabotage::Sabotage;
use candor_store::{Epoch, Lsn};

use super::{Attempt, Routing};
use crate::cluster::process::Local;
use crate::cluster::world::{Cluster, Event, MACHINES, Run};

const NOTE_TIME: Duration = Duration::from_millis(4);

pub(super) struct HeldReply {
    attempt: Attempt,
    reply: Reply,
    timeline: Epoch,
    parties: ThirdParties,
}

/// The process that holds a reply, and its number for that.
#[derive(Clone, Copy)]
pub(in crate::cluster) struct Hold(Run, u64);

pub(in crate::cluster) enum Telling {
    /// At the node that is told. The others are for the one that holds the reply.
    Commit(Lsn),
    Answer(Party, bool),
    TimedOut(NodeId),
    Late,
}

impl Cluster {
    /// Each node that runs and is linked answers at once. A paused one cannot read its disk.
    pub(in crate::cluster) fn gather_confirmed(&mut self, asker: NodeId, claimed: Epoch) {
        let mut answers = Confirmed::default();
        for &node in self.machines() {
            let machine = &self.nodes[node];
            let is_linked = node == asker || self.network.is_up(asker, node);
            let process = machine.process.as_ref().filter(|_| is_linked);
            let in_memory = process.map(|it| it.router.route.confirmed());
            let saved = (is_linked && machine.is_awake())
                .then(|| machine.device.saved_commit.before(claimed));
            answers.highest = (answers.highest).max(in_memory.max(saved).unwrap_or_default());
            answers.asked.push(node);
            answers.silent.extend(saved.is_none().then_some(node));
        }
        answers.highest = answers.highest.max(self.archived_end().unwrap_or_default());
        let answers = Local::Input(Input::Confirmed(claimed, answers));
        self.tell(asker, Duration::ZERO, answers);
    }

    /// Changes that this node's copy has answered for the node's own clients, who have yet to hear so.
    pub fn held_replies(&self, node: NodeId) -> u64 {
        let held = (self.nodes[node].process.iter()).flat_map(|it| it.router.held.values());
        held.filter(|it| it.attempt.origin.node == node).count() as u64
    }

    pub(super) fn reply_once_noted(
        &mut self,
        node: NodeId,
        attempt: Attempt,
        result: Result<Reply, Refusal>,
    ) {
        if attempt.is_visible_change && result.is_ok() && self.replica(node).secures_replies() {
            let secured = self.replica(node).secured();
            self.process(node).confirmed = Some(secured);
        }
        let must_tell = attempt.is_visible_change
            && !self.replica(node).secures_replies()
            && self.tells_third_parties()
            && !Sabotage::NoThirdParty.is_on();
        let reply = match result {
            Ok(reply) if must_tell => reply,
            result => return self.respond(node, attempt, Some(result)),
        };
        let replica = self.replica(node);
        let (holders, timeline) = (replica.holders(), replica.store().committed_timeline());
        let is_up = MACHINES.map(|peer| peer == node || self.network.is_up(node, peer));
        let health = self.process(node).pacer.health();
        let links = Links {
            nodes: self.machines(),
            is_up: &|peer| is_up[peer.0 as usize],
            is_suspect: &|peer| health.is_suspect(peer),
        };
        let mut parties = ThirdParties::new(&holders, links);
        let (first, process) = (parties.next_group(), self.process(node));
        process.router.holds += 1;
        let hold = Hold(process.run, process.router.holds);
        let held = HeldReply {
            attempt,
            reply,
            timeline,
            parties,
        };
        process.router.held.insert(hold.1, held);
        self.tell_parties(hold, first);
    }

    pub(super) fn go_on_telling(&mut self, node: NodeId, hold: Hold, news: Telling) {
        let router = &mut self.process(node).router;
        if let Telling::Answer(Party::Node(peer), true) = news {
            router.mute_parties.remove(&peer);
        }
        let further = match (news, router.held.get_mut(&hold.1)) {
            (Telling::Commit(commit), _) => return self.save_commit(node, hold, commit),
            (_, None) => return,
            (Telling::Answer(party, saved), Some(held)) => held.parties.take_answer(party, saved),
            (Telling::TimedOut(peer), Some(held)) => {
                router.mute_parties.insert(peer);
                held.parties.take_answer(Party::Node(peer), false)
            }
            (Telling::Late, Some(held)) => held.parties.next_group(),
        };
        if !router.held[&hold.1].parties.may_reply() {
            return self.tell_parties(hold, further);
        }
        let held = router.held.remove(&hold.1).expect("it is held");
        self.respond(node, held.attempt, Some(Ok(held.reply)));
    }

    fn save_commit(&mut self, node: NodeId, hold: Hold, commit: Lsn) {
        self.process(node).router.route.note_confirmed(commit);
        let save_time = self.write_commit_files(node);
        let (now, hung_since) = (self.now, self.process(node).router.files_hung_since);
        if hung_since.is_some_and(|it| now < it + THIRD_PARTY_DISK_TIMEOUT) {
            return;
        }
        if save_time.is_some() && !Sabotage::ThirdPartySavesNothing.is_on() {
            self.nodes[node].device.saved_commit.note(commit);
        }
        if let Some(delay) = self.ping_transit(node, hold.0.node) {
            let answer = Telling::Answer(Party::Node(node), save_time.is_some());
            self.tell_holder(hold, save_time.unwrap_or_default() + delay, answer);
        }
    }

    /// A node does that at its start too. Returns how long it takes, unless the disk hangs.
    pub(in crate::cluster) fn write_commit_files(&mut self, node: NodeId) -> Option<Duration> {
        let (now, time) = (self.now, self.nodes[node].device.small_write_time());
        let since = &mut self.process(node).router.files_hung_since;
        *since = since.or(Some(now)).filter(|_| time.is_none());
        time
    }

    /// The link to `peer` has gone down.
    pub(super) fn stop_telling(&mut self, node: NodeId, peer: NodeId) {
        let process = self.process(node);
        for hold in Vec::from_iter(process.router.held.keys().map(|&it| Hold(process.run, it))) {
            self.go_on_telling(node, hold, Telling::Answer(Party::Node(peer), false));
        }
    }

    fn tell_parties(&mut self, hold: Hold, parties: Vec<Party>) {
        let (node, rate) = (hold.0.node, self.nodes[hold.0.node].clock.rate);
        let held = &self.process(node).router.held[&hold.1];
        let (timeline, point) = (held.timeline, held.reply.committed);
        let (epoch, position) = (point.epoch, point.position);
        if let Some(head_start) = held.parties.head_start().filter(|_| !parties.is_empty()) {
            self.tell_holder(hold, head_start.div_f64(rate), Telling::Late);
        }
        for party in parties {
            let (delay, news) = match party {
                Party::Node(peer) => {
                    let is_up = self.network.is_up(node, peer);
                    if let Some(delay) = self.ping_transit(node, peer).filter(|_| is_up) {
                        let news = Telling::Commit(Lsn { epoch, position });
                        self.tell(peer, delay, Local::Routing(Routing::Telling(hold, news)));
                    }
                    match is_up && !self.process(node).router.mute_parties.contains(&peer) {
                        true => (THIRD_PARTY_TIMEOUT.div_f64(rate), Telling::TimedOut(peer)),
                        false => (Duration::ZERO, Telling::Answer(party, false)),
                    }
                }
                Party::Coordinator | Party::CoordinatorThrough(_) => {
                    let writer = match party {
                        Party::CoordinatorThrough(peer) => {
                            (self.ping_transit(node, peer).is_some() && self.nodes[peer].is_awake())
                                .then_some(peer)
                        }
                        _ => Some(node),
                    };
                    let note = NotedCommit {
                        timeline,
                        position,
                        unix_seconds: 0,
                    };
                    (
                        NOTE_TIME,
                        Telling::Answer(party, writer.is_some_and(|it| self.try_note(it, note))),
                    )
                }
            };
            self.tell_holder(hold, delay, news);
        }
    }

    fn tell_holder(&mut self, hold: Hold, delay: Duration, news: Telling) {
        let news = Local::Routing(Routing::Telling(hold, news));
        self.after(delay, Event::Local(hold.0, news));
    }
}
