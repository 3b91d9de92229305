//! Drives a lone store on one thread. Whatever it logs counts as committed.

use std::fmt::Debug;

use candor_disk::{DatabaseId, Disk};
use candor_store::{Config, Epoch, Event, Identity, Interrupt, JobError, JobId, OpenMode};
use candor_store::{PageCache, Store, WritePages};

pub fn config() -> Config {
    Config::new(DatabaseId(1), Identity(*b"candor benchmark"))
}

/// `cargo test --all-targets` runs these programs too, and should not wait for them.
pub fn is_benchmarking() -> bool {
    std::env::args().any(|argument| argument == "--bench")
}

pub struct Driver<D> {
    pub store: Store,
    pub disk: D,
}

impl<D: Disk> Driver<D> {
    pub fn create(disk: D, cache_bytes: usize) -> Self {
        let opening = Store::open(config(), PageCache::new(cache_bytes), OpenMode::Create);
        let mut store = opening.finish(&disk).expect("a new copy opens");
        store.lead(Epoch(1)).expect("a new copy can lead");
        let mut driver = Self { store, disk };
        driver.settle();
        driver
    }

    pub fn settle(&mut self) {
        self.store.commit(self.store.end().position);
        for event in self.store.settle(&self.disk) {
            let is_expected = matches!(event, Event::Ready(_) | Event::Checkpointed(_));
            assert!(is_expected, "on an honest disk: {event:?}");
        }
    }

    pub fn write<T, E: JobError + Debug>(
        &mut self,
        mut body: impl FnMut(&mut dyn WritePages) -> Result<T, E>,
    ) -> T {
        loop {
            match self.store.write(JobId(0), &mut body) {
                Ok(value) => return value,
                Err(error) if error.interrupt() == Some(&Interrupt::Wait) => self.settle(),
                Err(error) => panic!("on an honest disk: {error:?}"),
            }
        }
    }

    pub fn checkpoint(&mut self) {
        self.settle();
        self.store.request_checkpoint();
        self.settle();
        assert_eq!(self.store.checkpoint(), self.store.end());
    }
}
