//! A node's process: it opens the copy, passes things to it, and does what it asks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use candor_disk::{DiskError, Outcome};
use candor_mail::{Call, Database, Output, QuarantineReport, Ticket};
use candor_replica::{Action, ChoreReport, CoordinatorReply, Input};
use candor_replica::{Enrolment, Poll, Voter};
use candor_replica::{HealthMessage, Message, NodeId, PATROL, Pacer, Replica, TICK};
use candor_store::sabotage::Sabotage;
use candor_store::{
    IoId, OpenMode, Opening, OpeningRetries, PageCache, Routine, Step, Store, StoreError,
};
use rand::RngExt;

use super::Path;
use super::room::Room;
use super::router::{Attempt, Proving, Router, Routing};
use super::stand_ins::Desk;
use super::swarm::Swarm;
use super::world::{Cluster, Run};

pub(super) const REOPEN_AFTER: Duration = Duration::from_millis(300);
/// A timer never rings early.
pub(super) const TIMER_SLACK: Duration = Duration::from_micros(100);

/// Something for one process to deal with.
pub(super) enum Local {
    Open,
    Tick,
    Alarm,
    Patrol,
    HealthTick,
    OtherDiskWrite,
    Health(NodeId, HealthMessage),
    Input(Input),
    Poll(NodeId, Poll),
    Voter(super::vouching::Awaited),
    ToStandIn(NodeId, candor_replica::ToStandIn),
    StandInWrite,
    Removal,
    Io(Option<IoId>, Result<Outcome, DiskError>),
    /// The answer to the request with that number.
    Coordinator(u64, Option<CoordinatorReply>),
    Call(Attempt, Box<Call>, Proving),
    Routing(Routing),
    /// A client is ready for its next errand.
    Wake(usize),
}

pub(super) enum Copy {
    Closed,
    Opening(Routine<Result<Store, StoreError>>),
    Open(Box<Database>),
}

#[derive(Debug)]
pub(super) enum Verification {
    NotAsked,
    Running,
    Done(Option<ChoreReport>),
}

pub(super) struct Process {
    pub run: Run,
    pub router: Router,
    pub desk: Desk,
    /// The position that its copy took to be secured at a reply, until that has been checked.
    pub confirmed: Option<candor_store::Position>,
    /// While it is stopped, what has arrived meanwhile.
    pub paused: Option<Vec<Local>>,
    pub verification: Verification,
    /// Numbers the requests to the coordinator. It also rises when the copy closes.
    pub requests: u64,
    pub pacer: Pacer,
    pub other_disk: super::other_disk::OtherDisk,
    /// Its copy has moved away, or has never been here.
    pub has_no_copy: bool,
    pub removal: Option<super::removal::Removal>,
    pub room: Room,
    pub voter: Voter,
    pub is_saving_memory: bool,
    pub enrolment: Enrolment,
    pub copy: Copy,
    opening_retries: OpeningRetries,
    cache: Arc<PageCache>,
    io_in_flight: usize,
    is_tick_due: bool,
    /// The next tick is wanted only to look for uploads that were given up.
    pub have_leases_ended: bool,
    /// The earliest that has been set, and has not rung.
    alarm: Option<Duration>,
    tickets: BTreeMap<Ticket, Attempt>,
    next_ticket: u64,
}

impl Process {
    pub fn new(run: Run, swarm: &Swarm, desk: Desk) -> Self {
        let pacer = Pacer::default();
        pacer.set(swarm.repair);
        Self {
            run,
            pacer,
            desk,
            confirmed: None,
            other_disk: Default::default(),
            router: Router::new(run),
            paused: None,
            verification: Verification::NotAsked,
            requests: 0,
            has_no_copy: false,
            removal: None,
            room: Room::default(),
            voter: Voter::default(),
            is_saving_memory: false,
            enrolment: Enrolment::default(),
            copy: Copy::Closed,
            opening_retries: OpeningRetries::default(),
            cache: PageCache::new(swarm.cache_bytes),
            io_in_flight: 0,
            is_tick_due: false,
            have_leases_ended: false,
            alarm: None,
            tickets: BTreeMap::new(),
            next_ticket: 0,
        }
    }

    pub fn replica(&self) -> Option<&Replica> {
        match &self.copy {
            Copy::Open(database) => Some(database.replica()),
            _ => None,
        }
    }

    pub fn owner_of_lost(&self, page: candor_store::PageId) -> Option<candor_mail::Owner> {
        match &self.copy {
            Copy::Open(database) => database.owner_of_lost(page).cloned(),
            _ => None,
        }
    }

    pub fn quarantine(&self) -> Option<QuarantineReport> {
        match &self.copy {
            Copy::Open(database) => Some(database.quarantine()),
            _ => None,
        }
    }

    pub fn database(&mut self) -> Option<&mut Database> {
        match &mut self.copy {
            Copy::Open(database) => Some(database),
            _ => None,
        }
    }
}

impl Cluster {
    pub(super) fn process(&mut self, node: NodeId) -> &mut Process {
        self.nodes[node].process.as_mut().expect("it is running")
    }

    pub(super) fn receive(&mut self, run: Run, local: Local) {
        if self.run_of(run.node) != Some(run) {
            return;
        }
        let (node, config) = (run.node, self.swarm.config);
        let is_needless = matches!(local, Local::Open)
            && self.nodes[node].is_awake()
            && !self.prepare_opening(node);
        let process = self.process(node);
        if let Some(missed) = &mut process.paused {
            return missed.push(local);
        }
        match local {
            Local::Open if is_needless => process.has_no_copy = true,
            Local::Open => {
                let (cache, own_files) = (
                    process.cache.clone(),
                    process.desk.own_files(config.identity),
                );
                let opening = Store::open_with(config, cache, OpenMode::Salvage, own_files);
                self.continue_opening(run, opening);
            }
            Local::Io(None, result) => match std::mem::replace(&mut process.copy, Copy::Closed) {
                Copy::Opening(routine) => self.continue_opening(run, routine.resume(result)),
                _ => unreachable!("only an opening asks without an id"),
            },
            Local::Io(Some(id), result) => {
                process.io_in_flight -= 1;
                self.input(node, Input::Io(id, result));
            }
            Local::Tick => {
                process.is_tick_due = false;
                let is_for_leases = std::mem::take(&mut process.have_leases_ended);
                if process.database().is_some_and(|copy| copy.wants_ticks()) {
                    self.stir(is_for_leases);
                    self.input(node, Input::Tick);
                }
            }
            Local::Alarm => {
                process.alarm = None;
                let alarm = process.replica().and_then(Replica::alarm);
                if alarm.is_some_and(|at| at <= self.nodes[node].clock.read(self.now).monotonic) {
                    self.totals.hit(Path::AlarmRang);
                }
                self.drive(node);
            }
            Local::Patrol => {
                let gauge = process.pacer.space();
                gauge.sample(self.disk(node));
                self.patrol(node);
                self.review_alarm_for_room(node);
                self.patrol_as_stand_in(node);
                if self.swarm.moves_copies {
                    self.enrol(node);
                    self.follow_record(node);
                }
                self.look_at_old_files(node);
                self.watch_among_three(node);
                let is_absent = self.nodes[node].replica().is_none_or(Replica::is_absent)
                    && !self.process(node).has_no_copy;
                if is_absent && !Sabotage::ClosedSentOnce.is_on() {
                    for peer in self.other_machines(node) {
                        self.send_message(node, peer, Message::Closed);
                    }
                }
                let delay = PATROL.div_f64(self.nodes[node].clock.rate);
                self.tell(node, delay, Local::Patrol);
            }
            Local::OtherDiskWrite => self.write_to_other_disk(node),
            Local::HealthTick => self.tick_health(node),
            Local::Health(from, message) => self.hear_of_health(node, from, message),
            Local::Input(input) => self.input(node, input),
            Local::ToStandIn(asker, request) => self.take_as_stand_in(node, (asker, request)),
            Local::Removal => self.take_removal_step(node),
            Local::StandInWrite => self.work_as_stand_in(node),
            Local::Poll(asker, poll) => self.take_poll(node, asker, poll),
            Local::Voter(awaited) => self.resume_voter(node, awaited),
            Local::Coordinator(number, reply) if number == process.requests => {
                self.input(node, Input::Coordinator(reply));
            }
            Local::Coordinator(..) => {}
            Local::Call(attempt, call, proving) => self.take_call(node, attempt, *call, proving),
            Local::Routing(routing) => self.route(node, routing),
            Local::Wake(client) => self.wake_client(node, client),
        }
    }

    fn continue_opening(&mut self, run: Run, opening: Opening) {
        let (node, now) = (
            run.node,
            self.nodes[run.node].clock.read(self.now).monotonic,
        );
        let opening = match opening {
            Step::Done(opened) => Step::Done(self.process(node).opening_retries.judge(opened, now)),
            unfinished => unfinished,
        };
        match opening {
            Step::Io(request, routine) => {
                self.process(node).copy = Copy::Opening(routine);
                self.submit_io(run, None, request);
            }
            Step::Done(Err(error)) => {
                self.story(format_args!("{node}: cannot open: {error}"));
                self.tell(node, REOPEN_AFTER, Local::Open);
            }
            Step::Done(Ok(store)) => {
                let (end, known, islands) = (store.end(), store.known_commit(), store.islands());
                let (last, end) = (end.last, end.position);
                self.story(format_args!(
                    "{node}: opened at {last}..{end}, commit {known}, {islands:?}"
                ));
                self.list_segments_at_opening(node);
                let pacer = self.process(node).pacer.clone();
                let folder = self.nodes[node].device.folder;
                let mut replica = Replica::new(node, folder, store, pacer, self.random.random());
                replica.set_has_set_aside(self.readable_set_aside(node).next().is_some());
                replica.set_restored(self.was_restored && !Sabotage::BeginRestoredAnew.is_on());
                let saved = self.nodes[node].device.placement.clone();
                replica.handle(now, Input::PlacementSaved(saved));
                self.recall_forcing(node, &replica);
                replica.handle(now, Input::Voters(self.voters(node)));
                replica.handle(now, Input::Nodes(self.node_infos()));
                let shares = self.shares.get(node.0 as usize).cloned();
                let database = (Database::new(replica).with_stride(self.swarm.stride))
                    .with_cluster_level(self.nodes[node].level.clone())
                    .with_shares(shares.unwrap_or_default());
                self.process(node).copy = Copy::Open(Box::new(database));
                self.drive(node);
                self.watch_among_three(node);
                for peer in self.other_machines(node) {
                    if self.network.is_up(node, peer) {
                        self.input(node, Input::PeerUp(peer));
                    }
                }
            }
        }
    }

    pub(super) fn input(&mut self, node: NodeId, input: Input) {
        let clock = self.nodes[node].clock.read(self.now);
        if let Some(database) = self.process(node).database() {
            database.handle(clock, input);
            self.drive(node);
        }
    }

    fn take_call(&mut self, node: NodeId, attempt: Attempt, call: Call, proving: Proving) {
        if let Some(epoch) = self.nodes[node].replica().and_then(Replica::serving) {
            self.logs.timelines.note_call(attempt.errand, epoch);
        }
        let clock = self.nodes[node].clock.read(self.now);
        let process = self.process(node);
        let Copy::Open(database) = &mut process.copy else {
            return self.respond(node, attempt, None);
        };
        process.next_ticket += 1;
        process.tickets.insert(Ticket(process.next_ticket), attempt);
        proving.submit(database, clock, Ticket(process.next_ticket), call);
        self.drive(node);
    }

    /// So that the node's next reads reach its disk.
    pub fn drop_page_cache(&mut self, node: NodeId) {
        self.process(node).cache.clear();
    }

    /// Has the copy write out its whole log, and then read everything back.
    pub fn start_verification(&mut self, node: NodeId) {
        self.start_chore(node, true);
    }

    fn drive(&mut self, node: NodeId) {
        let clock = self.nodes[node].clock.read(self.now);
        while let Some(output) = self
            .process(node)
            .database()
            .and_then(|copy| copy.poll(clock))
        {
            self.stir(false);
            match output {
                Output::Action(action) => self.act(node, action),
                Output::Reply(ticket, result) => {
                    let attempt = self.process(node).tickets.remove(&ticket);
                    self.reply(
                        node,
                        attempt.expect("a call gets one reply"),
                        ticket,
                        result,
                    );
                }
                Output::Changed(_) => {}
                Output::Renewed(page, _) => {
                    self.story(format_args!("page {page} is made anew"));
                    self.mail_state.allow_leaks();
                }
                Output::Broken(problem) => panic!("broken mailbox: on node {node}: {problem}"),
            }
        }
        self.announce_role(node);
        self.check_replies(node);
        let (copies, is_out_of_room) = (self.copies(), self.is_out_of_room(node));
        let machine = &mut self.nodes[node];
        let process = machine.process.as_mut().expect("it is running");
        let Copy::Open(database) = &process.copy else {
            return;
        };
        database.replica().check_invariants();
        database.check_invariants();
        let checks = self.mail_state.follow(database.replica());
        self.totals.add(Path::MailStateChecked, checks);
        let store = database.replica().store();
        self.logs.inspect(node, database.replica(), self.now);
        self.sources.inspect(node, store, copies, is_out_of_room);
        store.check_invariants();
        machine.logged_version = store.applied().mark;
        machine.lacked_pages = store.is_seeding() || !store.pending().is_empty();
        if store.failure().is_some() && process.io_in_flight == 0 {
            assert!(process.tickets.is_empty(), "hang: a failed copy kept calls");
            let has_diverged = matches!(store.failure(), Some(StoreError::Diverged { .. }));
            (process.copy, process.requests) = (Copy::Closed, process.requests + 1);
            if has_diverged {
                process
                    .removal
                    .take_if(|it| matches!(it, super::removal::Removal::Closing(..)));
                self.set_copy_aside(node);
            } else if self.go_on_with_closed_copy(node) {
                return;
            }
            self.totals.hit(Path::CopyReopened);
            return self.tell(node, REOPEN_AFTER, Local::Open);
        }
        let (rate, alarm) = (machine.clock.rate, database.alarm());
        let alarm = alarm.filter(|&at| process.alarm.is_none_or(|set| at < set));
        process.alarm = alarm.or(process.alarm);
        if database.wants_ticks() && !std::mem::replace(&mut process.is_tick_due, true) {
            self.tell(node, TICK.div_f64(rate), Local::Tick);
        }
        if let Some(at) = alarm {
            let delay = at.saturating_sub(clock.monotonic).div_f64(rate);
            self.tell(node, delay + TIMER_SLACK, Local::Alarm);
        }
    }

    fn act(&mut self, node: NodeId, action: Action) {
        let process = self.process(node);
        let run = process.run;
        match action {
            Action::SampleSpace => process.pacer.space().sample(self.disk(node)),
            Action::FetchArchived(id, wanted) => self.fetch_archived(node, id, wanted),
            Action::FetchSetAside(id, wanted) => self.fetch_set_aside(node, id, &wanted),
            Action::AskForConfirmed(epoch) => self.gather_confirmed(node, epoch),
            Action::Incident(incident) => {
                self.incident(node, *incident);
                self.report_storm(node);
            }
            Action::Io(id, request) => {
                process.io_in_flight += 1;
                self.submit_io(run, Some(id), request);
            }
            Action::Send(to, message) => self.send_message(node, to, message),
            Action::AskStandIn(to, request) => self.ask_stand_in(node, to, request),
            Action::Note(writer, commit) => self.write_note(run, writer, commit),
            Action::Poll(to, poll) => self.send_poll(node, to, poll),
            Action::Coordinator(request) => self.ask_coordinator(run, request),
            Action::ChoreDone(_, report) => process.verification = Verification::Done(report),
            Action::Notice(notice) => self.notice(node, &notice),
            Action::Failed(
                error @ (StoreError::Disk(_)
                | StoreError::Unread(_)
                | StoreError::Diverged { .. }
                | StoreError::Moved),
            ) => {
                self.story(format_args!("{node}: stopped: {error}"));
            }
            Action::Failed(error) => panic!("false alarm: node {node} stopped: {error}"),
            Action::Ready(_) => panic!("a database runs its own jobs"),
        }
    }
}
