//! Reads, each of which compares what it gets with the model.

use candor_store::{Interrupt, ReadPages};
use candor_tree::value::Value;
use candor_tree::{KeyRange, Tree, TreeError};
use rand::RngExt;

use super::Random;
use super::model::{LARGE_TREE, Model, TREES};
use super::swarm::Shape;
use crate::chance::spread;

const SWEEP_KEYS: usize = 16;

#[derive(Clone, Copy, Debug)]
pub(super) enum Query {
    Get {
        tree: usize,
        key: u32,
    },
    Scan {
        tree: usize,
        from: u32,
        until: u32,
        limit: usize,
        backward: bool,
    },
    Large {
        key: u32,
        from: usize,
    },
}

/// The workload is valid, so any error but an interrupt comes from a wrong page.
pub(super) fn only_interrupts(error: TreeError) -> Interrupt {
    match error {
        TreeError::Interrupted(interrupt) => interrupt,
        other => panic!("wrong read: {other}"),
    }
}

impl Query {
    pub fn new(random: &mut Random, shape: &Shape) -> Self {
        if random.random_bool(shape.large_share) {
            return Self::Large {
                key: random.random_range(0..shape.large_values),
                from: spread(random, 1, 200_000) as usize - 1,
            };
        }
        let tree = random.random_range(0..TREES);
        let key = random.random_range(0..shape.keys);
        if random.random() {
            return Self::Get { tree, key };
        }
        Self::Scan {
            tree,
            from: key,
            until: key + spread(random, 1, shape.keys),
            limit: spread(random, 1, 200) as usize,
            backward: random.random(),
        }
    }

    /// Queries that cover everything, in pieces, so that a bad page hides little else.
    pub fn sweep(model: &Model, shape: &Shape) -> Vec<Self> {
        let large = (0..shape.large_values).map(|key| Self::Large { key, from: 0 });
        let mut queries: Vec<_> = large.collect();
        for (tree, entries) in model.trees.iter().enumerate() {
            let mut from = 0;
            for &until in entries.keys().step_by(SWEEP_KEYS).chain([&u32::MAX]) {
                queries.push(Self::Scan {
                    tree,
                    from,
                    until,
                    limit: usize::MAX,
                    backward: false,
                });
                from = until;
            }
        }
        queries
    }

    pub fn check(
        self,
        pages: &mut (impl ReadPages + ?Sized),
        model: &Model,
        shape: &Shape,
    ) -> Result<(), Interrupt> {
        let agrees = self.agrees(pages, model, shape).map_err(only_interrupts)?;
        assert!(agrees, "wrong read: {self:?} differs from the model");
        Ok(())
    }

    fn agrees(
        self,
        pages: &mut (impl ReadPages + ?Sized),
        model: &Model,
        shape: &Shape,
    ) -> Result<bool, TreeError> {
        match self {
            Self::Get { tree, key } => {
                let expected = model.trees[tree].get(&key).map(|blob| blob.bytes());
                Ok(Tree::fixed(tree).get(pages, &shape.key(key))? == expected)
            }
            Self::Scan {
                tree,
                from,
                until,
                limit,
                backward,
            } => {
                let range = KeyRange::new(&shape.key(from)[..]..&shape.key(until)[..]);
                let mut entries = model.trees[tree].range(from..until);
                let mut cursor = match backward {
                    true => Tree::fixed(tree).backward(range),
                    false => Tree::fixed(tree).forward(range),
                };
                for _ in 0..limit {
                    let expected = match backward {
                        true => entries.next_back(),
                        false => entries.next(),
                    };
                    match (cursor.next(pages)?, expected) {
                        (None, None) => break,
                        (Some(found), Some((&key, blob)))
                            if found == (&shape.key(key)[..], blob.bytes()) => {}
                        _ => return Ok(false),
                    }
                }
                Ok(true)
            }
            Self::Large { key, from } => {
                let name = key.to_be_bytes();
                let value = Value::new(LARGE_TREE, &name);
                let (length, Some(large)) = (value.length(pages)?, model.large.get(&key)) else {
                    return Ok(value.length(pages)?.is_none());
                };
                let (from, mut found) = (from.min(large.stored), Vec::new());
                let end = large.stored as u64;
                while value.read(pages, (from + found.len()) as u64..end, &mut found)? > 0 {}
                Ok(length == Some(end) && found == large.whole.bytes()[from..large.stored])
            }
        }
    }
}
