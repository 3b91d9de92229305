//! Runs calls on a replica, and holds each reply back until it is safe to give: a change until it
//! is committed and secured, anything else until this copy is proven to be still the active.

mod converter;
mod eraser;
mod export;
mod invariants;
mod job;
mod late_changes;
mod leeway;
mod load;
mod long_waits;
mod new_accounts;
mod packer;
mod releasing;
mod reserving;
mod securing;
mod shares;
mod sizes;
mod slots;
mod steps;
mod stopwatch;
#[cfg(test)]
mod tests;
mod uid_ranges;
mod unproven;
mod upkeep;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use candor_replica::{Action, Input, Proof, Replica, Witness, Witnesses};
use candor_store::{Epoch, JobId, PageId, Position};

use crate::folder::recent::Claims;
use crate::job::{Stride, Time};
use crate::quarantine::Quarantine;
use crate::retention::undone_holds::UndoneHolds;
use crate::{AccountKey, Call, CommitPoint, Operation, Owner, Refusal, Reply};
use job::Job;
use late_changes::LateChanges;
use leeway::Leeway;
use load::{Load, MAX_CALLS};
pub use shares::NodeShares;
use shares::Shares;
pub use sizes::{change_bytes, reply_bytes};
pub use slots::HasGrown;
use stopwatch::Stopwatch;
use upkeep::Upkeep;

/// A call that gets no further for this long is sent back. Only its sender can tell whether the
/// client has waited as long: this node may have been frozen.
const STALLED_CALL_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub struct Clock {
    /// Never goes back.
    pub monotonic: Duration,
    /// Used only to start a database's UIDVALIDITYs, and to move them on after a loss.
    pub unix_seconds: u64,
}

/// Chosen by the caller, to match a call with its one reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

#[derive(Debug)]
#[allow(
    clippy::large_enum_variant,
    reason = "an action is carried out at once"
)]
pub enum Output {
    /// Never `Action::Ready`.
    Action(Action),
    Reply(Ticket, Result<Reply, Refusal>),
    /// Reads now see a transaction that may have changed this account.
    Changed(AccountKey),
    /// A mailbox's pages are sound, yet contradict each other. That is a bug, to be reported.
    Broken(String),
    /// No source had this shared page, which holds no mail, so it was made anew.
    Renewed(PageId, Owner),
}

/// One copy of one mail database. Drive it as a [`Replica`].
pub struct Database {
    replica: Replica,
    /// The epoch in which `jobs` were taken.
    epoch: Option<Epoch>,
    timeline: Epoch,
    /// How long it has served in that epoch.
    served: Stopwatch,
    leeway: Leeway,
    shares: Shares,
    jobs: BTreeMap<JobId, Job>,
    load: Load,
    ready: VecDeque<JobId>,
    awaiting_memory: BTreeMap<JobId, AccountKey>,
    awaiting_commit: VecDeque<(Position, JobId)>,
    /// Changes that are committed, and whose replies wait for a third disk or a note (I6).
    awaiting_third_party: BTreeSet<(Position, JobId)>,
    /// Mail that came just as the last third disk filled up.
    awaiting_room: BTreeSet<(Position, JobId)>,
    uid_ranges: uid_ranges::UidRanges,
    lacks_third_party_since: Option<Duration>,
    /// Jobs whose reservation of UIDVALIDITYs, or new account, the coordinator has yet to note.
    awaiting_note: BTreeSet<(Position, JobId)>,
    new_accounts: new_accounts::NewAccounts,
    /// One for each uncommitted transaction of a call. It commits even if its call is given up.
    changing: VecDeque<(Position, AccountKey)>,
    awaiting_proof: BTreeMap<Proof, Vec<JobId>>,
    /// The queries that their askers are to prove.
    unproven: BTreeMap<Ticket, Witnesses>,
    /// Changes wait until a new active knows which mailboxes are quarantined.
    awaiting_quarantine: BTreeSet<JobId>,
    /// Long changes that were answered `Advancing`, and have not been asked for again.
    unattended: BTreeSet<JobId>,
    /// Jobs that were answered `Repairing`, and until when their pages stay urgent for that.
    absent_readers: VecDeque<(Duration, JobId)>,
    late_changes: LateChanges,
    slots: slots::KnownSlots,
    quarantine: Quarantine,
    claims: Claims,
    leaf_domains: crate::scan::LeafDomains,
    upkeep: Upkeep,
    return_space: bool,
    stride: Stride,
    cluster_level: Option<Arc<AtomicU64>>,
    undone_holds: Arc<UndoneHolds>,
    outputs: VecDeque<Output>,
}

impl Database {
    pub fn new(replica: Replica) -> Self {
        Self {
            replica,
            epoch: None,
            timeline: Epoch(0),
            served: Stopwatch::default(),
            leeway: Leeway::default(),
            shares: Shares::default(),
            jobs: BTreeMap::new(),
            leaf_domains: Default::default(),
            load: Load::default(),
            ready: VecDeque::new(),
            awaiting_memory: BTreeMap::new(),
            awaiting_commit: VecDeque::new(),
            awaiting_third_party: BTreeSet::new(),
            awaiting_room: BTreeSet::new(),
            uid_ranges: Default::default(),
            lacks_third_party_since: None,
            awaiting_note: BTreeSet::new(),
            new_accounts: Default::default(),
            changing: VecDeque::new(),
            awaiting_proof: BTreeMap::new(),
            unproven: BTreeMap::new(),
            awaiting_quarantine: BTreeSet::new(),
            unattended: BTreeSet::new(),
            absent_readers: VecDeque::new(),
            late_changes: LateChanges::default(),
            slots: Default::default(),
            quarantine: Quarantine::default(),
            claims: Claims::default(),
            upkeep: Upkeep::default(),
            return_space: true,
            stride: Stride::USUAL,
            cluster_level: None,
            undone_holds: Arc::default(),
            outputs: VecDeque::new(),
        }
    }

    /// For the steps of long changes. The copies of a database need not agree on it.
    pub fn with_stride(self, stride: Stride) -> Self {
        Self { stride, ..self }
    }

    /// For a copy that has its node in common with others.
    pub fn with_shares(self, node: NodeShares) -> Self {
        let shares = Shares::new(node);
        Self { shares, ..self }
    }

    /// Whether spare free pages go back to the file system. Those that have gone are taken back either way.
    pub fn with_return_space(mut self, return_space: bool) -> Self {
        self.return_space = return_space;
        self
    }

    /// True while the cluster is known never to have had a legal hold, so that none can have been undone.
    pub fn with_word_on_holds(mut self, undone_holds: Arc<UndoneHolds>) -> Self {
        self.undone_holds = undone_holds;
        self
    }

    /// The format level that every node is known to read. It only rises, and the next change follows it.
    pub fn with_cluster_level(self, level: Arc<AtomicU64>) -> Self {
        let cluster_level = Some(level);
        Self {
            cluster_level,
            ..self
        }
    }

    /// When it wants to be polled, even if nothing comes in.
    pub fn alarm(&self) -> Option<Duration> {
        let alarms = [self.replica.alarm(), self.shares.alarm()];
        alarms.into_iter().flatten().min()
    }

    pub fn replica(&self) -> &Replica {
        &self.replica
    }

    pub fn wants_ticks(&self) -> bool {
        self.replica.wants_ticks()
            || !self.jobs.is_empty()
            || self.late_changes.has_holds()
            || self.upkeep.wants_ticks(self.served.elapsed())
            || self.claims.has_unsaved()
            || !self.quarantine.is_idle()
    }

    pub fn handle(&mut self, now: Clock, input: Input) {
        let is_tick = matches!(input, Input::Tick);
        if let Input::PeerDown(node) = input {
            self.late_changes.forget_sender(node);
            self.give_up_changes_of(node);
        }
        // That may be the cure, so the next delivery waits again.
        if matches!(input, Input::PeerUp(_) | Input::CoordinatorBack) {
            self.lacks_third_party_since = None;
        }
        self.served.advance(now.monotonic);
        if matches!(input, Input::Patrol) {
            self.replica.set_wall_clock(now.unix_seconds);
            self.patrol_upkeep();
        }
        if let Some(level) = &self.cluster_level {
            self.replica.set_level(level.load(Ordering::Relaxed));
        }
        self.replica.handle(now.monotonic, input);
        self.follow_role();
        if is_tick {
            self.tick(now.monotonic);
        }
    }

    /// `witness` is from the node that passed the call on, if that has a passive copy.
    pub fn submit(&mut self, now: Clock, ticket: Ticket, call: Call, witness: Option<Witness>) {
        if self.epoch.is_none() {
            return self
                .outputs
                .push_back(Output::Reply(ticket, Err(self.not_active())));
        }
        if self.reattach(ticket, &call) {
            return;
        }
        if let Some(refusal) = self.refusal_on_arrival(&call, now.monotonic) {
            return self.outputs.push_back(Output::Reply(ticket, Err(refusal)));
        }
        // Asked for now, the proof travels while the pages are read.
        let (proof, bytes) = match &call.request.operation {
            Operation::Query(_) => (self.replica.request_proof(witness), 0),
            Operation::Change(change) => {
                // They share the change's write and messages, and are saved if it is.
                self.start_saving_claims();
                (None, change_bytes(change))
            }
        };
        let id = self.replica.new_job();
        let found = self.reached(call.request.account.key());
        let job = Job::new(ticket, call, proof, bytes, found, now.monotonic);
        self.load.add(job.call.request.account.key(), bytes);
        self.jobs.insert(id, job);
        self.ready.push_back(id);
    }

    /// A lockout takes effect even if it cannot be confirmed.
    fn refusal_on_arrival(&self, call: &Call, now: Duration) -> Option<Refusal> {
        let request = &call.request;
        let can_wait = matches!(&request.operation, Operation::Change(it) if !it.controls_access());
        // No look-up has shown that the database works. Stored but unconfirmed, it would come again.
        let is_blind = matches!(
            &request.operation,
            Operation::Change(crate::Change::AppendIfPlain { .. })
        );
        let brings_mail = matches!(&request.operation, Operation::Change(it) if it.brings_mail());
        match can_wait && self.replica.lacks_third_party() {
            true => Some(self.put_off(call, now)),
            false if brings_mail && self.replica.limit_for_mail().is_some() => {
                Some(Refusal::NoRoom)
            }
            false if is_blind && self.replica.is_stalled() => Some(Refusal::NotBegun),
            false => (!self.load.has_room_for(request)).then_some(Refusal::Unavailable),
        }
    }

    pub fn poll(&mut self, now: Clock) -> Option<Output> {
        self.served.advance(now.monotonic);
        self.time_lack_of_third_party(now.monotonic);
        loop {
            // All that is ready runs first, so that it shares one write and one message.
            while let Some(id) = self.next_ready(now.monotonic) {
                self.run(id, now);
            }
            if let Some(output) = self.outputs.pop_front() {
                return Some(output);
            }
            let action = self.replica.poll(now.monotonic);
            self.follow_role();
            self.release();
            match action {
                Some(Action::Ready(id)) => self.ready.push_back(id),
                Some(action) => return Some(Output::Action(action)),
                None if self.ready.is_empty() && self.outputs.is_empty() => return None,
                None => {}
            }
        }
    }

    /// Changes that have waited for a hold go first, so that newer ones can't keep passing them.
    fn next_ready(&mut self, now: Duration) -> Option<JobId> {
        for id in self.late_changes.take_released().into_iter().rev() {
            self.ready.push_front(id);
        }
        self.ready.pop_front().or_else(|| self.next_in_turn(now))
    }

    fn not_active(&self) -> Refusal {
        Refusal::NotActive {
            try_instead: self.replica.leader(),
            has_run: false,
        }
    }

    /// A change that was not committed in its epoch may yet be, in the next. Its sender asks again
    /// under the same id, and finds out.
    fn follow_role(&mut self) {
        let serving = self.replica.serving();
        if serving == self.epoch {
            return;
        }
        self.epoch = serving;
        self.timeline = self.replica.store().timeline();
        self.served.reset();
        while let Some((&id, _)) = self.jobs.first_key_value() {
            self.finish(id, Err(self.not_active()));
        }
        self.ready.clear();
        self.shares.restart();
        self.slots.restart();
        self.awaiting_commit.clear();
        self.new_accounts = Default::default();
        self.uid_ranges = Default::default();
        self.changing.clear();
        self.awaiting_proof.clear();
        self.claims = Claims::default();
        self.late_changes.restart(serving, self.log_end());
        self.restart_upkeep();
    }

    fn tick(&mut self, now: Duration) {
        let hopeless = self.jobs.iter().filter_map(|(&id, job)| {
            Some((id, job.awaited_repair.filter(|&page| self.is_lost(page))?))
        });
        for (id, page) in hopeless.collect::<Vec<_>>() {
            self.turn_away(id, page);
        }
        let stuck = self
            .jobs
            .iter()
            .filter(|(_, job)| now > job.progressed + STALLED_CALL_TIMEOUT);
        for id in stuck.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.finish(id, Err(self.not_active()));
        }
        if self.awaiting_proof.len() > MAX_CALLS {
            self.awaiting_proof
                .retain(|_, ids| ids.iter().any(|id| self.jobs.contains_key(id)));
        }
        if self.awaiting_commit.len() > 2 * MAX_CALLS {
            let is_live = |id: &JobId| self.jobs.contains_key(id) || self.upkeep.has_job(*id);
            self.awaiting_commit.retain(|(_, id)| is_live(id));
        }
        while let Some((_, id)) = self.absent_readers.pop_front_if(|it| now >= it.0) {
            self.replica.abandon(id);
        }
        self.wake_creations();
        self.refuse_stale_changes(now);
        self.answer_long_waits(now);
        self.answer_those_behind(now);
        self.late_changes.tick(now);
        self.tick_upkeep(now);
    }

    fn finish(&mut self, id: JobId, mut result: Result<Reply, Refusal>) {
        if let Some(job) = self.jobs.remove(&id) {
            if let Ok(Reply { committed, .. }) | Err(Refusal::Overtaken(committed, _)) = &mut result
            {
                *committed = self.commit_point();
            }
            match &mut result {
                Err(Refusal::NotActive { has_run, .. }) => *has_run = job.has_run,
                Err(it @ Refusal::Unavailable) if job.has_run => *it = Refusal::InDoubt,
                _ => {}
            }
            self.late_changes.note_answer(&job.call, &result);
            (self.load).remove(
                job.call.request.account.key(),
                job.change_bytes,
                job.reply_bytes,
            );
            self.leave_queues(id, job.call.request.account.key());
            self.awaiting_third_party.remove(&(job.tells_of, id));
            self.awaiting_room.remove(&(job.tells_of, id));
            self.awaiting_note.remove(&(job.log_end, id));
            self.awaiting_memory.remove(&id);
            self.awaiting_quarantine.remove(&id);
            let is_attended = !self.unattended.remove(&id);
            self.claims.conclude(id, is_attended && result.is_ok());
            if !matches!(result, Err(Refusal::Repairing)) {
                self.replica.abandon(id);
            }
            if is_attended {
                self.outputs.push_back(Output::Reply(job.ticket, result));
            }
        }
    }

    fn time(&self, now: Clock) -> Time {
        Time {
            unix_seconds: now.unix_seconds,
            epoch: self.epoch.unwrap_or(Epoch(0)),
            timeline: self.timeline,
            skips: self.replica.skips(),
            served_seconds: self.served.elapsed().as_secs(),
            may_lack_holds: true,
            allowed_uid_ranges: 0,
            cluster_level: (self.cluster_level.as_ref()).map(|it| it.load(Ordering::Relaxed)),
        }
    }

    pub(crate) fn commit_point(&self) -> CommitPoint {
        CommitPoint {
            epoch: self.epoch.unwrap_or(Epoch(0)),
            position: self.replica.store().applied().position,
        }
    }

    fn log_end(&self) -> Position {
        self.replica.store().end().position
    }
}
