//! The format level of a restored database, at which its cluster has to start.

use anyhow::ensure;
use candor_cluster::Build;
use candor_disk::Disk;
use candor_mail::{Address, Answer, Query};
use candor_operations::later_orders::{RestoredPages, ask};
use candor_store::Config;

/// If damage hides it, this build's is the safe one: no older build will then open the result.
pub fn find(copy: &dyn Disk, config: Config) -> anyhow::Result<u64> {
    let (build, database) = (Build::this().level, config.database);
    let level = match RestoredPages::new(copy, config)
        .read(|it| ask(it, &Address::anyone(), Query::Level))
    {
        Some(Answer::Level(level)) => level,
        _ => build,
    };
    ensure!(
        level <= build,
        "database {database} was at format level {level} by then, and this build reads up to level \
         {build}. Nothing was restored. Use the newer release, or --at a time before `candor upgrade finish`"
    );
    Ok(level)
}
