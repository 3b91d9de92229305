//! The new passwords, suspensions and other such orders that a restore undoes: journal/safeguards.md.

use std::collections::BTreeSet;
use std::time::Duration;

use candor_admin_api::growth::archived::slot_table;
use candor_admin_api::lasting_orders::ARCHIVE_WAIT;
use candor_admin_api::later_orders::{AccountState, Latest, addresses};
use candor_archive::{ArchiveError, History, UnixMs};
use candor_cluster::{Safeguard, SafeguardNote, Safeguards};
use candor_disk::DatabaseId;
use candor_host::SAFEGUARDS_LEVEL;
use candor_mail::Address;
use candor_process::say;

use super::archive::archived_identity;
use super::other_logs::{Kind, OtherLog, given_up};
use super::restored_level::RestoredPages;

/// Whether the archive has every order that its cluster has confirmed by now.
pub async fn has_every_order(history: &History) -> Result<bool, ArchiveError> {
    let now = UnixMs::now();
    let is_recent = |until: UnixMs| Duration::from_millis(now.0.abs_diff(until.0)) < ARCHIVE_WAIT;
    if !history.all_complete_until().await?.is_some_and(is_recent) {
        return Ok(false);
    }
    for database in (0..history.database_count().await?).map(DatabaseId) {
        if !given_up(history, database, UnixMs::LATEST)
            .await?
            .is_empty()
        {
            return Ok(false);
        }
    }
    let identity = archived_identity(history, DatabaseId(0));
    let read = async {
        slot_table(
            history
                .snapshot(DatabaseId(0), identity, UnixMs::LATEST)
                .await?,
        )
        .await
    };
    Ok(read.await.is_ok_and(|(_, level)| level >= SAFEGUARDS_LEVEL))
}

/// Prints and adds to `undone` what `other` has and `restored` lacks.
pub async fn find_undone(
    mut restored: RestoredPages<'_>,
    other: &OtherLog,
    undone: &mut Safeguards,
) -> Result<(), ArchiveError> {
    let mut accounts = Vec::new();
    loop {
        match restored.read(|it| addresses(it, accounts.last())) {
            None => {
                undone.dropped = Safeguards::unknown().dropped;
                return Ok(());
            }
            Some(next) if next.is_empty() => break,
            Some(next) => accounts.extend(next),
        }
    }
    match compare(&mut restored, other, &accounts).await {
        Ok(notes) => {
            let named = notes
                .iter()
                .map(|it| (&it.account, it.safeguard == Safeguard::Unknown));
            for (account, is_unknown) in BTreeSet::from_iter(named) {
                let lack = match is_unknown {
                    true => {
                        "may lack a password, revocation or deletion that a forcing undid. Repeat any before you confirm"
                    }
                    false => "lacks a later password, revocation, suspension, deletion or hold",
                };
                say(format_args!("  {account} {lack}"));
            }
            undone.notes.extend(notes);
        }
        Err(error) if error.is_outage() => return Err(error),
        Err(error) => {
            say(format_args!(
                "  its logins wait, since later passwords and suspensions cannot be read: {error}"
            ));
            let doubt =
                |it: &Address| SafeguardNote::undone_by_restore(it.to_string(), Safeguard::Unknown);
            undone.notes.extend(accounts.iter().map(doubt));
        }
    }
    Ok(())
}

/// The cluster keeps only the last notes. So this puts the holds last, and names the orders that do not fit.
pub fn rank(notes: &mut [SafeguardNote]) {
    notes.sort_by_key(|it| {
        (
            it.safeguard != Safeguard::Unknown,
            it.safeguard == Safeguard::LegalHold,
        )
    });
    let excess = &notes[..notes
        .len()
        .saturating_sub(Safeguards::MAX_UNDONE_BY_RESTORE)];
    let known = excess
        .iter()
        .filter(|it| it.safeguard != Safeguard::Unknown);
    for account in BTreeSet::from_iter(known.map(|it| &it.account)) {
        say(format_args!(
            "  TOO MANY ORDERS: repeat that for {account} yourself, before you confirm"
        ));
    }
}

async fn compare(
    restored: &mut RestoredPages<'_>,
    other: &OtherLog,
    accounts: &[Address],
) -> Result<Vec<SafeguardNote>, ArchiveError> {
    let mut latest = Latest::new(&other.history, other.database);
    let mut earlier = match other.kind {
        Kind::PartedEarlier(since) => Some(Latest::as_of(&other.history, other.database, since)),
        _ => None,
    };
    let (later, mut notes) = (latest.addresses().await?, Vec::new());
    for address in BTreeSet::from_iter(accounts.iter().chain(&later)) {
        let note = |it| SafeguardNote::undone_by_restore(address.to_string(), it);
        let now = latest.state_of(address).await?;
        let Some(then) = restored.read(|it| AccountState::read(it, address)) else {
            notes.push(note(Safeguard::Unknown));
            continue;
        };
        let mut orders = AccountState::orders_between(then.as_ref(), now.as_ref());
        if let Some(earlier) = earlier.as_mut().filter(|_| !orders.is_empty()) {
            let before = earlier.state_of(address).await?;
            let given = AccountState::orders_between(before.as_ref(), now.as_ref());
            orders.retain(|it| given.contains(it));
        }
        if let Kind::GivenUpFor(timeline) = other.kind {
            if now.is_none() && then.is_some_and(|it| it.created_in() >= timeline) {
                continue;
            }
            // Of two passwords, either may be the later one.
            for order in &mut orders {
                if !matches!(order, Safeguard::Suspension | Safeguard::LegalHold) {
                    *order = Safeguard::Unknown;
                }
            }
        }
        notes.extend(orders.into_iter().map(note));
    }
    Ok(notes)
}
