//! What `candor restore` does about the databases that a cluster was given after it was made.

use std::collections::BTreeSet;

use anyhow::bail;
use candor_admin_api::growth::archived::slot_table;
use candor_archive::{ArchiveError, History, UnixMs};
use candor_cluster::{AddedDatabase, FirstRacks, Layout, Membership};
use candor_disk::DatabaseId;
use candor_mail::SlotRange;

use super::archive::archived_identity;

const SAMPLED_DATABASES: u32 = 3;

pub struct RestoredGrowth {
    /// For each data folder, which is how the new cluster learns of them.
    pub members: Membership,
    /// They had no account at that time that is not in another database too.
    pub empty: BTreeSet<DatabaseId>,
}

/// Adds the databases to `layout`. The running cluster settles which of them has each slot.
pub async fn plan(
    history: &History,
    layout: &Layout,
    at: UnixMs,
    accepts_loss: bool,
) -> anyhow::Result<RestoredGrowth> {
    let mut count = history.database_count().await?;
    let (mut empty, mut needed) = (BTreeSet::new(), BTreeSet::new());
    let mut database = DatabaseId(0);
    let has_grown = count > layout.databases || has_tables(history, layout, at).await;
    while has_grown && database.0 < count {
        let identity = archived_identity(history, database);
        let table = match history.snapshot(database, identity, at).await {
            Err(ArchiveError::NoRestorePoint { .. }) if database.0 >= layout.databases => {
                empty.insert(database);
                Ok(None)
            }
            // Restoring that database tells what is wrong.
            Err(_) if accepts_loss => Ok(None),
            snapshot => slot_table(snapshot?).await,
        };
        let table = table.or_else(|error| accepts_loss.then_some(None).ok_or(error))?;
        for (_, state) in table.iter().flat_map(|it| it.within(SlotRange::ALL)) {
            if let Some(owner) = state.handover.map(|it| it.owner) {
                count = count.max(owner.0 + 1);
                needed.extend((!state.is_kept()).then_some(owner));
            }
        }
        database.0 += 1;
    }
    if let Some(database) = empty.intersection(&needed).next().filter(|_| !accepts_loss) {
        bail!(
            "accounts had moved to database {database}, and the archive has nothing of it for that \
             time. Nothing was restored. Try another --at, or --accept-data-loss"
        );
    }
    let as_if_made_so = Layout {
        databases: count,
        racks: FirstRacks::new(layout.racks.numbers().to_vec()),
        ..layout.clone()
    };
    as_if_made_so.validate()?;
    let added = (layout.databases..count).map(|id| AddedDatabase {
        copies: (as_if_made_so.copies(DatabaseId(id)).try_into()).expect("there are three"),
        is_restored: true,
    });
    let members = Membership {
        added_databases: added.collect(),
        ..Membership::default()
    };
    layout.added.learn(&members.added_databases);
    Ok(RestoredGrowth { members, empty })
}

/// The archive may lack every added database. But each of the first ones got a table before the growth.
async fn has_tables(history: &History, layout: &Layout, at: UnixMs) -> bool {
    for database in (0..layout.databases.min(SAMPLED_DATABASES)).map(DatabaseId) {
        let identity = archived_identity(history, database);
        // Restoring one that cannot be read tells what is wrong.
        if let Ok(snapshot) = history.snapshot(database, identity, at).await
            && let Ok(table) = slot_table(snapshot).await
        {
            return table.is_some();
        }
    }
    false
}
