//! Suspends or holds the accounts that lack an order which nobody has repeated.

use candor_cluster::{Safeguard, SafeguardNote, Safeguards};
use candor_login::{Meaning, NamedAccount};
use candor_mail::{AccessEdit, Account, Address, Answer, Change, Operation, Query, Refusal};
use candor_mail::{RetentionAnswer, RetentionChange, RetentionQuery};
use candor_protocol::MailService;
use futures_util::future::join_all;

use super::stories::{Case, Stories};
use super::{ACCOUNTS_AT_ONCE, describe};
use crate::names::request_for;
use crate::users::LOCKED_HASH;
use crate::{Admin, ApiError};

impl Admin {
    /// The account at that first address, if a forcing or a restore has undone its deletion.
    pub(crate) async fn undeleted_account(
        &self,
        address: &Address,
    ) -> Result<Option<NamedAccount>, Refusal> {
        let Some(case) = self.case_in_doubt(address).await? else {
            return Ok(None);
        };
        Ok(case
            .was_deleted()
            .then_some(case.meaning)
            .and_then(Meaning::into_account))
    }

    pub(super) async fn is_held(&self, account: &Address) -> Result<bool, Refusal> {
        let query = Operation::Query(Query::Retention(RetentionQuery::HeldSince));
        Ok(matches!(
            self.service.ask(account, query).await?,
            Answer::Retention(RetentionAnswer::HeldSince(Some(_)))
        ))
    }

    async fn case_in_doubt(&self, address: &Address) -> Result<Option<Case>, Refusal> {
        // This call also finds the address's present database.
        self.meaning(address).await?;
        let database = self.host().calls().database_of(address);
        match self.host().node().has_gone_back(database) {
            true => Stories::new(self).case(address.clone()).await.map(Some),
            false => Ok(None),
        }
    }

    /// A deleted account keeps its passwords for `user restore`. So one that lacks an order is suspended first.
    /// The orders for the address's next holder stay on the list.
    pub(crate) async fn settle_undone_orders_before_deletion(
        &self,
        address: &Address,
    ) -> Result<(), ApiError> {
        let Some(case) = self.case_in_doubt(address).await? else {
            return Ok(());
        };
        let mut notes = case.story.orders.clone();
        notes
            .retain(|it| it.safeguard != Safeguard::Deletion && case.story.binds(it, case.present));
        let Meaning::FirstAddress(account) = &case.meaning else {
            return Ok(());
        };
        if case.was_deleted() {
            // It had no hold by then. A note of either change would replace that of the next holder's order.
            let release = Change::Retention(RetentionChange::ReleaseHold);
            let suspend = (!notes.is_empty()).then_some(Change::EditAccess(AccessEdit::Suspend));
            for change in [release].into_iter().chain(suspend) {
                (self
                    .host()
                    .accounts()
                    .call_unnoted(request_for(account, change)))
                .await?;
            }
        } else {
            let stories = Stories::new(self);
            for note in &notes {
                make_up_for(&stories, address, note).await?;
            }
        }
        if notes.is_empty() {
            return Ok(());
        }
        let settled = Safeguards {
            inherited: notes.clone(),
            notes,
            ..Safeguards::default()
        };
        let database = self.host().calls().database_of(address);
        Ok((self
            .coordinator
            .change_safeguards(database, |it| it.remove(&settled)))
        .await?)
    }
}

/// What a forcing has taken, of an order and its account.
pub(super) enum Lack {
    /// The order no longer matters, or was for another holder of the address.
    Nothing,
    Order(Box<NamedAccount>),
    OrderAndAccount,
    /// The address now leads to this account, which lacks the order, and may be another person's.
    OrderOfAlias(Address),
}

pub(super) async fn find_lack(
    admin: &Admin,
    case: &Case,
    note: &SafeguardNote,
) -> Result<Lack, ApiError> {
    if matches!(
        note.safeguard,
        Safeguard::Unknown | Safeguard::Withdrawal(_)
    ) || note.safeguard.is_of_rename()
        || !case.story.binds(note, case.present)
    {
        return Ok(Lack::Nothing);
    }
    // No password opens an alias.
    let binds_alias = matches!(note.safeguard, Safeguard::Suspension | Safeguard::LegalHold);
    Ok(match &case.meaning {
        Meaning::FirstAddress(account) if revokes_nothing(note, account) => Lack::Nothing,
        Meaning::FirstAddress(account) if has_no_name_back(case, note, account) => Lack::Nothing,
        Meaning::FirstAddress(account) => Lack::Order(Box::new(account.clone())),
        _ if case.story.has_later_deletion(note) || note.is_for_name() => Lack::Nothing,
        Meaning::Unused => Lack::OrderAndAccount,
        Meaning::Alias(_, account) if binds_alias => match has_order(admin, account, note).await? {
            true => Lack::Nothing,
            false => Lack::OrderOfAlias(account.name().clone()),
        },
        Meaning::Orphan { alias, .. } if binds_alias => Lack::OrderOfAlias(alias.account.clone()),
        _ => Lack::Nothing,
    })
}

/// A refused revocation is noted too, since it may be a repeat. A locked account only stands in
/// for one that is lost, and tells nothing of its app passwords.
fn revokes_nothing(note: &SafeguardNote, account: &NamedAccount) -> bool {
    let Safeguard::RevokedAppPassword(name) = &note.safeguard else {
        return false;
    };
    let mut passwords = account.profile.access.app_passwords.iter();
    account.profile.account.password_hash != LOCKED_HASH && passwords.all(|it| it.name != *name)
}

/// Of a name that was given up: the account has another, or had taken that one again, or was added since.
fn has_no_name_back(case: &Case, note: &SafeguardNote, account: &NamedAccount) -> bool {
    let Safeguard::GivenUpName(name) = &note.safeguard else {
        return false;
    };
    let takes_it_again = |it: &SafeguardNote| {
        it.commit > note.commit && it.safeguard == Safeguard::NewName(name.clone())
    };
    account.name().as_str() != name
        || case.present.is_some_and(|it| it.is_new)
        || case.story.orders.iter().any(takes_it_again)
}

/// For a suspension or a hold.
async fn has_order(
    admin: &Admin,
    account: &NamedAccount,
    note: &SafeguardNote,
) -> Result<bool, Refusal> {
    if note.safeguard == Safeguard::Suspension {
        return Ok(account.profile.access.is_suspended);
    }
    admin.is_held(&account.first_address).await
}

/// Otherwise a first login or an import would make the account later, without its order.
async fn add_locked_account(admin: &Admin, address: Address) -> Result<(), ApiError> {
    let account = Account {
        password_hash: LOCKED_HASH.into(),
        quota_bytes: None,
    };
    let create = Change::CreateAccounts(vec![(address.clone(), account)]);
    let service = admin.service.beyond_limits();
    service.ask(&address, Operation::Change(create)).await?;
    Ok(())
}

/// Accounts share commits. The orders of one account go one by one, since each ends its sessions.
pub(super) async fn make_up_for_all(stories: &Stories<'_>, cases: &[Case]) -> Result<(), ApiError> {
    let mut oldest_first = Vec::from_iter(cases.iter().filter(|it| !it.story.orders.is_empty()));
    oldest_first.sort_by_key(|case| case.story.orders[0].commit);
    for some in oldest_first.chunks(ACCOUNTS_AT_ONCE) {
        let mut running = Vec::new();
        for case in some {
            running.push(async move {
                for note in &case.story.orders {
                    make_up_for(stories, &case.address, note).await?;
                }
                Ok(())
            });
        }
        (join_all(running).await.into_iter()).collect::<Result<(), ApiError>>()?;
    }
    Ok(())
}

/// A suspension stands in for every order that locked somebody out, since it destroys nothing.
async fn make_up_for(
    stories: &Stories<'_>,
    address: &Address,
    note: &SafeguardNote,
) -> Result<(), ApiError> {
    let admin = stories.admin;
    let mut lack = find_lack(admin, &stories.case(address.clone()).await?, note).await?;
    if let Lack::OrderAndAccount = lack {
        add_locked_account(admin, address.clone()).await?;
        lack = find_lack(admin, &stories.case(address.clone()).await?, note).await?;
    }
    let account = match lack {
        Lack::Nothing => return Ok(()),
        Lack::Order(account) => account,
        Lack::OrderAndAccount => return Err(Refusal::Unavailable.into()),
        Lack::OrderOfAlias(account) => {
            return Err(ApiError::UndoneOrderOfAlias {
                order: describe(&note.safeguard),
                alias: address.clone(),
                account,
            });
        }
    };
    let change = match note.safeguard {
        Safeguard::LegalHold => Change::Retention(RetentionChange::PlaceHold),
        _ => Change::EditAccess(AccessEdit::Suspend),
    };
    admin
        .host()
        .accounts()
        .call(request_for(&account, change))
        .await?;
    tracing::warn!(account = note.account, order = ?note.safeguard, "made up for an order that was undone");
    Ok(())
}
