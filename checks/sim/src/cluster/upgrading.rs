//! Nodes that stop in good order, and the cluster's format level.

use std::sync::atomic::Ordering;
use std::time::Duration;

use candor_mail::LEVEL;
use candor_replica::{Input, NodeId, Replica, Stopping};

use super::swarm::Swarm;
use super::world::{Cluster, MACHINES};

const WORD_TIMEOUT: Duration = Duration::from_secs(1);
const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(3);

impl Cluster {
    /// As [`Cluster::calm_with_spare_nodes`], at a lower format level.
    pub fn calm_before_upgrade(seed: u64, level: u64) -> Self {
        Self::settled(seed, |random| Swarm {
            level,
            ..Swarm::calm(random).with_moves()
        })
    }

    /// As [`Cluster::calm`], before `upgrade finish` has brought the three-disk rule.
    pub fn calm_at_level_5(seed: u64) -> Self {
        Self::settled(seed, |random| Swarm {
            level: 5,
            ..Swarm::calm(random)
        })
    }

    /// The same, but unlike a node's, its logs have no twins.
    pub fn calm_at_level_5_without_twins(seed: u64) -> Self {
        Self::settled(seed, |random| {
            let mut swarm = Swarm::calm(random);
            (swarm.level, swarm.config.has_twin) = (5, false);
            swarm
        })
    }

    /// For a cluster that has not run yet. Its commits then rest on two disks throughout.
    pub fn stay_at_level_5(&mut self) {
        self.swarm.upgrades = false;
        MACHINES.into_iter().for_each(|it| self.tell_level(it, 5));
    }

    /// In a run that upgrades, the nodes hear of the new level in turn, amid the faults.
    pub(super) fn run_storm(&mut self) {
        let (storm, ends) = (self.swarm.storm, self.now + self.swarm.storm);
        if self.swarm.upgrades {
            self.run_for(storm / 3);
            for node in MACHINES {
                self.tell_level(node, LEVEL);
                self.run_for(storm / 20);
            }
        }
        self.run_for(ends - self.now);
    }

    /// As SIGINT to all of them at once.
    pub fn interrupt(&mut self, nodes: &[NodeId]) {
        for &node in nodes {
            self.input(node, Input::Stop(Stopping::Now));
        }
        for &node in nodes {
            let owes_word = |it: &Self| {
                it.nodes[node]
                    .replica()
                    .is_some_and(Replica::owes_word_of_stop)
            };
            self.run_until(WORD_TIMEOUT, |it| !owes_word(it));
            self.kill(node);
        }
    }

    /// As SIGTERM to the active, and `gap` later to all other nodes.
    pub fn terminate_all(&mut self, gap: Duration) {
        let active = self.assignment().active;
        self.input(active, Input::Stop(Stopping::Soon));
        self.step_down(active);
        self.run_for(gap);
        let mut others = Vec::from_iter(self.other_machines(active));
        // Those without a copy have nothing to wait for.
        others.sort_by_key(|it| self.copies().contains(it));
        self.interrupt(&others);
        self.interrupt(&[active]);
    }

    /// As SIGTERM.
    pub fn terminate(&mut self, node: NodeId) {
        self.input(node, Input::Stop(Stopping::Soon));
        self.step_down(node);
        self.run_until(HAND_OVER_TIMEOUT, |it| {
            it.active().is_some_and(|active| active != node)
        });
        self.interrupt(&[node]);
    }

    /// The node hears that the cluster is at this level, and its data folder keeps that.
    pub fn tell_level(&mut self, node: NodeId, level: u64) {
        self.nodes[node].level.store(level, Ordering::Relaxed);
    }
}
