//! One call on its way through the database, a transaction at a time.

use std::time::Duration;

use candor_replica::Proof;
use candor_store::{JobId, PageId, Position};

use super::shares::{Claim, cost};
use super::{Database, Ticket};
use crate::{AccountKey, Call, FolderId, Operation, Refusal, Reply};

/// For a change in a long queue of its own account. It leaves most of the client's time for the work.
const MAX_WAIT_TO_BEGIN: Duration = Duration::from_secs(2);

pub(super) struct Job {
    pub ticket: Ticket,
    pub call: Call,
    pub stage: Stage,
    /// It has begun a long change, whose answer it will find in the receipt.
    pub has_begun: bool,
    /// Its change is in the log, in whole or in part, and a client could see that.
    pub has_run: bool,
    /// It has waited too long to begin, and now only settles what its sendings came to.
    pub is_given_up: bool,
    /// Its sender's link has gone down since it came.
    pub has_lost_sender: bool,
    /// When its sender was last told of progress, and how far that was.
    pub reported: Option<(Duration, Position)>,
    /// How far its mailbox had got when it arrived.
    pub found: Position,
    /// Where the log ended after its last step. Its answer rests on no later record.
    pub log_end: Position,
    /// Its answer leaves only once the log up to here is secured.
    pub tells_of: Position,
    /// How many its last attempt would have entered: see [`super::uid_ranges`].
    pub new_uid_ranges: u64,
    pub share: Share,
    pub proof: Option<Proof>,
    pub arrived: Duration,
    pub progressed: Duration,
    pub awaited_repair: Option<PageId>,
    pub change_bytes: usize,
    pub reply_bytes: usize,
}

/// Where a job stands with its account's share.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Share {
    ToAsk,
    /// It has waited for its turn, which has now come.
    Due,
    /// It is not held back while it holds pages, which other jobs may need the room for.
    Granted,
}

pub(super) enum Stage {
    Run,
    /// Finishes the mailbox's long change first, whoever began it.
    Resume,
    RecordRefusal(Refusal),
    /// These two come before a change that takes its account's count of folders up to this id.
    Reserve(FolderId),
    ConfirmReservation(FolderId),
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
            is_given_up: false,
            has_lost_sender: false,
            reported: None,
            found,
            log_end: Position(0),
            tells_of: Position(0),
            new_uid_ranges: 0,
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

    /// Whether its answer tells a client that a change is saved. A piece of an upload is not, yet.
    pub fn confirms_change(&self) -> bool {
        matches!(self.answer(), Some(Ok(_)))
            && matches!(&self.call.request.operation, Operation::Change(it) if !it.is_about_upload())
    }

    pub fn is_resuming(&self) -> bool {
        matches!(self.stage, Stage::Resume)
    }

    pub fn claim(&self) -> Claim {
        match self.stage {
            _ if self.has_begun || self.is_given_up || self.call.id.hold.is_some() => {
                Claim::Continuing
            }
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
    ///
    /// A retry is refused by a receipt. That holds for its earlier sendings too, so it is not in doubt.
    pub(super) fn refuse_stale_changes(&mut self, now: Duration) {
        let is_stale = |job: &Job| {
            let request = &job.call.request;
            matches!(&request.operation, Operation::Change(change) if change.is_destructive())
                && !(job.has_begun || job.is_given_up)
                && now >= job.arrived + MAX_WAIT_TO_BEGIN
                && self.shares.has_long_queue(request.account.key(), now)
        };
        let waiting = self.shares.waiting().chain(self.shares.lines.waiting());
        for id in Vec::from_iter(waiting.filter(|id| self.jobs.get(id).is_some_and(is_stale))) {
            match self.jobs.get(&id).is_some_and(|it| it.call.id.is_retry) {
                true => self.refuse_by_receipt(id),
                false => self.finish(id, Err(Refusal::Unavailable)),
            }
        }
    }

    /// If an earlier sending of the change has run, the job gives that one's answer instead.
    pub(super) fn refuse_by_receipt(&mut self, id: JobId) {
        if let Some(job) = self.jobs.get_mut(&id) {
            (job.stage, job.is_given_up) = (Stage::RecordRefusal(Refusal::Busy), true);
            let account = job.call.request.account.key();
            self.leave_queues(id, account);
            // The job before it in line may have just left.
            if !self.ready.contains(&id) {
                self.ready.push_back(id);
            }
        }
    }

    pub(super) fn leave_queues(&mut self, id: JobId, account: AccountKey) {
        self.shares.forget(id, account);
        self.ready.extend(self.shares.lines.leave(id, account));
    }
}
