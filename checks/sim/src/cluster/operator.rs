//! An operator who forces a waiting database on, and the host's part in setting a copy aside.

use std::collections::BTreeMap;
use std::time::Duration;

use candor_disk::MemoryDisk;
use candor_replica::{Input, Loss, NodeId, NotRestored, SetAsidePages};
use candor_store::{Epoch, Position, ReadId, SetAsideCopy, WantedPages};
use rand::RngExt;

use super::Path;
use super::process::Local;
use super::swarm::millis;
use super::world::{Cluster, Event};

const ORDER_AGAIN_AFTER: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Operator {
    /// What each node's disk held when its copy was set aside.
    set_aside: Vec<(NodeId, MemoryDisk)>,
    /// The nodes that have set a dismissed copy aside. Its files are no source of pages here.
    pub old_copies_set_aside: Vec<NodeId>,
    /// How many of those each node had when its disk was last replaced.
    gone: BTreeMap<NodeId, usize>,
    last_order: Option<Loss>,
    /// The coordinator has gone back to before a forcing.
    pub has_restore_undone_forcing: bool,
}

impl Cluster {
    /// What the command would show, unless it would refuse.
    pub fn loss(&self) -> Option<Loss> {
        let awake = self
            .machines()
            .iter()
            .copied()
            .filter(|&it| self.nodes[it].is_awake());
        let losses = awake.filter_map(|node| self.status(node)?.loss);
        let best = losses.max_by_key(|loss| (loss.answering.len(), loss.kept_epoch, loss.kept));
        let is_left_alone = |loss: &Loss| {
            loss.missing
                .iter()
                .all(|&it| self.is_in_site_that_is_gone(it))
        };
        best.filter(|loss| loss.answering.len() >= 2 || is_left_alone(loss))
            .map(|loss| *loss)
    }

    /// Accepts that loss. The history is then excused from what lies beyond it, and from no more.
    pub fn force(&mut self, loss: &Loss) {
        assert!(self.swarm.has_operator, "this cluster has no operator");
        self.story(format_args!("forced: {loss:?}"));
        self.totals.hit(Path::Forced);
        self.operator.last_order = Some(loss.clone());
        self.logs.timelines.accept(loss.kept_epoch, loss.kept);
        for &node in &loss.answering {
            let order = loss.accept(self.nodes[node].clock.read(self.now).unix_seconds);
            let delay = millis(&mut self.random, 1, 8);
            self.tell(node, delay, Local::Input(Input::Force(order)));
        }
        // They may hold nothing of the new timeline, so no other disk may be lost meanwhile.
        self.copies()
            .into_iter()
            .for_each(|node| self.liars.suspect(node));
    }

    /// As `candor coordinator vouch --accept-data-loss` does.
    pub fn vouch_for_silent_nodes(&mut self) {
        for &node in self.machines() {
            if let Some(watch) = self.status(node).and_then(|it| it.unproven_watch) {
                self.vouch_for_watch(node, watch);
            }
        }
    }

    /// The same for one copy, with the watch that its status showed.
    pub fn vouch_for_watch(&mut self, node: NodeId, watch: u64) {
        // It accepts a new timeline, but no loss.
        (self.logs.timelines).accept(Epoch(u32::MAX), Position(u64::MAX));
        let unix_seconds = self.nodes[node].clock.read(self.now).unix_seconds;
        let word = NotRestored {
            watch,
            unix_seconds,
        };
        self.input(node, Input::NotRestored(word));
    }

    /// Two waits last until the order is given again: a forcing that was cut off before its publishing,
    /// and one that the coordinator forgot.
    pub(super) fn repeat_unfinished_forcing(&mut self) {
        let Some(last) = self.operator.last_order.clone() else {
            return;
        };
        let is_unfinished = |it: &Self| {
            let record = it.assignment();
            let was_cut_off = record.published_epoch == last.published_epoch
                && record.epoch.starts_timeline(record.published_epoch);
            match record.forked {
                true => it.operator.has_restore_undone_forcing,
                false => was_cut_off,
            }
        };
        if self.run_until(Duration::from_secs(1), is_unfinished)
            && !self.run_until(ORDER_AGAIN_AFTER, |it| !is_unfinished(it))
            // No loss is shown while a copy awaits the first answers to its claim.
            && self.run_until(ORDER_AGAIN_AFTER, |it| it.loss().is_some())
            && is_unfinished(self)
            && let Some(loss) = self.loss()
            // It gives up nothing that the first order kept.
            && (loss.kept_epoch, loss.kept) >= (last.kept_epoch, last.kept)
        {
            self.force(&loss);
        }
    }

    /// This operator is hasty, but gives up no pages.
    pub(super) fn look_as_operator(&mut self) {
        if self.swarm.harms.is_empty() {
            return;
        }
        if let Some(loss) = self.loss().filter(|loss| !loss.lacks_pages)
            && self.random.random()
        {
            self.force(&loss);
        }
        let delay = millis(&mut self.random, 100, 4_000);
        self.after(delay, Event::Operator);
    }

    /// The disks of the copies that the node has set aside, oldest first.
    pub fn set_aside(&self, node: NodeId) -> impl Iterator<Item = &MemoryDisk> {
        let all = self.operator.set_aside.iter();
        all.filter_map(move |(of, disk)| (*of == node).then_some(disk))
    }

    pub fn has_set_old_copy_aside(&self, node: NodeId) -> bool {
        self.operator.old_copies_set_aside.contains(&node)
    }

    /// They go with the node's disk.
    pub(super) fn lose_set_aside(&mut self, node: NodeId) {
        let count = self.set_aside(node).count();
        self.operator.gone.insert(node, count);
    }

    pub(super) fn readable_set_aside(&self, node: NodeId) -> impl Iterator<Item = &MemoryDisk> {
        let gone = self.operator.gone.get(&node).copied();
        let entries = self.set_aside(node).skip(gone.unwrap_or(0));
        entries.chain(&self.nodes[node].device.old_files)
    }

    pub(super) fn keep_aside(&mut self, node: NodeId, files: MemoryDisk) {
        self.operator.set_aside.push((node, files));
    }

    pub(super) fn fetch_set_aside(&mut self, node: NodeId, id: ReadId, wanted: &WantedPages) {
        let mut found = SetAsidePages::default();
        for disk in self.readable_set_aside(node) {
            let copy = SetAsideCopy::open(self.swarm.config).finish(disk);
            found.images.extend(copy.find(wanted).finish(disk));
        }
        let answer = Local::Input(Input::SetAside(id, found));
        self.tell(node, Duration::from_millis(20), answer);
    }

    /// The simulated disk holds one database, so it is swapped whole, segments and all.
    pub(super) fn set_copy_aside(&mut self, node: NodeId) {
        assert!(
            self.swarm.has_operator,
            "false alarm: node {node} has diverged"
        );
        self.story(format_args!("{node} is set aside"));
        self.totals.hit(Path::CopySetAside);
        let files = self.disk(node).inner().clone();
        self.keep_aside(node, files);
        self.swap_disk(node, MemoryDisk::new());
        self.liars.suspect(node);
    }
}
