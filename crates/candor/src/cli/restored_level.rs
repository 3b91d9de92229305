//! The format level of a database in the archive, at which a restored cluster has to start.

use anyhow::ensure;
use candor_archive::{History, UnixMs};
use candor_cluster::Build;
use candor_disk::DatabaseId;
use candor_mail::{Answer, Offline, Operation, Query, Request, Unanswered};

use super::archive::archived_identity;

/// If damage hides it, this build's is the safe one: no older build will then open the result.
pub async fn find(history: &History, database: DatabaseId, at: UnixMs) -> anyhow::Result<u64> {
    let build = Build::this().level;
    let level = read(history, database, at).await.unwrap_or(build);
    ensure!(
        level <= build,
        "database {database} was at format level {level} by then, and this build reads up to level \
         {build}. Nothing was restored. Use the newer release, or --at a time before `candor upgrade finish`"
    );
    Ok(level)
}

async fn read(history: &History, database: DatabaseId, at: UnixMs) -> Option<u64> {
    let identity = archived_identity(history, database);
    let snapshot = history.snapshot(database, identity, at).await.ok()?;
    let mut pages = Offline::new(snapshot.timeline());
    let request = Request {
        account: "anyone@invalid".parse().ok()?,
        incarnation: None,
        operation: Operation::Query(Query::Level),
        watch: None,
    };
    loop {
        match pages.query(&request, &Query::Level).map(|it| it.answer) {
            Ok(Answer::Level(level)) => return Some(level),
            Err(Unanswered::Needs(wanted)) => pages.load(snapshot.read(&wanted).await.ok()?),
            _ => return None,
        }
    }
}
