//! Adding entries, and splitting the nodes that overflow.

use candor_store::{PageId, WritePages};

use super::node::{CAPACITY, Entry, MAX_LEVEL, Node, child_value, entry_bytes};
use super::node_mut::NodeMut;
use super::path::{Path, Target, Turn};
use super::{MAX_KEY_BYTES, MAX_VALUE_BYTES, Tree};
use crate::error::{Result, TreeError, check_key_length, check_value_length};
use crate::space;

impl Tree {
    /// Adds or replaces an entry. A value of the same length as the old one is changed in place.
    pub fn put(
        self,
        pages: &mut (impl WritePages + ?Sized),
        key: &[u8],
        value: &[u8],
    ) -> Result<()> {
        check_key_length(key, MAX_KEY_BYTES)?;
        check_value_length(value, MAX_VALUE_BYTES)?;
        match self.head(pages)? {
            Some(head) => head.put(pages, (key, value)),
            None => self.put_in_leaf(pages, (key, value)),
        }
    }

    /// For a tree that has no head.
    pub(super) fn put_in_leaf(
        self,
        pages: &mut (impl WritePages + ?Sized),
        (key, value): Entry,
    ) -> Result<()> {
        let path = Path::find(pages, self, Target::At(key))?;
        let (index, old) = path.read_leaf(pages)?.search(key)?;
        match old {
            Some(old) if old == value => return Ok(()),
            Some(old) if old.len() == value.len() => {
                return NodeMut::edit(pages, path.leaf)?.set_value(index, value);
            }
            Some(_) => NodeMut::edit(pages, path.leaf)?.remove(index..index + 1)?,
            None => {}
        }
        insert(pages, path.turns(), path.leaf, index, (key, value))
    }
}

fn insert(
    pages: &mut (impl WritePages + ?Sized),
    ancestors: &[Turn],
    page: PageId,
    index: usize,
    entry: Entry,
) -> Result<()> {
    let mut node = NodeMut::edit(pages, page)?;
    if node.view()?.has_room_for(entry) {
        return node.insert(index, entry);
    }
    let (left, parent, ancestors) = match ancestors.split_last() {
        Some((&parent, rest)) => (page, parent, rest),
        None => (push_down(pages, page)?, Turn { page, index: 0 }, ancestors),
    };
    let (separator, right) = split(pages, left, index, entry)?;
    let link = (separator.as_slice(), &child_value(right)[..]);
    insert(pages, ancestors, parent.page, parent.index + 1, link)
}

/// Moves the root's entries to a new page, which becomes its only child.
fn push_down(pages: &mut (impl WritePages + ?Sized), root: PageId) -> Result<PageId> {
    let node = Node::read(pages, root)?;
    let (level, payload) = (node.level(), *node.payload());
    if level == MAX_LEVEL {
        return Err(TreeError::Full);
    }
    let child = space::allocate(pages)?;
    *pages.overwrite(child)? = payload;
    NodeMut::fresh(pages, root, level + 1)?.insert(0, (&[], &child_value(child)))?;
    Ok(child)
}

/// Shares a node's entries, and one more at `index`, with a new right sibling. Returns the
/// sibling's lower bound and page.
fn split(
    pages: &mut (impl WritePages + ?Sized),
    page: PageId,
    index: usize,
    entry: Entry,
) -> Result<(Vec<u8>, PageId)> {
    let payload = *pages.read(page)?;
    let old = Node::open(page, &payload)?;
    let mut entries = old.entries().collect::<Result<Vec<_>>>()?;
    let impossible = || old.malformed("the node cannot be split");
    if index > entries.len() {
        return Err(impossible());
    }
    entries.insert(index, entry);
    let run = old.continues_run(index).then_some(index);
    let point = split_point(&entries, run).ok_or_else(impossible)?;

    let separator = if old.is_leaf() {
        shortest_separator(entries[point - 1].0, entries[point].0).ok_or_else(impossible)?
    } else {
        std::mem::take(&mut entries[point].0)
    };

    let right_page = space::allocate(pages)?;
    let mut right = NodeMut::fresh(pages, right_page, old.level())?;
    for (position, &moved) in entries[point..].iter().enumerate() {
        right.insert(position, moved)?;
    }
    right.set_run_position((index + 1).saturating_sub(point));

    let mut left = NodeMut::edit(pages, page)?;
    if index < point {
        left.remove(point - 1..old.count())?;
        left.insert(index, entry)?;
    } else {
        left.remove(point..old.count())?;
        // Or keys that descend towards this full node would each be given a page of their own.
        left.set_run_position(0);
    }
    Ok((separator.to_vec(), right_page))
}

/// How many of the entries stay on the left.
///
/// An ascending run will never go back to fill what it leaves behind, so the cut is made at its
/// newest entry: after it, if that gets other keys out of the run's way, or else before it.
fn split_point(entries: &[Entry], run: Option<usize>) -> Option<usize> {
    let mut bytes_before = Vec::with_capacity(entries.len());
    let mut total = 0;
    for &entry in entries {
        bytes_before.push(total);
        total += entry_bytes(entry);
    }
    let larger_half = |point: &usize| bytes_before[*point].max(total - bytes_before[*point]);
    let fits = |point: &usize| (1..entries.len()).contains(point) && larger_half(point) <= CAPACITY;
    run.and_then(|newest| [newest + 1, newest].into_iter().find(fits))
        .or_else(|| (1..entries.len()).min_by_key(larger_half).filter(fits))
}

/// The shortest start of `right` that is above `left`.
fn shortest_separator<'k>(left: &[u8], right: &'k [u8]) -> Option<&'k [u8]> {
    let shared = left.iter().zip(right).take_while(|(a, b)| a == b).count();
    right.get(..=shared)
}
