//! Reads pages back before their log is recycled, and holds that up until the bad ones are repaired.
//! It is not paced: it reads what was written, and writers wait if it falls behind.

use std::time::Duration;

use candor_store::{PageId, ReadId};

use super::READ_PAGES;
use crate::context::Context;
use crate::repair::fetcher::Fetcher;

/// After this the log is recycled anyway. One page must not stop a whole database.
const REPAIR_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct ReadBack(Option<Batch>);

struct Batch {
    /// Highest first, so that they come off the end in order.
    unread: Vec<PageId>,
    /// Pages that were being written when their turn came.
    busy: Vec<PageId>,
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

    pub fn advance(&mut self, cx: &mut Context, fetcher: &Fetcher) {
        if self.0.is_none() {
            self.0 = cx.store.begin_read_back().map(|pages| Batch {
                unread: pages.iter().rev().map(PageId).collect(),
                busy: Vec::new(),
                reading: None,
                bad: Vec::new(),
                last_read: cx.now,
            });
        }
        let Some(batch) = self.0.as_mut().filter(|batch| batch.reading.is_none()) else {
            return;
        };
        if batch.unread.is_empty() && cx.since(batch.last_read) >= crate::TICK / 10 {
            batch.unread.extend(batch.busy.drain(..).rev());
        }
        if !batch.unread.is_empty() {
            let rest = batch.unread.len().saturating_sub(READ_PAGES);
            let (id, pages) = (
                ReadId(cx.next_id()),
                batch.unread.drain(rest..).rev().collect::<Vec<_>>(),
            );
            batch.busy.extend(cx.store.inspect(id, pages.clone()));
            (batch.reading, batch.last_read) = (Some((id, pages)), cx.now);
            return;
        }
        let is_settled =
            |page: &mut PageId| cx.store.damage(*page).is_none() || fetcher.is_exhausted(*page);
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
