//! A machine's two clocks. The steady one never goes back, but may run at any rate, and jump.

use std::time::Duration;

use candor_replica::NodeId;
use rand::RngExt;

use super::Path;
use super::world::{Cluster, NODES};
use crate::chance::Random;

pub(super) struct Clock {
    pub rate: f64,
    pub usual_rate: f64,
    /// A true time, and what the steady clock said then.
    anchor: (Duration, Duration),
    /// What the calendar says when the steady clock says zero.
    unix_start: u64,
}

impl Clock {
    pub fn new(random: &mut Random, drift: f64) -> Self {
        let rate = 1.0 + drift * random.random_range(-1.0..1.0);
        let start = Duration::from_secs(random.random_range(0..3) * 1000);
        Self {
            rate,
            usual_rate: rate,
            anchor: (Duration::ZERO, start),
            unix_start: 1_800_000_000,
        }
    }

    pub fn read(&self, now: Duration) -> candor_mail::Clock {
        let monotonic = self.anchor.1 + (now - self.anchor.0).mul_f64(self.rate);
        candor_mail::Clock {
            monotonic,
            unix_seconds: self.unix_start + monotonic.as_secs(),
        }
    }

    pub fn set_rate(&mut self, now: Duration, rate: f64) {
        (self.anchor, self.rate) = ((now, self.read(now).monotonic), rate);
    }
}

impl Cluster {
    /// Both clocks leap forward, as they do when a virtual machine has been stopped.
    pub fn jump_clock(&mut self, node: NodeId, by: Duration) {
        self.totals.hit(Path::ClockJump);
        self.nodes[node].clock.anchor.1 += by;
    }

    /// The calendar alone is set, forward or back.
    pub fn shift_calendar(&mut self, node: NodeId, seconds: i64) {
        self.totals.hit(Path::CalendarShifted);
        let start = &mut self.nodes[node].clock.unix_start;
        *start = start.saturating_add_signed(seconds);
    }

    /// Until the faults end, the node counts this many seconds for each true one.
    pub fn race_clock(&mut self, node: NodeId, rate: f64) {
        self.totals.hit(Path::ClockRaced);
        self.nodes[node].clock.set_rate(self.now, rate);
    }

    /// A clock that has leapt makes log old at once, even if that would otherwise take an hour.
    pub(super) fn zeroing_time(&self) -> Duration {
        let has_leapt = self.count(Path::ClockJump) + self.count(Path::CalendarShifted) > 0;
        let has_old_log = |&node: &NodeId| self.replica(node).store().has_old_log();
        match has_leapt && NODES.iter().any(has_old_log) {
            true => (self.swarm.zeroing_time()).max(self.swarm.ring_zeroing_time()),
            false => self.swarm.zeroing_time(),
        }
    }

    pub(super) fn calm_clock(&mut self, node: NodeId) {
        let clock = &mut self.nodes[node].clock;
        clock.set_rate(self.now, clock.usual_rate);
    }
}
