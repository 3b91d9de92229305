//! One copy's state machine, and all that goes in and comes out.
//!
//! Its everyday work is done by one task, from its [`inbox`]. Rare orders and looks take its lock
//! directly. Nothing under the lock waits.

mod actions;
mod askers;
mod inbox;
pub(crate) mod timers;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_mail::{Clock, Database, Output, Ticket};
use candor_replica::{Action, ChoreId, Input, Message, NodeId, Notice, Replica, Watched, Witness};
use candor_store::{Epoch, StoreError};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

use crate::CopyReport;
use crate::copies::Copies;
use crate::disk::Backlog;
use crate::level_five::HeldReplies;
use crate::notice_log::NoticeLog;
use crate::peers::Asker;
use crate::push::{Interests, Recipient, Word};
use crate::volume::Volume;
use crate::wire::{Frame, Question, Response};
use inbox::Inbox;

/// The runtime's timers are no finer.
const ALARM_SLACK: Duration = Duration::from_millis(1);

pub(crate) struct HostedCopy {
    pub id: DatabaseId,
    state: Mutex<State>,
    inbox: Inbox,
    /// Counts requests to the coordinator. Only the last one's answer is handed in.
    requests: AtomicU64,
    /// The copy wants ticks again, or has failed.
    pub stirred: Notify,
    /// The copy has an alarm again, or an earlier one.
    pub alarm_set: Notify,
    /// The coordinator's record has changed.
    pub reassigned: Notify,
    /// When work on its mailboxes last failed on pages that had passed their checks.
    pub last_broken: Mutex<Option<Duration>>,
}

struct State {
    /// Or else why it is not.
    open: Result<Open, String>,
    /// Counts openings, so that a late result never reaches the wrong one.
    generation: u64,
    peers_up: BTreeSet<NodeId>,
    /// For the next opening, since the watch shows a record again only when it changes.
    last_watched: Option<Watched>,
}

struct Open {
    database: Database,
    /// The disk on which it was opened. Its requests must reach no other.
    volume: Arc<Volume>,
    askers: FxHashMap<u64, Asker>,
    held: HeldReplies,
    next_ticket: u64,
    is_ticking: bool,
    /// The one that is being waited for.
    alarm: Option<Duration>,
    was_serving: bool,
    interests: Interests,
    /// The last that the other nodes were told of.
    told_epoch: Epoch,
    notices: NoticeLog,
}

/// What leaves once the lock is released.
#[derive(Default)]
struct Outgoing {
    responses: Vec<(Asker, Response)>,
    words: Vec<(Recipient, Word)>,
}

/// Something for a copy to deal with.
pub(crate) enum Work {
    Input(Input),
    /// For one opening alone.
    Result(u64, Input),
    /// The same, with the number of the request to the coordinator that it answers.
    Answer(u64, u64, Input),
    Question(Question, Asker),
}

/// What a copy asks of the parts above it. Each is called under the copy's lock, and must not wait.
pub(crate) trait CopyServices: Send + Sync {
    /// For the actions that need more than the disk, the links and the coordinator.
    fn start(&self, copy: &Arc<HostedCopy>, generation: u64, action: Action);

    fn time_for_records(&self) -> Option<u64>;

    /// The copy has been at work since `began`, and may have committed something.
    fn after_work(
        &self,
        id: DatabaseId,
        replica: &Replica,
        held: &mut HeldReplies,
        began: Duration,
    );
}

pub(crate) enum Need {
    Nothing,
    Ticks,
    /// The copy has failed, and its last request has ended.
    Reopening(StoreError),
}

impl HostedCopy {
    pub fn new(id: DatabaseId) -> Arc<Self> {
        let state = State {
            open: Err("it is being opened".into()),
            generation: 0,
            peers_up: BTreeSet::new(),
            last_watched: None,
        };
        Arc::new(Self {
            id,
            state: Mutex::new(state),
            inbox: Inbox::new(),
            requests: AtomicU64::new(0),
            stirred: Notify::new(),
            alarm_set: Notify::new(),
            reassigned: Notify::new(),
            last_broken: Mutex::default(),
        })
    }

    pub fn open(
        self: &Arc<Self>,
        copies: &Arc<Copies>,
        mut database: Database,
        volume: Arc<Volume>,
    ) {
        let mut state = self.state.lock();
        for &node in &state.peers_up {
            database.handle(copies.node.now(), Input::PeerUp(node));
        }
        if let Some(watched) = state.last_watched {
            database.handle(copies.node.now(), Input::Watched(watched));
        }
        state.generation += 1;
        state.open = Ok(Open {
            database,
            volume,
            askers: FxHashMap::default(),
            held: HeldReplies::default(),
            next_ticket: 0,
            is_ticking: false,
            alarm: None,
            was_serving: false,
            interests: Interests::default(),
            told_epoch: Epoch(0),
            notices: NoticeLog::default(),
        });
        drop(state);
        self.drive(copies, []);
    }

    pub fn set_peers_up(&self, nodes: BTreeSet<NodeId>) {
        self.state.lock().peers_up = nodes;
    }

    pub fn close(&self, why: String) {
        let closed = std::mem::replace(&mut self.state.lock().open, Err(why));
        // Freeing a flush map takes a while, so it happens outside the lock.
        drop(closed);
    }

    pub fn inspect<T>(&self, look: impl FnOnce(&Database) -> T) -> Result<T, String> {
        let state = self.state.lock();
        let database = &state.open.as_ref().map_err(String::clone)?.database;
        match database.replica().store().failure() {
            Some(error) => Err(error.to_string()),
            None => Ok(look(database)),
        }
    }

    /// In that opening, or in any. Returns which it was. What this starts waits for a `drive`.
    pub fn change<T>(
        &self,
        generation: Option<u64>,
        work: impl FnOnce(&mut Database) -> T,
    ) -> Option<(u64, T)> {
        let state = &mut *self.state.lock();
        let is_meant = generation.is_none_or(|it| it == state.generation);
        let open = state.open.as_mut().ok().filter(|_| is_meant)?;
        Some((state.generation, work(&mut open.database)))
    }

    pub fn report(&self) -> CopyReport {
        let status = self.inspect(|database| Box::new(database.replica().status()));
        status.map_or_else(CopyReport::Closed, CopyReport::Open)
    }

    /// A busy copy is not waited for: the active can still ask.
    pub fn witness(&self) -> Option<Witness> {
        let state = self.state.try_lock()?;
        state.open.as_ref().ok()?.database.replica().witness()
    }

    pub fn interests(&self) -> usize {
        (self.state.lock().open.as_ref()).map_or(0, |open| open.interests.count())
    }

    pub fn epoch_word(&self) -> Option<Word> {
        (self.state.lock().open.as_ref().ok()).map(|open| open.epoch_word(self.id))
    }

    /// An idle passive waits for its leader for as long as their link is up. So a copy that cannot
    /// speak for itself is announced again and again.
    pub fn announce_if_absent(&self, copies: &Arc<Copies>) {
        let state = self.state.lock();
        let open = state.open.as_ref().ok();
        if open.is_none_or(|open| open.database.replica().is_absent()) {
            // Under the lock, so that this cannot overtake what the copy says once it is back.
            for node in copies.node.hosts(self.id) {
                copies
                    .peers
                    .send(node, Frame::Replica(self.id, Message::Closed));
            }
        }
    }

    /// After `Need::Nothing`, `stirred` tells when to ask again.
    pub fn need(&self) -> Need {
        let mut state = self.state.lock();
        let Ok(open) = &mut state.open else {
            return Need::Nothing;
        };
        let store = open.database.replica().store();
        open.is_ticking = open.database.wants_ticks() || store.failure().is_some();
        match store.failure() {
            Some(error) if store.is_idle() => Need::Reopening(error.clone()),
            _ if open.is_ticking => Need::Ticks,
            _ => Need::Nothing,
        }
    }

    /// `alarm_set` tells when there is an earlier one.
    pub fn alarm(&self) -> Option<Duration> {
        let mut state = self.state.lock();
        let open = state.open.as_mut().ok()?;
        open.alarm = open.database.alarm();
        open.alarm
    }

    /// Does what is in the inbox and then `work`, on the calling thread. That must not be a session's,
    /// whose priority is low.
    pub fn drive(self: &Arc<Self>, copies: &Arc<Copies>, work: impl IntoIterator<Item = Work>) {
        let mut outgoing = Outgoing::default();
        let mut state = self.state.lock();
        let now = copies.node.now();
        for work in self.inbox.take().into_iter().chain(work) {
            if !matches!(work, Work::Answer(_, it, _) if it != self.requests.load(Ordering::Relaxed))
            {
                state.take(work, now, &mut outgoing);
            }
        }
        let generation = state.generation;
        if let Ok(open) = &mut state.open {
            open.database.set_time(copies.services().time_for_records());
            while let Some(output) = open.database.poll(now) {
                let (ticket, response) = match output {
                    Output::Reply(Ticket(ticket), result) => (
                        ticket,
                        Response::of_call(result, open.database.take_witnesses(Ticket(ticket))),
                    ),
                    Output::Action(Action::ChoreDone(ChoreId(ticket), report)) => {
                        (ticket, report.map_or(Response::Nothing, Response::Chore))
                    }
                    Output::Action(Action::Notice(notice)) => {
                        open.notices.write(self.id, &notice, now);
                        // The record is of what the disk is known to have done.
                        if let Notice::Finding(finding) = notice
                            && finding.damage.proves_a_fault()
                        {
                            copies.node.recorder.finding(finding);
                        }
                        continue;
                    }
                    Output::Action(action) => {
                        self.start(copies, &open.volume, generation, action);
                        continue;
                    }
                    Output::Changed(account) => {
                        let (hint, owed) =
                            (Word::Hint(self.id, account), open.interests.take(account));
                        outgoing.words.extend(owed.map(|to| (to, hint)));
                        continue;
                    }
                    Output::Renewed(page, owner) => {
                        tracing::warn!(
                            "database {}: no source had page {page} ({owner:?}), so it was made \
                             anew. It held no mail",
                            self.id
                        );
                        continue;
                    }
                    Output::Broken(problem) => {
                        tracing::error!("database {}: {problem}", self.id);
                        *self.last_broken.lock() = Some(now.monotonic);
                        continue;
                    }
                };
                open.answer(ticket, response, &mut outgoing);
            }
            let replica = open.database.replica();
            copies
                .services()
                .after_work(self.id, replica, &mut open.held, now.monotonic);
            self.notice_changes(copies, open);
        }
        drop(state);
        for (asker, response) in outgoing.responses {
            copies.peers.respond(asker, response);
        }
        for (recipient, word) in outgoing.words {
            copies.peers.tell(recipient, word);
        }
    }

    fn notice_changes(&self, copies: &Arc<Copies>, open: &mut Open) {
        if !open.is_ticking && open.database.wants_ticks() {
            open.is_ticking = true;
            self.stirred.notify_one();
        }
        if let Some(alarm) = open.database.alarm()
            && open
                .alarm
                .is_none_or(|awaited| alarm + ALARM_SLACK < awaited)
        {
            open.alarm = Some(alarm);
            self.alarm_set.notify_one();
        }
        if open.database.next_redirect_unix_seconds().is_some() {
            copies.redirect_waits.notify_one();
        }
        if open.database.replica().is_far_behind() {
            open.volume.queue.hurry(Backlog::Lag);
        }
        let is_serving = open.database.replica().serving().is_some();
        if is_serving && !open.was_serving {
            copies
                .node
                .route(self.id)
                .update(|it| it.believe(copies.node.me()));
        }
        if !is_serving && open.was_serving {
            for recipient in std::mem::take(&mut open.interests).recipients() {
                copies.peers.tell(recipient, Word::Forgotten(self.id));
            }
        }
        open.was_serving = is_serving;
        // Not the epoch that is merely claimed: until a commit, the old active may still take
        // interests, and their sessions would hear of nothing more.
        let epoch = open.database.replica().store().applied().last.epoch;
        if std::mem::replace(&mut open.told_epoch, epoch) != epoch {
            copies.peers.tell_everyone(open.epoch_word(self.id));
        }
    }
}

impl State {
    fn take(&mut self, work: Work, now: Clock, outgoing: &mut Outgoing) {
        match &work {
            Work::Input(Input::PeerUp(node)) => drop(self.peers_up.insert(*node)),
            Work::Input(Input::PeerDown(node)) => drop(self.peers_up.remove(node)),
            Work::Input(Input::Watched(watched)) => self.last_watched = Some(*watched),
            _ => {}
        }
        match (work, &mut self.open) {
            (Work::Result(generation, _) | Work::Answer(generation, ..), _)
                if generation != self.generation => {}
            (Work::Input(input) | Work::Result(_, input) | Work::Answer(.., input), Ok(open)) => {
                open.database.handle(now, input)
            }
            (
                Work::Question(Question::Call(database, call, interest, witness), asker),
                Ok(open),
            ) => {
                let ticket = open.ticket_for_call(database, &call, interest, asker, outgoing);
                open.database.submit(now, ticket, *call, witness);
            }
            (Work::Question(Question::UnprovenCall(database, call, interest), asker), Ok(open)) => {
                let ticket = open.ticket_for_call(database, &call, interest, asker, outgoing);
                open.database.submit_unproven(now, ticket, *call);
            }
            (Work::Question(Question::Chore(_, chore), asker), Ok(open)) => {
                let id = ChoreId(open.ticket_for(asker));
                open.database.handle(now, Input::Chore(id, chore));
            }
            (Work::Question(_, asker), _) => outgoing.responses.push((asker, Response::Nothing)),
            (Work::Input(_) | Work::Result(..) | Work::Answer(..), Err(_)) => {}
        }
    }
}
