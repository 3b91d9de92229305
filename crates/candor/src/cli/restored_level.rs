//! The format level of a restored database, at which its cluster has to start.

use std::collections::BTreeSet;

use anyhow::ensure;
use candor_archive::{History, UnixMs};
use candor_cluster::Build;
use candor_disk::{DatabaseId, Disk};
use candor_mail::{Address, Answer, Query};
use candor_operations::growth::archived::slot_table;
use candor_operations::later_orders::{RestoredPages, ask};
use candor_store::Config;
use futures_util::{StreamExt, stream};

use super::archive::archived_identity;

const DATABASES_AT_ONCE: usize = 8;

/// If damage hides it, this build's is the safe one: no older build will then open the result.
pub fn find(copy: &dyn Disk, config: Config) -> anyhow::Result<u64> {
    let level = match RestoredPages::new(copy, config)
        .read(|it| ask(it, &Address::anyone(), Query::Level))
    {
        Some(Answer::Level(level)) => level,
        _ => Build::this().level,
    };
    require_readable(config.database, level)
}

/// The highest of all databases but the `empty` ones. One that damage hides counts as in [`find`].
pub async fn find_in_archive(
    history: &History,
    at: UnixMs,
    empty: &BTreeSet<DatabaseId>,
) -> anyhow::Result<u64> {
    let read = async |database| {
        let snapshot = history.snapshot(database, archived_identity(history, database), at);
        match async { slot_table(snapshot.await?).await }.await {
            Ok((_, level)) => require_readable(database, level),
            Err(error) if error.is_outage() => Err(error.into()),
            Err(_) => Ok(Build::this().level),
        }
    };
    let all = (0..history.database_count().await?).map(DatabaseId);
    let mut levels = stream::iter(all.filter(|it| !empty.contains(it)))
        .map(read)
        .buffered(DATABASES_AT_ONCE);
    let mut highest = 0;
    while highest < Build::this().level
        && let Some(level) = levels.next().await
    {
        highest = highest.max(level?);
    }
    Ok(highest)
}

fn require_readable(database: DatabaseId, level: u64) -> anyhow::Result<u64> {
    let build = Build::this().level;
    ensure!(
        level <= build,
        "database {database} was at format level {level} by then, and this build reads up to level \
         {build}. Nothing was restored. Use the newer release, or --at a time before `candor upgrade finish`"
    );
    Ok(level)
}
