//! What can be said of a search from whole sets, without reading any message.

use candor_mail::{Flags, UidSet};

use crate::imap::syntax::Key;
use crate::imap::view::View;

/// Work on whole sets can't pause. The keys beyond this many are left to be judged by rows.
const MAX_KEYS: usize = 32;

/// The sets that the store can give at once.
pub struct Marks {
    pub unseen: UidSet,
    pub deleted: UidSet,
}

impl Marks {
    pub fn cover(key: &Key) -> bool {
        matches!(key, Key::Flag(Flags::SEEN | Flags::DELETED))
    }
}

/// The result holds all of `certain`, and nothing outside `possible`.
pub struct Bounds {
    pub certain: UidSet,
    pub possible: UidSet,
}

impl Bounds {
    /// Whether whole sets can decide a key that is not made of others.
    pub fn decide(leaf: &Key) -> bool {
        matches!(leaf, Key::All | Key::Recent | Key::Among(_)) || Marks::cover(leaf)
    }

    pub fn of(key: &Key, view: &View, marks: Option<&Marks>) -> Self {
        Self::among(&view.existing(), key, view, marks, &mut { MAX_KEYS })
    }

    fn among(
        all: &UidSet,
        key: &Key,
        view: &View,
        marks: Option<&Marks>,
        keys_left: &mut usize,
    ) -> Self {
        let Some(fewer) = keys_left.checked_sub(1) else {
            return Self::unknown(all);
        };
        *keys_left = fewer;
        let mut of = |key| Self::among(all, key, view, marks, keys_left);
        match (key, marks) {
            (Key::All, _) => Self::exactly(all.clone()),
            (Key::Recent, _) => Self::exactly(all & view.recent()),
            (Key::Among(target), _) => Self::exactly(view.resolve(target) & all),
            (Key::Flag(Flags::SEEN), Some(marks)) => Self::exactly(all - &marks.unseen),
            (Key::Flag(Flags::DELETED), Some(marks)) => Self::exactly(all & &marks.deleted),
            (Key::Not(key), _) => {
                let opposite = of(key);
                Self {
                    certain: all - opposite.possible,
                    possible: all - opposite.certain,
                }
            }
            // The last that is taken is unknown, and so stands for the rest.
            (Key::And(keys), _) => {
                (keys.iter().take(fewer + 1).map(of)).fold(Self::exactly(all.clone()), |a, b| {
                    Self {
                        certain: a.certain & b.certain,
                        possible: a.possible & b.possible,
                    }
                })
            }
            (Key::Or(keys), _) => {
                (keys.iter().take(fewer + 1).map(of)).fold(Self::exactly(UidSet::new()), |a, b| {
                    Self {
                        certain: a.certain | b.certain,
                        possible: a.possible | b.possible,
                    }
                })
            }
            _ => Self::unknown(all),
        }
    }

    fn unknown(all: &UidSet) -> Self {
        Self {
            certain: UidSet::new(),
            possible: all.clone(),
        }
    }

    fn exactly(uids: UidSet) -> Self {
        Self {
            certain: uids.clone(),
            possible: uids,
        }
    }
}
