//! Faults cluster, in time and in space. One find starts a sweep of the page's neighbours, and of
//! what was written at about the same time, in every database on the disk.
//!
//! Time is cut into stretches of log. A find adds its stretch and those on both sides, so the sweep
//! spreads for as long as it finds anything, and covers a fault of any length. It reads a stretch
//! twice only after a find that it had missed there.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use candor_store::{PageFault, PageId, Position, ReadId};

use super::READ_PAGES;
use crate::context::Context;
use crate::repair::log_patrol::LogPatrol;
use crate::repair::pacer::{Grant, Supplier, Urgency};
use crate::repair::page_ios;

const STRETCH_BYTES: u64 = 16 << 20;
/// A disk that lies all the time must not be swept all the time.
const SWEEP_AGAIN_AFTER: Duration = Duration::from_secs(10);
const NEIGHBOURS: u32 = 16;
const MAX_NEIGHBOURS: usize = 1024;
/// After so many finds a pass is quicker than going from neighbour to neighbour.
const MAX_FINDS_BY_NEIGHBOURS: usize = 256;
/// How much of the flush map is searched in one go.
const SEARCH_PAGES: u32 = 1 << 18;
/// Found pages must not pile up faster than they are repaired: each takes memory.
const MAX_PENDING_PAGES: u64 = 1 << 16;

#[derive(Default)]
pub(super) struct Sweep {
    wanted: BTreeSet<u64>,
    /// Wanted again too soon. The last pass may have come before this damage, or a lost repair.
    put_off: BTreeSet<u64>,
    /// When each stretch was last taken up.
    taken: BTreeMap<u64, Duration>,
    /// The stretches of the present pass over the map, and its place.
    pass: Option<(BTreeSet<u64>, u32)>,
    /// The pass has read the pages before this one.
    read_until: u32,
    /// The stretches that have been taken up since the sweep was last idle, and the finds since then.
    covered: BTreeSet<u64>,
    finds: usize,
    neighbours: BTreeSet<PageId>,
    /// Pages of the pass that wait for the pacer.
    next: Vec<PageId>,
    reading: Option<(ReadId, Grant)>,
    surprises_heeded: u64,
    files_checked_at: Option<Duration>,
}

impl Sweep {
    pub fn is_idle(&self) -> bool {
        self.wanted.is_empty()
            && self.pass.is_none()
            && self.next.is_empty()
            && self.neighbours.is_empty()
    }

    pub fn around(&mut self, cx: &Context, fault: &PageFault) {
        let stretch = fault.expected.position.0 / STRETCH_BYTES;
        let was_missed = match &self.pass {
            Some((pass, _)) if pass.contains(&stretch) => fault.page.0 < self.read_until,
            _ => self.covered.contains(&stretch),
        };
        let is_surprise = was_missed || self.finds == 0;
        if is_surprise {
            cx.pacer.note_surprise();
        }
        self.finds += 1;
        // What the present pass finds, it will find the neighbours of too.
        if self.finds > MAX_FINDS_BY_NEIGHBOURS && !self.wanted.is_empty() {
            self.neighbours.clear();
        } else if self.pass.is_none() && self.neighbours.len() < MAX_NEIGHBOURS {
            let near = fault.page.0.saturating_sub(NEIGHBOURS)..=fault.page.0 + NEIGHBOURS;
            let near = near.filter(|&page| page != fault.page.0 && page < cx.store.page_count());
            self.neighbours.extend(near.map(PageId));
        }
        self.want_around(cx, fault.expected.position, is_surprise);
    }

    /// Takes up what was put off, and what the disk's other databases have found.
    pub fn patrol(&mut self, cx: &Context) {
        if self.is_idle() && self.reading.is_none() {
            (self.covered, self.finds) = Default::default();
        }
        for stretch in std::mem::take(&mut self.put_off) {
            self.want(cx, stretch);
        }
        let surprises = cx.pacer.surprises();
        if std::mem::replace(&mut self.surprises_heeded, surprises) != surprises {
            self.want_around(cx, cx.store.applied().position, true);
        }
    }

    fn want_around(&mut self, cx: &Context, position: Position, even_if_covered: bool) {
        let middle = position.0 / STRETCH_BYTES;
        // An index page may wait for a checkpoint, and be written up to a window after its change.
        let earlier = cx.store.config().window_bytes().div_ceil(STRETCH_BYTES);
        for stretch in middle.saturating_sub(earlier)..=middle + 1 {
            if even_if_covered || !self.covered.contains(&stretch) {
                self.want(cx, stretch);
            }
        }
    }

    fn want(&mut self, cx: &Context, stretch: u64) {
        let is_under_way = (self.pass.as_ref()).is_some_and(|(pass, _)| pass.contains(&stretch));
        let is_recent =
            (self.taken.get(&stretch)).is_some_and(|&at| cx.since(at) <= SWEEP_AGAIN_AFTER);
        match is_under_way || is_recent {
            true => self.put_off.insert(stretch),
            false => self.wanted.insert(stretch),
        };
    }

    pub fn inspected(&mut self, cx: &Context, id: ReadId) {
        if let Some((_, grant)) = self.reading.take_if(|(ours, _)| *ours == id) {
            grant.finish(cx.now, Duration::ZERO);
        }
    }

    pub fn advance(&mut self, cx: &mut Context, log: &mut LogPatrol) {
        if self.reading.is_some() || self.is_idle() {
            return;
        }
        if self.next.is_empty() {
            self.choose_next(cx, log);
        }
        // A seeded copy's pages are pending without being damaged, and take no memory.
        if self.next.is_empty() || cx.cases.len() as u64 > MAX_PENDING_PAGES {
            return;
        }
        let ios = page_ios(&self.next);
        if let Some(grant) = cx
            .pacer
            .grant(Supplier::Disk, Urgency::Background, &ios, cx.now)
        {
            let id = ReadId(cx.next_id());
            cx.store
                .inspect(id, self.next.drain(..grant.pages).collect());
            self.reading = Some((id, grant));
        }
    }

    fn choose_next(&mut self, cx: &mut Context, log: &mut LogPatrol) {
        while self.next.len() < READ_PAGES
            && let Some(page) = self.neighbours.pop_first()
        {
            self.next
                .extend((!is_known_to_repair(cx, page)).then_some(page));
        }
        if !self.next.is_empty() {
            return;
        }
        // Only now has the pass's last read ended.
        if let Some((stretches, _)) =
            (self.pass).take_if(|(_, from)| *from >= cx.store.page_count())
        {
            // Counted from the end of a long pass, so that its own finds don't start it again at once.
            self.taken
                .extend(stretches.iter().map(|&stretch| (stretch, cx.now)));
        }
        if self.pass.is_none() && !self.wanted.is_empty() {
            self.begin_pass(cx, log);
        }
        let Some((stretches, from)) = &mut self.pass else {
            return;
        };
        self.read_until = *from;
        let until = from.saturating_add(SEARCH_PAGES);
        let oldest = Position(stretches.first().map_or(0, |it| it * STRETCH_BYTES));
        let recent = cx.store.changed_since(*from..until, oldest);
        let found = recent.filter(|(page, position)| {
            stretches.contains(&(position.0 / STRETCH_BYTES)) && !is_known_to_repair(cx, *page)
        });
        self.next
            .extend(found.map(|(page, _)| page).take(READ_PAGES));
        *from = self
            .next
            .get(READ_PAGES - 1)
            .map_or(until, |last| last.0 + 1);
    }

    fn begin_pass(&mut self, cx: &mut Context, log: &mut LogPatrol) {
        self.taken
            .retain(|_, at| cx.since(*at) <= SWEEP_AGAIN_AFTER);
        self.covered.extend(&self.wanted);
        self.pass = Some((std::mem::take(&mut self.wanted), 0));
        // The second victim of a misdirected write may be in any file, and a cache fault takes all.
        if self
            .files_checked_at
            .is_none_or(|at| cx.since(at) > 3 * SWEEP_AGAIN_AFTER)
        {
            self.files_checked_at = Some(cx.now);
            cx.store.check_recent_metadata();
            log.sweep_from(Position(
                cx.store
                    .applied()
                    .position
                    .0
                    .saturating_sub(2 * STRETCH_BYTES),
            ));
        }
    }
}

/// It is bad, or has been repaired and will be read back.
fn is_known_to_repair(cx: &Context, page: PageId) -> bool {
    cx.store.pending().contains(page.0) || cx.store.unconfirmed().contains(page.0)
}
