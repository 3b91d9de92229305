//! Where slots were at an earlier time, by the archive.

use candor_archive::{ArchiveError, History, Snapshot, UnixMs};
use candor_disk::DatabaseId;
use candor_host::Host;
use candor_mail::{Address, Answer, Query, SlotTable};

use crate::ApiError;
use crate::archive::flush_one;
use crate::user_restore::archived::Archived;
use crate::user_restore::reader::{Reader, unexpected};

/// With the database's format level.
pub async fn slot_table(snapshot: Snapshot) -> Result<(Option<SlotTable>, u64), ApiError> {
    let (mut archived, anyone) = (Archived::new(snapshot), Address::anyone());
    let mut reader = Reader::Then(&mut archived, &anyone);
    match (
        reader.ask(Query::Slots).await?,
        reader.ask(Query::Level).await?,
    ) {
        (Answer::Slots(report), Answer::Level(level)) => Ok((report.table, level)),
        _ => Err(unexpected()),
    }
}

/// The database that had the account then. It follows the handovers from the slot's first one.
pub(crate) async fn database_at(
    host: &Host,
    history: &History,
    account: &Address,
    at: UnixMs,
) -> Result<DatabaseId, ApiError> {
    let (slot, layout) = (account.slot(), host.layout());
    let (mut database, mut number, mut keeper) = (layout.database_of(slot.0), None, None);
    while layout.added.count() > 0 {
        // An older time needs no flush, and the caller finds out if this one did.
        _ = flush_one(host, database).await;
        let table = match history
            .snapshot(database, host.identity(database), at)
            .await
        {
            Err(ArchiveError::NoRestorePoint { .. }) if keeper.is_some() => None,
            Err(ArchiveError::NoRestorePoint { .. }) => break,
            snapshot => slot_table(snapshot?).await?.0,
        };
        let state = table.map(|it| it.find(slot).1).unwrap_or_default();
        match state.handover {
            _ if state.is_own() => break,
            Some(it) if Some(it.number) > number && it.owner.0 < layout.database_count() => {
                keeper = state.is_kept().then_some(database);
                (database, number) = (it.owner, Some(it.number));
            }
            // It had been released, and not yet opened here.
            _ => return Ok(keeper.unwrap_or(database)),
        }
    }
    Ok(database)
}
