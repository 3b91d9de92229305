//! Where slots were at an earlier time, by the archive.

use candor_archive::{ArchiveError, History, Snapshot, UnixMs};
use candor_disk::DatabaseId;
use candor_host::Host;
use candor_mail::{Address, Answer, Offline, Operation, Query, Request, SlotTable};

use crate::OperationError;
use crate::uploads::flush_one;
use crate::user_restore::archived::Archived;
use crate::user_restore::reader::unexpected;

/// With the database's format level.
pub async fn slot_table(snapshot: Snapshot) -> Result<(Option<SlotTable>, u64), ArchiveError> {
    let mut archived = Archived::new(snapshot);
    let ask = |query: Query| {
        let request = Request {
            account: Address::anyone(),
            incarnation: None,
            operation: Operation::Query(query.clone()),
            watch: None,
        };
        move |pages: &mut Offline| Ok(pages.query(&request, &query)?.answer)
    };
    let slots = archived.try_read(ask(Query::Slots)).await?;
    let problem = match (slots, archived.try_read(ask(Query::Level)).await?) {
        (Ok(Answer::Slots(report)), Ok(Answer::Level(level))) => return Ok((report.table, level)),
        (Err(error), _) | (_, Err(error)) => error,
        _ => unexpected(),
    };
    Err(ArchiveError::Stalled(problem.to_string()))
}

/// The database that had the account then. It follows the handovers from the slot's first one.
pub(crate) async fn database_at(
    host: &Host,
    history: &History,
    account: &Address,
    at: UnixMs,
) -> Result<DatabaseId, OperationError> {
    let (slot, layout) = (account.slot(), host.layout());
    let (mut database, mut number, mut keeper) = (layout.database_of(slot.0), None, None);
    while layout.added.count() > 0 {
        // An older time needs no flush, and the caller finds out if this one did.
        _ = flush_one(host, database).await;
        let table = match history
            .snapshot(database, host.node().identity(database), at)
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
