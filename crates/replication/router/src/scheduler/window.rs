//! How many operations one node may have under way with another: enough to keep it busy, and so few
//! that they take about the target delay.
//!
//! A smaller window does not shorten the delay of a slow disk or link. So the target is at least
//! twice any delay that is not this node's own queue:
//!
//! - the delay while the node had little under way;
//! - the delay while there are far fewer answers than usual, which overload alone does not cause;
//! - the delay that is left when all windows are small.
//!
//! Those may be the clients' own delay, or a queue after all. So slow calls narrow the window regardless.

use std::time::Duration;

/// A change crosses between the nodes about three times as often as a query, and waits for a disk.
const CHANGE_TARGET: Duration = Duration::from_millis(80);
const QUERY_TARGET: Duration = Duration::from_millis(30);
/// In a small cluster. In a large one all nodes together have as many as sixteen would.
const MIN_OPERATIONS: f64 = 8.0;
/// In least targets. A person whose operation takes less has not been delayed by bulk work.
const UNNOTICED_DELAY: f64 = 0.25;
/// The share of an error that is corrected in one round of the window. More would make it swing.
const GAIN: f64 = 0.5;
/// The present delay and the calm one are means of about this many operations.
const PRESENT_OPERATIONS: f64 = 16.0;
const CALM_OPERATIONS: f64 = 256.0;
/// In targets. One long command says little about the queue.
const MAX_COUNTED_DELAY: f64 = 4.0;
/// In targets. A few very late operations must outweigh many quick ones, which may have come from
/// the cache while the others queued for the disk.
const MAX_PENALISED_DELAY: f64 = 12.0;
/// In targets. Below it, the window is still opening. Above it, something has stalled.
const SETTLED_DELAY: std::ops::Range<f64> = 0.7..3.0;
/// The time constants of the two rates of answers that are compared. In a large cluster the first is
/// longer, or it would count too few answers.
const RECENT_SECONDS: f64 = 0.15;
const USUAL_SECONDS: f64 = 5.0;
const SLUMP_SHARE: f64 = 0.5;
/// The backlog of a slump gets this long to begin to shrink.
const SLUMP_GRACE: Duration = Duration::from_secs(3);
/// A pause lowers the rate of answers, but brings no more clients. With this many times the best rate
/// arriving, a slump explains nothing.
const OUTPACING_FACTOR: f64 = 1.5;
/// The time constant with which the best rate is forgotten.
const BEST_SECONDS: f64 = 60.0;
/// What a greedy account may have under way beside modest ones, at the least target. Each is ahead of
/// them in every queue.
const GREEDY_OPERATIONS: f64 = 8.0;
/// A greedy account is held to that for this long after a modest operation has ended.
const MODEST_MEMORY: Duration = Duration::from_secs(1);
/// An older operation waits for its client or a failover, unless calls have been slow of late.
const MIN_PASS_LIFETIME: Duration = Duration::from_secs(1);
/// A call that takes longer is *slow*: a little more queueing, and it would run out of time.
pub const SLOW_CALL_DURATION: Duration = Duration::from_millis(1500);
/// The time in slow calls is a mean over about this many operations.
const SLOW_CALL_OPERATIONS: f64 = 64.0;
const PASS_LIFETIME_IN_SLOW_TIMES: f64 = 16.0;

/// Delays are in seconds, and rates in answers a second.
#[derive(Default)]
pub(super) struct Window {
    pub running: usize,
    pub greedy_running: usize,
    size: f64,
    least_size: f64,
    recent_seconds: f64,
    least_target: f64,
    target: f64,
    delay: f64,
    calm_delay: Option<f64>,
    slow_call_time: f64,
    /// Operations in a row that left the delay over the target, at the smallest size.
    late_at_smallest: f64,
    recent_rate: f64,
    usual_rate: f64,
    best_rate: f64,
    arrival_rate: f64,
    rates_at: Duration,
    has_modest_until: Duration,
    grace_ends: Duration,
}

impl Window {
    pub fn new(is_change: bool) -> Self {
        let target = [QUERY_TARGET, CHANGE_TARGET][usize::from(is_change)].as_secs_f64();
        Self {
            size: MIN_OPERATIONS,
            least_size: MIN_OPERATIONS,
            recent_seconds: RECENT_SECONDS,
            least_target: target,
            target,
            ..Self::default()
        }
    }

    /// 1 in a small cluster, and less in a large one.
    pub fn set_share(&mut self, share: f64) {
        self.least_size = (MIN_OPERATIONS * share).max(1.0);
        self.recent_seconds = (RECENT_SECONDS / share).min(USUAL_SECONDS / 4.0);
    }

    /// Whether two rounds would leave more than a least window's worth of them.
    pub fn is_long_queue(&self, waiting: usize) -> bool {
        waiting > 2 * self.running + self.least_size as usize
    }

    /// Whether a person would notice that delay.
    pub fn is_noticed(&self, delay: Duration) -> bool {
        let usual = 2.0 * self.calm_delay.unwrap_or(0.0);
        delay.as_secs_f64() > usual.max(UNNOTICED_DELAY * self.least_target)
    }

    /// For a node that has just become crowded.
    pub fn restart(&mut self) {
        self.size = self.least_size + self.running as f64;
        (self.delay, self.late_at_smallest) = (self.calm_delay.unwrap_or(0.0), 0.0);
        self.reset_target();
    }

    /// For a node that has just become overloaded. A slump may have raised it for a queue.
    pub fn reset_target(&mut self) {
        self.target = (2.0 * self.calm_delay.unwrap_or(0.0)).max(self.least_target);
    }

    pub fn free(&self) -> usize {
        (self.size as usize).saturating_sub(self.running)
    }

    pub fn free_for_modest(&self) -> usize {
        (self.size as usize).saturating_sub(self.running - self.greedy_running)
    }

    /// How long an operation that begins now takes up room.
    pub fn pass_lifetime(&self) -> Duration {
        Duration::from_secs_f64(PASS_LIFETIME_IN_SLOW_TIMES * self.slow_call_time)
            .clamp(MIN_PASS_LIFETIME, crate::CALL_TIMEOUT)
    }

    /// For one greedy account.
    pub fn greedy_limit(&self) -> usize {
        match self.rates_at < self.has_modest_until {
            true => (GREEDY_OPERATIONS * self.target / self.least_target) as usize,
            false => usize::MAX,
        }
    }

    /// Whether more operations would only wait longer.
    pub fn is_at_capacity(&self) -> bool {
        SETTLED_DELAY.contains(&(self.delay / self.target))
    }

    /// Whether it keeps a queue, which may be what delays the other windows' operations.
    pub fn keeps_a_queue(&self) -> bool {
        self.running as f64 > 1.5 * self.least_size
            && self.delay >= SETTLED_DELAY.start * self.target
    }

    pub fn has_slumped(&self, now: Duration) -> bool {
        now < self.grace_ends && !self.is_outpaced()
    }

    fn is_outpaced(&self) -> bool {
        self.arrival_rate > OUTPACING_FACTOR * self.best_rate
    }

    pub fn tick(&mut self, now: Duration, is_overloaded: bool, any_keeps_a_queue: bool) {
        self.age_rates(now);
        let is_slump = self.free() <= self.running / 2
            && self.recent_rate < SLUMP_SHARE * self.usual_rate
            && !is_overloaded
            && !self.is_outpaced();
        if is_slump {
            self.grace_ends = now + SLUMP_GRACE;
        }
        if is_slump || self.late_at_smallest >= PRESENT_OPERATIONS && !any_keeps_a_queue {
            (self.target, self.late_at_smallest) = (self.target.max(2.0 * self.delay), 0.0);
        }
    }

    pub fn count_arrival(&mut self, now: Duration) {
        self.age_rates(now);
        self.arrival_rate += 1.0 / self.recent_seconds;
    }

    /// For any operation that ends.
    pub fn count_answer(&mut self, now: Duration, is_greedy: bool) {
        self.age_rates(now);
        self.recent_rate += 1.0 / self.recent_seconds;
        self.usual_rate += 1.0 / USUAL_SECONDS;
        self.slow_call_time *= 1.0 - 1.0 / SLOW_CALL_OPERATIONS;
        self.best_rate = self.best_rate.max(self.recent_rate);
        if !is_greedy {
            self.has_modest_until = now + MODEST_MEMORY;
        }
    }

    /// It outweighs whatever its operation may add to the window, however high the target is.
    pub fn note_slow_call(&mut self, took: Duration) {
        let took = took.min(crate::CALL_TIMEOUT);
        self.slow_call_time += took.as_secs_f64() / SLOW_CALL_OPERATIONS;
        let excess = 1.0 + took.div_duration_f64(SLOW_CALL_DURATION);
        self.size = (self.size - GAIN * excess).max(self.least_size);
    }

    /// For a modest operation. Unless the node is calm, it may have waited behind the node's others.
    pub fn note_uncrowded_delay(&mut self, delay: Duration, is_calm: bool) {
        let delay = delay.as_secs_f64();
        let calm = self.calm_delay.get_or_insert(delay);
        if !is_calm && delay > *calm {
            return;
        }
        let longest = MAX_COUNTED_DELAY * calm.max(self.least_target);
        *calm += (delay.min(longest) - *calm) / CALM_OPERATIONS;
    }

    /// A greedy account may be slow because the active holds it back, so it never shrinks the window.
    pub fn note_delay(&mut self, now: Duration, delay: Duration, is_greedy: bool, is_wanted: bool) {
        if self.calm_delay.is_none() {
            // The very first answer has waited behind no other.
            self.note_uncrowded_delay(delay, true);
            self.reset_target();
            self.delay = delay.as_secs_f64();
        }
        let targets = (delay.as_secs_f64() / self.target).min(MAX_COUNTED_DELAY);
        if targets < 1.0 && is_wanted {
            self.size += GAIN * (1.0 - targets);
        }
        if is_greedy {
            return;
        }
        if targets > 1.0 && !self.has_slumped(now) {
            let excess = (delay.as_secs_f64() / self.target).min(MAX_PENALISED_DELAY) - 1.0;
            self.size = (self.size - GAIN * excess).max(self.least_size);
        }
        self.delay += (targets * self.target - self.delay) / PRESENT_OPERATIONS;
        let is_late = self.size < self.least_size + 1.0 && self.delay > self.target;
        self.late_at_smallest = f64::from(is_late) * (self.late_at_smallest + 1.0);
        self.target = self.target.min((3.0 * self.delay).max(self.least_target));
    }

    fn age_rates(&mut self, now: Duration) {
        let passed = now.saturating_sub(std::mem::replace(&mut self.rates_at, now));
        let recent = (-passed.as_secs_f64() / self.recent_seconds).exp();
        self.recent_rate *= recent;
        self.arrival_rate *= recent;
        self.best_rate *= (-passed.as_secs_f64() / BEST_SECONDS).exp();
        self.usual_rate *= (-passed.as_secs_f64() / USUAL_SECONDS).exp();
    }
}
