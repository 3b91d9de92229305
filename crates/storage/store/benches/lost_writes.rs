//! Which lost writes each design misses, so that a reader gets old data without an error.
//!
//! A trial writes one page a random number of times, with a checkpoint after each. Then the last
//! writes to some files are lost, the copy restarts, and the page is read. The flush map is the real
//! store. The other two are models of the check alone, and have no log to replay.

mod support;

use std::sync::Arc;

use candor_disk::{Buffer, Disk, FileKind, MemoryDisk, SECTOR_BYTES};
use candor_store::{Interrupt, JobId, OpenMode, PAGE_BYTES, PageCache, PageId, Payload, Store};
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use support::{Driver, config};
use twox_hash::XxHash3_128;

const TRIALS: u64 = 100;
const CACHE_BYTES: usize = 1 << 20;
const PAGE: PageId = PageId(0);

/// The writes to the page are always lost. This says what else is.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Loss {
    PageOnly,
    /// The map, or the parent, is corrupt.
    AndMapCorrupt,
    AndMap,
    AndMapAndRoot,
    WholeDisk,
}

/// The page holds a counter. It is `kept` on disk, and was acknowledged as `latest`.
#[derive(Clone, Copy)]
struct Trial {
    kept: u64,
    latest: u64,
    loss: Loss,
}

impl Trial {
    /// The last write that survives in the map or the parent, unless that is unreadable.
    fn map_as_of(self) -> Option<u64> {
        match self.loss {
            Loss::PageOnly => Some(self.latest),
            Loss::AndMapCorrupt => None,
            _ => Some(self.kept),
        }
    }

    /// Each write stamps the next of three tags. A bad map page means "unknown", which accepts.
    fn two_bit_map_misses(self) -> bool {
        let tag = |write: u64| write % 3;
        (self.map_as_of()).is_none_or(|write| tag(write) == tag(self.kept))
    }

    /// The parent holds the page's checksum, and the root holds the parent's.
    fn parent_checksums_miss(self) -> bool {
        let checksum = |bytes: &[u8]| XxHash3_128::oneshot(bytes).to_le_bytes();
        let parent = |write: u64| checksum(&write.to_le_bytes());
        let root = |write: u64| checksum(&parent(write));
        let root_is_lost = self.loss >= Loss::AndMapAndRoot;
        let root_as_of = if root_is_lost { self.kept } else { self.latest };
        self.map_as_of().is_some_and(|write| {
            checksum(&parent(write)) == root(root_as_of)
                && checksum(&self.kept.to_le_bytes()) == parent(write)
        })
    }

    fn flush_map_misses(self) -> bool {
        let mut driver = Driver::create(MemoryDisk::new(), CACHE_BYTES);
        let mut earlier = MemoryDisk::new();
        for write in 1..=self.latest {
            edit(&mut driver, |page| {
                page[..8].copy_from_slice(&write.to_le_bytes());
            });
            driver.checkpoint();
            if write == self.kept {
                earlier = driver.disk.clone();
            }
        }
        for kind in FileKind::ALL {
            let lost_from = match kind {
                FileKind::Pages => Loss::PageOnly,
                FileKind::MapA | FileKind::MapB => Loss::AndMap,
                FileKind::Root => Loss::AndMapAndRoot,
                FileKind::Log | FileKind::Segment(_) | FileKind::Twin => Loss::WholeDisk,
            };
            if self.loss >= lost_from {
                replace(&driver.disk, kind, contents(&earlier, kind));
            } else if self.loss == Loss::AndMapCorrupt && lost_from == Loss::AndMap {
                let mut bytes = contents(&driver.disk, kind);
                bytes.fill(0xAA);
                replace(&driver.disk, kind, bytes);
            }
        }
        restart_and_read(&driver.disk).is_some_and(|page| page[..8] != self.latest.to_le_bytes())
    }
}

fn edit(driver: &mut Driver<MemoryDisk>, mut change: impl FnMut(&mut Payload)) -> Payload {
    driver.write(|pages| {
        let page = pages.edit(PAGE)?;
        change(page);
        Ok::<_, Interrupt>(*page)
    })
}

fn contents(disk: &MemoryDisk, kind: FileKind) -> Buffer {
    let file = config().file(kind);
    let length = disk.length(file).expect("it is in memory");
    let mut whole = [Buffer::zeroed(length as usize)];
    disk.read(file, 0, &mut whole).expect("it is in memory");
    let [whole] = whole;
    whole
}

fn replace(disk: &MemoryDisk, kind: FileKind, bytes: Buffer) {
    let file = config().file(kind);
    disk.truncate(file, 0);
    (disk.write(file, 0, &[Arc::new(bytes)])).expect("it is in memory");
}

/// `None` if the copy reports damage.
fn restart_and_read(disk: &MemoryDisk) -> Option<Payload> {
    let opening = Store::open(config(), PageCache::new(CACHE_BYTES), OpenMode::Existing);
    let mut store = opening.finish(disk).ok()?;
    store.commit(store.end().position);
    loop {
        store.settle(disk);
        match store.read(JobId(0), |view| view.read(PAGE).copied()) {
            Err(Interrupt::Wait) => {}
            Err(Interrupt::Damaged(_)) => return None,
            result => return Some(result.expect("the copy serves reads")),
        }
    }
}

/// The power fails during a checkpoint's page write, and leaves a random mix of its sectors.
fn torn_page_is_rebuilt(seed: u64) -> bool {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let mut driver = Driver::create(MemoryDisk::new(), CACHE_BYTES);
    let mut latest = edit(&mut driver, |page| random.fill_bytes(page));
    driver.checkpoint();
    for _ in 0..20 {
        latest = edit(&mut driver, |page| {
            let at = random.random_range(0..page.len() - 100);
            random.fill_bytes(&mut page[at..at + 100]);
        });
    }
    driver.settle();
    let cut = driver.disk.clone();
    driver.checkpoint();
    let [mut torn, new] = [&cut, &driver.disk].map(|disk| contents(disk, FileKind::Pages));
    assert!(torn[..] != new[..], "the page was still to be written");
    for at in (0..PAGE_BYTES).step_by(SECTOR_BYTES) {
        if random.random() {
            torn[at..at + SECTOR_BYTES].copy_from_slice(&new[at..at + SECTOR_BYTES]);
        }
    }
    replace(&cut, FileKind::Pages, torn);
    restart_and_read(&cut) == Some(latest)
}

fn row(name: &str, lost_writes: u64, loss: Loss) {
    let trials = (0..TRIALS).map(|seed| {
        let kept = ChaCha8Rng::seed_from_u64(seed).random_range(1..=80);
        let latest = kept + lost_writes;
        Trial { kept, latest, loss }
    });
    let [two_bit, parent, flush_map] = [
        Trial::two_bit_map_misses,
        Trial::parent_checksums_miss,
        Trial::flush_map_misses,
    ]
    .map(|misses| trials.clone().filter(|&trial| misses(trial)).count());
    println!("{name:<36} {two_bit:>9} {parent:>16} {flush_map:>9}");
}

fn main() {
    if !support::is_benchmarking() {
        return;
    }
    let heading = format!("Stale reads in {TRIALS} trials");
    println!("{heading:<36} 2-bit map parent checksums flush map");
    for lost in 1..=8 {
        row(&format!("{lost} lost in a row"), lost, Loss::PageOnly);
    }
    row("page lost, map or parent corrupt", 1, Loss::AndMapCorrupt);
    row("page and map or parent lost", 1, Loss::AndMap);
    row("page, map or parent, and root lost", 1, Loss::AndMapAndRoot);
    row("whole disk rolled back, log too", 1, Loss::WholeDisk);
    let rebuilt = (0..TRIALS).filter(|&seed| torn_page_is_rebuilt(seed));
    println!(
        "\nTorn pages rebuilt from the log: {} of {TRIALS}",
        rebuilt.count()
    );
}
