//! The host's part in noticing slow nodes: its ticks, and the messages between nodes.
//!
//! They draw no random numbers, so they change a run only when a node becomes a suspect.

use std::time::Duration;

use candor_replica::{HealthActions, HealthMessage, Input, NodeId, PacketCounts, Sites, Symptom};

use super::Path;
use super::process::Local;
use super::world::Cluster;

impl Cluster {
    /// The suspects, as `node` has heard of them.
    pub fn suspects(&self, node: NodeId) -> Vec<(NodeId, Symptom)> {
        let health = self.nodes[node].process.iter().map(|it| it.pacer.health());
        let suspects = health.flat_map(|health| health.suspects());
        (suspects.map(|(node, it)| (node, it.evidence.symptom))).collect()
    }

    /// Runs for that long, while the node gets 10 ms of a processor in every 100.
    pub fn starve(&mut self, node: NodeId, time: Duration) {
        let until = self.now + time;
        while self.now < until {
            self.pause(node);
            self.run_for(Duration::from_millis(90));
            self.resume(node);
            self.update_links();
            self.run_for(Duration::from_millis(10));
        }
    }

    pub(super) fn start_health(&mut self, node: NodeId) {
        let now = self.nodes[node].clock.read(self.now).monotonic;
        self.process(node)
            .pacer
            .health()
            .start(node, self.machines(), now);
        (self.process(node).pacer.health()).set_sites(Sites::of(&self.node_infos()));
        self.tell(node, Duration::ZERO, Local::HealthTick);
    }

    pub(super) fn tick_health(&mut self, node: NodeId) {
        let now = self.nodes[node].clock.read(self.now).monotonic;
        let health = self.process(node).pacer.health();
        let link = |peer| self.network.is_up(node, peer).then(PacketCounts::default);
        let (actions, wait) = health.tick(now, link);
        self.act_on_health(node, actions);
        let wait = wait.div_f64(self.nodes[node].clock.rate);
        self.tell(node, wait, Local::HealthTick);
    }

    pub(super) fn hear_of_health(&mut self, node: NodeId, from: NodeId, message: HealthMessage) {
        let now = self.nodes[node].clock.read(self.now).monotonic;
        let actions = (self.process(node).pacer.health()).receive(now, from, message);
        self.act_on_health(node, actions);
    }

    pub(super) fn report_storm(&mut self, node: NodeId) {
        let actions = self.process(node).pacer.health().report_storm();
        self.act_on_health(node, actions);
    }

    fn act_on_health(&mut self, node: NodeId, actions: HealthActions) {
        for (to, message) in actions.messages {
            if let Some(delay) = self.ping_transit(node, to) {
                self.tell(to, delay, Local::Health(node, message));
            }
        }
        if actions.has_changed {
            let suspects = self.suspects(node);
            self.story(format_args!("{node} suspects {suspects:?}"));
            self.totals.add(Path::NodeSuspected, suspects.len());
            self.input(node, Input::HealthChanged);
        }
    }
}
