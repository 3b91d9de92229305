//! A new account serves no session until the coordinator has noted its creation: journal/reserving-validities.md.
//!
//! Otherwise every disk could forget the account unseen, and its name's next holder show the same UIDVALIDITYs.
//! Only the active's memory is needed, since the coordinator has each later epoch before anything is served in it.
//!
//! The reply to a lockout or a rename waits for such a note too, unless the coordinator is away.

use std::collections::BTreeMap;
use std::time::Duration;

use candor_store::{JobId, Position};

use super::Database;
use super::job::{Job, Stage};
use crate::folder::reservation::RESERVING_LEVEL;
use crate::job::Time;
use crate::{AccountKey, Change, NameEdit, Operation, Request};

/// Beyond this, a creation waits for the note of those before it.
const MAX_UNNOTED: usize = 1 << 16;
/// A creation is answered even if the coordinator is away, since mail for the account need not wait.
const MAX_REPLY_DELAY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct NewAccounts {
    created_by: BTreeMap<AccountKey, Position>,
    /// The end of the last creation, lockout or rename, until that is noted.
    last: Option<Position>,
}

impl NewAccounts {
    /// For a request whose record ends there.
    pub fn note_record(&mut self, request: &Request, end: Position, time: Time) {
        if time.cluster_level.is_some_and(|it| it >= RESERVING_LEVEL) {
            for account in added_by(request) {
                self.created_by.insert(account, end);
                self.last = Some(end);
            }
            if must_not_be_undone_unseen(request) {
                self.last = Some(end);
            }
        }
    }

    pub fn forget_if_noted(&mut self, noted: Position) {
        if self.last.take_if(|it| *it <= noted).is_some() {
            self.created_by.clear();
        }
    }

    fn awaited_by(&self, job: &Job, now: Duration, do_notes_fail: bool) -> Option<Position> {
        let (last, request) = (self.last?, &job.call.request);
        let creation = self.created_by.get(&request.account.key()).copied();
        let adds_accounts = added_by(request).next().is_some();
        let is_of_session = request.incarnation.is_some_and(|it| it.is_of_login())
            && !request.operation.controls_access();
        let delays_reply = adds_accounts || !do_notes_fail && must_not_be_undone_unseen(request);
        match job.stage {
            Stage::Run if adds_accounts => (self.created_by.len() >= MAX_UNNOTED).then_some(last),
            Stage::Run if is_of_session => creation,
            Stage::Answered(_) if delays_reply && now < job.progressed + MAX_REPLY_DELAY => {
                Some(job.log_end)
            }
            _ => None,
        }
    }
}

fn must_not_be_undone_unseen(request: &Request) -> bool {
    match &request.operation {
        Operation::Change(Change::EditNames(
            NameEdit::SetName { .. } | NameEdit::SetNameWithQuota { .. },
        )) => true,
        Operation::Change(Change::EditNames(NameEdit::SwapAlias { to, .. })) => {
            to.as_ref().is_some_and(|it| it.claimed_at.is_some())
        }
        other => other.controls_access(),
    }
}

fn added_by(request: &Request) -> impl Iterator<Item = AccountKey> {
    let (batch, revived) = match &request.operation {
        Operation::Change(Change::ReviveAccount { .. } | Change::ReviveAs { .. }) => {
            (None, Some(&request.account))
        }
        Operation::Change(change) => (change.new_accounts(), None),
        Operation::Query(_) => (None, None),
    };
    let batch = batch.into_iter().flatten().map(|it| &it.0);
    batch.chain(revived).map(|it| it.key())
}

impl Database {
    /// If so, the job is ready again once the note is there.
    pub(super) fn awaits_note_of_creation(&mut self, id: JobId, now: Duration) -> bool {
        let Some(job) = self.jobs.get(&id) else {
            return false;
        };
        let awaited = self
            .new_accounts
            .awaited_by(job, now, self.replica.do_notes_fail());
        self.awaits_note(id, awaited)
    }

    /// Lets each creation look at the time again.
    pub(super) fn wake_creations(&mut self) {
        let is_answered = |it: &(_, JobId)| self.jobs.get(&it.1).and_then(Job::answer).is_some();
        let answered = self.awaiting_note.extract_if(.., is_answered);
        self.ready.extend(answered.map(|it| it.1));
    }
}
