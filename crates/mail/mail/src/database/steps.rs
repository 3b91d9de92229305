//! Takes a job one transaction further. [`Database::run`] lists the steps.

use std::collections::BTreeSet;
use std::time::Duration;

use candor_store::{Interrupt, JobId, Position};
use candor_tree::Progress;

use super::job::{Job, Share, Stage};
use super::late_changes::{Turn, is_about_messages};
use super::long_waits::has_passed_long_change;
use super::shares::cost;
use super::sizes::reply_bytes;
use super::{Clock, Database, Output};
use crate::job::{Result, Stop, Time};
use crate::quarantine::giving_up::Losses;
use crate::request;
use crate::{Call, Change, CommitPoint, Operation, Refusal, RetentionChange, Step};

/// A reader that is told of a repair is back by then.
const RETRY_TIMEOUT: Duration = Duration::from_millis(250);

/// What the steps of one run know about it.
pub(super) struct Attempt {
    pub id: JobId,
    now: Duration,
    pub time: Time,
    /// Where the log ended before it.
    pub start: Position,
    /// The job has waited for its account's share.
    has_waited: bool,
    is_quarantined: bool,
    /// What it has read or written must be committed before the job goes on.
    pub awaits_commit: bool,
}

/// The job's next stage, or why it has none. `None` if the job now waits in a queue.
pub(super) type Outcome = Option<Result<Stage>>;

/// Borrows only the jobs, so that the database's other fields stay free.
macro_rules! job {
    ($database:ident, $attempt:ident) => {
        ($database.jobs.get_mut(&$attempt.id)).expect("no step follows the job's end")
    };
}

impl Database {
    pub(super) fn run(&mut self, id: JobId, now: Clock) {
        if self.upkeep.has_job(id) {
            return self.run_upkeep(id, now);
        }
        if self.awaits_note_of_creation(id, now.monotonic) {
            return;
        }
        if self.jobs.get(&id).and_then(Job::answer).is_some() {
            return self.answer(id);
        }
        if self.awaits_uid_range(id) {
            return;
        }
        let Some(attempt) = &mut self.admit(id, now) else {
            return;
        };
        let Some(next) = self.work(attempt) else {
            return;
        };
        self.charge(attempt, &next);
        if self.advance(attempt, next) {
            self.note_effects(attempt);
            self.prepare_answer(attempt);
            self.prove_if_claiming(id);
            self.schedule(attempt);
        }
    }

    /// `None` if the job has ended, or must wait for its account's share.
    fn admit(&mut self, id: JobId, now: Clock) -> Option<Attempt> {
        let (start, mut time) = (self.log_end(), self.time(now));
        let job = self.jobs.get_mut(&id)?;
        let (account, operation) = (&job.call.request.account, &job.call.request.operation);
        time.may_lack_holds = self.undone_holds.are_possible();
        time.allowed_uid_ranges = job.new_uid_ranges * u64::from(matches!(job.stage, Stage::Run));
        if job.share == Share::ToAsk
            && !operation.controls_access()
            // An operator needs this first, to control a renamed account's access.
            && !matches!(operation, Operation::Query(crate::Query::Profile(Some(_))))
            && !(self.shares).admits(id, account.key(), job.claim(), now.monotonic)
        {
            return None;
        }
        job.awaited_repair = None;
        // Giving a message up is the way out of quarantine, so it finishes a long change too.
        let gives_up = matches!(operation, Operation::Change(it) if it.gives_up_message());
        Some(Attempt {
            id,
            now: now.monotonic,
            time,
            start,
            has_waited: std::mem::replace(&mut job.share, Share::ToAsk) == Share::Due,
            is_quarantined: self.quarantine.holds(account) && !gives_up,
            awaits_commit: true,
        })
    }

    fn work(&mut self, attempt: &mut Attempt) -> Outcome {
        let job = job!(self, attempt);
        match (&job.stage, &job.call.request.operation) {
            (Stage::Answered(_), _) => unreachable!("an answer is given at once"),
            (Stage::Run, Operation::Query(_)) => self.run_if_served(attempt, Self::query),
            _ if !self.quarantine.is_loaded() => {
                self.awaiting_quarantine.insert(attempt.id);
                None
            }
            (Stage::Run, Operation::Change(_)) => self.run_if_served(attempt, Self::change),
            (Stage::Resume, _) => self.resume(attempt),
            (Stage::Reserve(_) | Stage::ConfirmReservation(_), _) => {
                self.run_if_served(attempt, Self::reserve)
            }
            // Run again afterwards: the receipt gives the answer, and another copy may have won.
            (Stage::RecordRefusal(refusal), _) => {
                let recorded = (self.replica).write(attempt.id, |pages| {
                    request::refuse(pages, &job.call, refusal)
                });
                Some(recorded.map(|()| Stage::Run))
            }
        }
    }

    fn query(&mut self, attempt: &mut Attempt) -> Outcome {
        let request = &job!(self, attempt).call.request;
        let Operation::Query(query) = &request.operation else {
            unreachable!("it is a query");
        };
        if !self.load.has_room_for_reply(request.account.key()) {
            self.replica.abandon(attempt.id);
            (self.awaiting_memory).insert(attempt.id, request.account.key());
            return None;
        }
        attempt.awaits_commit = false;
        if let crate::Query::MissingCommits(commits) = query {
            let reply = crate::account::doubt::missing_commits(self.replica.store(), commits);
            return Some(Ok(Stage::Answered(Ok(reply).into())));
        }
        if let crate::Query::Scan(scan) = query {
            return Some(self.replica.read(attempt.id, |pages| {
                let scanned = crate::scan::answer(pages, scan, &mut self.leaf_domains)?;
                let reply = crate::Reply::new(crate::Answer::Scanned(scanned.into()), None);
                Ok(Stage::Answered(Ok(reply).into()))
            }));
        }
        let (timeline, skips) = (attempt.time.timeline, attempt.time.skips);
        Some(self.replica.read(attempt.id, |pages| {
            let mut reply = request::query(
                pages,
                request,
                query,
                timeline,
                skips,
                attempt.is_quarantined,
            )?;
            (self.claims).discount(pages, &request.account, &mut reply.answer)?;
            Ok(Stage::Answered(Ok(reply).into()))
        }))
    }

    fn change(&mut self, attempt: &mut Attempt) -> Outcome {
        let (job, is_quarantined) = (job!(self, attempt), attempt.is_quarantined);
        let call = &job.call;
        let Operation::Change(change) = &call.request.operation else {
            unreachable!("it is a change");
        };
        let turn = self.late_changes.turn(call, change);
        let without_source =
            match change.gives_up_message() || matches!(change, Change::GiveUpAccounts { .. }) {
                true => self.replica.pages_without_source(),
                false => BTreeSet::new(),
            };
        let (mut released, mut has_passed) = (Vec::new(), false);
        // `None` if it is not the change's turn.
        let next = self.replica.write(attempt.id, |pages| {
            // An earlier sending began it.
            if call.id.is_retry && !job.has_begun && request::has_begun(pages, call)? {
                return Ok(Some(Stage::Resume));
            }
            if turn != Turn::Run
                && (change.passes_quarantine() || !is_quarantined)
                && request::would_apply(pages, call)?
            {
                return Ok(None);
            }
            let is_lost = |page| self.quarantine.lists(page);
            let losses = Losses::of(pages, call, change, &is_lost, &without_source)?;
            let reply = request::change(
                pages,
                call,
                change,
                attempt.time,
                self.stride,
                is_quarantined,
            )?;
            released = losses.settle(pages)?;
            has_passed = reply.is_some() && has_passed_long_change(pages, call, change);
            Ok(Some(reply.map_or(Stage::Resume, |it| {
                Stage::Answered(Ok(it).into())
            })))
        });
        match next {
            Ok(None) if turn == Turn::Wait => {
                self.replica.abandon(attempt.id);
                self.late_changes.wait(attempt.id, call);
                None
            }
            Ok(None) if job.has_lost_sender => {
                self.finish(attempt.id, Err(Refusal::NotBegun));
                None
            }
            Ok(None) => {
                let hold = self.late_changes.hold_for(call, change);
                attempt.awaits_commit = !is_about_messages(change);
                // Its position is filled in when it is given.
                Some(Err(Refusal::Overtaken(CommitPoint::default(), hold).into()))
            }
            Ok(Some(stage)) => {
                self.quarantine.note_released(released);
                job.has_begun |= matches!(stage, Stage::Resume);
                job.has_run = !change.is_about_upload();
                if has_passed {
                    let account = call.request.account.clone();
                    self.attend_long_change(account, attempt.now);
                }
                Some(Ok(stage))
            }
            Err(stop) => Some(Err(stop)),
        }
    }

    /// One step of the mailbox's long change.
    fn resume(&mut self, attempt: &Attempt) -> Outcome {
        let job = job!(self, attempt);
        let (call, account) = (&job.call, &job.call.request.account);
        if attempt.is_quarantined {
            return Some(Err(Refusal::Unavailable.into()));
        }
        if self.late_changes.is_held_for_others(call) {
            self.replica.abandon(attempt.id);
            self.late_changes.wait(attempt.id, call);
            // A member of the hold may be among them.
            (self.ready).extend(self.shares.lines.leave(attempt.id, account.key()));
            return None;
        }
        if !(self.shares.lines).admits(attempt.id, account.key(), job.has_begun) {
            self.replica.abandon(attempt.id);
            return None;
        }
        let progress = (self.replica).write(attempt.id, |pages| {
            request::resume_for(pages, call, self.stride)
        });
        Some(progress.map(|progress| match progress {
            Progress::More => Stage::Resume,
            Progress::Done => {
                self.quarantine.search_again(account);
                Stage::Run
            }
        }))
    }

    /// Takes the work from the account's share.
    fn charge(&mut self, attempt: &Attempt, next: &Result<Stage>) {
        let logging = cost::of_log(self.log_end() - attempt.start);
        let is_step = matches!(next, Ok(Stage::Resume));
        let reading = match next {
            Ok(Stage::Answered(result)) => {
                (**result).as_ref().map_or(Duration::ZERO, cost::of_reply)
            }
            Err(Stop::Interrupted(Interrupt::Wait)) if attempt.has_waited => cost::DEPOSIT,
            _ => cost::of_step(self.stride) * u32::from(is_step),
        };
        let job = job!(self, attempt);
        let account = job.call.request.account.key();
        if is_step {
            self.shares.use_up_credit(account, attempt.now);
        }
        (self.shares).charge(account, cost::ATTEMPT + logging.max(reading), attempt.now);
        if matches!(next, Err(Stop::Interrupted(_))) {
            job.share = Share::Granted;
        }
    }

    /// Gives the job its next stage. False if it waits for a page, or has ended.
    fn advance(&mut self, attempt: &Attempt, next: Result<Stage>) -> bool {
        let job = job!(self, attempt);
        let was_resuming = job.is_resuming();
        let must_record =
            attempt.awaits_commit && matches!(job.stage, Stage::Run) && job.call.id.is_retry;
        let stage_or_ending = match next {
            Ok(stage) => Ok(stage),
            Err(Stop::Interrupted(Interrupt::Wait)) => return false,
            Err(Stop::Interrupted(Interrupt::Damaged(page))) => {
                job.awaited_repair = Some(page);
                let must_tell = wants_word_of_repair(&job.call);
                if self.is_lost(page) {
                    self.turn_away(attempt.id, page);
                } else if must_tell {
                    self.finish(attempt.id, Err(Refusal::Repairing));
                    self.absent_readers
                        .push_back((attempt.now + RETRY_TIMEOUT, attempt.id));
                }
                return false;
            }
            Err(Stop::Unfinished) => Ok(Stage::Resume),
            Err(Stop::Unreserved(id)) => Ok(Stage::Reserve(id)),
            Err(Stop::NewUidRanges(ranges)) => {
                job.new_uid_ranges = ranges;
                Ok(Stage::Run)
            }
            // The change is made, and only its receipt is lost. `NewEra` would have it sent again.
            Err(Stop::Refused(Refusal::NewEra(_))) if job.has_begun => Err(Refusal::Unavailable),
            // A step is refused, for lack of room, say. Someone will take it later.
            Err(Stop::Refused(_)) if job.has_begun && job.is_resuming() => Err(Refusal::InDoubt),
            Err(Stop::Refused(refusal)) if must_record && !refusal.is_temporary() => {
                job.call.id.is_retry = false;
                Ok(Stage::RecordRefusal(refusal))
            }
            Err(Stop::Refused(refusal)) => Ok(Stage::Answered(Err(refusal).into())),
            Err(Stop::Interrupted(Interrupt::Unavailable)) => Err(Refusal::Unavailable),
            Err(stop @ (Stop::Broken(_) | Stop::Interrupted(Interrupt::TooLarge))) => {
                let problem = format!("{}: {stop}", job.call.request.account);
                self.outputs.push_back(Output::Broken(problem));
                Err(Refusal::Unavailable)
            }
        };
        match stage_or_ending {
            Ok(stage) => job.stage = stage,
            Err(refusal) => {
                self.finish(attempt.id, Err(refusal));
                return false;
            }
        }
        if was_resuming && !job.is_resuming() {
            let account = job.call.request.account.key();
            (self.ready).extend(self.shares.lines.leave(attempt.id, account));
        }
        true
    }

    /// Tells the database's other parts what the job has done.
    fn note_effects(&mut self, attempt: &Attempt) {
        if attempt.time.allowed_uid_ranges > 0 && self.log_end() > attempt.start {
            self.note_uid_ranges(attempt.id, self.log_end());
        }
        let (end, job) = (self.log_end(), job!(self, attempt));
        let (account, operation) = (&job.call.request.account, &job.call.request.operation);
        if extends_lease(operation) {
            self.upkeep.note_lease(self.served.elapsed());
        }
        if end == attempt.start {
            return;
        }
        self.upkeep.wants_tidying = true;
        self.late_changes.note_record(&job.call, end);
        (self.new_accounts).note_record(&job.call.request, end, attempt.time);
        match operation {
            Operation::Change(Change::DeleteAccount) if matches!(job.answer(), Some(Ok(_))) => {
                self.quarantine.note_deletion(account);
            }
            Operation::Change(Change::GiveUpAccounts { .. }) => self.quarantine.load_again(),
            _ => {}
        }
        // Even a query may make news, by taking a long change further.
        if !extends_lease(operation) {
            self.changing.push_back((end, account.key()));
        }
        // At once, or new mail would grow the file while large bodies wait to be freed.
        if matches!(operation, Operation::Change(change) if frees_mail(change)) {
            self.start_tidy(attempt.now);
        }
    }

    /// If the job has found its answer.
    fn prepare_answer(&mut self, attempt: &Attempt) {
        let tells_of = self.log_behind_answer(&self.jobs[&attempt.id]);
        let (has_written, job) = (self.log_end() > attempt.start, job!(self, attempt));
        job.tells_of = tells_of;
        let Stage::Answered(result) = &mut job.stage else {
            return;
        };
        if let Ok(reply) = &mut **result {
            let request = &job.call.request;
            let is_read_only =
                attempt.is_quarantined || self.slots.is_closed(request, attempt.time.tenure());
            (self.claims).decide(attempt.id, request, reply, is_read_only);
        }
        job.reply_bytes = (**result).as_ref().map_or(0, reply_bytes);
        (self.load).add_reply(job.call.request.account.key(), job.reply_bytes);
        // A change that wrote nothing has no commit of its own to prove this copy active.
        // `Overtaken` needs no proof, since no client hears it.
        let is_overtaken = matches!(**result, Err(Refusal::Overtaken(..)));
        if !has_written && job.proof.is_none() && !is_overtaken {
            job.proof = self.replica.request_proof(None);
        }
    }

    fn schedule(&mut self, attempt: &Attempt) {
        let (end, job) = (self.log_end(), job!(self, attempt));
        let since = std::mem::replace(&mut job.progressed, attempt.now);
        job.log_end = end;
        let uncommitted = end - self.replica.store().applied().position;
        let goes_on = job.is_resuming()
            && end > attempt.start
            && self.leeway.allows_step(since, attempt.now, uncommitted);
        match attempt.awaits_commit && !goes_on {
            true => self.awaiting_commit.push_back((end, attempt.id)),
            false => self.ready.push_back(attempt.id),
        }
    }
}

/// A session's node would take the wait for overload, and hold its other clients back.
fn wants_word_of_repair(Call { id, request }: &Call) -> bool {
    !id.is_retry
        && request.incarnation.is_some()
        && matches!(request.operation, Operation::Query(_))
}

fn frees_mail(change: &Change) -> bool {
    matches!(
        change,
        Change::Expunge { .. }
            | Change::ExpungeKnown { .. }
            | Change::Remove { .. }
            | Change::Retention(RetentionChange::Expire { .. })
            | Change::GiveUp { .. }
            | Change::GiveUpHidden(_)
            | Change::DeleteFolder { .. }
            | Change::DeleteAccount
            | Change::AbandonUpload { .. }
            | Change::Cold(_)
            | Change::Transfer {
                step: Step::Delete { .. } | Step::DestroyHidden(_),
                ..
            }
    )
}

fn extends_lease(operation: &Operation) -> bool {
    matches!(
        operation,
        Operation::Change(Change::Upload { .. } | Change::RenewUpload { .. })
    )
}
