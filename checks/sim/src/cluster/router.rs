//! Carries calls between the nodes. The rules for sending them are the product's, `candor_router`.
//! This file does what the host does around them: links, relays, timers and news of the active.

mod third_parties;
mod witnessed;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use candor_mail::{Call, CallId, Operation, Refusal, Reply, Request};
use candor_replica::{Assignment, NodeId};
use candor_router::{Event as CallEvent, Links, PendingCall, Route, Step, Way, is_visible_change};
use candor_store::Epoch;

use super::Path;
use super::faults::Relief;
use super::mailbox::Deed;
use super::process::{Local, TIMER_SLACK};
use super::swarm::millis;
use super::workload::Errand;
use super::world::{Cluster, Event, MACHINES, NODES, Run};
use third_parties::{HeldReply, Hold, Telling};
pub(super) use witnessed::Proving;
use witnessed::{Gathered, Witnessing};

/// One sending of one call. Only a call's latest attempt is listened to.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Attempt {
    origin: Run,
    client: usize,
    pub errand: u64,
    number: u64,
    /// The process that passed it on, and that the answer goes back through.
    relay: Option<Run>,
    is_visible_change: bool,
}

/// Something for a process's router to deal with.
#[allow(clippy::large_enum_variant, reason = "few are under way at a time")]
pub(super) enum Routing {
    Relay(Attempt, NodeId, Box<Call>),
    /// `None` if there will be no answer.
    Response(Attempt, Option<Box<Result<Reply, Refusal>>>),
    Timer(Attempt),
    Witnessing(Attempt, Witnessing),
    Telling(Hold, Telling),
    Assigned(Assignment),
    /// A copy has applied a record of this epoch, and follows this leader.
    Epoch(Epoch, Option<NodeId>),
}

struct Pending {
    errand: Errand,
    request: Request,
    call: PendingCall,
    attempt: Attempt,
    /// The first hop of the latest attempt, until that is answered.
    asked: Option<NodeId>,
    went_unanswered: bool,
    first_epoch: Epoch,
    gathered: Option<Gathered>,
}

pub(super) struct Router {
    route: Route,
    pending: BTreeMap<usize, Pending>,
    /// Its copy's replies that wait for a third party, and how many there have been.
    held: BTreeMap<u64, HeldReply>,
    holds: u64,
    /// No reply waits for these nodes until they have answered again.
    mute_parties: BTreeSet<NodeId>,
    files_hung_since: Option<Duration>,
    attempts: u64,
    /// The calls that it has passed on for others, and to whom.
    relayed: Vec<(Attempt, NodeId)>,
    /// Of its own copy, as the routers last heard.
    told_epoch: Epoch,
    was_serving: bool,
    strands_next_change: bool,
    hears_of_epochs: bool,
}

impl Router {
    pub fn assignment(&self) -> Option<&Assignment> {
        self.route.assignment()
    }

    pub fn new(run: Run) -> Self {
        Self {
            route: Route::new(run.node, run.number, NODES.to_vec()),
            pending: BTreeMap::new(),
            held: BTreeMap::new(),
            holds: 0,
            mute_parties: BTreeSet::new(),
            files_hung_since: None,
            attempts: 0,
            relayed: Vec::new(),
            told_epoch: Epoch(0),
            was_serving: false,
            strands_next_change: false,
            hears_of_epochs: true,
        }
    }

    pub fn into_errands(self) -> impl Iterator<Item = Errand> {
        self.pending.into_values().map(|it| it.errand)
    }

    fn current(&mut self, attempt: Attempt) -> Option<&mut Pending> {
        (self.pending.get_mut(&attempt.client)).filter(|it| it.attempt.number == attempt.number)
    }
}

impl Cluster {
    pub(super) fn call(&mut self, errand: Errand, request: Request) {
        let (node, client, number) = (errand.node, errand.client, errand.number);
        let (now, first_epoch) = (self.monotonic(node), self.assignment().epoch);
        let process = self.process(node);
        let (call, step) = process.router.route.begin(now, &request);
        let is_visible_change = is_visible_change(&request);
        let pending = Pending {
            errand,
            request,
            call,
            attempt: Attempt {
                origin: process.run,
                client,
                errand: number,
                number: 0,
                relay: None,
                is_visible_change,
            },
            asked: None,
            went_unanswered: false,
            first_epoch,
            gathered: None,
        };
        process.router.pending.insert(client, pending);
        self.take_step(node, client, step);
    }

    pub(super) fn route(&mut self, node: NodeId, routing: Routing) {
        match routing {
            Routing::Relay(attempt, to, call) => {
                let process = self.process(node);
                let relay = Some(process.run);
                let attempt = Attempt { relay, ..attempt };
                process.router.relayed.push((attempt, to));
                self.totals.hit(Path::CallRelayed);
                self.ask_copy(node, to, attempt, call);
            }
            Routing::Response(attempt, result) if attempt.relay.is_some() => {
                let relayed = &mut self.process(node).router.relayed;
                if let Some(at) = relayed.iter().position(|(it, _)| *it == attempt) {
                    relayed.remove(at);
                    let relay = None;
                    self.respond(node, Attempt { relay, ..attempt }, result.map(|it| *it));
                }
            }
            Routing::Response(attempt, result) => {
                if let Some(pending) = self.process(node).router.current(attempt)
                    && pending.asked.take().is_some()
                {
                    pending.went_unanswered |= result.is_none();
                    pending.gathered = None;
                    let event = result.map_or(CallEvent::NoAnswer, |it| CallEvent::Answer(*it));
                    self.step_call(node, attempt.client, event);
                }
            }
            Routing::Timer(attempt) => {
                if self.process(node).router.current(attempt).is_some() {
                    self.step_call(node, attempt.client, CallEvent::Timer);
                }
            }
            Routing::Witnessing(attempt, news) => self.go_on_witnessing(node, attempt, news),
            Routing::Telling(hold, news) => self.go_on_telling(node, hold, news),
            Routing::Assigned(assignment) => {
                self.update_route(node, |it| it.assigned(assignment));
                self.watch_among_three(node);
            }
            Routing::Epoch(..) if !self.process(node).router.hears_of_epochs => {}
            Routing::Epoch(epoch, active) => {
                self.update_route(node, |route| route.heard_of(epoch, active));
            }
        }
    }

    /// Tells the routers if the node's copy has begun to serve, or has reached another epoch.
    pub(super) fn announce_role(&mut self, node: NodeId) {
        let process = self.process(node);
        let Some(replica) = process.replica() else {
            return;
        };
        let (is_serving, epoch) = (
            replica.serving().is_some(),
            replica.store().applied().last.epoch,
        );
        let was_serving = std::mem::replace(&mut process.router.was_serving, is_serving);
        if std::mem::replace(&mut process.router.told_epoch, epoch) != epoch {
            (self.machines().iter()).for_each(|&to| self.tell_epoch(node, to));
        }
        if is_serving && !was_serving {
            self.update_route(node, |route| route.believe(node));
        }
    }

    pub(super) fn tell_epoch(&mut self, node: NodeId, to: NodeId) {
        if let Some(replica) = self.nodes[node].replica() {
            let news = Routing::Epoch(replica.store().applied().last.epoch, replica.leader());
            self.transmit(node, to, Local::Routing(news));
        }
    }

    /// The link has gone down, so what was asked over it gets no answer.
    pub(super) fn fail_calls_to(&mut self, node: NodeId, peer: NodeId) {
        let router = &self.process(node).router;
        let own = router.pending.values().map(|it| (it.attempt, it.asked));
        let relayed = router.relayed.iter().map(|&(it, to)| (it, Some(to)));
        let lost = Vec::from_iter(own.chain(relayed).filter(|&(_, to)| to == Some(peer)));
        for (attempt, _) in lost {
            self.route(node, Routing::Response(attempt, None));
        }
        self.stop_telling(node, peer);
    }

    pub(super) fn respond(
        &mut self,
        from: NodeId,
        attempt: Attempt,
        result: Option<Result<Reply, Refusal>>,
    ) {
        let asker = attempt.relay.unwrap_or(attempt.origin);
        if let Some(delay) = self.transit(from, asker.node) {
            let response = Routing::Response(attempt, result.map(Box::new));
            self.after(delay, Event::Local(asker, Local::Routing(response)));
        }
    }

    /// Until it restarts, its router learns of a failover only from the coordinator, or by asking.
    pub fn lose_news_of_epochs(&mut self, node: NodeId) {
        self.process(node).router.hears_of_epochs = false;
    }

    pub(super) fn strand_next_change(&mut self, node: NodeId) {
        if let Some(process) = &mut self.nodes[node].process {
            process.router.strands_next_change = true;
        }
    }

    fn monotonic(&self, node: NodeId) -> Duration {
        self.nodes[node].clock.read(self.now).monotonic
    }

    fn update_route<T>(&mut self, node: NodeId, update: impl FnOnce(&mut Route) -> T) -> T {
        let route = &mut self.process(node).router.route;
        let (active, result) = (route.active(), update(route));
        self.follow_active(node, active);
        result
    }

    fn follow_active(&mut self, node: NodeId, former: NodeId) {
        let router = &self.process(node).router;
        if router.route.active() != former {
            for client in Vec::from_iter(router.pending.keys().copied()) {
                self.step_call(node, client, CallEvent::ActiveChanged);
            }
        }
    }

    fn step_call(&mut self, node: NodeId, client: usize, event: CallEvent) {
        let now = self.monotonic(node);
        let is_up = MACHINES.map(|peer| peer == node || self.network.is_up(node, peer));
        let health = self.process(node).pacer.health();
        let links = Links {
            nodes: self.machines(),
            is_up: &|peer| is_up[peer.0 as usize],
            is_suspect: &|peer| health.is_suspect(peer),
        };
        let Router { route, pending, .. } = &mut self.process(node).router;
        let Some(pending) = pending.get_mut(&client) else {
            return;
        };
        let active = route.active();
        let step = route.step(&mut pending.call, now, event, links);
        self.take_step(node, client, step);
        self.follow_active(node, active);
    }

    fn take_step(&mut self, node: NodeId, client: usize, step: Step) {
        match step {
            Step::Done(result) => return self.end_call(node, client, result),
            Step::Send(way, id) => self.send_call(node, client, way, id),
            Step::Wait => {}
        }
        let (now, rate) = (self.monotonic(node), self.nodes[node].clock.rate);
        let pending = &self.process(node).router.pending[&client];
        let delay = pending.call.wake_at().saturating_sub(now).div_f64(rate);
        let timer = Local::Routing(Routing::Timer(pending.attempt));
        self.tell(node, delay + TIMER_SLACK, timer);
    }

    fn send_call(&mut self, node: NodeId, client: usize, way: Way, id: CallId) {
        let router = &mut self.process(node).router;
        router.attempts += 1;
        let pending = router.pending.get_mut(&client).expect("it has a call");
        let first_hop = way.through.unwrap_or(way.to);
        pending.attempt.number = router.attempts;
        pending.went_unanswered |= pending.asked.replace(first_hop).is_some();
        let (attempt, request) = (pending.attempt, pending.request.clone());
        let call = Box::new(Call { id, request });
        if pending.errand.deed.is_destructive()
            && way.to != node
            && std::mem::take(&mut router.strands_next_change)
            && !self.swarm.harms.is_empty()
        {
            self.totals.hit(Path::ChangeStranded);
            let delay = millis(&mut self.random, 200, 8_000);
            self.tell(
                way.to,
                delay,
                Local::Call(attempt, call, Proving::ByActive(None)),
            );
            return self.after(Duration::ZERO, Event::Relief(Relief::Restart(node)));
        }
        match way.through {
            Some(_) => {
                let relay = Local::Routing(Routing::Relay(attempt, way.to, call));
                self.send_question(node, first_hop, attempt, relay);
            }
            None => self.ask_copy(node, way.to, attempt, call),
        }
    }

    fn ask_copy(&mut self, node: NodeId, to: NodeId, attempt: Attempt, call: Box<Call>) {
        let is_query = matches!(call.request.operation, Operation::Query(_));
        let witness = self.nodes[node].replica().and_then(|it| it.witness());
        // A real node has no witness to send when its copy is busy.
        let witness = witness.filter(|_| is_query && !attempt.number.is_multiple_of(4));
        if witness.is_none() {
            return self.ask_without_witness(node, to, attempt, call);
        }
        self.send_question(
            node,
            to,
            attempt,
            Local::Call(attempt, call, Proving::ByActive(witness)),
        );
    }

    fn send_question(&mut self, node: NodeId, to: NodeId, attempt: Attempt, question: Local) {
        let no_answer = Local::Routing(Routing::Response(attempt, None));
        if to != node && !self.network.is_up(node, to) {
            return self.tell(node, TIMER_SLACK, no_answer);
        }
        self.transmit(node, to, question);
        // A real connection that loses or delays a frame is reset in the end, and its calls fail.
        let noise = self.swarm.noise;
        if to != node && noise.loss + noise.straggle > 0.0 {
            self.tell(node, self.swarm.reset_after, no_answer);
        }
    }

    fn end_call(&mut self, node: NodeId, client: usize, result: Result<Reply, Refusal>) {
        let pending = self.process(node).router.pending.remove(&client);
        let pending = pending.expect("it has a call");
        match result {
            Err(Refusal::InDoubt) => return self.give_up(pending.errand),
            Err(Refusal::Unavailable | Refusal::NoRoom) => return self.refused(pending.errand),
            _ => {}
        }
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
