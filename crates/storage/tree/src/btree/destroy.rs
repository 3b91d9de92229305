//! Freeing a whole tree.

use candor_store::WritePages;

use super::Tree;
use super::node::Node;
use super::path::{Path, Target};
use super::remove::remove_entries;
use crate::error::Result;
use crate::space::{self, Extent};
use crate::step::{self, Progress};
use crate::value;

impl Tree {
    /// Frees at most `limit` leaves or chunks, and reads no leaf but those of drafts. Between steps
    /// the tree is valid, with fewer keys. After `Done` it must not be used again, unless it is a
    /// fixed tree: that is left empty.
    ///
    /// The tree's drafts are freed first, since they must not outlive its root. Its finished large
    /// values are known only to the caller, who must delete or discard them beforehand.
    pub fn destroy(self, pages: &mut (impl WritePages + ?Sized), limit: usize) -> Result<Progress> {
        let mut budget = step::budget(limit);
        if value::reclaim_drafts_of(pages, self, &mut budget)? == Progress::More {
            return Ok(Progress::More);
        }
        let base = self.base(pages)?;
        for _ in 0..budget {
            let path = Path::find(pages, base, Target::End)?;
            if path.turns().is_empty() {
                if base != self {
                    space::free(pages, Extent::single(base.root))?;
                }
                if space::is_reserved(self.root) {
                    pages.overwrite(self.root)?;
                } else {
                    space::free(pages, Extent::single(self.root))?;
                }
                return Ok(Progress::Done);
            }
            space::free(pages, Extent::single(path.leaf))?;
            for turn in path.turns().iter().rev() {
                if turn.page == base.root || Node::read(pages, turn.page)?.count() > 1 {
                    remove_entries(pages, turn.page, turn.index..turn.index + 1)?;
                    break;
                }
                space::free(pages, Extent::single(turn.page))?;
            }
        }
        Ok(Progress::More)
    }
}
