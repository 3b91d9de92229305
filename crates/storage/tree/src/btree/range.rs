use std::ops::{Bound, RangeBounds};

use smallvec::SmallVec;

/// Nearly all keys are short, and then need no allocation.
pub type Key = SmallVec<[u8; 32]>;

#[inline]
pub fn join(parts: &[&[u8]]) -> Key {
    let mut key = Key::new();
    parts.iter().for_each(|part| key.extend_from_slice(part));
    key
}

/// A range of keys. It is kept half-open, which every kind of bound can be turned into.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyRange {
    pub(super) start: Key,
    pub(super) end: Option<Key>,
}

impl KeyRange {
    pub fn all() -> Self {
        Self::new(..)
    }

    pub fn new<'k>(bounds: impl RangeBounds<&'k [u8]>) -> Self {
        let next_after = |key: &[u8]| join(&[key, &[0]]);
        Self {
            start: match bounds.start_bound() {
                Bound::Included(key) => Key::from_slice(key),
                Bound::Excluded(key) => next_after(key),
                Bound::Unbounded => Key::new(),
            },
            end: match bounds.end_bound() {
                Bound::Included(key) => Some(next_after(key)),
                Bound::Excluded(key) => Some(Key::from_slice(key)),
                Bound::Unbounded => None,
            },
        }
    }

    /// Every key that starts with `prefix`.
    pub fn prefix(prefix: &[u8]) -> Self {
        let last_raisable = prefix.iter().rposition(|&byte| byte != u8::MAX);
        Self {
            start: Key::from_slice(prefix),
            end: last_raisable.map(|last| join(&[&prefix[..last], &[prefix[last] + 1]])),
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        !self.ends_after(&self.start)
    }

    pub(super) fn contains(&self, key: &[u8]) -> bool {
        self.start.as_slice() <= key && self.ends_after(key)
    }

    pub(super) fn ends_after(&self, key: &[u8]) -> bool {
        self.end.as_deref().is_none_or(|end| key < end)
    }
}
