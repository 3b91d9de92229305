//! Keeps an account's count of folders within reach of the next skip: journal/reserving-validities.md.
//!
//! The count gives folders their ids and UIDVALIDITYs. If every disk forgets some commits, a skip must pass
//! over all the values that those took. So the count stays within one step of a skip from a value that cannot
//! be forgotten unseen. A change that would go further first reserves that value:
//!
//! 1. [`reserve`] saves it. Any later skip starts from there.
//! 2. The coordinator notes that commit. A database that loses it then waits for an operator.
//! 3. [`confirm`] raises the limit, and the change runs again.

use candor_store::WritePages;

use crate::account::mailbox::Mailbox;
use crate::folder::folders::id_after;
use crate::folder::{floor, skips::SKIPPED_FOLDER_IDS};
use crate::job::{Result, Stop, Time};
use crate::schema::level;
use crate::{Address, FolderId};

pub(crate) const RESERVING_LEVEL: u64 = 6;

impl Mailbox<'_> {
    /// The caller saves the mailbox.
    pub fn take_folder_id(&mut self, pages: &mut dyn WritePages) -> Result<FolderId> {
        let id = id_after(self.header.last_folder)?;
        if self.is_beside_rename {
            // Its remaining steps count on from here, and cannot wait.
            self.require_reserved(pages, beyond(id, self.header.folders.count()))?;
        }
        self.count_up_to(pages, id).map(|()| id)
    }

    /// The caller saves the mailbox.
    pub fn count_up_to(&mut self, pages: &mut dyn WritePages, id: FolderId) -> Result<()> {
        if id.0 > self.header.last_folder.0 {
            self.require_reserved(pages, id)?;
            self.header.last_folder = id;
        }
        Ok(())
    }

    /// Stops the change unless the count may go up to `id`.
    pub fn require_reserved(&mut self, pages: &mut dyn WritePages, id: FolderId) -> Result<()> {
        if self.header.folder_limit.is_none() {
            self.allow_further_ids(pages, SKIPPED_FOLDER_IDS)?;
        }
        match self.header.folder_limit {
            Some(limit) if id.0 > limit.0 => Err(Stop::Unreserved(id)),
            _ => Ok(()),
        }
    }

    /// Lets the count go so many values beyond where it is now.
    pub(super) fn allow_further_ids(&mut self, pages: &mut dyn WritePages, ids: u64) -> Result<()> {
        if level::allows(pages, RESERVING_LEVEL)? {
            self.header.folder_limit = Some(beyond(self.header.last_folder, ids));
        }
        Ok(())
    }
}

fn beyond(id: FolderId, ids: u64) -> FolderId {
    FolderId(id.0.saturating_add(ids as u32))
}

/// The first step. It also saves any skip that is due, which would otherwise pass over the reservation.
pub(crate) fn reserve(
    pages: &mut dyn WritePages,
    address: &Address,
    id: FolderId,
    now: Time,
) -> Result<()> {
    crate::request::raising::follow(pages, now.cluster_level)?;
    floor::save_in_listing(pages, address, now.timeline)?;
    let Some(mut mailbox) = Mailbox::find(pages, address)? else {
        return Ok(());
    };
    mailbox.ensure_tree(pages)?;
    mailbox.id_salt = mailbox.arrival.skips(now.skips);
    (mailbox.header).enter(mailbox.arrival.timeline(now.timeline), mailbox.id_salt);
    mailbox.skip_folder_ids(pages)?;
    let reserved = &mut mailbox.header.reserved_folder;
    *reserved = Some(FolderId(reserved.map_or(id.0, |it| it.0.max(id.0))));
    mailbox.save(pages)
}

/// The last step, once the coordinator has noted the first.
pub(crate) fn confirm(pages: &mut dyn WritePages, address: &Address, id: FolderId) -> Result<()> {
    let Some(mut mailbox) = Mailbox::find(pages, address)? else {
        return Ok(());
    };
    let (header, limit) = (&mut mailbox.header, beyond(id, SKIPPED_FOLDER_IDS));
    // The account may have been deleted and added again since the first step.
    if header.reserved_folder.is_none_or(|it| it.0 < id.0)
        || header.folder_limit.is_some_and(|it| it.0 >= limit.0)
    {
        return Ok(());
    }
    header.folder_limit = Some(limit);
    mailbox.save(pages)
}
