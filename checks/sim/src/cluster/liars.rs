//! The faults that lose acknowledged data without a word, kept within the promise.
//!
//! One copy at a time may have lost log. It stays a suspect until it has caught up, and has written
//! out and read back everything. A restored coordinator takes the same turn, unless the restore is visible,
//! or both other copies have logged a version that it lacks: no two can then agree to forget. Beyond that, all disks
//! may have holes in different records, and in some runs all may lie about pages at once.
//! Any two may lose the same page writes, and so may all three if the log can rebuild them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use candor_disk::{Disk, Fault, FaultRates, FileKind, Filter, Rule};
use candor_replica::{ChoreReport, NodeId, WaitReason};
use candor_store::{PageId, Position};
use rand::RngExt;

use super::Path;
use super::faults::Relief;
use super::process::Verification;
use super::swarm::millis;
use super::world::{Cluster, Event};
use crate::chance::{rates, some_files, spread};

const REVIEW_EVERY: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, PartialEq)]
enum Suspect {
    Lying,
    /// The disk is honest again, but has not been verified since.
    Unverified,
    Verifying,
}

/// The coordinator went from one version of its record back to another.
#[derive(Clone, Copy)]
struct Restore {
    from: u64,
    to: u64,
    to_placement: u64,
    is_visible: bool,
}

#[derive(Default)]
pub(super) struct Liars {
    suspects: BTreeMap<NodeId, Suspect>,
    /// Until the copies have got over it.
    restore: Option<Restore>,
    /// The copy that has to keep the writes which the two suspects have lost.
    keeper: Option<NodeId>,
    /// Keepers that fell so far behind that they may never have been given those writes.
    seeded_keepers: BTreeSet<NodeId>,
    /// The pages that were made to rot on every disk.
    pub rotted: BTreeSet<PageId>,
}

impl Liars {
    pub fn is_lying(&self, node: NodeId) -> bool {
        self.suspects.get(&node) == Some(&Suspect::Lying)
    }

    pub fn is_suspect(&self, node: NodeId) -> bool {
        self.suspects.contains_key(&node)
    }

    pub fn note_seeding(&mut self, node: NodeId) {
        if self.keeper == Some(node) {
            self.seeded_keepers.insert(node);
        }
    }

    /// Its disk has just been harmed, so a verification that is under way proves nothing.
    pub fn suspect(&mut self, node: NodeId) {
        if !self.is_lying(node) {
            self.suspects.insert(node, Suspect::Unverified);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.restore.is_none() && self.suspects.is_empty()
    }
}

impl Cluster {
    /// A hole in log that has been written out stays if no peer has the records, and harms no one.
    pub(super) fn is_clean(&self, report: &ChoreReport) -> bool {
        let log = self.swarm.config.file(FileKind::Log).to_string();
        report.bad == 0
            && report
                .findings
                .iter()
                .all(|finding| finding.starts_with(&log))
    }

    /// The page has rotted on every disk, or was lost on two and never reached the third, while
    /// neither had room to keep its log.
    pub(super) fn is_beyond_help(&self, page: PageId) -> bool {
        let is_harmed = |node| self.harmed_pages(node).contains(&page);
        let lost_it = |node| is_harmed(node) && self.sources.had_no_room_for(node, page);
        let never_had_it = |&keeper: &NodeId| {
            !is_harmed(keeper) && self.other_copies(keeper).into_iter().all(lost_it)
        };
        self.liars.rotted.contains(&page) || self.liars.seeded_keepers.iter().any(never_had_it)
    }

    /// A copy that lacks pages is not a whole second copy yet.
    pub(super) fn may_lose_data(&self, node: NodeId) -> bool {
        // A node without a copy may be about to get one.
        self.liars.suspects.keys().all(|&it| it == node)
            && (self.other_copies(node).iter()).all(|&it| !self.nodes[it].lacked_pages)
            && !self.identities.has_spares()
            && (self.liars.restore).is_none_or(|restore| self.others_would_notice(node, restore))
    }

    fn others_would_notice(&self, node: NodeId, restore: Restore) -> bool {
        // A copy that has never had any log would be a second empty one, and then the database waits.
        let forgotten = if restore.is_visible { 0 } else { restore.to };
        let notices = |&it: &NodeId| self.nodes[it].logged_version > forgotten;
        self.other_copies(node).iter().all(notices)
            && self.are_moves_remembered(restore.to_placement, Some(node))
            && (!self.swarm.moves_copies
                || self.nodes[node].device.placement.number <= restore.to_placement)
    }

    pub(super) fn start_lies(&mut self, node: NodeId) {
        if self.swarm.has_several_liars {
            for node in self.copies() {
                self.tell_lies(node, Filter::kinds([FileKind::Pages]));
            }
        } else if self.may_lose_data(node) {
            let files = some_files(&mut self.random);
            self.tell_lies(node, files);
        }
    }

    fn tell_lies(&mut self, node: NodeId, files: Filter) {
        self.story(format_args!("disk of {node} lies about {:?}", files.kinds));
        self.nodes[node].device.may_be_emptied |= files.matches(self.file(FileKind::Log));
        let (device, random) = (&self.nodes[node].device, &mut self.random);
        let has_errors = random.random();
        device.set_rates(FaultRates {
            victims: None,
            ..rates(random, true, has_errors).only(files.clone())
        });
        for file in FileKind::ALL.map(|kind| self.swarm.config.file(kind)) {
            let length = device
                .disk
                .inner()
                .length(file)
                .expect("memory does not fail");
            if files.matches(file) && length > 0 && random.random_bool(0.3) {
                let rot = device
                    .disk
                    .flip_bit_at(file, random.random_range(0..length));
                rot.expect("memory does not fail");
            }
        }
        if random.random_bool(0.25) {
            device.disk.start_cache_fault(files);
        }
        self.liars.suspects.insert(node, Suspect::Lying);
        self.relieve_later(Relief::EndLies(node));
    }

    pub(super) fn lose_same_writes(&mut self, node: NodeId, peer: NodeId) {
        if !(self.liars.is_empty() && self.copies().iter().all(|&node| self.may_lose_data(node))) {
            return;
        }
        let copies = self.copies();
        // A cache that outlasts the read-back answers that too, and then the log is recycled.
        let (nodes, path, longest) = match self.swarm.repair.log_rebuilds && self.random.random() {
            true => (&copies[..], Path::SameWritesLostThrice, 300),
            false => (
                &[node, peer][..],
                Path::SameWritesLostTwice,
                self.swarm.fault_ms,
            ),
        };
        self.totals.hit(path);
        self.liars.keeper = self.copies().into_iter().find(|node| !nodes.contains(node));
        let lasts = millis(&mut self.random, longest / 4, longest);
        for &node in nodes {
            self.disk(node)
                .start_cache_fault(Filter::kinds([FileKind::Pages]));
            self.liars.suspects.insert(node, Suspect::Lying);
            self.after(lasts, Event::Relief(Relief::EndLies(node)));
        }
    }

    /// One, two or three disks drop every write that touches one page, old or yet to be used.
    /// Meanwhile `peer` may be away.
    pub(super) fn never_take_page(&mut self, node: NodeId, peer: NodeId) {
        let pages = self.nodes[node].replica().map(|it| it.store().page_count());
        let is_calm =
            self.liars.is_empty() && self.copies().iter().all(|&node| self.may_lose_data(node));
        let Some(pages) = pages.filter(|_| is_calm) else {
            return;
        };
        // The lowest pages are the busiest.
        let page = PageId(match self.random.random() {
            true => spread(&mut self.random, 1, 32) - 1,
            false => pages + self.random.random_range(0..32),
        });
        let mut nodes = self.copies();
        nodes.sort_by_key(|&it| (it == peer, it != node));
        let count = self.random.random_range(1..=nodes.len());
        self.story(format_args!("{:?} never take page {page}", &nodes[..count]));
        self.totals.hit(Path::PageNeverTaken);
        let lasts = millis(&mut self.random, 4_000, 60_000);
        for &node in &nodes[..count] {
            let rule = Rule::new(Fault::Drop, self.file(FileKind::Pages)).times(u64::MAX);
            (self.disk(node)).script(rule.touching(page.offset()..page.offset() + 1));
            self.liars.suspects.insert(node, Suspect::Lying);
            self.after(lasts, Event::Relief(Relief::TakeAllPages(node)));
        }
        if self.random.random() {
            self.kill(peer);
            self.after(lasts, Event::Relief(Relief::Start(peer)));
        }
    }

    /// Nothing can save a page whose log is gone from this.
    pub(super) fn rot_same_page(&mut self, node: NodeId) {
        let pages = self.nodes[node]
            .replica()
            .map_or(0, |it| it.store().page_count());
        if !self.swarm.has_several_liars || pages == 0 {
            return;
        }
        let page = PageId(self.random.random_range(0..pages));
        self.totals.hit(Path::SamePageRotted);
        self.rot_everywhere(page);
    }

    pub fn rot_everywhere(&mut self, page: PageId) {
        self.story(format_args!("page {page} rots on every disk"));
        self.liars.rotted.insert(page);
        for node in self.copies() {
            self.rot(node, FileKind::Pages, page.offset());
            self.liars.suspect(node);
        }
    }

    /// An old page that was changed of late rots in its header on every disk, and every cache forgets
    /// it. Only the rotten image and the log together can bring it back.
    pub(super) fn rot_changed_page(&mut self, node: NodeId) {
        let is_calm =
            self.liars.is_empty() && self.copies().iter().all(|&node| self.may_lose_data(node));
        let Some(store) = self.nodes[node]
            .replica()
            .map(|it| it.store())
            .filter(|_| is_calm)
        else {
            return;
        };
        let written_out = store.log_start()..store.checkpoint().position;
        // The lowest pages were the first to be used.
        let page = store
            .written(0..u32::MAX)
            .find(|(_, at)| written_out.contains(at));
        let Some((page, _)) = page.filter(|_| store.rebuild_start() > Position::START) else {
            return;
        };
        self.story(format_args!("changed page {page} rots on every disk"));
        self.totals.hit(Path::ChangedPageRotted);
        self.liars.rotted.insert(page);
        for node in self.copies() {
            self.kill(node);
            self.rot(node, FileKind::Pages, page.offset());
            self.liars.suspect(node);
            self.relieve_later(Relief::Start(node));
        }
    }

    pub(super) fn end_lies(&mut self, node: NodeId) {
        let device = &self.nodes[node].device;
        device.set_rates(FaultRates::default());
        device.disk.settle().expect("memory does not fail");
        device.disk.lose_cache();
        if self.liars.is_lying(node) {
            self.story(format_args!("disk of {node} is honest"));
            self.liars.suspects.insert(node, Suspect::Unverified);
        }
    }

    /// The node comes back on an old or an empty disk, and `peer` may die at the same moment.
    pub(super) fn lose_disk(&mut self, node: NodeId, peer: NodeId) {
        if self.restart_on_lost_disk(node) && self.random.random() {
            self.kill(peer);
            self.relieve_later(Relief::Start(peer));
        }
    }

    pub(super) fn restart_on_lost_disk(&mut self, node: NodeId) -> bool {
        let is_lost = self.swap_in_lost_disk(node);
        if is_lost {
            let delay = millis(&mut self.random, 1, 1_000);
            self.after(delay, Event::Relief(Relief::Start(node)));
        }
        is_lost
    }

    /// Returns false, and does nothing, if it is not this disk's turn.
    pub(super) fn swap_in_lost_disk(&mut self, node: NodeId) -> bool {
        if !self.may_lose_data(node) {
            return false;
        }
        match self.random.random_bool(0.7) {
            true => self.roll_back_disk(node),
            false => self.wipe_disk(node),
        }
        self.liars.suspects.insert(node, Suspect::Unverified);
        let meets_restore = self.liars.restore.is_some();
        self.totals
            .add(Path::RestoreMetLyingDisk, meets_restore.into());
        true
    }

    /// A restore is hidden from the nodes, unless a disk that lies too would keep them from noticing.
    pub(super) fn lie_about_assignment(&mut self) {
        let (now, then) = (self.assignment(), self.backed_up_record());
        let mut restore = Restore {
            from: now.version,
            to: then.version,
            to_placement: then.placement_number,
            is_visible: false,
        };
        let is_survivable =
            |restore: Restore| match self.liars.suspects.keys().collect::<Vec<_>>()[..] {
                [] => true,
                [&suspect] => self.others_would_notice(suspect, restore),
                _ => false,
            };
        restore.is_visible = !is_survivable(restore);
        if is_survivable(restore) && self.liars.restore.is_none() && !self.identities.has_spares() {
            self.totals
                .add(Path::RestoreMetLyingDisk, self.liars.suspects.len());
            self.liars.restore = Some(restore);
            match restore.is_visible {
                true => self.restore_coordinator_visibly(),
                false => self.restore_coordinator(),
            }
        }
    }

    pub(super) fn lie_with_log_holes(&mut self) {
        if self.liars.is_empty() && self.copies().iter().all(|&node| self.may_lose_data(node)) {
            self.punch_log_holes();
            for node in self.copies() {
                self.liars.suspects.insert(node, Suspect::Unverified);
                self.relieve_later(Relief::Start(node));
            }
        }
    }

    /// Kills every node, and spoils up to two committed records that each needs for its recovery.
    /// No record is spoiled twice. Returns how many were.
    pub fn punch_log_holes(&mut self) -> usize {
        let mut spoiled = Vec::<Position>::new();
        for node in self.copies() {
            let store = self.nodes[node].replica().map(|replica| replica.store());
            let needed = store.map(|store| (store.checkpoint().position, store.durable()));
            self.kill(node);
            let (from, to) = needed.unwrap_or_default();
            let mut records = self.logs.records_between(from, to);
            records.retain(|record| !spoiled.contains(record));
            for _ in 0..records.len().min(2) {
                let record = records.swap_remove(self.random.random_range(0..records.len()));
                self.story(format_args!("hole in the log of {node} at {record}"));
                self.spoil_record(node, record);
                spoiled.push(record);
            }
        }
        self.totals.add(Path::LogHoles, spoiled.len());
        spoiled.len()
    }

    pub(super) fn review_liars(&mut self) {
        self.after(REVIEW_EVERY, Event::ReviewLiars);
        for node in self.copies() {
            let waiting = self.status(node).and_then(|status| status.waiting);
            match waiting.map(|waiting| waiting.reason) {
                Some(WaitReason::MayHoldNewestMail) => self.totals.hit(Path::WaitedForNewestMail),
                Some(WaitReason::NewFolders) => self.totals.hit(Path::WaitedForFolders),
                Some(WaitReason::CoordinatorRestored) => self.totals.hit(Path::WaitedForEveryCopy),
                _ => {}
            }
        }
        if self.swarm.harms.is_empty() {
            return;
        }
        if self.is_healthy() {
            let version = self.assignment().version;
            self.liars
                .restore
                .take_if(|restore| version >= restore.from);
        }
        for (node, suspect) in self.liars.suspects.clone() {
            if suspect != Suspect::Lying && self.nodes[node].is_awake() {
                self.review(node, suspect);
            }
        }
    }

    fn review(&mut self, node: NodeId, suspect: Suspect) {
        let is_host =
            self.copies().contains(&node) || self.assignment().hosts().any(|it| it == node);
        if !is_host && self.process(node).has_no_copy {
            self.liars.suspects.remove(&node);
            return;
        }
        let is_whole = self
            .status(node)
            .is_some_and(|it| it.caught_up && it.pages_pending == 0);
        let process = self.nodes[node].process.as_ref().expect("it is awake");
        match &process.verification {
            _ if !is_whole => {}
            Verification::Running => {}
            Verification::Done(Some(report))
                if suspect == Suspect::Verifying && self.is_clean(report) =>
            {
                self.story(format_args!("{node} is no longer a suspect"));
                self.totals.hit(Path::LiarRedeemed);
                self.liars.suspects.remove(&node);
                self.liars.keeper = None;
                self.nodes[node].device.may_be_emptied = false;
            }
            _ => {
                self.liars.suspects.insert(node, Suspect::Verifying);
                self.start_verification(node);
            }
        }
    }
}
