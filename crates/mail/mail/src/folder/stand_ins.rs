//! Which folder a restore has made for one that was gone. A later restore then knows it by any name.

use candor_store::{Epoch, ReadPages, WritePages};

use crate::FolderId;
use crate::account::mailbox::Mailbox;
use crate::folder::names::MAX_NAMES;
use crate::job::Result;
use crate::schema::{StandIn, keys, records};

impl Mailbox<'_> {
    pub fn note_stand_in(
        &mut self,
        pages: &mut dyn WritePages,
        (timeline, gone): (Epoch, FolderId),
        name: &str,
    ) -> Result<()> {
        let folder = self.folder_named(pages, name)?.id;
        let tree = self.ensure_tree(pages)?;
        records::put(
            pages,
            tree,
            &keys::stand_in(timeline, gone),
            &StandIn { folder },
        )
    }

    /// Each folder of that timeline with its stand-in, which may have been deleted since.
    pub fn stand_ins(
        &self,
        pages: &mut dyn ReadPages,
        timeline: Epoch,
    ) -> Result<Vec<(FolderId, FolderId)>> {
        let Some(tree) = self.tree else {
            return Ok(Vec::new());
        };
        let mut all = Vec::new();
        for key in records::keys(pages, tree, keys::stand_ins(timeline), MAX_NAMES as usize)? {
            let StandIn { folder } = records::require(pages, tree, &key)?;
            all.push((keys::parse_gone_folder(&key)?, folder));
        }
        Ok(all)
    }
}
