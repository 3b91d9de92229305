//! Looking up many keys that lie close together.

use candor_store::{PageId, ReadPages};

use super::head::Head;
use super::node::Node;
use super::path::{Path, Target};
use super::{KeyRange, Tree};
use crate::error::Result;

/// Looks for each key where the last one was, before it starts from the root. It lives within one
/// job, and the tree must not be changed meanwhile.
pub struct Finder {
    tree: Tree,
    /// Absent until the first key is looked for.
    head: Option<Option<Head>>,
    /// Keys that the head is known to lack.
    gap_in_head: KeyRange,
    /// A leaf, and an index in it.
    last: Option<(PageId, usize)>,
}

impl Finder {
    pub fn new(tree: Tree) -> Self {
        Self {
            tree,
            head: None,
            gap_in_head: KeyRange::new(..&[][..]),
            last: None,
        }
    }

    pub fn tree(&self) -> Tree {
        self.tree
    }

    /// What `take` makes of the key's value, if there is one.
    pub fn get<T>(
        &mut self,
        pages: &mut (impl ReadPages + ?Sized),
        key: &[u8],
        take: impl FnOnce(&[u8]) -> T,
    ) -> Result<Option<T>> {
        let head = match self.head {
            Some(known) => known,
            None => *self.head.insert(self.tree.head(pages)?),
        };
        if let Some(head) = head
            && !self.gap_in_head.contains(key)
        {
            let node = head.read(pages)?;
            match node.find_in_head(key)? {
                Some((_, value)) => return Ok(Some(take(value))),
                None => self.gap_in_head = gap_from(node, key)?,
            }
        }
        if let Some((page, last)) = &mut self.last
            && let Some((index, value)) = find_in(Node::read(pages, *page)?, *last + 1, key)?
        {
            *last = index;
            return Ok(Some(take(value)));
        }
        let base = head.map_or(self.tree, |head| head.base);
        let path = Path::find(pages, base, Target::At(key))?;
        let (index, value) = path.read_leaf(pages)?.search(key)?;
        self.last = Some((path.leaf, index));
        Ok(value.map(take))
    }
}

fn find_in<'p>(leaf: Node<'p>, likely: usize, key: &[u8]) -> Result<Option<(usize, &'p [u8])>> {
    if likely < leaf.count()
        && let (found, value) = leaf.entry(likely)?
        && found == key
    {
        return Ok(Some((likely, value)));
    }
    let (index, value) = leaf.search(key)?;
    Ok(value.map(|value| (index, value)))
}

fn gap_from(head: Node, key: &[u8]) -> Result<KeyRange> {
    Ok(match head.search(key)?.0 {
        next if next < head.count() => KeyRange::new(key..head.key(next)?),
        _ => KeyRange::new(key..),
    })
}
