//! Faults in several steps, aimed at paths that single faults seldom line up for.

use candor_disk::{Fault, FileKind, Rule};
use candor_replica::NodeId;
use candor_store::{PAGE_BYTES, PageId};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::Path;
use super::faults::Relief;
use super::swarm::millis;
use super::world::{Cluster, Event};

const ROTTED_PAGES: usize = 12;
/// Finds that lie this far apart count as separate episodes, and three make a disk a liar.
const EPISODE_MS: u32 = 6_500;
const EPISODES: u32 = 4;

/// The later steps.
#[derive(Clone, Copy)]
pub(super) enum Trap {
    Ambush { stale: NodeId },
    RotAhead { laggard: NodeId },
    RotAgain { node: NodeId, episodes_left: u32 },
    Restore { deposed: NodeId },
}

impl Cluster {
    fn set_trap(&mut self, shortest_ms: u32, longest_ms: u32, trap: Trap) {
        let delay = millis(&mut self.random, shortest_ms, longest_ms);
        self.after(delay, Event::Relief(Relief::Spring(trap)));
    }

    fn any_of(&mut self, nodes: &[NodeId]) -> NodeId {
        *nodes.choose(&mut self.random).expect("there are some")
    }

    pub(super) fn spring(&mut self, trap: Trap) {
        match trap {
            Trap::Ambush { stale } => self.spring_ambush(stale),
            Trap::RotAhead { laggard } => self.rot_ahead_of(laggard),
            Trap::RotAgain {
                node,
                episodes_left,
            } => self.keep_rotting(node, episodes_left),
            Trap::Restore { deposed } => self.restore_behind(deposed),
        }
    }

    pub(super) fn lay_ambush(&mut self, stale: NodeId) {
        self.isolate(stale);
        self.set_trap(200, 4_000, Trap::Ambush { stale });
    }

    /// Of the two copies that hold the newest mail, one forgets it and the other dies.
    fn spring_ambush(&mut self, stale: NodeId) {
        let mut pair = self.other_copies(stale);
        pair.rotate_left(self.random.random_range(0..2));
        if self.restart_on_lost_disk(pair[0]) {
            self.totals.hit(Path::Ambush);
            self.kill(pair[1]);
            if self.random.random() {
                self.start_read_errors(pair[1]);
            }
            self.relieve_later(Relief::Start(pair[1]));
        }
        self.heal_network();
    }

    /// A copy that cannot write falls behind, and still hands out the pages that it has.
    pub(super) fn make_laggard(&mut self, laggard: NodeId) {
        self.fill_disk(laggard);
        self.set_trap(256, 2_000, Trap::RotAhead { laggard });
    }

    /// Another copy restarts without pages of which the laggard has only older versions.
    fn rot_ahead_of(&mut self, laggard: NodeId) {
        let delay = millis(&mut self.random, 1_000, 4_000);
        self.after(delay, Event::Relief(Relief::FreeDisk(laggard)));
        let node = self.any_of(&self.other_copies(laggard));
        let (Some(behind), Some(ahead)) =
            (self.nodes[laggard].replica(), self.nodes[node].replica())
        else {
            return;
        };
        let written = ahead.store().written(0..u32::MAX);
        let newer = written.filter(|&(_, at)| at >= behind.store().applied().position);
        let pages: Vec<_> = newer.map(|(page, _)| page).collect();
        if self.rot_some(node, &pages) {
            self.kill(node);
            self.start(node);
        }
    }

    pub(super) fn start_rotting(&mut self, node: NodeId) {
        self.keep_rotting(node, EPISODES);
    }

    fn keep_rotting(&mut self, node: NodeId, episodes: u32) {
        let count = (self.nodes[node].replica()).map_or(0, |it| it.store().page_count());
        let pages: Vec<_> = (0..count).map(PageId).collect();
        self.rot_some(node, &pages);
        if let episodes_left @ 1.. = episodes - 1 {
            let trap = Trap::RotAgain {
                node,
                episodes_left,
            };
            self.set_trap(EPISODE_MS, EPISODE_MS, trap);
        }
    }

    /// Returns false if it did nothing.
    fn rot_some(&mut self, node: NodeId, pages: &[PageId]) -> bool {
        if pages.is_empty() || !self.may_lose_data(node) {
            return false;
        }
        let pages: Vec<_> = pages.sample(&mut self.random, ROTTED_PAGES).collect();
        self.story(format_args!("{pages:?} rot on {node}"));
        for page in pages {
            let offset = page.offset() + self.random.random_range(0..PAGE_BYTES as u64);
            self.rot(node, FileKind::Pages, offset);
        }
        self.liars.suspect(node);
        true
    }

    pub(super) fn fail_next_sync(&mut self, node: NodeId) {
        let kind = *FileKind::ALL
            .choose(&mut self.random)
            .expect("there are some");
        self.disk(node)
            .script(Rule::new(Fault::SyncError, self.file(kind)));
    }

    /// The active sleeps through its replacement, and the last backup still names it.
    pub(super) fn pause_until_restore(&mut self, deposed: NodeId) {
        self.back_up_coordinator();
        self.pause(deposed);
        self.set_trap(1_000, 6_000, Trap::Restore { deposed });
    }

    fn restore_behind(&mut self, deposed: NodeId) {
        self.lie_about_assignment();
        for node in self.other_copies(deposed) {
            if self.random.random() {
                self.kill(node);
                self.relieve_later(Relief::Start(node));
            }
        }
        if self.random.random_bool(0.4) {
            let node = self.any_of(&self.copies());
            self.restart_on_lost_disk(node);
        }
        self.resume(deposed);
    }

    /// With `lost`, that node's disk does not come back, or comes back old.
    pub(super) fn cut_all_power(&mut self, lost: Option<NodeId>) {
        self.totals.hit(Path::PowerCutOfAll);
        for &node in self.machines() {
            self.cut_power(node);
            self.relieve_later(Relief::Start(node));
        }
        if lost.is_some_and(|node| self.swap_in_lost_disk(node)) {
            self.totals.hit(Path::DiskLostInPowerCut);
        }
    }
}
