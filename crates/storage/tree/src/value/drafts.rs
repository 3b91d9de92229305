//! The database-wide list of drafts: values that are being written, or are waiting to be freed.
//!
//! Each draft has two entries in [`Tree::DRAFTS`], with big-endian numbers:
//!
//! ```text
//! key                                   value
//! 0, tree root u32, value's key         stamp u64
//! 1, stamp u64, tree root u32, key      (empty)
//! ```
//!
//! The stamp is 0 for a doomed draft, and otherwise one more than the time of its last chunk. A
//! listed draft always has a chunk at offset 0.

use candor_store::{PageId, ReadPages, WritePages};

use super::Value;
use crate::btree::{Cursor, KeyRange, Tree};
use crate::error::{Result, TreeError, malformed, unless_damaged};
use crate::step::{self, Progress};

const BY_OWNER: u8 = 0;
const BY_AGE: u8 = 1;
const AGE_PREFIX_BYTES: usize = 1 + size_of::<u64>();
/// The most that an entry's key adds to the value's.
pub(super) const KEY_OVERHEAD_BYTES: usize = AGE_PREFIX_BYTES + size_of::<u32>();

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Stamp(u64);

impl Stamp {
    /// The draft is older than any time, and can no longer be added to or finished.
    pub const DOOMED: Self = Self(0);

    pub fn at(time: u64) -> Self {
        Self(time.saturating_add(1))
    }

    fn age_prefix(self) -> Vec<u8> {
        [&[BY_AGE][..], &self.0.to_be_bytes()].concat()
    }
}

/// Frees at most `limit` chunks of the drafts that were discarded, or whose last chunk was written
/// before `older_than`. Drafts in a part of a tree that is waiting for repair are passed over.
pub fn reclaim_drafts(
    pages: &mut (impl WritePages + ?Sized),
    older_than: u64,
    limit: usize,
) -> Result<Progress> {
    reclaim_chosen_drafts(pages, older_than, limit, |_| true)
}

/// The same, but it asks before it begins on each entry of the list.
pub fn reclaim_chosen_drafts(
    pages: &mut (impl WritePages + ?Sized),
    older_than: u64,
    limit: usize,
    mut is_chosen: impl FnMut(&[u8]) -> bool,
) -> Result<Progress> {
    let end = Stamp::at(older_than).age_prefix();
    let mut budget = step::budget(limit);
    let mut start = vec![BY_AGE];
    loop {
        let mut cursor = Tree::DRAFTS.forward(KeyRange::new(&start[..]..&end[..]));
        let Some(entry_key) = next_key(pages, &mut cursor)? else {
            return Ok(Progress::Done);
        };
        start = [&entry_key[..], &[0]].concat();
        if !is_chosen(&entry_key) {
            continue;
        }
        let value = parse_value(&entry_key, AGE_PREFIX_BYTES)?;
        if unless_damaged(value.last_chunk(pages))?.is_some()
            && value.delete_within(pages, &mut budget)? == Progress::More
        {
            return Ok(Progress::More);
        }
    }
}

/// Frees the drafts of one tree, however new they are.
pub(crate) fn reclaim_drafts_of(
    pages: &mut (impl WritePages + ?Sized),
    tree: Tree,
    budget: &mut usize,
) -> Result<Progress> {
    let range = KeyRange::prefix(&Value::new(tree, &[]).entry_key(&[BY_OWNER]));
    while let Some(entry_key) = next_key(pages, &mut Tree::DRAFTS.forward(range.clone()))? {
        if parse_value(&entry_key, 1)?.delete_within(pages, budget)? == Progress::More {
            return Ok(Progress::More);
        }
    }
    Ok(Progress::Done)
}

/// Takes the drafts of one tree off the list, if all their chunks have been cut out of it.
pub(crate) fn forget_empty_drafts_of(
    pages: &mut (impl WritePages + ?Sized),
    tree: Tree,
) -> Result<()> {
    let range = KeyRange::prefix(&Value::new(tree, &[]).entry_key(&[BY_OWNER]));
    let (mut cursor, mut entry_keys) = (Tree::DRAFTS.forward(range), Vec::new());
    while let Some(entry_key) = next_key(pages, &mut cursor)? {
        entry_keys.push(entry_key);
    }
    for entry_key in entry_keys {
        let value = parse_value(&entry_key, 1)?;
        if let Some(None) = unless_damaged(value.last_chunk(pages))? {
            value.set_stamp(pages, None)?;
        }
    }
    Ok(())
}

/// Before a page that no tree in use has is zeroed. If it is a branch of a tree that was given up,
/// that tree will make no sense, so its drafts are taken off the list. They stay allocated.
pub fn forget_drafts_near(pages: &mut (impl WritePages + ?Sized), page: PageId) -> Result<()> {
    let mut owners = Tree::DRAFTS.forward(KeyRange::prefix(&[BY_OWNER]));
    let mut entry_keys = Vec::new();
    while let Some(entry_key) = next_key(pages, &mut owners)? {
        if parse_value(&entry_key, 1)?.tree.has_branch(pages, page)? {
            entry_keys.push(entry_key);
        }
    }
    (entry_keys.iter()).try_for_each(|key| parse_value(key, 1)?.set_stamp(pages, None))
}

/// Visits every draft. With the finished values, these own all the body pages.
pub fn visit_drafts(
    pages: &mut (impl ReadPages + ?Sized),
    mut visit: impl FnMut(Value),
) -> Result<()> {
    let mut cursor = Tree::DRAFTS.forward(KeyRange::prefix(&[BY_OWNER]));
    while let Some((entry_key, _)) = cursor.next(pages)? {
        visit(parse_value(entry_key, 1)?);
    }
    Ok(())
}

/// The keys of the drafts in `prefix`'s tree that start with its key, and have not been discarded.
pub fn open_drafts(pages: &mut (impl ReadPages + ?Sized), prefix: Value) -> Result<Vec<Vec<u8>>> {
    let mut cursor = Tree::DRAFTS.forward(KeyRange::prefix(&prefix.entry_key(&[BY_OWNER])));
    let mut keys = Vec::new();
    while let Some((entry_key, stamp)) = cursor.next(pages)? {
        if stamp != Stamp::DOOMED.0.to_be_bytes() {
            keys.push(parse_value(entry_key, 1)?.key.to_vec());
        }
    }
    Ok(keys)
}

fn next_key(pages: &mut (impl ReadPages + ?Sized), cursor: &mut Cursor) -> Result<Option<Vec<u8>>> {
    Ok(cursor.next(pages)?.map(|(key, _)| key.to_vec()))
}

fn parse_value(entry_key: &[u8], prefix_bytes: usize) -> Result<Value<'_>> {
    let owner = entry_key.get(prefix_bytes..);
    let (root, key) = owner
        .and_then(<[u8]>::split_first_chunk)
        .ok_or_else(bad_entry)?;
    Ok(Value::new(Tree::at(PageId(u32::from_be_bytes(*root))), key))
}

fn bad_entry() -> TreeError {
    malformed(Tree::DRAFTS.root(), "an entry of this tree is not a draft")
}

impl Value<'_> {
    fn entry_key(self, prefix: &[u8]) -> Vec<u8> {
        [prefix, &self.tree.root().0.to_be_bytes(), self.key].concat()
    }

    /// Whether the value only waits to be freed.
    pub fn is_discarded(self, pages: &mut (impl ReadPages + ?Sized)) -> Result<bool> {
        Ok(self.stamp(pages)? == Some(Stamp::DOOMED))
    }

    /// Whether it is a draft that may yet be finished.
    pub fn is_open(self, pages: &mut (impl ReadPages + ?Sized)) -> Result<bool> {
        Ok(self.stamp(pages)?.is_some_and(|it| it != Stamp::DOOMED))
    }

    /// Makes an open draft as young as a new chunk would. Anything else is left alone.
    pub fn renew(self, pages: &mut (impl WritePages + ?Sized), now: u64) -> Result<()> {
        match self.stamp(pages)? {
            None | Some(Stamp::DOOMED) => Ok(()),
            Some(_) => self.set_stamp(pages, Some(Stamp::at(now))),
        }
    }

    /// `None` if the value is not a draft.
    pub(super) fn stamp(self, pages: &mut (impl ReadPages + ?Sized)) -> Result<Option<Stamp>> {
        let Some(stored) = Tree::DRAFTS.get(pages, &self.entry_key(&[BY_OWNER]))? else {
            return Ok(None);
        };
        let stored = stored.try_into().map_err(|_| bad_entry())?;
        Ok(Some(Stamp(u64::from_be_bytes(stored))))
    }

    /// `None` takes the value off the list.
    pub(super) fn set_stamp(
        self,
        pages: &mut (impl WritePages + ?Sized),
        new: Option<Stamp>,
    ) -> Result<()> {
        let old = self.stamp(pages)?;
        if old == new {
            return Ok(());
        }
        if let Some(old) = old {
            Tree::DRAFTS.delete(pages, &self.entry_key(&old.age_prefix()))?;
        }
        let owner_key = self.entry_key(&[BY_OWNER]);
        match new {
            Some(new) => {
                Tree::DRAFTS.put(pages, &self.entry_key(&new.age_prefix()), &[])?;
                Tree::DRAFTS.put(pages, &owner_key, &new.0.to_be_bytes())
            }
            None => Tree::DRAFTS.delete(pages, &owner_key).map(drop),
        }
    }
}
