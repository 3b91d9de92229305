use std::ops::{Bound, RangeBounds};

/// A range of keys. It is kept half-open, which every kind of bound can be turned into.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyRange {
    pub(super) start: Vec<u8>,
    pub(super) end: Option<Vec<u8>>,
}

impl KeyRange {
    pub fn all() -> Self {
        Self::new(..)
    }

    pub fn new<'k>(bounds: impl RangeBounds<&'k [u8]>) -> Self {
        let next_after = |key: &[u8]| [key, &[0]].concat();
        Self {
            start: match bounds.start_bound() {
                Bound::Included(key) => key.to_vec(),
                Bound::Excluded(key) => next_after(key),
                Bound::Unbounded => Vec::new(),
            },
            end: match bounds.end_bound() {
                Bound::Included(key) => Some(next_after(key)),
                Bound::Excluded(key) => Some(key.to_vec()),
                Bound::Unbounded => None,
            },
        }
    }

    /// Every key that starts with `prefix`.
    pub fn prefix(prefix: &[u8]) -> Self {
        let last_raisable = prefix.iter().rposition(|&byte| byte != u8::MAX);
        Self {
            start: prefix.to_vec(),
            end: last_raisable.map(|last| [&prefix[..last], &[prefix[last] + 1]].concat()),
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        !self.ends_after(&self.start)
    }

    pub(super) fn ends_after(&self, key: &[u8]) -> bool {
        self.end.as_deref().is_none_or(|end| key < end)
    }
}
