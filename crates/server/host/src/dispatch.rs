//! Hands what arrives from other nodes, and this node's questions to itself, to the right part.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use candor_archive::UnixMs;
use candor_cluster::{Lane, LinkHandler};
use candor_disk::DatabaseId;
use candor_replica::{Input, NodeId, Vote};

use crate::archive::Archiving;
use crate::commit_notes::CommitNotes;
use crate::copies::Copies;
use crate::copy::Work;
use crate::disk::Backlog;
use crate::level_five::LevelFive;
use crate::node_numbers::NodeNumbers;
use crate::node_report::Reports;
use crate::node_state::NodeState;
use crate::peers::Peers;
use crate::peers::{Asker, Dispatch};
use crate::restoring::Restores;
use crate::safeguards::OrderNotes;
use crate::set_aside::SetAsideCopies;
use crate::stand_in::StandIns;
use crate::steering::Steering;
use crate::volume::Disks;
use crate::volume::Volumes;
use crate::vouching::Votes;
use crate::wire::{Frame, Question, Response};

/// Passes each frame and question to the part that deals with it.
pub(crate) struct Dispatcher {
    pub node: Arc<NodeState>,
    pub peers: Arc<Peers>,
    pub node_numbers: Arc<NodeNumbers>,
    pub copies: Arc<Copies>,
    pub steering: Arc<Steering>,
    pub volumes: Arc<Volumes>,
    pub commit_notes: Arc<CommitNotes>,
    pub level_five: Arc<LevelFive>,
    pub stand_ins: Arc<StandIns>,
    pub archiving: Arc<Archiving>,
    pub votes: Arc<Votes>,
    pub set_aside: Arc<SetAsideCopies>,
    pub disks: Arc<Disks>,
    pub order_notes: Arc<OrderNotes>,
    pub restores: Arc<Restores>,
    pub reports: Arc<Reports>,
}

impl Dispatcher {
    /// Answers a question about the node, or says which copy it is for. `bytes` is the length of
    /// the frame that brought it, if one did.
    fn sort(&self, question: Question, bytes: usize, asker: Asker) -> Option<(DatabaseId, Work)> {
        match question {
            Question::Call(database, ..)
            | Question::UnprovenCall(database, ..)
            | Question::Chore(database, _)
                if self.copies.contains_key(&database) =>
            {
                return Some((database, Work::Question(question, asker)));
            }
            Question::Relay(to, database, call, interest) => {
                if let &Asker::Peer(from, _) = &asker {
                    self.peers.correct_relayed_call(from, database, to);
                }
                if let (Some(_), &Asker::Peer(from, _)) = (interest, &asker)
                    && self.peers.questions.of(to).is_some()
                {
                    self.peers.debts.note_relay(from, to, database);
                }
                let room = self.peers.questions.relays.admit(&call.request, bytes);
                let question = self.copies.question_for(database, call, interest);
                self.peers.relay(to, question, room, asker);
            }
            Question::KeepEvidence(database, kept) if self.copies.contains_key(&database) => {
                self.set_aside.save_evidence(database, kept, asker);
            }
            Question::Force(database, loss, floor) if self.copies.contains_key(&database) => {
                self.steering.obey_force(database, &loss, floor);
                self.peers.respond(asker, Response::Echo);
            }
            Question::Witness(database) => self
                .peers
                .respond(asker, self.copies.tell_witness(database)),
            Question::History(database) => self
                .peers
                .respond(asker, self.copies.tell_history(database)),
            Question::KeptWithStandIns(database) => self
                .peers
                .respond(asker, self.steering.tell_kept_with_stand_ins(database)),
            Question::Confirmed(database) => self
                .peers
                .respond(asker, self.node.tell_confirmed(database)),
            Question::Remember(commits) => self.level_five.save_commits(commits, asker),
            Question::Note(commits) => self.commit_notes.note_for_active(commits, asker),
            Question::SavedCommit(database, epoch) => {
                self.level_five.tell_saved_commit(database, epoch, asker)
            }
            Question::SetAside(database, it) => {
                self.set_aside.answer_from_set_aside(database, it, asker)
            }
            Question::Keeper(message) => self
                .peers
                .respond(asker, self.peers.keeper_response(&message)),
            Question::Restore(database, ask) => {
                self.restores.answer_about_restore(database, ask, asker)
            }
            Question::Notes(database, ask) => {
                self.order_notes.answer_about_notes(database, ask, asker)
            }
            Question::Archive(ask) => self.archiving.answer_about_archive(ask, asker),
            Question::Report => self
                .peers
                .respond(asker, Response::Report(self.reports.own_report())),
            Question::Reach(nodes) => self.peers.answer_about_reach(nodes, asker),
            Question::Members => self
                .peers
                .respond(asker, Response::Members(self.node.known_nodes())),
            Question::Record(database) if self.copies.contains_key(&database) => {
                self.steering.answer_about_record(database, asker)
            }
            Question::Time => self.peers.respond(asker, Response::Time(UnixMs::now())),
            Question::Memory { enrol } => self.votes.tell_memory(enrol, asker),
            Question::Disk(disk, order) => self.disks.obey_disk_order(disk, order, asker),
            Question::Admin(question) => self.peers.answer_admin(question.into(), asker),
            Question::Pass(to, passed) => self.peers.pass_on(to, passed, asker),
            Question::Echo => self.peers.respond(asker, Response::Echo),
            Question::Incidents { limit } => {
                let peers = self.peers.clone();
                self.node.recorder.read(limit, move |extract| {
                    peers.respond(
                        asker,
                        extract.map_or(Response::Nothing, Response::Incidents),
                    );
                });
            }
            _ => self.peers.respond(asker, Response::Nothing),
        }
        None
    }
}

impl Dispatch for Dispatcher {
    fn answer(&self, question: Question, asker: Asker) {
        if let Some((database, work)) = self.sort(question, 0, asker)
            && let Some(copy) = self.copies.get(&database)
        {
            copy.post(self.copies.clone(), work);
        }
    }
}

impl LinkHandler for Dispatcher {
    fn up(&self, node: NodeId) {
        self.copies.note_link(node, true);
        self.node.clocks.link_came_up.notify_one();
        self.node_numbers.link_came_up.notify_one();
        self.copies.tell_copies(|| Input::PeerUp(node));
        self.copies.tell_epochs(node);
    }

    fn down(&self, node: NodeId) {
        self.copies.note_link(node, false);
        self.node.coordinator.doubt_watches();
        self.node.health.peer_down(self.node.now().monotonic, node);
        for volume in self.volumes.all() {
            volume.queue.hurry(Backlog::Failover);
        }
        self.copies.tell_copies(|| Input::PeerDown(node));
        self.peers.questions.give_up_on(node);
        self.peers.doubt_hints_from(node);
        if self.peers.links.may_doze() {
            let by = self.node.me();
            for &peer in self.node.nodes().iter() {
                self.peers.send(peer, Frame::Missing { node, by });
            }
        }
    }

    fn frames(&self, node: NodeId, _: Lane, frames: &mut Vec<Bytes>) {
        let mut batches = BTreeMap::<DatabaseId, Vec<Work>>::new();
        let is_verified = self.peers.links.is_verified(node) && self.node.knows_members();
        for frame in frames.drain(..) {
            let sorted = match Frame::decode(&frame) {
                Ok(Frame::Ask(id, question)) if !is_verified => {
                    let response = match question {
                        Question::Report => Response::Report(self.reports.own_report()),
                        Question::Members => Response::Members(self.node.known_nodes()),
                        _ => Response::Nothing,
                    };
                    self.peers.respond(Asker::Peer(node, id), response);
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
                    self.stand_ins
                        .take_as_stand_in(database, Some((node, request)));
                    None
                }
                Ok(Frame::FromStandIn(database, answer)) => {
                    Some((database, Work::Input(Input::StandIn(node, answer))))
                }
                Ok(Frame::ToStandInAtLevelSix(..) | Frame::FromStandInAtLevelSix(..)) => {
                    unreachable!("decoding has translated it")
                }
                Ok(Frame::Polls(polls)) => {
                    self.votes.take_polls(node, polls);
                    None
                }
                Ok(Frame::Votes(votes)) => {
                    add_votes(&mut batches, node, votes);
                    None
                }
                Ok(Frame::VoteBatch(batch)) => {
                    add_votes(&mut batches, node, batch.into_votes());
                    None
                }
                Ok(Frame::Ask(id, question)) => {
                    self.sort(question, frame.len(), Asker::Peer(node, id))
                }
                Ok(Frame::Respond(id, response)) => {
                    let open = self.peers.questions.of(node);
                    if let Some(sender) = open.and_then(|open| open.lock().remove(&id)) {
                        drop(sender.send(response));
                    }
                    None
                }
                Ok(Frame::Prefer(database, node)) => {
                    Some((database, Work::Input(Input::Prefer(node))))
                }
                Ok(Frame::Health(message)) => {
                    self.copies.hear_of_health(node, message);
                    None
                }
                Ok(Frame::Missing { by, .. }) if by == self.node.me() => None,
                Ok(frame @ Frame::Missing { node: missing, by }) => {
                    self.peers.send(
                        if missing == self.node.me() {
                            by
                        } else {
                            missing
                        },
                        frame,
                    );
                    None
                }
                Ok(Frame::ResponsesLost) => {
                    self.peers.questions.give_up_on(node);
                    None
                }
                Ok(Frame::Word(to, word)) => {
                    self.peers.hear(node, to, word);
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
            if let Some(copy) = self.copies.get(&database) {
                copy.post_from_link(&self.copies, batch);
            }
        }
    }
}

fn add_votes(
    batches: &mut BTreeMap<DatabaseId, Vec<Work>>,
    voter: NodeId,
    votes: impl IntoIterator<Item = (DatabaseId, Vote)>,
) {
    for (database, vote) in votes {
        let work = Work::Input(Input::Vote(voter, vote));
        batches.entry(database).or_default().push(work);
    }
}
