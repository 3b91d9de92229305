//! Getting this copy's pending pages, the most urgent first.
//!
//! A peer is asked first: it reads a run of pages in one I/O, where the log takes one or two for each
//! message. The log goes first while the peers or their links are scarce, and this disk is not.

mod archive;
mod no_source;
mod peers;
mod set_aside;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use candor_disk::Buffer;
use candor_store::{PageId, Patched, ReadId};

use super::attempts::Attempts;
use super::io_budget::count_ios;
use super::pacer::{Grant, Supplier, Urgency};
use super::{BATCH_PAGES, BulkSeed, PEER_ANSWER_TIMEOUT, RepairSource};
use super::{fetch_pages, is_log_at_hand, page_ios};
use crate::NodeId;
use crate::context::Context;

/// The pacer usually allows far fewer.
const MAX_REQUESTS: usize = 48;
/// How many pending pages are looked over at a time for some that are due.
const SCAN_PAGES: usize = 512;
/// A busy index page has a long history, which must not hold up its readers or the rest of a batch.
const SHORT_WALK_CHANGES: usize = 8;
/// Readers who need no more than this go ahead of the others.
const SHORT_RUN_PAGES: usize = 2;

struct Request {
    supplier: Supplier,
    pages: Vec<PageId>,
    urgency: Urgency,
    grant: Grant,
}

#[derive(Default)]
pub(crate) struct Fetcher {
    requests: BTreeMap<ReadId, Request>,
    /// Of a peer, the archive or this disk.
    asked: BTreeSet<PageId>,
    /// Of the log. A batch takes hundreds of reads in a row, so a reader's page is asked of a peer too.
    rebuilding: BTreeSet<PageId>,
    attempts: Attempts,
    /// The background pass over the pending pages.
    cursor: PageId,
    cursor_rests_until: Duration,
    turn: usize,
    asked_a_peer: bool,
    is_seeded: bool,
    warned_peers_at: Option<Duration>,
    /// When each peer last said that it has a page damaged too.
    damaged_peers: BTreeMap<NodeId, Duration>,
}

impl Fetcher {
    pub fn is_idle(&self, cx: &Context) -> bool {
        self.requests.is_empty() && cx.store.pending().is_empty()
    }

    pub fn unrepairable(&self) -> (&BTreeSet<PageId>, u64) {
        (&self.attempts.unrepairable, self.attempts.changes)
    }

    pub fn start_afresh(&mut self) {
        self.attempts.start_afresh();
    }

    pub fn patrol(&mut self, cx: &Context) {
        self.attempts.forget_settled(cx);
    }

    pub fn repaired(&mut self, page: PageId) {
        self.attempts.forget(page);
    }

    fn take(&mut self, cx: &Context, id: ReadId, from: Supplier, lag: Duration) -> Vec<PageId> {
        if self
            .requests
            .get(&id)
            .is_none_or(|request| request.supplier != from)
        {
            return Vec::new();
        }
        let Request { pages, grant, .. } = self.requests.remove(&id).expect("just seen");
        grant.finish(cx.now, lag);
        for page in &pages {
            self.asked_of(from).remove(page);
        }
        pages
    }

    fn asked_of(&mut self, supplier: Supplier) -> &mut BTreeSet<PageId> {
        match supplier {
            Supplier::Log => &mut self.rebuilding,
            _ => &mut self.asked,
        }
    }

    pub fn rebuilt(&mut self, cx: &mut Context, id: ReadId, images: Vec<(PageId, Buffer)>) {
        let pages = self.take(cx, id, Supplier::Log, Duration::ZERO);
        for (page, image) in images {
            if cx.store.patch(page, &image) == Patched::Repaired {
                cx.cases.credit(page, RepairSource::Log);
                self.warn_peers(cx, page);
            }
        }
        for page in pages
            .into_iter()
            .filter(|page| cx.store.pending().contains(page.0))
        {
            self.attempts.log_failed(page);
        }
    }

    /// The pages that turned out to be bad are fetched next, rather than on the cursor's next lap.
    pub fn inspected(&mut self, cx: &Context, id: ReadId) {
        let pages = self.take(cx, id, Supplier::Disk, Duration::ZERO);
        if let Some(&first) = pages.iter().find(|&&page| self.is_due(cx, page)) {
            self.cursor = self.cursor.min(first);
        }
    }

    /// Returns whether it asked a peer for anything.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        holding_up_the_log: &[PageId],
        seed: &BulkSeed,
    ) -> bool {
        if self.is_idle(cx) {
            self.attempts.forget_all();
            return false;
        }
        self.is_seeded = seed.has_unconfirmed() && cx.lacks_seeded_pages();
        self.give_up_on_silent_peers(cx);
        // An index page, which may hold up a whole mailbox, must not wait behind long bodies.
        for longest in [SHORT_RUN_PAGES, BATCH_PAGES] {
            while self.ask_for_readers(cx, longest) {}
        }
        loop {
            let urgency = self.first_or_next(Urgency::FirstLogReuse, Urgency::LogReuse);
            let due = holding_up_the_log
                .iter()
                .copied()
                .filter(|&page| self.is_due(cx, page));
            if !self.ask(cx, due.take(BATCH_PAGES).collect(), urgency) {
                break;
            }
        }
        while cx.now >= self.cursor_rests_until && self.ask_in_background(cx, seed) {}
        std::mem::take(&mut self.asked_a_peer)
    }

    fn give_up_on_silent_peers(&mut self, cx: &mut Context) {
        let lost = self
            .requests
            .iter()
            .filter_map(|(id, request)| match request.supplier {
                Supplier::Peer(node) => {
                    let is_late = cx.since(request.grant.at) > PEER_ANSWER_TIMEOUT;
                    (is_late || !cx.up.contains(&node)).then_some((id.0, node))
                }
                Supplier::Disk | Supplier::Log | Supplier::Archive | Supplier::SetAside => None,
            });
        for (id, node) in lost.collect::<Vec<_>>() {
            self.peer_answered(cx, node, id, Vec::new(), Duration::ZERO);
        }
    }

    fn is_free(&self, cx: &Context, page: PageId) -> bool {
        !self.rebuilding.contains(&page) && self.is_free_for_reader(cx, page)
    }

    fn is_free_for_reader(&self, cx: &Context, page: PageId) -> bool {
        let is_untried =
            |peer| cx.up.contains(&peer) && self.attempts.may_try(page, Supplier::Peer(peer));
        !self.asked.contains(&page)
            && !self.attempts.is_resting(page, cx.now)
            && (!self.rebuilding.contains(&page) || cx.peers().into_iter().any(is_untried))
    }

    fn is_due(&self, cx: &Context, page: PageId) -> bool {
        cx.store.damage(page).is_some() && self.is_free(cx, page)
    }

    /// A job names only the first bad page that it meets. The rest of that body is asked for too.
    fn ask_for_readers(&mut self, cx: &mut Context, longest: usize) -> bool {
        let mut pages = Vec::new();
        for first in cx.store.awaited_repairs() {
            if pages.len() >= BATCH_PAGES {
                break;
            }
            let version = cx.store.version(first);
            let body = (first.0..)
                .map(PageId)
                .take(BATCH_PAGES)
                .take_while(|&page| {
                    cx.store.damage(page).is_some() && cx.store.version(page) == version
                });
            if body.clone().nth(longest).is_some() {
                continue;
            }
            for page in body {
                if self.is_free_for_reader(cx, page) && !pages.contains(&page) {
                    pages.push(page);
                }
            }
        }
        let urgency = self.first_or_next(Urgency::FirstReader, Urgency::Reader);
        self.ask(cx, pages, urgency)
    }

    fn first_or_next(&self, first: Urgency, next: Urgency) -> Urgency {
        let is_alike = |request: &Request| {
            request.supplier != Supplier::Disk && [first, next].contains(&request.urgency)
        };
        match self.requests.values().any(is_alike) {
            true => next,
            false => first,
        }
    }

    /// Of the pages that a seed has yet to pass, it takes only those that the disk has lied about.
    fn ask_in_background(&mut self, cx: &mut Context, seed: &BulkSeed) -> bool {
        let seeded = seed.first_page().max(self.cursor);
        let passed = cx.store.pending().range(self.cursor.0..).map(PageId);
        let passed = passed.take_while(|&page| page < seeded);
        let ahead = passed.chain(cx.cases.pages_from(seeded)).take(SCAN_PAGES);
        let mut last = None;
        let free = ahead
            .inspect(|&page| last = Some(page))
            .filter(|&page| cx.store.pending().contains(page.0))
            .filter(|&page| self.is_free(cx, page) && !seed.has_run_with(page));
        let mut pages: Vec<_> = free.take(BATCH_PAGES).collect();
        let Some(&first) = pages.first() else {
            self.cursor = last.map_or(PageId(0), |last| PageId(last.0 + 1));
            if last.is_none() {
                self.cursor_rests_until = cx.now + crate::TICK;
            }
            return last.is_some();
        };
        self.cursor = first;
        // A page that is only probably out of date may be right on this disk after all.
        let is_unread = cx.store.damage(first).is_none();
        pages.retain(|&page| cx.store.damage(page).is_none() == is_unread);
        let went_on = match is_unread {
            true => self.send(cx, Supplier::Disk, pages, Urgency::Background),
            false => self.ask(cx, pages, Urgency::Background),
        };
        // Its own answers wake it sooner. Polling the pacer at every event would be a waste.
        if !went_on && self.requests.is_empty() {
            self.cursor_rests_until = cx.now + crate::TICK / 2;
        }
        went_on
    }

    /// Asks one supplier for some of the pages, or ends the round of those that have none left.
    /// Returns false if it could do nothing.
    fn ask(&mut self, cx: &mut Context, mut pages: Vec<PageId>, urgency: Urgency) -> bool {
        if pages.is_empty() {
            return false;
        }
        let mut peers = cx.page_sources();
        let first = self.turn.checked_rem(peers.len()).unwrap_or(0);
        peers.rotate_left(first);
        peers.sort_by_key(|&peer| (cx.is_last_choice(peer), self.is_damaged_too(cx, peer)));
        let mut last_choices = peers.clone();
        last_choices.retain(|&peer| cx.is_last_choice(peer) || self.is_damaged_too(cx, peer));
        let mut suppliers: Vec<_> = peers.into_iter().map(Supplier::Peer).collect();
        // The few pages that hold up the log's reuse have that very log at hand.
        let spares_peers = matches!(urgency, Urgency::FirstLogReuse | Urgency::LogReuse)
            || cx.pacer.are_peers_scarce(cx.now);
        if cx.pacer.settings().log_rebuilds {
            let place = match spares_peers && urgency > Urgency::Reader {
                true => 0,
                false => suppliers.len(),
            };
            suppliers.insert(place, Supplier::Log);
        }
        let can_try = |attempts: &Attempts, cx: &Context, page, supplier| {
            let has_peer = || {
                suppliers
                    .iter()
                    .any(|&it| it != Supplier::Log && attempts.may_try(page, it))
            };
            let suits_the_log = || {
                let is_last_resort =
                    !spares_peers || !is_log_at_hand(cx, page) || attempts.needs_long_walk(page);
                super::is_worth_a_rebuild(cx, page) && !(is_last_resort && has_peer())
            };
            // Room in a well peer's window comes sooner than a suspect's answer, or a damaged peer's.
            let is_suspect =
                |it| matches!(it, Supplier::Peer(node) if last_choices.contains(&node));
            let is_well_peer = |it| matches!(it, Supplier::Peer(_)) && !is_suspect(it);
            let has_well_peer =
                || (suppliers.iter()).any(|&it| is_well_peer(it) && attempts.may_try(page, it));
            attempts.may_try(page, supplier)
                && (supplier != Supplier::Log || suits_the_log())
                && !(is_suspect(supplier) && has_well_peer())
        };

        let has_none = |page: &mut PageId| {
            !suppliers
                .iter()
                .any(|&s| can_try(&self.attempts, cx, *page, s))
        };
        let mut failed: Vec<_> = pages.extract_if(.., has_none).collect();
        if self.ask_last_resorts(cx, &mut failed, urgency) {
            return true;
        }
        if !failed.is_empty() {
            failed.retain(|&page| self.attempts.end_round(cx, page));
            self.send(cx, Supplier::Disk, failed, Urgency::FirstReader);
            return true;
        }
        for &supplier in &suppliers {
            let mut pages = pages.clone();
            pages.retain(|&page| can_try(&self.attempts, cx, page, supplier));
            pages.retain(|page| supplier != Supplier::Log || !self.rebuilding.contains(page));
            if self.send(cx, supplier, pages, urgency) {
                return true;
            }
        }
        false
    }

    fn send(
        &mut self,
        cx: &mut Context,
        supplier: Supplier,
        mut pages: Vec<PageId>,
        urgency: Urgency,
    ) -> bool {
        let limit = MAX_REQUESTS
            + if urgency <= Urgency::Reader {
                MAX_REQUESTS / 4
            } else {
                0
            };
        if pages.is_empty() || self.requests.len() >= limit {
            return false;
        }
        pages.truncate(BATCH_PAGES);
        let ios = match supplier {
            Supplier::Log => count_ios(&pages, |&a, &b| cx.store.version(a) == cx.store.version(b)),
            _ => page_ios(&pages),
        };
        let paced_as = match urgency {
            Urgency::Background if self.is_seeded => Urgency::Unprotected,
            other => other,
        };
        let Some(grant) = cx.pacer.grant(supplier, paced_as, &ios, cx.now) else {
            return false;
        };
        pages.truncate(grant.pages);
        pages.sort_unstable();
        let id = ReadId(cx.next_id());
        match supplier {
            Supplier::Disk => {
                for busy in cx.store.inspect(id, pages.clone()) {
                    self.attempts.rest(busy, cx.now);
                }
            }
            Supplier::Log => {
                let max_changes = match pages
                    .iter()
                    .any(|&page| self.attempts.needs_long_walk(page))
                {
                    true => usize::MAX,
                    false => SHORT_WALK_CHANGES,
                };
                let with_older = pages
                    .iter()
                    .map(|&page| (page, self.attempts.take_older(page)));
                cx.store.rebuild(id, with_older.collect(), max_changes);
            }
            Supplier::SetAside => set_aside::request(cx, id, &pages),
            Supplier::Archive => archive::request(cx, id, &pages),
            Supplier::Peer(node) => {
                cx.send(node, fetch_pages(cx, id.0, &pages));
                (self.turn, self.asked_a_peer) = (self.turn + 1, true);
            }
        }
        self.asked_of(supplier).extend(&pages);
        let request = Request {
            supplier,
            pages,
            urgency,
            grant,
        };
        self.requests.insert(id, request);
        true
    }
}
