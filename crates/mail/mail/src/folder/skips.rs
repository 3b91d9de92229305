//! Skipping the UIDs and MODSEQs that clients may have seen, and that every disk has forgotten.
//!
//! The coordinator's record has a count, which rises whenever no trusted copy can vouch for the end of
//! the log. A folder remembers how much of it it has heeded, and skips for the rest: MODSEQs at its next
//! change, UIDs at its next arrival. If that change is forgotten too, the next count skips further.

use candor_store::WritePages;

use crate::account::mailbox::Mailbox;
use crate::job::Result;
use crate::job::stop::increase;
use crate::schema::{FolderState, Past};
use crate::{FolderId, ModSeq, Uid};

/// For each step of the count.
pub const SKIPPED_UIDS: u32 = 1 << 16;
const SKIPPED_MODSEQS: u64 = 1 << 20;
pub(super) const SKIPPED_FOLDER_IDS: u64 = 128;
/// A restored coordinator can raise the count by thousands at once, and an address has only 524,288
/// UIDVALIDITYs in one timeline. So the steps beyond these skip fewer.
const FULL_FOLDER_STEPS: u64 = 256;
const SKIPPED_FOLDER_IDS_LATER: u64 = 8;

/// The last id that counts as used after so many steps. Each further step gives a higher one.
pub(crate) fn skipped_to(last: FolderId, steps: u64) -> FolderId {
    let full = steps.min(FULL_FOLDER_STEPS);
    let later = (steps - full).saturating_mul(SKIPPED_FOLDER_IDS_LATER);
    let skipped = later.saturating_add(full * SKIPPED_FOLDER_IDS);
    FolderId(last.0 + skipped.min(u64::from(u32::MAX - last.0) / 2) as u32)
}

/// Whether a skip may lie between two MODSEQs of a folder. The earlier one may have been forgotten.
pub fn may_have_skipped(from: ModSeq, to: ModSeq) -> bool {
    to.0.saturating_sub(from.0) >= SKIPPED_MODSEQS / 2
}

impl FolderState {
    /// The folder as a change should see it. Nothing is saved unless something else changes.
    pub fn heeding(mut self, count: u64) -> Result<Self> {
        let steps = count.saturating_sub(self.skips.modseqs);
        let skipped = steps.saturating_mul(SKIPPED_MODSEQS);
        if steps > 0 {
            self.skips.left_at = self.highest_modseq;
        }
        self.highest_modseq.0 = increase(self.highest_modseq.0, skipped)?;
        self.skips.modseqs += steps;
        Ok(self)
    }

    /// The same for a long change, whose `modseq` tells what it saw when it began.
    pub fn heeding_as_for(mut self, modseq: ModSeq) -> Self {
        let steps = modseq.0.saturating_sub(self.highest_modseq.0) / SKIPPED_MODSEQS;
        if steps > 0 {
            self.skips.left_at = self.highest_modseq;
        }
        self.highest_modseq.0 += steps * SKIPPED_MODSEQS;
        self.skips.modseqs = self.skips.modseqs.saturating_add(steps);
        self
    }

    /// What the next arrival gets. Once a skip has taken half of the UIDs that are left, its further
    /// steps are shorter. It always leaves a quarter.
    pub fn next_uid(&self) -> Uid {
        let steps = self.skips.modseqs.saturating_sub(self.skips.uids);
        let (half, step) = (
            u64::from(u32::MAX - self.uid_next.0) / 2,
            u64::from(SKIPPED_UIDS),
        );
        let full = steps.min(half.div_ceil(step));
        let later = (steps - full).saturating_mul((half / 2).isqrt());
        Uid(self.uid_next.0 + ((full * step).min(half) + later.min(half / 2)) as u32)
    }

    /// The caller has checked that the folder has room.
    pub fn take_uid(&mut self) -> Uid {
        let uid = self.next_uid();
        (self.uid_next, self.skips.uids) = (Uid(uid.0 + 1), self.skips.modseqs);
        uid
    }
}

impl Mailbox<'_> {
    /// Before a change takes a folder's id or a UIDVALIDITY.
    pub fn skip_folder_ids(&mut self, pages: &mut dyn WritePages) -> Result<()> {
        self.raise_count_above_floor(pages)?;
        let steps = self.id_salt.saturating_sub(self.header.folder_skips);
        if steps == 0 {
            return Ok(());
        }
        // Without this record, the gap would pass for folders that an earlier release has deleted.
        let tree = self.ensure_tree(pages)?;
        Past::edit(pages, tree, |_| {})?;
        let reserved = self.header.reserved_folder.take().map_or(0, |it| it.0);
        let from = FolderId(self.header.last_folder.0.max(reserved));
        self.header.last_folder = skipped_to(from, steps);
        // If this skip is forgotten, the next one goes one step further.
        let step = skipped_to(from, steps + 1).0 - self.header.last_folder.0;
        self.allow_further_ids(pages, step.into())?;
        self.header.folder_skips = self.id_salt;
        self.save(pages)
    }
}
