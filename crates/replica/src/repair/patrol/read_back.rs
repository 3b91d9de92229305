//! Reads pages back before their log is recycled, and holds that up until the bad ones are repaired.
//! It is not paced: it reads what was written, and writers wait if it falls behind.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use candor_store::{PageId, ReadId};
use roaring::RoaringBitmap;

use super::READ_PAGES;
use crate::context::Context;
use crate::repair::fetcher::Fetcher;

/// After this the log is recycled anyway. One page must not stop a whole database.
const REPAIR_PATIENCE: Duration = Duration::from_secs(10);
/// A disk that loses one page's repair this often will not take it at all.
const MAX_REREADS: u8 = 3;
/// As much as one write of the log can hold, so that reading keeps pace on a slow disk.
const HURRIED_READ_PAGES: usize = 4 * READ_PAGES;

#[derive(Default)]
pub(super) struct ReadBack(Option<Batch>);

struct Batch {
    pages: RoaringBitmap,
    /// How often each has been repaired since the batch began.
    repairs: BTreeMap<PageId, u8>,
    /// Highest first, so that they come off the end in order.
    unread: Vec<PageId>,
    /// Pages that were being written when their turn came, or have been repaired since.
    busy: BTreeSet<PageId>,
    reading: Option<(ReadId, Vec<PageId>)>,
    bad: Vec<PageId>,
    last_read: Duration,
}

impl ReadBack {
    pub fn is_idle(&self) -> bool {
        self.0.is_none()
    }

    pub fn bad_pages(&self) -> &[PageId] {
        self.0.as_ref().map_or(&[], |batch| &batch.bad)
    }

    pub fn inspected(&mut self, cx: &Context, id: ReadId) {
        if let Some(batch) = &mut self.0
            && let Some((_, pages)) = batch.reading.take_if(|(ours, _)| *ours == id)
        {
            batch.bad.extend(
                pages
                    .into_iter()
                    .filter(|&page| cx.store.damage(page).is_some()),
            );
        }
    }

    /// The repair is a write like any other, so the page has still to be seen right.
    pub fn repaired(&mut self, page: PageId) {
        if let Some(batch) = self.0.as_mut().filter(|batch| batch.pages.contains(page.0)) {
            let repairs = batch.repairs.entry(page).or_default();
            if *repairs < MAX_REREADS {
                *repairs += 1;
                batch.busy.insert(page);
            }
        }
    }

    pub fn advance(&mut self, cx: &mut Context, fetcher: &Fetcher) {
        if self.0.is_none() {
            self.0 = cx.store.begin_read_back().map(|pages| Batch {
                unread: pages.iter().rev().map(PageId).collect(),
                pages,
                repairs: BTreeMap::new(),
                busy: BTreeSet::new(),
                reading: None,
                bad: Vec::new(),
                last_read: cx.now,
            });
        }
        let Some(batch) = self.0.as_mut().filter(|batch| batch.reading.is_none()) else {
            return;
        };
        if batch.unread.is_empty() && cx.since(batch.last_read) >= crate::TICK / 10 {
            batch
                .unread
                .extend(std::mem::take(&mut batch.busy).into_iter().rev());
        }
        if !batch.unread.is_empty() {
            let count = match cx.store.is_read_back_late() {
                true => HURRIED_READ_PAGES,
                false => READ_PAGES,
            };
            let rest = batch.unread.len().saturating_sub(count);
            let (id, pages) = (
                ReadId(cx.next_id()),
                batch.unread.drain(rest..).rev().collect::<Vec<_>>(),
            );
            batch.busy.extend(cx.store.inspect(id, pages.clone()));
            (batch.reading, batch.last_read) = (Some((id, pages)), cx.now);
            return;
        }
        // Writers must not wait for the sake of a source that is switched off.
        let is_log_wanted = cx.pacer.settings().log_rebuilds;
        // A held-back patch waits for the log, so the log must not wait for it.
        let is_settled = |page: &mut PageId| {
            !is_log_wanted
                || cx.store.damage(*page).is_none()
                || cx.store.holds_back(*page)
                || fetcher.is_exhausted(*page)
        };
        while batch.bad.pop_if(is_settled).is_some() {}
        if batch.busy.is_empty()
            && (batch.bad.is_empty() || cx.since(batch.last_read) > REPAIR_PATIENCE)
        {
            cx.store.finish_read_back();
            self.0 = None;
            self.advance(cx, fetcher);
        }
    }
}
