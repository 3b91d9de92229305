//! Going on without a node that no copy has.

use candor_store::{PageId, ReadPages, WritePages};

use super::Tree;
use super::node::Node;
use super::remove::remove_entries;
use crate::error::{Result, unless_damaged};
use crate::space::{self, Extent};
use crate::value;

impl Tree {
    /// Gives up the damaged node that stands in the way to `key`, and all the keys under it. Returns
    /// its page, which is sound again. The pages that it referred to stay allocated for good.
    pub fn cut_out(
        self,
        pages: &mut (impl WritePages + ?Sized),
        key: &[u8],
    ) -> Result<Option<PageId>> {
        let base = unless_damaged(self.base(pages))?.unwrap_or(self);
        let stretch = base.survey_leaf(pages, key, |_| {})?;
        let Some(&lost) = stretch.path.last().filter(|_| stretch.is_damaged) else {
            return Ok(None);
        };
        pages.overwrite(lost)?;
        for pair in stretch.path.windows(2).rev() {
            let (parent, child) = (pair[0], pair[1]);
            space::free(pages, Extent::single(child))?;
            let node = Node::read(pages, parent)?;
            if parent == base.root || node.count() > 1 {
                let index = node.partition_point(1, |bound| bound <= key)? - 1;
                remove_entries(pages, parent, index..index + 1)?;
                break;
            }
        }
        value::forget_empty_drafts_of(pages, self)?;
        Ok(Some(lost))
    }

    /// Whether the page is a branch below the root. It reads only the nodes above the lowest branches.
    pub(crate) fn has_branch(
        self,
        pages: &mut (impl ReadPages + ?Sized),
        branch: PageId,
    ) -> Result<bool> {
        let base = unless_damaged(self.base(pages))?.unwrap_or(self);
        if base != self && base.root == branch {
            return Ok(true);
        }
        let mut parents = vec![(base.root, None)];
        while let Some((page, level)) = parents.pop() {
            let node = unless_damaged(Node::read(pages, page))?.filter(|it| !it.is_head());
            let is_parent = |it: &Node| it.level() > 1 && level.is_none_or(|at| at == it.level());
            let Some(node) = node.filter(is_parent) else {
                continue;
            };
            for index in 0..node.count() {
                match node.child(index)? {
                    child if child == branch => return Ok(true),
                    child if node.level() > 2 => parents.push((child, Some(node.level() - 1))),
                    _ => {}
                }
            }
        }
        Ok(false)
    }
}
