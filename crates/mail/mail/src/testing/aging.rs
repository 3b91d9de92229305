//! Turns today's records back into those of format level 2, which this build reads but never writes.

use candor_store::WritePages;
use candor_tree::Tree;

use crate::account::{directory, graveyard};
use crate::folder::rows::Rows;
use crate::job::Result;
use crate::schema::keys::{self, ChangeList};
use crate::schema::{FolderState, level, records};
use crate::tails::worklist::Worklist;

/// Afterwards no folder has runs of flags, and no account is listed for the packing of its tails.
/// The next change raises the level again, and so begins a conversion.
pub(crate) fn age_database(pages: &mut dyn WritePages) -> Result<()> {
    for address in directory::list(pages, None)? {
        for list in [Worklist::Soon, Worklist::Later] {
            graveyard::TREE.delete(pages, &list.key(&address))?;
        }
        if let Some(root) = directory::require(pages, &address)?.root {
            age_account(pages, Tree::at(root))?;
        }
    }
    level::set(pages, 2)
}

fn age_account(pages: &mut dyn WritePages, tree: Tree) -> Result<()> {
    for key in records::keys(pages, tree, keys::every::folder(), usize::MAX)? {
        let mut folder: FolderState = records::require(pages, tree, &key)?;
        for key in records::keys(pages, tree, keys::entries(folder.id), usize::MAX)? {
            let uid = keys::parse_uid(&key)?;
            let entry = Rows::new(tree, &folder).require(pages, uid)?;
            records::put(pages, tree, &key, &entry)?;
            let index_key = ChangeList::Changes.key(folder.id, entry.modseq, uid);
            tree.put(pages, &index_key, &[])?;
        }
        (folder.has_runs, folder.converted_chunks) = (false, 0);
        folder.save(pages, tree)?;
    }
    for runs in keys::every::part_of_runs() {
        _ = tree.delete_range(pages, runs, usize::MAX)?;
    }
    Ok(())
}
