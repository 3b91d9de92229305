//! Hedged reads: when this disk is late with a page that a client waits for, a peer is asked too.
//!
//! The peer's image passes the same check as a patch (I8). Lateness is no evidence of a lie, so
//! nothing is recorded or written. The local read goes on, and is checked as usual when it ends.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use candor_disk::{FileKind, Request};
use candor_store::{IoId, PAGE_BYTES, PageId};

use super::{BATCH_PAGES, fetch_pages};
use crate::context::Context;

/// A read is late after this many times the disk's median, so a disk that is always slow has no late ones.
const LATE_AFTER_MEDIANS: u32 = 3;
/// A peer's answer takes some milliseconds itself.
const MIN_LATE_AFTER: Duration = Duration::from_millis(10);
/// The budget: one hedge is earned by this many reads, and few are saved up.
const READS_A_HEDGE: u32 = 10;
const MAX_SAVED_HEDGES: u32 = 32;

/// How long one disk's reads take, and how many more may be hedged.
#[derive(Default)]
pub(super) struct HedgeBudget {
    median: Duration,
    spent_reads: u32,
}

impl HedgeBudget {
    fn late_after(&self) -> Duration {
        MIN_LATE_AFTER.max(LATE_AFTER_MEDIANS * self.median)
    }

    /// Equal steps up and down come to rest at the median, however long the slow reads take.
    fn read_ended(&mut self, took: Duration) {
        let step = (self.median / 32).max(Duration::from_micros(100));
        self.median = match took > self.median {
            true => self.median + step,
            false => self.median.saturating_sub(step),
        };
        self.spent_reads = self.spent_reads.saturating_sub(1);
    }

    fn spend(&mut self) -> bool {
        let has_more = self.spent_reads < MAX_SAVED_HEDGES * READS_A_HEDGE;
        self.spent_reads += if has_more { READS_A_HEDGE } else { 0 };
        has_more
    }
}

/// A read of this copy's page file that is under way.
struct Read {
    pages: Range<u32>,
    began: Duration,
    /// When to ask the next peer. `None` once each has been asked.
    late_at: Option<Duration>,
    peers_asked: usize,
}

#[derive(Default)]
pub(crate) struct Hedges {
    reads: BTreeMap<IoId, Read>,
    /// The requests to peers. Each is forgotten when its read ends.
    requests: BTreeMap<u64, (IoId, Vec<PageId>)>,
    alarm: Option<Duration>,
}

impl Hedges {
    pub fn io_began(&mut self, cx: &Context, id: IoId, request: &Request) {
        if let Request::Read { file, offset, .. } = *request
            && file.kind == FileKind::Pages
        {
            let first = (offset / PAGE_BYTES as u64) as u32;
            let read = Read {
                pages: first..first + (request.bytes() / PAGE_BYTES) as u32,
                began: cx.now,
                late_at: Some(cx.now + cx.pacer.hedging(|it| it.late_after())),
                peers_asked: 0,
            };
            self.reads.insert(id, read);
        }
    }

    pub fn io_ended(&mut self, cx: &Context, id: IoId) {
        if let Some(read) = self.reads.remove(&id) {
            cx.pacer.hedging(|it| it.read_ended(cx.since(read.began)));
            self.requests.retain(|_, (read, _)| *read != id);
        }
    }

    /// The earlier of the two.
    pub fn alarm_or(&self, other: Option<Duration>) -> Option<Duration> {
        self.alarm.into_iter().chain(other).min()
    }

    /// Only the active has clients. Returns whether it asked a peer for pages.
    pub fn advance(&mut self, cx: &mut Context, is_active: bool) -> bool {
        self.alarm = None;
        if !is_active || !cx.store.awaits_reads() {
            return false;
        }
        let (now, mut has_asked) = (cx.now, false);
        let late = (self.reads.iter()).filter(|(_, it)| it.late_at.is_some_and(|at| at <= now));
        for id in late.map(|(&id, _)| id).collect::<Vec<_>>() {
            has_asked |= self.hedge(cx, id);
        }
        let coming = self.reads.values().filter_map(|read| read.late_at);
        self.alarm = coming.filter(|&at| at > now).min();
        has_asked
    }

    fn hedge(&mut self, cx: &mut Context, read_id: IoId) -> bool {
        let read = self.reads.get_mut(&read_id).expect("the caller found it");
        let mut pages: Vec<_> = read.pages.clone().map(PageId).collect();
        pages.retain(|&page| cx.store.awaits_read_of(page));
        // A client may yet come to wait for a read that was made in the background.
        if pages.is_empty() {
            return false;
        }
        let mut peers = cx.peers();
        peers.retain(|&peer| cx.up.contains(&peer) && !cx.suspects(peer));
        if read.peers_asked >= peers.len()
            || !cx.pacer.settings().exact_patches
            || !cx.pacer.hedging(HedgeBudget::spend)
        {
            read.late_at = None;
            return false;
        }
        let peer = peers[(read_id.0 as usize + read.peers_asked) % peers.len()];
        read.peers_asked += 1;
        read.late_at = Some(cx.now + 2 * cx.pacer.hedging(|it| it.late_after()));
        cx.cases.counts.hedged_reads += 1;
        for pages in pages.chunks(BATCH_PAGES) {
            let id = cx.next_id();
            cx.send(peer, fetch_pages(cx, id, pages));
            self.requests.insert(id, (read_id, pages.to_vec()));
        }
        true
    }

    /// Returns the images, unless they answer one of these requests.
    pub fn answered(
        &mut self,
        cx: &mut Context,
        id: u64,
        images: Vec<Option<Bytes>>,
    ) -> Option<Vec<Option<Bytes>>> {
        let Some((_, pages)) = self.requests.remove(&id) else {
            return Some(images);
        };
        for (page, image) in pages.into_iter().zip(images) {
            let is_taken = image.is_some_and(|image| cx.store.supply(page, &image));
            cx.cases.counts.hedged_pages += u64::from(is_taken);
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn lateness_follows_the_usual_read_and_not_the_slowest() {
        let late_after = |usual: Duration| {
            let mut budget = HedgeBudget::default();
            (0..1000).for_each(|n| budget.read_ended(if n % 5 == 0 { 900 * MS } else { usual }));
            budget.late_after()
        };
        assert_eq!(late_after(MS), MIN_LATE_AFTER);
        assert!((55 * MS..65 * MS).contains(&late_after(20 * MS)));
    }

    #[test]
    fn a_tenth_of_the_reads_are_hedged_at_most() {
        let mut budget = HedgeBudget::default();
        (0..1000).for_each(|_| budget.read_ended(MS));
        let hedge = |_: &u32| {
            budget.read_ended(MS);
            budget.spend()
        };
        assert_eq!(
            (0..1000).filter(hedge).count() as u32,
            100 + MAX_SAVED_HEDGES
        );
    }
}
