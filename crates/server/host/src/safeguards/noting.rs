//! Takes a note of each order to the coordinator. Until that has it, the data folder does.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use candor_cluster::{Holder, Safeguard, SafeguardNote, Safeguards};
use candor_disk::DatabaseId;
use candor_mail::{
    AccessEdit, Address, Change, CommitPoint, OPERATORS_WORD_LEVEL, RetentionChange,
};
use futures_util::{StreamExt, stream};
use tokio::time::{sleep, timeout};

use super::NotesFile;
use super::OrderNotes;

/// One withdrawal may have a note in every database.
const DATABASES_AT_ONCE: usize = 16;
const SAVE_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// A note that the coordinator takes within this time never reaches the disk.
const DISK_DELAY: Duration = Duration::from_secs(1);

/// The safeguard that a change is about, and whether it lifts it.
pub(crate) fn safeguard_of(change: &Change) -> Option<(Safeguard, bool)> {
    Some(match change {
        Change::SetPassword { .. } => (Safeguard::NewPassword, false),
        Change::EditAccess(AccessEdit::RevokeAppPassword { name }) => {
            (Safeguard::RevokedAppPassword(name.clone()), false)
        }
        Change::EditAccess(AccessEdit::Suspend | AccessEdit::SuspendForDomain) => {
            (Safeguard::Suspension, false)
        }
        Change::EditAccess(AccessEdit::Resume | AccessEdit::ResumeForDomain) => {
            (Safeguard::Suspension, true)
        }
        Change::EditAccess(AccessEdit::StopOutbox) => (Safeguard::ScriptOff, false),
        Change::ReviveAccount { .. } | Change::ReviveAs { .. } => (Safeguard::Deletion, true),
        Change::DeleteAccount => (Safeguard::Deletion, false),
        Change::Retention(RetentionChange::PlaceHold) => (Safeguard::LegalHold, false),
        Change::Retention(RetentionChange::ReleaseHold) => (Safeguard::LegalHold, true),
        _ => return None,
    })
}

impl OrderNotes {
    /// Returns the note at once, if the change needs one. It is saved in the background.
    pub fn note_safeguard(
        &self,
        database: DatabaseId,
        (account, name): (&Address, Option<&Address>),
        change: &Change,
        committed: CommitPoint,
    ) -> Option<SafeguardNote> {
        let (safeguard, is_lifted) = safeguard_of(change)?;
        let note = SafeguardNote {
            account: account.to_string(),
            safeguard,
            is_lifted,
            commit: (committed.epoch, committed.position),
            name: name.map(Address::to_string),
        };
        self.add_unsaved(database, vec![note.clone()]);
        Some(note)
    }

    /// After an address has been given an account or an alias, or has lost it.
    /// Returns the note, which is saved in the background.
    pub fn note_holder(
        &self,
        address: &Address,
        holder: Holder,
        committed: CommitPoint,
    ) -> Option<SafeguardNote> {
        (self.node.level() >= OPERATORS_WORD_LEVEL).then_some(())?;
        let note = SafeguardNote {
            account: address.to_string(),
            safeguard: Safeguard::LeadsTo(holder),
            is_lifted: false,
            commit: (committed.epoch, committed.position),
            name: None,
        };
        self.add_unsaved(self.calls.database_of(address), vec![note.clone()]);
        Some(note)
    }

    /// Returns whether the coordinator has the note. It does not wait for one that is away.
    pub async fn await_saved_note(&self, database: DatabaseId, note: &SafeguardNote) -> bool {
        let mut unsaved = self.notes.unsaved.subscribe();
        let lacks = |it: &Safeguards| {
            // Another note of the account may have taken its place.
            !it.dropped.is_empty() || it.notes.iter().any(|it| it.account == note.account)
        };
        let saved = unsaved.wait_for(|all| !all.get(&database).is_some_and(lacks));
        self.node.coordinator.is_reachable() && timeout(SAVE_TIMEOUT, saved).await.is_ok()
    }

    /// For a note that the node which took the order could not save. Returns whether this one could.
    pub async fn take_over_note(
        self: &Arc<Self>,
        database: DatabaseId,
        note: SafeguardNote,
    ) -> bool {
        self.add_unsaved(database, vec![note.clone()]);
        let is_saved = self.await_saved_note(database, &note).await;
        if !is_saved {
            let order_notes = self.clone();
            let writing = tokio::spawn(async move { order_notes.write_unsaved().await });
            _ = timeout(SAVE_TIMEOUT, writing).await;
        }
        is_saved
    }

    pub(super) fn unsaved_safeguards(&self, database: DatabaseId) -> Safeguards {
        self.notes
            .unsaved
            .borrow()
            .get(&database)
            .cloned()
            .unwrap_or_default()
    }

    fn add_unsaved(&self, database: DatabaseId, notes: Vec<SafeguardNote>) {
        self.merge_unsaved(
            database,
            &Safeguards {
                notes,
                ..Safeguards::default()
            },
        );
    }

    pub(super) fn merge_unsaved(&self, database: DatabaseId, new: &Safeguards) {
        (self.notes.unsaved).send_modify(|all| all.entry(database).or_default().merge(new));
    }

    /// The first time, it takes up what the node's last process left.
    pub(super) async fn read_unsaved(&self) -> io::Result<()> {
        let notes = &self.notes;
        let mut on_disk = notes.on_disk.lock().await;
        if on_disk.is_none() {
            let left = match NotesFile::Unsaved.read(&notes.data_folder).await {
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                    tracing::warn!(%error, "the unsaved notes of orders are damaged; other nodes have them too");
                    Default::default()
                }
                read => read?,
            };
            left.iter().for_each(|(&id, it)| self.merge_unsaved(id, it));
            *on_disk = Some(left);
        }
        Ok(())
    }

    pub(super) async fn write_unsaved(&self) -> io::Result<()> {
        self.read_unsaved().await?;
        let notes = &self.notes;
        let mut on_disk = notes.on_disk.lock().await;
        let unsaved = notes.unsaved.borrow().clone();
        if on_disk.as_ref() != Some(&unsaved) {
            NotesFile::Unsaved
                .write(&notes.data_folder, &unsaved)
                .await?;
            *on_disk = Some(unsaved);
        }
        Ok(())
    }
}

pub(super) async fn keep_on_disk(order_notes: &Arc<OrderNotes>) {
    let mut changes = order_notes.notes.unsaved.subscribe();
    loop {
        if order_notes.write_unsaved().await.is_ok() {
            changes.changed().await.expect("the host has the sender");
        }
        sleep(DISK_DELAY).await;
    }
}

pub(super) async fn keep_saving(order_notes: &Arc<OrderNotes>) {
    order_notes.node.roster.await_admission().await;
    let (unsaved, coordinator) = (&order_notes.notes.unsaved, &order_notes.node.coordinator);
    let mut changes = unsaved.subscribe();
    while let Ok(all) = (changes.wait_for(|it| !it.is_empty()).await).map(|it| it.clone()) {
        let save = |(database, notes): (DatabaseId, Safeguards)| async move {
            let saving = coordinator.change_safeguards(database, |it| it.merge(&notes));
            if saving.await.is_err() {
                return sleep(RETRY_PAUSE).await;
            }
            unsaved.send_modify(|all| {
                all.entry(database).or_default().remove(&notes);
                all.retain(|_, left| *left != Safeguards::default());
            });
        };
        (stream::iter(all))
            .for_each_concurrent(DATABASES_AT_ONCE, save)
            .await;
    }
}
