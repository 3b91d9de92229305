//! Applies a timeline's floor of UIDVALIDITYs while a folder is read: journal/timeline-record.md.
//!
//! Every folder at or below the floor shows the value just above it, and new folders count on from there.
//! Reading writes nothing. An account's first change copies the floor into its listing, where
//! the later steps of long changes find it, and a move takes it along.

use candor_store::{Epoch, ReadPages, WritePages};

use crate::account::mailbox::Mailbox;
use crate::account::{directory, timeline};
use crate::folder::validity;
use crate::job::Result;
use crate::schema::{Floor, FolderState, Listing, Past};
use crate::{Address, FolderId, UidValidity};

impl Floor {
    fn shown(self, original: u32) -> u32 {
        original.wrapping_add(self.shift)
    }

    /// The original of the value just above the floor.
    fn next_original(self) -> u32 {
        self.highest.0.wrapping_add(1).wrapping_sub(self.shift)
    }

    fn raise(self, mut folder: FolderState) -> FolderState {
        let shown = UidValidity(self.shown(validity::original(&folder).0));
        // Only a migration in this timeline shows its source's value, and only on the operator's word.
        let is_vouched_for = (folder.origin).is_some_and(|it| it.source_validity() == shown);
        if shown.0 > self.highest.0 || is_vouched_for {
            return folder;
        }
        let raised = UidValidity(self.next_original());
        match &mut folder.origin {
            // Renumbering would erase the only sign of that.
            Some(origin) if origin.may_hide_cut_over() => origin.validity = raised,
            _ => folder.renumber(raised),
        }
        folder
    }
}

impl Listing {
    /// Takes on the floor of the database's timeline. Returns whether that has changed it.
    pub fn heed_floor(&mut self, pages: &mut dyn ReadPages, timeline: Epoch) -> Result<bool> {
        // An account that has moved here in this timeline was never in those before.
        if self.arrival.arrived_in == timeline && !self.arrival.lifts_from_own_timeline {
            return Ok(false);
        }
        let floor = timeline::floor(pages, timeline)?.map(|highest| Floor {
            highest,
            shift: self.shift(timeline),
        });
        let is_new = floor.is_some() && self.floor != floor;
        self.floor = floor.or(self.floor);
        Ok(is_new)
    }

    /// An account's count of folders, raised to cover the value that its raised folders have.
    pub fn count_above_floor(&self, last: FolderId) -> FolderId {
        count_above(self.floor, last)
    }
}

fn count_above(floor: Option<Floor>, last: FolderId) -> FolderId {
    match floor {
        Some(it) if it.shown(last.0) <= it.highest.0 => FolderId(last.0.max(it.next_original())),
        _ => last,
    }
}

pub(crate) fn raise(floor: Option<Floor>, folder: FolderState) -> FolderState {
    floor.map_or(folder, |it| it.raise(folder))
}

/// Before a change opens the account. Returns whether its listing has been written.
pub(crate) fn save_in_listing(
    pages: &mut dyn WritePages,
    address: &Address,
    timeline: Epoch,
) -> Result<bool> {
    if timeline != Epoch(0)
        && let Some(mut listing) = directory::find(pages, address)?
        && listing.heed_floor(pages, timeline)?
    {
        return directory::put(pages, address, &listing).map(|()| true);
    }
    Ok(false)
}

impl Mailbox<'_> {
    /// For a query, which may come before the account's first change in this timeline.
    pub fn heeding_floor(mut self, pages: &mut dyn ReadPages, timeline: Epoch) -> Result<Self> {
        if timeline != Epoch(0) {
            let mut listing = directory::require(pages, self.address)?;
            listing.heed_floor(pages, timeline)?;
            self.floor = listing.floor;
        }
        Ok(self)
    }

    /// Before a change takes a folder's id or a UIDVALIDITY.
    pub fn raise_count_above_floor(&mut self, pages: &mut dyn WritePages) -> Result<()> {
        let raised = count_above(self.floor, self.header.last_folder);
        if raised == self.header.last_folder {
            return Ok(());
        }
        // Without this record, the gap would pass for folders that an earlier release has deleted.
        let tree = self.ensure_tree(pages)?;
        Past::edit(pages, tree, |_| {})?;
        (self.header.last_folder, self.header.folder_limit) = (raised, None);
        self.save(pages)
    }
}
