//! Whole fleets of [`Health`], without copies. The simulator has those, on a few nodes.

use std::collections::BTreeSet;

use super::*;

mod noise;

const STEP: Duration = Duration::from_millis(20);
const SECOND: Duration = Duration::from_secs(1);
const DATABASE: DatabaseId = DatabaseId(0);

#[derive(Default)]
struct Machine {
    health: Health,
    tick_at: Duration,
    is_idle: bool,
    is_dead: bool,
    log_write_time: Duration,
    log_write: Option<(LogWrite, Duration)>,
    link_delay: Duration,
    /// Of the hundred packets that it sends to each node in a step.
    losing: u32,
    packets: PacketCounts,
    messages_sent: u32,
}

struct Fleet {
    now: Duration,
    machines: Vec<Machine>,
    /// By time of arrival: from, to, and what.
    under_way: BTreeMap<Duration, Vec<(usize, usize, HealthMessage)>>,
}

impl Fleet {
    fn new(size: u32) -> Self {
        let nodes: Vec<_> = (0..size).map(NodeId).collect();
        let start = |&node: &NodeId| {
            let machine = Machine::default();
            machine.health.start(node, &nodes, Duration::ZERO);
            machine
        };
        let mut fleet = Self {
            now: Duration::ZERO,
            machines: nodes.iter().map(start).collect(),
            under_way: BTreeMap::new(),
        };
        fleet.run_for(2 * SECOND);
        fleet
    }

    fn run_for(&mut self, time: Duration) {
        for _ in 0..time.div_duration_f32(STEP) as u32 {
            self.now += STEP;
            (0..self.machines.len()).for_each(|node| self.step(node));
            while let Some(arrivals) = self.under_way.remove(&self.now) {
                for (from, to, message) in arrivals {
                    let health = &self.machines[to].health;
                    self.send(to, health.receive(self.now, NodeId(from as u32), message));
                }
            }
        }
    }

    fn step(&mut self, node: usize) {
        let (now, machine) = (self.now, &mut self.machines[node]);
        if machine.log_write.is_none() && !machine.is_idle {
            let write = machine.health.begin_log_write(DATABASE, now);
            machine.log_write = Some((write, now + machine.log_write_time));
        }
        if let Some((write, _)) = machine.log_write.take_if(|(_, ends_at)| now >= *ends_at) {
            write.end(now);
        }
        machine.packets.sent += 100;
        machine.packets.lost += machine.losing;
        if now >= machine.tick_at {
            let (health, packets) = (machine.health.clone(), machine.packets);
            let link = |to: NodeId| (!self.machines[to.0 as usize].is_dead).then_some(packets);
            let (actions, wait) = health.tick(now, link);
            self.machines[node].tick_at = now + wait;
            self.send(node, actions);
        }
    }

    fn send(&mut self, from: usize, actions: HealthActions) {
        let machine = &mut self.machines[from];
        for (to, message) in actions.messages.into_iter().filter(|_| !machine.is_dead) {
            machine.messages_sent += 1;
            let arrivals = self.under_way.entry(self.now + machine.link_delay);
            arrivals.or_default().push((from, to.0 as usize, message));
        }
    }

    /// Those that every living node names.
    #[track_caller]
    fn suspects(&self) -> Vec<(u32, Symptom)> {
        let living = self.machines.iter().filter(|it| !it.is_dead);
        let views = living.map(|machine| {
            let suspects = machine.health.suspects().into_iter();
            Vec::from_iter(suspects.map(|(node, it)| (node.0, it.evidence.symptom)))
        });
        let mut views: BTreeSet<_> = views.collect();
        assert_eq!(views.len(), 1, "the nodes disagree: {views:?}");
        views.pop_first().unwrap()
    }

    fn kill(&mut self, node: u32) {
        self.machines[node as usize].is_dead = true;
        self.run_for(SECOND);
        (self.machines.iter()).for_each(|it| it.health.peer_down(self.now, NodeId(node)));
    }
}

type Sickness = fn(&mut Machine);

const SICKNESSES: [(Sickness, Symptom); 3] = [
    (|it| it.log_write_time = 10 * STEP, Symptom::Disk),
    (|it| it.link_delay = 8 * STEP, Symptom::Link),
    (|it| it.losing = 5, Symptom::PacketLoss),
];

#[test]
fn every_node_hears_of_a_sick_one_in_time_and_of_its_recovery() {
    for size in [3, 4, 5, 12, 150] {
        for (sicken, symptom) in SICKNESSES {
            let mut fleet = Fleet::new(size);
            sicken(&mut fleet.machines[1]);
            fleet.run_for(SECOND * 3 / 2);
            assert_eq!(fleet.suspects(), [(1, symptom)], "{size} nodes");
            let sick = &mut fleet.machines[1];
            (sick.log_write_time, sick.link_delay, sick.losing) = Default::default();
            fleet.run_for(8 * SECOND);
            assert_eq!(fleet.suspects(), [(1, symptom)], "{size} nodes");
            fleet.run_for(4 * SECOND);
            assert_eq!(fleet.suspects(), [], "{size} nodes");
        }
    }
}

#[test]
fn a_sudden_sickness_is_known_within_300_ms() {
    let silence: (Sickness, _) = (|it| it.link_delay = 60 * SECOND, Symptom::Link);
    for size in [3, 4, 12] {
        for (sicken, symptom) in SICKNESSES.into_iter().chain([silence]) {
            for phase in 0..3 {
                let mut fleet = Fleet::new(size);
                fleet.run_for(30 * SECOND + phase * STEP);
                sicken(&mut fleet.machines[1]);
                fleet.run_for(15 * STEP);
                let suspects = fleet.machines[0].health.suspects();
                let found = suspects.get(&NodeId(1)).map(|it| it.evidence.symptom);
                assert_eq!(found, Some(symptom), "{size} nodes, phase {phase}");
            }
        }
    }
}

#[test]
fn one_stall_makes_a_suspect_only_where_stalls_are_unusual() {
    for (has_stalled_before, suspects) in [(false, 1), (true, 0)] {
        let mut fleet = Fleet::new(4);
        let stall = |fleet: &mut Fleet, node: usize, steps: u32| {
            fleet.machines[node].log_write_time = steps * STEP;
            fleet.run_for(STEP);
            fleet.machines[node].log_write_time = Duration::ZERO;
            fleet.run_for(SECOND);
        };
        fleet.run_for(30 * SECOND);
        stall(&mut fleet, 2, if has_stalled_before { 7 } else { 0 });
        fleet.run_for(20 * SECOND);
        stall(&mut fleet, 1, 11);
        assert_eq!(fleet.suspects().len(), suspects);
    }
}

#[test]
fn one_noisy_node_of_many_hides_no_others_silence() {
    for (noisy, suspects) in [(1, 1), (2, 0)] {
        let mut fleet = Fleet::new(6);
        fleet.run_for(30 * SECOND);
        for node in 2..2 + noisy {
            fleet.machines[node].log_write_time = 7 * STEP;
            fleet.run_for(STEP);
            fleet.machines[node].log_write_time = Duration::ZERO;
            fleet.run_for(SECOND);
        }
        assert_eq!(fleet.suspects(), []);
        fleet.machines[1].link_delay = 60 * SECOND;
        fleet.run_for(14 * STEP);
        assert_eq!(fleet.machines[0].health.suspects().len(), suspects);
    }
}

#[test]
fn a_silent_node_is_found_at_once_though_others_are_suspects_already() {
    let sick = [2, 3].map(|node| (node, Symptom::Disk));
    for silent in (0..16).filter(|node| sick.iter().all(|it| it.0 != *node)) {
        let mut fleet = Fleet::new(16);
        fleet.run_for(30 * SECOND);
        (sick.iter()).for_each(|it| fleet.machines[it.0 as usize].log_write_time = 10 * STEP);
        fleet.run_for(6 * SECOND);
        assert_eq!(fleet.suspects(), sick);
        fleet.machines[silent as usize].link_delay = 60 * SECOND;
        fleet.run_for(15 * STEP);
        assert!(
            fleet.machines[2].health.is_suspect(NodeId(silent)),
            "{silent}"
        );
        fleet.kill(silent);
        fleet.run_for(SECOND);
        assert_eq!(fleet.suspects(), sick);
    }
}

#[test]
fn a_storm_of_bad_pages_makes_a_suspect_and_a_few_do_not() {
    let mut fleet = Fleet::new(3);
    let health = fleet.machines[2].health.clone();
    (0..100).for_each(|_| health.note_bad_page());
    assert!(health.report_storm().messages.is_empty());
    fleet.run_for(SECOND);
    assert_eq!(fleet.suspects(), []);

    // Its report must do, since a node in a storm may be too busy for its next tick.
    (fleet.machines[2].tick_at, fleet.machines[2].link_delay) = (Duration::MAX, STEP);
    (0..200).for_each(|_| health.note_bad_page());
    fleet.send(2, health.report_storm());
    assert!(health.report_storm().messages.is_empty());
    fleet.run_for(STEP);
    assert_eq!(fleet.suspects(), [(2, Symptom::BadPages)]);
}

#[test]
fn nobody_is_suspected_when_all_are_sick() {
    for size in [3, 150] {
        for (sicken, _) in SICKNESSES {
            let mut fleet = Fleet::new(size);
            fleet.machines.iter_mut().for_each(sicken);
            fleet.run_for(12 * SECOND);
            assert!((fleet.machines.iter()).all(|it| it.health.times_suspected() == 0));
        }
    }
}

#[test]
fn several_sick_nodes_of_a_fleet_are_all_found_even_as_neighbours() {
    let mut fleet = Fleet::new(150);
    let sick = [7, 8, 9, 33, 100];
    (sick.into_iter()).for_each(|node| fleet.machines[node].log_write_time = 10 * STEP);
    fleet.run_for(2 * SECOND);
    assert_eq!(fleet.suspects(), sick.map(|it| (it as u32, Symptom::Disk)));
}

#[test]
fn a_disk_is_not_judged_against_peers_that_write_nothing() {
    let mut fleet = Fleet::new(3);
    (fleet.machines.iter_mut().skip(1)).for_each(|it| it.is_idle = true);
    fleet.run_for(11 * SECOND);
    fleet.machines[0].log_write_time = 10 * STEP;
    fleet.run_for(5 * SECOND);
    assert_eq!(fleet.suspects(), []);
}

#[test]
fn a_dead_node_is_no_suspect_unless_it_was_one_before() {
    for (log_write_time, suspects) in [(Duration::ZERO, 0), (10 * STEP, 1)] {
        let mut fleet = Fleet::new(3);
        fleet.machines[0].log_write_time = log_write_time;
        fleet.run_for(3 * SECOND);
        fleet.kill(0);
        fleet.run_for(SECOND);
        assert_eq!(fleet.suspects().len(), suspects);
        fleet.run_for(10 * SECOND);
        assert_eq!(fleet.suspects(), []);
    }
}

#[test]
fn a_nodes_messages_do_not_grow_with_the_fleet_and_are_few_when_it_is_idle() {
    for (is_idle, most_a_second) in [(false, 201), (true, 24)] {
        let mut fleet = Fleet::new(150);
        (fleet.machines.iter_mut()).for_each(|it| it.is_idle = is_idle);
        fleet.run_for(8 * SECOND);
        (fleet.machines.iter_mut()).for_each(|it| it.messages_sent = 0);
        fleet.run_for(6 * SECOND);
        assert!((fleet.machines.iter()).all(|it| it.messages_sent <= 6 * most_a_second));
    }
}

#[test]
fn one_database_returns_on_trial_and_then_the_rest() {
    let (mut returns, mut now) = (Returns::new(Duration::ZERO), Duration::ZERO);
    let mut times = Vec::new();
    while times.len() < 16 {
        now += STEP;
        times.extend(returns.allow(Duration::ZERO, now).then_some(now.as_secs()));
    }
    assert_eq!([times[0], times[1], times[15]], [60, 65, 67]);
}

#[test]
fn stalls_that_visit_every_node_soon_move_nothing_and_a_sickness_still_does() {
    let mut fleet = Fleet::new(12);
    let mut loses_actives = |node: u32, slow_for: Duration| {
        fleet.run_for(35 * SECOND);
        fleet.machines[node as usize].link_delay = 10 * STEP;
        let (end, mut loses) = (fleet.now + slow_for, false);
        let passive = fleet.machines[0].health.clone();
        while fleet.now < end {
            fleet.run_for(STEP);
            loses |= passive.is_suspect(NodeId(node)) && !passive.may_pass(NodeId(node));
        }
        assert!(passive.is_suspect(NodeId(node)));
        fleet.machines[node as usize].link_delay = Duration::ZERO;
        loses
    };
    let stalls = (1..12).cycle().take(40);
    let losers = Vec::from_iter(stalls.filter(|&node| loses_actives(node, SECOND)));
    assert_eq!(losers, [1, 2, 3]);
    assert!(loses_actives(5, 3 * SECOND));
}
