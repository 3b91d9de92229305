//! The operator's word that a database's accounts are right, and that its scripts are.

use std::collections::BTreeSet;

use axum::Json;
use axum::body::Bytes;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use candor_cluster::Safeguards;
use candor_disk::DatabaseId;
use candor_login::Meaning;
use candor_mail::{Address, Change, OPERATORS_WORD_LEVEL, Operation, Word};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use super::making_up::make_up_for_all;
use super::stories::{Case, Stories, Wanted};
use crate::error::parse_body;
use crate::names::NameError;
use crate::{Admin, ApiError, Shared};

/// The confirmations of a name's database and of its account's may both write that name.
static GIVING_NAMES: Mutex<()> = Mutex::const_new(());

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Confirmation {
    /// These addresses are to stay as they are, although they had changed hands or their account its name.
    #[serde(default)]
    pub keep: BTreeSet<Address>,
}

/// The answer with 202: mail and logins go on, but mail for unknown addresses still waits.
#[derive(Serialize, Deserialize)]
pub struct PartlyConfirmed {
    /// They are offline or have lost a page of accounts, and may have addresses that this database must know.
    pub unread: BTreeSet<DatabaseId>,
}

pub(crate) async fn confirm(
    State(admin): Shared,
    Path(id): Path<u32>,
    body: Bytes,
) -> Result<Response, ApiError> {
    let (host, database) = (admin.host(), admin.database(id)?);
    // The command of release 0.5.0 sends `null`.
    let Confirmation { keep } = parse_body::<Option<_>>(&body)?.unwrap_or_default();
    if !host.calls().are_accounts_in_doubt(database).await? {
        return Ok(StatusCode::NO_CONTENT.into_response());
    }
    let mut unread = BTreeSet::new();
    match admin.put_names_back(database).await {
        Err(ApiError::Name(NameError::NamesInDoubt { unread: other, .. })) => {
            unread.insert(other);
        }
        result => result?,
    }
    let renames = Stories::new(&admin).cases(database).await?;
    repeat_saved_renames(&admin, &renames, &keep).await?;
    if unread.is_empty() {
        admin.repeat_undone_renames(database).await?;
        admin.require_names(database).await?;
    }
    let stories = Stories::keeping(&admin, keep);
    let cases = stories.cases(database).await?;
    settle_addresses(&stories, &cases).await?;
    unread.extend(admin.put_spelling_notes_back(database).await?);
    if !unread.is_empty() && host.node().level() < OPERATORS_WORD_LEVEL {
        let unread = unread.first().copied().unwrap_or(database);
        return Err(NameError::NamesInDoubt { database, unread }.into());
    }
    host.order_notes().open_timeline(database).await?;
    make_up_for_all(&stories, &cases).await?;
    let undone = &stories.of(database).await?.notes;
    for order in BTreeSet::from_iter(undone.withdrawals()) {
        admin.repeat_withdrawal(database, order).await?;
    }
    let present = host.calls().present_commit(database).await?;
    let forget = |noted: &mut Safeguards| noted.confirm(undone, (present.epoch, present.position));
    (admin.coordinator.change_safeguards(database, forget)).await?;
    let say = |change| (host.calls()).ask_database(database, Operation::Change(change));
    if !unread.is_empty() {
        say(Change::OperatorsWord(Word::Open)).await?;
        tracing::warn!(%database, ?unread, "its unknown addresses stay in doubt until those databases can be read");
        return Ok((StatusCode::ACCEPTED, Json(PartlyConfirmed { unread })).into_response());
    }
    say(Change::ConfirmAccounts).await?;
    Ok(StatusCode::NO_CONTENT.into_response())
}

/// It deletes nothing. So if the name has gone back to another owner, the operator must choose.
async fn repeat_saved_renames(
    admin: &Admin,
    cases: &[Case],
    keep: &BTreeSet<Address>,
) -> Result<(), ApiError> {
    for case in cases.iter().filter(|it| !it.was_deleted()) {
        let (Meaning::FirstAddress(account), Some(name)) = (&case.meaning, case.lacking_name())
        else {
            continue;
        };
        if keep.contains(&case.address) || keep.contains(&name) {
            continue;
        }
        let _turn = GIVING_NAMES.lock().await;
        let owner = admin.meaning(&name).await?.into_account();
        if owner.is_some_and(|it| it.first_address != account.first_address) {
            let account = account.first_address.clone();
            return Err(NameError::Disputed { account, name }.into());
        }
        admin.rename(account, &name).await?;
        tracing::warn!(account = %account.first_address, %name, "repeated a rename that was undone");
    }
    Ok(())
}

/// Puts back the aliases that lead nowhere now. It refuses while an address leads to an earlier holder.
async fn settle_addresses(stories: &Stories<'_>, cases: &[Case]) -> Result<(), ApiError> {
    let (mut disputed, mut missing) = (Vec::new(), Vec::new());
    for case in cases
        .iter()
        .filter(|it| !stories.kept.contains(&it.address))
    {
        let wanted = stories.wanted(case).await?;
        let orphan = case.orphan_in_the_way(&wanted).cloned();
        if case.wrong_recipient(&wanted).is_some() {
            disputed.push(case.address.clone());
        } else if let (Wanted::AliasOf(account), true) = (wanted, case.leads_nowhere()) {
            missing.push((&case.address, orphan, account));
        }
    }
    if !disputed.is_empty() {
        return Err(NameError::ChangedHands(disputed).into());
    }
    for (alias, orphan, account) in missing {
        let (admin, _turn) = (stories.admin, GIVING_NAMES.lock().await);
        if let Some(orphan) = orphan
            && admin.meaning(alias).await?.alias() == Some(&orphan)
        {
            admin.remove_alias(alias, orphan).await?;
        }
        // An earlier alias or a rename may have changed its record.
        let account = admin.account_named(&account.first_address).await?;
        admin.point(alias, &account, None).await?;
        tracing::warn!(account = %account.first_address, %alias, "put back an alias that was undone");
    }
    Ok(())
}

pub(crate) async fn allow_scripts(
    State(admin): Shared,
    Path(id): Path<u32>,
) -> Result<StatusCode, ApiError> {
    let (host, database) = (admin.host(), admin.database(id)?);
    host.node().await_level().await?;
    // A lower level restrains none.
    if host.node().level() >= OPERATORS_WORD_LEVEL {
        let word = Operation::Change(Change::OperatorsWord(Word::AllowAllScripts));
        host.calls().ask_database(database, word).await?;
    }
    Ok(StatusCode::NO_CONTENT)
}
