//! Nodes that stop in good order, and the cluster's format level.

use std::sync::atomic::Ordering;
use std::time::Duration;

use candor_replica::{Input, NodeId, Replica, Stopping};

use super::swarm::Swarm;
use super::world::Cluster;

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
