//! Blanking free pages, so that what their last owner left can no longer be read.

use candor_store::{Interrupt, PAYLOAD_BYTES, PageId, Payload, ReadPages, WritePages};

use super::bitmap::Bitmap;
use super::summary::{Group, Summary};
use super::{is_bitmap, is_reserved, read_bitmap};
use crate::error::{TreeError, malformed};

type Result<T, E = TreeError> = std::result::Result<T, E>;

/// How many groups the file has. Each has up to [`super::GROUP_PAGES`] pages.
pub fn group_count(pages: &mut dyn ReadPages) -> Result<u32> {
    Ok(Summary::read(pages)?.groups().len() as u32)
}

pub fn free_pages_of(pages: &mut dyn ReadPages, group: u32) -> Result<Vec<PageId>> {
    let group = Group(group);
    let bits = read_bitmap(pages, group)?.freed_since(Bitmap::of(&[0; PAYLOAD_BYTES]));
    Ok(bits.map(|bit| group.page(bit)).collect())
}

/// Zeroes those of the pages that are free, without reading them.
pub fn blank(pages: &mut dyn WritePages, candidates: &[PageId]) -> Result<()> {
    for page in only_free(pages, candidates)? {
        pages.overwrite(page)?;
    }
    Ok(())
}

/// The same, but it reads them, and writes none that is blank already. Returns the free ones.
pub fn blank_if_needed(pages: &mut dyn WritePages, candidates: &[PageId]) -> Result<Vec<PageId>> {
    let free = only_free(pages, candidates)?;
    free.iter().for_each(|&page| pages.prefetch(page));
    for &page in &free {
        match pages.read(page) {
            Ok(payload) if *payload == [0; PAYLOAD_BYTES] => {}
            // A stale image may hold mail too.
            Ok(_) | Err(Interrupt::Damaged(_)) => _ = pages.overwrite(page)?,
            Err(interrupt) => return Err(interrupt.into()),
        }
    }
    Ok(free)
}

/// Allocates a page that [`only_free`] has just given.
pub fn allocate_at(pages: &mut dyn WritePages, page: PageId) -> Result<()> {
    let (group, bit) = Group::of(page.0);
    let bitmap = Bitmap::of_mut(pages.edit(group.bitmap_page())?);
    assert!(bitmap.is_free(bit), "page {page} is free");
    bitmap.flip(bit..bit + 1);
    let free = &mut Summary::edit(pages)?.group_mut(group).free;
    let wrong = || malformed(group.bitmap_page(), "the bitmap contradicts the summary");
    free.set(free.get().checked_sub(1).ok_or_else(wrong)?);
    Ok(())
}

pub fn only_free(pages: &mut dyn ReadPages, candidates: &[PageId]) -> Result<Vec<PageId>> {
    let mut free = Vec::new();
    for &page in candidates.iter().filter(|&&page| !is_reserved(page)) {
        let (group, bit) = Group::of(page.0);
        if read_bitmap(pages, group)?.is_free(bit) {
            free.push(page);
        }
    }
    Ok(free)
}

/// A transaction that can tell which pages it has freed.
pub struct FreeWatcher<'p> {
    pages: &'p mut dyn WritePages,
    /// Each bitmap that was edited, as it was before.
    bitmaps: Vec<(PageId, Box<Payload>)>,
}

impl<'p> FreeWatcher<'p> {
    pub fn new(pages: &'p mut dyn WritePages) -> Self {
        let bitmaps = Vec::new();
        Self { pages, bitmaps }
    }

    pub fn into_freed(self) -> Result<Vec<PageId>> {
        let mut freed = Vec::new();
        for (page, before) in &self.bitmaps {
            let group = Group::of(page.0).0;
            let bits = read_bitmap(self.pages, group)?.freed_since(Bitmap::of(before));
            freed.extend(bits.map(|bit| group.page(bit)));
        }
        Ok(freed)
    }
}

impl ReadPages for FreeWatcher<'_> {
    fn read(&mut self, page: PageId) -> Result<&Payload, Interrupt> {
        self.pages.read(page)
    }

    fn prefetch(&mut self, page: PageId) {
        self.pages.prefetch(page);
    }
}

impl WritePages for FreeWatcher<'_> {
    fn edit(&mut self, page: PageId) -> Result<&mut Payload, Interrupt> {
        let payload = self.pages.edit(page)?;
        if is_bitmap(page) && self.bitmaps.iter().all(|(seen, _)| *seen != page) {
            self.bitmaps.push((page, Box::new(*payload)));
        }
        Ok(payload)
    }

    fn overwrite(&mut self, page: PageId) -> Result<&mut Payload, Interrupt> {
        self.pages.overwrite(page)
    }

    fn may_refill(&self) -> bool {
        self.pages.may_refill()
    }

    fn growth_limit(&self) -> Option<u64> {
        self.pages.growth_limit()
    }

    fn is_pending(&self, page: PageId) -> bool {
        self.pages.is_pending(page)
    }
}
