//! Has a database's uploader bring the archive up to date.

use std::time::{Duration, Instant};

use candor_disk::DatabaseId;
use candor_host::Host;
use candor_replica::NodeId;
use candor_store::Lsn;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

use crate::OperationError;
use crate::survey::Survey;

/// Long enough for a failover.
const UPLOADER_TIMEOUT: Duration = Duration::from_secs(15);
const POLL: Duration = Duration::from_millis(100);

/// Returns how far the archive now reaches.
pub async fn flush_one(host: &Host, database: DatabaseId) -> Result<Lsn, OperationError> {
    let asked_at = host.node().time_for_marks();
    let through = saved_through(host, database).await?;
    let flush = |node| {
        host.archiving()
            .flush_archive(node, database, through, asked_at)
    };
    ask_uploader(host, database, flush).await?;
    Ok(through)
}

/// All that was saved before the call lies before this.
pub async fn saved_through(host: &Host, database: DatabaseId) -> Result<Lsn, OperationError> {
    let deadline = Instant::now() + UPLOADER_TIMEOUT;
    loop {
        // A call that is answered proves that the active still is one, and has all that was saved.
        if host.calls().accounts(database, None).await.is_ok()
            && let Some((_, leader)) = Survey::of_database(host, database).await.leader(database)
        {
            let (epoch, position) = (leader.epoch, leader.applied);
            return Ok(Lsn { epoch, position });
        }
        if Instant::now() > deadline {
            return Err(OperationError::Offline(database));
        }
        tokio::time::sleep(POLL).await;
    }
}

/// Every copy is asked, and those that do not upload say so at once.
pub async fn ask_uploader<T, F: Future<Output = Option<Result<T, String>>>>(
    host: &Host,
    database: DatabaseId,
    ask: impl Fn(NodeId) -> F,
) -> Result<T, OperationError> {
    let mut waited = Duration::ZERO;
    while waited < UPLOADER_TIMEOUT {
        let copies = host.node().copies(database).into_iter();
        let mut answers: FuturesUnordered<_> = copies.map(&ask).collect();
        let mut problem = None;
        while let Some(answer) = answers.next().await {
            match answer {
                Some(Ok(outcome)) => return Ok(outcome),
                // Another copy may be standing in for that one.
                Some(Err(it)) => problem = Some(it),
                None => {}
            }
        }
        if let Some(it) = problem {
            return Err(OperationError::Archive(format!(
                "database {database}: {it}"
            )));
        }
        tokio::time::sleep(POLL).await;
        waited += POLL;
    }
    Err(OperationError::Offline(database))
}
