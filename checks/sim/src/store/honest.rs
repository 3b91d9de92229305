//! A store whose disk does at once what it is told: the witness, a leading peer or a lone copy.

use candor_disk::MemoryDisk;
use candor_store::{Config, Event, Interrupt, JobId, OpenMode, PAGE_BYTES, PageCache, PageId};
use candor_store::{Position, ReadId, Record, Store, StoreError, VerifiedPage};

const CACHE_BYTES: usize = 256 * PAGE_BYTES;
const JOB: JobId = JobId(0);

pub(super) struct Honest {
    pub store: Store,
    pub disk: MemoryDisk,
    /// The faults and findings so far, if the disk's past gives it the right to any.
    pub complaints: Option<Vec<Event>>,
}

impl Honest {
    pub fn open(config: Config, disk: MemoryDisk, mode: OpenMode) -> Result<Self, StoreError> {
        let config = Config {
            log_bytes: config.log_bytes,
            ..Config::new(config.database, config.identity)
        };
        let store = Store::open(config, PageCache::new(CACHE_BYTES), mode).finish(&disk)?;
        Ok(Self {
            store,
            disk,
            complaints: None,
        })
    }

    pub fn settle(&mut self) -> Vec<Event> {
        let is_complaint = |event: &Event| {
            use Event::{Failed, Fault, Finding, Missing};
            matches!(event, Fault(_) | Missing(_) | Finding(_) | Failed(_))
        };
        let events = self.store.settle(&self.disk).into_iter();
        let (new, others): (Vec<_>, _) = events.partition(is_complaint);
        match &mut self.complaints {
            Some(complaints) => complaints.extend(new),
            None => assert!(new.is_empty(), "false alarm: on an honest disk, {new:?}"),
        }
        others
    }

    /// Runs a job until it ends, or waits for something other than the disk.
    pub fn run<T>(
        &mut self,
        mut attempt: impl FnMut(&mut Store, JobId) -> Result<T, Interrupt>,
    ) -> Result<T, Interrupt> {
        loop {
            let result = attempt(&mut self.store, JOB);
            let is_woken = (self.settle().iter()).any(|event| matches!(event, Event::Ready(_)));
            if !(is_woken && matches!(result, Err(Interrupt::Wait))) {
                self.store.abandon(JOB);
                return result;
            }
        }
    }

    pub fn append(&mut self, record: &Record, committed: Position) {
        let appended = self.store.append(record.clone());
        appended.expect("hang: a settled store has room");
        self.store.commit(committed);
        self.settle();
    }

    pub fn checkpoint(&mut self) {
        self.store.request_checkpoint();
        self.settle();
        assert_eq!(self.store.checkpoint(), self.store.applied(), "hang");
    }

    pub fn page(&mut self, page: PageId) -> VerifiedPage {
        let images = self.run(|store, job| store.read_images(job, &[page]));
        let image = images.ok().and_then(|mut images| images.pop()?);
        image.expect("an honest store has every page")
    }

    pub fn read_log(&mut self, from: Position, max_bytes: u64) -> Vec<Record> {
        self.store.read_log(ReadId(0), from, max_bytes);
        match self.settle().pop() {
            Some(Event::LogRead(_, Ok(records))) => records,
            other => panic!("false alarm: reading an honest log at {from} gave {other:?}"),
        }
    }
}
