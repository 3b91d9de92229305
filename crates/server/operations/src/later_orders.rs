//! The orders that a restore leaves out, found by comparing its accounts with the archive's latest.

mod comparing;
mod earlier_restore;
mod holders;
mod other_logs;
mod restored_pages;
mod under_way;
mod withdrawals;

use std::collections::BTreeSet;
use std::collections::btree_map::{BTreeMap, Entry};

use candor_archive::{ArchiveError, History, Snapshot, UnixMs};
use candor_cluster::{Layout, Safeguard, StorageSecret};
use candor_disk::DatabaseId;
use candor_mail::{
    AccountId, Address, Answer, Offline, Operation, Profile, Query, Refusal, Request,
};
use candor_mail::{Alias, OrderMarks, RetentionAnswer, RetentionQuery, SlotTable, Unanswered};
use candor_store::Epoch;

use crate::user_restore::archived::Archived;
pub use comparing::find_undone;
pub use restored_pages::RestoredPages;
pub use under_way::settle_work_under_way;

/// What the orders have made of an account.
pub struct AccountState {
    profile: Box<Profile>,
    is_held: bool,
    marks: OrderMarks,
}

pub fn ask(pages: &mut Offline, account: &Address, query: Query) -> Result<Answer, Unanswered> {
    let request = Request {
        account: account.clone(),
        incarnation: None,
        operation: Operation::Query(query.clone()),
        watch: None,
    };
    Ok(pages.query(&request, &query)?.answer)
}

async fn snapshot(
    history: &History,
    database: DatabaseId,
    at: UnixMs,
) -> Result<Snapshot, ArchiveError> {
    let cluster = history.description();
    let identity = StorageSecret(cluster.storage_secret).identity_in(cluster.cluster_id, database);
    history.snapshot(database, identity, at).await
}

fn unless_damaged<T>(read: Result<T, ArchiveError>) -> Result<Option<T>, ArchiveError> {
    match read {
        Err(error) if error.is_outage() => Err(error),
        read => Ok(read.ok()),
    }
}

fn unexpected() -> Unanswered {
    Unanswered::Broken("the answer does not fit the query".into())
}

/// The next few. None means the end.
pub fn addresses(pages: &mut Offline, after: Option<&Address>) -> Result<Vec<Address>, Unanswered> {
    match ask(
        pages,
        &Address::anyone(),
        Query::Accounts {
            after: after.cloned(),
        },
    )? {
        Answer::Accounts(addresses) => Ok(addresses),
        _ => Err(unexpected()),
    }
}

fn slots(pages: &mut Offline) -> Result<Option<SlotTable>, Unanswered> {
    match ask(pages, &Address::anyone(), Query::Slots)? {
        Answer::Slots(report) => Ok(report.table),
        _ => Err(unexpected()),
    }
}

fn alias_at(pages: &mut Offline, address: &Address) -> Result<Option<Alias>, Unanswered> {
    match ask(pages, address, Query::Profile(None)) {
        Ok(Answer::Alias(alias)) => Ok(Some(alias)),
        Ok(_) | Err(Unanswered::Refused(Refusal::NoSuchAccount)) => Ok(None),
        Err(other) => Err(other),
    }
}

impl AccountState {
    /// `None` if the address has no account.
    pub fn read(pages: &mut Offline, address: &Address) -> Result<Option<Self>, Unanswered> {
        let profile = match ask(pages, address, Query::Profile(None)) {
            Ok(Answer::Profile(profile)) => profile,
            Ok(_) | Err(Unanswered::Refused(Refusal::NoSuchAccount)) => return Ok(None),
            Err(other) => return Err(other),
        };
        let hold = ask(pages, address, Query::Retention(RetentionQuery::HeldSince))?;
        let is_held = matches!(hold, Answer::Retention(RetentionAnswer::HeldSince(Some(_))));
        let marks = pages.order_marks(address)?;
        Ok(Some(Self {
            profile,
            is_held,
            marks,
        }))
    }

    fn is_same_account(&self, other: &Self) -> bool {
        self.profile.incarnation.account_id() == other.profile.incarnation.account_id()
    }

    /// `None` for an address without an account.
    fn owner(state: Option<&Self>) -> Option<AccountId> {
        state.map(|it| it.marks.owner)
    }

    /// An account that `user restore` has made again has forgotten that order, and has no active script.
    fn lacks_script_off_of(&self, later: &Self) -> bool {
        match self.is_same_account(later) {
            true => self.marks.scripts_off != later.marks.scripts_off,
            false => {
                self.profile.access.has_active_script
                    && self.profile.account.password_hash == later.profile.account.password_hash
            }
        }
    }

    pub fn created_in(&self) -> Epoch {
        self.profile.incarnation.created_in()
    }

    pub fn orders_between(then: Option<&Self>, now: Option<&Self>) -> Vec<Safeguard> {
        if then.is_some() && Self::owner(then) != Self::owner(now) {
            return [vec![Safeguard::Deletion], Self::orders_between(None, now)].concat();
        }
        let has_begun =
            |state: fn(&Self) -> bool| now.is_some_and(state) && !then.is_some_and(state);
        let mut orders = Vec::new();
        orders.extend(
            has_begun(|it| it.profile.access.is_suspended).then_some(Safeguard::Suspension),
        );
        orders.extend(has_begun(|it| it.is_held).then_some(Safeguard::LegalHold));
        let is_switched_off = then
            .zip(now)
            .is_some_and(|it| it.0.lacks_script_off_of(it.1));
        orders.extend(is_switched_off.then_some(Safeguard::ScriptOff));
        let (Some(then), Some(now)) = (then.map(|it| &it.profile), now.map(|it| &it.profile))
        else {
            return orders;
        };
        if now.account.password_hash != then.account.password_hash
            && !now.incarnation.has_same_sessions(&then.incarnation)
        {
            orders.push(Safeguard::NewPassword);
        }
        let is_renamed = now.naming.name != then.naming.name;
        let former = then.naming.name.as_ref().filter(|_| is_renamed);
        orders.extend(former.map(|it| Safeguard::GivenUpName(it.to_string())));
        let kept = &now.access.app_passwords;
        let revoked = then
            .access
            .app_passwords
            .iter()
            .filter(|it| !kept.contains(it));
        orders.extend(revoked.map(|it| Safeguard::RevokedAppPassword(it.name.clone())));
        orders
    }
}

/// The archive's latest state of one database's accounts, wherever they have moved.
pub struct Latest<'a> {
    history: &'a History,
    database: DatabaseId,
    at: UnixMs,
    /// Each account is looked for where it was before any growth.
    begins_at_first_homes: bool,
    opened: BTreeMap<DatabaseId, Archived>,
}

impl<'a> Latest<'a> {
    pub fn new(history: &'a History, database: DatabaseId) -> Self {
        Self::as_of(history, database, UnixMs::LATEST)
    }

    pub fn as_of(history: &'a History, database: DatabaseId, at: UnixMs) -> Self {
        Self {
            history,
            database,
            at,
            begins_at_first_homes: false,
            opened: BTreeMap::new(),
        }
    }

    async fn if_readable(mut self) -> Result<Option<Self>, ArchiveError> {
        let opened = self.read(self.database, |_| Ok(())).await;
        Ok(unless_damaged(opened)?.map(|()| self))
    }

    pub async fn are_confirmed(&mut self) -> Result<bool, ArchiveError> {
        let job =
            |pages: &mut Offline| match ask(pages, &Address::anyone(), Query::AccountsConfirmed) {
                Err(Unanswered::Refused(Refusal::AccountsInDoubt)) => Ok(false),
                answer => answer.map(|_| true),
            };
        self.read(self.database, job).await
    }

    /// Those of the database, and of all that have had slots from it.
    pub async fn addresses(&mut self) -> Result<Vec<Address>, ArchiveError> {
        let (mut all, mut unread, mut read) = (Vec::new(), vec![self.database], BTreeSet::new());
        while let Some(database) = unread.pop() {
            if read.insert(database) {
                all.extend(self.addresses_in(database).await?);
                let runs = self
                    .read(database, slots)
                    .await?
                    .into_iter()
                    .flat_map(|it| it.runs);
                unread.extend(runs.filter_map(|it| Some(it.1.handover?.owner)));
            }
        }
        Ok(all)
    }

    async fn addresses_in(&mut self, database: DatabaseId) -> Result<Vec<Address>, ArchiveError> {
        let mut all = Vec::new();
        loop {
            let next = self.read(database, |it| addresses(it, all.last())).await?;
            if next.is_empty() {
                return Ok(all);
            }
            all.extend(next);
        }
    }

    pub async fn state_of(
        &mut self,
        address: &Address,
    ) -> Result<Option<AccountState>, ArchiveError> {
        let home = self.home_of(address).await?;
        self.read(home, |it| AccountState::read(it, address)).await
    }

    /// The address may be any database's.
    async fn state_anywhere(
        &mut self,
        address: &Address,
    ) -> Result<Option<AccountState>, ArchiveError> {
        let home = self.home_of_any(address).await?;
        self.read(home, |it| AccountState::read(it, address)).await
    }

    async fn alias_anywhere(&mut self, address: &Address) -> Result<Option<Alias>, ArchiveError> {
        let home = self.home_of_any(address).await?;
        self.read(home, |it| alias_at(it, address)).await
    }

    /// The address must be one that the database has had.
    async fn home_of(&mut self, address: &Address) -> Result<DatabaseId, ArchiveError> {
        let start = match self.begins_at_first_homes {
            true => self.first_home(address),
            false => self.database,
        };
        self.follow_handovers(address, start).await
    }

    async fn home_of_any(&mut self, address: &Address) -> Result<DatabaseId, ArchiveError> {
        let knows_slot = !self.begins_at_first_homes
            && (self.read(self.database, slots).await?)
                .is_some_and(|it| it.find(address.slot()).1.handover.is_some());
        let start = match knows_slot {
            true => self.database,
            false => self.first_home(address),
        };
        self.follow_handovers(address, start).await
    }

    fn first_home(&self, address: &Address) -> DatabaseId {
        Layout::first_home(address.slot().0, self.history.description().databases)
    }

    async fn follow_handovers(
        &mut self,
        address: &Address,
        mut database: DatabaseId,
    ) -> Result<DatabaseId, ArchiveError> {
        let mut number = None;
        loop {
            let table = self.read(database, slots).await?;
            let state = table.map(|it| it.find(address.slot()).1);
            match state.and_then(|it| it.handover) {
                _ if state.is_none_or(|it| it.is_own()) => return Ok(database),
                Some(it) if Some(it.number) > number => {
                    (database, number) = (it.owner, Some(it.number))
                }
                _ => return Err(ArchiveError::Stalled(format!("{address} was being moved"))),
            }
        }
    }

    async fn read<T>(
        &mut self,
        database: DatabaseId,
        job: impl Fn(&mut Offline) -> Result<T, Unanswered>,
    ) -> Result<T, ArchiveError> {
        let archived = match self.opened.entry(database) {
            Entry::Occupied(it) => it.into_mut(),
            Entry::Vacant(place) => {
                let snapshot = snapshot(self.history, database, self.at);
                place.insert(Archived::new(snapshot.await?))
            }
        };
        archived
            .try_read(job)
            .await?
            .map_err(|it| ArchiveError::Stalled(it.to_string()))
    }
}
