//! Finding in the archive the account that had a name at some time.

use candor_archive::{ArchiveError, UnixMs};
use candor_host::Host;
use candor_mail::{Address, Answer, Query, Refusal};

use super::archived::Archived;
use super::reader::Reader;
use crate::OperationError;

/// With its first address. If no account had the name then, it is the one that has it `today`.
pub(super) async fn find(
    host: &Host,
    name: &Address,
    today: &Address,
    at: UnixMs,
) -> Result<(Address, Archived), OperationError> {
    let mut archived = open(host, name, at).await?;
    let (mut tried, mut found) = (name.clone(), profile(&mut archived, name).await?);
    match &found {
        Some(Answer::Profile(_)) => return Ok((tried, archived)),
        Some(Answer::Alias(alias)) => {
            tried = alias.account.clone();
            archived = open(host, &tried, at).await?;
            found = profile(&mut archived, &tried).await?;
        }
        _ => {}
    }
    let had_name =
        matches!(found, Some(Answer::Profile(it)) if it.naming.name.as_ref() == Some(name));
    match had_name || tried == *today {
        true => Ok((tried, archived)),
        false => Ok((today.clone(), open(host, today, at).await?)),
    }
}

async fn profile(
    archived: &mut Archived,
    address: &Address,
) -> Result<Option<Answer>, OperationError> {
    match Reader::Then(archived, address)
        .ask(Query::Profile(None))
        .await
    {
        Err(OperationError::Refused(Refusal::NoSuchAccount | Refusal::AccountsInDoubt)) => Ok(None),
        found => found.map(Some),
    }
}

/// The database that had this address then.
async fn open(host: &Host, user: &Address, at: UnixMs) -> Result<Archived, OperationError> {
    let history = host
        .archiving()
        .archive()
        .ok_or(OperationError::NoArchive)?
        .0;
    let database = crate::growth::archived::database_at(host, history, user, at).await?;
    // The last seconds are not there yet. An older time needs no flush, so its failure can be borne.
    let flushed = crate::uploads::flush_one(host, database).await;
    let snapshot = match history
        .snapshot(database, host.node().identity(database), at)
        .await
    {
        Err(error @ ArchiveError::NoRestorePoint { .. }) => {
            return Err(OperationError::Archive(format!(
                "{error}. Only this cluster's own history was read. If `candor restore` made the \
                 cluster, earlier times are in the history that it came from: see docs/operating/archive.md"
            )));
        }
        snapshot => snapshot?,
    };
    // Another node may have done the flush, into a folder of which this one has a stale copy.
    if !snapshot.has_later_changes()
        && !history
            .reaches(database, host.node().identity(database), flushed?)
            .await?
    {
        let why = "the archive that this node sees lacks the last uploads, so nothing was changed. \
                   Is the folder the same on every node?";
        return Err(OperationError::Archive(why.to_owned()));
    }
    let mut archived = Archived::new(snapshot);
    archived.cold = Some(host.cold().clone());
    let source = (history, database, host.node().identity(database));
    (archived.find_start_of_long_change(user, at, source)).await?;
    Ok(archived)
}
