//! Finding damage before a client does, and repairing it from a verified source (I8).
//!
//! - `patrol` looks for bad pages, and `log_patrol` for holes in the log, which it also fills.
//! - `fetcher` gets each pending page from a peer or from the log; `source` supplies the peers'.
//! - `bulk_seed` fills a seeded copy from its peers, as fast as the `seed_window` allows.
//! - `lending` bridges a hole in the kept log with a peer's record, and `refill` saves such records.
//! - `hedge` asks a peer for a page that this disk is merely late with.
//! - `retention` keeps the log beyond the ring for as long as repair may need it.
//! - `pacer` is shared by a node's copies, and keeps all that out of the way of mail, with a `window`
//!   and an `io_budget` for each source.
//! - `lies` says when a disk counts as one that keeps lying.
//! - `cases` turns what happened to each faulty page into a record.
//!
//! Any copy may be a source, trusted or not: the store checks each patch against its own log.

mod attempts;
mod bulk_seed;
mod cases;
mod fetcher;
mod hedge;
mod io_budget;
mod lending;
mod lies;
mod log_patrol;
mod pacer;
mod pass;
mod patrol;
mod refill;
mod retention;
mod scrub_queue;
mod seed_window;
mod source;
#[cfg(test)]
mod tests;
mod window;

use std::time::Duration;

use bytes::Bytes;
use candor_disk::Buffer;
use candor_store::{CheckReport, EpochId, Finding, PageFault, PageId, Position, ReadId};

use bulk_seed::BulkSeed;
pub(crate) use cases::Cases;
pub use cases::{Incident, RepairCounts, RepairSource, SourceFailure};
use fetcher::Fetcher;
use hedge::Hedges;
use lending::Lending;
pub use lies::LyingSpell;
use log_patrol::LogPatrol;
pub use pacer::{Pacer, RepairSettings};
use patrol::Patrol;
use refill::Refill;
use retention::Retention;
use source::Source;

use crate::context::Context;
use crate::message::Pages;
use crate::stand_in::Answer;
use crate::{Message, NodeId};

/// The most pages in one request.
const BATCH_PAGES: usize = 32;
const PEER_ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// The peer answers once it has applied the log through the pages' present versions.
fn fetch_pages(cx: &Context, id: u64, pages: &[PageId]) -> Message {
    let positions = pages.iter().map(|&page| cx.store.version(page).position);
    Message::FetchPages {
        id,
        pages: pages.to_vec(),
        epochs: cx.store.epoch_ids_for(pages),
        through: positions.max().unwrap_or_default() + 1,
    }
}

/// Whether this copy or a stand-in may have the page's last record.
fn is_worth_a_rebuild(cx: &Context, page: PageId) -> bool {
    cx.store.is_worth_a_rebuild(page)
        || (cx.holders_of(cx.store.version(page).position).next()).is_some()
}

/// Whether a rebuild may go ahead of the peers. From segments it does only if those may well lack the page too.
fn is_log_at_hand(cx: &Context, page: PageId) -> bool {
    let is_second_unsound = cx.sound_through == Position(0) && !cx.store.is_complete();
    cx.store.version(page).position >= cx.store.log_start()
        || (is_second_unsound && cx.store.may_rebuild(page))
}

/// For [`Pacer::grant`], if the pages are read from a page file.
fn page_ios(pages: &[PageId]) -> Vec<usize> {
    io_budget::count_ios(pages, |one, next| one.0 + 1 == next.0)
}

fn epochs_at(cx: &Context, positions: impl IntoIterator<Item = Position>) -> Vec<EpochId> {
    let id_at = |at| cx.store.epoch_ids_from(at).first().copied();
    let mut ids: Vec<_> = positions.into_iter().filter_map(id_at).collect();
    ids.dedup();
    ids
}

#[derive(Default)]
pub(crate) struct Repair {
    pub hedges: Hedges,
    pub fetcher: Fetcher,
    seed: BulkSeed,
    pub source: Source,
    pub lending: Lending,
    refill: Refill,
    pub patrol: Patrol,
    pub log_patrol: LogPatrol,
    pub retention: Retention,
    /// The log's end when the disk was last blamed, by any of its copies. A fault beyond it shows that
    /// it still lies.
    blamed_at: Position,
    new_lies_heeded: Option<u64>,
    /// Bad pages from before this were damaged on another disk, and count as merely missing.
    pub brought_before: Position,
    /// It was idle when last advanced. Calls, appends and acknowledgements, which are most of what
    /// a copy does, give it nothing to do that can't wait for the next I/O or tick.
    is_asleep: bool,
    /// The log is being walked to get its unreadable last block from a peer.
    seeks_last_block: bool,
}

impl Repair {
    pub fn is_idle(&self, cx: &Context) -> bool {
        self.fetcher.is_idle(cx)
            && self.seed.is_idle()
            && self.source.is_idle()
            && self.patrol.is_idle()
            && self.log_patrol.is_idle()
            && self.retention.is_idle()
            && self.refill.is_idle()
    }

    pub fn wake(&mut self) {
        self.is_asleep = false;
    }

    /// Returns whether it asked a peer for pages.
    pub fn advance(&mut self, cx: &mut Context, is_active: bool) -> bool {
        self.hedges.advance(cx, is_active) | self.advance_repairs(cx)
    }

    pub fn peer_answered(&mut self, cx: &mut Context, from: NodeId, mut answer: Pages) {
        for slot in &mut answer.images {
            if let Some(image) = slot
                && let Some(page) = cx.store.unproven_page(image, answer.proven_end)
            {
                // The source may yet catch up, and so prove it.
                answer.undecided.push(page);
                *slot = None;
            }
        }
        let Pages {
            id, images, lag, ..
        } = answer;
        (self.fetcher).note_denials(from, id, images.len(), &answer.undecided);
        if let Some(images) = self.hedges.answered(cx, id, images)
            && let Some(images) = self.seed.answered(cx, from, id, images, lag)
        {
            self.fetcher.peer_answered(cx, from, id, images, lag);
        }
    }

    pub fn take_kept_record(&mut self, cx: &mut Context, record: Bytes) {
        if let Some(record) = cx.parse(vec![record]).next() {
            self.refill.offer(&record);
            Lending::answered(cx, record);
        }
    }

    pub fn rebuilt(&mut self, cx: &mut Context, id: ReadId, images: Vec<(PageId, Buffer)>) {
        if let Some(images) = self.source.rebuilt(cx, &self.fetcher, id, images) {
            self.fetcher.rebuilt(cx, id, images);
        }
        let holes = cx.store.take_holes();
        cx.ask_holders(&holes);
        // Only pages that are at risk have been through a whole round of sources.
        if !holes.is_empty() && !cx.store.is_complete() {
            Lending::ask_for_holes(cx, &holes);
        }
    }

    pub fn hear_stand_in(&mut self, cx: &mut Context, node: NodeId, answer: &Answer) {
        match answer {
            Answer::StillHolds { log, .. } => {
                if cx.note_holder(node, log.clone()) {
                    self.fetcher.start_afresh();
                }
                let mut pending = cx.store.pending().iter().map(PageId);
                cx.holders.is_repairing = pending.any(|it| !self.fetcher.is_exhausted(it));
            }
            Answer::Lent(records) => {
                cx.holders.answered(node);
                if cx.store.borrow_changes(cx.parse(records.clone())) {
                    self.fetcher.start_afresh();
                }
            }
            Answer::Log { from, records } => {
                let records = cx.parse(records.clone());
                self.log_patrol.stand_in_answered(cx, node, *from, records);
            }
            Answer::Saved { .. }
            | Answer::SavedCommit { .. }
            | Answer::Holds { .. }
            | Answer::Echo { .. }
            | Answer::Greeted => {}
        }
    }

    fn advance_repairs(&mut self, cx: &mut Context) -> bool {
        if self.is_asleep && !cx.store.needs_last_block() {
            return false;
        }
        self.source.advance(cx, &self.fetcher);
        if !cx.store.has_pages() {
            return false;
        }
        self.seed.advance(cx);
        self.retention.heed_respite(cx);
        self.refill.advance(cx);
        self.patrol
            .advance(cx, &mut self.log_patrol, &mut self.retention, &self.seed);
        self.retention.advance(cx, &mut self.log_patrol);
        self.log_patrol.advance(cx);
        self.seek_last_block(cx);
        let has_asked = self
            .fetcher
            .advance(cx, &Patrol::holding_up_the_log(cx), &self.seed);
        self.is_asleep = self.is_idle(cx);
        has_asked
    }

    /// The block's old records are given up only after a walk in which every peer was asked.
    fn seek_last_block(&mut self, cx: &mut Context) {
        if !cx.store.needs_last_block() {
            return;
        }
        if !std::mem::replace(&mut self.seeks_last_block, true) {
            self.log_patrol.walk_from(Position(0));
            self.log_patrol.advance(cx);
        }
        if self.log_patrol.is_done() {
            cx.store.give_up_last_block();
        }
    }

    /// In the background, until `Patrol::has_read_every_page`.
    pub fn read_every_page(&mut self, cx: &Context) {
        self.patrol.read_every_page(cx);
        self.wake();
    }

    /// Does not wait for the usual delay.
    pub fn read_back_rejected(&mut self, cx: &Context) {
        self.patrol
            .read_back_now(&(cx.store.rejected() - cx.store.pending()));
        self.wake();
    }

    pub fn fault_found(&mut self, cx: &mut Context, fault: PageFault) {
        if fault.expected.position < self.brought_before {
            return;
        }
        cx.notice(crate::Notice::Fault(fault.clone()));
        self.patrol.sweep_around(cx, &fault);
        if fault.expected.position >= self.blamed_at {
            cx.pacer.note_new_lie(cx.now);
            self.blamed_at = cx.store.end().position;
            self.new_lies_heeded = Some(cx.pacer.new_lies());
        }
        cx.cases.open(fault, cx.now);
    }

    /// The node's regular call. One fault strikes all the copies of a disk, and each may find its
    /// part much later than the last did. That must not pass for a disk that lies again and again.
    pub fn heed_blame(&mut self, cx: &Context) {
        let lies = cx.pacer.new_lies();
        if (self.new_lies_heeded.replace(lies)).is_some_and(|it| it != lies) {
            self.blamed_at = cx.store.end().position;
        }
    }

    /// Every source that is up has failed the page, or every peer has.
    pub fn is_lost(&self, cx: &Context, page: PageId) -> bool {
        self.fetcher.is_exhausted(page)
            || cx.coordinator.known.is_some() && cx.cases.have_all_failed(page, &cx.peers())
    }

    pub fn page_repaired(&mut self, cx: &mut Context, page: PageId) {
        self.fetcher.repaired(page);
        if cx.store.pending().is_empty() {
            cx.store.forget_borrowed_records();
        }
        // Until then it does not know its peers.
        if cx.coordinator.known.is_some() {
            let (version, peers) = (cx.store.version(page), cx.peers());
            cx.cases.note_version(page, version, &peers);
        }
        if let Some(incident) = cx.cases.close(page, cx.now) {
            cx.pacer.note_repaired_page(cx.now);
            cx.actions.push_back(incident);
        }
    }

    pub fn checked(&mut self, cx: &mut Context, report: &CheckReport) {
        self.brought_before = Position(0);
        self.fetcher.start_afresh();
        report
            .findings
            .iter()
            .for_each(|finding| cx.report(finding.clone()));
        let log = cx.store.config().file(candor_disk::FileKind::Log);
        if report
            .findings
            .iter()
            .any(|Finding { file, .. }| *file == log)
        {
            self.log_patrol.walk_from(Position(0));
        }
    }
}
