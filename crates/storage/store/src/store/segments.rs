//! This copy's segments: making them, and deleting them once nothing needs them (I9).
//!
//! A segment goes by the same rule as the ring's oldest part. Each page that it could rebuild is
//! read back first, and must be right on this disk, or have a newer image in another segment.
//! When to make and to delete one is the caller's choice. One such operation runs at a time.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use candor_disk::SegmentName;
use roaring::RoaringBitmap;

use super::segment_refill::Walked;
use super::segment_scrub::Part;
use super::{Finished, Store};
use crate::log::{Segment, SegmentError};
use crate::outbox::Event;
use crate::routine::{Io, Routine};
use crate::{Config, Finding, PAGE_BYTES, PageId, Position, VerifiedPage};

pub(crate) type Images = Vec<(PageId, VerifiedPage)>;

#[derive(Default)]
pub(super) struct Entry {
    /// The content of a segment of images.
    pub images: Option<Images>,
    /// Some of its images could not be read, so any page may need it.
    has_unread: bool,
    /// The pages that stopped its deletion when that was last tried.
    needed_by: RoaringBitmap,
    /// It was written and read back since the start. An older one may have been cut short by a crash.
    pub is_verified: bool,
    /// It failed its last scrub.
    pub is_damaged: bool,
}

#[derive(Default)]
pub(crate) struct Segments {
    pub(super) entries: BTreeMap<Segment, Entry>,
    /// What the scrubber has yet to read in this pass.
    pub(super) unscrubbed: VecDeque<(Segment, Part)>,
    /// See [`Store::take_segment_gap`].
    pub(super) gaps: VecDeque<Range<Position>>,
    /// The newest image of each page, over all entries.
    images: BTreeMap<PageId, (Segment, VerifiedPage)>,
    next_serial: u32,
    is_busy: bool,
    /// Met while loading.
    pub read_error: Option<Finding>,
}

/// How an operation on a segment ended.
#[derive(Debug)]
pub enum SegmentOutcome {
    Written,
    NotWritten(SegmentError),
    /// [`Store::inspect`] these pages, and then call [`Store::delete_segment`].
    PagesListed(SegmentName, RoaringBitmap),
    Deleted,
    NotDeleted(SegmentError),
    /// With any damage that was not known.
    Scrubbed(Option<Finding>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deleting {
    Started,
    /// Images will stand in for the segment. Ask again once they are written.
    SavingImages,
    StillNeeded,
}

pub(crate) enum SegmentIo {
    Written(Segment, Option<Images>, Result<(), SegmentError>),
    Listed(Segment, Option<RoaringBitmap>),
    Deleted(Segment, Result<(), SegmentError>),
    Scrubbed(Segment, Result<Vec<Part>, Finding>),
    Walked(Segment, Walked),
    /// With whether it was written. If not, the next pass tries again.
    Refilled(Segment, Option<Images>, bool),
}

/// The disk space that a copy's segments take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SegmentBytes {
    pub all: u64,
    /// Those that are known to be this copy's only source of some page, or of its map.
    pub needed: u64,
}

impl Segments {
    pub async fn load(io: &Io, config: &Config) -> Result<Self, candor_disk::DiskError> {
        let mut segments = Self::default();
        for segment in io.segments(config).await?.into_iter().map(Segment) {
            let mut entry = Entry::default();
            if segment.is_of_images() {
                let (images, error) = segment.read_images(io, config).await;
                (entry.images, entry.has_unread) = (Some(images), error.is_some());
                segments.read_error = error.or(segments.read_error);
            }
            segments.next_serial = segments.next_serial.max(segment.0.serial.saturating_add(1));
            segments.insert(segment, entry);
        }
        Ok(segments)
    }

    fn insert(&mut self, segment: Segment, entry: Entry) {
        self.entries.insert(segment, entry);
        if segment.is_of_images() {
            self.index_images();
        }
    }

    fn index_images(&mut self) {
        self.images.clear();
        let mut all: Vec<_> = (self.entries.iter())
            .flat_map(|(&segment, entry)| {
                entry.images.iter().flatten().map(move |it| (segment, it))
            })
            .collect();
        all.sort_by_key(|(segment, (_, image))| (image.version(), segment.0.serial));
        for (segment, (page, image)) in all {
            self.images.insert(*page, (segment, image.clone()));
        }
    }

    /// Those of which it has the newest.
    pub(super) fn images_held_by(&self, segment: Segment) -> Images {
        let held = self.images.iter().filter(|(_, it)| it.0 == segment);
        held.map(|(&page, it)| (page, it.1.clone())).collect()
    }

    fn insert_verified(&mut self, segment: Segment, images: Option<Images>) {
        let entry = Entry {
            images,
            is_verified: true,
            ..Entry::default()
        };
        self.insert(segment, entry);
    }

    pub(super) fn name(&mut self, log: Range<Position>) -> Segment {
        let (start, end, serial) = (log.start.0, log.end.0, self.next_serial);
        self.next_serial = serial.wrapping_add(1);
        Segment(SegmentName { start, end, serial })
    }

    /// Those that hold log, by their start.
    pub fn of_log(&self) -> impl DoubleEndedIterator<Item = Segment> {
        (self.entries.keys().copied()).filter(|segment| !segment.is_of_images())
    }

    pub fn image(&self, page: PageId) -> Option<&VerifiedPage> {
        self.images.get(&page).map(|(_, image)| image)
    }

    pub fn check_invariants(&self) {
        for (segment, entry) in &self.entries {
            assert!(entry.images.is_none() || segment.is_of_images());
        }
        let has_entry = |(segment, _): &(Segment, _)| self.entries.contains_key(segment);
        assert!(self.images.values().all(has_entry));
    }
}

impl Store {
    pub fn has_segments(&self) -> bool {
        !self.segments.entries.is_empty()
    }

    /// Whether an operation on a segment may start. Each ends in `Event::Segment`.
    pub fn can_use_segments(&self) -> bool {
        !self.segments.is_busy && self.has_pages()
    }

    pub fn segment_bytes(&self) -> SegmentBytes {
        let mut bytes = SegmentBytes::default();
        for (&segment, entry) in &self.segments.entries {
            let size = match &entry.images {
                Some(images) => (images.len() * PAGE_BYTES) as u64,
                None => segment.log_bytes().min(self.config.log_bytes),
            };
            bytes.all += size;
            bytes.needed += if self.is_needed(segment) { size } else { 0 };
        }
        bytes
    }

    /// The oldest segment that ends by `through`, and that no page is known to need.
    pub fn segment_to_delete(&self, through: Position) -> Option<SegmentName> {
        // A copy that has lost its roots or map cannot judge pages by an older map than the segment's.
        let is_reached = |segment: &Segment| segment.end() <= self.applied().position;
        let segments = self.segments.entries.keys().copied().filter(is_reached);
        let mut old = segments.filter(|it| it.end() <= through || it.is_of_images());
        let is_in_map = |it: Segment| it.is_of_images() || self.is_map_read_back(it.end());
        (old.find(|&it| is_in_map(it) && !self.is_needed(it))).map(|it| it.0)
    }

    /// Images in memory count here, since [`Store::delete_segment`] saves them first.
    fn is_needed(&self, segment: Segment) -> bool {
        if !segment.is_of_images() && self.is_map_lost(segment.end()) {
            return true;
        }
        let images = self.pager.states.images();
        let needs = |page| {
            // Saving one that is older than a damaged segment's would change nothing.
            let saved = self.segments.image(page).map(VerifiedPage::version);
            let image = images.get(&page).filter(|it| Some(it.version()) >= saved);
            !image.is_some_and(|image| self.replaces(image, page, segment))
                && !self.has_saved_image(page, segment)
        };
        let needed_by = &self.segments.entries[&segment].needed_by;
        (needed_by & self.unconfirmed())
            .iter()
            .map(PageId)
            .any(needs)
    }

    /// Whether the image has all that the segment's log did to the page.
    fn replaces(&self, image: &VerifiedPage, page: PageId, segment: Segment) -> bool {
        let version = image.version();
        !segment.is_of_images()
            && (version.position >= segment.end() || version == self.version(page))
    }

    /// Whether another segment has an image that makes this one needless for the page.
    fn has_saved_image(&self, page: PageId, segment: Segment) -> bool {
        (self.segments.images.get(&page)).is_some_and(|(holder, image)| {
            match segment.is_of_images() {
                _ if self.segments.entries[holder].is_damaged => false,
                // Nobody can tell which images a damaged one had.
                true => {
                    let entry = &self.segments.entries[&segment];
                    *holder != segment && !entry.has_unread && !entry.is_damaged
                }
                false => self.replaces(image, page, segment),
            }
        })
    }

    pub(super) fn start_segment_io<F>(&mut self, body: impl FnOnce(Io, Config) -> F)
    where
        F: Future<Output = SegmentIo> + Send + 'static,
    {
        assert!(self.can_use_segments(), "one operation at a time");
        self.segments.is_busy = true;
        let config = self.config;
        self.proceed(Routine::start(move |io| {
            let operation = body(io, config);
            async move { Finished::Segment(operation.await) }
        }));
    }

    /// The applied log that the ring has, and no verified segment has. A seed would discard it.
    pub fn log_only_in_ring(&self) -> Range<Position> {
        let mut start = self.read_back_from().min(self.log_start());
        start = start.max(self.rebuild_start());
        for (segment, entry) in &self.segments.entries {
            if entry.is_verified && !entry.is_damaged && segment.holds(start) {
                start = segment.end();
            }
        }
        start..self.applied().position
    }

    /// Copies applied log from the ring to a new segment.
    pub fn write_segment(&mut self, log: Range<Position>, skips_bad_blocks: bool) {
        assert!(log.start < log.end && log.end <= self.applied().position);
        let pages = self.pages_changed_by(&log);
        let segment = self.segments.name(log);
        let is_hurried = self.is_near_ring_limit(3);
        self.start_segment_io(move |io, config| async move {
            let written = segment.write_log(&io, &config, &pages, skips_bad_blocks, is_hurried);
            SegmentIo::Written(segment, None, written.await)
        });
    }

    /// The first step in deleting a segment.
    pub fn list_segment_pages(&mut self, name: SegmentName) {
        let segment = Segment(name);
        let entry = &self.segments.entries[&segment];
        let images = entry.images.iter().flatten();
        let mut known: RoaringBitmap = images.map(|(page, _)| page.0).collect();
        if entry.has_unread {
            known |= self.unconfirmed();
        }
        self.start_segment_io(move |io, config| async move {
            let pages = match segment.is_of_images() {
                true => Some(known),
                false => (segment.read_trailer(&io, &config).await.ok()).map(|it| it.pages),
            };
            SegmentIo::Listed(segment, pages)
        });
    }

    /// Deletes the segment, whose `pages` have just been read back, unless one of them needs it.
    pub fn delete_segment(&mut self, name: SegmentName, pages: &RoaringBitmap) -> Deleting {
        let segment = Segment(name);
        let needed_by = pages & self.unconfirmed();
        let is_saved = (needed_by.iter()).all(|page| self.has_saved_image(PageId(page), segment));
        let entry = self.segments.entries.get_mut(&segment);
        entry.expect("only this deletes one").needed_by = needed_by;
        if is_saved {
            self.start_segment_io(move |io, config| async move {
                let removed = io.remove(segment.file(&config)).await;
                SegmentIo::Deleted(segment, removed.map_err(Into::into))
            });
            Deleting::Started
        } else if self.is_needed(segment) {
            Deleting::StillNeeded
        } else {
            self.save_images();
            Deleting::SavingImages
        }
    }

    fn save_images(&mut self) {
        let images: Images = self.pager.states.images().clone().into_iter().collect();
        let applied = self.applied().position;
        let segment = self.segments.name(applied..applied);
        self.start_segment_io(move |io, config| async move {
            let written = segment.write_images(&io, &config, &images).await;
            SegmentIo::Written(segment, Some(images), written)
        });
    }

    pub(super) fn segment_io_done(&mut self, done: SegmentIo) {
        self.segments.is_busy = false;
        let outcome = match done {
            SegmentIo::Written(segment, images, Ok(())) => {
                self.segments.insert_verified(segment, images);
                if !segment.is_of_images() {
                    let ring_start = self.rebuild_start();
                    (self.read_back).note_segment(segment.start()..segment.end(), ring_start);
                }
                SegmentOutcome::Written
            }
            SegmentIo::Written(_, _, Err(error)) => SegmentOutcome::NotWritten(error),
            SegmentIo::Listed(segment, pages) => {
                // Without its list, any page that it can have been made for counts.
                let pages = pages.unwrap_or_else(|| self.pages_changed_since(segment.start()));
                SegmentOutcome::PagesListed(segment.0, pages)
            }
            SegmentIo::Deleted(segment, Ok(())) => {
                self.segments.entries.remove(&segment);
                (self.segments.unscrubbed).retain(|(other, _)| *other != segment);
                if segment.is_of_images() {
                    self.segments.index_images();
                }
                SegmentOutcome::Deleted
            }
            SegmentIo::Deleted(_, Err(error)) => SegmentOutcome::NotDeleted(error),
            SegmentIo::Scrubbed(segment, read) => {
                SegmentOutcome::Scrubbed(self.part_scrubbed(segment, read))
            }
            SegmentIo::Walked(segment, walked) => {
                let next = self
                    .note_walk(segment, walked)
                    .map(|it| (segment, Part::Records(it)));
                self.segments.unscrubbed.pop_front();
                next.into_iter()
                    .for_each(|it| self.segments.unscrubbed.push_front(it));
                SegmentOutcome::Scrubbed(None)
            }
            SegmentIo::Refilled(segment, images, is_written) => {
                if is_written {
                    self.segments.insert_verified(segment, images);
                }
                SegmentOutcome::Scrubbed(None)
            }
        };
        self.out.push(Event::Segment(outcome));
    }
}
