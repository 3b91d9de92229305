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

/// What the store and the summaries have told.
#[derive(Default)]
pub struct Known<'a> {
    pub marks: Option<Marks>,
    /// Each may be wrong about the messages that were decided without it.
    pub leaves: Vec<(&'a Key, Bounds)>,
}

/// The result holds all of `certain`, and nothing outside `possible`.
#[derive(Clone)]
pub struct Bounds {
    pub certain: UidSet,
    pub possible: UidSet,
}

impl Bounds {
    /// Whether whole sets can decide a key that is not made of others.
    pub fn decide(leaf: &Key) -> bool {
        matches!(leaf, Key::All | Key::Recent | Key::Among(_)) || Marks::cover(leaf)
    }

    pub fn of(key: &Key, view: &View, known: &Known) -> Self {
        Self::among(&view.existing(), key, view, known, &mut { MAX_KEYS })
    }

    fn among(all: &UidSet, key: &Key, view: &View, known: &Known, keys_left: &mut usize) -> Self {
        let Some(fewer) = keys_left.checked_sub(1) else {
            return Self::unknown(all);
        };
        *keys_left = fewer;
        let mut of = |key| Self::among(all, key, view, known, keys_left);
        match (key, &known.marks) {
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
            _ => match known.leaves.iter().find(|(leaf, _)| *leaf == key) {
                Some((_, bounds)) => bounds.clone(),
                None => Self::unknown(all),
            },
        }
    }

    pub fn undecided(&self) -> UidSet {
        &self.possible - &self.certain
    }

    /// The first few different keys that are not made of others, and that whole sets can't decide.
    pub fn open_leaves(key: &Key) -> Vec<&Key> {
        let (mut waiting, mut leaves) = (vec![key], Vec::new());
        for _ in 0..MAX_KEYS {
            match waiting.pop() {
                Some(Key::Not(key)) => waiting.push(key),
                Some(Key::And(keys) | Key::Or(keys)) => waiting.extend(keys.iter().rev()),
                Some(leaf) if !Self::decide(leaf) && !leaves.contains(&leaf) => leaves.push(leaf),
                _ => {}
            }
        }
        leaves
    }

    pub fn unknown(all: &UidSet) -> Self {
        Self {
            certain: UidSet::new(),
            possible: all.clone(),
        }
    }

    pub fn exactly(uids: UidSet) -> Self {
        Self {
            certain: uids.clone(),
            possible: uids,
        }
    }
}
