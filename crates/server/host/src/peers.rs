//! Questions and responses between nodes.

pub(crate) mod detours;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use candor_cluster::requester::{Effect, NotWanted, is_still_wanted};
use candor_cluster::{Keyring, LinkHandler, Links};
use candor_disk::DatabaseId;
use candor_replica::{Chore, ChoreReport, NodeId};
use candor_router::CALL_TIMEOUT;
use futures_util::future::join_all;
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use crate::admin_questions::AdminAnswerer;
use crate::incidents::IncidentExtract;
use crate::keeper::Keeper;
use crate::node_report::NodeReport;
use crate::node_state::NodeState;
use crate::push::{Debt, Debts};
use crate::relays::{Relays, Room};
use crate::wire::{Frame, Question, Response};

const REPORT_PATIENCE: Duration = Duration::from_secs(1);
const INCIDENTS_PATIENCE: Duration = Duration::from_secs(5);
/// A copy gives up a chore that is stuck. This only bounds the wait for a response that got lost.
const CHORE_PATIENCE: Duration = Duration::from_secs(24 * 3600);

/// Sends frames to other nodes, and asks any node a question.
pub struct Peers {
    pub(crate) node: Arc<NodeState>,
    pub(crate) links: Links,
    pub(crate) questions: OpenQuestions,
    pub(crate) debts: Debts,
    pub(crate) keeper: OnceLock<Keeper>,
    pub(crate) admin_answerer: OnceLock<AdminAnswerer>,
    pub(crate) dispatcher: OnceLock<Arc<dyn Dispatch>>,
}

pub(crate) enum Asker {
    Here(oneshot::Sender<Response>),
    Peer(NodeId, u64),
}

type Open = Arc<Mutex<FxHashMap<u64, oneshot::Sender<Response>>>>;

/// The questions that this node has out with others.
pub(crate) struct OpenQuestions {
    by_node: RwLock<BTreeMap<NodeId, Open>>,
    next: AtomicU64,
    pub relays: Relays,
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

    pub fn of(&self, node: NodeId) -> Option<Open> {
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

/// The part above this one, which deals with frames and questions.
pub(crate) trait Dispatch: LinkHandler {
    /// For a question that this node asks itself.
    fn answer(&self, question: Question, asker: Asker);
}

impl Peers {
    pub(crate) fn dispatcher(&self) -> &Arc<dyn Dispatch> {
        self.dispatcher.get().expect("the host has started")
    }

    pub fn is_up(&self, node: NodeId) -> bool {
        node == self.node.me() || self.links.is_up(node)
    }

    pub async fn report(&self, node: NodeId) -> Option<NodeReport> {
        match tokio::time::timeout(REPORT_PATIENCE, self.ask(node, Question::Report)).await {
            Ok(Response::Report(report)) => Some(report),
            _ => None,
        }
    }

    pub async fn incidents(&self, node: NodeId, limit: usize) -> Option<IncidentExtract> {
        let asking = self.ask(node, Question::Incidents { limit });
        match tokio::time::timeout(INCIDENTS_PATIENCE, asking).await {
            Ok(Response::Incidents(extract)) => Some(extract),
            _ => None,
        }
    }

    pub async fn chore(
        &self,
        node: NodeId,
        database: DatabaseId,
        chore: Chore,
    ) -> Option<ChoreReport> {
        let asking = self.ask_for_chore(node, database, chore);
        match tokio::time::timeout(CHORE_PATIENCE, asking).await {
            Ok(Response::Chore(report)) => Some(report),
            _ => None,
        }
    }

    pub fn keyring(&self) -> &Keyring {
        self.links.keyring()
    }

    pub(crate) fn send(&self, to: NodeId, frame: Frame) -> bool {
        let (links, lane) = (&self.links, frame.lane());
        let is_for_anyone = matches!(frame, Frame::Ask(_, Question::Members | Question::Report));
        let Some(frame) = links.level_of(to).and_then(|level| frame.for_build(level)) else {
            return false;
        };
        match frame.is_harmless() {
            true => links.send_parts(to, lane, frame.encode()),
            false if !is_for_anyone && !self.node.knows_members() => false,
            false => links.send_if_verified(to, lane, frame.encode()),
        }
    }

    /// Ends when the node responds, says that it could not, or its link goes down.
    /// The caller bounds the wait.
    pub(crate) async fn ask(&self, node: NodeId, question: Question) -> Response {
        let (sender, receiver) = oneshot::channel();
        if node == self.node.me() {
            self.dispatcher().answer(question, Asker::Here(sender));
            return receiver.await.unwrap_or(Response::Nothing);
        }
        let Some(open) = self.questions.of(node) else {
            return Response::Nothing;
        };
        let asked = Asked(&open, self.questions.next.fetch_add(1, Ordering::Relaxed));
        open.lock().insert(asked.1, sender);
        if !self.send(node, Frame::Ask(asked.1, question)) {
            return Response::Nothing;
        }
        receiver.await.unwrap_or(Response::Nothing)
    }

    /// Gives an operator's order to all those nodes, or to none if it is no longer wanted. Finding
    /// that out can take seconds, so the nodes' `patience` begins only afterwards.
    pub(crate) async fn order(
        &self,
        nodes: &[NodeId],
        order: impl Fn() -> Question,
        patience: Duration,
    ) -> Result<Vec<Response>, NotWanted> {
        if !is_still_wanted(Effect::MayUndoLaterWork).await {
            return Err(NotWanted);
        }
        let give = async |&node: &NodeId| {
            let answer = tokio::time::timeout(patience, self.ask(node, order())).await;
            answer.unwrap_or(Response::Nothing)
        };
        Ok(join_all(nodes.iter().map(give)).await)
    }

    pub(crate) fn respond(&self, asker: Asker, response: Response) {
        match asker {
            Asker::Here(sender) => drop(sender.send(response)),
            Asker::Peer(node, id) => {
                let is_sent = self.send(node, Frame::Respond(id, response))
                    || self.send(node, Frame::Respond(id, Response::Nothing));
                // If the link is down instead, the other end finds that out by itself.
                if !is_sent && self.is_up(node) {
                    self.debts.owe(node, Debt::Responses);
                }
            }
        }
    }

    pub(crate) fn relay(
        self: &Arc<Self>,
        to: NodeId,
        question: Question,
        room: Option<Room>,
        asker: Asker,
    ) {
        let Some(room) = room else {
            return self.respond(asker, Response::Nothing);
        };
        let peers = self.clone();
        self.node.runtime.spawn(async move {
            let response = tokio::time::timeout(CALL_TIMEOUT, peers.ask(to, question)).await;
            peers.respond(asker, response.unwrap_or(Response::Nothing));
            drop(room);
        });
    }
}
