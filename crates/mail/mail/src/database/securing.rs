//! No answer tells of a commit before that is safe (I6), whether it confirms a change or only shows one.
//!
//! A read waits only for the changes of its own account. So one change that cannot be secured holds up no other mailbox.

use candor_store::{JobId, Position};

use super::Database;
use super::job::Job;
use crate::{Answer, Operation, Query, Refusal};

impl Job {
    /// Whether its answer lets a sender give up a message. A script may discard one that was seen before.
    fn confirms_mail(&self) -> bool {
        match (&self.call.request.operation, self.answer()) {
            (Operation::Change(change), _) => change.brings_mail() && self.confirms_change(),
            (_, Some(Ok(reply))) => matches!(reply.answer, Answer::Seen(true)),
            _ => false,
        }
    }
}

impl Database {
    /// How much log the answer that a job has just found tells of.
    pub(super) fn log_behind_answer(&self, job: &Job) -> Position {
        let request = &job.call.request;
        let changed = self
            .late_changes
            .last_change_since_start(request.account.key());
        let applied = self.replica.store().applied().position;
        match (&request.operation, job.answer()) {
            _ if job.confirms_change() => self.log_end(),
            (_, Some(Err(Refusal::Overtaken(..)))) => Position(0),
            (_, Some(Err(refusal))) if refusal.is_temporary() => Position(0),
            (Operation::Query(Query::Scan(_)), _) => self.late_changes.last_of_all().min(applied),
            // The first sending may have been saved in an earlier epoch, on only two disks.
            _ if job.confirms_mail() => applied,
            (Operation::Query(_), _) => changed.min(applied),
            (Operation::Change(change), _) if change.is_about_upload() => Position(0),
            (Operation::Change(_), _) => changed,
        }
    }

    /// If so, the job is ready again once its answer is safe.
    pub(super) fn awaits_third_disk(&mut self, id: JobId) -> bool {
        let job = &self.jobs[&id];
        let is_put_off = |limit| job.confirms_mail() && job.tells_of > limit;
        if job.tells_of > Position(0) && !self.replica.secure(job.tells_of) {
            self.awaiting_third_party.insert((job.tells_of, id))
        } else if self.replica.limit_for_mail().is_some_and(is_put_off) {
            self.awaiting_room.insert((job.tells_of, id))
        } else {
            false
        }
    }

    pub(super) fn release_secured(&mut self) {
        while let Some(&(end, id)) = self.awaiting_third_party.first()
            && end <= self.replica.secured()
        {
            self.awaiting_third_party.pop_first();
            self.ready.push_back(id);
        }
        while let Some(&(end, id)) = self.awaiting_room.first()
            && self.replica.limit_for_mail().is_none_or(|it| end <= it)
        {
            self.awaiting_room.pop_first();
            self.ready.push_back(id);
        }
    }
}
