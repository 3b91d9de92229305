//! One call on its way through the database, a transaction at a time.

use std::collections::BTreeSet;
use std::time::Duration;

use candor_replica::Proof;
use candor_store::{Interrupt, JobId, PageId, Position};
use candor_tree::Progress;

use super::late_changes::{Turn, is_about_messages};
use super::shares::{Claim, cost};
use super::sizes::reply_bytes;
use super::{Clock, Database, Output, Ticket};
use crate::job::Stop;
use crate::quarantine::giving_up::Losses;
use crate::request;
use crate::{Call, Change, CommitPoint, Operation, Refusal, Reply, Step};

/// For a change in a long queue of its own account. It leaves most of the client's time for the work.
const MAX_WAIT_TO_BEGIN: Duration = Duration::from_secs(2);

pub(super) struct Job {
    pub ticket: Ticket,
    pub call: Call,
    stage: Stage,
    /// It has begun a long change, whose answer it will find in the receipt.
    pub has_begun: bool,
    /// Its change is in the log, in whole or in part, and a client could see that.
    pub has_run: bool,
    /// When its sender was last told of progress, and how far that was.
    pub reported: Option<(Duration, Position)>,
    /// How far its mailbox had got when it arrived.
    pub found: Position,
    share: Share,
    proof: Option<Proof>,
    pub arrived: Duration,
    pub progressed: Duration,
    pub awaited_repair: Option<PageId>,
    pub change_bytes: usize,
    pub reply_bytes: usize,
}

/// Where a job stands with its account's share.
#[derive(Clone, Copy, PartialEq)]
enum Share {
    ToAsk,
    /// It has waited for its turn, which has now come.
    Due,
    /// It is not held back while it holds pages, which other jobs may need the room for.
    Granted,
}

enum Stage {
    Run,
    /// Finishes the mailbox's long change first, whoever began it.
    Resume,
    RecordRefusal(Refusal),
    Answered(Box<Result<Reply, Refusal>>),
}

impl Job {
    pub fn new(
        ticket: Ticket,
        call: Call,
        proof: Option<Proof>,
        change_bytes: usize,
        found: Position,
        now: Duration,
    ) -> Self {
        Self {
            ticket,
            call,
            stage: Stage::Run,
            has_begun: false,
            has_run: false,
            reported: None,
            found,
            share: Share::ToAsk,
            proof,
            arrived: now,
            progressed: now,
            awaited_repair: None,
            change_bytes,
            reply_bytes: 0,
        }
    }

    /// The answer that it has found, and may not give yet.
    pub fn answer(&self) -> Option<&Result<Reply, Refusal>> {
        match &self.stage {
            Stage::Answered(result) => Some(result),
            _ => None,
        }
    }

    pub fn is_resuming(&self) -> bool {
        matches!(self.stage, Stage::Resume)
    }

    fn claim(&self) -> Claim {
        match self.stage {
            _ if self.has_begun || self.call.id.hold.is_some() => Claim::Continuing,
            Stage::Run if self.change_bytes <= cost::SMALL_CHANGE_BYTES => Claim::Small,
            _ => Claim::Large,
        }
    }
}

impl Database {
    /// A job that has waited long enough for its account's share.
    pub(super) fn next_in_turn(&mut self, now: Duration) -> Option<JobId> {
        let database = self.replica.store().config().database;
        loop {
            let id = self.shares.next(database.0, now)?;
            if let Some(job) = self.jobs.get_mut(&id) {
                job.share = Share::Due;
                return Some(id);
            }
        }
    }

    /// Any of these changes may be a long one. If the oldest always went next, each would end only
    /// after its client had given up, and the account would get nothing for its share.
    pub(super) fn refuse_stale_changes(&mut self, now: Duration) {
        let is_stale = |job: &Job| {
            let operation = &job.call.request.operation;
            matches!(operation, Operation::Change(change) if change.is_destructive())
                && !job.has_begun
                && now > job.arrived + MAX_WAIT_TO_BEGIN
        };
        let waiting = self.shares.in_long_queues();
        for id in Vec::from_iter(waiting.filter(|id| self.jobs.get(id).is_some_and(is_stale))) {
            self.finish(id, Err(Refusal::Unavailable));
        }
    }

    pub(super) fn run(&mut self, id: JobId, now: Clock) {
        if self.upkeep.has_job(id) {
            return self.run_upkeep(id, now);
        }
        let (end, time) = (self.log_end(), self.time(now));
        let Some(job) = self.jobs.get_mut(&id) else {
            return;
        };
        if job.answer().is_some() {
            return self.answer(id);
        }
        let account = job.call.request.account.key();
        let controls_access = job.call.request.operation.controls_access();
        if job.share == Share::ToAsk
            && !controls_access
            && !self.shares.admits(id, account, job.claim(), now.monotonic)
        {
            return;
        }
        let has_waited = std::mem::replace(&mut job.share, Share::ToAsk) == Share::Due;
        job.awaited_repair = None;
        let (call, replica) = (&job.call, &mut self.replica);
        // Giving a message up is the way out of quarantine, so it finishes a long change too.
        let is_quarantined = self.quarantine.holds(&call.request.account)
            && !matches!(&call.request.operation, Operation::Change(it) if it.gives_up_message());
        let mut awaits_commit = true;
        let next = match (&job.stage, &call.request.operation) {
            (Stage::Answered(_), _) => unreachable!("an answer is given at once"),
            (Stage::Run, Operation::Query(_)) if !self.load.has_room_for_reply(account) => {
                replica.abandon(id);
                self.awaiting_memory.insert(id, account);
                return;
            }
            (Stage::Run, Operation::Query(query)) => {
                awaits_commit = false;
                let reply = replica.read(id, |pages| {
                    let mut reply = request::query(
                        pages,
                        &call.request,
                        query,
                        time.timeline,
                        time.skips,
                        is_quarantined,
                    )?;
                    (self.claims).discount(pages, &call.request.account, &mut reply.answer)?;
                    Ok(reply)
                });
                reply.map(|reply| Stage::Answered(Ok(reply).into()))
            }
            _ if !self.quarantine.is_loaded() => {
                self.awaiting_quarantine.insert(id);
                return;
            }
            (Stage::Run, Operation::Change(change)) => {
                let turn = self.late_changes.turn(call, change);
                let mut released = Vec::new();
                let without_source = match change {
                    Change::GiveUp { .. }
                    | Change::GiveUpRedirect { .. }
                    | Change::GiveUpHidden(_)
                    | Change::GiveUpAccounts { .. } => replica.pages_without_source(),
                    _ => BTreeSet::new(),
                };
                let next = replica.write(id, |pages| {
                    // An earlier sending began it.
                    if call.id.is_retry && !job.has_begun && request::has_begun(pages, call)? {
                        return Ok(Some(Stage::Resume));
                    }
                    if turn != Turn::Run
                        && (controls_access || !is_quarantined)
                        && request::would_apply(pages, call)?
                    {
                        return Ok(None);
                    }
                    let is_lost = |page| self.quarantine.lists(page);
                    let losses = Losses::of(pages, call, change, &is_lost, &without_source)?;
                    let reply =
                        request::change(pages, call, change, time, self.stride, is_quarantined)?;
                    released = losses.settle(pages)?;
                    Ok(Some(reply.map_or(Stage::Resume, |it| {
                        Stage::Answered(Ok(it).into())
                    })))
                });
                match next {
                    Ok(None) if turn == Turn::Wait => {
                        replica.abandon(id);
                        return self.late_changes.wait(id, call);
                    }
                    Ok(None) => {
                        let hold = self.late_changes.hold_for(call, change);
                        awaits_commit = !is_about_messages(change);
                        // Its position is filled in when it is given.
                        Err(Refusal::Overtaken(CommitPoint::default(), hold).into())
                    }
                    Ok(Some(stage)) => {
                        self.quarantine.note_released(released);
                        job.has_begun |= matches!(stage, Stage::Resume);
                        job.has_run = !change.is_about_upload();
                        Ok(stage)
                    }
                    Err(stop) => Err(stop),
                }
            }
            (Stage::Resume, _) if is_quarantined => Err(Refusal::Unavailable.into()),
            (Stage::Resume, _) if self.late_changes.is_held_for_deletion(account) => {
                replica.abandon(id);
                return self.late_changes.wait(id, call);
            }
            (Stage::Resume, _) => replica
                .write(id, |pages| {
                    request::resume(pages, &call.request.account, self.stride)
                })
                .map(|progress| match progress {
                    Progress::More => Stage::Resume,
                    Progress::Done => {
                        self.quarantine.search_again(&call.request.account);
                        Stage::Run
                    }
                }),
            // Run again afterwards: the receipt gives the answer, and another copy may have won.
            (Stage::RecordRefusal(refusal), _) => replica
                .write(id, |pages| request::refuse(pages, call, refusal))
                .map(|()| Stage::Run),
        };
        let must_record = awaits_commit && matches!(job.stage, Stage::Run) && job.call.id.is_retry;
        let is_step = matches!(next, Ok(Stage::Resume));
        let logging = cost::of_log(self.replica.store().end().position - end);
        let reading = match &next {
            Ok(Stage::Answered(result)) => {
                (**result).as_ref().map_or(Duration::ZERO, cost::of_reply)
            }
            Err(Stop::Interrupted(Interrupt::Wait)) if has_waited => cost::DEPOSIT,
            _ => cost::of_step(self.stride) * u32::from(is_step),
        };
        if is_step {
            self.shares.use_up_credit(account, now.monotonic);
        }
        self.shares
            .charge(account, cost::ATTEMPT + logging.max(reading), now.monotonic);
        if matches!(next, Err(Stop::Interrupted(_))) {
            job.share = Share::Granted;
        }
        job.stage = match next {
            Ok(stage) => stage,
            Err(Stop::Interrupted(Interrupt::Wait)) => return,
            Err(Stop::Interrupted(Interrupt::Damaged(page))) => {
                job.awaited_repair = Some(page);
                if self.is_lost(page) {
                    self.turn_away(id, page);
                }
                return;
            }
            Err(Stop::Unfinished) => Stage::Resume,
            // The change is made, and only its receipt is lost. `NewEra` would have it sent again.
            Err(Stop::Refused(Refusal::NewEra(_))) if job.has_begun => {
                return self.finish(id, Err(Refusal::Unavailable));
            }
            // A step is refused, for lack of room, say. Someone will take it later.
            Err(Stop::Refused(_)) if job.has_begun && matches!(job.stage, Stage::Resume) => {
                return self.finish(id, Err(Refusal::InDoubt));
            }
            Err(Stop::Refused(refusal)) if must_record && !refusal.is_temporary() => {
                job.call.id.is_retry = false;
                Stage::RecordRefusal(refusal)
            }
            Err(Stop::Refused(refusal)) => Stage::Answered(Err(refusal).into()),
            Err(Stop::Interrupted(Interrupt::Unavailable)) => {
                return self.finish(id, Err(Refusal::Unavailable));
            }
            Err(stop @ (Stop::Broken(_) | Stop::Interrupted(Interrupt::TooLarge))) => {
                let problem = format!("{}: {stop}", job.call.request.account);
                self.outputs.push_back(Output::Broken(problem));
                return self.finish(id, Err(Refusal::Unavailable));
            }
        };
        let since = std::mem::replace(&mut job.progressed, now.monotonic);
        let new_end = self.replica.store().end().position;
        self.upkeep.wants_tidying |= new_end > end;
        if new_end > end {
            self.late_changes.note_record(&job.call, new_end);
        }
        let operation = &job.call.request.operation;
        if new_end > end
            && matches!(operation, Operation::Change(Change::DeleteAccount))
            && matches!(job.answer(), Some(Ok(_)))
        {
            self.quarantine.note_deletion(&job.call.request.account);
        }
        if new_end > end && matches!(operation, Operation::Change(Change::GiveUpAccounts { .. })) {
            self.quarantine.load_again();
        }
        if extends_lease(operation) {
            self.upkeep.note_lease(self.served.elapsed());
        }
        if new_end > end && may_make_news(operation) {
            self.changing.push_back((new_end, account));
        }
        let expunged = new_end > end
            && matches!(
                operation,
                Operation::Change(
                    Change::Expunge { .. }
                        | Change::GiveUp { .. }
                        | Change::GiveUpHidden(_)
                        | Change::DeleteFolder { .. }
                        | Change::DeleteAccount
                        | Change::AbandonUpload { .. }
                        | Change::Transfer {
                            step: Step::Delete { .. },
                            ..
                        }
                )
            );
        if let Stage::Answered(result) = &mut job.stage {
            if let Ok(reply) = &mut **result {
                self.claims
                    .decide(id, &job.call.request, reply, is_quarantined);
            }
            job.reply_bytes = (**result).as_ref().map_or(0, reply_bytes);
            self.load.add_reply(account, job.reply_bytes);
            // A change that wrote nothing has no commit of its own to prove this copy active.
            // `Overtaken` needs no proof, since no client hears it.
            let is_overtaken = matches!(**result, Err(Refusal::Overtaken(..)));
            if new_end == end && job.proof.is_none() && !is_overtaken {
                job.proof = self.replica.request_proof(None);
            }
        }
        let uncommitted = new_end - self.replica.store().applied().position;
        let goes_on = matches!(job.stage, Stage::Resume)
            && new_end > end
            && self.leeway.allows_step(since, now.monotonic, uncommitted);
        // At once, or new mail would grow the file while large bodies wait to be freed.
        if expunged {
            self.start_tidy(now.monotonic);
        }
        if awaits_commit && !goes_on {
            self.awaiting_commit.push_back((new_end, id));
        } else {
            self.ready.push_back(id);
        }
    }

    fn answer(&mut self, id: JobId) {
        let Some(job) = self.jobs.get_mut(&id) else {
            return;
        };
        if let Some(proof) = job.proof.filter(|&proof| !self.replica.is_proven(proof)) {
            return self.awaiting_proof.entry(proof).or_default().push(id);
        }
        if let Stage::Answered(result) = std::mem::replace(&mut job.stage, Stage::Run) {
            self.finish(id, *result);
        }
    }
}

/// A query may, by taking a long change further.
fn may_make_news(operation: &Operation) -> bool {
    !extends_lease(operation)
}

fn extends_lease(operation: &Operation) -> bool {
    matches!(
        operation,
        Operation::Change(Change::Upload { .. } | Change::RenewUpload { .. })
    )
}
