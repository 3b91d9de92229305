//! The time of day by two nodes' clocks, so that one wrong clock decides nothing.
//!
//! Each node reads a few other clocks every two seconds, and carries the readings forward on its
//! monotonic clock. Its own wall clock is one vote among them.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use candor_archive::UnixMs;
use candor_replica::NodeId;
use futures_util::future::join_all;
use parking_lot::RwLock;
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::node_state::NodeState;
use crate::peers::Peers;
use crate::wire::{Question, Response};

const ASK_EVERY: Duration = Duration::from_secs(2);
/// A node that has just found its peers should not be without the time for long.
const ASK_AT_FIRST_EVERY: Duration = Duration::from_millis(100);
const FIRST_READINGS_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_OTHER_CLOCKS: usize = 4;

/// For dating the log.
const FINE: Precision = Precision {
    max_skew: Duration::from_millis(300),
    max_round_trip: Duration::from_millis(200),
    reading_lifetime: Duration::from_secs(8),
};
/// For periods of hours and days. A busy node, and clocks that nothing synchronises, still meet it.
const COARSE: Precision = Precision {
    max_skew: Duration::from_secs(120),
    max_round_trip: Duration::from_secs(2),
    reading_lifetime: Duration::from_secs(60),
};

struct Precision {
    /// Clocks that differ by no more than this agree.
    max_skew: Duration,
    /// A slower answer says too little about the time.
    max_round_trip: Duration,
    reading_lifetime: Duration,
}

/// What a few other clocks showed, and when.
struct Readings {
    precision: Precision,
    by_node: BTreeMap<NodeId, (Instant, UnixMs)>,
}

impl Readings {
    fn new(precision: Precision) -> Self {
        let by_node = BTreeMap::new();
        Self { precision, by_node }
    }

    /// A reading stays until it is too old, since answers are all slow while this node is busy.
    fn note(&mut self, node: NodeId, asked_at: Instant, took: Duration, time: UnixMs) {
        let lifetime = self.precision.reading_lifetime;
        (self.by_node).retain(|_, (read_at, _)| read_at.elapsed() < lifetime);
        if took < self.precision.max_round_trip {
            self.by_node.insert(node, (asked_at + took / 2, time));
        }
    }

    /// The time that the most clocks agree on, if two do. `own` wins a tie.
    fn agreed(&self, own: UnixMs) -> Option<UnixMs> {
        let others = self.by_node.values().filter_map(|(read_at, time)| {
            let age = read_at.elapsed();
            let now = UnixMs(time.0.saturating_add(age.as_millis() as u64));
            (age < self.precision.reading_lifetime).then_some(now)
        });
        let clocks = Vec::from_iter(others.rev().chain([own]));
        let max_skew_ms = self.precision.max_skew.as_millis() as u64;
        let votes = |time: &UnixMs| {
            let agrees = |other: &&UnixMs| time.0.abs_diff(other.0) <= max_skew_ms;
            clocks.iter().filter(agrees).count()
        };
        let best = clocks.iter().copied().max_by_key(votes)?;
        (votes(&best) > 1).then_some(best)
    }

    /// From the earliest to the latest of the clocks that agree. If one of them is right, the true time
    /// lies in between. Readings count both as they were taken and as carried forward, since this
    /// node's monotonic clock may race.
    fn agreed_range(&self, own: UnixMs) -> Option<RangeInclusive<u64>> {
        let (agreed, max_skew_ms) = (
            self.agreed(own)?,
            self.precision.max_skew.as_millis() as u64,
        );
        let others = (self.by_node.values()).map(|(read_at, time)| (*time, read_at.elapsed()));
        let clocks = (others.chain([(own, Duration::ZERO)]))
            .filter(|(_, age)| *age < self.precision.reading_lifetime)
            .map(|(time, age)| (time.0, time.0.saturating_add(age.as_millis() as u64)))
            .filter(|(_, now)| now.abs_diff(agreed.0) <= max_skew_ms);
        let (read, carried): (Vec<_>, Vec<_>) = clocks.unzip();
        let range = *read.iter().min()?..=*carried.iter().max()?;
        (read.len() > 1).then_some(range)
    }
}

pub(crate) struct Clocks {
    fine: RwLock<Readings>,
    coarse: RwLock<Readings>,
    pub link_came_up: Notify,
}

impl Default for Clocks {
    fn default() -> Self {
        Self {
            fine: RwLock::new(Readings::new(FINE)),
            coarse: RwLock::new(Readings::new(COARSE)),
            link_came_up: Notify::new(),
        }
    }
}

impl NodeState {
    /// The time on which two nodes agree within 300 ms. `None` if no two do.
    pub fn agreed_time(&self) -> Option<UnixMs> {
        self.clocks.fine.read().agreed(UnixMs::now())
    }

    /// The time on which two nodes agree within two minutes. Without one, put the decision off.
    pub fn agreed_unix_seconds(&self) -> Option<u64> {
        let agreed = self.clocks.coarse.read().agreed(UnixMs::now())?;
        Some(agreed.0 / 1000)
    }

    /// The same, for a caller that may come just after the node has started. The wait is short.
    /// Clocks that agree closely outvote one that is a minute off, which is long for an OAuth token.
    pub async fn await_agreed_unix_seconds(&self) -> Option<u64> {
        let began = Instant::now();
        while self.clocks.coarse.read().by_node.len() < 2
            && self.agreed_unix_seconds().is_none()
            && began.elapsed() < FIRST_READINGS_TIMEOUT
        {
            tokio::time::sleep(ASK_AT_FIRST_EVERY).await;
        }
        let roughly = self.agreed_unix_seconds()?;
        let is_near = |time: &u64| time.abs_diff(roughly) <= COARSE.max_skew.as_secs();
        let closely = self.agreed_time().map(|it| it.0 / 1000);
        Some(closely.filter(is_near).unwrap_or(roughly))
    }

    /// Bounds on the true time, for a period that must not end early: begin it at the upper, and end
    /// it by the lower.
    pub fn unix_seconds_range(&self) -> Option<RangeInclusive<u64>> {
        let range = self.clocks.coarse.read().agreed_range(UnixMs::now())?;
        Some(range.start() / 1000..=range.end() / 1000)
    }
}

impl Peers {
    /// A few nodes that are up, so that each node is asked by as few. Those that it pings come first,
    /// since a question to any other would keep that link from dozing.
    fn clock_peers(&self) -> Vec<NodeId> {
        let mut peers = self.node.nodes().to_vec();
        peers.retain(|&it| it != self.node.me() && self.is_up(it));
        let partners = self.node.health.partners();
        peers.sort_by_key(|&it| (!partners.contains(&it), it < self.node.me(), it));
        peers.truncate(MAX_OTHER_CLOCKS);
        peers
    }

    async fn read_clock(&self, node: NodeId) {
        let (clocks, asked_at) = (&self.node.clocks, Instant::now());
        let asking = timeout(COARSE.max_round_trip, self.ask(node, Question::Time));
        if let Ok(Response::Time(time)) = asking.await {
            let took = asked_at.elapsed();
            for readings in [&clocks.fine, &clocks.coarse] {
                readings.write().note(node, asked_at, took, time);
            }
        }
    }
}

pub(crate) async fn read_other_clocks(peers: Arc<Peers>) {
    let clocks = &peers.node.clocks;
    let (mut asked, mut changed_at) = (Vec::new(), Instant::now());
    loop {
        if std::mem::replace(&mut asked, peers.clock_peers()) != asked {
            changed_at = Instant::now();
        }
        join_all(asked.iter().map(|&node| peers.read_clock(node))).await;
        let is_early = clocks.fine.read().by_node.len() < 2 && changed_at.elapsed() < ASK_EVERY;
        let pause = match is_early {
            true => ASK_AT_FIRST_EVERY,
            false => ASK_EVERY,
        };
        // After a power cut, mail may flow as soon as the last node is up.
        _ = timeout(pause, clocks.link_came_up.notified()).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_MS: u64 = 3_600_000;

    fn agreed_hour(precision: Precision, own_ms: u64, others_ms: &[u64]) -> Option<u64> {
        let mut readings = Readings::new(precision);
        for (node, &time) in (1..).map(NodeId).zip(others_ms) {
            readings.note(node, Instant::now(), Duration::ZERO, UnixMs(time));
        }
        readings.agreed(UnixMs(own_ms)).map(|it| it.0 / HOUR_MS)
    }

    #[test]
    fn one_wrong_clock_is_outvoted() {
        let (right, wrong) = (5 * HOUR_MS, 9 * HOUR_MS);
        assert_eq!(agreed_hour(FINE, wrong, &[right, right + 10]), Some(5));
        assert_eq!(agreed_hour(COARSE, right, &[wrong, right + 10]), Some(5));
        assert_eq!(agreed_hour(COARSE, wrong, &[right]), None);
        assert_eq!(agreed_hour(COARSE, right, &[]), None);
    }

    #[test]
    fn a_nodes_own_clock_wins_a_tie() {
        let mut readings = Readings::new(COARSE);
        for (node, time) in [(1, 5010), (2, 5020)] {
            readings.note(NodeId(node), Instant::now(), Duration::ZERO, UnixMs(time));
        }
        assert_eq!(readings.agreed(UnixMs(5000)), Some(UnixMs(5000)));
    }

    #[test]
    fn clocks_that_are_seconds_apart_agree_only_coarsely() {
        assert_eq!(agreed_hour(FINE, 0, &[20_000, 40_000]), None);
        assert_eq!(agreed_hour(COARSE, 0, &[20_000, 40_000]), Some(0));
    }

    #[test]
    fn slow_answers_leave_a_wrong_clock_outvoted() {
        let (mut readings, asked_at) = (Readings::new(FINE), Instant::now());
        for took in [Duration::ZERO, FINE.max_round_trip] {
            for node in [1, 2].map(NodeId) {
                readings.note(node, asked_at, took, UnixMs(0));
            }
        }
        let agreed = readings.agreed(UnixMs::now());
        assert!(agreed.is_some_and(|it| u128::from(it.0) < FINE.reading_lifetime.as_millis()));
    }
}
