//! The way from the root to a leaf.

use candor_store::{PageId, ReadPages};

use super::Tree;
use super::node::{MAX_LEVEL, Node};
use crate::error::Result;

#[derive(Clone, Copy)]
pub(super) enum Target<'k> {
    /// The leaf where this key belongs.
    At(&'k [u8]),
    /// The leaf where the keys just below this one belong.
    Before(&'k [u8]),
    End,
}

/// A branch, and which of its children was taken.
#[derive(Clone, Copy)]
pub(super) struct Turn {
    pub page: PageId,
    pub index: usize,
}

pub(super) struct Path {
    turns: [Turn; MAX_LEVEL as usize],
    depth: usize,
    pub leaf: PageId,
}

impl Path {
    /// Reads the root and the branches, but not a leaf below them. The tree has no head.
    pub fn find(pages: &mut (impl ReadPages + ?Sized), tree: Tree, target: Target) -> Result<Self> {
        let mut page = tree.root;
        let mut turns = [Turn { page, index: 0 }; MAX_LEVEL as usize];
        let mut node = Node::read_plain_root(pages, page)?;
        let depth = usize::from(node.level());
        for (turn, child_level) in turns.iter_mut().zip((0..node.level()).rev()) {
            let following = match target {
                Target::At(key) => node.partition_point(1, |bound| bound <= key)?,
                Target::Before(key) => node.partition_point(1, |bound| bound < key)?,
                Target::End => node.count().max(1),
            };
            let index = following - 1;
            *turn = Turn { page, index };
            page = node.child(index)?;
            if child_level == 0 {
                break;
            }
            node = Node::read_at_level(pages, page, child_level)?;
        }
        let leaf = page;
        Ok(Self { turns, depth, leaf })
    }

    pub fn read_leaf<'p>(&self, pages: &'p mut (impl ReadPages + ?Sized)) -> Result<Node<'p>> {
        Node::read_at_level(pages, self.leaf, 0)
    }

    /// From the root down.
    pub fn turns(&self) -> &[Turn] {
        &self.turns[..self.depth]
    }

    /// The key at which the next leaf takes over. It is above a [`Target::At`] whatever the pages
    /// hold, so a walk that follows these bounds always ends.
    pub fn upper_bound<'p>(
        &self,
        pages: &'p mut (impl ReadPages + ?Sized),
    ) -> Result<Option<&'p [u8]>> {
        for turn in self.turns().iter().rev() {
            if turn.index + 1 < Node::read(pages, turn.page)?.count() {
                return Node::read(pages, turn.page)?.key(turn.index + 1).map(Some);
            }
        }
        Ok(None)
    }

    /// The key at which this leaf takes over from the one before. Likewise, it is always below a
    /// [`Target::Before`].
    pub fn lower_bound<'p>(
        &self,
        pages: &'p mut (impl ReadPages + ?Sized),
    ) -> Result<Option<&'p [u8]>> {
        match self.turns().iter().rfind(|turn| turn.index > 0) {
            Some(turn) => Node::read(pages, turn.page)?.key(turn.index).map(Some),
            None => Ok(None),
        }
    }
}
