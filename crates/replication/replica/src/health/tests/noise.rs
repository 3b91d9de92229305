//! Fleets whose machines stall at random, timed to the microsecond. Each node is preferred by 16
//! databases, which leave it and return by the rules of `succession`.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const ACTIVES: u32 = 16;
const MS: Duration = Duration::from_millis(1);
const MINUTE: Duration = Duration::from_secs(60);
const ONE_WAY: Duration = Duration::from_micros(1_500);
const WRITE_EVERY: Duration = Duration::from_millis(15);
const WRITE_TIME: Duration = Duration::from_millis(1);

enum Event {
    Tick,
    Hear(usize, HealthMessage),
    BeginWrite,
    EndWrite(LogWrite),
    Patrol,
    /// Other tenants begin to take the processors.
    Robbery,
    /// Within a robbery that lasts until then.
    Freeze(Duration),
}

#[derive(Default)]
struct Server {
    health: Health,
    frozen_until: Duration,
    disk_hangs_until: Duration,
    robbed_every: Duration,
    is_far: bool,
    is_dead: bool,
    actives_away: u32,
    left_at: Duration,
}

struct NoisyFleet {
    now: Duration,
    random: ChaCha8Rng,
    servers: Vec<Server>,
    queue: BinaryHeap<Reverse<(Duration, u64, usize)>>,
    events: Vec<Option<(usize, Event)>>,
    free_events: Vec<usize>,
    sequence: u64,
    switchovers: u32,
}

impl NoisyFleet {
    /// Some servers are robbed far more often than the median one.
    fn new(size: usize, robbed_every: Option<Duration>, seed: u64) -> Self {
        let mut fleet = Self {
            now: Duration::ZERO,
            random: ChaCha8Rng::seed_from_u64(seed),
            servers: Vec::from_iter((0..size).map(|_| Server::default())),
            queue: BinaryHeap::new(),
            events: Vec::new(),
            free_events: Vec::new(),
            sequence: 0,
            switchovers: 0,
        };
        let nodes = Vec::from_iter((0..size as u32).map(NodeId));
        for node in 0..size {
            (fleet.servers[node].health).start(nodes[node], &nodes, Duration::ZERO);
            for event in [Event::Tick, Event::BeginWrite, Event::Patrol] {
                let phase = fleet.between(0, 60);
                fleet.after(phase, node, event);
            }
            if let Some(every) = robbed_every {
                fleet.servers[node].robbed_every = fleet.log_normal(every);
                fleet.plan_robbery(node);
            }
        }
        fleet
    }

    fn between(&mut self, least_ms: u64, most_ms: u64) -> Duration {
        Duration::from_micros(self.random.random_range(least_ms * 1000..most_ms * 1000))
    }

    /// One in a hundred is ten times the median.
    fn log_normal(&mut self, median: Duration) -> Duration {
        let normal = (0..12).map(|_| self.random.random::<f64>()).sum::<f64>() - 6.0;
        median.mul_f64(normal.exp())
    }

    fn plan_robbery(&mut self, node: usize) {
        let times = -(1.0 - self.random.random::<f64>()).ln();
        self.after(
            self.servers[node].robbed_every.mul_f64(times),
            node,
            Event::Robbery,
        );
    }

    fn after(&mut self, delay: Duration, node: usize, event: Event) {
        let slot = self.free_events.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() - 1
        });
        self.events[slot] = Some((node, event));
        self.sequence += 1;
        self.queue
            .push(Reverse((self.now + delay, self.sequence, slot)));
    }

    /// Returns the switchovers in that time.
    fn run_for(&mut self, time: Duration) -> u32 {
        let (end, before) = (self.now + time, self.switchovers);
        while let Some(&Reverse((at, _, slot))) = self.queue.peek().filter(|it| it.0.0 <= end) {
            self.queue.pop();
            self.free_events.push(slot);
            self.now = at;
            let (node, event) = self.events[slot].take().unwrap();
            self.handle(node, event);
        }
        self.now = end;
        self.switchovers - before
    }

    fn handle(&mut self, node: usize, event: Event) {
        let (now, server) = (self.now, &self.servers[node]);
        let busy_until = match event {
            Event::EndWrite(_) => server.frozen_until.max(server.disk_hangs_until),
            _ => server.frozen_until,
        };
        if server.is_dead {
            return;
        }
        if now < busy_until {
            return self.after(busy_until - now, node, event);
        }
        match event {
            Event::Tick => {
                let link =
                    |to: NodeId| (!self.servers[to.0 as usize].is_dead).then(PacketCounts::default);
                let (actions, wait) = server.health.tick(now, link);
                self.act(node, actions);
                let jitter = self.between(0, 1);
                self.after(wait + jitter, node, Event::Tick);
            }
            Event::Hear(from, message) => {
                let actions = server.health.receive(now, NodeId(from as u32), message);
                self.act(node, actions);
            }
            Event::BeginWrite => {
                let write = server.health.begin_log_write(DATABASE, now);
                self.after(WRITE_TIME, node, Event::EndWrite(write));
            }
            Event::EndWrite(write) => {
                write.end(now);
                self.after(WRITE_EVERY, node, Event::BeginWrite);
            }
            Event::Patrol => {
                if server.actives_away > 0 && server.health.allow_return(server.left_at, now) {
                    self.servers[node].actives_away -= 1;
                    self.switchovers += 1;
                }
                self.take_over(node);
                self.after(crate::PATROL, node, Event::Patrol);
            }
            Event::Robbery => {
                let length = self.log_normal(1_500 * MS);
                self.after(Duration::ZERO, node, Event::Freeze(now + length));
                self.plan_robbery(node);
            }
            Event::Freeze(until) if now < until => {
                let (frozen, running) = (self.between(40, 240), self.between(20, 200));
                self.servers[node].frozen_until = now + frozen;
                self.after(frozen + running, node, Event::Freeze(until));
            }
            Event::Freeze(_) => {}
        }
    }

    fn act(&mut self, node: usize, actions: HealthActions) {
        for (to, message) in actions.messages {
            let is_long = self.servers[node].is_far != self.servers[to.0 as usize].is_far;
            let way = if is_long { 30 * MS } else { ONE_WAY };
            self.after(way, to.0 as usize, Event::Hear(node, message));
        }
        if actions.has_changed {
            self.take_over(node);
        }
    }

    /// Any node stands for a suspect's passives, so one hasty node is enough to move all its actives.
    fn take_over(&mut self, passive: usize) {
        let health = self.servers[passive].health.clone();
        for suspect in health.suspects().into_keys() {
            let server = &mut self.servers[suspect.0 as usize];
            let is_other = suspect.0 as usize != passive;
            if is_other && server.actives_away < ACTIVES && !health.may_pass(suspect) {
                self.switchovers += ACTIVES - server.actives_away;
                (server.actives_away, server.left_at) = (ACTIVES, self.now);
            }
        }
    }

    /// How long after the sickness has begun the server's actives leave.
    fn time_to_leave(&mut self, node: usize, sicken: fn(&mut Server, Duration)) -> Duration {
        let began_at = self.now;
        sicken(&mut self.servers[node], began_at + MINUTE);
        while self.servers[node].actives_away < ACTIVES && self.now < began_at + MINUTE {
            self.run_for(MS);
        }
        self.now - began_at
    }
}

const SUDDEN_SICKNESSES: [fn(&mut Server, Duration); 2] = [
    |it, until| it.frozen_until = until,
    |it, until| it.disk_hangs_until = until,
];

/// The switchover comes on top of that.
#[test]
fn on_quiet_machines_a_sick_active_is_known_within_125_ms() {
    for size in [3, 4, 12] {
        let mut times = Vec::new();
        for seed in 0..20 {
            let mut fleet = NoisyFleet::new(size, None, seed);
            assert_eq!(fleet.run_for(MINUTE + 2 * SECOND), 0);
            times.push(fleet.time_to_leave(1, SUDDEN_SICKNESSES[seed as usize % 2]));
        }
        times.sort();
        println!(
            "{size} nodes: median {:?}, worst {:?}",
            times[10], times[19]
        );
        assert!(times[19] <= 125 * MS, "{size} nodes: {times:?}");
    }
}

#[test]
fn one_hiccup_makes_the_judges_as_patient_as_on_noisy_machines_for_two_minutes() {
    for (since_hiccup, switchovers) in [(MINUTE, 0), (3 * MINUTE, ACTIVES)] {
        let mut fleet = NoisyFleet::new(3, None, 0);
        fleet.run_for(10 * SECOND);
        fleet.servers[2].frozen_until = fleet.now + 125 * MS;
        assert_eq!(fleet.run_for(since_hiccup), 0);
        fleet.servers[1].frozen_until = fleet.now + 125 * MS;
        assert_eq!(fleet.run_for(SECOND), switchovers);
    }
}

/// The noise is that of journal/many-machines.md: waits of 40 to 240 ms, in robberies of seconds.
fn switchovers_by_minute(minutes: usize, seed: u64) -> (Vec<u32>, NoisyFleet) {
    let mut fleet = NoisyFleet::new(150, Some(ROBBED_EVERY), seed);
    let counts = Vec::from_iter((0..minutes).map(|_| fleet.run_for(MINUTE)));
    let suspicions: u64 = (fleet.servers.iter().map(|it| it.health.times_suspected())).sum();
    println!("seed {seed}: {suspicions} suspicions, and these switchovers by minute: {counts:?}");
    assert!(suspicions >= 12 * minutes as u64, "the fleet was too quiet");
    (counts, fleet)
}

const ROBBED_EVERY: Duration = Duration::from_secs(660);
/// A fleet that has just started knows nothing of its noise.
const LEARNING_MINUTES: usize = 5;

#[test]
fn a_noisy_fleet_makes_under_five_switchovers_a_minute_and_still_leaves_a_sick_server() {
    let (counts, mut fleet) = switchovers_by_minute(LEARNING_MINUTES + 15, 0);
    assert!(counts[LEARNING_MINUTES..].iter().sum::<u32>() < 5 * 15);
    for (node, sicken) in [40, 90].into_iter().zip(SUDDEN_SICKNESSES) {
        assert_eq!(fleet.servers[node].actives_away, 0);
        let took = fleet.time_to_leave(node, sicken);
        println!("a sick server is left after {took:?}");
        assert!(took < 3 * SECOND / 2);
    }
}

#[test]
#[ignore = "it takes minutes"]
fn so_it_does_for_an_hour_on_other_seeds() {
    for seed in 1..=3 {
        let (counts, _) = switchovers_by_minute(LEARNING_MINUTES + 60, seed);
        assert!(counts[LEARNING_MINUTES..].iter().sum::<u32>() < 5 * 60);
    }
}

/// Three sites of three, of which the last is 60 ms away.
fn fleet_with_a_far_site(seed: u64) -> NoisyFleet {
    let mut fleet = NoisyFleet::new(9, None, seed);
    let info = |id| crate::NodeInfo {
        site: Some(crate::SiteId(id / 3)),
        ..crate::NodeInfo::alone(NodeId(id))
    };
    let sites = Sites::of(&Vec::from_iter((0..9).map(info)));
    for (node, server) in fleet.servers.iter_mut().enumerate() {
        server.health.set_sites(sites.clone());
        server.is_far = node >= 6;
    }
    fleet
}

#[test]
fn distance_makes_no_suspect_and_all_know_the_far_site_even_after_a_near_one_is_lost() {
    for seed in 0..4 {
        let mut fleet = fleet_with_a_far_site(seed);
        let run = |fleet: &mut NoisyFleet, time| {
            fleet.run_for(time);
            for server in fleet.servers.iter().filter(|it| !it.is_dead) {
                assert_eq!(*server.health.far_nodes(), [6, 7, 8].map(NodeId).into());
                assert_eq!(server.health.times_suspected(), 0);
            }
        };
        run(&mut fleet, 5 * SECOND);
        run(&mut fleet, 2 * MINUTE);
        (0..3).for_each(|node| fleet.servers[node].is_dead = true);
        fleet.run_for(SECOND);
        for server in &fleet.servers {
            (0..3).for_each(|node| server.health.peer_down(fleet.now, NodeId(node)));
        }
        run(&mut fleet, 2 * MINUTE);
    }
}

#[test]
fn a_sick_node_is_found_in_a_far_site_too() {
    for (node, within) in [(1, 130 * MS), (7, 400 * MS)] {
        for sicken in SUDDEN_SICKNESSES {
            let mut fleet = fleet_with_a_far_site(0);
            fleet.run_for(MINUTE + 2 * SECOND);
            let took = fleet.time_to_leave(node, sicken);
            assert!(took <= within, "node {node}: {took:?}");
        }
    }
}
