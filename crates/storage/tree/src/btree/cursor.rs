//! Scanning a range of keys in either direction.

use std::ops::Range;

use candor_store::{PageId, ReadPages};

use super::node::{Entry, Node};
use super::path::{Path, Target, Turn};
use super::{Key, KeyRange, Tree, join};
use crate::error::Result;

pub(super) const MAX_READ_AHEAD: usize = 16;

#[derive(Clone, Copy, Debug)]
enum Direction {
    Forward,
    Backward,
}

impl Direction {
    fn take(self, indexes: &mut Range<usize>) -> Option<usize> {
        match self {
            Self::Forward => indexes.next(),
            Self::Backward => indexes.next_back(),
        }
    }

    fn peek(self, indexes: &Range<usize>) -> Option<usize> {
        self.take(&mut indexes.clone())
    }
}

/// A scan within one job. The tree must not be changed while the cursor is in use.
#[derive(Debug)]
pub struct Cursor {
    /// Its base, once the scan has begun.
    tree: Tree,
    root: PageId,
    /// The entries of the head that are still to come. Absent until the scan begins.
    in_head: Option<Range<usize>>,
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
            root: tree.root,
            in_head: None,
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
        let mut in_head = match self.in_head.clone() {
            Some(indexes) => indexes,
            None => self.begin(pages)?,
        };
        if let Some(index) = self.direction.take(&mut in_head) {
            let key = Key::from_slice(Node::read(pages, self.root)?.key(index)?);
            if self.pass_base_over(pages, key)? {
                self.in_head = Some(in_head);
                return Node::read(pages, self.root)?.entry(index).map(Some);
            }
        }
        self.peek_base(pages)?;
        match self.direction.take(&mut self.indexes) {
            Some(index) => Node::read(pages, self.leaf)?.entry(index).map(Some),
            None => Ok(None),
        }
    }

    fn begin(&mut self, pages: &mut (impl ReadPages + ?Sized)) -> Result<Range<usize>> {
        let mut in_head = 0..0;
        if !self.rest.is_empty()
            && let Some(head) = self.tree.head(pages)?
        {
            in_head = head.read(pages)?.indexes_in(&self.rest)?;
            self.tree = head.base;
        }
        self.in_head = Some(in_head.clone());
        Ok(in_head)
    }

    /// Takes the scan of the base past a key of the head. False if another key comes first.
    fn pass_base_over(&mut self, pages: &mut (impl ReadPages + ?Sized), key: Key) -> Result<bool> {
        // Nothing comes before a key at the very edge of the range, so that needs no leaf.
        if self.indexes.is_empty() {
            let following = join(&[&key, &[0]]);
            match self.direction {
                Direction::Forward if self.rest.start == key => {
                    self.rest.start = following;
                    return Ok(true);
                }
                Direction::Backward if self.rest.end == Some(following) => {
                    self.rest.end = Some(key);
                    return Ok(true);
                }
                _ => {}
            }
        }
        let Some(index) = self.peek_base(pages)? else {
            return Ok(true);
        };
        let order = key[..].cmp(Node::read(pages, self.leaf)?.key(index)?);
        if order.is_eq() {
            self.direction.take(&mut self.indexes);
        }
        Ok(match self.direction {
            Direction::Forward => order.is_le(),
            Direction::Backward => order.is_ge(),
        })
    }

    /// The index of the base's next entry, in `self.leaf`.
    fn peek_base(&mut self, pages: &mut (impl ReadPages + ?Sized)) -> Result<Option<usize>> {
        while self.indexes.is_empty() && !self.in_last_leaf && !self.rest.is_empty() {
            self.enter_next_leaf(pages)?;
        }
        Ok(self.direction.peek(&self.indexes))
    }

    pub(super) fn leaves_entered(&self) -> usize {
        self.leaves_entered
    }

    /// The leaf that the scan has reached.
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
