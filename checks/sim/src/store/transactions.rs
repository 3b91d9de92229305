//! Transactions, each made on the pages and on the model together.

use candor_store::{Interrupt, WritePages};
use candor_tree::value::{self, CHUNK_BYTES, Value};
use candor_tree::{KeyRange, MAX_STEP, Progress, Tree, TreeError};
use rand::{RngExt, SeedableRng};

use super::Random;
use super::model::{Blob, LARGE_TREE, Large, Model, Stage, TREES};
use super::queries::{Query, only_interrupts};
use super::swarm::Shape;
use crate::chance::spread;

/// It picks its operations from its seed and from the model that it meets, so it is valid
/// whenever it runs.
#[derive(Clone, Copy, Debug)]
pub(super) struct Transaction {
    seed: u64,
    /// It writes more than a record can hold.
    pub is_oversized: bool,
}

pub(super) struct Setting<'a> {
    pub shape: &'a Shape,
    pub now: u64,
    /// Reclaiming may then pass over a draft.
    pub has_damaged_pages: bool,
}

struct Attempt<'a> {
    pages: &'a mut dyn WritePages,
    model: Model,
    random: Random,
    setting: &'a Setting<'a>,
    reclaimed: usize,
}

impl Transaction {
    pub fn new(random: &mut Random) -> Self {
        Self {
            seed: random.random(),
            is_oversized: random.random_ratio(1, 500),
        }
    }

    /// Returns the model after it, and the number of orphans that it reclaimed.
    pub fn run(
        self,
        pages: &mut dyn WritePages,
        model: &Model,
        setting: &Setting,
    ) -> Result<(Model, usize), Interrupt> {
        let mut attempt = Attempt {
            pages,
            model: model.clone(),
            random: Random::seed_from_u64(self.seed),
            setting,
            reclaimed: 0,
        };
        attempt.run(self.is_oversized).map_err(only_interrupts)?;
        Ok((attempt.model, attempt.reclaimed))
    }
}

impl Attempt<'_> {
    fn run(&mut self, is_oversized: bool) -> Result<(), TreeError> {
        let shape = self.setting.shape;
        let mut operations = spread(&mut self.random, 1, 10);
        if is_oversized {
            for key in shape.large_values..shape.large_values + 3 {
                let bytes = Blob::new(&mut self.random, CHUNK_BYTES).bytes();
                Value::new(LARGE_TREE, &key.to_be_bytes()).put(self.pages, bytes)?;
            }
        } else if self.random.random_bool(shape.large_share) {
            operations = self.random.random_range(0..3);
            match self.random.random_ratio(1, 25) {
                true => self.reclaim()?,
                false => self.change_large()?,
            }
        }
        (0..operations).try_for_each(|_| self.change_entries())
    }

    fn change_entries(&mut self) -> Result<(), TreeError> {
        let (shape, random) = (self.setting.shape, &mut self.random);
        let number = random.random_range(0..TREES);
        let (tree, entries) = (Tree::fixed(number), &mut self.model.trees[number]);
        let key = random.random_range(0..shape.keys);
        match random.random_range(0..100) {
            0..75 => {
                let length = match entries.get(&key) {
                    Some(old) if random.random() => old.bytes().len(),
                    _ => random.random_range(0..=shape.value_bytes),
                };
                let blob = Blob::new(random, length);
                tree.put(self.pages, &shape.key(key), blob.bytes())?;
                entries.insert_mut(key, blob);
            }
            75..88 => {
                let found = tree.delete(self.pages, &shape.key(key))?;
                assert_eq!(found, entries.remove_mut(&key), "wrong read: in a delete");
            }
            88..90 => {
                let until = key + spread(random, 1, shape.keys);
                let limit = spread(random, 1, 40) as usize;
                let range = KeyRange::new(&shape.key(key)[..]..&shape.key(until)[..]);
                let deleted = tree.delete_range(self.pages, range, limit)?;
                let doomed = entries.range(key..until).take(limit);
                let doomed: Vec<u32> = doomed.map(|(&key, _)| key).collect();
                assert_eq!(
                    deleted.entries,
                    doomed.len(),
                    "wrong read: in a range delete"
                );
                doomed.iter().for_each(|key| _ = entries.remove_mut(key));
            }
            _ => Query::new(random, shape).check(self.pages, &self.model, shape)?,
        }
        Ok(())
    }

    /// Takes one large value a step further through its life.
    fn change_large(&mut self) -> Result<(), TreeError> {
        let (random, now) = (&mut self.random, self.setting.now);
        let key = random.random_range(0..self.setting.shape.large_values);
        let name = key.to_be_bytes();
        let value = Value::new(LARGE_TREE, &name);
        let mut large = self.model.large.get(&key).copied().unwrap_or_else(|| {
            let length = spread(random, 1 << 10, 1 << 19) + spread(random, 1, 1 << 18);
            Large {
                whole: Blob::new(random, length as usize),
                stored: 0,
                chunks: 0,
                stage: Stage::Draft { written_at: now },
            }
        });
        let rest = &large.whole.bytes()[large.stored..];
        let gives_up = large.chunks > 0 && random.random_ratio(1, 5);
        match large.stage {
            Stage::Draft { .. } | Stage::Finished if gives_up && large.chunks > 1 => {
                value.discard(self.pages)?;
                large.stage = Stage::Discarded;
            }
            Stage::Draft { .. } if rest.is_empty() => {
                value.finish(self.pages, large.stored as u64)?;
                large.stage = Stage::Finished;
            }
            Stage::Draft { .. } if large.chunks == 0 && rest.len() <= CHUNK_BYTES / 2 => {
                value.put(self.pages, rest)?;
                (large.stored, large.chunks, large.stage) = (rest.len(), 1, Stage::Finished);
            }
            Stage::Draft { .. } => {
                let length = rest.len().min(CHUNK_BYTES >> random.random_range(0..3));
                value.write_chunk(self.pages, large.stored as u64, &rest[..length], now)?;
                large.stored += length;
                large.chunks += 1;
                large.stage = Stage::Draft { written_at: now };
            }
            Stage::Finished | Stage::Discarded => {
                while value.delete(self.pages, MAX_STEP)? == Progress::More {}
                self.model.large.remove_mut(&key);
                return Ok(());
            }
        }
        self.model.large.insert_mut(key, large);
        Ok(())
    }

    fn reclaim(&mut self) -> Result<(), TreeError> {
        let age = spread(&mut self.random, 500, 20_000);
        let older_than = self.setting.now.saturating_sub(age.into());
        while value::reclaim_drafts(self.pages, older_than, MAX_STEP)? == Progress::More {}
        for (key, large) in &self.model.large.clone() {
            match large.stage {
                Stage::Draft { written_at } if written_at < older_than => {}
                Stage::Discarded => {}
                _ => continue,
            }
            match Value::new(LARGE_TREE, &key.to_be_bytes()).length(self.pages)? {
                None => self.reclaimed += usize::from(self.model.large.remove_mut(key)),
                Some(length) => assert!(
                    self.setting.has_damaged_pages && length == large.stored as u64,
                    "wrong read: orphan {key} is still there"
                ),
            }
        }
        Ok(())
    }
}
