//! Checking a tree's structure, and listing its pages.

use candor_store::{PageId, ReadPages};

use super::cursor::MAX_READ_AHEAD;
use super::node::Node;
use super::{KeyRange, Tree};
use crate::error::Result;
use crate::space;
use crate::step;

impl Tree {
    /// Checks the whole tree in one job, and visits each of its pages once.
    /// For a tree that may have more pages than a job may touch, use [`Tree::check_step`].
    pub fn check(
        self,
        pages: &mut (impl ReadPages + ?Sized),
        visit: impl FnMut(PageId),
    ) -> Result<()> {
        self.check_leaves(pages, &[], usize::MAX, visit).map(drop)
    }

    /// Like [`Tree::check`], for at most `limit` leaves. Start `from` the empty key, and carry on
    /// from the key that is returned, until there is none.
    pub fn check_step(
        self,
        pages: &mut (impl ReadPages + ?Sized),
        from: &[u8],
        limit: usize,
        visit: impl FnMut(PageId),
    ) -> Result<Option<Vec<u8>>> {
        self.check_leaves(pages, from, step::budget(limit), visit)
    }

    fn check_leaves(
        self,
        pages: &mut (impl ReadPages + ?Sized),
        from: &[u8],
        leaves_left: usize,
        visit: impl FnMut(PageId),
    ) -> Result<Option<Vec<u8>>> {
        let mut checker = Checker {
            from,
            leaves_left,
            visit,
        };
        if let Some(head) = self.head(pages)?
            && from.is_empty()
        {
            (checker.visit)(head.page);
            check_entries(head.read(pages)?, &KeyRange::all())?;
        }
        let base = self.base(pages)?;
        checker.check_subtree(pages, base.root, None, &KeyRange::all())
    }
}

struct Checker<'k, Visit> {
    from: &'k [u8],
    leaves_left: usize,
    visit: Visit,
}

impl<Visit: FnMut(PageId)> Checker<'_, Visit> {
    /// A page that is linked twice is caught too, since its keys can't lie in both ranges.
    fn check_subtree(
        &mut self,
        pages: &mut (impl ReadPages + ?Sized),
        page: PageId,
        level: Option<u8>,
        range: &KeyRange,
    ) -> Result<Option<Vec<u8>>> {
        // Otherwise an earlier step has been here.
        if range.start.as_slice() >= self.from {
            (self.visit)(page);
        }
        let node = match level {
            Some(level) => Node::read_at_level(pages, page, level)?,
            None => Node::read_plain_root(pages, page)?,
        };
        if node.count() == 0 && (level.is_some() || !node.is_leaf()) {
            return Err(node.malformed("the node is empty"));
        }
        check_entries(node, range)?;
        if node.is_leaf() {
            self.leaves_left -= 1;
            return Ok(None);
        }

        let child_level = node.level() - 1;
        let mut children = children(node, range)?;
        children.retain(|(_, range)| range.ends_after(self.from));
        for (index, (child, range)) in children.iter().enumerate() {
            if self.leaves_left == 0 {
                return Ok(Some(range.start.to_vec()));
            }
            if child_level == 0 {
                let ahead = MAX_READ_AHEAD.min(self.leaves_left);
                for &(leaf, _) in children[index..].iter().take(ahead) {
                    pages.prefetch(leaf);
                }
            }
            if let Some(resume) = self.check_subtree(pages, *child, Some(child_level), range)? {
                return Ok(Some(resume));
            }
        }
        Ok(None)
    }
}

fn check_entries(node: Node, range: &KeyRange) -> Result<()> {
    node.cells_by_address()?;
    let mut previous = range.start.as_slice();
    for index in 0..node.count() {
        let key = node.key(index)?;
        let in_order = match index {
            0 if node.is_leaf() => key >= previous,
            0 if key.is_empty() => continue,
            0 => false,
            _ => key > previous,
        };
        if !in_order || !range.ends_after(key) {
            return Err(node.malformed("a key is out of order"));
        }
        previous = key;
    }
    Ok(())
}

/// A branch's children, each with the keys that it may hold.
fn children(node: Node, range: &KeyRange) -> Result<Vec<(PageId, KeyRange)>> {
    let mut children = Vec::with_capacity(node.count());
    for index in 0..node.count() {
        let child = node.child(index)?;
        if space::is_reserved(child) {
            return Err(node.malformed("a child is a reserved page"));
        }
        let mut child_range = range.clone();
        if index > 0 {
            child_range.start = node.key(index)?.into();
        }
        if index + 1 < node.count() {
            child_range.end = Some(node.key(index + 1)?.into());
        }
        children.push((child, child_range));
    }
    Ok(children)
}
