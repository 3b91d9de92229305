//! Goes through all addresses, and saves the spelling notes that may be missing: those of an earlier
//! release's accounts, and those that a forcing or a restore has undone. journal/spelling-notes.md has the reasons.

use std::collections::BTreeMap;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_host::Host;
use candor_mail::{Refusal, SPELLING_NOTES_LEVEL};
use candor_service::HostService;
use candor_store::Epoch;
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use crate::Admin;
use crate::growth::listing::first_slots_after;

const DATABASES_AT_ONCE: usize = 64;
/// A database that takes longer for one page of addresses is taken to be offline.
const PAGE_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_secs(2);

/// The databases in doubt that one pass has served, with their timelines. A restored fleet confirms
/// its databases one after another, and needs only that one pass.
#[derive(Default)]
pub struct SpellingPass(Mutex<BTreeMap<DatabaseId, Epoch>>);

impl Admin {
    /// Gives the databases that could not be gone through.
    pub(crate) async fn note_all_spellings(&self) -> Vec<DatabaseId> {
        note_spellings_of(&self.service, self.host().layout().database_ids().collect()).await
    }

    /// Before the database's accounts are confirmed. It may have lost the notes of addresses that other
    /// databases have. Those that are offline must not hold it up, so they are tried until they answer.
    pub(crate) async fn put_spelling_notes_back(
        &self,
        database: DatabaseId,
    ) -> Result<(), Refusal> {
        let host = self.host();
        if host.level() < SPELLING_NOTES_LEVEL {
            return Ok(());
        }
        let mut served = self.spelling_pass.0.lock().await;
        if served.remove(&database) == Some(host.timeline_of(database).await?) {
            return Ok(());
        }
        let others = host.layout().database_ids().filter(|&it| it != database);
        let in_doubt = join_all(others.map(|it| timeline_if_in_doubt(host, it))).await;
        let (service, mut left) = (self.service.clone(), self.note_all_spellings().await);
        *served = in_doubt.into_iter().flatten().collect();
        tokio::spawn(async move {
            while !left.is_empty() {
                sleep(RETRY_PAUSE).await;
                left = note_spellings_of(&service, left).await;
            }
        });
        Ok(())
    }
}

async fn timeline_if_in_doubt(host: &Host, database: DatabaseId) -> Option<(DatabaseId, Epoch)> {
    let asking = async {
        let timeline = host.timeline_of(database).await.ok()?;
        (host.are_accounts_in_doubt(database).await.ok()?).then_some((database, timeline))
    };
    timeout(RETRY_PAUSE, asking).await.ok().flatten()
}

/// Gives those that failed.
async fn note_spellings_of(service: &HostService, databases: Vec<DatabaseId>) -> Vec<DatabaseId> {
    let go_through = |database| async move {
        let mut after = None;
        loop {
            let page = async {
                let entries = first_slots_after(&service.host, database, after.take()).await?;
                let addresses = entries.iter().map(|it| &it.0);
                let spellings = Vec::from_iter(addresses.filter(|it| it.needs_spelling_note()));
                service.note_spellings(spellings).await?;
                Ok::<_, Refusal>(entries.last().map(|it| it.0.clone()))
            };
            match timeout(PAGE_TIMEOUT, page).await {
                Ok(Ok(None)) => return None,
                Ok(Ok(last)) => after = last,
                _ => return Some(database),
            }
        }
    };
    let passes = stream::iter(Vec::from_iter(databases.into_iter().map(go_through)));
    let failed: Vec<_> = passes.buffer_unordered(DATABASES_AT_ONCE).collect().await;
    failed.into_iter().flatten().collect()
}
