//! What passes between the nodes, and what each believes about its links.

use std::time::Duration;

use candor_replica::{Input, Message, NodeId};
use rand::RngExt;

use super::Path;
use super::lost_frames::LostFrames;
use super::process::Local;
use super::swarm::{micros, millis};
use super::world::{Cluster, Event, PerNode};

const HEARTBEAT_EVERY: Duration = Duration::from_millis(100);
const PING_TRANSIT: Duration = Duration::from_millis(1);
const SILENT_AFTER: Duration = Duration::from_secs(1);

/// One node's end of its link with another.
#[derive(Clone, Copy, Default)]
struct End {
    is_up: bool,
    /// The other end has closed the connection, which this one learns once the other can reach it.
    is_closed: bool,
    heard_at: Duration,
    /// What this end sends is lost.
    is_blocked: bool,
    /// When the last thing that it sent in order arrives.
    busy_until: Duration,
    /// Added to all that it sends.
    delay: Duration,
}

#[derive(Default)]
pub(super) struct Network {
    ends: PerNode<PerNode<End>>,
    pub lost_frames: LostFrames,
}

impl Network {
    pub fn is_up(&self, node: NodeId, peer: NodeId) -> bool {
        self.ends[node][peer].is_up
    }
}

impl Cluster {
    /// Loses what `from` sends to `to`.
    pub fn block(&mut self, from: NodeId, to: NodeId) {
        self.story(format_args!("block {from} -> {to}"));
        self.network.ends[from][to].is_blocked = true;
    }

    pub fn sever(&mut self, one: NodeId, other: NodeId) {
        self.block(one, other);
        self.block(other, one);
    }

    pub fn isolate(&mut self, node: NodeId) {
        self.other_machines(node)
            .for_each(|peer| self.sever(node, peer));
    }

    /// Delays all that `from` sends to `to`, and keeps its order.
    pub fn delay_link(&mut self, from: NodeId, to: NodeId, delay: Duration) {
        self.story(format_args!("delay {from} -> {to} by {delay:?}"));
        self.network.ends[from][to].delay = delay;
    }

    pub fn delay_links_from(&mut self, node: NodeId, delay: Duration) {
        for peer in self.other_machines(node) {
            self.delay_link(node, peer, delay);
        }
    }

    pub fn heal_network(&mut self) {
        self.story(format_args!("heal the network"));
        for end in self.network.ends.0.iter_mut().flat_map(|ends| &mut ends.0) {
            (end.is_blocked, end.delay) = (false, Duration::ZERO);
        }
    }

    /// The node's process has died, or is a new one.
    pub(super) fn break_links(&mut self, node: NodeId) {
        for peer in self.other_machines(node) {
            self.network.ends[node][peer].is_up = false;
            self.close_end(peer, node);
        }
        let delay = micros(&mut self.random, 100, 2_000);
        self.after(delay, Event::LinksChanged);
    }

    fn close_end(&mut self, node: NodeId, peer: NodeId) {
        let end = &mut self.network.ends[node][peer];
        end.is_closed = end.is_up;
    }

    pub(super) fn heartbeat(&mut self) {
        self.update_links();
        self.after(HEARTBEAT_EVERY, Event::Heartbeat);
    }

    pub(super) fn update_links(&mut self) {
        for &node in self.machines() {
            for peer in self.other_machines(node) {
                if self.nodes[node].is_awake() {
                    self.update_end(node, peer);
                }
            }
        }
    }

    fn update_end(&mut self, node: NodeId, peer: NodeId) {
        let far = self.network.ends[peer][node];
        let end = &mut self.network.ends[node][peer];
        let works = !end.is_blocked && !far.is_blocked && self.nodes[peer].is_awake();
        if works && !end.is_closed {
            end.heard_at = self.now;
        }
        let sees_close = end.is_closed && !far.is_blocked;
        if end.is_up && (sees_close || self.now >= end.heard_at + SILENT_AFTER) {
            end.is_up = false;
            if !std::mem::take(&mut end.is_closed) {
                self.close_end(peer, node);
            }
            let now = self.nodes[node].clock.read(self.now).monotonic;
            self.process(node).pacer.health().peer_down(now, peer);
            self.input(node, Input::PeerDown(peer));
            self.fail_calls_to(node, peer);
        } else if !end.is_up && works && !far.is_closed && self.random.random_bool(0.7) {
            (end.is_up, end.is_closed, end.heard_at) = (true, false, self.now);
            self.input(node, Input::PeerUp(peer));
            self.tell_epoch(node, peer);
        }
    }

    pub(super) fn send_message(&mut self, from: NodeId, to: NodeId, message: Message) {
        self.check_promise(from, to, &message);
        if self.loses_frame(from, to, &message) {
            return;
        }
        if matches!(&message, Message::Log { records, .. } if !records.is_empty()) {
            self.totals.hit(Path::LogFetched);
        }
        if self.random.random_bool(self.swarm.noise.repeat) {
            self.totals.hit(Path::MessageRepeated);
            self.transmit(
                from,
                to,
                Local::Input(Input::Message(from, message.clone())),
            );
        }
        self.transmit(from, to, Local::Input(Input::Message(from, message)));
    }

    pub(super) fn transmit(&mut self, from: NodeId, to: NodeId, local: Local) {
        if let Some(delay) = self.transit(from, to) {
            self.tell(to, delay, local);
        }
    }

    /// Like [`Self::transit`], without its noise.
    pub(super) fn ping_transit(&self, from: NodeId, to: NodeId) -> Option<Duration> {
        let end = self.network.ends[from][to];
        let behind_others = end.busy_until.saturating_sub(self.now);
        (end.is_up && !end.is_blocked).then(|| behind_others.max(end.delay + PING_TRANSIT))
    }

    /// How long the next thing sent takes to arrive, if it does.
    pub(super) fn transit(&mut self, from: NodeId, to: NodeId) -> Option<Duration> {
        // Whoever sees a link as up has a connection, which the other end can answer on.
        let far = self.network.ends[to][from];
        let is_connected = far.is_up && !far.is_closed;
        let (end, noise) = (&mut self.network.ends[from][to], self.swarm.noise);
        if from == to {
            return Some(micros(&mut self.random, 10, 100));
        }
        if !(end.is_up || is_connected) || end.is_blocked {
            return None;
        }
        if self.random.random_bool(noise.loss) {
            self.totals.hit(Path::MessageLost);
            return None;
        }
        if self.random.random_bool(noise.straggle) {
            self.totals.hit(Path::MessageOvertaken);
            return Some(millis(&mut self.random, 1, 8_000));
        }
        end.busy_until =
            (self.now + end.delay + micros(&mut self.random, 100, 2_000)).max(end.busy_until);
        Some(end.busy_until - self.now)
    }
}
