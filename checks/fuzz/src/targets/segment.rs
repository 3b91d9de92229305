//! Segments: their names, records, trailers and images, through recovery, a scrub, deletion and rebuilds.
//!
//! The page file has lost its pages and the ring has lapped, so segments are the only source.

use std::sync::LazyLock;

use candor_disk::{Disk, FileKind, MemoryDisk, SegmentName};
use candor_store::{Epoch, MIN_LOG_BYTES, OpenMode, PAGE_BYTES, PageId, Payload, Position};
use candor_store::{ReadId, SegmentOutcome};

use crate::edit::Number;
use crate::rigs::files;
use crate::rigs::tampered::{self, Copy, config};
use crate::rigs::things::Thing;
use crate::script::encode;

const PAGES: u32 = 3;
/// Enough that a rebuild goes on to read in stretches.
const EDITS_OF_A_BUSY_PAGE: usize = 12;

/// Which segment gets another name, and its new start and end. It comes first in the input.
type Renaming = Option<(u8, Number, Number)>;

struct Original {
    disk: MemoryDisk,
    names: Vec<SegmentName>,
    things: Vec<Thing>,
    payloads: Vec<Payload>,
}

/// Two segments of log, and one with the images of the pages as they were between the two.
static ORIGINAL: LazyLock<Original> = LazyLock::new(|| {
    let mut copy = Copy::open(MemoryDisk::new(), OpenMode::Create).unwrap();
    copy.store.lead(Epoch(1)).unwrap();
    copy.commit();
    let (pages_file, bytes) = (config().file(FileKind::Pages), PAGES as usize * PAGE_BYTES);
    let middle = keep_edits(&mut copy, Position::START, 0..PAGES);
    let images = files::read(
        &copy.disk,
        pages_file,
        PageId(1).offset(),
        bytes - PAGE_BYTES,
    );
    keep_edits(
        &mut copy,
        middle,
        [0; EDITS_OF_A_BUSY_PAGE].into_iter().chain([1]),
    );
    let payloads = Vec::from_iter((0..PAGES).map(|page| copy.read(PageId(page)).unwrap()));
    lap_the_ring(&mut copy);

    let name = SegmentName {
        start: middle.0,
        end: middle.0,
        serial: 2,
    };
    files::write(
        &copy.disk,
        config().file(FileKind::Segment(name)),
        0,
        &images,
    );
    files::write(&copy.disk, pages_file, 0, &vec![0; bytes]);
    let mut names = copy.disk.segments(config().database).unwrap();
    names.sort();
    let kinds = names.iter().copied().map(FileKind::Segment);
    Original {
        things: Thing::in_files(kinds, &copy.disk, &config()),
        disk: copy.disk,
        names,
        payloads,
    }
});

/// Edits the pages, and copies the log since `start` to a segment. Returns where that ends.
fn keep_edits(copy: &mut Copy, start: Position, pages: impl Iterator<Item = u32>) -> Position {
    pages.for_each(|page| _ = copy.edit(PageId(page)).unwrap());
    checkpoint(copy);
    let end = copy.store.applied().position;
    copy.store.write_segment(start..end, false);
    assert!(matches!(copy.settle()[..], [SegmentOutcome::Written]));
    end
}

fn lap_the_ring(copy: &mut Copy) {
    let goal = copy.store.end().position + MIN_LOG_BYTES;
    while copy.store.end().position < goal {
        copy.fill(PageId(PAGES));
        copy.store.begin_read_back();
        copy.store.finish_read_back();
    }
    checkpoint(copy);
    checkpoint(copy);
    // Recovery would spend most of each run on the ring's old records.
    let (log, kept) = (
        config().file(FileKind::Log),
        copy.store.end().position.0 % MIN_LOG_BYTES,
    );
    copy.disk.truncate(log, kept);
}

fn checkpoint(copy: &mut Copy) {
    copy.store.request_checkpoint();
    copy.settle();
}

pub fn run(input: &[u8]) {
    let (renaming, input): (Renaming, _) =
        postcard::take_from_bytes(input).unwrap_or((None, input));
    let (disk, mut things) = (ORIGINAL.disk.clone(), ORIGINAL.things.clone());
    let all = Vec::from_iter(0..things.len());
    let is_forged = tampered::tamper(&disk, &mut things, &all, input);
    if let Some((segment, start, end)) = renaming {
        let old = ORIGINAL.names[usize::from(segment) % ORIGINAL.names.len()];
        rename(
            &disk,
            old,
            start.replacing(old.start),
            end.replacing(old.end),
        );
    }
    let is_untouched = renaming.is_none() && input.is_empty();
    let mut copy = Copy::open(disk, OpenMode::Salvage).expect("no segment keeps a copy shut");
    copy.commit();
    let pages = || (0..PAGES).map(PageId);
    pages().for_each(|page| assert!(copy.read(page).is_none()));
    let damaged = scrub(&mut copy);
    assert!(damaged == 0 || !is_untouched, "a sound segment was blamed");
    delete_needless_segments(&mut copy);
    let wanted = pages().map(|page| (page, None)).collect();
    copy.store.rebuild(ReadId(1), wanted, usize::MAX);
    copy.settle();
    for (page, original) in pages().zip(&ORIGINAL.payloads) {
        match copy.read(page) {
            Some(found) => assert!(is_forged || found == *original, "page {page} is wrong"),
            None => assert!(!is_untouched, "page {page} is lost"),
        }
    }
    copy.store.segment_bytes();
    copy.store.log_only_in_ring();
    copy.store.check_invariants();
}

/// The disk lists no name that ends before it starts.
fn rename(disk: &MemoryDisk, old: SegmentName, start: u64, end: u64) {
    let end = end.max(start);
    let new = SegmentName { start, end, ..old };
    let [old, new] = [old, new].map(|name| config().file(FileKind::Segment(name)));
    let bytes = files::contents(disk, old);
    disk.remove(old).unwrap();
    if !bytes.is_empty() {
        files::write(disk, new, 0, &bytes);
    }
}

/// Returns how many segments are damaged.
fn scrub(copy: &mut Copy) -> usize {
    copy.store.begin_segment_scrub();
    while copy.store.segment_scrub_bytes().is_some() {
        copy.store.scrub_segment();
        copy.settle();
    }
    copy.store.damaged_segments()
}

fn delete_needless_segments(copy: &mut Copy) {
    for _ in &ORIGINAL.names {
        let Some(name) = copy.store.segment_to_delete(Position(u64::MAX)) else {
            return;
        };
        copy.store.list_segment_pages(name);
        let [SegmentOutcome::PagesListed(name, pages)] = &copy.settle()[..] else {
            panic!("the pages of {name} were not listed");
        };
        copy.store.delete_segment(*name, pages);
        copy.settle();
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let near = |power| Number::Near { power, offset: -1 };
    let ranges = [
        (Number::Add(8), Number::Add(0)),
        (near(0), near(64)),
        (near(64), near(64)),
    ];
    let renamings = (0..3).flat_map(|segment| ranges.map(|(start, end)| (segment, start, end)));
    let untouched = encode(&Renaming::None);
    let tamperings = tampered::seeds(&[0, 3, 8, 44, 48, 104, 136, -2], 0..40);
    (renamings.map(|renaming| encode(&Some(renaming))))
        .chain(
            tamperings
                .iter()
                .map(|steps| [&untouched[..], steps].concat()),
        )
        .chain([untouched.clone()])
        .collect()
}
