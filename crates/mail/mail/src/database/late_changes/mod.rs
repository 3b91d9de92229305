//! Keeps a change that arrives late from destroying what was saved after its sender gave up (I11).
//!
//! Each change names the commit position that its sender last saw. A destructive one runs only if
//! its mailbox has not changed since. Otherwise it is answered `Overtaken`, with the present position.
//! A sender whose client still waits sends it again with that. One that has given up never does.
//!
//! A busy mailbox would overtake the second sending too. So the active *holds* the mailbox: other
//! changes wait for that one round trip. A hold's timeout affects only who waits, never what is safe.
//!
//! | the mailbox has | a change that only adds | a destructive change |
//! |---|---|---|
//! | no hold | runs | runs if it has seen the last change, or else starts a hold |
//! | a hold for this change | | runs if it quotes the hold, or else is answered again |
//! | another hold | waits | joins it or waits |
//!
//! Racing changes to messages share a hold and are answered at once, so that they still share a
//! commit. One may overwrite another, but only one that was here before its own sender confirmed.
//!
//! A busy account must not be able to keep the operator out. So its access counts as a mailbox of
//! its own, and the hold for its deletion displaces any other, and stops a long change too.
//!
//! An order to withdraw or reinstate a message writes nothing in an account that is as it should be.
//! So it begins with a *fence*, which overtakes the changes of all earlier orders in the database.
//!
//! Nothing here is stored. A position of another epoch is always overtaken.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use candor_replica::NodeId;
use candor_store::sabotage::Sabotage;
use candor_store::{Epoch, JobId, Position};

use crate::{
    AccountKey, Call, CallId, Change, HoldId, Operation, Refusal, Reply, WithdrawalChange,
};

/// The longest that a silent sender delays its mailbox's changes. It must exceed a round trip.
const HOLD_TIMEOUT: Duration = Duration::from_secs(1);
/// Mailboxes share the slots of a fixed table. A collision costs a needless round trip.
const SLOTS: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Turn {
    Run,
    /// Until the mailbox's hold ends.
    Wait,
    /// Its sender must show that it still waits.
    Confirm,
}

#[derive(Default)]
pub(super) struct LateChanges {
    epoch: Option<Epoch>,
    /// Where the log ended when this copy began to serve.
    start: Position,
    /// For each slot, the end of the last record that changed one of its mailboxes.
    last_change: Vec<Position>,
    /// The end of the last fence's record.
    last_fence: Position,
    holds: BTreeMap<AccountKey, Hold>,
    last_hold: HoldId,
    /// Jobs whose hold has ended, in the order in which they should run.
    released: Vec<JobId>,
}

struct Hold {
    /// A member that quotes this was still waited for when the last member had joined.
    id: HoldId,
    /// The changes that it is held for, and that have not run yet.
    members: Vec<ChangeId>,
    is_shared: bool,
    is_for_deletion: bool,
    /// Once a member has been answered, its sender may give up, so no later change may join.
    has_answered: bool,
    expires: Option<Duration>,
    waiting_to_add: Vec<JobId>,
    waiting_to_destroy: Vec<JobId>,
}

impl Hold {
    fn gives_way_to(&self, change: &Change) -> bool {
        matches!(change, Change::DeleteAccount) && !self.is_for_deletion
    }
}

/// The same for every sending of one change.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct ChangeId(NodeId, u64, u64);

impl From<CallId> for ChangeId {
    fn from(id: CallId) -> Self {
        Self(id.origin, id.run, id.number)
    }
}

impl LateChanges {
    /// For a copy that begins or ceases to serve.
    pub fn restart(&mut self, epoch: Option<Epoch>, start: Position) {
        *self = Self {
            epoch,
            start,
            last_fence: start,
            last_hold: self.last_hold,
            ..Self::default()
        }
    }

    pub fn has_holds(&self) -> bool {
        !self.holds.is_empty()
    }

    pub fn turn(&self, call: &Call, change: &Change) -> Turn {
        if change.is_about_upload() || Sabotage::RunLateChanges.is_on() {
            return Turn::Run;
        }
        let (account, seen) = (subject(call), call.id.seen);
        let run_if = |is_current| match is_current && Some(seen.epoch) == self.epoch {
            true => Turn::Run,
            false => Turn::Confirm,
        };
        match self.holds.get(&account) {
            None if change.is_destructive() => {
                run_if(seen.position >= self.last_change_of(account))
            }
            None if heeds_fences(change) => run_if(seen.position >= self.last_fence),
            None => Turn::Run,
            Some(hold) if hold.members.contains(&call.id.into()) => {
                run_if(call.id.hold == Some(hold.id))
            }
            Some(hold) if hold.is_shared && !hold.has_answered && is_about_messages(change) => {
                Turn::Confirm
            }
            Some(hold) if hold.gives_way_to(change) => Turn::Confirm,
            Some(_) => Turn::Wait,
        }
    }

    /// After [`Turn::Confirm`].
    pub fn hold_for(&mut self, call: &Call, change: &Change) -> HoldId {
        self.last_hold.0 += 1;
        let account = subject(call);
        if (self.holds.get(&account)).is_some_and(|hold| hold.gives_way_to(change)) {
            self.end_hold(account);
        }
        let hold = self.holds.entry(account);
        let hold = hold.or_insert_with(|| Hold {
            id: self.last_hold,
            members: Vec::new(),
            is_shared: is_about_messages(change),
            is_for_deletion: matches!(change, Change::DeleteAccount),
            has_answered: false,
            expires: None,
            waiting_to_add: Vec::new(),
            waiting_to_destroy: Vec::new(),
        });
        if !hold.members.contains(&call.id.into()) {
            hold.members.push(call.id.into());
        }
        hold.id
    }

    /// Then the call takes no step of a long change, since each would end the hold.
    pub fn is_held_for_others(&self, call: &Call) -> bool {
        let is_for_others =
            |hold: &Hold| hold.is_for_deletion || !hold.members.contains(&call.id.into());
        (self.holds.get(&call.request.account.key())).is_some_and(is_for_others)
    }

    /// Until the hold ends.
    pub fn wait(&mut self, job: JobId, call: &Call) {
        let hold = self.holds.get_mut(&subject(call));
        let hold = hold.expect("a change waits only for a hold");
        match matches!(&call.request.operation, Operation::Change(it) if it.is_destructive()) {
            true => hold.waiting_to_destroy.push(job),
            false => hold.waiting_to_add.push(job),
        }
    }

    /// The call's job has written a record that ends at `end`.
    pub fn note_record(&mut self, call: &Call, end: Position) {
        match &call.request.operation {
            Operation::Change(change) if change.is_about_upload() => {}
            Operation::Change(Change::Withdrawal(it))
                if matches!(**it, WithdrawalChange::Fence) =>
            {
                self.last_fence = end;
                // A member that has confirmed may be on its way.
                for account in Vec::from_iter(self.holds.keys().copied()) {
                    self.end_hold(account);
                }
            }
            Operation::Change(
                Change::CreateAccounts(accounts) | Change::CreateAccountsWith(accounts, _),
            ) => {
                let keys = accounts.iter().map(|(address, _)| address.key());
                for key in keys.flat_map(|key| [key, other_part(key)]) {
                    self.note_change(key, end);
                    self.end_hold(key);
                }
            }
            operation => {
                let account = subject(call);
                self.note_change(account, end);
                // A step of a long change, say. The members have not seen it, so they start again.
                if !self.leave_hold(call) {
                    self.end_hold(account);
                }
                // Deleting or reviving an account and changing its access can overwrite each other.
                if operation.controls_access()
                    || matches!(
                        operation,
                        Operation::Change(Change::ReviveAccount { .. } | Change::ReviveAs { .. })
                    )
                {
                    self.note_change(other_part(account), end);
                    self.end_hold(other_part(account));
                }
            }
        }
    }

    pub fn note_answer(&mut self, call: &Call, result: &Result<Reply, Refusal>) {
        if !self.has_holds() {
            return;
        }
        if let Err(Refusal::Overtaken(_, id)) = result {
            let hold = self.holds.get_mut(&subject(call));
            if let Some(hold) = hold.filter(|hold| hold.id == *id) {
                hold.has_answered = true;
            }
        } else {
            self.leave_hold(call);
        }
    }

    /// The node's link is down, so its confirmations are not worth waiting for.
    pub fn forget_sender(&mut self, node: NodeId) {
        let emptied = self.holds.iter_mut().filter_map(|(&account, hold)| {
            hold.members.retain(|&ChangeId(origin, ..)| origin != node);
            hold.members.is_empty().then_some(account)
        });
        for account in Vec::from_iter(emptied) {
            self.end_hold(account);
        }
    }

    pub fn tick(&mut self, now: Duration) {
        let answered = self.holds.iter_mut().filter(|(_, hold)| hold.has_answered);
        let expired = answered.filter_map(|(&account, hold)| {
            (now >= *hold.expires.get_or_insert(now + HOLD_TIMEOUT)).then_some(account)
        });
        for account in Vec::from_iter(expired) {
            self.end_hold(account);
        }
    }

    /// The jobs that wait for a hold, or have just ceased to. Some may have ended meanwhile.
    pub fn waiting(&self) -> impl Iterator<Item = JobId> {
        let lists =
            (self.holds.values()).flat_map(|it| [&it.waiting_to_add, &it.waiting_to_destroy]);
        lists.chain([&self.released]).flatten().copied()
    }

    /// Whether each hold will end: it has members, and a running timeout or an answer still to give.
    pub fn will_all_end(&self, is_unanswered: impl Fn(HoldId) -> bool) -> bool {
        let will_end = |hold: &Hold| hold.has_answered || is_unanswered(hold.id);
        (self.holds.values()).all(|hold| !hold.members.is_empty() && will_end(hold))
    }

    pub fn take_released(&mut self) -> Vec<JobId> {
        std::mem::take(&mut self.released)
    }

    pub fn last_change_of(&self, account: AccountKey) -> Position {
        *self.last_change.get(slot(account)).unwrap_or(&self.start)
    }

    /// To its mailbox or its access, or else zero. The coordinator's record is the trace of earlier epochs.
    pub fn last_change_since_start(&self, account: AccountKey) -> Position {
        let changes = [account, other_part(account)].map(|it| self.last_change_of(it));
        self.last_since_start(&changes)
    }

    /// The same, of any account.
    pub fn last_of_all(&self) -> Position {
        self.last_since_start(&self.last_change)
    }

    fn last_since_start(&self, changes: &[Position]) -> Position {
        let last = changes.iter().copied().max();
        last.filter(|&it| it > self.start).unwrap_or_default()
    }

    pub fn note_change_of_all(&mut self, end: Position) {
        (self.last_change, self.last_fence) = (vec![end; SLOTS], end);
    }

    fn note_change(&mut self, account: AccountKey, end: Position) {
        self.last_change.resize(SLOTS, self.start);
        self.last_change[slot(account)] = end;
    }

    /// Returns whether the call was a member.
    fn leave_hold(&mut self, call: &Call) -> bool {
        let account = subject(call);
        let Some(hold) = self.holds.get_mut(&account) else {
            return false;
        };
        let Some(at) = (hold.members.iter()).position(|&it| it == call.id.into()) else {
            return false;
        };
        hold.members.swap_remove(at);
        hold.has_answered = true;
        if hold.members.is_empty() {
            self.end_hold(account);
        }
        true
    }

    /// New mail goes first, or it would wait again behind each hold that the others start.
    fn end_hold(&mut self, account: AccountKey) {
        if let Some(hold) = self.holds.remove(&account) {
            self.released.extend(hold.waiting_to_add);
            self.released.extend(hold.waiting_to_destroy);
        }
    }
}

fn heeds_fences(change: &Change) -> bool {
    use WithdrawalChange::{Reinstate, Withdraw};
    matches!(change, Change::Withdrawal(it) if matches!(**it, Withdraw { .. } | Reinstate { .. }))
}

/// What the call can overwrite: the account's mailbox, or only its access.
fn subject(call: &Call) -> AccountKey {
    let mailbox = call.request.account.key();
    match call.request.operation {
        Operation::Change(Change::SetPassword { .. } | Change::EditAccess(_)) => {
            other_part(mailbox)
        }
        Operation::Change(ref change) if change.sets_legal_hold() => other_part(mailbox),
        _ => mailbox,
    }
}

/// The key of an account's access for that of its mailbox, and the other way round.
fn other_part(key: AccountKey) -> AccountKey {
    AccountKey(!key.0)
}

fn slot(account: AccountKey) -> usize {
    (account.0 % SLOTS as u64) as usize
}

/// Whether it may race with others. Deleting a folder or an account may not: it is answered only
/// once all before it has committed, and has its hold to itself.
pub(super) fn is_about_messages(change: &Change) -> bool {
    matches!(
        change,
        Change::Store { .. }
            | Change::StoreEach { .. }
            | Change::StoreKnown { .. }
            | Change::Expunge { .. }
            | Change::ExpungeKnown { .. }
            | Change::Remove { .. }
            | Change::CopyAll { remove: true, .. }
            | Change::Copy { remove: true, .. }
            | Change::CopyEach { remove: true, .. }
    )
}
