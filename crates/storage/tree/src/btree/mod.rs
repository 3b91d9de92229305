//! A B+tree of byte keys and values.
//!
//! 1. The root never moves, so whatever refers to a tree never has to change.
//! 2. Each child is exactly one level below its parent, and leaves are at level 0.
//! 3. Only the root may be empty.
//! 4. Nodes don't point at their siblings, so a split changes just a node, its new half and their
//!    parent.
//!
//! A tree may have a [`head`] in front of it. Only the functions in this module see the difference.

mod check;
mod cursor;
mod cut;
mod destroy;
mod finder;
mod head;
mod insert;
mod leaves;
mod node;
mod node_mut;
mod path;
mod range;
mod remove;
mod survey;

use candor_store::{PAYLOAD_BYTES, PageId, ReadPages, WritePages};

use crate::error::Result;
use crate::space;
pub use cursor::Cursor;
pub use finder::Finder;
pub use leaves::Leaf;
pub use node::Entry;
use path::{Path, Target};
pub use range::{Key, KeyRange, join};
pub use remove::Deleted;
pub use survey::Stretch;

pub const MAX_KEY_BYTES: usize = 1200;
pub const MAX_VALUE_BYTES: usize = PAYLOAD_BYTES / 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Tree {
    root: PageId,
}

impl Tree {
    /// The list of large values that are unfinished or discarded. Only [`crate::value`] changes it.
    pub const DRAFTS: Self = Self::at(space::DRAFTS_ROOT);

    /// One of the four trees that every database has from the start.
    ///
    /// # Panics
    /// If `number` is 4 or more.
    pub const fn fixed(number: usize) -> Self {
        Self::at(space::FIXED_ROOTS[number])
    }

    pub const fn at(root: PageId) -> Self {
        Self { root }
    }

    pub fn create(pages: &mut (impl WritePages + ?Sized)) -> Result<Self> {
        let root = space::allocate(pages)?;
        pages.overwrite(root)?;
        Ok(Self { root })
    }

    pub const fn root(self) -> PageId {
        self.root
    }

    pub fn get<'p>(
        self,
        pages: &'p mut (impl ReadPages + ?Sized),
        key: &[u8],
    ) -> Result<Option<&'p [u8]>> {
        let mut base = self;
        if let Some(head) = self.head(pages)? {
            if let Some((index, _)) = head.read(pages)?.find_in_head(key)? {
                return Ok(Some(head.read(pages)?.entry(index)?.1));
            }
            base = head.base;
        }
        let leaf = Path::find(pages, base, Target::At(key))?.read_leaf(pages)?;
        Ok(leaf.search(key)?.1)
    }
}
