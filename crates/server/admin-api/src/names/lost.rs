//! Puts back the login names whose records a forcing or a restore has undone.
//!
//! Only the account's own database still knows of such a name. So every directory is read, once for each
//! new timeline, before an address of a database in doubt is given away.

use std::collections::{BTreeMap, BTreeSet};

use candor_cluster::ValidityMarks;
use candor_disk::DatabaseId;
use candor_login::Meaning;
use candor_mail::{Address, AddressUse, Refusal};
use candor_operations::growth::listing::first_slots_after;
use candor_store::Epoch;
use futures_util::TryFutureExt;
use futures_util::future::try_join_all;
use tokio::sync::Mutex;
use tokio::time::timeout;

use super::NameError;
use super::spellings::PAGE_TIMEOUT;
use crate::{Admin, ApiError};

const DATABASES_AT_ONCE: usize = 64;

#[derive(Default)]
pub struct LostNames(Mutex<Search>);

/// A request that is given up leaves it for the next to go on with.
#[derive(Default)]
struct Search {
    /// Those of all databases, when it began.
    timelines: BTreeMap<DatabaseId, Epoch>,
    /// The databases whose first slots are still to be read, each with the last address that has been.
    unread: BTreeMap<DatabaseId, Option<Address>>,
    /// Each with its account's first address. In the end only those without an alias are left.
    names: BTreeSet<(Address, Address)>,
    aliases: BTreeSet<(Address, Address)>,
    /// By first address: the alias that a rename claimed last, with the account's version then.
    last_claims: BTreeMap<Address, (u32, Address)>,
}

impl Admin {
    pub(super) async fn note_first_rename(&self) -> Result<(), ApiError> {
        let marks = ValidityMarks {
            has_had_renames: true,
            ..ValidityMarks::default()
        };
        Ok(candor_operations::validity_marks::note_marks(&self.overseer, marks).await?)
    }

    /// Before the address gets an account or an alias.
    pub(crate) async fn put_name_back(&self, address: &Address) -> Result<(), ApiError> {
        if !self.host().node().validity_marks().has_had_renames {
            return Ok(());
        }
        // This call also finds the address's present database.
        match self.meaning(address).await?.into_account() {
            Some(_) => Ok(()),
            None => {
                self.put_names_back(self.host().calls().database_of(address))
                    .await
            }
        }
    }

    pub(crate) async fn put_names_back(&self, database: DatabaseId) -> Result<(), ApiError> {
        let host = self.host();
        if !host.node().validity_marks().has_had_renames
            || !host.calls().are_accounts_in_doubt(database).await?
        {
            return Ok(());
        }
        let lost = self.names_without_alias(database).await;
        for (name, first_address) in lost? {
            if let Meaning::FirstAddress(account) = self.meaning(&first_address).await?
                && *account.name() == name
                && self.meaning(&name).await?.into_account().is_none()
                && host.calls().database_of(&name) == database
            {
                let version = account.profile.naming.version;
                self.write_alias(&name, &account, Some(version)).await?;
                tracing::warn!(account = %first_address, %name, "put back a login name that was undone");
            }
        }
        Ok(())
    }

    /// After [`Self::put_names_back`]. An account of this database may have gone back to a name that has
    /// been freed since. It gets its last name again, if that one's record is left.
    pub(crate) async fn repeat_undone_renames(&self, database: DatabaseId) -> Result<(), ApiError> {
        let claims = self.lost_names.0.lock().await.last_claims.clone();
        for (first_address, (version, last_name)) in claims {
            let Meaning::FirstAddress(account) = self.meaning(&first_address).await? else {
                continue;
            };
            let leads_here = async |name| {
                let owner = self.meaning(name).await?.into_account();
                Ok::<_, Refusal>(owner.is_some_and(|it| it.first_address == first_address))
            };
            if self.host().calls().database_of(&first_address) == database
                && version >= account.profile.naming.version
                && !leads_here(account.name()).await?
                && leads_here(&last_name).await?
            {
                self.rename(&account, &last_name).await?;
                tracing::warn!(account = %first_address, name = %last_name, "repeated a rename that was undone");
            }
        }
        Ok(())
    }

    /// After [`Self::repeat_undone_renames`]. If no record of a rename is left, only the operator knows the name.
    pub(crate) async fn require_names(&self, database: DatabaseId) -> Result<(), ApiError> {
        if !self.host().node().validity_marks().has_had_renames {
            return Ok(());
        }
        let (lost, mut nameless) = (self.names_without_alias(database).await, Vec::new());
        for (name, first_address) in lost? {
            if let Meaning::FirstAddress(account) = self.meaning(&first_address).await?
                && *account.name() == name
                && [&first_address, &name]
                    .map(|it| self.host().calls().database_of(it))
                    .contains(&database)
            {
                // The name's own database may be in doubt too.
                self.put_name_back(&name).await?;
                let owner = self.meaning(&name).await?.into_account();
                // One that had been deleted needs no name. It is about to be suspended.
                if owner.is_none_or(|it| it.first_address != first_address)
                    && self.undeleted_account(&first_address).await?.is_none()
                {
                    nameless.push((first_address, name));
                }
            }
        }
        match nameless.is_empty() {
            true => Ok(()),
            false => Err(NameError::Nameless(nameless).into()),
        }
    }

    async fn names_without_alias(
        &self,
        database: DatabaseId,
    ) -> Result<BTreeSet<(Address, Address)>, ApiError> {
        let (host, mut search) = (self.host(), self.lost_names.0.lock().await);
        if search.timelines.get(&database) != Some(&host.calls().timeline_of(database).await?) {
            let mut fresh = Search::default();
            let all = Vec::from_iter(host.layout().database_ids());
            for some in all.chunks(DATABASES_AT_ONCE) {
                let read = |&id| in_time(database, id, host.calls().timeline_of(id));
                let timelines = try_join_all(Vec::from_iter(some.iter().map(read))).await?;
                fresh.timelines.extend(some.iter().copied().zip(timelines));
            }
            fresh.unread.extend(all.into_iter().map(|id| (id, None)));
            *search = fresh;
        }
        while !search.unread.is_empty() {
            let some = Vec::from_iter(search.unread.iter().take(DATABASES_AT_ONCE));
            let reads = some.into_iter().map(|(&id, after)| {
                let read = first_slots_after(host, id, after.clone());
                in_time(database, id, read).map_ok(move |it| (id, it))
            });
            for (id, entries) in try_join_all(Vec::from_iter(reads)).await? {
                search.take(id, entries);
            }
        }
        Ok(search.names.clone())
    }
}

/// For a call to the database `asked`.
async fn in_time<T>(
    database: DatabaseId,
    asked: DatabaseId,
    call: impl Future<Output = Result<T, Refusal>>,
) -> Result<T, NameError> {
    let (answer, unread) = (timeout(PAGE_TIMEOUT, call).await, asked);
    (answer.ok().and_then(Result::ok)).ok_or(NameError::NamesInDoubt { database, unread })
}

impl Search {
    fn take(&mut self, database: DatabaseId, entries: Vec<(Address, AddressUse)>) {
        match entries.last() {
            Some(last) => self.unread.insert(database, Some(last.0.clone())),
            None => self.unread.remove(&database),
        };
        for (address, entry) in entries {
            match entry {
                AddressUse::Account { name } => self.names.extend(name.map(|it| (it, address))),
                AddressUse::Alias(alias) => {
                    let Some(version) = alias.claimed_at else {
                        continue;
                    };
                    let claim = (version, address.clone());
                    if self.last_claims.get(&alias.account) < Some(&claim) {
                        self.last_claims.insert(alias.account.clone(), claim);
                    }
                    self.aliases.insert((address, alias.account));
                }
            }
        }
        if self.unread.is_empty() {
            let aliases = std::mem::take(&mut self.aliases);
            self.names.retain(|it| !aliases.contains(it));
            let accounts = BTreeSet::from_iter(self.names.iter().map(|it| &it.1));
            self.last_claims.retain(|it, _| accounts.contains(it));
        }
    }
}
