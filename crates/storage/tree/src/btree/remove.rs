//! Removing entries, and merging the nodes that run low.
//!
//! A node that is low but fits into neither neighbour stays as it is. Its neighbours are then more
//! than half full, so evening them out would log kilobytes and free nothing. It also means that
//! deleting never allocates, and so works in a full database.

use std::ops::Range;

use candor_store::{PageId, WritePages};

use super::node::{CAPACITY, Node, child_value};
use super::node_mut::NodeMut;
use super::path::{Path, Target, Turn};
use super::{KeyRange, Tree};
use crate::error::{Result, unless_damaged};
use crate::space::{self, Extent};
use crate::step::{MAX_STEP, Progress};

/// A node with less in it looks for a neighbour to merge with.
const LOW_BYTES: usize = CAPACITY / 3;
/// A merge leaves some room, so that the next insert does not undo it.
const MERGED_BYTES: usize = CAPACITY / 8 * 7;

/// What one step of [`Tree::delete_range`] did.
#[must_use]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Deleted {
    pub entries: usize,
    pub progress: Progress,
}

impl Tree {
    /// Returns whether the key was there.
    pub fn delete(self, pages: &mut (impl WritePages + ?Sized), key: &[u8]) -> Result<bool> {
        let Some(head) = self.head(pages)? else {
            return self.delete_from_leaf(pages, key);
        };
        let was_in_base = head.base.delete_from_leaf(pages, key)?;
        let index = head.read(pages)?.find_in_head(key)?.map(|it| it.0);
        head.remove(pages, index.map_or(0..0, |index| index..index + 1))?;
        Ok(was_in_base || index.is_some())
    }

    fn delete_from_leaf(self, pages: &mut (impl WritePages + ?Sized), key: &[u8]) -> Result<bool> {
        let path = Path::find(pages, self, Target::At(key))?;
        let (index, Some(_)) = path.read_leaf(pages)?.search(key)? else {
            return Ok(false);
        };
        self.remove(pages, &path, index..index + 1)?;
        Ok(true)
    }

    /// Deletes the lowest keys in the range: at most `limit`, from at most [`MAX_STEP`] leaves.
    pub fn delete_range(
        self,
        pages: &mut (impl WritePages + ?Sized),
        mut range: KeyRange,
        limit: usize,
    ) -> Result<Deleted> {
        let Some(head) = self.head(pages)? else {
            return self.delete_from_leaves(pages, range, limit);
        };
        let (mut cursor, mut entries) = (self.forward(range.clone()), 0);
        let mut progress = Progress::Done;
        while let Some((key, _)) = cursor.next(pages)? {
            if entries == limit || entries > 0 && cursor.leaves_entered() >= MAX_STEP {
                (range.end, progress) = (Some(key.into()), Progress::More);
                break;
            }
            entries += 1;
        }
        let indexes = head.read(pages)?.indexes_in(&range)?;
        _ = head.base.delete_from_leaves(pages, range, usize::MAX)?;
        head.remove(pages, indexes)?;
        Ok(Deleted { entries, progress })
    }

    fn delete_from_leaves(
        self,
        pages: &mut (impl WritePages + ?Sized),
        mut range: KeyRange,
        limit: usize,
    ) -> Result<Deleted> {
        let (mut entries, mut leaves) = (0, 0);
        let progress = loop {
            if range.is_empty() {
                break Progress::Done;
            }
            let path = Path::find(pages, self, Target::At(&range.start))?;
            let found = path.read_leaf(pages)?.indexes_in(&range)?;
            let next_leaf = path.upper_bound(pages)?.map(<[u8]>::to_vec);
            let allowed = if leaves < MAX_STEP {
                limit - entries
            } else {
                0
            };
            let taken = found.len().min(allowed);
            if taken > 0 {
                self.remove(pages, &path, found.start..found.start + taken)?;
                entries += taken;
                leaves += 1;
            }
            match next_leaf {
                _ if taken < found.len() => break Progress::More,
                Some(key) => range.start = key.into(),
                None => break Progress::Done,
            }
        };
        Ok(Deleted { entries, progress })
    }

    fn remove(
        self,
        pages: &mut (impl WritePages + ?Sized),
        path: &Path,
        mut indexes: Range<usize>,
    ) -> Result<()> {
        let mut page = path.leaf;
        for &parent in path.turns().iter().rev() {
            let unlinked = if Node::read(pages, page)?.count() == indexes.len() {
                free_node(pages, page)?;
                parent.index
            } else {
                remove_entries(pages, page, indexes)?;
                match merge_if_low(pages, parent, page)? {
                    Some(unlinked) => unlinked,
                    None => return self.collapse_root(pages),
                }
            };
            (page, indexes) = (parent.page, unlinked..unlinked + 1);
        }
        remove_entries(pages, page, indexes)?;
        self.collapse_root(pages)
    }

    /// Pulls an only child up into the root, on the same terms as a merge.
    fn collapse_root(self, pages: &mut (impl WritePages + ?Sized)) -> Result<()> {
        loop {
            let root = Node::read(pages, self.root)?;
            if root.is_leaf() || root.count() != 1 {
                return Ok(());
            }
            let (page, level) = (root.child(0)?, root.level() - 1);
            let payload = match unless_damaged(Node::read_at_level(pages, page, level))? {
                Some(child) if child.used_bytes() <= MERGED_BYTES => *child.payload(),
                _ => return Ok(()),
            };
            *pages.overwrite(self.root)? = payload;
            free_node(pages, page)?;
        }
    }
}

/// Removes entries from a leaf, or a single child from a branch. Of branches, only the root may
/// lose its last child, and it then becomes an empty leaf.
pub(super) fn remove_entries(
    pages: &mut (impl WritePages + ?Sized),
    page: PageId,
    indexes: Range<usize>,
) -> Result<()> {
    let mut node = NodeMut::edit(pages, page)?;
    let view = node.view()?;
    if view.is_leaf() || indexes.start > 0 {
        node.remove(indexes)
    } else if view.count() > 1 {
        // The first key stays empty, so the second child moves in behind it.
        let second = view.child(1)?;
        node.set_value(0, &child_value(second))?;
        node.remove(1..2)
    } else {
        NodeMut::fresh(pages, page, 0).map(drop)
    }
}

/// After a merge, returns the index of the entry that the parent must drop.
fn merge_if_low(
    pages: &mut (impl WritePages + ?Sized),
    parent: Turn,
    page: PageId,
) -> Result<Option<usize>> {
    let node = Node::read(pages, page)?;
    let (level, used_bytes) = (node.level(), node.used_bytes());
    if used_bytes >= LOW_BYTES {
        return Ok(None);
    }
    // Each pair of neighbours is named by the index of its right member.
    for right_index in [parent.index, parent.index + 1] {
        let branch = Node::read(pages, parent.page)?;
        if !(1..branch.count()).contains(&right_index) {
            continue;
        }
        let (left, right) = (branch.child(right_index - 1)?, branch.child(right_index)?);
        // A branch's empty first key must be spelled out once it is no longer first.
        let separator = branch.key(right_index)?;
        let first_key = (level > 0).then(|| separator.to_vec());
        let sibling = if left == page { right } else { left };
        // Merging can wait. A delete should not, for a page that it has no need of.
        let Some(other) = unless_damaged(Node::read_at_level(pages, sibling, level))? else {
            continue;
        };
        let other_bytes = other.used_bytes();
        if used_bytes + other_bytes + first_key.as_ref().map_or(0, Vec::len) > MERGED_BYTES {
            continue;
        }
        // Moving the smaller leaf logs fewer bytes.
        if level == 0 && (left == page) == (used_bytes < other_bytes) {
            move_entries(pages, left, right, 0, None)?;
            NodeMut::edit(pages, parent.page)?.set_value(right_index - 1, &child_value(right))?;
        } else {
            let end = Node::read(pages, left)?.count();
            move_entries(pages, right, left, end, first_key.as_deref())?;
        }
        return Ok(Some(right_index));
    }
    Ok(None)
}

/// Inserts all the entries of `from` at `index` of `into`, and frees `from`.
fn move_entries(
    pages: &mut (impl WritePages + ?Sized),
    from: PageId,
    into: PageId,
    index: usize,
    mut first_key: Option<&[u8]>,
) -> Result<()> {
    let payload = *pages.read(from)?;
    let mut node = NodeMut::edit(pages, into)?;
    for (entry, position) in Node::open(from, &payload)?.entries().zip(index..) {
        let (key, value) = entry?;
        node.insert(position, (first_key.take().unwrap_or(key), value))?;
    }
    node.set_run_position(0);
    free_node(pages, from)
}

/// It is zeroed, or its entries could be read there after they have been deleted.
pub(super) fn free_node(pages: &mut (impl WritePages + ?Sized), page: PageId) -> Result<()> {
    pages.overwrite(page)?;
    space::free(pages, Extent::single(page))
}
