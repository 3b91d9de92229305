//! Pages in memory that interrupt jobs, roll them back and count what they cost.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use candor_store::{
    Interrupt, MAX_JOB_PAGES, PAYLOAD_BYTES, PageId, Payload, ReadPages, WritePages,
};
use candor_tree::space::{self, Usage};
use candor_tree::{Progress, TreeError};
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub type Result<T> = std::result::Result<T, TreeError>;

static ZEROS: Payload = [0; PAYLOAD_BYTES];

/// The seed is printed, which shows only if the test fails.
pub fn seeded(seed: u64) -> ChaCha8Rng {
    println!("seed {seed}");
    ChaCha8Rng::seed_from_u64(seed)
}

pub fn random_bytes(random: &mut ChaCha8Rng, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    random.fill_bytes(&mut bytes);
    bytes
}

/// What the last job did.
#[derive(Clone, Default)]
pub struct Cost {
    pub touched: BTreeSet<PageId>,
    pub edited_pages: usize,
    pub changed_bytes: usize,
    pub waits: usize,
}

#[derive(Clone, Default)]
pub struct Memory {
    pub committed: BTreeMap<PageId, Arc<Payload>>,
    pub damaged: BTreeSet<PageId>,
    pub cost: Cost,
    changes: BTreeMap<PageId, Arc<Payload>>,
    uncached: BTreeSet<PageId>,
    wanted: Vec<PageId>,
    interrupts: Option<ChaCha8Rng>,
}

impl Memory {
    /// Jobs are interrupted at random, even when they have changed pages.
    pub fn interrupting(seed: u64) -> Self {
        let interrupts = Some(ChaCha8Rng::seed_from_u64(seed));
        Self {
            interrupts,
            ..Self::default()
        }
    }

    pub fn empty_cache(&mut self) {
        self.uncached = self.committed.keys().copied().collect();
    }

    pub fn try_run<T>(
        &mut self,
        mut job: impl FnMut(&mut dyn WritePages) -> Result<T>,
    ) -> Result<T> {
        self.cost = Cost::default();
        loop {
            self.changes.clear();
            self.wanted.clear();
            match job(self) {
                Err(TreeError::Interrupted(Interrupt::Wait)) => {
                    self.cost.waits += 1;
                    for page in &self.wanted {
                        self.uncached.remove(page);
                    }
                }
                result => return result.inspect(|_| self.commit()),
            }
        }
    }

    #[track_caller]
    pub fn run<T>(&mut self, job: impl FnMut(&mut dyn WritePages) -> Result<T>) -> T {
        self.try_run(job).unwrap()
    }

    /// Returns how many steps it took.
    pub fn run_steps(
        &mut self,
        mut step: impl FnMut(&mut dyn WritePages) -> Result<Progress>,
    ) -> usize {
        (1..100_000)
            .find(|_| self.run(&mut step) == Progress::Done)
            .expect("the steps come to an end")
    }

    pub fn usage(&mut self) -> Usage {
        self.run(|pages| space::usage(pages))
    }

    fn commit(&mut self) {
        for (page, new) in std::mem::take(&mut self.changes) {
            let old = self.committed.get(&page).map_or(&ZEROS, |old| old);
            self.cost.edited_pages += 1;
            self.cost.changed_bytes += old.iter().zip(&*new).filter(|(a, b)| a != b).count();
            self.committed.insert(page, new);
            self.damaged.remove(&page);
            self.uncached.remove(&page);
        }
    }

    fn touch(&mut self, page: PageId) -> std::result::Result<(), Interrupt> {
        self.cost.touched.insert(page);
        if self.cost.touched.len() > MAX_JOB_PAGES {
            return Err(Interrupt::TooLarge);
        }
        let random = self.interrupts.as_mut().filter(|_| self.cost.waits < 3);
        if random.is_some_and(|random| random.random_ratio(1, 20)) {
            return Err(Interrupt::Wait);
        }
        Ok(())
    }
}

impl ReadPages for Memory {
    fn read(&mut self, page: PageId) -> std::result::Result<&Payload, Interrupt> {
        self.touch(page)?;
        if let Some(changed) = self.changes.get(&page) {
            return Ok(changed);
        }
        if self.damaged.contains(&page) {
            return Err(Interrupt::Damaged(page));
        }
        if self.uncached.contains(&page) {
            self.wanted.push(page);
            return Err(Interrupt::Wait);
        }
        Ok(self.committed.get(&page).map_or(&ZEROS, |payload| payload))
    }

    fn prefetch(&mut self, page: PageId) {
        self.cost.touched.insert(page);
        self.wanted.push(page);
    }
}

impl WritePages for Memory {
    fn edit(&mut self, page: PageId) -> std::result::Result<&mut Payload, Interrupt> {
        self.read(page)?;
        let old = || self.committed.get(&page).cloned().unwrap_or_else(zeros);
        Ok(Arc::make_mut(self.changes.entry(page).or_insert_with(old)))
    }

    fn overwrite(&mut self, page: PageId) -> std::result::Result<&mut Payload, Interrupt> {
        self.touch(page)?;
        let fresh = self.changes.entry(page).insert_entry(zeros());
        Ok(Arc::make_mut(fresh.into_mut()))
    }
}

fn zeros() -> Arc<Payload> {
    Arc::new(ZEROS)
}
