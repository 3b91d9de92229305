//! The time and memory that loading the map takes, each run in a fresh process.
//!
//! The map, root and log are the bytes that the store wrote, copied to real files and read with
//! direct I/O. There is no page file, and opening a copy reads none.

use std::hint::black_box;
use std::io::Write;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use candor_disk::{Buffer, CountingDisk, Disk, FileDisk, FileKind, MemoryDisk, ReadPath, Request};
use candor_store::{Event, OpenMode, PageCache, PageId, Step, Store};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::persist::PAGES;
use crate::support::config;
use crate::{Table, scratch_folder};

/// Set for the process that does the loading.
pub const FOLDER_VARIABLE: &str = "CANDOR_BENCH_LOAD";
const RUNS: usize = 3;
const MEMORY_TARGET_BYTES: u64 = 100_000_000;
const TIME_TARGET: Duration = Duration::from_secs(2);
const LOOKUPS: u32 = 1_000_000;

/// Memory is the process's growth since just before the copy was opened.
#[derive(Serialize, Deserialize)]
struct Stage {
    elapsed: Duration,
    resident_bytes: u64,
    peak_bytes: u64,
}

#[derive(Serialize, Deserialize)]
struct Load {
    map_loaded: Stage,
    /// The log since the checkpoint has been scanned and applied too.
    recovered: Stage,
    map_bytes_read: u64,
    map_memory_bytes: u64,
    is_direct: bool,
    lookup: Duration,
}

pub fn report(source: &MemoryDisk, table: &mut Table) {
    let folder = scratch_folder();
    copy_to_files(source, folder.path());
    let loads = [(); RUNS].map(|()| measure_in_fresh_process(folder.path()));
    let megabytes = |field: fn(&Load) -> u64| {
        let most = loads.iter().map(field).fold(0, u64::max);
        (format!("{:.1} MB", most as f64 / 1e6), most)
    };
    let seconds = |field: fn(&Load) -> Duration| {
        let each = loads.each_ref().map(field);
        let shown = each.map(|time| format!("{:.2}", time.as_secs_f64()));
        let met = each.iter().all(|&time| time < TIME_TARGET);
        (shown.join(" ") + " s", met)
    };

    let is_direct = loads.iter().all(|load| load.is_direct);
    table.judge("direct I/O", is_direct, "true", is_direct);
    let read = megabytes(|load| load.map_bytes_read).0;
    table.note("snapshot and deltas, at their largest", read);
    let (shown, met) = seconds(|load| load.map_loaded.elapsed);
    table.judge("loading the map", shown, "< 2 s", met);
    let (shown, _) = seconds(|load| load.recovered.elapsed);
    table.note("the whole recovery, with the log", shown);

    let mut judge_memory = |what, field| {
        let (shown, bytes) = megabytes(field);
        table.judge(what, shown, "<= 100 MB", bytes <= MEMORY_TARGET_BYTES);
    };
    judge_memory("the map, by its own count", |load| load.map_memory_bytes);
    judge_memory("resident, map loaded", |l| l.map_loaded.resident_bytes);
    judge_memory("peak while loading the map", |l| l.map_loaded.peak_bytes);
    let peak = megabytes(|load| load.recovered.peak_bytes).0;
    table.note("peak in the whole recovery", peak);
    let lookup = format!("{:?}", loads[0].lookup);
    table.note("looking up a random page's version, in a loop", lookup);
}

fn copy_to_files(source: &MemoryDisk, folder: &Path) {
    let files = FileDisk::open(folder).expect("the folder exists");
    for file in FileKind::ALL.map(|kind| config().file(kind)) {
        let length = source.length(file).expect("it is in memory");
        let mut whole = [Buffer::zeroed(length as usize)];
        source.read(file, 0, &mut whole).expect("it is in memory");
        (files.write(file, 0, &whole.map(Arc::new))).expect("the disk has room");
        files.sync(file).expect("the disk works");
    }
}

fn measure_in_fresh_process(folder: &Path) -> Load {
    let output = Command::new(std::env::current_exe().expect("this program has a path"))
        .env(FOLDER_VARIABLE, folder)
        .stderr(Stdio::inherit())
        .output()
        .expect("this program starts again");
    assert!(output.status.success(), "the load failed");
    postcard::from_bytes(&output.stdout).expect("the loader reports")
}

fn status_bytes(field: &str) -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").expect("this is Linux");
    let line = status.lines().find_map(|line| line.strip_prefix(field));
    let kibibytes = line.and_then(|line| line.split_whitespace().next()?.parse::<u64>().ok());
    kibibytes.expect("the kernel reports memory") * 1024
}

pub fn measure_in_this_process(folder: &Path) {
    let disk = CountingDisk::new(FileDisk::open(folder).expect("the folder exists"));
    let cache = PageCache::new(4 << 20);
    let (baseline, started) = (status_bytes("VmRSS:"), Instant::now());
    let stage = || Stage {
        elapsed: started.elapsed(),
        resident_bytes: status_bytes("VmRSS:") - baseline,
        peak_bytes: status_bytes("VmHWM:") - baseline,
    };

    let (mut step, mut map_loaded) = (Store::open(config(), cache, OpenMode::Existing), None);
    let mut store = loop {
        match step {
            Step::Io(request, routine) => {
                // Recovery turns to the log once it has the map.
                if matches!(request, Request::Read { file, .. } if file.kind == FileKind::Log) {
                    map_loaded.get_or_insert_with(stage);
                }
                step = routine.resume(request.run(&disk));
            }
            Step::Done(opened) => break opened.expect("the copy opens"),
        }
    };
    store.commit(store.end().position);
    let recovered = stage();
    assert!(!store.is_recovering());
    while let Some(event) = store.poll() {
        assert!(matches!(event, Event::Io(..)), "recovery found {event:?}");
    }
    assert!((0..PAGES).all(|page| store.version(PageId(page)).position.0 > 0));

    let (mut random, looking) = (ChaCha8Rng::seed_from_u64(1), Instant::now());
    for _ in 0..LOOKUPS {
        black_box(store.version(PageId(random.random_range(0..PAGES))));
    }
    let map_files = [FileKind::MapA, FileKind::MapB];
    let load = Load {
        lookup: looking.elapsed() / LOOKUPS,
        map_loaded: map_loaded.expect("recovery reads the log"),
        recovered,
        map_bytes_read: (map_files.iter().map(|&kind| disk.counts(kind).bytes_read)).sum(),
        map_memory_bytes: store.map_memory_bytes() as u64,
        is_direct: disk.read_path() == ReadPath::Direct,
    };
    let report = postcard::to_stdvec(&load).expect("plain numbers encode");
    (std::io::stdout().write_all(&report)).expect("the parent listens");
}
