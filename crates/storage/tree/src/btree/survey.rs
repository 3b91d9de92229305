//! Going through a tree leaf by leaf, past whatever is damaged.

use candor_store::{PageId, ReadPages};

use super::Tree;
use super::cursor::MAX_READ_AHEAD;
use super::node::{Entry, Node};
use crate::error::{Result, unless_damaged};

/// The keys of one leaf, or all the keys under one damaged node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stretch {
    /// From the root down to that leaf or node.
    pub path: Vec<PageId>,
    pub is_damaged: bool,
    pub start: Vec<u8>,
    /// Where the next stretch starts, if there is one.
    pub end: Option<Vec<u8>>,
}

impl Tree {
    /// The stretch that holds `from`, whose entries from there on are visited. Start from the empty
    /// key, and carry on from each stretch's end. The tree may change between calls: every page and
    /// entry that stays in it is met all the same.
    pub fn survey(
        self,
        pages: &mut (impl ReadPages + ?Sized),
        from: &[u8],
        mut visit: impl FnMut(Entry),
    ) -> Result<Stretch> {
        let mut stretch = Stretch {
            path: Vec::new(),
            is_damaged: false,
            start: Vec::new(),
            end: None,
        };
        let (mut page, mut level) = (self.root, None);
        loop {
            stretch.path.push(page);
            let node = match level {
                Some(level) => Node::read_at_level(pages, page, level),
                None => Node::read(pages, page),
            };
            let Some(node) = unless_damaged(node)? else {
                stretch.is_damaged = true;
                return Ok(stretch);
            };
            if node.is_leaf() {
                for index in node.search(from)?.0..node.count() {
                    visit(node.entry(index)?);
                }
                return Ok(stretch);
            }
            let next = node.partition_point(1, |key| key <= from)?;
            if next > 1 {
                stretch.start = node.key(next - 1)?.to_vec();
            }
            if next < node.count() {
                stretch.end = Some(node.key(next)?.to_vec());
            }
            (page, level) = (node.child(next - 1)?, Some(node.level() - 1));
            if level == Some(0) {
                let ahead = (next..node.count()).take(MAX_READ_AHEAD);
                for leaf in ahead.map(|at| node.child(at)).collect::<Vec<_>>() {
                    pages.prefetch(leaf?);
                }
            }
        }
    }
}
