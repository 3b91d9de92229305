//! The pages as one attempt of a job sees and changes them.

use std::collections::BTreeMap;

use candor_disk::Buffer;
use rustc_hash::FxHashMap;

use crate::log::RecordBuilder;
use crate::page::{self, Stamp};
use crate::pager::Pager;
use crate::{Identity, Interrupt, MAX_JOB_PAGES, MAX_PAGES, PAGE_BYTES, PageId, Payload};
use crate::{Lsn, Position, ReadPages, VerifiedPage, WritePages};

const MAX_PREFETCH_PAGES: usize = 128;

/// Most jobs touch no more, and so never have their table of pages grow.
const USUAL_JOB_PAGES: usize = 14;

pub(crate) type Images = FxHashMap<PageId, VerifiedPage>;

/// A job's pages. It keeps them between attempts, so even a tiny cache cannot starve it.
pub(crate) struct View<'a> {
    pager: &'a Pager,
    /// A transaction also sees the changes that are not committed yet.
    uncommitted: Option<&'a Images>,
    /// What this attempt has read.
    pub held: Images,
    /// What only earlier attempts have. Others' changes may have led the job elsewhere since.
    earlier: Images,
    /// The pages that interrupted the job.
    pub wanted: Vec<PageId>,
    /// The pages that it last said it would read. Unlike the wanted ones, these may be forgotten.
    hints: Vec<PageId>,
}

impl<'a> View<'a> {
    pub fn new(pager: &'a Pager, uncommitted: Option<&'a Images>, earlier: Images) -> Self {
        let mut held = Images::default();
        held.reserve(USUAL_JOB_PAGES.max(earlier.len()));
        Self {
            pager,
            uncommitted,
            held,
            earlier,
            wanted: Vec::new(),
            hints: Vec::new(),
        }
    }

    fn newer(&self, page: PageId) -> Option<&'a VerifiedPage> {
        self.uncommitted?.get(&page)
    }

    fn position(&self, page: PageId) -> Position {
        (self.newer(page)).map_or_else(
            || self.pager.map.position(page),
            |new| new.version().position,
        )
    }

    pub fn page(&mut self, page: PageId) -> Result<&VerifiedPage, Interrupt> {
        if let Some(image) = self.newer(page) {
            return Ok(image);
        }
        if !self.hold(page)? {
            if self.pager.damage(page).is_some() {
                return Err(Interrupt::Damaged(page));
            }
            if self.wanted.len() < 2 * MAX_PREFETCH_PAGES {
                self.wanted.push(page);
            }
            return Err(Interrupt::Wait);
        }
        Ok(&self.held[&page])
    }

    /// Takes hold of the page's committed version, if it is in memory.
    fn hold(&mut self, page: PageId) -> Result<bool, Interrupt> {
        if self.held.contains_key(&page) {
            return Ok(true);
        }
        if self.held.len() >= MAX_JOB_PAGES {
            return Err(Interrupt::TooLarge);
        }
        let image = match self.earlier.remove(&page) {
            Some(it) if it.version().position == self.pager.map.position(page) => Some(it),
            older => self.pager.current(page, older.as_ref()),
        };
        let Some(image) = image else {
            return Ok(false);
        };
        self.held.insert(page, image);
        Ok(true)
    }

    /// Leaves in `wanted` the pages that only the disk has, in order, and in `held` all that the job keeps.
    pub fn settle_wanted(&mut self) {
        let mut wanted = std::mem::take(&mut self.wanted);
        wanted.append(&mut self.hints);
        wanted.sort_unstable();
        wanted.dedup();
        wanted.retain(|&page| {
            self.newer(page).is_none()
                && self.pager.damage(page).is_none()
                && !self.is_in_memory(page)
        });
        self.wanted = wanted;
        let room = MAX_JOB_PAGES - self.held.len();
        self.held.extend(self.earlier.drain().take(room));
    }

    /// A job that can hold no more must still get its pages, or it would run again for ever.
    fn is_in_memory(&mut self, page: PageId) -> bool {
        (self.hold(page)).unwrap_or_else(|_| self.pager.current(page, None).is_some())
    }
}

impl ReadPages for View<'_> {
    fn read(&mut self, page: PageId) -> Result<&Payload, Interrupt> {
        self.page(page).map(VerifiedPage::payload)
    }

    fn prefetch(&mut self, page: PageId) {
        // The newest hints are the ones that an interrupted job has not reached.
        if self.hints.len() == 2 * MAX_PREFETCH_PAGES {
            self.hints.drain(..MAX_PREFETCH_PAGES);
        }
        self.hints.push(page);
    }

    fn version(&self, page: PageId) -> Option<Lsn> {
        (self.newer(page).is_none()).then(|| self.pager.map.version(page))
    }
}

struct Draft {
    /// Absent if the page starts afresh.
    before: Option<VerifiedPage>,
    image: Buffer,
}

pub(crate) struct Transaction<'a> {
    pub view: View<'a>,
    drafts: BTreeMap<PageId, Draft>,
    growth_limit: Option<u64>,
    may_refill: bool,
}

impl<'a> Transaction<'a> {
    pub fn new(view: View<'a>, growth_limit: Option<u64>, may_refill: bool) -> Self {
        let drafts = BTreeMap::new();
        Self {
            view,
            drafts,
            growth_limit,
            may_refill,
        }
    }

    fn draft(&mut self, page: PageId, before: Option<VerifiedPage>) -> Result<(), Interrupt> {
        if page.0 >= MAX_PAGES || self.drafts.len() >= MAX_JOB_PAGES {
            return Err(Interrupt::TooLarge);
        }
        let image = (before.as_ref()).map_or_else(|| Buffer::zeroed(PAGE_BYTES), |b| b.to_buffer());
        self.drafts.insert(page, Draft { before, image });
        Ok(())
    }

    fn payload_mut(&mut self, page: PageId) -> &mut Payload {
        page::payload_mut(&mut self.drafts.get_mut(&page).expect("just drafted").image)
    }

    pub fn expected_record_bytes(&self) -> usize {
        let bytes = |draft: &Draft| {
            if draft.before.is_some() {
                512
            } else {
                PAGE_BYTES
            }
        };
        self.drafts.values().map(bytes).sum()
    }

    /// Logs the pages that really changed, and returns their new images in the record's order.
    pub fn seal(
        self,
        record: &mut RecordBuilder,
        identity: Identity,
    ) -> Vec<(PageId, VerifiedPage)> {
        let mut images = Vec::with_capacity(self.drafts.len());
        for (page, draft) in self.drafts {
            let before = draft.before.as_ref().map(VerifiedPage::payload);
            if before == Some(page::payload(&draft.image)) {
                continue;
            }
            let stamp = Stamp::new(identity, page, record.lsn());
            let after = VerifiedPage::seal(draft.image, stamp);
            record.add(page, self.view.position(page), before, &after);
            images.push((page, after));
        }
        images
    }
}

impl ReadPages for Transaction<'_> {
    fn read(&mut self, page: PageId) -> Result<&Payload, Interrupt> {
        match self.drafts.get(&page) {
            Some(draft) => Ok(page::payload(&draft.image)),
            None => self.view.read(page),
        }
    }

    fn prefetch(&mut self, page: PageId) {
        self.view.prefetch(page);
    }

    fn version(&self, page: PageId) -> Option<Lsn> {
        (self.view.version(page)).filter(|_| !self.drafts.contains_key(&page))
    }
}

impl WritePages for Transaction<'_> {
    fn edit(&mut self, page: PageId) -> Result<&mut Payload, Interrupt> {
        if !self.drafts.contains_key(&page) {
            let before = self.view.page(page)?.clone();
            self.draft(page, Some(before))?;
        }
        Ok(self.payload_mut(page))
    }

    fn overwrite(&mut self, page: PageId) -> Result<&mut Payload, Interrupt> {
        self.draft(page, None)?;
        Ok(self.payload_mut(page))
    }

    fn may_refill(&self) -> bool {
        self.may_refill
    }

    fn growth_limit(&self) -> Option<u64> {
        self.growth_limit
    }

    fn is_pending(&self, page: PageId) -> bool {
        self.view.pager.states.pending().contains(page.0)
    }
}
