//! The check adds no reads. Everything here is real: files, direct I/O and full pages.

use std::time::{Duration, Instant};

use candor_disk::{CountingDisk, Disk, FileDisk, FileKind, ReadPath};
use candor_store::{Event, Interrupt, JobId, OpenMode, PAGE_BYTES, PageCache, PageId, Store};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use crate::support::{Driver, config};
use crate::{Table, scratch_folder};

const PAGES: u32 = 16_384;
const CACHE_BYTES: usize = 4 << 20;

fn filler(page: u32) -> u8 {
    (page % 255 + 1) as u8
}

pub fn report(table: &mut Table) {
    let folder = scratch_folder();
    let files = FileDisk::open(&folder).expect("the folder exists");
    let mut driver = Driver::create(CountingDisk::new(files), CACHE_BYTES);
    for page in 0..PAGES {
        driver.write(|pages| (pages.overwrite(PageId(page))).map(|bytes| bytes.fill(filler(page))));
    }
    driver.checkpoint();

    let disk = driver.disk;
    let opening = Store::open(config(), PageCache::new(CACHE_BYTES), OpenMode::Existing);
    let mut store = opening.finish(&disk).expect("the copy opens again");
    store.settle(&disk);
    disk.reset();

    let mut order: Vec<u32> = (0..PAGES).collect();
    order.shuffle(&mut ChaCha8Rng::seed_from_u64(1));
    let (mut reading, mut checking) = (Vec::new(), Vec::new());
    for page in order {
        let read = |store: &mut Store| store.read(JobId(0), |view| Ok(view.read(PageId(page))?[0]));
        assert_eq!(read(&mut store), Err(Interrupt::Wait), "the cache is cold");
        while let Some(event) = store.poll() {
            if let Event::Io(id, request) = event {
                let started = Instant::now();
                let outcome = request.run(&disk);
                let arrived = Instant::now();
                store.complete(id, outcome);
                checking.push(arrived.elapsed());
                reading.push(arrived - started);
            }
        }
        assert_eq!(read(&mut store), Ok(filler(page)));
    }

    let (pages, total) = (disk.counts(FileKind::Pages), disk.total());
    let wanted = u64::from(PAGES);
    let exact = pages.reads == wanted && pages.bytes_read == wanted * PAGE_BYTES as u64;
    let what = format!("reads of the page file, for {PAGES} pages");
    table.judge(&what, pages.reads, "one a page", exact);
    let others = total.reads - pages.reads;
    table.judge("reads of map, root and log", others, "0", others == 0);
    table.note("direct I/O", disk.read_path() == ReadPath::Direct);
    table.note("checking a page and caching it, median", median(checking));
    table.note("reading it from the disk, median", median(reading));
}

fn median(mut times: Vec<Duration>) -> String {
    times.sort_unstable();
    format!("{:.1?}", times[times.len() / 2])
}
