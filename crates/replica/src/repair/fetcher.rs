//! Asking for this copy's pending pages. Those that a job waits for go first, and have their own
//! allowance. The rest are swept in order, a few requests at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use candor_store::{Interrupt, JobId, PageId, Patched};

use super::BATCH_PAGES;
use crate::context::Context;
use crate::{Message, NodeId, Notice};

const MAX_URGENT_REQUESTS: usize = 16;
const MAX_BACKGROUND_REQUESTS: usize = 2;
const ANSWER_PATIENCE: Duration = Duration::from_secs(1);
/// How long a page rests once every source has failed it, or while its patch is held back.
const REST: Duration = Duration::from_millis(250);
/// This disk is the last source to try, and seldom: a bad sector can stall it for seconds.
const ROUNDS_BETWEEN_READS: u32 = 16;

struct Request {
    source: NodeId,
    pages: Vec<PageId>,
    urgent: bool,
    sent: Duration,
}

#[derive(Default)]
struct Attempts {
    /// The sources that have failed the page since its last rest.
    tried: Vec<NodeId>,
    rests_until: Duration,
    /// How often every source that was up has failed it.
    rounds: u32,
}

#[derive(Default)]
pub(crate) struct Fetcher {
    requests: BTreeMap<u64, Request>,
    asked: BTreeSet<PageId>,
    attempts: BTreeMap<PageId, Attempts>,
    sweep: PageId,
    sweep_rests_until: Duration,
    /// A read of pending pages that may turn out to be right on this disk after all.
    probe: Option<(JobId, Vec<PageId>)>,
    probe_is_ready: bool,
    turn: usize,
}

impl Fetcher {
    pub fn is_idle(&self, cx: &Context) -> bool {
        self.requests.is_empty() && self.probe.is_none() && cx.store.pending().is_empty()
    }

    /// No source that is up has a verified image of the page.
    pub fn is_exhausted(&self, page: PageId) -> bool {
        self.attempts
            .get(&page)
            .is_some_and(|attempts| attempts.rounds > 0)
    }

    /// Gives every source a new chance at every page.
    pub fn start_afresh(&mut self) {
        self.attempts.clear();
    }

    pub fn repaired(&mut self, page: PageId) {
        self.attempts.remove(&page);
    }

    /// Returns false if the job is not the probe.
    pub fn ready(&mut self, job: JobId) -> bool {
        let is_probe = self.probe.as_ref().is_some_and(|(probe, _)| *probe == job);
        self.probe_is_ready |= is_probe;
        is_probe
    }

    pub fn answered(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        id: u64,
        images: Vec<Option<Bytes>>,
    ) {
        if self
            .requests
            .get(&id)
            .is_none_or(|request| request.source != from)
        {
            return;
        }
        let mut images = images.into_iter();
        for page in self
            .requests
            .remove(&id)
            .into_iter()
            .flat_map(|request| request.pages)
        {
            self.asked.remove(&page);
            match images
                .next()
                .flatten()
                .map(|image| cx.store.patch(page, &image))
            {
                Some(Patched::Repaired | Patched::NotNeeded) => self.repaired(page),
                Some(Patched::HeldBack) => {
                    self.attempts.entry(page).or_default().rests_until = cx.now + REST;
                }
                Some(Patched::Refused(damage)) => {
                    cx.notice(Notice::PatchRefused { page, from, damage });
                    self.attempts.entry(page).or_default().tried.push(from);
                }
                None => self.attempts.entry(page).or_default().tried.push(from),
            }
        }
    }

    /// Returns whether it asked for anything.
    pub fn advance(&mut self, cx: &mut Context) -> bool {
        if self.is_idle(cx) {
            self.attempts.clear();
            return false;
        }
        let is_lost = |request: &Request| {
            cx.since(request.sent) > ANSWER_PATIENCE || !cx.up.contains(&request.source)
        };
        let lost = self.requests.iter().filter(|(_, request)| is_lost(request));
        for (id, source) in lost
            .map(|(&id, request)| (id, request.source))
            .collect::<Vec<_>>()
        {
            self.answered(cx, source, id, Vec::new());
        }
        if cx.store.is_recovering() {
            return false;
        }
        let before = self.requests.len();
        while self.in_flight(true) < MAX_URGENT_REQUESTS {
            let awaited = cx
                .store
                .awaited_repairs()
                .filter(|&page| self.is_due(cx, page));
            let pages: BTreeSet<_> = awaited.take(BATCH_PAGES).collect();
            if pages.is_empty() {
                break;
            }
            self.ask(cx, pages, true);
        }
        self.run_probe(cx);
        while self.in_flight(false) < MAX_BACKGROUND_REQUESTS
            && self.probe.is_none()
            && cx.now >= self.sweep_rests_until
        {
            self.sweep(cx);
        }
        self.requests.len() > before
    }

    fn in_flight(&self, urgent: bool) -> usize {
        self.requests
            .values()
            .filter(|request| request.urgent == urgent)
            .count()
    }

    fn is_due(&self, cx: &Context, page: PageId) -> bool {
        !self.asked.contains(&page)
            && (self.attempts.get(&page)).is_none_or(|attempts| cx.now >= attempts.rests_until)
    }

    fn sweep(&mut self, cx: &mut Context) {
        let pending = cx.store.pending().range(self.sweep.0..).map(PageId);
        let pages: Vec<_> = pending
            .filter(|&page| self.is_due(cx, page))
            .take(BATCH_PAGES)
            .collect();
        let Some(&last) = pages.last() else {
            (self.sweep, self.sweep_rests_until) = (PageId(0), cx.now + crate::TICK);
            return;
        };
        self.sweep = PageId(last.0 + 1);
        if pages.iter().all(|&page| cx.store.damage(page).is_some()) {
            return self.ask(cx, pages, false);
        }
        (self.probe, self.probe_is_ready) = (Some((cx.new_job(), pages)), true);
        self.run_probe(cx);
    }

    fn run_probe(&mut self, cx: &mut Context) {
        if std::mem::take(&mut self.probe_is_ready)
            && let Some((job, pages)) = &self.probe
            && cx.store.examine(*job, pages) != Err(Interrupt::Wait)
            && let Some((_, mut pages)) = self.probe.take()
        {
            pages.retain(|&page| cx.store.damage(page).is_some() && self.is_due(cx, page));
            self.ask(cx, pages, false);
        }
    }

    /// Sends each page to a source that has not failed it yet, or lets it rest.
    fn ask(&mut self, cx: &mut Context, pages: impl IntoIterator<Item = PageId>, urgent: bool) {
        let mut sources = cx.peers();
        sources.retain(|source| cx.up.contains(source));
        self.turn += 1;
        let first = self.turn.checked_rem(sources.len()).unwrap_or(0);
        sources.rotate_left(first);

        let mut batches = BTreeMap::<NodeId, Vec<PageId>>::new();
        for page in pages {
            let tried = self
                .attempts
                .get(&page)
                .map_or(&[][..], |attempts| &attempts.tried);
            if let Some(&source) = sources.iter().find(|source| !tried.contains(source)) {
                batches.entry(source).or_default().push(page);
                continue;
            }
            let attempts = self.attempts.entry(page).or_default();
            attempts.tried.clear();
            attempts.rests_until = cx.now + REST;
            attempts.rounds = attempts.rounds.wrapping_add(1);
            if attempts.rounds.is_multiple_of(ROUNDS_BETWEEN_READS) {
                cx.store.read_again(page);
            }
        }
        for (source, pages) in batches {
            let newest = pages
                .iter()
                .map(|&page| cx.store.version(page).position)
                .max();
            let (id, through) = (cx.next_id(), newest.unwrap_or_default() + 1);
            self.asked.extend(&pages);
            cx.send(
                source,
                Message::FetchPages {
                    id,
                    pages: pages.clone(),
                    through,
                },
            );
            let sent = cx.now;
            self.requests.insert(
                id,
                Request {
                    source,
                    pages,
                    urgent,
                    sent,
                },
            );
        }
    }
}
