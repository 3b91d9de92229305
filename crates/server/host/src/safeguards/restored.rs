//! What a restore has undone. Each node has that in a file, and the first to run gives it to the coordinator.

use std::time::Duration;

use candor_archive::{ArchiveError, History, UnixMs};
use candor_cluster::{Safeguards, sleep_aligned};
use candor_disk::{DatabaseId, Disk};
use candor_mail::Refusal;
use candor_store::Config;
use futures_util::future::{LocalBoxFuture, join_all};

use super::NotesFile;
use super::completeness::unavailable;
use crate::Host;

const LOOK_FOR_CONFIRMATION_EVERY: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// A copy that a restore has just written.
pub struct RestoredCopy<'a> {
    pub history: &'a History,
    pub at: UnixMs,
    /// Its own history may go on beyond it.
    pub ends_early: bool,
    pub disk: &'a dyn Disk,
    pub config: Config,
}

#[derive(Default)]
pub struct UndoneOrders {
    pub orders: Safeguards,
    /// Lines for the operator.
    pub report: Vec<String>,
}

pub type FindUndone =
    fn(RestoredCopy<'_>) -> LocalBoxFuture<'_, Result<UndoneOrders, ArchiveError>>;

impl Host {
    /// The record of a database in doubt, and whether that tells what was undone before it was made.
    pub(super) async fn safeguards_with_restore(
        &self,
        database: DatabaseId,
    ) -> Result<(Safeguards, bool), Refusal> {
        let coordinator = &self.0.coordinator;
        let noted = coordinator
            .safeguards(database)
            .await
            .map_err(unavailable)?;
        let run = coordinator.present_run().await.map_err(unavailable)?;
        if noted.is_remembered_in(run) {
            return Ok((noted, true));
        }
        let file = NotesFile::UndoneByRestore
            .read(&self.0.notes.data_folder)
            .await;
        let Some(mut undone) = file.ok().and_then(|mut it| it.remove(&database)) else {
            return Ok((noted, false));
        };
        if coordinator.has_forgotten() {
            undone.dropped = Safeguards::unknown().dropped;
        }
        coordinator
            .note_restore(database, undone)
            .await
            .map_err(unavailable)?;
        let noted = coordinator
            .safeguards(database)
            .await
            .map_err(unavailable)?;
        let is_remembered = noted.is_remembered_in(run);
        Ok((noted, is_remembered))
    }

    async fn hand_in_restore(&self, database: DatabaseId) -> Result<(), Refusal> {
        if self.are_accounts_in_doubt(database).await? {
            self.safeguards_with_restore(database).await?;
        }
        Ok(())
    }
}

pub(super) async fn keep_until_confirmed(host: &Host) {
    let (file, folder) = (NotesFile::UndoneByRestore, &host.0.notes.data_folder);
    let mut undone = file.read(folder).await.unwrap_or_default();
    let hand_in = |id| async move {
        while host.hand_in_restore(id).await.is_err() {
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    };
    let handing_in = join_all(
        Vec::from_iter(undone.keys().copied())
            .into_iter()
            .map(hand_in),
    );
    let forgetting = async {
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
    };
    tokio::join!(handing_in, forgetting);
}
