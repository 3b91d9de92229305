//! What the interrupted jobs wait for: pages from the disk, a repair, memory, or room in the log.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;

use crate::job::Images;
use crate::outbox::{Event, Outbox};
use crate::pager::{Pager, Purpose};
use crate::{JobId, MAX_JOB_PAGES, PageId, VerifiedPage};

/// Once interrupted jobs hold or await this many pages, only the oldest may go on loading.
const MAX_HELD_PAGES: usize = 512;

#[derive(Default)]
struct Parked {
    held: Images,
    awaited: Vec<PageId>,
}

/// The interrupted jobs.
#[derive(Default)]
pub(crate) struct Waiting {
    parked: BTreeMap<JobId, Parked>,
    /// The pages that parked jobs hold or await.
    pages: usize,
    for_page: FxHashMap<PageId, Vec<JobId>>,
    for_repair: BTreeSet<(PageId, JobId)>,
    repair_of: BTreeMap<JobId, PageId>,
    for_memory: BTreeSet<JobId>,
    for_room: BTreeSet<JobId>,
}

impl Waiting {
    /// Forgets the job, and returns the pages that it held.
    pub fn take(&mut self, job: JobId) -> Images {
        self.for_memory.remove(&job);
        self.for_room.remove(&job);
        if let Some(page) = self.repair_of.remove(&job) {
            self.for_repair.remove(&(page, job));
        }
        let parked = self.parked.remove(&job).unwrap_or_default();
        self.pages -= parked.held.len() + parked.awaited.len();
        parked.held
    }

    pub fn await_pages(
        &mut self,
        job: JobId,
        held: Images,
        awaited: Vec<PageId>,
        pager: &mut Pager,
        out: &mut Outbox,
    ) {
        if awaited.is_empty() {
            return out.push(Event::Ready(job));
        }
        let pages = held.len() + awaited.len();
        let is_oldest = self
            .parked
            .first_key_value()
            .is_none_or(|(&oldest, _)| job < oldest);
        let limit = MAX_HELD_PAGES + if is_oldest { MAX_JOB_PAGES } else { 0 };
        if self.pages > limit {
            self.for_memory.insert(job);
            return;
        }
        for &page in &awaited {
            self.for_page.entry(page).or_default().push(job);
        }
        pager.load(&awaited, Purpose::Job, out);
        self.pages += pages;
        self.parked.insert(job, Parked { held, awaited });
    }

    pub fn await_repair(&mut self, job: JobId, page: PageId) {
        self.for_repair.insert((page, job));
        self.repair_of.insert(job, page);
    }

    pub fn await_room(&mut self, job: JobId) {
        self.for_room.insert(job);
    }

    pub fn page_loaded(&mut self, page: PageId, image: Option<&VerifiedPage>, out: &mut Outbox) {
        for job in self.for_page.remove(&page).unwrap_or_default() {
            let Some(parked) = self.parked.get_mut(&job) else {
                continue;
            };
            let Some(index) = parked.awaited.iter().position(|&awaited| awaited == page) else {
                continue;
            };
            parked.awaited.swap_remove(index);
            if image.is_none_or(|image| parked.held.insert(page, image.clone()).is_some()) {
                self.pages -= 1;
            }
            if parked.awaited.is_empty() {
                out.push(Event::Ready(job));
            }
        }
    }

    pub fn awaits_reads(&self) -> bool {
        !self.for_page.is_empty()
    }

    pub fn awaits_read_of(&self, page: PageId) -> bool {
        self.for_page.contains_key(&page)
    }

    pub fn page_healed(&mut self, page: PageId, out: &mut Outbox) {
        let jobs = (page, JobId(0))..=(page, JobId(u64::MAX));
        for (_, job) in self.for_repair.extract_if(jobs, |_| true) {
            self.repair_of.remove(&job);
            out.push(Event::Ready(job));
        }
    }

    /// Damaged pages that a job is waiting for.
    pub fn awaited_repairs(&self) -> impl Iterator<Item = PageId> {
        self.repair_of.values().copied()
    }

    /// Wakes one job at a time, so that the rest stay asleep if it takes what there was.
    pub fn wake(&mut self, has_room: bool, out: &mut Outbox) {
        if self.pages <= MAX_HELD_PAGES / 2
            && let Some(job) = self.for_memory.pop_first()
        {
            out.push(Event::Ready(job));
        }
        if has_room && let Some(job) = self.for_room.pop_first() {
            out.push(Event::Ready(job));
        }
    }

    pub fn wake_all(&mut self, out: &mut Outbox) {
        let all = std::mem::take(self);
        let for_repair = all.for_repair.into_iter().map(|(_, job)| job);
        let jobs = (all.parked.into_keys().chain(for_repair))
            .chain(all.for_memory)
            .chain(all.for_room);
        jobs.for_each(|job| out.push(Event::Ready(job)));
    }
}
