//! Compares what was undone at each address with what the address has now.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use candor_cluster::{Holder, PresentAccount, Safeguard, Safeguards, Story};
use candor_disk::DatabaseId;
use candor_login::{Meaning, NamedAccount};
use candor_mail::{AccountId, Address, Alias, Answer, Operation, Query, Refusal};
use candor_protocol::MailService;
use candor_store::Epoch;
use futures_util::future::try_join_all;
use parking_lot::Mutex;

use super::ACCOUNTS_AT_ONCE;
use crate::{Admin, ApiError};

/// Reads each database's list once.
pub(super) struct Stories<'a> {
    pub admin: &'a Admin,
    /// The addresses that the operator wants to stay as they are.
    pub kept: BTreeSet<Address>,
    read: Mutex<BTreeMap<DatabaseId, Arc<Undone>>>,
}

/// It is empty once the database's accounts are confirmed.
#[derive(Default)]
pub(super) struct Undone {
    pub notes: Safeguards,
    by_address: BTreeMap<String, Story>,
    timeline: Epoch,
}

/// One address.
pub(super) struct Case {
    pub address: Address,
    pub story: Story,
    pub meaning: Meaning,
    /// If `meaning` is a first address.
    pub present: Option<PresentAccount>,
}

/// Where an address ought to lead, given what has become of the accounts.
pub(super) enum Wanted {
    /// Nothing is known against what it has.
    AsItIs,
    Nowhere,
    NewAccount,
    AliasOf(Box<NamedAccount>),
    /// Of the account that is still to be added at this address.
    AliasOfLost(Address),
    /// Of an account at this address, of which nothing tells whether it is the one that is there now.
    AliasOfUnknown(Address),
}

impl<'a> Stories<'a> {
    pub fn new(admin: &'a Admin) -> Self {
        Self::keeping(admin, BTreeSet::new())
    }

    pub fn keeping(admin: &'a Admin, kept: BTreeSet<Address>) -> Self {
        let read = Mutex::default();
        Self { admin, kept, read }
    }

    pub async fn of(&self, database: DatabaseId) -> Result<Arc<Undone>, Refusal> {
        if let Some(known) = self.read.lock().get(&database) {
            return Ok(known.clone());
        }
        let (host, mut undone) = (self.admin.host(), Undone::default());
        if host.calls().are_accounts_in_doubt(database).await? {
            undone.notes = host.order_notes().all_undone_safeguards(database).await?;
            undone.by_address = undone.notes.stories();
            undone.timeline = host.calls().timeline_of(database).await?;
        }
        let undone = Arc::new(undone);
        self.read.lock().insert(database, undone.clone());
        Ok(undone)
    }

    pub async fn case(&self, address: Address) -> Result<Case, Refusal> {
        // This call also finds the address's present database.
        let meaning = self.admin.meaning(&address).await?;
        let undone = (self.of(self.admin.host().calls().database_of(&address))).await?;
        let present = match &meaning {
            Meaning::FirstAddress(account) => Some(PresentAccount {
                id: account.profile.incarnation.account_id().to_bits(),
                is_new: account.profile.incarnation.created_in() == undone.timeline
                    && account.profile.incarnation.is_in_first_timeline(),
            }),
            _ => None,
        };
        let mut story = (undone.by_address.get(address.as_str()).cloned()).unwrap_or_default();
        if self.kept.contains(&address) {
            story.keep_present_holder();
        }
        Ok(Case {
            address,
            story,
            meaning,
            present,
        })
    }

    /// The addresses at which something was undone, but for those that a growth has taken elsewhere.
    pub async fn cases(&self, database: DatabaseId) -> Result<Vec<Case>, ApiError> {
        let undone = self.of(database).await?;
        let addresses = undone.by_address.keys().filter_map(|it| it.parse().ok());
        let (addresses, mut cases) = (Vec::<Address>::from_iter(addresses), Vec::new());
        for some in addresses.chunks(ACCOUNTS_AT_ONCE) {
            cases.extend(try_join_all(some.iter().map(|it| self.case(it.clone()))).await?);
        }
        cases.retain(|it| self.admin.host().calls().database_of(&it.address) == database);
        Ok(cases)
    }

    pub async fn wanted(&self, case: &Case) -> Result<Wanted, ApiError> {
        if case.story.is_settled() || case.present.is_some_and(|it| it.is_new) {
            return Ok(Wanted::AsItIs);
        }
        Ok(match case.story.last_holder() {
            Some(Holder::Nobody) => Wanted::Nowhere,
            Some(holder) if case.present.is_some_and(|it| holder.is_account(it.id)) => {
                Wanted::AsItIs
            }
            Some(Holder::Account(_) | Holder::Revived(..)) => Wanted::NewAccount,
            Some(Holder::AliasOf(account, id)) => self.alias_to(account.parse()?, *id).await?,
            // Below level 7 only a rename leaves a note.
            None => match (case.story.orders.iter()).find_map(|it| match &it.safeguard {
                Safeguard::TakenBy(account) => Some(account),
                _ => None,
            }) {
                Some(account) if !case.leads_to(account) => {
                    Wanted::AliasOfUnknown(account.parse()?)
                }
                _ => Wanted::AsItIs,
            },
        })
    }

    /// For an alias that led to the account with that first address and id.
    pub async fn alias_to(&self, account: Address, id: u64) -> Result<Wanted, Refusal> {
        let query = Operation::Query(Query::Profile(Some(AccountId::from_bits(id))));
        let answer = self.admin.service.ask(&account, query).await;
        let target = self.case(account.clone()).await?;
        let is_added_anew = target.present.is_some_and(|it| it.is_new);
        Ok(match answer {
            Ok(Answer::Profile(_)) if target.was_deleted() => Wanted::Nowhere,
            Ok(Answer::Profile(profile)) => Wanted::AliasOf(Box::new(NamedAccount {
                first_address: account,
                profile,
            })),
            Ok(_) | Err(Refusal::NoSuchAccount | Refusal::AccountsInDoubt) => {
                match target.story.last_holder() {
                    Some(last) if last.is_account(id) => match target.meaning {
                        Meaning::FirstAddress(added) if is_added_anew => {
                            Wanted::AliasOf(Box::new(added))
                        }
                        _ => Wanted::AliasOfLost(account),
                    },
                    Some(_) => Wanted::Nowhere,
                    None => Wanted::AliasOfUnknown(account),
                }
            }
            Err(refusal) => return Err(refusal),
        })
    }
}

impl Case {
    /// Whether the account that is there had been deleted, for certain.
    pub fn was_deleted(&self) -> bool {
        self.present.is_some_and(|it| self.story.was_deleted(it))
    }

    fn leads_to(&self, first_address: &str) -> bool {
        matches!(&self.meaning, Meaning::Alias(alias, _) if alias.account.as_str() == first_address)
    }

    /// The account that gets the address's mail, although the address had passed to somebody else or to nobody.
    /// A deleted account whose address stayed free is not among those, since it is only suspended.
    pub fn wrong_recipient(&self, wanted: &Wanted) -> Option<&NamedAccount> {
        match (&self.meaning, wanted) {
            (_, Wanted::AsItIs) | (Meaning::FirstAddress(_), Wanted::Nowhere) => None,
            (Meaning::FirstAddress(account), _) => Some(account),
            (Meaning::Alias(_, account), Wanted::AliasOf(right))
                if account.first_address == right.first_address =>
            {
                None
            }
            // Nothing is known against the account that is there.
            (Meaning::Alias(alias, _), Wanted::AliasOfUnknown(first))
                if alias.account == *first =>
            {
                None
            }
            // The alias itself has not changed. Its account's deletion is listed.
            (Meaning::Alias(alias, _), _)
                if self.story.last_holder()
                    == Some(&Holder::AliasOf(
                        alias.account.to_string(),
                        alias.id.to_bits(),
                    )) =>
            {
                None
            }
            (Meaning::Alias(_, account), _) => Some(account),
            (Meaning::Unused | Meaning::Orphan { .. }, _) => None,
        }
    }

    /// An alias whose account is missing from a database in doubt is replaced only once it has been deleted.
    pub fn orphan_in_the_way(&self, wanted: &Wanted) -> Option<&Alias> {
        let Meaning::Orphan { alias, is_in_doubt } = &self.meaning else {
            return None;
        };
        let is_in_the_way = match wanted {
            Wanted::NewAccount => true,
            Wanted::AliasOf(account) => account.first_address != alias.account,
            Wanted::AliasOfLost(account) => *account != alias.account,
            Wanted::AsItIs | Wanted::Nowhere | Wanted::AliasOfUnknown(_) => false,
        };
        (*is_in_doubt && is_in_the_way).then_some(alias)
    }

    pub fn leads_nowhere(&self) -> bool {
        matches!(self.meaning, Meaning::Unused | Meaning::Orphan { .. })
    }

    /// The name that the account at this address was given last, if it lacks that. An account that is still
    /// to be added lacks it too. One whose deletion came later needs none.
    pub fn lacking_name(&self) -> Option<Address> {
        let name = self
            .story
            .orders
            .iter()
            .find_map(|it| match &it.safeguard {
                Safeguard::NewName(name) if !self.story.has_later_deletion(it) => name.parse().ok(),
                _ => None,
            })?;
        match &self.meaning {
            Meaning::FirstAddress(account) if *account.name() == name && !self.was_deleted() => {
                None
            }
            _ => Some(name),
        }
    }
}
