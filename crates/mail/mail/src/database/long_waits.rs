//! Tells the sender of a change how it stands, before the sender's time runs out.
//!
//! A long change that has got further is answered `Advancing`, and goes on. Its sender asks again
//! with new time, and the same job takes that sending. So is any change that ran only after a long wait,
//! and whose commit is slow too. A change that has not begun in time is given
//! up here, so that its client can be told for certain that nothing happened.
//!
//! A call that waits for another's long change is answered `Behind` while that gets further. Its job
//! ends, so nothing is left of it if its sender does not ask again. A sender that will wait no longer, and has had
//! no answer to an earlier sending, asks for a refusal by receipt. That holds for all of its sendings.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use candor_replica::NodeId;
use candor_store::{Position, ReadPages};

use super::job::{Job, Stage};
use super::late_changes::ChangeId;
use super::{Database, Output, Ticket};
use crate::account::mailbox::Mailbox;
use crate::job::Stop;
use crate::{
    AccountKey, Address, Call, CallId, Change, HoldId, Operation, Query, Refusal, Request,
};

const REPORT_INTERVAL: Duration = Duration::from_secs(2);
/// A little less than a sender waits.
const MAX_WAIT_TO_RUN: Duration = Duration::from_secs(9);
/// For one mailbox. Each holds a connection of a mail server, and Postfix has 20 for all its mail.
const MAX_WAITING_DELIVERIES: usize = 8;
/// A failover's promised time. For so long, a delivery waits for a third disk to turn up.
const MAX_WAIT_FOR_THIRD_PARTY: Duration = Duration::from_secs(3);

impl Job {
    fn is_waiting_delivery(&self) -> bool {
        !self.has_run && is_of_delivery(&self.call.request)
    }
}

/// Whether it is made on behalf of a mail server, which brings refused mail again.
fn is_of_delivery(request: &Request) -> bool {
    let may_be = match &request.operation {
        Operation::Query(it) => matches!(
            it,
            Query::Recipient
                | Query::RecipientOfAlias(_)
                | Query::Folder { .. }
                | Query::Names { .. }
                | Query::Seen { .. }
                | Query::Fits { .. }
                | Query::Restraint
        ),
        Operation::Change(it) => matches!(
            it,
            Change::Append { .. }
                | Change::File { .. }
                | Change::Deliver(_)
                | Change::AppendIfPlain { .. }
                | Change::Upload { .. }
        ),
    };
    may_be && !request.incarnation.is_some_and(|it| it.is_of_login())
}

/// For a change that has just been answered.
pub(super) fn has_passed_long_change(
    pages: &mut dyn ReadPages,
    call: &Call,
    change: &Change,
) -> bool {
    change.may_pass_long_change()
        && matches!(
            Mailbox::open(pages, &call.request.account),
            Err(Stop::Unfinished)
        )
}

impl Database {
    pub(super) fn time_lack_of_third_party(&mut self, now: Duration) {
        let since = self.lacks_third_party_since.unwrap_or(now);
        self.lacks_third_party_since = self.replica.lacks_third_party().then_some(since);
    }

    /// For a change that could not be confirmed. The sender of a `NotBegun` keeps trying, and that
    /// would take a mail server's few connections from the databases that work.
    pub(super) fn put_off(&self, call: &Call, now: Duration) -> Refusal {
        let has_lasted = |since| now >= since + MAX_WAIT_FOR_THIRD_PARTY;
        let is_new_delivery = !call.id.is_retry && is_of_delivery(&call.request);
        match is_new_delivery && self.lacks_third_party_since.is_some_and(has_lasted) {
            true => Refusal::Unavailable,
            false => Refusal::NotBegun,
        }
    }

    /// If the account's long change has lost its sender, a job of the database's own finishes it.
    pub(super) fn attend_long_change(&mut self, address: Address, now: Duration) {
        let account = address.key();
        let request = Request {
            account: address,
            incarnation: None,
            operation: Operation::Query(Query::Usage),
            watch: None,
        };
        if self.accounts_in_long_changes().contains(&account)
            || self.quarantine.holds(&request.account)
            || !self.load.has_room_for(&request)
        {
            return;
        }
        // No change has this number, so none takes the job over.
        let id = CallId {
            origin: NodeId(0),
            run: 0,
            number: u64::MAX,
            settled_below: 0,
            is_retry: false,
            era: Default::default(),
            seen: Default::default(),
            hold: None,
        };
        let call = Call { id, request };
        let id = self.replica.new_job();
        let mut job = Job::new(Ticket(0), call, None, 0, self.reached(account), now);
        (job.stage, job.has_begun) = (Stage::Resume, true);
        self.load.add(account, 0);
        self.jobs.insert(id, job);
        self.unattended.insert(id);
        self.ready.push_back(id);
    }

    pub(super) fn answer_long_waits(&mut self, now: Duration) {
        let committed = self.replica.store().applied().position;
        let mut given_up = Vec::new();
        for (&id, job) in &mut self.jobs {
            if job.has_begun {
                // After a failover, the sender may have little time left.
                let is_due = match job.reported {
                    Some((at, _)) => now >= at + REPORT_INTERVAL,
                    None => job.call.id.is_retry || now >= job.arrived + REPORT_INTERVAL,
                };
                let account = job.call.request.account.key();
                let reached = self.late_changes.last_change_of(account).min(committed);
                let is_further = job.reported.is_none_or(|(_, before)| reached > before);
                if is_due && is_further && job.answer().is_none() && self.unattended.insert(id) {
                    job.reported = Some((now, reached));
                    let report = Output::Reply(job.ticket, Err(Refusal::Advancing));
                    self.outputs.push_back(report);
                }
            } else if job.has_run {
                if job.progressed >= job.arrived + REPORT_INTERVAL
                    && now >= job.arrived + 3 * REPORT_INTERVAL
                    && job.reported.is_none()
                    && self.unattended.insert(id)
                {
                    job.reported = Some((now, committed));
                    let report = Output::Reply(job.ticket, Err(Refusal::Advancing));
                    self.outputs.push_back(report);
                }
            } else if now > job.arrived + MAX_WAIT_TO_RUN
                && job.answer().is_none()
                && matches!(&job.call.request.operation, Operation::Change(it) if !it.is_about_upload())
            {
                given_up.push(id);
            }
        }
        for id in given_up {
            self.finish(id, Err(Refusal::NotBegun));
        }
    }

    /// The node's link is down. Each of these would hold its mailbox for a confirmation in vain.
    /// Those behind a long change stay: their sender may live, and must get its `Behind`. They are
    /// given up only when they would start a hold.
    pub(super) fn give_up_changes_of(&mut self, node: NodeId) {
        let busy = self.accounts_in_long_changes();
        for job in self.jobs.values_mut() {
            job.has_lost_sender |= job.call.id.origin == node;
        }
        let waiting = self.jobs.iter().filter(|(_, job)| {
            job.call.id.origin == node
                && !busy.contains(&job.call.request.account.key())
                && !(job.has_begun || job.has_run || job.answer().is_some())
                && matches!(&job.call.request.operation, Operation::Change(it) if it.is_destructive())
        });
        for id in Vec::from_iter(waiting.map(|(&id, _)| id)) {
            self.finish(id, Err(Refusal::NotBegun));
        }
    }

    fn accounts_in_long_changes(&self) -> BTreeSet<AccountKey> {
        let long = self.jobs.values().filter(|it| it.is_resuming());
        long.map(|it| it.call.request.account.key()).collect()
    }

    pub(super) fn answer_those_behind(&mut self, now: Duration) {
        let account = |job: &Job| job.call.request.account.key();
        let busy = self.accounts_in_long_changes();
        if busy.is_empty() {
            return;
        }
        let behind = self.jobs.iter().filter(|(_, job)| {
            now >= job.arrived + REPORT_INTERVAL
                && !(job.has_begun || job.has_run || job.answer().is_some())
                && (!job.is_given_up || job.is_resuming())
                && busy.contains(&account(job))
                && self.reached(account(job)) > job.found
        });
        let behind = Vec::from_iter(behind.map(|(&id, _)| id));
        let mut deliveries = BTreeMap::<AccountKey, usize>::new();
        for job in self.jobs.values().filter(|it| it.is_waiting_delivery()) {
            *deliveries.entry(account(job)).or_default() += 1;
        }
        for id in behind {
            let job = &self.jobs[&id];
            let waiting = deliveries.entry(account(job)).or_default();
            if job.call.id.hold == Some(HoldId::LAST_SENDING) && !job.is_given_up {
                self.refuse_by_receipt(id);
            } else if job.is_waiting_delivery() && *waiting > MAX_WAITING_DELIVERIES {
                *waiting -= 1;
                self.finish(id, Err(Refusal::Unavailable));
            } else {
                self.finish(id, Err(Refusal::Behind));
            }
        }
    }

    /// It rises with each commit of a change to the mailbox.
    pub(super) fn reached(&self, account: AccountKey) -> Position {
        let committed = self.replica.store().applied().position;
        self.late_changes.last_change_of(account).min(committed)
    }

    /// Gives the ticket to the job that is at work on this very change, if there is one.
    pub(super) fn reattach(&mut self, ticket: Ticket, call: &Call) -> bool {
        let is_same = |id: &_| ChangeId::from(self.jobs[id].call.id) == call.id.into();
        let Some(id) = self.unattended.iter().copied().find(is_same) else {
            return false;
        };
        self.unattended.remove(&id);
        self.jobs.entry(id).and_modify(|job| job.ticket = ticket);
        true
    }
}
