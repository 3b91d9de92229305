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
use super::restored_level::RestoredPages;

/// Whether the archive has every order that its cluster has confirmed by now.
pub async fn has_every_order(history: &History) -> Result<bool, ArchiveError> {
    let now = UnixMs::now();
    let is_recent = |until: UnixMs| Duration::from_millis(now.0.abs_diff(until.0)) < ARCHIVE_WAIT;
    if !history.all_complete_until().await?.is_some_and(is_recent) {
        return Ok(false);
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

/// Prints them too.
pub async fn find_undone(
    mut restored: RestoredPages<'_>,
    mut latest: Latest<'_>,
) -> Result<Safeguards, ArchiveError> {
    let mut accounts = Vec::new();
    loop {
        match restored.read(|it| addresses(it, accounts.last())) {
            None => return Ok(Safeguards::unknown()),
            Some(next) if next.is_empty() => break,
            Some(next) => accounts.extend(next),
        }
    }
    let notes = match compare(&mut restored, &mut latest, &accounts).await {
        Ok(notes) => {
            for account in BTreeSet::from_iter(notes.iter().map(|it| &it.account)) {
                say(format_args!(
                    "  {account} lacks a later password, revocation, suspension, deletion or hold"
                ));
            }
            notes
        }
        Err(error) if error.is_outage() => return Err(error),
        Err(error) => {
            say(format_args!(
                "  its logins wait, since later passwords and suspensions cannot be read: {error}"
            ));
            let doubt =
                |it: &Address| SafeguardNote::undone_by_restore(it.to_string(), Safeguard::Unknown);
            accounts.iter().map(doubt).collect()
        }
    };
    Ok(Safeguards {
        notes,
        ..Safeguards::default()
    })
}

async fn compare(
    restored: &mut RestoredPages<'_>,
    latest: &mut Latest<'_>,
    accounts: &[Address],
) -> Result<Vec<SafeguardNote>, ArchiveError> {
    let (later, mut notes) = (latest.addresses().await?, Vec::new());
    for address in BTreeSet::from_iter(accounts.iter().chain(&later)) {
        let now = latest.state_of(address).await?;
        let orders = match restored.read(|it| AccountState::read(it, address)) {
            Some(then) => AccountState::orders_between(then.as_ref(), now.as_ref()),
            None => vec![Safeguard::Unknown],
        };
        notes.extend(
            orders
                .into_iter()
                .map(|it| SafeguardNote::undone_by_restore(address.to_string(), it)),
        );
    }
    Ok(notes)
}
