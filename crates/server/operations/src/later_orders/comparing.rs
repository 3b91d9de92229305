//! The new passwords, suspensions and other such orders that a restore undoes: journal/safeguards.md.

use std::collections::BTreeSet;

use candor_archive::{ArchiveError, UnixMs};
use candor_cluster::{EVERY_ACCOUNT, Layout, Safeguard, SafeguardNote, Safeguards};
use candor_disk::DatabaseId;
use candor_host::{RestoredCopy, UndoneOrders};
use candor_login::EXTERNAL;
use candor_mail::Address;

use super::holders::Use;
use super::other_logs::{self, OtherLog, Parting};
use super::{
    AccountState, Latest, RestoredPages, addresses, alias_at, slots, snapshot, unless_damaged,
};
use super::{earlier_restore, withdrawals};

#[derive(Default)]
struct Found {
    for_accounts: BTreeSet<(Address, Safeguard)>,
    for_names: BTreeSet<(Address, Safeguard)>,
    withdrawals: BTreeSet<Safeguard>,
}

pub async fn find_undone(copy: RestoredCopy<'_>) -> Result<UndoneOrders, ArchiveError> {
    let mut restored = RestoredPages::new(copy.disk, copy.config);
    let (mut undone, mut orders) = (UndoneOrders::default(), Found::default());
    for other in other_logs::find(&copy).await? {
        let Some(accounts) = all_addresses(&mut restored) else {
            undone.orders = Safeguards::unknown();
            undone
                .report
                .push("it may lack any later order, since its accounts cannot be listed".into());
            break;
        };
        let database = copy.config.database;
        match compare(&mut restored, &accounts, database, &other, &mut orders).await {
            Ok(()) => {}
            Err(error) if error.is_outage() => return Err(error),
            Err(error) => {
                undone.report.push(format!(
                    "it may lack later passwords and suspensions, which cannot be read: {error}"
                ));
                orders
                    .for_accounts
                    .extend(accounts.into_iter().map(|it| (it, Safeguard::Unknown)));
            }
        }
    }
    let named = orders
        .for_accounts
        .iter()
        .chain(&orders.for_names)
        .filter(|it| !matches!(it.1, Safeguard::LeadsTo(_) | Safeguard::NewName(_)))
        .map(|it| (&it.0, it.1 == Safeguard::Unknown));
    let may_all_lack_some = !undone.report.is_empty();
    for (account, is_unknown) in BTreeSet::from_iter(named) {
        let lack = match is_unknown {
            true if may_all_lack_some => continue,
            true => {
                "may lack a later password, revocation or deletion. Repeat any before you confirm"
            }
            false => {
                "lacks a later password, revocation, suspension, deletion, hold or `script off`"
            }
        };
        undone.report.push(format!("{account} {lack}"));
    }
    let note = |(account, order): (Address, _)| {
        SafeguardNote::undone_by_restore(account.to_string(), order)
    };
    let for_name = |it: (Address, _)| SafeguardNote {
        name: Some(it.0.to_string()),
        ..note(it)
    };
    let for_names = orders.for_names.into_iter().map(for_name);
    let withdrawals = orders.withdrawals.into_iter();
    undone.orders.notes = withdrawals
        .map(|it| SafeguardNote::undone_by_restore(EVERY_ACCOUNT.into(), it))
        .chain(orders.for_accounts.into_iter().map(note))
        .chain(for_names)
        .collect();
    let lacks = |order| format!("it lacks the later withdrawal {order}");
    undone.report.extend(undone.orders.withdrawals().map(lacks));
    earlier_restore::add_unconfirmed(&mut restored, copy.history, &mut undone).await?;
    Ok(undone)
}

fn all_addresses(restored: &mut RestoredPages<'_>) -> Option<Vec<Address>> {
    let mut accounts = Vec::new();
    loop {
        match restored.read(|it| addresses(it, accounts.last()))? {
            next if next.is_empty() => return Some(accounts),
            next => accounts.extend(next),
        }
    }
}

async fn compare(
    restored: &mut RestoredPages<'_>,
    accounts: &[Address],
    database: DatabaseId,
    other: &OtherLog,
    undone: &mut Found,
) -> Result<(), ArchiveError> {
    let (mut latest, mut later) = (Latest::new(&other.history, database), Vec::new());
    match other.parting {
        Parting::BeforeGrowth => latest.begins_at_first_homes = true,
        _ => later = latest.addresses().await?,
    }
    // The others are those of databases that are restored beside this one.
    if let Some(Some(table)) = restored.read(slots) {
        later.retain(|it| {
            let state = table.find(it.slot()).1;
            state.is_own() || state.held.is_some()
        });
    } else {
        let first_count = other.history.description().databases;
        later.retain(|it| Layout::first_home(it.slot().0, first_count) == database);
    }
    let mut earlier = Earlier::open(other, database).await?;
    for address in BTreeSet::from_iter(accounts.iter().chain(&later)) {
        let now = latest.state_of(address).await?;
        let Some(then) = restored.read(|it| AccountState::read(it, address)) else {
            undone
                .for_accounts
                .insert((address.clone(), Safeguard::Unknown));
            continue;
        };
        let (then, now) = (then.as_ref(), now.as_ref());
        if let Some(used) = restored.read(|it| Use::read(it, address))
            && !address.is_of_spelling_note()
        {
            let changes = used.changes_to(&latest.use_of(address).await?, address, now);
            if !changes.is_empty() && earlier.was_so_at_parting(address, &used).await? {
                (undone.for_accounts).extend(changes.into_iter().map(|it| (address.clone(), it)));
            }
        }
        if then.is_none() && now.is_none() {
            let orders = orders_for_name(restored, &mut latest, address).await;
            // Damage in another database must not hide the orders of this one's accounts.
            let orders = unless_damaged(orders)?.unwrap_or(vec![Safeguard::Unknown]);
            undone
                .for_names
                .extend(orders.into_iter().map(|it| (address.clone(), it)));
            continue;
        }
        if let Some(states) = then.zip(now) {
            let found = withdrawals::undone(restored, &mut latest, address, states).await;
            match unless_damaged(found)? {
                Some(found) => undone.withdrawals.extend(found),
                None => _ = (undone.for_accounts).insert((address.clone(), Safeguard::Unknown)),
            }
        }
        let made_in = then.map(AccountState::created_in);
        let was_never_there =
            now.is_none() && other.parted_before.is_some_and(|it| made_in >= Some(it));
        if !was_never_there && !AccountState::orders_between(then, now).is_empty() {
            let orders = judge(
                earlier.state_of(address).await?,
                then,
                now,
                other.is_given_up,
            );
            for order in orders {
                let is_harmless = is_harmless_rename(&mut latest, address, then, &order).await;
                if unless_damaged(is_harmless)? != Some(true) {
                    undone.for_accounts.insert((address.clone(), order));
                }
            }
        }
    }
    Ok(())
}

/// The suspension and hold of an account that has been renamed to `name` since. They bind one that is added under it.
async fn orders_for_name(
    restored: &mut RestoredPages<'_>,
    latest: &mut Latest<'_>,
    name: &Address,
) -> Result<Vec<Safeguard>, ArchiveError> {
    let alias = latest
        .alias_anywhere(name)
        .await?
        .filter(|it| it.claimed_at.is_some());
    let Some(alias) = alias.filter(|_| restored.read(|it| alias_at(it, name)).flatten().is_none())
    else {
        return Ok(Vec::new());
    };
    let holder = latest.state_anywhere(&alias.account).await?;
    let holder = holder.filter(|it| it.profile.naming.name.as_ref() == Some(name));
    Ok(AccountState::orders_between(None, holder.as_ref()))
}

/// LDAP and tokens go by the name, so its next holder would get into the account that has it again.
async fn is_harmless_rename(
    latest: &mut Latest<'_>,
    address: &Address,
    then: Option<&AccountState>,
    order: &Safeguard,
) -> Result<bool, ArchiveError> {
    let (Safeguard::GivenUpName(_), Some(then)) = (order, then) else {
        return Ok(false);
    };
    let name = then.profile.naming.name.as_ref().unwrap_or(address);
    Ok(match latest.alias_anywhere(name).await? {
        Some(alias) => alias.account == *address,
        None => {
            then.profile.account.password_hash != EXTERNAL
                && latest.state_anywhere(name).await?.is_none()
        }
    })
}

/// The other log's accounts, or one of them, as far back as the archive tells.
enum Earlier<T> {
    AsRestored,
    AtParting(Option<T>),
    /// The parting is no longer in the archive, so this is the oldest state after it.
    AfterParting(Option<T>),
}

impl<'a> Earlier<Latest<'a>> {
    async fn open(other: &'a OtherLog, database: DatabaseId) -> Result<Self, ArchiveError> {
        match &other.parting {
            Parting::AsRestored => return Ok(Self::AsRestored),
            Parting::NoAccounts => return Ok(Self::AtParting(None)),
            Parting::BeforeGrowth => return Ok(Self::AfterParting(None)),
            Parting::At(history) => {
                if let Some(state) = Latest::new(history, database).if_readable().await? {
                    return Ok(Self::AtParting(Some(state)));
                }
            }
            Parting::Unknown => {}
        }
        let oldest = match snapshot(&other.history, database, UnixMs(0)).await {
            Err(error) if error.is_outage() => return Err(error),
            Err(ArchiveError::NoRestorePoint {
                earliest: Some(at), ..
            }) => {
                Latest::as_of(&other.history, database, at)
                    .if_readable()
                    .await?
            }
            _ => None,
        };
        Ok(Self::AfterParting(oldest))
    }

    /// Then it is the other log that has changed the address.
    async fn was_so_at_parting(
        &mut self,
        address: &Address,
        used: &Use,
    ) -> Result<bool, ArchiveError> {
        Ok(match self {
            Self::AsRestored => true,
            Self::AtParting(None) => *used == Use::Unused,
            Self::AfterParting(None) => false,
            Self::AtParting(Some(all)) | Self::AfterParting(Some(all)) => {
                unless_damaged(all.use_of(address).await)?.as_ref() == Some(used)
            }
        })
    }

    async fn state_of(&mut self, address: &Address) -> Result<Earlier<AccountState>, ArchiveError> {
        Ok(match self {
            Self::AsRestored => Earlier::AsRestored,
            Self::AtParting(None) => Earlier::AtParting(None),
            Self::AfterParting(None) => Earlier::AfterParting(None),
            Self::AtParting(Some(all)) => unless_damaged(all.state_of(address).await)?
                .map_or(Earlier::AfterParting(None), Earlier::AtParting),
            Self::AfterParting(Some(all)) => {
                Earlier::AfterParting(unless_damaged(all.state_of(address).await)?.flatten())
            }
        })
    }
}

/// Which differences between the restored account (`then`) and the other log's (`now`) are undone orders.
///
/// | the difference | verdict |
/// |---|---|
/// | The restored log has made or replaced the account | None |
/// | Both logs have replaced the password | Undone: the other may have had this one too |
/// | The restored log lifted a suspension or hold | Undone: the other may have ordered it anew |
/// | The other log made it | Undone |
/// | A suspension or hold, and the parting is not known | Undone |
/// | Any other, and the parting is not known | Unknown |
/// | The password of an account that was added again after a forcing | Unknown |
/// | The restored log made it | None |
fn judge(
    earlier: Earlier<AccountState>,
    then: Option<&AccountState>,
    now: Option<&AccountState>,
    is_given_up: bool,
) -> Vec<Safeguard> {
    let differences = AccountState::orders_between(then, now);
    let (before, is_parting) = match &earlier {
        Earlier::AsRestored => return differences,
        Earlier::AtParting(it) => (it.as_ref(), true),
        Earlier::AfterParting(it) => (it.as_ref(), false),
    };
    let theirs = AccountState::orders_between(before, now);
    let ours = AccountState::orders_between(before, then);
    let hash = |it: &AccountState| it.profile.account.password_hash.clone();
    let is_added_again = is_given_up && before.is_none() && now.is_some();
    let verdict = |order| match order {
        Safeguard::NewPassword if is_parting && ours.contains(&order) => {
            theirs.contains(&order).then_some(order)
        }
        Safeguard::Deletion if AccountState::owner(before) != AccountState::owner(then) => {
            let may_lack_password = is_added_again && then.map(hash) != now.map(hash);
            (!is_parting || may_lack_password).then_some(Safeguard::Unknown)
        }
        _ if theirs.contains(&order) => Some(order),
        Safeguard::Suspension | Safeguard::LegalHold => Some(order),
        _ if !is_parting => Some(Safeguard::Unknown),
        _ => None,
    };
    differences.into_iter().filter_map(verdict).collect()
}
