//! From which commit on a database's notes are complete.
//!
//! | what has happened since the record was last renewed | what may lack a note |
//! |---|---|
//! | The coordinator was down, or an older release took orders | Any order up to the present commit |
//! | The coordinator was wiped or restored | The same, and any that a database in doubt has lost |
//! | Either, and the database is about to be forced | Any order |

use std::collections::BTreeMap;
use std::time::Duration;

use candor_cluster::{Safeguards, UnbrokenRun, sleep_aligned};
use candor_disk::DatabaseId;
use candor_mail::{Address, CommitPoint, Operation, Query, Refusal, Request};
use futures_util::future::join_all;

use super::{NotesFile, SAFEGUARDS_LEVEL};
use crate::Host;
use crate::router::AlwaysWaiting;

const LOOK_EVERY: Duration = Duration::from_millis(250);
const RETRY_PAUSE: Duration = Duration::from_secs(2);
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(5);
const LOOK_FOR_CONFIRMATION_EVERY: Duration = Duration::from_secs(5);

fn unavailable(_: impl std::error::Error) -> Refusal {
    Refusal::Unavailable
}

/// Whether the coordinator still has every note that it was given since the record was renewed.
fn is_remembered(noted: &Safeguards, run: UnbrokenRun) -> bool {
    noted
        .complete_during
        .is_some_and(|it| it.nonce == run.nonce)
}

impl Host {
    /// All that the database has confirmed lies before this.
    pub async fn present_commit(&self, database: DatabaseId) -> Result<CommitPoint, Refusal> {
        let request = Request {
            account: Address::anyone(),
            incarnation: None,
            operation: Operation::Query(Query::Level),
            watch: None,
        };
        Ok(self
            .drive_call(database, &request, false, &mut AlwaysWaiting)
            .await?
            .committed)
    }

    /// For a database in doubt.
    pub(super) async fn saved_safeguards(
        &self,
        database: DatabaseId,
    ) -> Result<Safeguards, Refusal> {
        let coordinator = &self.0.coordinator;
        let mut noted = coordinator
            .safeguards(database)
            .await
            .map_err(unavailable)?;
        let run = coordinator.present_run().await.map_err(unavailable)?;
        if !is_remembered(&noted, run) {
            noted.merge(&self.undone_before_this_coordinator(database).await?);
        }
        Ok(noted)
    }

    async fn undone_before_this_coordinator(
        &self,
        database: DatabaseId,
    ) -> Result<Safeguards, Refusal> {
        let restored = NotesFile::UndoneByRestore.read(&self.0.notes.data_folder);
        let mut undone = match restored.await {
            Err(error) if error.kind() == std::io::ErrorKind::InvalidData => Safeguards::unknown(),
            read => read
                .map_err(unavailable)?
                .remove(&database)
                .unwrap_or_default(),
        };
        if self.0.coordinator.has_forgotten() {
            undone.merge(&Safeguards::unknown());
        }
        Ok(undone)
    }

    /// The actives do this by themselves too, a moment later.
    pub async fn renew_all_safeguards(&self) {
        if self.can_renew_safeguards() {
            let renewals = self
                .layout()
                .database_ids()
                .map(|id| self.renew_safeguards(id));
            _ = tokio::time::timeout(RENEWAL_TIMEOUT, join_all(renewals)).await;
        }
    }

    fn can_renew_safeguards(&self) -> bool {
        self.level() >= SAFEGUARDS_LEVEL && self.0.coordinator.is_reachable()
    }

    async fn renew_safeguards(&self, database: DatabaseId) -> Result<(), Refusal> {
        let coordinator = &self.0.coordinator;
        let run = coordinator.present_run().await.map_err(unavailable)?;
        let noted = coordinator
            .safeguards(database)
            .await
            .map_err(unavailable)?;
        if noted.complete_during == Some(run) {
            return Ok(());
        }
        let mut lacking = Safeguards::default();
        if !is_remembered(&noted, run) && self.are_accounts_in_doubt(database).await? {
            lacking = self.undone_before_this_coordinator(database).await?;
        }
        let CommitPoint { epoch, position } = self.present_commit(database).await?;
        lacking.dropped.push((epoch, position));
        let renew = |noted: &mut Safeguards| {
            noted.merge(&lacking);
            noted.complete_during = Some(run);
        };
        coordinator
            .change_safeguards(database, renew)
            .await
            .map_err(unavailable)
    }
}

/// Each node does it for the databases that are active there.
pub(super) async fn keep_renewing(host: &Host) {
    let mut renewed = BTreeMap::new();
    loop {
        sleep_aligned(LOOK_EVERY).await;
        let run = host.0.coordinator.last_seen_run();
        let Some(run) = run.filter(|_| host.can_renew_safeguards()) else {
            continue;
        };
        let due = host.0.copies.iter().filter_map(|(&id, copy)| {
            let is_active = || {
                copy.inspect(|it| it.replica().serving().is_some())
                    .unwrap_or(false)
            };
            (renewed.get(&id) != Some(&run) && is_active()).then_some(id)
        });
        let due = Vec::from_iter(due);
        let outcomes = join_all(due.iter().map(|&id| host.renew_safeguards(id))).await;
        if outcomes.iter().any(Result::is_err) {
            tokio::time::sleep(RETRY_PAUSE).await;
        }
        let done = due.into_iter().zip(outcomes).filter(|it| it.1.is_ok());
        renewed.extend(done.map(|it| (it.0, run)));
    }
}

pub(super) async fn forget_confirmed_restore(host: &Host) {
    let (file, folder) = (NotesFile::UndoneByRestore, &host.0.notes.data_folder);
    let mut undone = file.read(folder).await.unwrap_or_default();
    while !undone.is_empty() {
        sleep_aligned(LOOK_FOR_CONFIRMATION_EVERY).await;
        let mut left = undone.clone();
        for &id in undone.keys() {
            if host.are_accounts_in_doubt(id).await == Ok(false) {
                left.remove(&id);
            }
        }
        if left.len() < undone.len() && file.write(folder, &left).await.is_ok() {
            undone = left;
        }
    }
}
