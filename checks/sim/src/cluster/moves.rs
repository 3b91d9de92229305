//! Copies that move among five nodes: who orders it, the node's part in it, and what must hold.
//!
//! - A move finishes only once the new copy's disk has been seen to return every page
//!   that has a source.
//! - No node deletes a copy that the database counts on, or that is the last source of a page.
//! - Once the faults end, every move finishes, and only three nodes keep files. The copies are then
//!   moved back to [`NODES`], for the checks that end every run.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use candor_disk::MemoryDisk;
use candor_replica::{Assignment, Input, Move, NodeId, Placement};
use candor_store::{PageId, Position};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::Path;
use super::faults::Relief;
use super::process::Local;
use super::swarm::millis;
use super::world::{Cluster, Event, MACHINES, NODES};
use crate::store::format::whole_page;

const ORDER_EVERY: Duration = Duration::from_millis(500);
const MOVE_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct Moves {
    /// The one with the highest number that the coordinator has ever had.
    latest: Placement,
    /// The last placement of each move that has finished.
    closed: Vec<Placement>,
    /// For each joining node, the pages that the database had when it began with an empty disk.
    owed: BTreeMap<NodeId, Vec<(PageId, Position)>>,
    /// The page that each of these nodes alone had, when its copy was dismissed.
    last_sources: BTreeMap<NodeId, PageId>,
    /// The pages for which an active has found no source, since the last move finished.
    lost: BTreeSet<PageId>,
}

#[derive(Clone, Copy)]
pub(super) enum Step {
    Order,
    /// A fault, aimed at the moments in which a move closes.
    Strike,
    /// As a move begins to close, so that they have not saved that.
    LosePassives,
}

impl Moves {
    pub fn new() -> Self {
        Self {
            latest: first_placement(),
            closed: Vec::new(),
            owed: BTreeMap::new(),
            last_sources: BTreeMap::new(),
            lost: BTreeSet::new(),
        }
    }
}

pub(super) fn first_placement() -> Placement {
    Assignment::new(NODES.to_vec()).placement()
}

impl Cluster {
    pub fn machines(&self) -> &'static [NodeId] {
        match self.swarm.moves_copies {
            true => &MACHINES,
            false => &NODES,
        }
    }

    /// In turn, starting after `node`.
    pub(super) fn other_machines(&self, node: NodeId) -> impl Iterator<Item = NodeId> + use<> {
        let count = self.machines().len() as u32;
        (1..count).map(move |step| NodeId((node.0 + step) % count))
    }

    /// The nodes of the database's three copies, in rising order.
    pub fn copies(&self) -> [NodeId; 3] {
        let mut copies: [_; 3] = self.moves.latest.copies[..]
            .try_into()
            .expect("there are three");
        copies.sort();
        copies
    }

    /// In turn, starting after `node`. All three, if it has no copy.
    pub(super) fn other_copies(&self, node: NodeId) -> Vec<NodeId> {
        let copies = self.copies();
        (self.other_machines(node).filter(|it| copies.contains(it))).collect()
    }

    pub fn has_files(&self, node: NodeId) -> bool {
        self.disk(node).inner().used_bytes() > 0
    }

    /// Sends the active one order, which may be lost. `None` cancels.
    pub fn order_move(&mut self, wanted: Option<Move>) {
        let (record, delay) = (self.assignment().clone(), millis(&mut self.random, 1, 8));
        self.story(format_args!("ordered: {wanted:?}"));
        let order = Local::Input(Input::Move(record.order_move(wanted)));
        self.tell(record.active, delay, order);
    }

    /// Repeats the order until the record has it.
    pub fn begin_move(&mut self, leaving: NodeId, joining: NodeId) {
        self.insist(Some(Move { leaving, joining }), |it| {
            it.copies.contains(&joining)
        });
    }

    pub fn cancel_move(&mut self) {
        self.insist(None, |_| false);
    }

    fn insist(&mut self, wanted: Option<Move>, is_over: impl Fn(&Assignment) -> bool) {
        let deadline = self.now + MOVE_TIMEOUT;
        let is_done = |it: &Self| it.assignment().moving == wanted || is_over(it.assignment());
        while !is_done(self) {
            assert!(
                self.now < deadline,
                "hang: an order is not taken {}",
                self.describe()
            );
            self.order_move(wanted);
            self.run_until(ORDER_EVERY, is_done);
        }
    }

    pub fn await_move(&mut self) {
        let is_over = |it: &Self| it.assignment().moving.or(it.assignment().closing).is_none();
        assert!(
            self.run_until(MOVE_TIMEOUT, is_over),
            "hang: a move does not end {}",
            self.describe()
        );
    }

    pub(super) fn move_copies_home(&mut self) {
        self.expect("not healthy", Self::is_healthy);
        loop {
            self.await_move();
            let copies = &self.assignment().copies;
            let leaving = copies.iter().find(|node| !NODES.contains(node));
            match leaving.zip(NODES.iter().find(|node| !copies.contains(node))) {
                Some((&leaving, &joining)) => self.begin_move(leaving, joining),
                None => break,
            }
        }
        let is_spare = |node: &&NodeId| !NODES.contains(node);
        self.expect("an old copy stays", |it| {
            let has_lost = |node| it.status(node).is_some_and(|it| it.pages_unrepairable > 0);
            let mut spares = MACHINES.iter().filter(is_spare);
            spares.all(|&node| !it.has_files(node)) || NODES.into_iter().all(has_lost)
        });
    }

    pub(super) fn take_move_step(&mut self, step: Step) {
        if self.swarm.harms.is_empty() {
            return;
        }
        match step {
            Step::Strike => return self.strike(),
            Step::LosePassives => return drop(self.lose_passives(6_000, 8_000)),
            Step::Order => {}
        }
        let delay = millis(&mut self.random, 200, 6_000);
        self.after(delay, Event::Move(Step::Order));
        let record = self.assignment().clone();
        if record.moving.is_some() {
            if self.random.random_bool(0.1) {
                self.order_move(None);
            }
            return;
        }
        let (mut free, mut copies) = (MACHINES.to_vec(), record.copies.clone());
        free.retain(|node| !copies.contains(node));
        if self.random.random_bool(0.2) {
            copies = self.lose_passives(10_000, 24_000);
        }
        let mut any = |nodes: &[NodeId]| *nodes.choose(&mut self.random).expect("there are some");
        let (leaving, joining) = (any(&copies), any(&free));
        self.order_move(Some(Move { leaving, joining }));
    }

    /// Both, for long enough that the active rebuilds without them.
    fn lose_passives(&mut self, shortest_ms: u32, longest_ms: u32) -> Vec<NodeId> {
        let mut passives = self.assignment().copies.clone();
        passives.retain(|&node| node != self.assignment().active);
        for &node in &passives {
            self.kill(node);
            let away = millis(&mut self.random, shortest_ms, longest_ms);
            self.after(away, Event::Relief(Relief::Start(node)));
        }
        passives
    }

    fn strike(&mut self) {
        match self.random.random_range(0..6) {
            0 => self.order_move(None),
            1 => self.lie_about_assignment(),
            _ => self.harm_now(),
        }
    }

    /// Called with each record that a swap stores, before it does.
    pub(super) fn check_move(&mut self, new: &Assignment) {
        let old = self.assignment().clone();
        if let Some(begun) = new.moving.filter(|_| old.moving.is_none())
            && new.move_begun_in == new.version
            && !self.has_files(begun.joining)
            && let Some(active) = self.nodes[new.active].replica()
        {
            let pages = active.store().written(0..u32::MAX).collect();
            self.moves.owed.insert(begun.joining, pages);
        }
        if new.epoch.starts_timeline(old.epoch) {
            // A forced activation may give those versions up.
            self.moves.owed.clear();
            if let Some(&node) = new.copies.iter().find(|it| !old.copies.contains(it)) {
                self.sources.note_forced_in(node, new.epoch);
            }
        }
        // A restore may have undone a reopening for good, and then the move can finish below it.
        if new.placement_number < self.moves.latest.number
            && old.closing.is_some()
            && new.copies != old.copies
            && old.copies == self.moves.latest.copies
        {
            self.moves.latest = old.placement();
        }
        if new.placement_number <= self.moves.latest.number {
            return;
        }
        let last = std::mem::replace(&mut self.moves.latest, new.placement());
        if let Some(&joining) = new.copies.iter().find(|it| !last.copies.contains(it)) {
            let leaving = last.copies.iter().find(|it| !new.copies.contains(it));
            let leaving = *leaving.expect("one has left");
            for (page, version) in self.moves.owed.remove(&joining).unwrap_or_default() {
                if !self.sources.has_seen_right(joining, page, version) {
                    assert!(
                        self.moves.lost.contains(&page),
                        "unverified copy: node {joining} replaces another, and never read page {page} right"
                    );
                    (self.sources).note_came_without(joining, page, version, leaving);
                }
            }
            // A page that has been repaired since is no excuse in the next move.
            let copies = (MACHINES.iter()).filter_map(|&node| self.nodes[node].replica());
            let still_lost = BTreeSet::from_iter(copies.flat_map(|it| it.unrepairable().0));
            self.moves.lost.retain(|page| still_lost.contains(page));
            let is_alone = self.rememberers(&last) < 2;
            self.totals
                .add(Path::RebuiltFromActiveAlone, is_alone.into());
            if !self.swarm.harms.is_empty() && self.random.random_bool(0.2) {
                self.leave_last_source(leaving);
            }
            self.moves.closed.push(last);
        } else if last.closing.is_some() {
            self.totals.hit(Path::MoveReopened);
        } else if new.closing.is_some()
            && !self.swarm.harms.is_empty()
            && self.random.random_bool(0.1)
        {
            self.after(Duration::ZERO, Event::Move(Step::LosePassives));
        }
        if !self.swarm.harms.is_empty() && self.random.random() {
            if self.random.random_bool(0.3) {
                self.back_up_coordinator();
            }
            let delay = millis(&mut self.random, 1, 400);
            self.after(delay, Event::Move(Step::Strike));
        }
    }

    /// The oldest page rots on the three copies, unseen, as the old one is dismissed.
    fn leave_last_source(&mut self, old: NodeId) {
        let store = self.nodes[old].replica().map(|it| it.store());
        let oldest = store.and_then(|it| it.written(0..u32::MAX).min_by_key(|&(_, at)| at));
        if let Some((page, _)) = oldest
            && self.liars.is_empty()
            && self.may_lose_data(old)
            && self.is_right_on(old, old, page)
        {
            self.totals.hit(Path::LastSourceDismissed);
            self.moves.last_sources.insert(old, page);
            self.rot_everywhere(page);
        }
    }

    /// Whether the node's disk has the version that `judge` expects.
    fn is_right_on(&self, node: NodeId, judge: NodeId, page: PageId) -> bool {
        let version = (self.nodes[judge].replica()).map(|it| (page, it.store().version(page)));
        version.is_some() && whole_page(&self.page_on_disk(node, page)) == version
    }

    fn rememberers(&self, closing: &Placement) -> usize {
        let remembers =
            |node: &&NodeId| self.nodes[**node].device.placement.number >= closing.number;
        closing.copies.iter().filter(remembers).count()
    }

    /// Whether a coordinator that goes back to that placement is survived: two of the old copies
    /// must remember each move since. `forgetful` is a node that is about to lose its disk.
    pub(super) fn are_moves_remembered(&self, number: u64, forgetful: Option<NodeId>) -> bool {
        let mut since = self.moves.closed.iter().filter(|it| it.number >= number);
        since.all(|it| {
            let forgets = forgetful.is_some_and(|node| it.copies.contains(&node));
            self.rememberers(it) >= 2 + usize::from(forgets)
        })
    }

    pub(super) fn note_lost_pages(&mut self, node: NodeId) {
        if let Some(active) = self.nodes[node]
            .replica()
            .filter(|it| it.leader() == Some(node))
        {
            self.moves.lost.extend(active.unrepairable().0);
        }
    }

    /// The node has deleted its copy, if that `is_kept` by the database, or has set it aside.
    pub(super) fn remove_copy(&mut self, node: NodeId, record: &Assignment, is_kept: bool) {
        self.story(format_args!("{node} removes its copy"));
        let was_let_go = record.placement_number >= self.moves.latest.number;
        assert!(
            was_let_go || !self.copies().contains(&node),
            "lost copy: node {node} removes its files on an old record"
        );
        assert!(
            is_kept || self.swarm.has_operator || self.count(Path::CoordinatorRestored) > 0,
            "false alarm: node {node} sets aside a copy that has only moved"
        );
        if let Some(page) = self.moves.last_sources.remove(&node) {
            let lacks = |&it: &NodeId| self.harmed_pages(it).contains(&page);
            assert!(
                !(is_kept
                    && self.copies().iter().all(lacks)
                    && self.is_right_on(node, record.active, page)),
                "last source deleted: node {node} alone has page {page}"
            );
        }
        if !is_kept {
            self.operator.old_copies_set_aside.push(node);
        }
        self.totals.hit(Path::CopyRemoved);
        self.swap_disk(node, MemoryDisk::new());
        self.sources.forget(node);
        self.nodes[node].lacked_pages = false;
    }
}
