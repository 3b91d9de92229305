//! The one way to read a folder's messages with their flags and MODSEQs.

use candor_store::ReadPages;
use candor_tree::{Finder, Tree};

use crate::account::mailbox::Mailbox;
use crate::folder::marks::Mark;
use crate::job::{Result, Stop};
use crate::schema::keys::{self, ChangeList};
use crate::schema::{Entry, FolderState, records};
use crate::{FolderId, ModSeq, Uid, UidSet};

/// With more changes than this, it is cheaper to look at each message than to read the index again
/// for each reply.
const MAX_INDEXED_CHANGES: u64 = 8192;

/// It lives within one job, and is quickest in ascending order of UID. The tree must not be changed
/// meanwhile.
pub(crate) struct Rows {
    folder: FolderId,
    entries: Finder,
}

impl Rows {
    pub fn new(tree: Tree, folder: &FolderState) -> Self {
        Self {
            folder: folder.id,
            entries: Finder::new(tree),
        }
    }

    pub fn get(&mut self, pages: &mut dyn ReadPages, uid: Uid) -> Result<Option<Entry>> {
        records::get_near(pages, &mut self.entries, &keys::entry(self.folder, uid))
    }

    /// For a UID that a set or an index has named.
    pub fn require(&mut self, pages: &mut dyn ReadPages, uid: Uid) -> Result<Entry> {
        let entry = self.get(pages, uid)?;
        entry.ok_or_else(|| Stop::Broken(format!("UID {} has no entry", uid.0)))
    }
}

impl Mailbox<'_> {
    /// Those of `uids` that exist, less some or all that have not changed.
    pub fn maybe_changed(
        &self,
        pages: &mut dyn ReadPages,
        folder: &FolderState,
        uids: &UidSet,
        changed_since: ModSeq,
    ) -> Result<UidSet> {
        if changed_since >= folder.highest_modseq {
            return Ok(UidSet::new());
        }
        // The index comes first, so that a few changes cost the same in a folder of any size.
        if changed_since > ModSeq(0) && folder.messages > 0 {
            let range = ChangeList::Changes.after(folder.id, keys::end_of(changed_since));
            let (mut cursor, mut changed) = (self.tree()?.forward(range), UidSet::new());
            for _ in 0..uids.len().min(MAX_INDEXED_CHANGES) {
                match cursor.next(pages)? {
                    Some((key, _)) => changed.insert(ChangeList::parse(key)?.1.0),
                    None => return Ok(changed & uids),
                };
            }
        }
        self.marked_among(pages, folder, Mark::Present, uids)
    }
}
