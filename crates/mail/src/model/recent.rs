//! IMAP4rev1's \Recent. A folder keeps only the first UID that no session has claimed.

use candor_store::WritePages;

use super::Result;
use super::mailbox::Mailbox;
use super::marks::Mark;
use crate::{FolderId, Uid};

impl Mailbox<'_> {
    /// Gives the first UID that was unclaimed. No MODSEQ changes, since no other session can tell.
    pub fn claim_recent(
        &self,
        pages: &mut dyn WritePages,
        folder: FolderId,
        before: Uid,
    ) -> Result<Uid> {
        let mut folder = self.folder(pages, folder)?;
        let (first, before) = (folder.first_recent, before.min(folder.uid_next));
        if first < before {
            let later = self.marked(pages, &folder, Mark::Present, before.0..=u32::MAX)?;
            (folder.first_recent, folder.recent) = (before, later.len());
            folder.save(pages, self.tree()?)?;
        }
        Ok(first)
    }
}
