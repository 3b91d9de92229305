//! A store on a lying disk, beside a plain model of what its pages must hold.

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut, Range};
use std::sync::Arc;

use candor_disk::{CountingDisk, DatabaseId, Disk, Fault, FaultOptions, FaultyDisk, FileId};
use candor_disk::{FileKind, MemoryDisk, Request, Rule};
use candor_store::{CheckReport, Config, Damage, Epoch, Event, Finding, Identity, Interrupt};
use candor_store::{IoId, JobError, JobId, Lsn, MIN_LOG_BYTES, OpenMode, PAGE_BYTES};
use candor_store::{PAYLOAD_BYTES, PageCache, PageFault, PageId, Patched, Payload, Position};
use candor_store::{ReadPages, Record, Store, StoreError, WritePages};

pub type TestDisk = CountingDisk<FaultyDisk<MemoryDisk>>;

pub const CACHE_BYTES: usize = 4 << 20;
pub const JOB: JobId = JobId(1);
const MAX_ATTEMPTS: usize = 64;

pub fn config(database: u8) -> Config {
    Config {
        log_bytes: MIN_LOG_BYTES,
        ..Config::new(DatabaseId(database.into()), Identity([database; 16]))
    }
}

pub fn file(kind: FileKind) -> FileId {
    config(1).file(kind)
}

pub fn new_disk(seed: u64) -> Arc<TestDisk> {
    let faulty = FaultyDisk::new(MemoryDisk::new(), FaultOptions::simulation(seed));
    Arc::new(CountingDisk::new(faulty))
}

pub fn bytes_of(page: u32) -> Range<u64> {
    PageId(page).offset()..PageId(page + 1).offset()
}

pub fn fault(page: u32, expected: Lsn, damage: Damage) -> PageFault {
    PageFault {
        file: file(FileKind::Pages),
        page: PageId(page),
        expected,
        damage,
    }
}

pub fn finding(kind: FileKind, offset: u64, damage: Damage) -> Finding {
    Finding {
        file: file(kind),
        offset,
        damage,
    }
}

/// Each value has its own stripe, so a page shows every edit that it has had.
fn stripe(payload: &mut Payload, value: u8) {
    let place = usize::from(value.wrapping_mul(37)) * (PAYLOAD_BYTES / 256);
    payload[place..][..PAYLOAD_BYTES / 256].fill(value);
}

pub struct Node<D = TestDisk> {
    pub store: Store,
    pub disk: Arc<D>,
    pub cache: Arc<PageCache>,
    /// Everything but I/O that the store has announced since it was opened.
    pub events: Vec<Event>,
    /// Every record that this node has written or been fed.
    pub history: Vec<Record>,
    pub model: BTreeMap<u32, Box<Payload>>,
}

impl<D> Deref for Node<D> {
    type Target = Store;

    fn deref(&self) -> &Store {
        &self.store
    }
}

impl<D> DerefMut for Node<D> {
    fn deref_mut(&mut self) -> &mut Store {
        &mut self.store
    }
}

impl<D: Disk> Node<D> {
    pub fn create(disk: Arc<D>, config: Config, cache: Arc<PageCache>) -> Self {
        let opening = Store::open(config, cache.clone(), OpenMode::Create);
        Self {
            store: opening.finish(&*disk).unwrap(),
            disk,
            cache,
            events: Vec::new(),
            history: Vec::new(),
            model: BTreeMap::new(),
        }
    }

    pub fn settle(&mut self) {
        self.events.extend(self.store.settle(&*self.disk));
    }

    /// Runs I/O until there is none, except for the requests that it returns.
    pub fn settle_but(&mut self, mut hold: impl FnMut(&Request) -> bool) -> Vec<(IoId, Request)> {
        let mut held = Vec::new();
        while let Some(event) = self.store.poll() {
            match event {
                Event::Io(id, request) if hold(&request) => held.push((id, request)),
                Event::Io(id, request) => self.store.complete(id, request.run(&*self.disk)),
                other => self.events.push(other),
            }
        }
        held
    }

    pub fn release(&mut self, held: Vec<(IoId, Request)>) {
        for (id, request) in held {
            self.store.complete(id, request.run(&*self.disk));
        }
    }

    /// Kills the store and opens it again. The tail of its log is left undecided.
    pub fn reopen(&mut self, mode: OpenMode) -> Result<(), StoreError> {
        self.store = Store::open(*self.config(), self.cache.clone(), mode).finish(&*self.disk)?;
        self.events.clear();
        self.settle();
        Ok(())
    }

    /// Restarts as a lone copy would, which takes its whole log as committed.
    pub fn restart(&mut self) {
        self.reopen(OpenMode::Existing).unwrap();
        self.commit_all();
    }

    pub fn commit_all(&mut self) {
        let end = self.end().position;
        self.store.commit(end);
        self.settle();
    }

    pub fn open_epoch(&mut self, epoch: u32) {
        let start = self.end().position;
        self.store.lead(Epoch(epoch)).unwrap();
        self.note_records(start);
        self.commit_all();
    }

    fn note_records(&mut self, start: Position) {
        let records = self.store.recent_records(start).unwrap();
        self.history.extend(records.cloned());
    }

    /// Repeats a job while it waits. Each repeat must have been announced.
    fn run<T, E: JobError>(
        &mut self,
        mut attempt: impl FnMut(&mut Store) -> Result<T, E>,
    ) -> Result<T, E> {
        for _ in 0..MAX_ATTEMPTS {
            match attempt(&mut self.store) {
                Err(error) if error.interrupt() == Some(&Interrupt::Wait) => {}
                result => return result,
            }
            let seen = self.events.len();
            self.settle();
            let is_ready = |event: &Event| matches!(event, Event::Ready(JOB));
            assert!(self.events[seen..].iter().any(is_ready), "never woken");
        }
        panic!("the job makes no progress");
    }

    pub fn query<T, E: JobError>(
        &mut self,
        mut body: impl FnMut(&mut dyn ReadPages) -> Result<T, E>,
    ) -> Result<T, E> {
        self.run(|store| store.read(JOB, &mut body))
    }

    /// Logs a transaction, but neither commits it nor notes it in the model.
    pub fn propose<T, E: JobError>(
        &mut self,
        mut body: impl FnMut(&mut dyn WritePages) -> Result<T, E>,
    ) -> Result<T, E> {
        let start = self.end().position;
        let value = self.run(|store| store.write(JOB, &mut body))?;
        self.note_records(start);
        Ok(value)
    }

    /// A small change, not committed yet.
    pub fn propose_edit(&mut self, page: u32, value: u8) -> Lsn {
        self.propose(|pages| pages.edit(PageId(page)).map(|bytes| stripe(bytes, value)))
            .unwrap();
        stripe(self.modelled(page), value);
        self.end().last
    }

    /// A small committed change. Like `fill`, it returns the page's new version.
    pub fn edit(&mut self, page: u32, value: u8) -> Lsn {
        let version = self.propose_edit(page, value);
        self.commit_all();
        version
    }

    /// Commits a fresh page that is full of `value`.
    pub fn fill(&mut self, page: u32, value: u8) -> Lsn {
        self.propose(|pages| pages.overwrite(PageId(page)).map(|bytes| bytes.fill(value)))
            .unwrap();
        self.modelled(page).fill(value);
        self.commit_all();
        self.end().last
    }

    /// Rewrites `page` until the log has been all round its ring.
    pub fn lap_the_ring(&mut self, page: u32) {
        let goal = self.end().position + MIN_LOG_BYTES;
        while self.end().position < goal {
            self.fill(page, (self.history.len() % 255) as u8 + 1);
        }
    }

    fn modelled(&mut self, page: u32) -> &mut Payload {
        (self.model.entry(page)).or_insert_with(|| Box::new([0; PAYLOAD_BYTES]))
    }

    /// Takes a checkpoint.
    pub fn save(&mut self) {
        let number = self.store.request_checkpoint();
        self.settle();
        assert!(self.has_saved(number), "{:?}", self.failure());
    }

    pub fn has_saved(&self, number: u64) -> bool {
        let reaches = |event: &Event| matches!(event, Event::Checkpointed(n) if *n >= number);
        self.events.iter().any(reaches)
    }

    pub fn full_check(&mut self) -> CheckReport {
        let seen = self.events.len();
        self.store.start_check();
        self.settle();
        let report = self.events[seen..].iter().find_map(|event| match event {
            Event::Checked(report) => Some(report.clone()),
            _ => None,
        });
        report.expect("the check ends")
    }

    pub fn get(&mut self, page: u32) -> Result<Box<Payload>, Interrupt> {
        self.query(|pages| pages.read(PageId(page)).map(|bytes| Box::new(*bytes)))
    }

    /// The page as a source of patches would send it.
    pub fn image(&mut self, page: u32) -> Vec<u8> {
        let images = self.run(|store| store.read_images(JOB, &[PageId(page)]));
        images.unwrap()[0].as_ref().unwrap().image().to_vec()
    }

    /// Appends and commits those of the records that lie beyond this log's end.
    pub fn feed(&mut self, records: &[Record]) {
        let start = self.end().position;
        for record in records.iter().filter(|record| record.position() >= start) {
            self.store.append(record.clone()).unwrap();
            self.commit_all();
        }
    }

    pub fn faults(&self) -> Vec<PageFault> {
        let fault = |event: &Event| match event {
            Event::Fault(fault) => Some(fault.clone()),
            _ => None,
        };
        self.events.iter().filter_map(fault).collect()
    }

    pub fn findings(&self) -> Vec<Finding> {
        let finding = |event: &Event| match event {
            Event::Finding(finding) => Some(finding.clone()),
            _ => None,
        };
        self.events.iter().filter_map(finding).collect()
    }

    pub fn was_repaired(&self, page: u32) -> bool {
        let is_it = |event: &Event| matches!(event, Event::Repaired(id) if id.0 == page);
        self.events.iter().any(is_it)
    }

    #[track_caller]
    pub fn assert_serves_all_but(&mut self, excepted: &[u32]) {
        self.cache.clear();
        for (page, expected) in self.model.clone() {
            if !excepted.contains(&page) {
                assert!(self.get(page).unwrap() == expected, "page {page} is wrong");
            }
        }
    }

    /// Every page is right, and a full check of the disk finds nothing.
    #[track_caller]
    pub fn assert_sound(&mut self) {
        self.assert_serves_all_but(&[]);
        self.save();
        let report = self.full_check();
        assert_eq!((report.bad_pages, report.findings), (vec![], vec![]));
        assert!(self.pending().is_empty());
        self.assert_serves_all_but(&[]);
    }
}

impl Node {
    pub fn follower() -> Self {
        Self::create(new_disk(0), config(1), PageCache::new(CACHE_BYTES))
    }

    /// Leads epoch 1, and has pages 0 to 7 written and checkpointed.
    pub fn leader_on(disk: Arc<TestDisk>, config: Config) -> Self {
        let mut node = Self::create(disk, config, PageCache::new(CACHE_BYTES));
        node.open_epoch(1);
        for page in 0..8 {
            node.fill(page, 200 + page as u8);
        }
        node.save();
        node
    }

    pub fn leader() -> Self {
        Self::leader_on(new_disk(0), config(1))
    }

    /// Another copy on an honest disk, which has followed the whole history.
    pub fn peer(&self) -> Self {
        let mut peer = Self::create(new_disk(0), *self.config(), PageCache::new(CACHE_BYTES));
        peer.feed(&self.history);
        peer.model = self.model.clone();
        peer
    }

    pub fn faulty(&self) -> &FaultyDisk<MemoryDisk> {
        self.disk.inner()
    }

    pub fn lose_next_write(&self, kind: FileKind) {
        self.faulty().script(Rule::new(Fault::Drop, file(kind)));
    }

    pub fn lose_next_write_of(&self, page: u32) {
        let rule = Rule::new(Fault::Drop, file(FileKind::Pages));
        self.faulty().script(rule.touching(bytes_of(page)));
    }

    /// Edits a page and loses the write. Returns the fault that a read must report.
    pub fn make_stale(&mut self, page: u32, value: u8) -> PageFault {
        let found = self.version(PageId(page));
        let expected = self.edit(page, value);
        self.lose_next_write_of(page);
        self.save();
        assert!(self.harmed_pages().contains(&page));
        fault(page, expected, Damage::Stale { found })
    }

    /// How often the fault has done real damage, by the disk's ledger.
    pub fn strikes(&self, fault: Fault) -> u64 {
        self.faulty().ledger().count(fault).effective
    }

    /// The kinds of file that are wrong now, by the disk's ledger.
    pub fn harmed_files(&self) -> Vec<FileKind> {
        let files = self.faulty().ledger().damaged_files().into_iter();
        let own = files.filter(|file| file.database == self.config().database);
        own.map(|file| file.kind).collect()
    }

    /// The pages that are wrong now, by the disk's ledger.
    pub fn harmed_pages(&self) -> Vec<u32> {
        let blocks = (self.faulty().ledger()).damaged(self.config().file(FileKind::Pages));
        let mut pages: Vec<_> = (blocks.iter())
            .map(|block| (block.offset / PAGE_BYTES as u64) as u32)
            .collect();
        pages.dedup();
        pages
    }

    #[track_caller]
    pub fn get_from_disk(&mut self, page: u32) -> Result<Box<Payload>, Interrupt> {
        self.cache.clear();
        let reads = self.disk.counts(FileKind::Pages).reads;
        let result = self.get(page);
        let reached_disk = self.disk.counts(FileKind::Pages).reads > reads;
        assert!(reached_disk, "page {page} came from memory");
        result
    }

    /// A read of the page goes to the disk, is refused, and reports this fault and no other.
    #[track_caller]
    pub fn assert_catches(&mut self, fault: &PageFault) {
        let (page, seen) = (fault.page, self.faults().len());
        let refusal = self.get_from_disk(page.0).err();
        assert_eq!(refusal, Some(Interrupt::Damaged(page)));
        assert_eq!(self.faults()[seen..], *std::slice::from_ref(fault));
        assert_eq!(self.damage(page), Some(fault));
        assert!(self.pending().contains(page.0));
    }

    /// The other pages work meanwhile, a peer's patches are taken, and they mend the disk.
    #[track_caller]
    pub fn assert_repairs(&mut self, pages: &[u32]) {
        self.assert_serves_all_but(pages);
        let mut peer = self.peer();
        for &page in pages {
            let patched = self.patch(PageId(page), &peer.image(page));
            assert_eq!(patched, Patched::Repaired);
        }
        self.assert_sound();
        assert_eq!(self.harmed_pages(), []);
    }
}
