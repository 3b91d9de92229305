//! Looking up many keys that lie close together.

use candor_store::{PageId, ReadPages};

use super::Tree;
use super::node::Node;
use super::path::{Path, Target};
use crate::error::Result;

/// Looks for each key where the last one was, before it starts from the root. It lives within one
/// job, and the tree must not be changed meanwhile.
pub struct Finder {
    tree: Tree,
    /// A leaf, and an index in it.
    last: Option<(PageId, usize)>,
}

impl Finder {
    pub fn new(tree: Tree) -> Self {
        Self { tree, last: None }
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
        if let Some((page, last)) = &mut self.last
            && let Some((index, value)) = find_in(Node::read(pages, *page)?, *last + 1, key)?
        {
            *last = index;
            return Ok(Some(take(value)));
        }
        let path = Path::find(pages, self.tree, Target::At(key))?;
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
