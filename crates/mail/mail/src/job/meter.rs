//! Tells a loop over messages when its job has done enough.
//!
//! What a message costs depends on where its records lie and on how many keywords it has, so the
//! pages are counted rather than estimated.

use candor_store::{Interrupt, Lsn, MAX_JOB_PAGES, PageId, Payload, ReadPages, WritePages};
use rustc_hash::FxHashSet;

/// Leaves room for the bitmaps and the news, and for the pages of interrupted attempts.
const MAX_TOUCHED_PAGES: usize = MAX_JOB_PAGES / 8;
/// Even if every byte of them changes, that is well under 1 MiB of log.
const MAX_WRITTEN_PAGES: usize = 48;
/// The work of changing one message.
pub(crate) const CHANGE_WORK: usize = 8;

/// How much one job does before it stops, in units of one record looked up.
#[derive(Clone, Copy, Debug)]
pub struct Stride(usize);

impl Stride {
    /// A few milliseconds.
    pub const USUAL: Self = Self(4096);
    /// One message or folder at a time, which makes a long change of nearly every change.
    pub const SHORTEST: Self = Self(CHANGE_WORK);

    pub(crate) fn records(self) -> usize {
        self.0
    }
}

pub(crate) struct Meter<'p, Pages: ?Sized> {
    pages: &'p mut Pages,
    touched: FxHashSet<PageId>,
    written: FxHashSet<PageId>,
    work: usize,
    stride: Stride,
    has_limit: bool,
}

pub(crate) type WriteMeter<'p, 'job> = Meter<'p, dyn WritePages + 'job>;

impl<'p, Pages: ?Sized> Meter<'p, Pages> {
    pub fn new(pages: &'p mut Pages) -> Self {
        Self::with_stride(pages, Stride::USUAL)
    }

    pub fn with_stride(pages: &'p mut Pages, stride: Stride) -> Self {
        Self {
            pages,
            touched: FxHashSet::default(),
            written: FxHashSet::default(),
            work: 0,
            stride,
            has_limit: true,
        }
    }

    /// For work whose caller has bounded it in advance.
    pub fn without_limit(pages: &'p mut Pages) -> Self {
        Self {
            has_limit: false,
            ..Self::new(pages)
        }
    }

    pub fn inner(&self) -> &Pages {
        self.pages
    }

    pub fn charge(&mut self, work: usize) {
        self.work += work;
    }

    pub fn work_left(&self) -> usize {
        self.stride.0.saturating_sub(self.work)
    }

    pub fn is_spent(&self) -> bool {
        self.has_limit
            && (self.work >= self.stride.0
                || self.touched.len() >= MAX_TOUCHED_PAGES
                || self.written.len() >= MAX_WRITTEN_PAGES)
    }

    #[cfg(test)]
    pub fn touched_and_written(&self) -> (usize, usize) {
        let touched = self.touched.union(&self.written).count();
        (touched, self.written.len())
    }

    pub fn touched_pages(&self) -> usize {
        self.touched.len()
    }

    pub fn has_written(&self) -> bool {
        !self.written.is_empty()
    }
}

impl<Pages: ReadPages + ?Sized> ReadPages for Meter<'_, Pages> {
    fn read(&mut self, page: PageId) -> Result<&Payload, Interrupt> {
        self.touched.insert(page);
        self.pages.read(page)
    }

    fn prefetch(&mut self, page: PageId) {
        self.touched.insert(page);
        self.pages.prefetch(page);
    }

    fn version(&self, page: PageId) -> Option<Lsn> {
        self.pages.version(page)
    }
}

impl<Pages: WritePages + ?Sized> WritePages for Meter<'_, Pages> {
    fn edit(&mut self, page: PageId) -> Result<&mut Payload, Interrupt> {
        self.written.insert(page);
        self.pages.edit(page)
    }

    fn overwrite(&mut self, page: PageId) -> Result<&mut Payload, Interrupt> {
        self.written.insert(page);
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
