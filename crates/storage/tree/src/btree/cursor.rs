//! Scanning a range of keys in either direction.

use std::ops::Range;

use candor_store::{PageId, ReadPages};

use super::node::{Entry, Node};
use super::path::{Path, Target, Turn};
use super::{Key, KeyRange, Tree};
use crate::error::Result;

pub(super) const MAX_READ_AHEAD: usize = 16;

#[derive(Clone, Copy, Debug)]
enum Direction {
    Forward,
    Backward,
}

/// A scan within one job. The tree must not be changed while the cursor is in use.
#[derive(Debug)]
pub struct Cursor {
    tree: Tree,
    direction: Direction,
    /// The part of the range that lies beyond the current leaf.
    rest: KeyRange,
    in_last_leaf: bool,
    leaf: PageId,
    indexes: Range<usize>,
    leaves_entered: usize,
}

impl Tree {
    pub fn forward(self, range: KeyRange) -> Cursor {
        Cursor::new(self, range, Direction::Forward)
    }

    pub fn backward(self, range: KeyRange) -> Cursor {
        Cursor::new(self, range, Direction::Backward)
    }
}

impl Cursor {
    fn new(tree: Tree, range: KeyRange, direction: Direction) -> Self {
        Self {
            tree,
            direction,
            rest: range,
            in_last_leaf: false,
            leaf: tree.root,
            indexes: 0..0,
            leaves_entered: 0,
        }
    }

    /// For a scan that will go to the end of its range. It reads ahead from the first leaf on.
    pub fn exhaustive(mut self) -> Self {
        self.leaves_entered = MAX_READ_AHEAD;
        self
    }

    pub fn next<'p>(
        &mut self,
        pages: &'p mut (impl ReadPages + ?Sized),
    ) -> Result<Option<Entry<'p>>> {
        loop {
            let index = match self.direction {
                Direction::Forward => self.indexes.next(),
                Direction::Backward => self.indexes.next_back(),
            };
            if let Some(index) = index {
                return Node::read(pages, self.leaf)?.entry(index).map(Some);
            }
            if self.in_last_leaf || self.rest.is_empty() {
                return Ok(None);
            }
            self.enter_next_leaf(pages)?;
        }
    }

    /// The leaf that the last entry came from.
    pub(crate) fn leaf(&self) -> PageId {
        self.leaf
    }

    /// Each leaf is found afresh from the root, by the bound that the last one ended at. The same
    /// bound tells when the range is over, so no leaf outside it is read.
    fn enter_next_leaf(&mut self, pages: &mut (impl ReadPages + ?Sized)) -> Result<()> {
        let target = match (self.direction, &self.rest.end) {
            (Direction::Forward, _) => Target::At(&self.rest.start),
            (Direction::Backward, Some(end)) => Target::Before(end),
            (Direction::Backward, None) => Target::End,
        };
        let path = Path::find(pages, self.tree, target)?;
        // Most scans end in their first leaf, or just over its edge.
        if let (2.., Some(&parent)) = (self.leaves_entered, path.turns().last()) {
            self.read_ahead(pages, parent)?;
        }
        let indexes = path.read_leaf(pages)?.indexes_in(&self.rest)?;

        let bound = match self.direction {
            Direction::Forward => path.upper_bound(pages)?,
            Direction::Backward => path.lower_bound(pages)?,
        };
        match (bound, self.direction) {
            (None, _) => self.in_last_leaf = true,
            (Some(key), Direction::Forward) => self.rest.start = Key::from_slice(key),
            (Some(key), Direction::Backward) => self.rest.end = Some(Key::from_slice(key)),
        }
        self.leaf = path.leaf;
        self.indexes = indexes;
        self.leaves_entered += 1;
        Ok(())
    }

    /// The longer the scan has run, the further it is likely to go.
    fn read_ahead(&self, pages: &mut (impl ReadPages + ?Sized), parent: Turn) -> Result<()> {
        for distance in 1..=(2 * self.leaves_entered).min(MAX_READ_AHEAD) {
            let node = Node::read(pages, parent.page)?;
            let index = match self.direction {
                Direction::Forward => {
                    let index = parent.index + distance;
                    if index >= node.count() || !self.rest.ends_after(node.key(index)?) {
                        break;
                    }
                    index
                }
                Direction::Backward => match parent.index.checked_sub(distance) {
                    Some(index) if node.key(index + 1)? > self.rest.start.as_slice() => index,
                    _ => break,
                },
            };
            let leaf = node.child(index)?;
            pages.prefetch(leaf);
        }
        Ok(())
    }
}
