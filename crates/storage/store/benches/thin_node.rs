//! The stores of one full server, 48 thin copies of 200 GB, through a start, a storm and a seed.
//! There is no mail and no network. It needs 4 GB of disk, 8 of memory, and Linux's `/proc`.
//!
//! `CANDOR_BENCH_COPIES` and `CANDOR_BENCH_BODY_PAGES` change its size, and how many pages share a version.

#[path = "thin_node/thin.rs"]
mod thin;

use std::collections::BTreeMap;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use candor_disk::{Buffer, CountingDisk, DatabaseId, FileKind, MemoryDisk};
use candor_store::thin::{BODY_PAGES, PAGES};
use candor_store::{Config, Event, Identity, OpenMode, PAGE_BYTES, PageCache, PageId, Patched};
use candor_store::{ReadId, Store};
use tempfile::TempDir;

use thin::ThinDisk;

/// Set for the process that is measured, so that its memory is the node's alone.
const FOLDER_VARIABLE: &str = "CANDOR_BENCH_THIN_FOLDER";
const THREADS: usize = 8;
const STORM_PAGES: u32 = 40_000;

type Disk = CountingDisk<ThinDisk>;

fn setting(name: &str, default: u32) -> u32 {
    std::env::var(name).map_or(default, |it| it.parse().expect("a number"))
}

fn disks(folder: &Path) -> Vec<Disk> {
    let disk = |database| {
        let config = Config {
            reads_back: true,
            ..Config::new(DatabaseId(database), Identity(*b"candor benchmark"))
        };
        CountingDisk::new(ThinDisk::new(
            folder,
            config,
            setting("CANDOR_BENCH_BODY_PAGES", BODY_PAGES),
        ))
    };
    (0..setting("CANDOR_BENCH_COPIES", 48)).map(disk).collect()
}

fn side_by_side<T: Send>(disks: &[Disk], work: impl Fn(&Disk) -> T + Sync) -> Vec<T> {
    std::thread::scope(|scope| {
        let shares = disks.chunks(disks.len().div_ceil(THREADS));
        let threads = shares.map(|it| scope.spawn(|| Vec::from_iter(it.iter().map(&work))));
        let threads = Vec::from_iter(threads).into_iter();
        threads.flat_map(|it| it.join().expect("it ends")).collect()
    })
}

fn main() {
    if let Some(folder) = std::env::var_os(FOLDER_VARIABLE) {
        return measure(&disks(folder.as_ref()));
    }
    // `cargo test --all-targets` runs this program too.
    if std::env::args().all(|argument| argument != "--bench") {
        return;
    }
    let folder = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).expect("a scratch folder");
    side_by_side(&disks(folder.path()), |disk| disk.inner().install());
    let mut node = Command::new(std::env::current_exe().expect("this program has a path"));
    let status = node.env(FOLDER_VARIABLE, folder.path()).status();
    assert!(status.expect("this program starts again").success());
}

/// The longest call of each kind. A node holds the copy's lock for that long.
#[derive(Default)]
struct LongestCalls(BTreeMap<&'static str, Duration>);

impl LongestCalls {
    fn time<T>(&mut self, kind: &'static str, call: impl FnOnce() -> T) -> T {
        let (began, longest) = (Instant::now(), self.0.entry(kind).or_default());
        let result = call();
        *longest = began.elapsed().max(*longest);
        result
    }

    fn settle(&mut self, kind: &'static str, store: &mut Store, disk: &Disk) {
        while let Some(event) = self.time(kind, || store.poll()) {
            assert!(
                !matches!(event, Event::Failed(_) | Event::Finding(_)),
                "{event:?}"
            );
            if let Event::Io(id, request) = event {
                let result = request.run(disk);
                self.time(kind, || store.complete(id, result));
            }
        }
    }
}

fn measure(disks: &[Disk]) {
    let (cache, began) = (PageCache::new(4 << 20), Instant::now());
    let mut stores = side_by_side(disks, |disk| {
        let opening = Store::open(disk.inner().config, cache.clone(), OpenMode::Existing);
        opening.finish(disk).expect("the copy opens")
    });
    println!(
        "{} copies start on {THREADS} threads in {:.1?}",
        disks.len(),
        began.elapsed()
    );
    let map_bytes: usize = stores.iter().map(Store::map_memory_bytes).sum();
    println!("their maps take {} MB", map_bytes / 1_000_000);

    let (mut calls, began) = (LongestCalls::default(), Instant::now());
    for (store, disk) in stores.iter_mut().zip(disks) {
        disk.reset();
        repair_storm(store, disk, STORM_PAGES / disks.len() as u32, &mut calls);
    }
    let read = |it: &Disk| [FileKind::MapA, FileKind::MapB].map(|kind| it.counts(kind).bytes_read);
    println!(
        "a storm of {STORM_PAGES} pages takes one thread {:.1?}, and rereads {} MB of maps",
        began.elapsed(),
        disks.iter().flat_map(read).sum::<u64>() / 1_000_000
    );
    let status = std::fs::read_to_string("/proc/self/status").expect("this is Linux");
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
    println!("peak memory: {}", peak.expect("the kernel tells").trim());

    seed_and_verify(&mut stores[0], &cache, &mut calls);
    for (kind, longest) in calls.0 {
        println!("longest call, {kind}: {longest:.1?}");
    }
}

/// What a sweep and repair ask of a store.
fn repair_storm(store: &mut Store, disk: &Disk, pages: u32, calls: &mut LongestCalls) {
    let lost = Vec::from_iter((0..pages).map(|it| PageId(it * (PAGES / pages))));
    let zeros = Arc::new(Buffer::zeroed(PAGE_BYTES));
    lost.iter()
        .for_each(|&page| disk.inner().lose(page, &zeros));
    calls.time("in the storm", || store.check_recent_metadata());
    for batch in lost.chunks(32) {
        store.inspect(ReadId(0), batch.to_vec());
        calls.settle("in the storm", store, disk);
        for &page in batch {
            assert_eq!(
                store.patch(page, disk.inner().page(page).image()),
                Patched::Repaired
            );
        }
        calls.settle("in the storm", store, disk);
    }
    assert!(store.pending().is_empty());
}

fn seed_and_verify(store: &mut Store, cache: &Arc<PageCache>, calls: &mut LongestCalls) {
    let seed = calls.time("freezing the map", || store.map_image());
    assert!(!calls.time("comparing a seed", || store.contradicts(&seed)));
    let opening = Store::open(*store.config(), cache.clone(), OpenMode::Create);
    let mut empty = opening.finish(&MemoryDisk::new()).expect("it opens");
    calls.time("seeding an empty copy", || {
        assert!(!empty.contradicts(&seed));
        empty.seed(seed).expect("it follows");
        empty.poll()
    });
    assert_eq!(empty.pending().len(), u64::from(PAGES));
    calls.time("starting to verify", || {
        store.start_check();
        store.poll()
    });
}
