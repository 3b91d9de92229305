mod export;
mod messages;
mod notes;
mod securing;
mod status;

pub use notes::Holders;

use std::collections::BTreeSet;
use std::time::Duration;

use candor_disk::{FileKind, Request};
use candor_store::{Epoch, Event, JobError, JobId, PageId, ReadPages, Store, WritePages};

use crate::chores::Chores;
use crate::context::Context;
use crate::failover::Canvass;
use crate::message::Witness;
use crate::repair::Repair;
use crate::roles::Role;
use crate::{Action, DataFolderId, Input, Message, NodeId, Notice, Pacer, Proof, Room};

/// One copy of one database, among its peers.
///
/// After any call, [`Replica::poll`] until it returns nothing. Send [`Input::Tick`] every
/// [`crate::TICK`] while [`Replica::wants_ticks`], and poll again at [`Replica::alarm`]. `now` is on
/// a clock that never goes back; it decides when to give up on others, and never what is true.
pub struct Replica {
    cx: Context,
    role: Role,
    repair: Repair,
    chores: Chores,
    /// As of the last patrol.
    had_disk_trouble: bool,
}

impl Replica {
    /// Starts untrusted, whatever the store holds. A node's copies share one `pacer`.
    /// `nonce` must be random.
    pub fn new(me: NodeId, folder: DataFolderId, store: Store, pacer: Pacer, nonce: u64) -> Self {
        let cx = Context::new(me, folder, store, pacer, nonce);
        Self {
            role: Role::Leaderless(Canvass::new(&cx)),
            cx,
            repair: Repair::default(),
            chores: Chores::default(),
            had_disk_trouble: false,
        }
    }

    pub fn handle(&mut self, now: Duration, input: Input) {
        let cx = &mut self.cx;
        cx.now = now;
        if !matches!(
            input,
            Input::Message(_, Message::Append(_) | Message::Ack(_))
        ) {
            self.repair.wake();
        }
        match input {
            Input::Io(id, result) => {
                cx.io_ended(id);
                cx.note_truncation(result.as_ref().err());
                self.repair.hedges.io_ended(cx, id);
                cx.store.complete(id, result);
            }
            Input::Chore(id, chore) => self.chores.start(cx, id, chore),
            _ if cx.store.failure().is_some() => {}
            Input::Tick => {
                cx.health.note_work(now);
                cx.store.tick(now);
                if let Role::Active(active) = &self.role {
                    cx.pacer
                        .note_lag(cx.store.config().database, active.lag(cx), now);
                }
                self.tell_commit();
            }
            Input::Patrol => {
                cx.disk_lies = cx.pacer.disk_keeps_lying(now);
                let trouble = cx.disk_trouble();
                if std::mem::replace(&mut self.had_disk_trouble, trouble.is_some())
                    != trouble.is_some()
                {
                    cx.notice(trouble.map_or(Notice::DiskWorksAgain, Notice::DiskTrouble));
                }
                cx.verify_if_joining(&self.role, &mut self.chores);
                self.repair.heed_blame(cx);
                self.repair.fetcher.patrol(cx);
                self.repair.retention.patrol(cx);
                if let Role::Active(active) = &mut self.role {
                    active.patrol(cx);
                    active.patrol_divergences(cx, &mut self.repair);
                }
                self.repair.patrol.patrol(cx);
                self.patrol_moves();
                self.role.repeat_poll(&mut self.cx);
                self.heed_health();
            }
            Input::HealthChanged => self.heed_health(),
            Input::LogTruncated => cx.store.save_truncated_log(),
            Input::Message(from, message) => self.receive(from, message),
            Input::PeerUp(node) => {
                cx.up.insert(node);
                self.repair.fetcher.start_afresh();
                self.role.peer_changed(cx, node);
            }
            Input::PeerDown(node) => {
                if cx.up.remove(&node) && cx.peers().contains(&node) {
                    self.repair.retention.copy_went(cx);
                }
                cx.quorum.forget(node);
                self.role.peer_changed(cx, node);
            }
            Input::Coordinator(reply) => {
                let answer = cx.coordinator.answered(reply, now);
                self.role.coordinator_answered(cx, answer);
            }
            Input::AssignmentSeen { version } => cx.coordinator.hinted(version),
            Input::Watched(record) => {
                cx.take_watched(record, matches!(self.role, Role::Passive(_)))
            }
            Input::NotRestored(word) => cx.take_operators_word(word),
            Input::Voters(voters) => cx.quorum.voters.merge(&voters),
            Input::Vote(node, vote) => cx.take_vote(node, vote),
            Input::CoordinatorBack => {
                cx.coordinator.ask_again();
                cx.coordinator.refresh();
                if let Role::Active(active) = &mut self.role {
                    active.coordinator_is_back();
                }
            }
            Input::Nodes(nodes) => (cx.sites, cx.nodes) = (crate::Sites::of(&nodes), nodes),
            Input::StandIn(node, answer) => {
                self.repair.hear_stand_in(cx, node, &answer.0);
                self.role.hear_stand_in(cx, node, answer);
            }
            Input::Noted(writer, commit, is_saved) => {
                if let Role::Active(active) = &mut self.role {
                    active.noted(cx, writer, commit, is_saved);
                }
            }
            Input::Archived(id, images, searched) => {
                (self.repair.fetcher).archive_answered(cx, id, images, searched)
            }
            Input::SetAside(id, found) => self.repair.fetcher.take_set_aside(cx, id, found),
            Input::Confirmed(claimed, answers) => {
                if let Role::Candidate(candidate) = &mut self.role {
                    candidate.confirmed(claimed, answers, cx.now);
                }
            }
            Input::Force(order) => self.role.force(cx, order),
            Input::Move(order) => {
                if let Role::Active(active) = &mut self.role {
                    active.order_move(order);
                }
            }
            Input::Dismiss => cx.store.stop_as_moved(),
            Input::PlacementSaved(placement) => cx.note_saved_placement(&placement),
            Input::Stop(stage) => cx.stopping = cx.stopping.max(Some(stage)),
            Input::StepDown => self.role.step_down(cx),
            Input::Switchover { to } => {
                if let Role::Active(active) = &mut self.role {
                    active.hand_over(cx, to, true);
                }
            }
            Input::Prefer(node) => {
                if let Role::Active(active) = &mut self.role {
                    active.wanted_preference = Some(node);
                }
            }
        }
    }

    fn heed_health(&mut self) {
        self.cx.take_suspects();
        self.cx.far_nodes = self.cx.health.far_nodes();
        if let Role::Passive(passive) = &mut self.role {
            passive.consider_taking_over(&mut self.cx);
        }
    }

    fn tell_commit(&mut self) {
        if let Role::Active(active) = &mut self.role {
            active.tell_commit = true;
        }
    }

    pub fn poll(&mut self, now: Duration) -> Option<Action> {
        self.cx.now = now;
        while self.cx.actions.is_empty() {
            if self.cx.store.failure().is_none() {
                self.advance();
            }
            let mut stirred = false;
            while let Some(event) = self.cx.store.poll() {
                stirred = true;
                self.store_event(event);
            }
            if !stirred {
                // Only now is every event told, so no case is closed ahead of its page's story.
                if self.cx.cases.len() > 0 && self.cx.store.pending().is_empty() {
                    self.cx.actions.extend(self.cx.cases.close_all(now));
                }
                break;
            }
        }
        self.cx.actions.pop_front()
    }

    fn advance(&mut self) {
        let is_active = matches!(self.role, Role::Active(_));
        if self.repair.advance(&mut self.cx, is_active) {
            // A passive can supply only the versions that it knows to be committed.
            self.tell_commit();
        }
        let cx = &mut self.cx;
        cx.note_footprint();
        self.role.poll_nodes(cx);
        self.role.advance(cx);
        self.chores.advance(cx, &mut self.repair);
        let request = cx.coordinator.next_request(cx.now);
        cx.actions.extend(request.map(Action::Coordinator));
    }

    fn store_event(&mut self, event: Event) {
        if !matches!(event, Event::Io(..)) {
            self.repair.wake();
        }
        let cx = &mut self.cx;
        match event {
            Event::Io(id, request) => {
                cx.io_began(id, &request);
                self.repair.hedges.io_began(cx, id, &request);
                if let Request::Write { file, sync, .. } = request
                    && (file.kind == FileKind::Log || (file.kind == FileKind::Twin && sync))
                {
                    let (requests, _) = cx.log_write.get_or_insert_with(|| {
                        (cx.health).note_disk_of(file.database, &cx.pacer.disk_gauges());
                        let write = cx.health.begin_log_write(file.database, cx.now);
                        (Default::default(), write)
                    });
                    requests.push(id);
                }
                cx.actions.push_back(Action::Io(id, request));
            }
            Event::Ready(job) if self.repair.source.ready(job) => {}
            Event::Ready(job) => cx.actions.push_back(Action::Ready(job)),
            Event::LogRead(id, read) if self.repair.log_patrol.is_reading(id) => {
                self.repair.log_patrol.read(cx, read);
            }
            Event::LogRead(id, read) if self.repair.lending.is_reading(id) => {
                self.repair.lending.read(cx, id, read);
            }
            Event::LogRead(id, read) => self.role.log_read(cx, id, read),
            Event::LogMended => self.repair.log_patrol.mended(cx),
            Event::Fault(fault) => self.repair.fault_found(cx, fault),
            Event::Missing(_) => {}
            Event::Overwritten(page) => {
                (self.chores).overwritten(page, self.repair.is_lost(cx, page))
            }
            Event::Repaired(page) => self.repair.page_repaired(cx, page),
            Event::Inspected(id) => {
                self.repair.fetcher.inspected(cx, id);
                self.repair.patrol.inspected(cx, id);
                self.repair.retention.inspected(cx, id);
            }
            Event::Segment(outcome) => {
                let repair = &mut self.repair;
                (repair.retention).segment_done(cx, &mut repair.log_patrol, outcome);
            }
            Event::Rebuilt(id, images) => self.repair.rebuilt(cx, id, images),
            Event::Finding(finding) => cx.report(finding),
            Event::Checkpointed(sequence) => self.chores.checkpointed(sequence),
            Event::Checked(report) => {
                self.repair.checked(cx, &report);
                self.chores.checked(&report);
            }
            Event::Failed(error) => {
                self.role = Role::Leaderless(Canvass::new(cx));
                self.chores.fail_all(cx);
                cx.broadcast(&Message::Closed);
                cx.actions.push_back(Action::Failed(error));
            }
        }
    }

    /// False while the database is idle, so that it costs nothing.
    pub fn wants_ticks(&self) -> bool {
        let cx = &self.cx;
        let role_is_settled = match &self.role {
            Role::Active(active) => active.is_settled(cx),
            Role::Passive(passive) => passive.is_settled(),
            Role::Leaderless(_) | Role::Candidate(_) => false,
        };
        let is_idle = self.repair.is_idle(cx) && self.chores.is_idle();
        cx.store.failure().is_none()
            && (cx.store.wants_ticks() || cx.coordinator.has_work() || !role_is_settled || !is_idle)
    }

    /// The copy has failed, or does not know its peers yet, so it cannot tell them that it leads
    /// nobody. While this holds, or the node has no open replica, the node must send
    /// [`Message::Closed`] to the other copies at every [`crate::PATROL`].
    pub fn is_absent(&self) -> bool {
        self.cx.store.failure().is_some() || self.cx.coordinator.known.is_none()
    }

    /// Checks the whole state, but for that of the store and of repair. It holds whenever
    /// [`Replica::poll`] has returned nothing.
    ///
    /// # Panics
    /// If the state contradicts itself.
    pub fn check_invariants(&self) {
        self.cx.check_invariants();
        self.role.check_invariants(&self.cx);
    }

    /// When to poll again, if the next tick may be too late.
    pub fn alarm(&self) -> Option<Duration> {
        match &self.role {
            Role::Active(active) => self.repair.hedges.alarm_or(active.alarm),
            _ => None,
        }
    }

    /// A passive whose disk does not keep pace with its active.
    pub fn is_far_behind(&self) -> bool {
        matches!(&self.role, Role::Passive(passive) if passive.is_far_behind(&self.cx))
    }

    pub fn store(&self) -> &Store {
        &self.cx.store
    }

    /// The epoch in which this copy takes clients' jobs, if it does.
    pub fn serving(&self) -> Option<Epoch> {
        match &self.role {
            Role::Active(active) if active.is_serving(&self.cx) => Some(active.epoch()),
            _ => None,
        }
        .filter(|_| self.cx.store.failure().is_none())
    }

    /// On the active, of the copies that a commit needs. Otherwise this copy's own.
    pub fn room(&self) -> Room {
        match &self.role {
            Role::Active(active) => active.room(&self.cx),
            _ => self.cx.room(),
        }
    }

    /// The copy that this one believes to be active, or about to be.
    pub fn leader(&self) -> Option<NodeId> {
        match &self.role {
            Role::Passive(passive) => Some(passive.leader),
            Role::Candidate(_) | Role::Active(_) => Some(self.cx.me),
            Role::Leaderless(_) => None,
        }
    }

    /// What a job has read may be told to a client only once a proof that was requested after the
    /// client asked [`Replica::is_proven`], in the same epoch. A change needs none: its commit is one.
    /// A good `witness` saves the round trip.
    pub fn request_proof(&mut self, witness: Option<Witness>) -> Option<Proof> {
        let Role::Active(active) = &mut self.role else {
            return None;
        };
        let witnessed = witness.and_then(|witness| active.hear_witness(&self.cx, witness));
        Some(witnessed.unwrap_or_else(|| active.request_proof()))
    }

    /// To send along with a call, whose client must have asked before now.
    pub fn witness(&self) -> Option<Witness> {
        let Role::Passive(passive) = &self.role else {
            return None;
        };
        let (node, session) = (self.cx.me, passive.session()?);
        Some(Witness { node, session })
    }

    /// Any of these would prove a read that begins now.
    pub fn witnesses(&self) -> crate::Witnesses {
        match &self.role {
            Role::Active(active) => active.witnesses(&self.cx),
            _ => crate::Witnesses::default(),
        }
    }

    pub fn is_proven(&self, proof: Proof) -> bool {
        matches!(&self.role, Role::Active(active) if active.is_proven(proof))
    }

    /// The pending pages that no source that is up can supply, and a number that changes with them.
    /// Repair goes on trying, and a page leaves the set when it succeeds.
    pub fn unrepairable(&self) -> (&BTreeSet<PageId>, u64) {
        self.repair.fetcher.unrepairable()
    }

    /// Those of them that may be given up: no source is merely down, or has yet to answer.
    pub fn pages_without_source(&self) -> BTreeSet<PageId> {
        let pages = self.unrepairable().0.iter().copied();
        pages.filter(|&it| self.has_no_source(it)).collect()
    }

    pub fn has_no_source(&self, page: PageId) -> bool {
        self.repair.fetcher.has_no_source(&self.cx, page)
    }

    pub fn new_job(&mut self) -> JobId {
        self.cx.new_job()
    }

    /// See [`Store::read`].
    pub fn read<T, E: JobError>(
        &mut self,
        job: JobId,
        body: impl FnOnce(&mut dyn ReadPages) -> Result<T, E>,
    ) -> Result<T, E> {
        self.cx.store.read(job, body)
    }

    /// See [`Store::write`]. The job learns of [`Self::room`] from its pages.
    pub fn write<T, E: JobError>(
        &mut self,
        job: JobId,
        body: impl FnOnce(&mut dyn WritePages) -> Result<T, E>,
    ) -> Result<T, E> {
        self.cx.note_footprint();
        let growth = self.room().ok();
        let is_full = growth == Some(0) && self.cx.space.is_full();
        (self.cx.store).limit_growth(growth.filter(|_| !is_full), is_full);
        self.cx.store.write(job, body)
    }

    pub fn abandon(&mut self, job: JobId) {
        self.cx.store.abandon(job);
    }
}
