//! Going through a tree leaf by leaf, past whatever is damaged.

use candor_store::{PageId, ReadPages};

use super::cursor::MAX_READ_AHEAD;
use super::node::{Entry, Node};
use super::{KeyRange, Tree};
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
    /// entry that stays in it is met all the same. The head's entries come after the leaf's, and are
    /// visited even if that is damaged.
    pub fn survey(
        self,
        pages: &mut (impl ReadPages + ?Sized),
        from: &[u8],
        mut visit: impl FnMut(Entry),
    ) -> Result<Stretch> {
        let Some(head) = unless_damaged(self.head(pages))?.flatten() else {
            return self.survey_leaf(pages, from, visit);
        };
        let payload = *head.read(pages)?.payload();
        let node = Node::open(head.page, &payload)?;
        let mut stretch = head.base.survey_leaf(pages, from, |entry| {
            if !matches!(node.find_in_head(entry.0), Ok(Some(_))) {
                visit(entry);
            }
        })?;
        let mut range = KeyRange::new(from..);
        range.end = stretch.end.as_deref().map(Into::into);
        for index in node.indexes_in(&range)? {
            visit(node.entry(index)?);
        }
        stretch.path.insert(0, head.page);
        Ok(stretch)
    }

    /// For a tree that has no head.
    pub(super) fn survey_leaf(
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
                None => Node::read_plain_root(pages, page),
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
