//! What a set-aside copy has of an account beside its mail.
//!
//! Nothing tells which side has changed a setting since they parted, so differences are only named.
//! A script cannot be set again from memory, so it comes back, but does not run.

use std::collections::BTreeSet;

use bytes::Bytes;
use candor_login::Meaning;
use candor_mail::{Address, Answer, Change, Query, Refusal, ScriptEdit, ScriptRefusal};
use candor_service::HostService;

use super::AccountReport;
use crate::OperationError;
use crate::user_restore::fenced::Fenced;
use crate::user_restore::reader::{Reader, unexpected};

pub(super) async fn differences(
    cluster: &HostService,
    (then, now): (&mut Reader<'_>, &mut Reader<'_>),
    user: &Address,
) -> Result<Vec<String>, OperationError> {
    let (Answer::Profile(old), Meaning::FirstAddress(present)) = (
        then.ask(Query::Profile(None)).await?,
        Meaning::of(cluster, user).await?,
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
    cluster: &HostService,
    then: &mut Reader<'_>,
    address: &Address,
) -> Result<Option<String>, OperationError> {
    let old = match then.ask(Query::Profile(None)).await {
        // Adding its account again saves a spelling note too.
        Ok(Answer::Alias(alias)) if !address.is_of_spelling_note() => alias.account,
        Ok(_) | Err(OperationError::Refused(Refusal::NoSuchAccount)) => return Ok(None),
        Err(error) => return Err(error),
    };
    let is_same =
        (Meaning::of(cluster, address).await?.alias()).is_some_and(|it| it.account == old);
    Ok((!is_same).then(|| format!("it is an alias of {old}")))
}

async fn active_script(reader: &mut Reader<'_>) -> Result<Option<[u8; 32]>, OperationError> {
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
) -> Result<(), OperationError> {
    let (names, mut texts) = (now.scripts().await?.names, BTreeSet::<[u8; 32]>::new());
    for name in &names {
        texts.insert(blake3::hash(&now.script(name).await?).into());
    }
    for old_name in then.scripts().await?.names {
        let source = then.script(&old_name).await?;
        let digest = blake3::hash(&source);
        let spare_name = format!("put back {}", &digest.to_hex()[..8]);
        if !texts.insert(digest.into()) {
            // An earlier run may have broken off between storing and renaming it.
            if let Some(service) = service.filter(|_| names.contains(&spare_name)) {
                give_old_name(service, &report.address, spare_name, &old_name).await?;
            }
            continue;
        }
        let name = match service {
            None if names.contains(&old_name) => Some(spare_name),
            None => Some(old_name.clone()),
            Some(service) => {
                add_script(service, &report.address, source, spare_name, &old_name).await?
            }
        };
        match name {
            Some(name) => report.scripts.push(name),
            None => {
                (report.problem)
                    .get_or_insert(format!("it has no room for the Sieve script {old_name:?}"));
            }
        }
    }
    Ok(())
}

/// Returns the name that the script has got, unless there is no room for it.
///
/// Storing a script replaces any of that name, and the user or another run may have taken
/// `old_name` since we looked. So it is stored under a name that follows from its text, and then
/// renamed, which replaces nothing.
async fn add_script(
    service: &Fenced,
    user: &Address,
    source: Bytes,
    spare_name: String,
    old_name: &str,
) -> Result<Option<String>, OperationError> {
    let name = spare_name.clone();
    let put = Change::EditScripts(ScriptEdit::Put { name, source });
    match service.change(user, put).await? {
        Answer::Script(Ok(_)) => give_old_name(service, user, spare_name, old_name)
            .await
            .map(Some),
        _ => Ok(None),
    }
}

/// Returns the name that the script has afterwards. It keeps the spare one if the old one is taken.
async fn give_old_name(
    service: &Fenced,
    user: &Address,
    spare_name: String,
    old_name: &str,
) -> Result<String, OperationError> {
    let (from, to) = (spare_name.clone(), old_name.to_owned());
    let rename = Change::EditScripts(ScriptEdit::Rename { from, to });
    Ok(match service.change(user, rename).await? {
        Answer::Script(Err(ScriptRefusal::Exists)) => spare_name,
        _ => old_name.to_owned(),
    })
}
