//! How far away the other sites are, and which of them is *far*: `journal/measuring-distance.md`.
//!
//! Twice a second a node pings one node of each other site, in turn. The site's *distance* is the
//! least of the latest round trips, which one slow node cannot raise. A crowd on all its nodes can,
//! so the *settled* distance rises only when the round trips are steady, or after many minutes.
//! A site is far if another's settled distance is much less. Its own nodes cannot see that, so the
//! near ones tell them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use crate::{NodeId, SiteId, Sites};

/// Just under an idle tick.
const PROBE_EVERY: Duration = Duration::from_millis(450);
const KEEP_ROUND_TRIPS_FOR: Duration = Duration::from_secs(5);
const MAX_ROUND_TRIPS: usize = 32;
/// A site is called far or near only by round trips that were spread over this long.
const SETTLES_AFTER: Duration = Duration::from_secs(3);
/// Round trips are steady if none is longer than the least by over this part of it. Queues vary more.
const STEADY_WITHIN_ONE_IN: u32 = 4;
/// Until then, round trips that are longer and unsteady count as a crowd, and not as a longer way.
const CROWD_LASTS: Duration = Duration::from_secs(600);
const FAR_FROM: Duration = Duration::from_millis(20);
const TIMES_FARTHER: u32 = 4;
/// Anything longer is sickness, wherever the site is.
const MAX_DISTANCE: Duration = Duration::from_millis(300);
const WORD_LASTS: Duration = Duration::from_secs(10);
/// Marks the number of a ping as a probe's. The rest is the time of sending, in microseconds.
const PROBE: u64 = 1 << 63;

#[derive(Default)]
pub(super) struct Distances {
    sites: Sites,
    by_site: BTreeMap<SiteId, Site>,
    /// A near node has said that this one's site is far.
    is_far_until: Duration,
    /// The nodes of the far sites, as of the last tick.
    pub far_nodes: Arc<BTreeSet<NodeId>>,
}

#[derive(Default)]
struct Site {
    round_trips: VecDeque<RoundTrip>,
    /// It outlasts the site's loss, so that a far site stays far beside the one near site that is left.
    settled_distance: Option<Duration>,
    /// Since when every round trip has been well above the settled distance.
    longer_since: Option<Duration>,
    last_probe: Option<(NodeId, Duration)>,
}

struct RoundTrip {
    node: NodeId,
    ended_at: Duration,
    took: Duration,
}

pub(super) fn is_probe(number: u64) -> bool {
    number & PROBE != 0
}

impl Site {
    fn distance(&self) -> Option<Duration> {
        let least = self.round_trips.iter().map(|it| it.took).min()?;
        Some(least.min(MAX_DISTANCE))
    }

    fn settle(&mut self, now: Duration) {
        let Some(distance) = self.distance() else {
            return;
        };
        let is_like =
            |time: Duration, least: Duration| time <= least + least / STEADY_WITHIN_ONE_IN;
        let is_steady = self.round_trips.iter().all(|it| is_like(it.took, distance));
        let settled = *self.settled_distance.get_or_insert(distance);
        if is_like(distance, settled) {
            (self.settled_distance, self.longer_since) = (Some(distance.min(settled)), None);
        } else if is_steady || now >= *self.longer_since.get_or_insert(now) + CROWD_LASTS {
            (self.settled_distance, self.longer_since) = (Some(distance), None);
        }
    }
}

impl Distances {
    pub fn sites(&self) -> &Sites {
        &self.sites
    }

    pub fn set_sites(&mut self, sites: Sites) {
        // The numbers of the sites may have changed.
        if self.sites != sites {
            (self.sites, self.by_site) = (sites, BTreeMap::new());
        }
    }

    /// Zero for a node in this site, and for one whose site has not been measured.
    pub fn to(&self, node: NodeId) -> Duration {
        let site = (self.sites.site_of(node)).and_then(|it| self.by_site.get(&it));
        let distance = site.and_then(|it| it.distance().or(it.settled_distance));
        distance.unwrap_or_default()
    }

    /// Whether that node's site is far, by this node's own measurements.
    pub fn finds_far(&self, node: NodeId) -> bool {
        let settled = |site| self.by_site.get(&site)?.settled_distance;
        let nearest = self
            .by_site
            .values()
            .filter_map(|it| it.settled_distance)
            .min();
        let both = self.sites.site_of(node).and_then(settled).zip(nearest);
        both.is_some_and(|(its, nearest)| its >= FAR_FROM.max(nearest * TIMES_FARTHER))
    }

    pub fn hear_that_this_site_is_far(&mut self, now: Duration) {
        self.is_far_until = now + WORD_LASTS;
    }

    pub fn answered(&mut self, now: Duration, node: NodeId, number: u64) {
        let Some(site) = (self.sites.site_of(node)).and_then(|it| self.by_site.get_mut(&it)) else {
            return;
        };
        let took = now.saturating_sub(Duration::from_micros(number & !PROBE));
        (site.round_trips).retain(|it| now < it.ended_at + KEEP_ROUND_TRIPS_FOR);
        if site.round_trips.len() >= MAX_ROUND_TRIPS {
            site.round_trips.pop_front();
        }
        site.round_trips.push_back(RoundTrip {
            node,
            ended_at: now,
            took,
        });
        if now >= site.round_trips[0].ended_at + SETTLES_AFTER {
            site.settle(now);
        }
    }

    /// It may come back by another way.
    pub fn peer_down(&mut self, node: NodeId) {
        for site in self.by_site.values_mut() {
            site.round_trips.retain(|it| it.node != node);
        }
    }

    /// Returns the probes to send, with their numbers.
    pub fn tick(
        &mut self,
        now: Duration,
        me: NodeId,
        nodes: &[NodeId],
        is_up: impl Fn(NodeId) -> bool,
    ) -> Vec<(NodeId, u64)> {
        let mut members = BTreeMap::<_, Vec<_>>::new();
        for &node in nodes.iter().filter(|&&it| self.sites.are_apart(me, it)) {
            members
                .entry(self.sites.site_of(node))
                .or_default()
                .push(node);
        }
        let mut probes = Vec::new();
        for (id, mut nodes) in members
            .into_iter()
            .filter_map(|(id, nodes)| Some((id?, nodes)))
        {
            let site = self.by_site.entry(id).or_default();
            // Until one is answered, the pings of partners there would pass for slow.
            let is_due = site.round_trips.is_empty()
                || site.last_probe.is_none_or(|it| now >= it.1 + PROBE_EVERY);
            let last = site
                .last_probe
                .and_then(|last| nodes.iter().position(|&it| it == last.0));
            let first = last.map_or(me.0 as usize, |it| it + 1) % nodes.len();
            nodes.rotate_left(first);
            if is_due && let Some(node) = nodes.into_iter().find(|&it| is_up(it)) {
                site.last_probe = Some((node, now));
                probes.push((node, PROBE | now.as_micros() as u64));
            }
        }
        let mut far = BTreeSet::from_iter(nodes.iter().copied().filter(|&it| self.finds_far(it)));
        // Two pairs of near sites find each other far. Then neither takes the other's word.
        if far.is_empty() && now < self.is_far_until {
            far.extend(
                nodes
                    .iter()
                    .filter(|&&it| self.sites.site_of(it) == self.sites.site_of(me)),
            );
        }
        self.far_nodes = Arc::new(far);
        probes
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeInfo;

    const MS: Duration = Duration::from_millis(1);
    const SECOND: Duration = Duration::from_secs(1);
    const NODES: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];
    const CROWDED_MS: [u32; 5] = [140, 35, 260, 60, 90];

    /// The first of three nodes, each in its own site. The second is always 3 ms away.
    struct Prober {
        distances: Distances,
        now: Duration,
    }

    impl Prober {
        fn new() -> Self {
            let info = |node: NodeId| NodeInfo {
                site: Some(SiteId(node.0 as _)),
                ..NodeInfo::alone(node)
            };
            let mut distances = Distances::default();
            distances.set_sites(Sites::of(&NODES.map(info)));
            let now = Duration::ZERO;
            Self { distances, now }
        }

        /// The third node's round trips take these times in turn. Returns whether it was ever far.
        fn run_for(&mut self, time: Duration, third_ms: &[u32]) -> bool {
            let (end, mut was_far) = (self.now + time, false);
            let mut third_ms = third_ms.iter().cycle();
            while self.now < end {
                for (node, number) in self.distances.tick(self.now, NODES[0], &NODES, |_| true) {
                    let ms = if node == NODES[2] {
                        third_ms.next()
                    } else {
                        None
                    };
                    (self.distances).answered(self.now + MS * *ms.unwrap_or(&3), node, number);
                }
                was_far |= self.distances.finds_far(NODES[2]);
                self.now += SECOND / 2;
            }
            was_far
        }
    }

    #[test]
    fn a_crowded_site_is_not_far() {
        let mut prober = Prober::new();
        assert!(!prober.run_for(10 * SECOND, &[3]));
        for _ in 0..3 {
            assert!(!prober.run_for(CROWD_LASTS / 2, &CROWDED_MS));
            assert!(!prober.run_for(SECOND, &[3]));
        }
    }

    #[test]
    fn a_longer_way_is_noticed_in_seconds_if_it_is_steady_and_so_is_its_end() {
        let mut prober = Prober::new();
        assert!(!prober.run_for(10 * SECOND, &[3]));
        assert!(prober.run_for(7 * SECOND, &[60, 64, 61]));
        prober.run_for(SECOND, &[3]);
        assert!(!prober.run_for(SECOND, &[3]));
    }

    #[test]
    fn an_unsteady_one_is_noticed_at_last() {
        let mut prober = Prober::new();
        assert!(!prober.run_for(10 * SECOND, &[3]));
        assert!(prober.run_for(CROWD_LASTS + 7 * SECOND, &CROWDED_MS));
    }
}
