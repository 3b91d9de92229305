//! The reasons to read pages that nobody has asked for. Each has one read under way at most.

mod read_back;
mod scrub;
mod spare;
mod sweep;

use candor_store::{PageFault, PageId, ReadId};
use roaring::RoaringBitmap;

use read_back::{BatchReadBack, RepairReadBack};
use scrub::Scrub;
use spare::SparePass;
use sweep::Sweep;

use super::BulkSeed;
use super::log_patrol::LogPatrol;
use super::pass::{Pace, PageSetReader, READ_PAGES};
use super::retention::Retention;
use crate::context::Context;

#[derive(Default)]
pub(crate) struct Patrol {
    batch: BatchReadBack,
    repairs: RepairReadBack,
    sweep: Sweep,
    scrub: Scrub,
    pub spare: SparePass,
    /// Before a diverged copy is set aside.
    every_page: PageSetReader,
}

impl Patrol {
    /// The scrubber needs no ticks: it moves on `Input::Patrol`.
    pub fn is_idle(&self) -> bool {
        self.batch.is_idle()
            && self.repairs.is_idle()
            && self.sweep.is_idle()
            && self.spare.is_idle()
            && self.every_page.is_done()
    }

    pub fn read_every_page(&mut self, cx: &Context) {
        let mut pages = RoaringBitmap::new();
        pages.insert_range(0..cx.store.page_count());
        self.every_page.add(&pages);
    }

    /// But for those that were pending.
    pub fn has_read_every_page(&self) -> bool {
        self.every_page.is_done()
    }

    pub fn is_sweeping(&self) -> bool {
        !self.sweep.is_idle()
    }

    pub fn holding_up_the_log(cx: &Context) -> Vec<PageId> {
        BatchReadBack::damaged_pages(cx)
    }

    pub fn read_back_now(&mut self, repaired: &RoaringBitmap) {
        self.repairs.pass.add(repaired);
    }

    pub fn is_reading_back_repairs(&self) -> bool {
        !self.repairs.is_idle()
    }

    pub fn sweep_around(&mut self, cx: &Context, fault: &PageFault) {
        self.sweep.around(cx, fault);
    }

    /// The node's regular call.
    pub fn patrol(&mut self, cx: &mut Context) {
        self.sweep.patrol(cx);
        self.scrub.patrol(cx);
    }

    pub fn advance(
        &mut self,
        cx: &mut Context,
        log: &mut LogPatrol,
        retention: &mut Retention,
        seed: &BulkSeed,
    ) {
        self.batch.advance(cx, retention);
        self.repairs.advance(cx, seed);
        self.sweep.advance(cx, log);
        self.scrub.advance(cx, log);
        self.spare.advance(cx);
        self.every_page.give_up_busy(cx.store.pending());
        self.every_page.advance(cx, Pace::Background);
    }

    pub fn inspected(&mut self, cx: &Context, id: ReadId) {
        self.batch.inspected(cx, id);
        self.repairs.inspected(cx, id);
        self.sweep.inspected(cx, id);
        self.scrub.inspected(id);
        self.spare.inspected(cx, id);
        self.every_page.inspected(cx, id);
    }
}
