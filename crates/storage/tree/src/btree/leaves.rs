//! Lists a tree's leaves without reading them, for a caller that remembers what each version of a leaf holds.

use candor_store::{PageId, ReadPages};

use super::Tree;
use super::node::{Entry, Node};
use super::path::{Path, Target};
use crate::error::Result;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Leaf {
    pub page: PageId,
    /// Where the next leaf takes over, if there is one.
    pub end: Option<Vec<u8>>,
}

impl Tree {
    /// The leaf where that key belongs, and those that follow it under the same branch. The tree has no head.
    pub fn leaves_from(
        self,
        pages: &mut (impl ReadPages + ?Sized),
        from: &[u8],
    ) -> Result<Vec<Leaf>> {
        let path = Path::find(pages, self, Target::At(from))?;
        let Some(&turn) = path.turns().last() else {
            let (page, end) = (path.leaf, None);
            return Ok(vec![Leaf { page, end }]);
        };
        let (branch, mut leaves) = (Node::read(pages, turn.page)?, Vec::new());
        let last = branch.count().saturating_sub(1).max(turn.index);
        for index in turn.index..last {
            let end = branch.key(index + 1)?;
            // Or a walk that follows these bounds would never end.
            if end <= from {
                return Err(branch.malformed("its keys are out of order"));
            }
            let (page, end) = (branch.child(index)?, Some(end.to_vec()));
            leaves.push(Leaf { page, end });
        }
        let page = branch.child(last)?;
        let start = leaves.last().and_then(|it| it.end.as_deref());
        let path = Path::find(pages, self, Target::At(start.unwrap_or(from)))?;
        let end = path.upper_bound(pages)?.map(<[u8]>::to_vec);
        leaves.push(Leaf { page, end });
        Ok(leaves)
    }
}

impl Leaf {
    pub fn entries<'p>(
        &self,
        pages: &'p mut (impl ReadPages + ?Sized),
    ) -> Result<impl Iterator<Item = Result<Entry<'p>>>> {
        Ok(Node::read_at_level(pages, self.page, 0)?.entries())
    }
}
