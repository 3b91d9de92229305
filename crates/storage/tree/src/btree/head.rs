//! A tree's *head*: one page that takes the puts for many leaves, and *spills* them in batches.
//!
//! The head is the tree's root page, and is laid out as a leaf. Its first entry has the empty key.
//! That entry's value is the root page of the *base*, a plain B+tree, and then the *bound*: only keys
//! whose first byte is below it go to the head.
//!
//! 1. Where both have a key, the head has its value.
//! 2. A key is deleted from both at once. So the head has no tombstones, and deleting never allocates.

use std::cmp::Reverse;
use std::ops::Range;

use candor_store::{PageId, ReadPages, WritePages};

use super::Tree;
use super::node::{CAPACITY, Entry, HEAD_LEVEL, Node, child_value, entry_bytes};
use super::node_mut::NodeMut;
use super::path::{Path, Target};
use super::remove::free_node;
use crate::error::{Result, unless_damaged};
use crate::space;

/// The lowest entries never spill, since the lowest keys are the ones that every job needs.
const PINNED_BYTES: usize = CAPACITY / 8;
/// A spill ends when no more than this is left.
const SPILLED_TO_BYTES: usize = CAPACITY / 2;
const SPILLED_EARLY_TO_BYTES: usize = CAPACITY / 3;
/// Bounds the log of one put.
const MAX_SPILLED_LEAVES: usize = 8;
/// A tree with no more than this becomes one leaf again.
const FOLDED_BYTES: usize = CAPACITY / 2;

#[derive(Clone, Copy, Debug)]
pub(super) struct Head {
    pub page: PageId,
    pub base: Tree,
}

/// The entries of the head that belong in one leaf.
struct Batch {
    leaf: PageId,
    indexes: Range<usize>,
    bytes: usize,
}

impl Tree {
    /// Gives a tree of several pages a head for the keys below `bound`, unless it has one. The tree
    /// loses it again when it has shrunk to half a page.
    pub fn ensure_head(self, pages: &mut (impl WritePages + ?Sized), bound: u8) -> Result<()> {
        let root = Node::read(pages, self.root)?;
        if root.is_leaf() || root.is_head() {
            return Ok(());
        }
        let branch = *root.payload();
        let path = Path::find(pages, self, Target::At(&[]))?;
        let first_leaf = *path.read_leaf(pages)?.payload();
        let base = space::allocate(pages)?;
        *pages.overwrite(base)? = branch;

        let link = [&child_value(base)[..], &[bound]].concat();
        let mut entries = vec![(&[][..], &link[..])];
        for entry in Node::open(path.leaf, &first_leaf)?.entries() {
            entries.extend(Some(entry?).filter(|(key, _)| is_below(key, bound)));
        }
        entries.truncate(pinned_count(&entries));
        fill(pages, self.root, entries)
    }

    /// Makes room in the head now, so that the next puts need not.
    pub fn spill_head(self, pages: &mut (impl WritePages + ?Sized)) -> Result<()> {
        match self.head(pages)? {
            Some(head) if head.read(pages)?.used_bytes() > SPILLED_EARLY_TO_BYTES => {
                head.spill(pages, SPILLED_EARLY_TO_BYTES)
            }
            _ => Ok(()),
        }
    }

    pub(super) fn head(self, pages: &mut (impl ReadPages + ?Sized)) -> Result<Option<Head>> {
        let root = Node::read(pages, self.root)?;
        if !root.is_head() {
            return Ok(None);
        }
        let (page, base) = (self.root, Tree::at(link(root)?.0));
        Ok(Some(Head { page, base }))
    }

    /// The tree without its head, if it has one.
    pub(super) fn base(self, pages: &mut (impl ReadPages + ?Sized)) -> Result<Self> {
        Ok(self.head(pages)?.map_or(self, |head| head.base))
    }
}

impl Head {
    pub fn read(self, pages: &mut (impl ReadPages + ?Sized)) -> Result<Node<'_>> {
        Node::read_at_level(pages, self.page, HEAD_LEVEL)
    }

    pub fn put(self, pages: &mut (impl WritePages + ?Sized), entry: Entry) -> Result<()> {
        if !is_below(entry.0, link(self.read(pages)?)?.1) {
            return self.base.put_in_leaf(pages, entry);
        }
        if self.take_in(pages, entry)? {
            return Ok(());
        }
        self.spill(pages, SPILLED_TO_BYTES)?;
        match self.take_in(pages, entry)? {
            true => Ok(()),
            false => self.base.put_in_leaf(pages, entry),
        }
    }

    /// False if there is no room. The head then lacks the key.
    fn take_in(self, pages: &mut (impl WritePages + ?Sized), entry: Entry) -> Result<bool> {
        let (key, value) = entry;
        let (index, old) = self.read(pages)?.search(key)?;
        if old == Some(value) {
            return Ok(true);
        }
        let old_length = old.map(<[u8]>::len);
        let mut node = NodeMut::edit(pages, self.page)?;
        match old_length {
            Some(length) if length == value.len() => {
                return node.set_value(index, value).map(|()| true);
            }
            Some(_) => node.remove(index..index + 1)?,
            None => {}
        }
        match node.view()?.has_room_for(entry) {
            true => node.insert(index, entry).map(|()| true),
            false => Ok(false),
        }
    }

    /// Moves the largest batches to their leaves. One whose leaf is damaged stays.
    fn spill(self, pages: &mut (impl WritePages + ?Sized), to_bytes: usize) -> Result<()> {
        let payload = *self.read(pages)?.payload();
        let node = Node::open(self.page, &payload)?;
        let entries = node.entries().collect::<Result<Vec<_>>>()?;
        let mut batches = self.batches(pages, &entries)?;
        batches.sort_by_key(|batch| Reverse(batch.bytes));
        batches.truncate(MAX_SPILLED_LEAVES);
        let mut left_bytes = node.used_bytes();
        batches.retain(|batch| {
            let is_needed = left_bytes > to_bytes;
            left_bytes = left_bytes.saturating_sub(batch.bytes);
            is_needed
        });
        batches.iter().for_each(|batch| pages.prefetch(batch.leaf));

        let mut kept = Vec::from_iter(entries.iter().copied().map(Some));
        for batch in batches {
            if unless_damaged(Node::read(pages, batch.leaf))?.is_some() {
                for entry in kept[batch.indexes].iter_mut().filter_map(Option::take) {
                    self.base.put_in_leaf(pages, entry)?;
                }
            }
        }
        fill(pages, self.page, kept.into_iter().flatten())
    }

    /// It reads no leaf.
    fn batches(
        self,
        pages: &mut (impl ReadPages + ?Sized),
        entries: &[Entry],
    ) -> Result<Vec<Batch>> {
        let (mut batches, mut start) = (Vec::new(), pinned_count(entries));
        while let Some([(first, _), rest @ ..]) = entries.get(start..) {
            let path = Path::find(pages, self.base, Target::At(first))?;
            let bound = path.upper_bound(pages)?;
            let is_in_leaf = |(key, _): &&Entry| bound.is_none_or(|bound| *key < bound);
            let end = start + 1 + rest.iter().take_while(is_in_leaf).count();
            batches.push(Batch {
                leaf: path.leaf,
                indexes: start..end,
                bytes: entries[start..end].iter().copied().map(entry_bytes).sum(),
            });
            start = end;
        }
        Ok(batches)
    }

    /// Removes entries whose keys have just been deleted from the base. After this the tree may
    /// have no head.
    pub fn remove(
        self,
        pages: &mut (impl WritePages + ?Sized),
        indexes: Range<usize>,
    ) -> Result<()> {
        if !indexes.is_empty() {
            NodeMut::edit(pages, self.page)?.remove(indexes)?;
        }
        self.fold_if_small(pages)
    }

    fn fold_if_small(self, pages: &mut (impl WritePages + ?Sized)) -> Result<()> {
        let base = Node::read(pages, self.base.root)?;
        if !base.is_leaf() || base.used_bytes() + self.read(pages)?.used_bytes() > FOLDED_BYTES {
            return Ok(());
        }
        let (head, leaf) = (*pages.read(self.page)?, *pages.read(self.base.root)?);
        *pages.overwrite(self.page)? = leaf;
        for entry in Node::open(self.page, &head)?.entries().skip(1) {
            Tree::at(self.page).put_in_leaf(pages, entry?)?;
        }
        free_node(pages, self.base.root)
    }
}

impl<'p> Node<'p> {
    /// A key's place in a head, and its value.
    pub fn find_in_head(&self, key: &[u8]) -> Result<Option<(usize, &'p [u8])>> {
        let (index, value) = self.search(key)?;
        Ok(value.filter(|_| index > 0).map(|value| (index, value)))
    }
}

/// The base's root, and the bound.
fn link(head: Node) -> Result<(PageId, u8)> {
    let wrong = || head.malformed("the head names no base");
    let ([], &[a, b, c, d, bound]) = head.entry(0)? else {
        return Err(wrong());
    };
    let base = PageId(u32::from_le_bytes([a, b, c, d]));
    (!space::is_reserved(base))
        .then_some((base, bound))
        .ok_or_else(wrong)
}

fn is_below(key: &[u8], bound: u8) -> bool {
    key.first().is_some_and(|&first| first < bound)
}

/// The link to the base counts too.
fn pinned_count(entries: &[Entry]) -> usize {
    let mut bytes = 0;
    let fits = |entry: &&Entry| {
        bytes += entry_bytes(**entry);
        bytes <= PINNED_BYTES
    };
    entries.iter().take_while(fits).count()
}

fn fill<'e>(
    pages: &mut (impl WritePages + ?Sized),
    page: PageId,

    entries: impl IntoIterator<Item = Entry<'e>>,
) -> Result<()> {
    let mut node = NodeMut::fresh(pages, page, HEAD_LEVEL)?;
    (entries.into_iter().enumerate()).try_for_each(|(index, entry)| node.insert(index, entry))
}
