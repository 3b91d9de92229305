//! An account as the archive has it at some time, also in the middle of a long change.
//!
//! Nobody has seen a long change that is under way, so the folders that it holds count as they were
//! just before it began, with the mail that has come since: journal/bugs/restore-amid-a-long-change.md.

use candor_archive::{ArchiveError, History, Snapshot, UnixMs};
use candor_disk::DatabaseId;
use candor_mail::{Address, FolderId, LongChange, Offline, Uid, Unanswered};
use candor_store::Identity;

use super::reader::Inventory;
use crate::OperationError;

const FIRST_STEP_BACK_MS: u64 = 1024;

pub(crate) struct Archived {
    snapshot: Snapshot,
    pages: Offline,
    /// Without it, no cold message can be read.
    pub(super) cold: Option<candor_host::Cold>,
    /// The long change that was under way, and the database just before that began.
    pub(super) amid: Option<(LongChange, Box<Archived>)>,
    /// The UIDs that it gives out, and those of a batch beside it.
    pub(super) unfinished_uids: Vec<(FolderId, std::ops::Range<u32>)>,
}

impl Archived {
    pub fn new(snapshot: Snapshot) -> Self {
        let pages = Offline::new(snapshot.timeline());
        Self {
            snapshot,
            pages,
            cold: None,
            amid: None,
            unfinished_uids: Vec::new(),
        }
    }

    pub(super) async fn read<T>(
        &mut self,
        job: impl Fn(&mut Offline) -> Result<T, Unanswered>,
    ) -> Result<T, OperationError> {
        self.try_read(job).await?
    }

    /// The outer error is the archive's, and the inner one the database's.
    pub(crate) async fn try_read<T>(
        &mut self,
        job: impl Fn(&mut Offline) -> Result<T, Unanswered>,
    ) -> Result<Result<T, OperationError>, ArchiveError> {
        loop {
            let wanted = match job(&mut self.pages) {
                Ok(found) => return Ok(Ok(found)),
                Err(Unanswered::Needs(wanted)) => wanted,
                Err(Unanswered::Refused(refusal)) => return Ok(Err(refusal.into())),
                Err(Unanswered::Lost(_)) => unreachable!("no page of an archive is noted as lost"),
                Err(Unanswered::Broken(problem)) => {
                    return Ok(Err(OperationError::Archive(problem)));
                }
            };
            self.pages.load(self.snapshot.read(&wanted).await?);
        }
    }

    /// Sets `amid`. Nothing tells where a long change began, so its millisecond is searched for, and then its record.
    pub(super) async fn find_start_of_long_change(
        &mut self,
        user: &Address,
        at: UnixMs,
        (history, database, identity): (&History, DatabaseId, Identity),
    ) -> Result<(), OperationError> {
        let Some(change) = self.read(|pages| pages.long_change(user)).await? else {
            return Ok(());
        };
        let second = self.read(|pages| pages.second_change(user)).await?;
        self.unfinished_uids = change.folders.iter().cloned().chain(second).collect();
        let (mut before_ms, mut during_ms, mut step_ms) = (0, at.0, FIRST_STEP_BACK_MS);
        while during_ms - before_ms > 1 {
            let tried_ms = during_ms - step_ms.min((during_ms - before_ms) / 2);
            step_ms = step_ms.saturating_mul(4);
            let found = match history.snapshot(database, identity, UnixMs(tried_ms)).await {
                Err(ArchiveError::NoRestorePoint { .. }) => None,
                snapshot => Self::new(snapshot?).read(|it| it.long_change(user)).await?,
            };
            match found.as_ref() == Some(&change) {
                true => during_ms = tried_ms,
                false => before_ms = tried_ms,
            }
        }
        let before = history.stepwise_snapshot(database, identity, UnixMs(before_ms));
        let before = before.await.map_err(|error| {
            OperationError::Archive(format!(
                "the account was amid a long change then, and its start can't be read: {error}"
            ))
        })?;
        let (mut last_without, mut first_with) = (0, before.steps() + 1);
        let mut before = Box::new(Self::new(before));
        while first_with - last_without > 1 {
            let tried = usize::midpoint(last_without, first_with);
            before.go_to_step(tried);
            match before.read(|it| it.long_change(user)).await?.as_ref() == Some(&change) {
                true => first_with = tried,
                false => last_without = tried,
            }
        }
        before.go_to_step(last_without);
        self.amid = Some((change, before));
        Ok(())
    }

    fn go_to_step(&mut self, step: usize) {
        self.snapshot.go_to_step(step);
        self.pages = Offline::new(self.snapshot.timeline());
    }
}

impl Inventory {
    /// Takes the change out of an inventory that was made after it had been finished.
    pub(super) fn undo(&mut self, change: &LongChange, mut before: Inventory) {
        (before.messages.values_mut()).for_each(|it| it.precedes_long_change = true);
        if change.folders.is_empty() {
            *self = before;
            return;
        }
        let is_held = |id: FolderId| change.folders.iter().any(|it| it.0 == id);
        let has_come_since = |id: FolderId, uid: Uid| {
            let is_old = (before.folders.iter()).any(|it| it.id == id && uid < it.uid_next);
            !is_old && !(change.folders.iter()).any(|it| it.0 == id && it.1.contains(&uid.0))
        };
        (self.messages).retain(|_, it| !is_held(it.folder) || has_come_since(it.folder, it.uid));
        before.messages.retain(|_, it| is_held(it.folder));
        self.messages.append(&mut before.messages);
        for folder in before.folders.into_iter().filter(|it| is_held(it.id)) {
            if self.folders.iter().all(|it| it.id != folder.id) {
                let name = before.names.iter().find(|it| it.name == folder.name);
                self.names
                    .retain(|it| it.is_folder || it.name != folder.name);
                self.names.extend(name.cloned());
                self.folders.push(folder);
            }
        }
    }
}
