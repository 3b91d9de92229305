//! Three reasons to read pages that nobody has asked for. Each has one read under way at most.

mod read_back;
mod scrub;
mod sweep;

use candor_store::{PageFault, PageId, ReadId};

use read_back::ReadBack;
use scrub::Scrub;
use sweep::Sweep;

use super::fetcher::Fetcher;
use super::log_patrol::LogPatrol;
use crate::context::Context;

/// The most pages in one read.
const READ_PAGES: usize = 64;

#[derive(Default)]
pub(crate) struct Patrol {
    read_back: ReadBack,
    sweep: Sweep,
    scrub: Scrub,
}

impl Patrol {
    /// The scrubber needs no ticks: it moves on `Input::Patrol`.
    pub fn is_idle(&self) -> bool {
        self.read_back.is_idle() && self.sweep.is_idle()
    }

    pub fn is_sweeping(&self) -> bool {
        !self.sweep.is_idle()
    }

    pub fn holding_up_the_log(&self) -> &[PageId] {
        self.read_back.bad_pages()
    }

    pub fn sweep_around(&mut self, cx: &Context, fault: &PageFault) {
        self.sweep.around(cx, fault);
    }

    pub fn repaired(&mut self, page: PageId) {
        self.read_back.repaired(page);
    }

    /// The node's regular call.
    pub fn patrol(&mut self, cx: &mut Context, log: &mut LogPatrol) {
        self.sweep.patrol(cx);
        self.scrub.patrol(cx, log);
    }

    pub fn advance(&mut self, cx: &mut Context, log: &mut LogPatrol, fetcher: &Fetcher) {
        self.read_back.advance(cx, fetcher);
        self.sweep.advance(cx, log);
        self.scrub.advance(cx, log);
    }

    pub fn inspected(&mut self, cx: &Context, id: ReadId) {
        self.read_back.inspected(cx, id);
        self.sweep.inspected(cx, id);
        self.scrub.inspected(id);
    }
}
