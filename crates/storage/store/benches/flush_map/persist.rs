//! What persisting the map adds to the page writes, from one snapshot through the next.
//!
//! Every page of the 200 GB is really written through the store, but the disk discards it, so each
//! change is an `overwrite`. Time is simulated. Measured bodies are full pages, so that the log
//! brings on checkpoints as it would in service; all other changes are one byte.

use std::ops::Range;
use std::time::Duration;

use candor_disk::{CountingDisk, FileKind, IoCounts, MemoryDisk};
use candor_store::{Interrupt, PAGE_BYTES, PAYLOAD_BYTES, PageId};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::Table;
use crate::pageless::{IN_PLACE_MAPS, PagelessDisk};
use crate::support::Driver;

pub const PAGES: u32 = (200_000_000_000 / PAGE_BYTES as u64) as u32;
const PAGES_PER_SECOND: u64 = 62;
const TICKS_PER_SECOND: u32 = 4;
/// A message of 75 KB.
const BODY_PAGES: u32 = 5;
/// Versions are stored as varints, so a young log would flatter the map. From this position up to
/// 4.4 TB of log they take six bytes.
const AGED_LOG_BYTES: u64 = 1 << 35;
const CACHE_BYTES: usize = 64 << 20;

#[derive(Clone, Copy)]
pub enum Layout {
    VersionPerPage,
    VersionPerBody,
}

#[derive(Clone, Copy)]
pub enum Writes {
    /// Half of the pages are in bodies, each at a random place.
    HalfBodies,
    Scattered,
}

#[derive(Clone, Copy)]
pub struct Scenario {
    pub name: &'static str,
    pub layout: Layout,
    pub writes: Writes,
}

pub struct Cycle {
    length: Duration,
    pages: IoCounts,
    map_and_root: [IoCounts; 3],
    in_place_writes: [u64; IN_PLACE_MAPS.len()],
    pub before_snapshot: MemoryDisk,
}

struct Workload {
    driver: Driver<CountingDisk<PagelessDisk>>,
    random: ChaCha8Rng,
}

impl Scenario {
    pub fn run(self) -> Cycle {
        let mut workload = Workload {
            driver: Driver::create(CountingDisk::new(PagelessDisk::default()), CACHE_BYTES),
            random: ChaCha8Rng::seed_from_u64(1),
        };
        workload.fill(self.layout);
        workload.one_cycle(self.writes)
    }
}

impl Workload {
    fn overwrite(&mut self, run: Range<u32>, bytes: usize) {
        self.driver.write(|pages| {
            for page in run.clone() {
                pages.overwrite(PageId(page))?[..bytes].fill(1);
            }
            Ok::<_, Interrupt>(())
        });
    }

    fn overwrite_somewhere(&mut self, pages: u32, bytes: usize) {
        let first = self.random.random_range(0..=PAGES - pages);
        self.overwrite(first..first + pages, bytes);
    }

    fn take_snapshot_seen(&self) -> Option<MemoryDisk> {
        (self.driver.disk.inner().observed.lock().before_snapshot).take()
    }

    /// Writes every page, and goes on until the store takes a snapshot of them all.
    fn fill(&mut self, layout: Layout) {
        while self.driver.store.end().position.0 < AGED_LOG_BYTES {
            self.overwrite(0..BODY_PAGES, PAYLOAD_BYTES);
            self.driver.settle();
        }
        let run = match layout {
            Layout::VersionPerPage => 1,
            Layout::VersionPerBody => BODY_PAGES,
        };
        for (index, first) in (0..PAGES).step_by(run as usize).enumerate() {
            self.overwrite(first..PAGES.min(first + run), 1);
            if index % 16 == 0 {
                self.driver.settle();
            }
        }
        self.driver.checkpoint();
        self.take_snapshot_seen();
        while self.take_snapshot_seen().is_none() {
            for _ in 0..16 {
                let first = self.random.random_range(0..PAGES / run) * run;
                self.overwrite(first..first + run, 1);
            }
            self.driver.settle();
        }
    }

    fn one_cycle(&mut self, writes: Writes) -> Cycle {
        self.driver.disk.reset();
        *self.driver.disk.inner().observed.lock() = Default::default();
        let (mut now, mut bodies, mut scattered) = (Duration::ZERO, 0, 0);
        let before_snapshot = loop {
            now += Duration::from_secs(1) / TICKS_PER_SECOND;
            while (bodies + scattered) * 1000 < now.as_millis() as u64 * PAGES_PER_SECOND {
                if matches!(writes, Writes::HalfBodies) && bodies < scattered {
                    self.overwrite_somewhere(BODY_PAGES, PAYLOAD_BYTES);
                    bodies += u64::from(BODY_PAGES);
                } else {
                    self.overwrite_somewhere(1, 1);
                    scattered += 1;
                }
            }
            self.driver.store.tick(now);
            self.driver.settle();
            if let Some(disk) = self.take_snapshot_seen() {
                break disk;
            }
        };
        let disk = &self.driver.disk;
        Cycle {
            length: now,
            pages: disk.counts(FileKind::Pages),
            map_and_root: [FileKind::MapA, FileKind::MapB, FileKind::Root].map(|k| disk.counts(k)),
            in_place_writes: disk.inner().observed.lock().in_place_writes,
            before_snapshot,
        }
    }
}

impl Cycle {
    pub fn report(&self, table: &mut Table) {
        let (seconds, pages) = (self.length.as_secs_f64(), self.pages);
        let written = pages.bytes_written / PAGE_BYTES as u64;
        let [.., root] = self.map_and_root;
        let (hours, checkpoints) = (seconds / 3600.0, root.writes);
        let cycle = format!("{hours:.1} h, {checkpoints} checkpoints");
        table.note("from one snapshot through the next", cycle);
        let (rate, requests) = (written as f64 / seconds, pages.writes);
        let load = format!("{written} ({rate:.1}/s) in {requests} requests");
        table.note("pages written", load);

        let percent = |extra: u64, base: u64| 100.0 * extra as f64 / base as f64;
        let sum = |field: fn(&IoCounts) -> u64| self.map_and_root.iter().map(field).sum::<u64>();
        let (bytes, writes) = (sum(|io| io.bytes_written), sum(|io| io.writes));
        let share = percent(bytes, pages.bytes_written);
        let shown = format!("{share:.3}% ({:.1} MB)", bytes as f64 / 1e6);
        table.judge("map and root: extra bytes", shown, "< 1%", share < 1.0);
        let share = percent(writes, pages.writes);
        let shown = format!("{share:.3}% ({writes})");
        table.judge("map and root: extra writes", shown, "< 1%", share < 1.0);

        for (map, writes) in IN_PLACE_MAPS.iter().zip(self.in_place_writes) {
            let (bits, kib) = (map.entry_bits, map.piece_bytes >> 10);
            let bytes = percent(writes * map.piece_bytes, pages.bytes_written);
            table.note(
                &format!("instead, {bits}-bit map in place, {kib} KiB pieces"),
                format!("{bytes:.1}% extra bytes"),
            );
        }
    }
}
