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
use crate::{ModSeq, Uid};

/// For each step of the count.
pub const SKIPPED_UIDS: u32 = 1 << 16;
const SKIPPED_MODSEQS: u64 = 1 << 20;
const SKIPPED_FOLDER_IDS: u64 = 128;
/// A quarter of the UIDVALIDITYs that an address has in one timeline.
const MAX_SKIPPED_FOLDER_IDS: u32 = 1 << 17;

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

    /// What the next arrival gets. A skip never takes more than half of the UIDs that are left.
    pub fn next_uid(&self) -> Uid {
        let steps = self.skips.modseqs.saturating_sub(self.skips.uids);
        let most = u64::from(u32::MAX - self.uid_next.0) / 2;
        Uid(self.uid_next.0 + steps.saturating_mul(SKIPPED_UIDS.into()).min(most) as u32)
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
        let steps = self.id_salt.saturating_sub(self.header.folder_skips);
        if steps == 0 {
            return Ok(());
        }
        // Without this record, the gap would pass for folders that an earlier release has deleted.
        let tree = self.ensure_tree(pages)?;
        Past::edit(pages, tree, |_| {})?;
        let last = &mut self.header.last_folder.0;
        let most = MAX_SKIPPED_FOLDER_IDS.min((u32::MAX - *last) / 2);
        *last += steps.saturating_mul(SKIPPED_FOLDER_IDS).min(most.into()) as u32;
        self.header.folder_skips = self.id_salt;
        self.save(pages)
    }
}
