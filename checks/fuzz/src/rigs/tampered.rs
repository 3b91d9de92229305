//! One copy whose files are tampered with, and which is then recovered and put to every use.
//!
//! A forgery is sealed again, and so is everything that names its checksum, from the log's chain up
//! to the root. It must not panic the store. Without forgeries, no page may be wrong either.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::LazyLock;

use candor_disk::{DatabaseId, FileKind, MemoryDisk};
use candor_store::{Config, Epoch, Event, Interrupt, JobId, Lsn, MIN_LOG_BYTES, SegmentOutcome};
use candor_store::{OpenMode, PAYLOAD_BYTES, PageCache, PageId, Payload, Position, ReadId, Store};
use serde::{Deserialize, Serialize};

use super::things::{self, Thing};
use crate::edit::Edit;
use crate::script::{script, steps};

const PAGES: u32 = 6;
const NEWEST_MAP: FileKind = FileKind::MapB;
const JOB: JobId = JobId(1);
/// A forged map may rightly start long work, such as a check of a huge database.
const MAX_EVENTS: usize = 300;

#[derive(Serialize, Deserialize)]
enum Step {
    Forge {
        thing: u8,
        mends_digests: bool,
        edit: Edit,
    },
    Damage {
        thing: u8,
        edit: Edit,
    },
    /// Any thing of any file lands in this one's place.
    Misdirect {
        thing: u8,
        source: u8,
    },
    Truncate {
        thing: u8,
        kept: u16,
    },
}

struct Original {
    disk: MemoryDisk,
    things: Vec<Thing>,
    payloads: BTreeMap<(PageId, Lsn), Payload>,
}

/// Three epochs, two maps with deltas, and a tail of the log beyond the last checkpoint.
static ORIGINAL: LazyLock<Original> = LazyLock::new(|| {
    let mut copy = Copy::open(MemoryDisk::new(), OpenMode::Create).unwrap();
    let mut payloads = BTreeMap::new();
    for round in 1..=3 {
        copy.store.follow();
        copy.store.lead(Epoch(round)).unwrap();
        copy.commit();
        for page in (round - 1..PAGES - 1).step_by(round as usize).map(PageId) {
            let payload = copy.edit(page).unwrap();
            payloads.insert((page, copy.store.version(page)), payload);
        }
        // Enough deltas for a second snapshot.
        for _ in 0..[66, 1, 0][round as usize - 1] {
            copy.store.request_checkpoint();
            copy.settle();
        }
    }
    let mut things = Thing::all(&copy.disk, &config());
    let before = things.clone();
    things::mend_digests(&mut things, NEWEST_MAP, &config()).unwrap();
    let is_unchanged =
        (things.iter().zip(before)).all(|(thing, before)| thing.bytes == before.bytes);
    assert!(is_unchanged, "the forger is out of date with the formats");
    Original {
        disk: copy.disk,
        things,
        payloads,
    }
});

pub fn config() -> Config {
    Config {
        log_bytes: MIN_LOG_BYTES,
        reads_back: true,
        ..Config::new(DatabaseId(0), super::sealed::IDENTITY)
    }
}

/// Tampers with the things in files of these kinds.
pub fn run(kinds: &[FileKind], input: &[u8]) {
    let (disk, mut things) = (ORIGINAL.disk.clone(), ORIGINAL.things.clone());
    let chosen: Vec<_> = (0..things.len())
        .filter(|&it| kinds.contains(&things[it].file))
        .collect();
    let is_forged = tamper(&disk, &mut things, &chosen, input);
    let Some(mut copy) = Copy::open(disk, OpenMode::Salvage) else {
        return;
    };
    let patches: Vec<_> = things
        .iter()
        .filter(|it| it.file == FileKind::Pages)
        .collect();
    copy.exercise(&patches, is_forged);
}

/// Takes the input's steps on the `chosen` things. Returns whether any was forged.
pub fn tamper(disk: &MemoryDisk, things: &mut [Thing], chosen: &[usize], input: &[u8]) -> bool {
    let index = |thing: u8| chosen[usize::from(thing) % chosen.len()];
    let mut is_forged = false;
    for step in steps(input, 8) {
        match step {
            Step::Forge {
                thing,
                mends_digests,
                edit,
            } => {
                is_forged = true;
                let before = things.to_vec();
                things[index(thing)].edit(&edit);
                if mends_digests {
                    things::mend_digests(things, NEWEST_MAP, &config());
                }
                things::reseal(things, &before);
                for (thing, _) in things
                    .iter()
                    .zip(before)
                    .filter(|(new, old)| new.bytes != old.bytes)
                {
                    thing.write(disk, &config());
                }
            }
            Step::Damage { thing, edit } => {
                let mut thing = things[index(thing)].clone();
                edit.apply_within(&mut thing.bytes);
                thing.write(disk, &config());
            }
            Step::Misdirect { thing, source } => {
                let bytes = things[usize::from(source) % things.len()].bytes.clone();
                Thing {
                    bytes,
                    ..things[index(thing)]
                }
                .write(disk, &config());
            }
            Step::Truncate { thing, kept } => {
                let Thing { file, offset, .. } = things[index(thing)];
                disk.truncate(config().file(file), offset + u64::from(kept));
            }
        }
    }
    is_forged
}

/// Edits of every kind at the `offsets`, and extreme numbers all over the `fields`.
pub fn seeds(offsets: &[i16], fields: Range<i16>) -> Vec<Vec<u8>> {
    let edits = (0..).zip(offsets.iter().flat_map(|&at| Edit::examples(at)));
    let mut steps = vec![
        Step::Misdirect {
            thing: 1,
            source: 7,
        },
        Step::Truncate { thing: 1, kept: 50 },
    ];
    for (thing, edit) in edits {
        steps.extend([
            Step::Damage {
                thing,
                edit: edit.clone(),
            },
            Step::Forge {
                thing,
                mends_digests: true,
                edit,
            },
        ]);
    }
    for thing in 0..2 {
        let forge = |edit| Step::Forge {
            thing,
            mends_digests: true,
            edit,
        };
        steps.extend(Edit::extremes(fields.clone()).map(forge));
    }
    steps.iter().map(|step| script([step])).collect()
}

pub struct Copy {
    pub store: Store,
    pub disk: MemoryDisk,
}

impl Copy {
    pub fn open(disk: MemoryDisk, mode: OpenMode) -> Option<Self> {
        let store = Store::open(config(), PageCache::new(1 << 20), mode)
            .finish(&disk)
            .ok()?;
        Some(Self { store, disk })
    }

    /// Returns how the operations on segments ended.
    pub fn settle(&mut self) -> Vec<SegmentOutcome> {
        let mut outcomes = Vec::new();
        for _ in 0..MAX_EVENTS {
            match self.store.poll() {
                Some(Event::Io(id, request)) => self.store.complete(id, request.run(&self.disk)),
                Some(Event::Rebuilt(_, images)) => {
                    for (page, image) in images {
                        self.store.patch(page, &image);
                    }
                }
                Some(Event::Segment(outcome)) => outcomes.push(outcome),
                Some(_) => {}
                None => break,
            }
        }
        outcomes
    }

    pub fn commit(&mut self) {
        self.store.commit(self.store.end().position);
        self.settle();
    }

    fn job<T>(&mut self, job: impl Fn(&mut Store) -> Result<T, Interrupt>) -> Option<T> {
        let result = job(&mut self.store).or_else(|_| {
            self.settle();
            job(&mut self.store)
        });
        self.store.abandon(JOB);
        self.commit();
        result.ok()
    }

    pub fn edit(&mut self, page: PageId) -> Option<Payload> {
        let at = self.store.end().position.0 as usize % 1000;
        self.job(|store| {
            store.write(JOB, |pages| {
                let payload = pages.edit(page)?;
                payload[at] += 1 - payload[at] % 2;
                payload[at + 5000] ^= 0xFF;
                Ok(*payload)
            })
        })
    }

    /// Changes every byte of the page, which takes much log.
    pub fn fill(&mut self, page: PageId) {
        let change = |payload: &mut Payload| *payload = [payload[0] % 2 + 1; PAYLOAD_BYTES];
        self.job(|store| store.write(JOB, |pages| pages.edit(page).map(change)))
            .expect("the page is sound");
    }

    pub fn read(&mut self, page: PageId) -> Option<Payload> {
        self.job(|store| store.read(JOB, |pages| pages.read(page).copied()))
    }

    fn read_all(&mut self, is_forged: bool) {
        for page in (0..PAGES).map(PageId) {
            let found = self.read(page);
            let original = ORIGINAL.payloads.get(&(page, self.store.version(page)));
            let original = original.unwrap_or(&[0; PAYLOAD_BYTES]);
            assert!(
                is_forged || found.is_none_or(|found| found == *original),
                "page {page} is wrong"
            );
        }
    }

    fn exercise(&mut self, patches: &[&Thing], is_forged: bool) {
        self.commit();
        self.read_all(is_forged);
        if self.store.has_pages() {
            let pages = (0..PAGES).map(|page| (PageId(page), None)).collect();
            for (page, patch) in (0..).map(PageId).zip(patches) {
                self.store.patch(page, &patch.bytes);
            }
            self.store.rebuild(ReadId(1), pages, usize::MAX);
            self.settle();
            self.read_all(is_forged);
        }
        let islands = self
            .store
            .islands()
            .iter()
            .map(|island| island.start)
            .take(2);
        for from in Vec::from_iter(islands.chain([Position::START, self.store.log_start()])) {
            self.store.read_log(ReadId(2), from, 1 << 20);
            self.settle();
        }
        self.store.runs_from(Position::START);
        self.store.start_check();
        self.settle();
        let epoch = Epoch(self.store.end().last.epoch.0.saturating_add(1));
        if self.store.lead(epoch).is_ok() {
            self.commit();
            self.edit(PageId(2));
        }
        self.store.request_checkpoint();
        self.settle();
    }
}
