//! Writes down how far the archive has got: in the archive, and then in the coordinator.

use std::sync::Arc;
use std::time::{Duration, Instant};

use candor_archive::{ArchiveError, Chore, CompletenessMark, UnixMs};
use candor_cluster::ArchivedEnd;
use candor_disk::DatabaseId;
use futures_util::future::join_all;

use super::Archive;
use super::Archiving;
use crate::node_state::NodeState;

const SAVE_MARKS_EVERY: Duration = Duration::from_secs(3);
/// For each database that has changed, and at each flush.
const RECORD_END_EVERY: Duration = Duration::from_secs(60);
/// Uploads go on without the coordinator.
pub(super) const COORDINATOR_TIMEOUT: Duration = Duration::from_millis(500);

impl NodeState {
    /// By a clock that two nodes agree on, closely if they can.
    pub fn time_for_marks(&self) -> Option<UnixMs> {
        let roughly = || Some(UnixMs(self.agreed_unix_seconds()?.saturating_mul(1000)));
        self.agreed_time().or_else(roughly)
    }
}

impl Archiving {
    /// Saves the marks of all the databases that this node uploads. The status tells if that keeps failing.
    pub(super) async fn save_marks(
        &self,
        archive: &Archive,
        flushed: Option<DatabaseId>,
    ) -> Result<(), ArchiveError> {
        let outcome = self.try_saving_marks(archive, flushed).await;
        archive.history.note_chore(Chore::Marks, &outcome);
        outcome
    }

    async fn try_saving_marks(
        &self,
        archive: &Archive,
        flushed: Option<DatabaseId>,
    ) -> Result<(), ArchiveError> {
        let Some(label) = archive.history.ownership().label() else {
            return Err(ArchiveError::NotUploading);
        };
        // An archive that was begun or resumed since the last hold was placed must know of holds too.
        let has_had_holds = self
            .node
            .coordinator
            .seen_orders()
            .borrow()
            .members
            .has_had_holds;
        if has_had_holds && *archive.holds_noted_in.lock() != Some(label.id) {
            archive.history.note_legal_hold().await?;
            *archive.holds_noted_in.lock() = Some(label.id);
        }
        self.archive_validity_marks(&archive.history).await?;
        let archivers = archive.archivers.lock().clone();
        let marks = archivers.values().filter_map(|it| it.completeness());
        let marks = Vec::from_iter(marks.filter(|it| it.0 == label.id).map(|it| it.1));
        archive.history.save_marks(label.id, &marks).await?;
        let record = async |mark: &CompletenessMark| {
            let new = ArchivedEnd {
                archive: label.id,
                timeline: mark.timeline,
                end: mark.end,
            };
            let last = archive.recorded_ends.lock().get(&mark.database).copied();
            let is_due = last.is_none_or(|(at, last)| {
                let may_wait = last.archive == new.archive && flushed != Some(mark.database);
                !last.covers(&new) && (!may_wait || at.elapsed() >= RECORD_END_EVERY)
            });
            let id = mark.database;
            let raise = self
                .node
                .with_coordinator(async move |it| it.raise_archived_end(id, new).await);
            if is_due && raise.await.is_ok() {
                (archive.recorded_ends.lock()).insert(mark.database, (Instant::now(), new));
            }
        };
        join_all(marks.iter().map(record)).await;
        Ok(())
    }

    /// Of the present archive. Without the coordinator, it is the last that this node has recorded.
    pub(super) async fn recorded_end(&self, database: DatabaseId) -> Option<ArchivedEnd> {
        let archive = self.archive.get()?;
        let read = self
            .node
            .with_coordinator(async move |it| it.archived_end(database).await);
        let recorded = match tokio::time::timeout(COORDINATOR_TIMEOUT, read).await {
            Ok(Ok(recorded)) => recorded,
            _ => archive.recorded_ends.lock().get(&database).map(|it| it.1),
        };
        let label = archive.history.ownership().label()?;
        recorded.filter(|it| it.archive == label.id)
    }
}

pub(super) async fn keep_saving_marks(archiving: Arc<Archiving>) {
    let archive = archiving.archive.get().expect("it has just been set");
    let mut turns = tokio::time::interval(SAVE_MARKS_EVERY);
    turns.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        turns.tick().await;
        _ = archiving.save_marks(archive, None).await;
    }
}
