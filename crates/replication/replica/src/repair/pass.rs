//! Reads a set of pages from the disk, each once. The store notes which are bad, and which are right.

use std::time::Duration;

use candor_store::{PageId, ReadId};
use roaring::RoaringBitmap;

use super::bulk_seed::rank;
use super::pacer::{Grant, Supplier, Urgency};
use super::page_ios;
use super::seed_window::{SeedGrant, SeedWork};
use crate::context::Context;

/// The most pages in one read.
pub(super) const READ_PAGES: usize = 64;
const BUSY_PAGE_RETRY_DELAY: Duration = Duration::from_millis(5);

#[derive(Clone, Copy)]
pub(super) enum Pace {
    /// As the node's pacer allows.
    Background,
    /// One read after another, because writers will wait for it otherwise.
    Steady,
    /// The same, in reads as long as one write of the log, so that it keeps pace on a slow disk.
    Hurried,
    /// In reads as long, as the node's window for seeds allows.
    Seed,
}

enum Permit {
    Unpaced,
    Background(Grant),
    Seed(SeedGrant),
}

#[derive(Default)]
pub(super) struct PageSetReader {
    unread: RoaringBitmap,
    /// Pages that were being read or written when their turn came.
    busy: RoaringBitmap,
    reading: Option<(ReadId, Permit)>,
    last_read: Duration,
}

impl PageSetReader {
    pub fn add(&mut self, pages: &RoaringBitmap) {
        self.unread |= pages;
    }

    /// A lost page that has been changed since is busy for good.
    pub fn give_up_busy(&mut self, pages: &RoaringBitmap) {
        self.busy -= pages;
    }

    pub fn is_done(&self) -> bool {
        self.reading.is_none() && self.unread.is_empty() && self.busy.is_empty()
    }

    pub fn inspected(&mut self, cx: &Context, id: ReadId) {
        match self.reading.take_if(|(ours, _)| *ours == id) {
            Some((_, Permit::Background(grant))) => grant.finish(cx.now, Duration::ZERO),
            Some((_, Permit::Seed(grant))) => grant.finish(cx.now, cx.pacer.lag(cx.now)),
            Some((_, Permit::Unpaced)) | None => {}
        }
    }

    pub fn advance(&mut self, cx: &mut Context, pace: Pace) {
        if self.reading.is_some() {
            return;
        }
        if self.unread.is_empty() && cx.since(self.last_read) >= BUSY_PAGE_RETRY_DELAY {
            self.unread = std::mem::take(&mut self.busy);
        }
        if self.unread.is_empty() {
            return;
        }
        let (count, grant) = match pace {
            Pace::Steady => (READ_PAGES, Permit::Unpaced),
            Pace::Hurried => (4 * READ_PAGES, Permit::Unpaced),
            Pace::Seed => {
                let window = cx.pacer.seed_window(SeedWork::ReadBack);
                let rank = rank(cx, cx.store.unconfirmed().len());
                match window.grant(rank, 4 * READ_PAGES, cx.now) {
                    Some(grant) => (4 * READ_PAGES, Permit::Seed(grant)),
                    None => return,
                }
            }
            Pace::Background => {
                let wanted = Vec::from_iter(self.unread.iter().take(READ_PAGES).map(PageId));
                match (cx.pacer).grant(
                    Supplier::Disk,
                    Urgency::Background,
                    &page_ios(&wanted),
                    cx.now,
                ) {
                    Some(grant) => (grant.pages, Permit::Background(grant)),
                    None => return,
                }
            }
        };
        let pages: Vec<_> = self.unread.iter().take(count).map(PageId).collect();
        self.unread.remove_smallest(pages.len() as u64);
        let id = ReadId(cx.next_id());
        let busy = cx.store.inspect(id, pages);
        self.busy.extend(busy.iter().map(|page| page.0));
        (self.reading, self.last_read) = (Some((id, grant)), cx.now);
    }
}
