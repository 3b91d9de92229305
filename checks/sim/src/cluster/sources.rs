//! Holds the copies to I9, from what their disks were asked to do.
//!
//! A copy may give up a record only if, for each page that it changes, the copy has read that page
//! right or saved its image, and each other copy has had the record or the page. The second part
//! is waived for the log that a copy lets go while it is out of room (`room.rs`).
//!
//! Torn bytes that the log after a checkpoint makes right are as good as that checkpoint's image.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use candor_disk::{BLOCK_BYTES, FileKind, Outcome, Request, SegmentName};
use candor_replica::NodeId;
use candor_store::{Epoch, LogPoint, Lsn, PAGE_BYTES, PageId, Position, Store, claimed_version};
use rustc_hash::{FxHashMap, FxHashSet};

use super::world::PerNode;
use crate::store::format::whole_page;

#[derive(Clone)]
struct Entry {
    lsn: Lsn,
    pages: Vec<PageId>,
    /// Who the copies were when this one decided that it need not keep the record.
    let_go_among: Option<[NodeId; 3]>,
    was_let_go_for_room: bool,
}

/// The log on one disk.
#[derive(Clone, Default)]
pub(super) struct Log {
    /// The records in the ring, and the point after the last.
    ring: VecDeque<Entry>,
    end: Option<LogPoint>,
    /// The records that only segments have.
    beyond_ring: Vec<Entry>,
    segments: BTreeSet<SegmentName>,
    /// The ring may reuse what lies before this.
    released: Position,
    /// The copy no longer counts on the log before this, and may zero it.
    start: Position,
    checkpoint: Position,
    ring_bytes: u64,
    /// Segments whose removal the copy has just asked for.
    doomed: Vec<SegmentName>,
    /// The same, until the disk has removed them.
    leaving: BTreeSet<SegmentName>,
    /// Segments that a fault has left shorter than the writes which the disk had confirmed.
    cut_short: BTreeSet<SegmentName>,
}

#[derive(Default)]
struct Holdings {
    log: Log,
    /// That of its twin, or of the folder that is not mounted.
    spare_log: Log,
    ever_logged: FxHashSet<Lsn>,
    /// The newest version of each page that a read has found whole.
    seen_right: FxHashMap<PageId, Position>,
    /// The same, since the node last deleted its copy.
    seen_by_this_copy: FxHashMap<PageId, Position>,
    /// The same, in a segment of images.
    saved: FxHashMap<PageId, Position>,
    /// The pages that it has found torn, and the version that it first wrote of each after that.
    /// A start makes that from the torn bytes and its log, and so never reads the page whole.
    torn: FxHashMap<PageId, Position>,
    /// Those of them that it has not written yet.
    still_torn: FxHashSet<PageId>,
    /// Those of them that it has neither written nor taken for damaged since it read them.
    being_redone: FxHashSet<PageId>,
    /// For those that it then wrote, the checkpoint before which that needed no log.
    redone_from: FxHashMap<PageId, Position>,
    /// The pages of the records that it has let go for room.
    had_no_room_for: FxHashSet<PageId>,
    /// Forcing made it a copy in this epoch. Earlier log was given up without regard to it.
    forced_in: Epoch,
    /// Versions that no copy could give it in its move, with the copy that it replaced. Their log
    /// may have been let go while that one still counted.
    came_without: FxHashMap<PageId, (Position, NodeId)>,
}

#[derive(Default)]
pub(super) struct Sources(PerNode<Holdings>);

impl Holdings {
    fn has_segment_of(&self, record: Lsn) -> bool {
        self.log.segments.iter().any(|name| holds(name, record))
    }

    /// A record goes from the disk long after the decision, which is what has to be right.
    fn note_decisions(&mut self, store: &Store, copies: [NodeId; 3], is_out_of_room: bool) {
        let log = &mut self.log;
        let doomed = std::mem::take(&mut log.doomed);
        let released = match store.is_seeding() {
            true => Position(u64::MAX),
            false => store.read_back_from(),
        };
        let newly = std::mem::replace(&mut log.released, released)..released;
        if newly.is_empty() && doomed.is_empty() {
            return;
        }
        for entry in log.ring.iter_mut().chain(&mut log.beyond_ring) {
            let holds_it = |name: &SegmentName| holds(name, entry.lsn);
            let is_let_go = (log.segments.iter().any(holds_it) && doomed.iter().any(holds_it))
                || (newly.contains(&entry.lsn.position)
                    && !log.segments.difference(&log.leaving).any(holds_it));
            if is_let_go {
                entry.let_go_among.get_or_insert(copies);
            }
            if is_let_go && is_out_of_room {
                entry.was_let_go_for_room = true;
                self.had_no_room_for.extend(&entry.pages);
            }
        }
    }
}

fn holds(segment: &SegmentName, record: Lsn) -> bool {
    (segment.start..segment.end).contains(&record.position.0)
}

impl Sources {
    pub fn note_request(&mut self, node: NodeId, request: &Request) {
        if let (Request::Remove { .. }, FileKind::Segment(name)) = (request, request.file().kind) {
            self.0[node].log.doomed.push(name);
            self.0[node].log.leaving.insert(name);
        }
    }

    pub fn note_forced_in(&mut self, node: NodeId, epoch: Epoch) {
        self.0[node].forced_in = epoch;
    }

    pub fn note_came_without(&mut self, node: NodeId, page: PageId, at: Position, old: NodeId) {
        self.0[node].came_without.insert(page, (at, old));
    }

    /// A clone must keep the log that it was copied with, like the original.
    pub fn note_new_spare(&mut self, node: NodeId, is_clone: bool) {
        let ours = &mut self.0[node];
        ours.spare_log = match is_clone {
            true => ours.log.clone(),
            false => Log::default(),
        };
    }

    pub fn note_exchange(&mut self, node: NodeId) {
        let ours = &mut self.0[node];
        std::mem::swap(&mut ours.log, &mut ours.spare_log);
    }

    /// For a backup of the node's disk.
    pub fn log_of(&self, node: NodeId) -> Log {
        self.0[node].log.clone()
    }

    /// The node's disk has other contents now, with that log.
    pub fn note_other_disk(&mut self, node: NodeId, log: Log) {
        self.0[node].log = log;
    }

    pub fn note_cut_short(&mut self, node: NodeId, segment: SegmentName) {
        self.0[node].log.cut_short.insert(segment);
    }

    pub fn has_segment_cut_short(&self, node: NodeId) -> bool {
        !self.0[node].log.cut_short.is_empty()
    }

    /// A disk that dropped a segment's writes may lack it. Its name can then be used again.
    pub fn note_segments_at_opening(&mut self, node: NodeId, found: &[SegmentName]) {
        let log = &mut self.0[node].log;
        let lost = Vec::from_iter(log.segments.extract_if(.., |name| !found.contains(name)));
        if let Some(name) = lost.iter().find(|name| !log.cut_short.contains(name)) {
            panic!("last source given up: node {node} lacks {name:?}, which its disk had taken");
        }
        let is_left = |entry: &Entry| {
            let holds_it = |name| holds(name, entry.lsn);
            !lost.iter().any(holds_it) || log.segments.iter().any(holds_it)
        };
        log.ring.retain(is_left);
        log.beyond_ring.retain(is_left);
        log.leaving.clear();
    }

    /// The node has deleted its copy.
    pub fn forget(&mut self, node: NodeId) {
        let ours = &mut self.0[node];
        (ours.seen_by_this_copy, ours.came_without) = Default::default();
    }

    pub fn has_seen_right(&self, node: NodeId, page: PageId, version: Position) -> bool {
        self.0[node].seen_by_this_copy.get(&page) >= Some(&version)
    }

    pub fn had_no_room_for(&self, node: NodeId, page: PageId) -> bool {
        self.0[node].had_no_room_for.contains(&page)
    }

    /// Called whenever the store may have changed.
    pub fn inspect(
        &mut self,
        node: NodeId,
        store: &Store,
        copies: [NodeId; 3],
        is_out_of_room: bool,
    ) {
        let (ours, end) = (&mut self.0[node], store.end());
        ours.note_decisions(store, copies, is_out_of_room);
        (ours.log.start, ours.log.ring_bytes) = (store.log_start(), store.config().log_bytes);
        ours.log.checkpoint = store.checkpoint().position;
        (ours.being_redone).retain(|page| !store.unconfirmed().contains(page.0));
        if store.is_seeding() {
            // A scenario shows what a seed must keep.
            ours.log.ring.clear();
        }
        let Some(last) = ours
            .log
            .end
            .replace(end)
            .or(Some(LogPoint::GENESIS))
            .filter(|&it| it != end)
        else {
            return;
        };
        let next = (store.recent_records(last.position)).and_then(|mut records| records.next());
        let from = match next.is_some_and(|record| record.follows(&last)) {
            true => last.position,
            false => store.applied().position,
        };
        while (ours
            .log
            .ring
            .pop_back_if(|entry| entry.lsn.position >= from))
        .is_some()
        {}
        for record in store.recent_records(from).into_iter().flatten() {
            let (lsn, pages) = (record.lsn(), record.pages().collect());
            ours.ever_logged.insert(lsn);
            ours.log.ring.push_back(Entry {
                lsn,
                pages,
                let_go_among: None,
                was_let_go_for_room: false,
            });
        }

        let config = store.config();
        let is_overwritten =
            |entry: &mut Entry| entry.lsn.position + config.log_bytes < end.position;
        while let Some(entry) = self.0[node].log.ring.pop_front_if(is_overwritten) {
            match self.0[node].has_segment_of(entry.lsn) {
                true => self.0[node].log.beyond_ring.push(entry),
                false if config.reads_back => self.check_may_go(node, &entry, copies),
                false => {}
            }
        }
    }

    /// Called with each request that the disk has carried out.
    pub fn note_io(
        &mut self,
        node: NodeId,
        request: &Request,
        outcome: &Outcome,
        copies: [NodeId; 3],
    ) {
        let ours = &mut self.0[node];
        let raise = |versions: &mut FxHashMap<_, Position>, (page, version): (PageId, Lsn)| {
            let newest = versions.entry(page).or_default();
            *newest = version.position.max(*newest);
        };
        match (request, request.file().kind, outcome) {
            (Request::Read { offset, .. }, FileKind::Pages, Outcome::Read { pieces, .. }) => {
                for (at, image) in (*offset..).step_by(PAGE_BYTES).zip(pieces) {
                    let found = whole_page(image).filter(|(page, _)| page.offset() == at);
                    if let Some(found) = found {
                        ours.being_redone.remove(&found.0);
                        raise(&mut ours.seen_right, found);
                        raise(&mut ours.seen_by_this_copy, found);
                    } else if whole_page(image).is_none()
                        && claimed_version(image) > Some(Lsn::NEVER)
                    {
                        let page = PageId((at / PAGE_BYTES as u64) as u32);
                        ours.still_torn.insert(page);
                        ours.being_redone.insert(page);
                    }
                }
            }
            (Request::Write { offset, data, .. }, FileKind::Pages, _) => {
                let images = data.iter().flat_map(|it| it.chunks_exact(PAGE_BYTES));
                for (number, image) in ((offset / PAGE_BYTES as u64) as u32..).zip(images) {
                    if let Some(written) = claimed_version(image)
                        && ours.ever_logged.contains(&written)
                        && ours.still_torn.remove(&PageId(number))
                    {
                        raise(&mut ours.torn, (PageId(number), written));
                        if ours.being_redone.remove(&PageId(number))
                            && written.position >= ours.log.checkpoint
                        {
                            ours.redone_from.insert(PageId(number), ours.log.checkpoint);
                        }
                    }
                }
            }
            (Request::Write { data, .. }, FileKind::Segment(name), _) if name.start == name.end => {
                let images = data.iter().flat_map(|it| it.chunks_exact(PAGE_BYTES));
                (images.filter_map(whole_page)).for_each(|it| raise(&mut ours.saved, it));
            }
            (Request::Write { offset, data, .. }, FileKind::Log, _) => {
                let bytes = data.iter().flat_map(|it| it.iter());
                let zeros = bytes.take_while(|&&byte| byte == 0).count() as u64;
                if zeros >= BLOCK_BYTES as u64 {
                    self.note_zeros(node, *offset..offset + zeros, copies);
                }
            }
            (Request::Sync { .. }, FileKind::Segment(name), _) => {
                _ = ours.log.segments.insert(name)
            }
            (Request::Remove { .. }, FileKind::Segment(name), _) => {
                ours.log.segments.remove(&name);
                ours.log.leaving.remove(&name);
                ours.log.cut_short.remove(&name);
                for entry in std::mem::take(&mut ours.log.beyond_ring) {
                    match self.0[node].has_segment_of(entry.lsn) {
                        true => self.0[node].log.beyond_ring.push(entry),
                        false => self.check_may_go(node, &entry, copies),
                    }
                }
            }
            _ => {}
        }
    }

    /// Zeroing old log gives it up, just as the ring's next lap does.
    fn note_zeros(&mut self, node: NodeId, zeros: Range<u64>, copies: [NodeId; 3]) {
        let log = &mut self.0[node].log;
        let is_zeroed = |at: Position| at < log.start && zeros.contains(&(at.0 % log.ring_bytes));
        let Some(last) = log.ring.iter().rposition(|it| is_zeroed(it.lsn.position)) else {
            return;
        };
        for entry in Vec::from_iter(log.ring.drain(..=last)) {
            match self.0[node].has_segment_of(entry.lsn) {
                true => self.0[node].log.beyond_ring.push(entry),
                false => self.check_may_go(node, &entry, copies),
            }
        }
    }

    fn check_may_go(&self, node: NodeId, entry: &Entry, copies: [NodeId; 3]) {
        let (ours, record) = (&self.0[node], entry.lsn);
        for page in &entry.pages {
            let covers = |versions: &FxHashMap<_, _>| versions.get(page) >= Some(&record.position);
            let is_in_torn_bytes = ours.redone_from.get(page) > Some(&record.position);
            assert!(
                covers(&ours.seen_right) || covers(&ours.saved) || is_in_torn_bytes,
                "last source given up: node {node} dropped record {record}, and never saw page {page} right"
            );
            let has_had = |it: &Holdings| {
                it.ever_logged.contains(&record) || covers(&it.seen_right) || covers(&it.torn)
            };
            for other in copies.into_iter().filter(|&it| it != node) {
                let theirs = &self.0[other];
                let came_later = entry.let_go_among.is_some_and(|it| !it.contains(&other));
                let replaced = (theirs.came_without.get(page))
                    .filter(|it| came_later && record.position <= it.0);
                assert!(
                    has_had(theirs)
                        || replaced.is_some_and(|&(_, old)| has_had(&self.0[old]))
                        || record.epoch < theirs.forced_in
                        || entry.was_let_go_for_room,
                    "precaution given up: node {node} dropped record {record}, and node {other} never had page {page}"
                );
            }
        }
    }
}
