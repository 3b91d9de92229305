//! All that a node's disks may hold of committed data, beside the copies that run there.
//!
//! | kind | is |
//! |---|---|
//! | an old copy | A folder `db<N>` on any other disk than the one that the manifest names for that copy |
//! | an entry in `set-aside` | Files with changes that the database has given up |
//!
//! A disk that is away, or cannot be read, still counts as holding what it held at the last look.
//! The manifest carries that over a restart. Only an operator can say that such a disk is gone for good.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use candor_disk::DatabaseId;
use candor_replica::SetAsidePages;
use candor_store::{Config, WantedPages};

use super::manifest::{Home, LastSeen, Manifest, numbered};
use super::presence::Presence;
use super::{Volume, Volumes};

/// What is known of a folder `db<N>`.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Finding {
    MayBeNeeded,
    /// It may be needed, and gave errors when it was last read or deleted.
    Failing,
    /// The database has been shown to have all that it holds.
    Spare,
}

/// While it lasts, the folder becomes no copy's home, and nobody else fills or deletes it or its duplicate.
pub(super) struct FolderClaim {
    pub volume: Arc<Volume>,
    pub database: DatabaseId,
}

impl FolderClaim {
    /// Enough for the duplicate. The folder itself takes [`Volumes::claim_folder`].
    pub fn take(volume: &Arc<Volume>, database: DatabaseId) -> Option<Self> {
        let (is_free, volume) = (volume.claimed.lock().insert(database), volume.clone());
        is_free.then(|| Self { volume, database })
    }
}

impl Drop for FolderClaim {
    fn drop(&mut self) {
        self.volume.claimed.lock().remove(&self.database);
    }
}

impl Volume {
    /// It blocks. A bare mount point lists as empty, so a list counts only if the disk `is_still_there`.
    pub(super) fn list_files(&self, is_still_there: impl Fn() -> bool) -> io::Result<()> {
        self.set_aside.close_old_copies();
        let found = numbered(&self.path, "db")?;
        // In this order, a folder that is just being set aside is in one of the two lists.
        if self.set_aside.refresh_if(is_still_there)? {
            let mut known = self.copy_folders.lock();
            let finding = |id| known.get(&id).copied().unwrap_or(Finding::MayBeNeeded);
            *known = found
                .into_iter()
                .map(DatabaseId)
                .map(|id| (id, finding(id)))
                .collect();
        }
        Ok(())
    }

    /// For a disk that has yet to be looked at, or is gone for good.
    pub(super) fn assume(&self, seen: LastSeen) {
        let folders = seen.old_copies.into_iter();
        *self.copy_folders.lock() = folders.map(|it| (it, Finding::MayBeNeeded)).collect();
        self.set_aside.assume(seen.set_aside);
    }

    /// Gives the copy another home. What it leaves here is an old copy from then on.
    pub(super) fn leave(
        &self,
        manifest: &mut Manifest,
        database: DatabaseId,
        home: Home,
        may_be_deleted: bool,
    ) {
        manifest.homes.insert(database, home);
        manifest.old_copies.remove(&(database, home.disk));
        (manifest.old_copies).extend(may_be_deleted.then_some((database, self.number)));
        let seen = manifest.last_seen.entry(self.number).or_default();
        seen.old_copies.insert(database);
        self.note_finding(database, Finding::MayBeNeeded);
    }

    pub(super) fn note_finding(&self, database: DatabaseId, finding: Finding) {
        self.copy_folders.lock().insert(database, finding);
    }

    pub(super) fn has_folder(&self, database: DatabaseId) -> bool {
        self.copy_folders.lock().contains_key(&database)
    }

    pub(super) fn is_folder_claimed(&self, database: DatabaseId) -> bool {
        self.claimed.lock().contains(&database)
    }

    fn has_entry(&self, database: DatabaseId) -> bool {
        self.set_aside.entries().iter().any(|it| it.0 == database)
    }
}

impl Volumes {
    pub fn set_aside_entries(&self) -> Vec<(DatabaseId, String)> {
        (self.all().iter().flat_map(|it| it.set_aside.entries())).collect()
    }

    pub(super) fn old_copies(&self, volume: &Volume) -> BTreeMap<DatabaseId, Finding> {
        let mut folders = volume.copy_folders.lock().clone();
        let is_home =
            |id| self.is_single() || self.home(id).is_some_and(|it| it.disk == volume.number);
        folders.retain(|&id, _| !is_home(id));
        folders
    }

    /// Those that may hold something that the database lacks.
    pub(super) fn needed_old_copies(&self, volume: &Volume) -> BTreeSet<DatabaseId> {
        let old = self.old_copies(volume).into_iter();
        (old.filter_map(|(id, it)| (it != Finding::Spare).then_some(id))).collect()
    }

    /// It blocks, if there is anything to save.
    pub(super) fn save_inventory(&self, volume: &Volume) -> io::Result<()> {
        self.change(|manifest| {
            let seen = LastSeen {
                old_copies: self.needed_old_copies(volume),
                set_aside: volume.set_aside.entries(),
            };
            match seen == LastSeen::default() {
                _ if *volume.is_replaced.borrow() => None,
                true => manifest.last_seen.remove(&volume.number),
                false => manifest.last_seen.insert(volume.number, seen),
            };
        })
    }

    /// It blocks. `None` if the folder is the copy's home, or is claimed already.
    pub(super) fn claim_folder(
        &self,
        volume: &Arc<Volume>,
        database: DatabaseId,
    ) -> Option<FolderClaim> {
        let _changing = self.changing.lock();
        let is_free = self
            .home(database)
            .is_none_or(|it| it.disk != volume.number);
        is_free.then(|| FolderClaim::take(volume, database))?
    }

    /// The disks that had an old copy or an entry of the database at the last look.
    pub fn holders(&self, database: DatabaseId) -> Vec<Arc<Volume>> {
        let mut all = self.all();
        all.retain(|it| it.has_entry(database) || self.old_copies(it).contains_key(&database));
        all
    }

    /// It blocks. It tells of a read error if anything that may have a page could not be searched.
    pub fn find_pages(&self, config: Config, wanted: &WantedPages) -> SetAsidePages {
        let (database, mut found) = (config.database, SetAsidePages::default());
        let mut volumes = self.holders(database);
        // An operator may just have put an entry back beside the copy.
        let own = self.of(database);
        if volumes.iter().all(|it| it.number != own.number) {
            volumes.push(own);
        }
        for volume in volumes {
            let old = self.old_copies(&volume).remove(&database);
            let is_needed = old.is_some_and(|it| it != Finding::Spare);
            let presence = volume.presence.borrow().clone();
            if matches!(presence, Presence::Failing(_) | Presence::Missing(_)) {
                found.has_read_error |= is_needed || volume.has_entry(database);
                continue;
            }
            let mut is_read = volume
                .set_aside
                .find_pages(config, wanted, &mut found.images);
            if old.is_some() {
                let folder = volume.folders.of_copy(database);
                is_read &= volume
                    .set_aside
                    .search(&folder, config, wanted, &mut found.images)
                    || !is_needed;
            }
            // Files that went away with their disk read as empty.
            let is_gone = || volume.path != self.data_folder && self.identify(&volume).is_err();
            found.has_read_error |=
                !is_read || ((is_needed || volume.has_entry(database)) && is_gone());
        }
        found
    }
}
