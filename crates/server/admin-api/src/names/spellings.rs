//! Goes through all addresses, and saves the spelling notes that may be missing: those of an earlier
//! release's accounts, and those that a forcing or a restore has undone. journal/spelling-notes.md has the reasons.

use std::collections::BTreeMap;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_host::Host;
use candor_mail::{Refusal, SPELLING_NOTES_LEVEL};
use candor_operations::growth::listing::first_slots_after;
use candor_service::HostService;
use candor_store::Epoch;
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use tokio::sync::Mutex;
use tokio::time::timeout;

use crate::Admin;

const DATABASES_AT_ONCE: usize = 64;
/// A database that takes longer for one page of addresses is taken to be offline.
pub(super) const PAGE_TIMEOUT: Duration = Duration::from_secs(5);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// A restored fleet confirms its databases one after another, and needs only one pass.
#[derive(Default)]
pub struct SpellingPass(Mutex<Pass>);

#[derive(Default)]
struct Pass {
    number: u64,
    /// The databases that were in doubt when it began, with their timelines.
    serves: BTreeMap<DatabaseId, Epoch>,
    /// Those whose addresses it has yet to go through.
    unread: Vec<DatabaseId>,
}

impl Admin {
    /// Gives the databases that could not be gone through.
    pub(crate) async fn note_all_spellings(&self) -> Vec<DatabaseId> {
        note_spellings_of(&self.service, self.host().layout().database_ids().collect()).await
    }

    /// Before the database's accounts are confirmed. It may have lost the notes of addresses that other
    /// databases have. Gives those that are offline: until they have been read, it must stay in doubt.
    pub(crate) async fn put_spelling_notes_back(
        &self,
        database: DatabaseId,
    ) -> Result<Vec<DatabaseId>, Refusal> {
        let host = self.host();
        if host.node().level() < SPELLING_NOTES_LEVEL {
            return Ok(Vec::new());
        }
        let timeline = host.calls().timeline_of(database).await?;
        let mut pass = self.spelling_pass.0.lock().await;
        let mut unread = pass.unread.clone();
        if pass.serves.get(&database) != Some(&timeline) {
            let all = host.layout().database_ids();
            let in_doubt = join_all(all.map(|it| timeline_if_in_doubt(host, it))).await;
            unread = self.note_all_spellings().await;
            *pass = Pass {
                number: pass.number + 1,
                serves: in_doubt.into_iter().flatten().collect(),
                unread: unread.clone(),
            };
        } else if !unread.is_empty() {
            // The other confirmations do not wait in line for a database that is offline.
            let number = pass.number;
            drop(pass);
            unread = note_spellings_of(&self.service, unread).await;
            pass = self.spelling_pass.0.lock().await;
            if pass.number == number {
                pass.unread.retain(|it| unread.contains(it));
            }
        }
        if unread.is_empty() {
            pass.serves.remove(&database);
        }
        Ok(unread)
    }
}

async fn timeline_if_in_doubt(host: &Host, database: DatabaseId) -> Option<(DatabaseId, Epoch)> {
    let asking = async {
        let timeline = host.calls().timeline_of(database).await.ok()?;
        (host.calls().are_accounts_in_doubt(database).await.ok()?).then_some((database, timeline))
    };
    timeout(ANSWER_TIMEOUT, asking).await.ok().flatten()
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
