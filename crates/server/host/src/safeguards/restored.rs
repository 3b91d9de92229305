//! What a restore has undone. Each node has that in a file. The first to run gives it to the coordinator,
//! and to the database itself, which takes it along when its copies move.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use candor_archive::{ArchiveError, History, UnixMs};
use candor_cluster::{
    CoordinatorError, Orders, Safeguard, Safeguards, ValidityMarks, sleep_aligned,
};
use candor_disk::{DatabaseId, Disk};
use candor_mail::Refusal;
use candor_store::Config;
use futures_util::future::{LocalBoxFuture, join_all};

use super::OrderNotes;
use super::renewal::unavailable;
use super::{NotesByDatabase, NotesFile};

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

impl OrderNotes {
    /// The record of a database in doubt, and whether that tells what was undone before it was made.
    pub(super) async fn safeguards_with_restore(
        &self,
        database: DatabaseId,
    ) -> Result<(Safeguards, bool), Refusal> {
        let coordinator = &self.node.coordinator;
        let noted = coordinator
            .safeguards(database)
            .await
            .map_err(unavailable)?;
        let run = coordinator.present_run().await.map_err(unavailable)?;
        if noted.is_remembered_in(run) {
            return Ok((noted, true));
        }
        let undone = match self.own_undone_by_restore(database).await {
            None => self.logged_undone_by_restore(database).await?,
            own => own,
        };
        let Some(mut undone) = undone else {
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

    /// The restore's plan does not tell of a first hold or limit, or of UIDVALIDITYs that came after it.
    pub(crate) async fn note_restore(
        &self,
        database: DatabaseId,
        undone: Safeguards,
        validities: ValidityMarks,
    ) -> Result<(), CoordinatorError> {
        let has_limits = !undone.domain_limits.is_empty();
        if has_hold(&undone) || has_limits || !self.node.validity_marks().covers(validities) {
            let note = |orders: &mut Orders| {
                orders.members.has_had_holds |= has_hold(&undone);
                orders.members.has_had_domain_limits |= has_limits;
                orders.members.validities.merge(validities);
                Ok::<_, CoordinatorError>(())
            };
            self.node.coordinator.change_orders(note).await?;
        }
        self.node.coordinator.note_restore(database, undone).await
    }

    /// For a restore that the nodes carry out themselves. The file outlasts a loss of the coordinator.
    pub(crate) async fn keep_restore(
        self: &Arc<Self>,
        database: DatabaseId,
        undone: Safeguards,
    ) -> io::Result<()> {
        if has_hold(&undone) {
            // The coordinator's word may come after the copy has opened.
            self.set_has_had_holds(true);
        }
        self.change_undone(|it| _ = it.insert(database, undone))
            .await?;
        let order_notes = self.clone();
        (self.node.runtime).spawn(async move { order_notes.keep_until_confirmed(database).await });
        Ok(())
    }

    async fn keep_until_confirmed(&self, database: DatabaseId) {
        while self.hand_in_restore(database).await.is_err() {
            tokio::time::sleep(RETRY_PAUSE).await;
        }
        loop {
            sleep_aligned(LOOK_FOR_CONFIRMATION_EVERY).await;
            if self.calls.are_accounts_in_doubt(database).await == Ok(false)
                && (self.change_undone(|it| _ = it.remove(&database)).await).is_ok()
            {
                return;
            }
        }
    }

    async fn change_undone(&self, change: impl FnOnce(&mut NotesByDatabase)) -> io::Result<()> {
        let (file, notes) = (NotesFile::UndoneByRestore, &self.notes);
        let _turn = notes.changing_undone.lock().await;
        let mut undone = file.read(&notes.data_folder).await?;
        change(&mut undone);
        file.write(&notes.data_folder, &undone).await
    }

    pub(crate) async fn hand_in_restore(&self, database: DatabaseId) -> Result<(), Refusal> {
        if self.calls.are_accounts_in_doubt(database).await? {
            self.safeguards_with_restore(database).await?;
            self.open_timeline(database).await?;
        }
        Ok(())
    }
}

fn has_hold(undone: &Safeguards) -> bool {
    (undone.notes.iter()).any(|it| it.safeguard == Safeguard::LegalHold)
}

pub(super) async fn keep_until_confirmed(order_notes: &Arc<OrderNotes>) {
    let (file, folder) = (NotesFile::UndoneByRestore, &order_notes.notes.data_folder);
    let undone = file.read(folder).await.unwrap_or_default();
    join_all(
        undone
            .keys()
            .map(|&id| order_notes.keep_until_confirmed(id)),
    )
    .await;
}
