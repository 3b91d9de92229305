//! Fills a seeded copy: one pass over its missing pages, in long runs, from all peers at once.
//!
//! Each image passes the same check as a patch (I8). A page that a peer does not supply at the first
//! asking is left behind for the fetcher, which knows every other source. Readers ask that one too.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use candor_store::{PAGE_BYTES, PageId, Patched, ReadId, claimed_version};

use super::seed_window::{Rank, SeedGrant, SeedWork};
use super::{BATCH_PAGES, PEER_ANSWER_TIMEOUT, RepairSource, fetch_pages};
use crate::NodeId;
use crate::catch_up_budget::CatchUp;
use crate::context::Context;

/// Fewer are the fetcher's.
const MIN_SEED_PAGES: u64 = 2 * BATCH_PAGES as u64;
/// For a peer that lacked most of a run. It may be filling too.
const PEER_REST: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// The disk may have these pages, or the last trace of a lost tail (I1).
    Reading,
    Asked(NodeId, Duration),
    /// With the peer's lag.
    Writing(Duration),
}

struct Run {
    pages: Vec<PageId>,
    stage: Stage,
    grant: SeedGrant,
}

#[derive(Default)]
pub(crate) struct BulkSeed {
    /// Decided at the start and at each seed. Pages that are lost later are the fetcher's.
    is_needed: Option<bool>,
    /// No page from here on has been in a run.
    next: u32,
    is_streaming: bool,
    runs: BTreeMap<u64, Run>,
    /// Whether any run's pages have yet to be read back.
    has_unconfirmed: bool,
    peers_rest_until: BTreeMap<NodeId, Duration>,
}

/// Where the copy stands among those that the node is filling.
pub(super) fn rank(cx: &Context, pages_left: u64) -> Rank {
    let peers = BTreeSet::from_iter(cx.peers());
    Rank {
        other_copies: peers.intersection(&cx.up).count(),
        pages_left,
        database: cx.store.config().database,
    }
}

impl BulkSeed {
    pub fn is_idle(&self) -> bool {
        self.runs.is_empty()
    }

    pub fn is_streaming(&self) -> bool {
        self.is_streaming
    }

    pub fn has_unconfirmed(&self) -> bool {
        self.has_unconfirmed
    }

    /// The missing pages from here on are this pass's.
    pub fn first_page(&self) -> PageId {
        let firsts = self
            .runs
            .values()
            .filter_map(|run| run.pages.first().copied());
        let next = PageId(if self.is_streaming {
            self.next
        } else {
            u32::MAX
        });
        firsts.min().unwrap_or(next)
    }

    pub fn has_run_with(&self, page: PageId) -> bool {
        (self.runs.values()).any(|run| run.pages.binary_search(&page).is_ok())
    }

    /// Returns the images, unless they answer one of these runs.
    pub fn answered(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        id: u64,
        images: Vec<Option<Bytes>>,
        lag: Duration,
    ) -> Option<Vec<Option<Bytes>>> {
        let is_asked = |run: &&mut Run| matches!(run.stage, Stage::Asked(peer, _) if peer == from);
        let Some(run) = self.runs.get_mut(&id).filter(is_asked) else {
            return Some(images);
        };
        if 2 * images.iter().flatten().count() < run.pages.len() {
            self.peers_rest_until.insert(from, cx.now + PEER_REST);
        }
        for (&page, image) in run.pages.iter().zip(images) {
            if let Some(image) = image
                && claimed_version(&image) == Some(cx.store.version(page))
                && cx.store.patch(page, &image) == Patched::Repaired
            {
                cx.cases.credit(page, RepairSource::Patch(from));
            }
        }
        run.stage = Stage::Writing(lag);
        None
    }

    pub fn advance(&mut self, cx: &mut Context) {
        if cx.store.is_seeding() {
            *self = Self::default();
        }
        self.has_unconfirmed &= !cx.store.unconfirmed().is_empty();
        let has_many = || cx.store.pending().len() >= MIN_SEED_PAGES;
        if !*self.is_needed.get_or_insert_with(has_many) {
            return;
        }
        let sources = self.sources(cx);
        let missing = cx.store.pending().range_cardinality(self.next..);
        self.is_needed = Some(missing > 0 || !self.runs.is_empty());
        self.is_streaming = missing > 0 && !sources.is_empty();
        self.end_runs(cx);
        // Until the seed's map is saved, no page can be written.
        while self.is_streaming && !cx.store.is_seeding() && self.begin_run(cx, missing) {}
        self.ask(cx, &sources);
    }

    fn sources(&self, cx: &Context) -> Vec<NodeId> {
        let mut peers = cx.page_sources();
        let is_allowed = cx.pacer.settings().exact_patches;
        peers.retain(|it| {
            is_allowed && (self.peers_rest_until.get(it)).is_none_or(|&at| cx.now >= at)
        });
        if peers.iter().any(|&it| !cx.is_last_choice(it)) {
            peers.retain(|&it| !cx.is_last_choice(it));
        }
        peers
    }

    fn end_runs(&mut self, cx: &Context) {
        let has_ended = |_: &u64, run: &mut Run| match run.stage {
            Stage::Reading => false,
            Stage::Asked(peer, at) => cx.since(at) > PEER_ANSWER_TIMEOUT || !cx.up.contains(&peer),
            Stage::Writing(_) => !run.pages.iter().any(|&it| cx.store.has_unwritten_patch(it)),
        };
        for (_, run) in self.runs.extract_if(.., has_ended) {
            if let Stage::Asked(peer, _) = run.stage {
                self.peers_rest_until.insert(peer, cx.now + PEER_REST);
            } else if let Stage::Writing(lag) = run.stage {
                run.grant.finish(cx.now, lag.max(cx.pacer.lag(cx.now)));
            }
        }
    }

    fn begin_run(&mut self, cx: &mut Context, missing: u64) -> bool {
        // The runs pass through the backlog, and the log must still find room there.
        let most_runs = cx.store.config().backlog_bytes / 2 / (BATCH_PAGES * PAGE_BYTES);
        if self.runs.len() >= most_runs.max(1) {
            return false;
        }
        let ahead = cx.store.pending().range(self.next..);
        let pages = Vec::from_iter(ahead.take(BATCH_PAGES).map(PageId));
        let window = cx.pacer.seed_window(SeedWork::Fetch);
        let (Some(last), rank) = (pages.last(), rank(cx, missing)) else {
            return false;
        };
        let Some(grant) = window.grant(rank, pages.len(), cx.now) else {
            return false;
        };
        (self.next, self.has_unconfirmed) = (last.0 + 1, true);
        let is_unread =
            |&page: &PageId| cx.store.may_be_on_disk(page) && cx.store.damage(page).is_none();
        let unread = Vec::from_iter(pages.iter().copied().filter(is_unread));
        let id = cx.next_id();
        let stage = Stage::Reading;
        if !unread.is_empty() {
            cx.store.inspect(ReadId(id), unread);
        }
        self.runs.insert(
            id,
            Run {
                pages,
                stage,
                grant,
            },
        );
        true
    }

    /// The peer with the fewest runs gets the next, so a faster one gets more.
    fn ask(&mut self, cx: &mut Context, sources: &[NodeId]) {
        let read = self.runs.extract_if(.., |&id, run| {
            run.stage == Stage::Reading && !cx.store.is_inspecting(ReadId(id))
        });
        for (id, mut run) in Vec::from_iter(read) {
            let store = &cx.store;
            run.pages.retain(|&page| {
                store.damage(page).is_some()
                    || (store.pending().contains(page.0) && !store.may_be_on_disk(page))
            });
            // With only one other copy, the database's safety comes before the links between sites.
            let is_urgent = rank(cx, 0).other_copies < 2;
            let has_budget =
                |peer: &&NodeId| is_urgent || cx.may_catch_up(CatchUp::PagesFetched, **peer);
            let runs_at = |peer: &&NodeId| {
                let is_there =
                    |run: &&Run| matches!(run.stage, Stage::Asked(at, _) if at == **peer);
                self.runs.values().filter(is_there).count()
            };
            let in_turn = sources
                .iter()
                .cycle()
                .skip(id as usize % 2)
                .take(sources.len());
            if let Some(&peer) = in_turn
                .filter(has_budget)
                .min_by_key(runs_at)
                .filter(|_| !run.pages.is_empty())
            {
                cx.send(peer, fetch_pages(cx, id, &run.pages));
                run.stage = Stage::Asked(peer, cx.now);
                if !is_urgent {
                    let bytes = (run.pages.len() * PAGE_BYTES) as u64;
                    cx.count_catch_up(CatchUp::PagesFetched, peer, bytes);
                }
                self.runs.insert(id, run);
            } else if !(run.pages.is_empty() || sources.is_empty()) {
                // It waits for the budget.
                self.runs.insert(id, run);
            }
        }
    }
}
