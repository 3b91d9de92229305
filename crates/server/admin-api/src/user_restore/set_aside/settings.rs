//! What a set-aside copy has of an account beside its mail.
//!
//! Nothing tells which side has changed a setting since they parted, so differences are only named.
//! A script cannot be set again from memory, so it comes back, but does not run.

use std::collections::BTreeSet;

use candor_login::Meaning;
use candor_mail::{Address, Answer, Change, Query, Refusal, ScriptEdit};

use super::AccountReport;
use crate::user_restore::fenced::Fenced;
use crate::user_restore::reader::{Reader, unexpected};
use crate::{Admin, ApiError};

pub(super) async fn differences(
    admin: &Admin,
    (then, now): (&mut Reader<'_>, &mut Reader<'_>),
    user: &Address,
) -> Result<Vec<String>, ApiError> {
    let (Answer::Profile(old), Meaning::FirstAddress(present)) = (
        then.ask(Query::Profile(None)).await?,
        admin.meaning(user).await?,
    ) else {
        return Err(unexpected());
    };
    let present = present.profile;
    let compared = [
        ("its name", old.naming.name == present.naming.name),
        (
            "its password",
            old.account.password_hash == present.account.password_hash,
        ),
        (
            "its app passwords",
            old.access.app_passwords == present.access.app_passwords,
        ),
        (
            "whether it is suspended",
            old.access.is_suspended == present.access.is_suspended,
        ),
        (
            "its quota",
            old.account.quota_bytes == present.account.quota_bytes,
        ),
        (
            "its namespace",
            then.ask(Query::Namespace).await? == now.ask(Query::Namespace).await?,
        ),
        (
            "its active Sieve script",
            active_script(then).await? == active_script(now).await?,
        ),
    ];
    Ok(compared
        .iter()
        .filter(|it| !it.1)
        .map(|it| it.0.to_owned())
        .collect())
}

/// For an address that is no account in the copy.
pub(super) async fn alias_difference(
    admin: &Admin,
    then: &mut Reader<'_>,
    address: &Address,
) -> Result<Option<String>, ApiError> {
    let old = match then.ask(Query::Profile(None)).await {
        Ok(Answer::Alias(alias)) => alias.account,
        Ok(_) | Err(ApiError::Refused(Refusal::NoSuchAccount)) => return Ok(None),
        Err(error) => return Err(error),
    };
    let is_same = (admin.meaning(address).await?.alias()).is_some_and(|it| it.account == old);
    Ok((!is_same).then(|| format!("it is an alias of {old}")))
}

async fn active_script(reader: &mut Reader<'_>) -> Result<Option<[u8; 32]>, ApiError> {
    match reader.scripts().await?.active {
        Some(name) => Ok(Some(blake3::hash(&reader.script(&name).await?).into())),
        None => Ok(None),
    }
}

/// Those whose text the account has under no name. Without a `service` it only reports them.
pub(super) async fn put_back_scripts(
    service: Option<&Fenced>,
    (then, now): (&mut Reader<'_>, &mut Reader<'_>),
    report: &mut AccountReport,
) -> Result<(), ApiError> {
    let (names, mut texts) = (now.scripts().await?.names, BTreeSet::<[u8; 32]>::new());
    for name in &names {
        texts.insert(blake3::hash(&now.script(name).await?).into());
    }
    for old_name in then.scripts().await?.names {
        let source = then.script(&old_name).await?;
        let digest = blake3::hash(&source);
        if !texts.insert(digest.into()) {
            continue;
        }
        let name = match names.contains(&old_name) {
            true => format!("put back {}", &digest.to_hex()[..8]),
            false => old_name.clone(),
        };
        let put = Change::EditScripts(ScriptEdit::Put {
            name: name.clone(),
            source,
        });
        if let Some(service) = service
            && !matches!(
                service.change(&report.address, put).await?,
                Answer::Script(Ok(_))
            )
        {
            (report.problem)
                .get_or_insert(format!("it has no room for the Sieve script {old_name:?}"));
            continue;
        }
        report.scripts.push(name);
    }
    Ok(())
}
