//! A store that is its own quorum, and an archive in memory.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use candor_disk::{DatabaseId, Disk, MemoryDisk};
use candor_store::*;
use futures_util::{FutureExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use tokio::task::JoinHandle;

use crate::timeline::Timeline;
use crate::{Archiver, Bucket, Description, History, Key, LiveCopy, Settings, Timings, UnixMs};
use crate::{ForeignLog, Label, Ownership, Takeover};

pub const DATABASE: DatabaseId = DatabaseId(0);
pub const IDENTITY: Identity = Identity([1; 16]);
pub const KEY: Key = Key([9; 32]);
pub const LABEL: Label = Label { id: 7, claim: 8 };
const JOB: JobId = JobId(1);

/// Every page that has been written.
pub type Contents = BTreeMap<PageId, Box<Payload>>;

pub struct Lone {
    pub store: Mutex<Store>,
    disk: MemoryDisk,
    /// Pages that it cannot supply.
    pub withheld: Mutex<Vec<PageId>>,
    /// It changes pages between the batches of a set.
    pub is_busy: AtomicBool,
    /// By how many seconds the times in its records are wrong.
    pub clock_error: AtomicI64,
    /// Whether other nodes' clocks say so.
    pub has_other_clocks: AtomicBool,
    /// By how many seconds those are ahead of this machine's.
    pub other_clocks_error: AtomicI64,
    /// What two clocks agree on, for pruning. The archive's own clock bounds it.
    pub rough_time: Mutex<Option<UnixMs>>,
    pub recorded_end: Mutex<Option<(Epoch, LogPoint)>>,
    foreign_log: Mutex<Option<ForeignLog>>,
    stall_notes: Mutex<Bytes>,
    pub timings_elsewhere: Mutex<Vec<Timings>>,
    pub partner: Mutex<Option<Arc<Archiver<Arc<Lone>>>>>,
    /// Log that other copies still have.
    pub lent: Mutex<Vec<Record>>,
    dice: Mutex<u64>,
}

pub struct Rig {
    pub objects: Arc<InMemory>,
    pub history: History,
    pub copy: Arc<Lone>,
    pub archiver: Arc<Archiver<Arc<Lone>>>,
    task: Option<JoinHandle<std::convert::Infallible>>,
}

pub fn config(identity: Identity) -> Config {
    Config {
        log_bytes: MIN_LOG_BYTES,
        ..Config::new(DATABASE, identity)
    }
}

pub fn description(cluster: u8, secret: u8) -> Description {
    Description {
        cluster_id: [cluster; 16],
        storage_secret: [secret; 32],
        nodes: 3,
        databases: 1,
        owner: Some([1; 16]),
        log_bytes: MIN_LOG_BYTES,
    }
}

/// That of a node of the cluster that owns the archive.
pub fn owner(bucket: Bucket, description: Description) -> History {
    let history = History::new(bucket, KEY, description);
    history.set_ownership(Ownership::Owner(LABEL));
    history
}

/// With the node for its own coordinator.
pub async fn take_over(history: &History, takeover: Takeover) -> crate::Result<()> {
    if let Some(label) = history.plan(takeover, history.ownership(), false).await? {
        history.write_label(label).await?;
        history.set_ownership(Ownership::Owner(label));
    }
    Ok(())
}

/// Later than all that has happened, and earlier than all that will.
pub async fn moment() -> UnixMs {
    tokio::time::sleep(Duration::from_millis(300)).await;
    std::thread::sleep(Duration::from_millis(2));
    let now = UnixMs::now();
    std::thread::sleep(Duration::from_millis(2));
    now
}

impl Lone {
    fn open(disk: MemoryDisk, identity: Identity, mode: OpenMode) -> Self {
        let store = Store::open(config(identity), PageCache::new(64 << 20), mode).finish(&disk);
        Self {
            store: Mutex::new(store.unwrap()),
            disk,
            withheld: Mutex::default(),
            is_busy: AtomicBool::new(false),
            clock_error: AtomicI64::new(0),
            has_other_clocks: AtomicBool::new(false),
            other_clocks_error: AtomicI64::new(0),
            rough_time: Mutex::new(Some(UnixMs::LATEST)),
            recorded_end: Mutex::default(),
            foreign_log: Mutex::default(),
            stall_notes: Mutex::default(),
            timings_elsewhere: Mutex::default(),
            partner: Mutex::default(),
            lent: Mutex::default(),
            dice: Mutex::new(1),
        }
    }

    fn run<T>(&self, mut job: impl FnMut(&mut Store) -> Result<T, Interrupt>) -> T {
        let mut store = self.store.lock();
        let error = 1000 * self.clock_error.load(Ordering::Relaxed);
        store.set_time(UnixMs::now().0.checked_add_signed(error));
        loop {
            let result = job(&mut store);
            let end = store.end().position;
            store.commit(end);
            store.settle(&self.disk);
            if result.as_ref().err() != Some(&Interrupt::Wait) {
                return result.unwrap();
            }
        }
    }

    /// Logs a change, which the next job commits.
    pub fn log_without_commit(&self, page: PageId) {
        let mut store = self.store.lock();
        store.set_time(Some(UnixMs::now().0));
        let written: Result<(), Interrupt> = store.write(JOB, |job| {
            job.overwrite(page)?.fill(0xee);
            Ok(())
        });
        written.unwrap();
    }

    /// As an earlier release would, or a node without an archive.
    pub fn edit_without_time(&self, page: PageId) {
        self.run(|store| {
            store.set_time(None);
            store.write(JOB, |job| job.overwrite(page).map(|it| it.fill(0xdd)))
        });
    }

    pub fn fill_at(&self, time: UnixMs, page: PageId, byte: u8) {
        self.run(|store| {
            store.set_time(Some(time.0));
            store.write(JOB, |job| job.overwrite(page).map(|it| it.fill(byte)))
        });
    }

    pub fn lead(&self, epoch: Epoch) {
        self.run(|store| {
            store.follow();
            store.lead(epoch).unwrap();
            Ok(())
        });
    }

    pub fn append(&self, record: Record) {
        self.run(|store| {
            store.follow();
            store.append(record.clone()).unwrap();
            Ok(())
        });
    }

    fn roll(&self) -> u64 {
        let mut dice = self.dice.lock();
        *dice = dice
            .wrapping_mul(6364136223846793005)
            .wrapping_add(1442695040888963407);
        *dice >> 33
    }

    /// Writes the pages afresh, eight to a record.
    pub fn fill(&self, pages: std::ops::Range<u32>) {
        for first in pages.clone().step_by(8) {
            let byte = self.roll() as u8 | 1;
            self.run(|store| {
                store.write(JOB, |job| {
                    for page in first..pages.end.min(first + 8) {
                        job.overwrite(PageId(page))?.fill(byte);
                    }
                    Ok(())
                })
            });
        }
    }

    /// Changes a few bytes of some of the pages, so that each change needs the one before.
    pub fn edit(&self, pages: std::ops::Range<u32>, times: usize) {
        for _ in 0..times {
            let page = PageId(pages.start + self.roll() as u32 % pages.len() as u32);
            let (at, bytes) = (self.roll() as usize % 16000, self.roll().to_le_bytes());
            self.run(|store| {
                store.write(JOB, |job| {
                    job.edit(page)?[at..at + 8].copy_from_slice(&bytes);
                    Ok(())
                })
            });
        }
    }

    pub fn record(&self, at: Position) -> Option<Record> {
        let step = self.store.lock().export_record(at);
        step.finish(&self.disk)
    }

    pub fn versions(&self) -> Vec<(PageId, Lsn)> {
        let store = self.store.lock();
        (store
            .written(0..MAX_PAGES)
            .map(|(page, _)| (page, store.version(page))))
        .collect()
    }

    pub fn contents(&self) -> Contents {
        let read = |page| self.run(|it| it.read(JOB, |job| Ok(Box::new(*job.read(page)?))));
        (self
            .versions()
            .into_iter()
            .map(|(page, _)| (page, read(page))))
        .collect()
    }
}

impl LiveCopy for Arc<Lone> {
    fn inspect<T>(&self, look: impl FnOnce(&Store) -> T) -> Option<T> {
        Some(look(&self.store.lock()))
    }

    fn is_uploader(&self) -> bool {
        true
    }

    fn latest_time(&self) -> Option<UnixMs> {
        let error = 1000 * self.other_clocks_error.load(Ordering::Relaxed);
        let time = || UnixMs(UnixMs::now().0.saturating_add_signed(error));
        self.has_other_clocks.load(Ordering::Relaxed).then(time)
    }

    fn rough_time(&self) -> Option<UnixMs> {
        *self.rough_time.lock()
    }

    async fn recorded_end(&self) -> Option<(Epoch, LogPoint)> {
        *self.recorded_end.lock()
    }

    async fn marks_elsewhere(&self) -> Vec<(u32, crate::Saved)> {
        Vec::new()
    }

    async fn foreign_log(&self) -> Option<ForeignLog> {
        *self.foreign_log.lock()
    }

    async fn record_foreign_log(&self, log: ForeignLog) {
        *self.foreign_log.lock() = Some(log);
    }

    async fn timings_elsewhere(&self, _: std::ops::Range<Position>) -> Vec<Timings> {
        self.timings_elsewhere.lock().clone()
    }

    async fn load_stall_notes(&self) -> Bytes {
        self.stall_notes.lock().clone()
    }

    async fn save_stall_notes(&self, notes: Bytes) -> bool {
        *self.stall_notes.lock() = notes;
        true
    }

    async fn relief(&self, timeline: Epoch, from: Position, _: usize) -> Option<Position> {
        let partner = self.partner.lock().clone()?;
        partner.relieve(timeline, from).await.ok()
    }

    async fn read_log(&self, _: Epoch, from: Position, max_bytes: u64) -> Vec<Record> {
        let step = self.store.lock().export_log(from, max_bytes);
        let mut records = step.finish(&self.disk);
        if records.is_empty() {
            let lent = self.lent.lock();
            records.extend(lent.iter().find(|it| it.position() == from).cloned());
        }
        records
    }

    async fn read_pages(&self, pages: &[PageId]) -> Option<Vec<Option<VerifiedPage>>> {
        if self.is_busy.load(Ordering::Relaxed) {
            self.edit(0..200, 40);
        }
        let (images, withheld) = (
            self.run(|it| it.read_images(JOB, pages)),
            self.withheld.lock(),
        );
        let supply = |(image, page): (Option<_>, _)| image.filter(|_| !withheld.contains(page));
        Some(images.into_iter().zip(pages).map(supply).collect())
    }
}

impl Rig {
    pub fn new() -> Self {
        Self::beside(Arc::default(), description(1, 1))
    }

    pub fn beside(objects: Arc<InMemory>, description: Description) -> Self {
        let copy = Lone::open(MemoryDisk::new(), IDENTITY, OpenMode::Create);
        copy.lead(Epoch(1));
        Self::around(Arc::new(copy), objects, description)
    }

    /// A restored cluster that archives to the same place.
    pub async fn successor(&self, is_left_empty: bool) -> Self {
        let (disk, reader) = (MemoryDisk::new(), self.reader());
        let disks = [&disk as &dyn Disk];
        let restore = || reader.restore(IDENTITY, UnixMs::LATEST, false, config(IDENTITY), &disks);
        match is_left_empty {
            true => reader.leave_empty(config(IDENTITY), &disks).await.unwrap(),
            false => drop(restore().await.unwrap()),
        }
        let copy = Lone::open(disk, IDENTITY, OpenMode::Existing);
        let epoch = copy.store.lock().timeline();
        copy.lead(Epoch(epoch.0 + 1));
        Self::around(Arc::new(copy), self.objects.clone(), description(2, 1))
    }

    fn around(copy: Arc<Lone>, objects: Arc<InMemory>, description: Description) -> Self {
        let history = owner(Bucket::new("memory", objects.clone(), None), description);
        let begun = tokio::task::unconstrained(history.write_label(LABEL)).now_or_never();
        if begun.expect("memory never waits").is_err() {
            history.set_ownership(Ownership::NoArchive);
        }
        let mut rig = Self {
            archiver: Self::archiver(&history, &copy),
            objects,
            history,
            copy,
            task: None,
        };
        rig.start();
        rig
    }

    pub fn archiver(history: &History, copy: &Arc<Lone>) -> Arc<Archiver<Arc<Lone>>> {
        let (history, settings) = (history.clone(), Settings::default());
        Arc::new(Archiver::new(
            history,
            DATABASE,
            IDENTITY,
            copy.clone(),
            settings,
        ))
    }

    /// A new uploader, which knows nothing of the last.
    pub fn start(&mut self) {
        self.stop();
        self.archiver = Self::archiver(&self.history, &self.copy);
        let archiver = self.archiver.clone();
        self.task = Some(tokio::spawn(async move { archiver.run().await }));
    }

    pub fn stop(&mut self) {
        self.task.take().inspect(|task| task.abort());
    }

    pub async fn try_flush(&self) -> crate::Result<()> {
        let applied = self.copy.store.lock().applied();
        let (epoch, position) = (applied.last.epoch, applied.position);
        let flush = self.archiver.flush(Lsn { epoch, position });
        (tokio::time::timeout(Duration::from_secs(600), flush).await).expect("it ends")
    }

    pub async fn flush(&self) {
        self.try_flush().await.unwrap();
    }

    /// Flushes, and marks the archive as complete `until` then, as the node would.
    pub async fn mark(&self, until: UnixMs) {
        self.flush().await;
        (self.archiver).note_saved(until, self.archiver.archived().unwrap());
        let (archive, mark) = self.archiver.completeness().unwrap();
        self.history.save_marks(archive, &[mark]).await.unwrap();
        *self.copy.recorded_end.lock() = Some((mark.timeline, mark.end));
    }

    pub fn archiver_that_keeps(&self, keep: Duration) -> Archiver<Arc<Lone>> {
        let (history, copy) = (self.history.clone(), self.copy.clone());
        let settings = Settings {
            keep,
            ..Settings::default()
        };
        Archiver::new(history, DATABASE, IDENTITY, copy, settings)
    }

    pub async fn take_set(&self) {
        self.archiver.want_page_set();
        tokio::time::sleep(Duration::from_secs(20)).await;
        self.flush().await;
    }

    pub fn timeline(&self) -> Timeline {
        let epoch = self.copy.store.lock().applied_timeline();
        Timeline::new(&self.history, DATABASE, IDENTITY, epoch)
    }

    /// With empty caches and counters.
    pub fn reader(&self) -> History {
        let bucket = Bucket::new("memory", self.objects.clone(), None);
        let reader = owner(bucket, self.history.description().clone());
        reader.set_ownership(self.history.ownership());
        reader
    }

    /// A [`moment`] up to which the archive is marked as complete, if all the log is uploaded.
    pub async fn marked_moment(&self) -> UnixMs {
        let time = moment().await;
        self.mark_if_uploaded().await;
        time
    }

    pub async fn mark_if_uploaded(&self) {
        let applied = self.copy.store.lock().applied().position;
        (self.archiver).note_saved(UnixMs::now(), (self.timeline().epoch, applied));
        if let Some((archive, mark)) = self.archiver.completeness() {
            self.history.save_marks(archive, &[mark]).await.unwrap();
        }
    }

    pub async fn restore(&self, at: UnixMs) -> crate::Result<Contents> {
        let (disk, identity) = (MemoryDisk::new(), Identity([2; 16]));
        let (reader, disks) = (self.reader(), [&disk as &dyn Disk]);
        reader
            .restore(IDENTITY, at, false, config(identity), &disks)
            .await?;
        let copy = Lone::open(disk, identity, OpenMode::Existing);
        assert!(copy.store.lock().timeline() > self.copy.store.lock().timeline());
        Ok(copy.contents())
    }

    pub async fn assert_restores(&self, at: UnixMs, contents: &Contents) {
        assert!(self.restore(at).await.unwrap() == *contents, "at {at}");
    }

    pub async fn all_objects(&self) -> BTreeMap<String, Bytes> {
        let mut all = BTreeMap::new();
        let listed: Vec<_> = self.objects.list(None).try_collect().await.unwrap();
        for object in listed {
            let found = self.objects.get(&object.location).await.unwrap();
            all.insert(object.location.to_string(), found.bytes().await.unwrap());
        }
        all
    }

    pub async fn replace(&self, name: &str, bytes: Option<Bytes>) {
        match bytes {
            Some(bytes) => drop(self.objects.put(&name.into(), bytes.into()).await.unwrap()),
            None => self.objects.delete(&name.into()).await.unwrap(),
        }
    }
}
