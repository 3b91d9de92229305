//! Questions and responses between nodes, and handing what arrives to the right copy.

pub(crate) mod detours;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use candor_archive::UnixMs;
use candor_cluster::requester::{Effect, is_still_wanted};
use candor_cluster::{Keyring, Lane, LinkHandler};
use candor_disk::DatabaseId;
use candor_mail::{Call, Operation};
use candor_replica::{Input, NodeId};
use candor_router::CALL_TIMEOUT;
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use crate::Host;
use crate::copy::Work;
use crate::disk::Backlog;
use crate::push::{Debt, Interest};
use crate::relays::{Relays, Room};
use crate::wire::{Frame, Question, Response};

pub(crate) enum Asker {
    Here(oneshot::Sender<Response>),
    Peer(NodeId, u64),
}

type Open = Arc<Mutex<FxHashMap<u64, oneshot::Sender<Response>>>>;

/// The questions that this node has out with others.
pub(crate) struct OpenQuestions {
    by_node: RwLock<BTreeMap<NodeId, Open>>,
    next: AtomicU64,
    relays: Relays,
}

impl OpenQuestions {
    pub fn new(nodes: &[NodeId]) -> Self {
        Self {
            by_node: RwLock::new(nodes.iter().map(|&node| (node, Open::default())).collect()),
            // A peer may still owe responses to this node's last run. They must match nothing.
            next: AtomicU64::new(crate::random()),
            relays: Relays::default(),
        }
    }

    pub fn add_node(&self, node: NodeId) {
        self.by_node.write().entry(node).or_default();
    }

    fn of(&self, node: NodeId) -> Option<Open> {
        self.by_node.read().get(&node).cloned()
    }

    /// Ends the wait for every response from `node`.
    pub fn give_up_on(&self, node: NodeId) {
        if let Some(open) = self.of(node) {
            open.lock().clear();
        }
    }
}

/// Forgets a question, however the wait for it ends.
struct Asked<'a>(&'a Mutex<FxHashMap<u64, oneshot::Sender<Response>>>, u64);

impl Drop for Asked<'_> {
    fn drop(&mut self) {
        self.0.lock().remove(&self.1);
    }
}

impl Host {
    pub fn keyring(&self) -> &Keyring {
        self.0.links.keyring()
    }

    pub(crate) fn send(&self, to: NodeId, frame: Frame) -> bool {
        let (links, lane) = (&self.0.links, frame.lane());
        let is_for_anyone = matches!(frame, Frame::Ask(_, Question::Members | Question::Report));
        match frame.is_harmless() {
            true => links.send_parts(to, lane, frame.encode()),
            false if !is_for_anyone && !self.knows_members() => false,
            false => links.send_if_verified(to, lane, frame.encode()),
        }
    }

    /// A query goes with the word of this node's copy, if that is a passive one.
    pub(crate) fn question_for(
        &self,
        database: DatabaseId,
        call: Box<Call>,
        interest: Option<Interest>,
    ) -> Question {
        let witness = match call.request.operation {
            Operation::Query(_) => self.0.copies.get(&database).and_then(|copy| copy.witness()),
            Operation::Change(_) => None,
        };
        Question::Call(database, call, interest, witness)
    }

    /// Ends when the node responds, says that it could not, or its link goes down.
    /// The caller bounds the wait.
    pub(crate) async fn ask(&self, node: NodeId, question: Question) -> Response {
        let is_order = matches!(question, Question::Force(..) | Question::Disk(..));
        if is_order && !is_still_wanted(Effect::MayUndoLaterWork).await {
            return Response::Nothing;
        }
        let (sender, receiver) = oneshot::channel();
        if node == self.me() {
            if let Some((database, work)) = self.sort(question, 0, Asker::Here(sender)) {
                self.drive(database, [work]);
            }
            return receiver.await.unwrap_or(Response::Nothing);
        }
        let Some(open) = self.0.questions.of(node) else {
            return Response::Nothing;
        };
        let asked = Asked(&open, self.0.questions.next.fetch_add(1, Ordering::Relaxed));
        open.lock().insert(asked.1, sender);
        if !self.send(node, Frame::Ask(asked.1, question)) {
            return Response::Nothing;
        }
        receiver.await.unwrap_or(Response::Nothing)
    }

    pub(crate) fn respond(&self, asker: Asker, response: Response) {
        match asker {
            Asker::Here(sender) => drop(sender.send(response)),
            Asker::Peer(node, id) => {
                let is_sent = self.send(node, Frame::Respond(id, response))
                    || self.send(node, Frame::Respond(id, Response::Nothing));
                // If the link is down instead, the other end finds that out by itself.
                if !is_sent && self.is_up(node) {
                    self.0.debts.owe(node, Debt::Responses);
                }
            }
        }
    }

    fn relay(&self, to: NodeId, question: Question, room: Option<Room>, asker: Asker) {
        let Some(room) = room else {
            return self.respond(asker, Response::Nothing);
        };
        let host = self.clone();
        self.0.runtime.spawn(async move {
            let response = tokio::time::timeout(CALL_TIMEOUT, host.ask(to, question)).await;
            host.respond(asker, response.unwrap_or(Response::Nothing));
            drop(room);
        });
    }

    /// Answers a question about the node, or says which copy it is for. `bytes` is the length of
    /// the frame that brought it, if one did.
    fn sort(&self, question: Question, bytes: usize, asker: Asker) -> Option<(DatabaseId, Work)> {
        match question {
            Question::Call(database, ..)
            | Question::UnprovenCall(database, ..)
            | Question::Chore(database, _)
                if self.0.copies.contains_key(&database) =>
            {
                return Some((database, Work::Question(question, asker)));
            }
            Question::Relay(to, database, call, interest) => {
                if let (Some(_), &Asker::Peer(from, _)) = (interest, &asker)
                    && self.0.questions.of(to).is_some()
                {
                    self.0.debts.note_relay(from, to);
                }
                let room = self.0.questions.relays.admit(&call.request, bytes);
                let question = self.question_for(database, call, interest);
                self.relay(to, question, room, asker);
            }
            Question::KeepEvidence(database, kept) if self.0.copies.contains_key(&database) => {
                self.save_evidence(database, kept, asker);
            }
            Question::Force(database, loss, floor) if self.0.copies.contains_key(&database) => {
                self.obey_force(database, &loss, floor);
                self.respond(asker, Response::Nothing);
            }
            Question::Witness(database) => self.respond(asker, self.tell_witness(database)),
            Question::History(database) => self.respond(asker, self.tell_history(database)),
            Question::Confirmed(database) => self.respond(asker, self.tell_confirmed(database)),
            Question::Remember(commits) => self.save_commits(commits, asker),
            Question::Note(commits) => self.note_for_active(commits, asker),
            Question::SavedCommit(database, epoch) => {
                self.tell_saved_commit(database, epoch, asker)
            }
            Question::SetAside(database, it) => self.answer_from_set_aside(database, it, asker),
            Question::Keeper(message) => self.respond(asker, self.keeper_response(&message)),
            Question::Restore(database, ask) => self.answer_about_restore(database, ask, asker),
            Question::Notes(database, ask) => self.answer_about_notes(database, ask, asker),
            Question::Archive(ask) => self.answer_about_archive(ask, asker),
            Question::Report => self.respond(asker, Response::Report(self.own_report())),
            Question::Reach(nodes) => self.answer_about_reach(nodes, asker),
            Question::Members => self.respond(asker, Response::Members(self.known_nodes())),
            Question::Record(database) if self.0.copies.contains_key(&database) => {
                self.answer_about_record(database, asker)
            }
            Question::Time => self.respond(asker, Response::Time(UnixMs::now())),
            Question::Memory { enrol } => self.tell_memory(enrol, asker),
            Question::Disk(disk, order) => self.obey_disk_order(disk, order, asker),
            Question::Admin(question) => self.answer_admin(question.into(), asker),
            Question::Pass(to, passed) => self.pass_on(to, passed, asker),
            Question::Echo => self.respond(asker, Response::Echo),
            Question::Incidents { limit } => {
                let host = self.clone();
                self.0.recorder.read(limit, move |extract| {
                    host.respond(
                        asker,
                        extract.map_or(Response::Nothing, Response::Incidents),
                    );
                });
            }
            _ => self.respond(asker, Response::Nothing),
        }
        None
    }

    pub(crate) fn drive(&self, database: DatabaseId, work: impl IntoIterator<Item = Work>) {
        if let Some(copy) = self.0.copies.get(&database) {
            copy.drive(self, work);
        }
    }

    pub(crate) fn tell_copies(&self, input: impl Fn() -> Input) {
        for copy in self.0.copies.values() {
            copy.drive(self, [Work::Input(input())]);
        }
    }
}

impl LinkHandler for Host {
    fn up(&self, node: NodeId) {
        self.0.copies.note_link(node, true);
        self.0.clocks.link_came_up.notify_one();
        self.0.node_numbers.link_came_up.notify_one();
        self.tell_copies(|| Input::PeerUp(node));
        self.tell_epochs(node);
    }

    fn down(&self, node: NodeId) {
        self.0.copies.note_link(node, false);
        self.0.coordinator.doubt_watches();
        self.0.health.peer_down(self.now().monotonic, node);
        for volume in self.0.volumes.all() {
            volume.queue.hurry(Backlog::Failover);
        }
        self.tell_copies(|| Input::PeerDown(node));
        self.0.questions.give_up_on(node);
        self.doubt_hints_from(node);
        if self.0.links.may_doze() {
            let by = self.me();
            for &peer in self.nodes().iter() {
                self.send(peer, Frame::Missing { node, by });
            }
        }
    }

    fn frames(&self, node: NodeId, _: Lane, frames: &mut Vec<Bytes>) {
        let mut batches = BTreeMap::<DatabaseId, Vec<Work>>::new();
        let is_verified = self.0.links.is_verified(node) && self.knows_members();
        for frame in frames.drain(..) {
            let sorted = match Frame::decode(&frame) {
                Ok(Frame::Ask(id, question)) if !is_verified => {
                    let response = match question {
                        Question::Report => Response::Report(self.own_report()),
                        Question::Members => Response::Members(self.known_nodes()),
                        _ => Response::Nothing,
                    };
                    self.respond(Asker::Peer(node, id), response);
                    None
                }
                Ok(frame) if !is_verified && !frame.is_harmless() => None,
                Ok(Frame::Replica(database, message)) => {
                    Some((database, Work::Input(Input::Message(node, message))))
                }
                Ok(Frame::Switchover(database, to)) => {
                    Some((database, Work::Input(Input::Switchover { to })))
                }
                Ok(Frame::Move(database, order)) => {
                    Some((database, Work::Input(Input::Move(order))))
                }
                Ok(Frame::NotRestored(database, word)) => {
                    Some((database, Work::Input(Input::NotRestored(word))))
                }
                Ok(Frame::ToStandIn(database, request)) => {
                    self.take_as_stand_in(database, Some((node, request)));
                    None
                }
                Ok(Frame::FromStandIn(database, answer)) => {
                    Some((database, Work::Input(Input::StandIn(node, answer))))
                }
                Ok(Frame::Polls(polls)) => {
                    self.take_polls(node, polls);
                    None
                }
                Ok(Frame::Votes(votes)) => {
                    for (database, vote) in votes {
                        let work = Work::Input(Input::Vote(node, vote));
                        batches.entry(database).or_default().push(work);
                    }
                    None
                }
                Ok(Frame::Ask(id, question)) => {
                    self.sort(question, frame.len(), Asker::Peer(node, id))
                }
                Ok(Frame::Respond(id, response)) => {
                    let open = self.0.questions.of(node);
                    if let Some(sender) = open.and_then(|open| open.lock().remove(&id)) {
                        drop(sender.send(response));
                    }
                    None
                }
                Ok(Frame::Prefer(database, node)) => {
                    Some((database, Work::Input(Input::Prefer(node))))
                }
                Ok(Frame::Health(message)) => {
                    self.hear_of_health(node, message);
                    None
                }
                Ok(Frame::Missing { by, .. }) if by == self.me() => None,
                Ok(frame @ Frame::Missing { node: missing, by }) => {
                    self.send(if missing == self.me() { by } else { missing }, frame);
                    None
                }
                Ok(Frame::ResponsesLost) => {
                    self.0.questions.give_up_on(node);
                    None
                }
                Ok(Frame::Word(to, word)) => {
                    self.hear(node, to, word);
                    None
                }
                Err(error) => {
                    tracing::warn!("node {node} sent a frame that makes no sense: {error}");
                    None
                }
            };
            if let Some((database, work)) = sorted {
                batches.entry(database).or_default().push(work);
            }
        }
        for (database, batch) in batches {
            self.drive(database, batch);
        }
    }
}
