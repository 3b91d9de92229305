//! At format level 5 one passive is served at once, and the other in batches. That must cost clients
//! next to nothing.

use std::sync::Mutex;
use std::time::Duration;

use candor_replica::NodeId;
use candor_sim::cluster::{Cluster, NODES, Path};

use crate::damage::{add_log, stop_clients};
use crate::{SECOND, SEEDS, assert_delivers_within, scenario_in, scenario_of};

/// Two slowest round trips through a disk, and the wait between them. A tick is far longer.
const WITH_A_DETOUR: Duration = Duration::from_millis(22);
/// The alarm takes 5 ms, two frames 4, the disk 5, and saving the position 11.
const WITH_THE_SLOWEST_DRAWS: Duration = Duration::from_millis(25);
const ON_AVERAGE: Duration = Duration::from_millis(20);
const HARMS: [fn(&mut Cluster, NodeId); 3] = [Cluster::hang_disk, Cluster::pause, Cluster::isolate];

fn scenario(script: impl Fn(&mut Cluster, [NodeId; 3]) + std::panic::RefUnwindSafe) {
    (0..SEEDS).for_each(|seed| scenario_in(Cluster::calm_at_level_5, seed, &script));
}

/// Saving the position takes 11 ms of [`WITH_A_DETOUR`], so the slowest draws of disk and network exceed it.
fn timed_scenario(script: impl Fn(&mut Cluster, [NodeId; 3]) + std::panic::RefUnwindSafe) {
    (0..SEEDS).for_each(|seed| scenario_in(Cluster::calm_at_level_5_without_twins, seed, &script));
}

/// Delivers until one passive is being left behind. Returns the other.
fn find_the_first(cluster: &mut Cluster, [active, one, other]: [NodeId; 3]) -> NodeId {
    for _ in 0..100 {
        cluster.deliver(active).unwrap();
        let end = |node| cluster.status(node).unwrap().log_end;
        if end(one) != end(other) {
            return std::cmp::max_by_key(one, other, |&node| end(node));
        }
    }
    panic!("both passives got every record at once");
}

#[test]
fn the_standby_steps_in_for_a_passive_that_hangs_or_is_cut_off() {
    for harm in HARMS {
        timed_scenario(|cluster, nodes| {
            cluster.set_load(false);
            cluster.run_for(SECOND);
            let first = find_the_first(cluster, nodes);
            harm(cluster, first);
            for _ in 0..20 {
                assert_delivers_within(cluster, nodes[0], WITH_A_DETOUR);
            }
        });
    }
}

#[test]
fn an_alarm_sends_the_standby_what_was_held_back_from_it() {
    let waits = Mutex::new(Vec::new());
    for harm in HARMS {
        timed_scenario(|cluster, nodes| {
            cluster.set_load(false);
            cluster.run_for(SECOND);
            // A tick sends everything too, so the harm must come just after one. It shows in that
            // the passives learn of the last commit.
            cluster.deliver(nodes[0]).unwrap();
            let applied = |it: &Cluster| nodes.map(|node| it.status(node).unwrap().applied);
            assert!(cluster.run_until(SECOND, |it| applied(it) == [applied(it)[0]; 3]));
            let first = find_the_first(cluster, nodes);
            let alarms = cluster.count(Path::AlarmRang);
            harm(cluster, first);
            waits
                .lock()
                .unwrap()
                .push(cluster.deliver(nodes[0]).unwrap());
            assert!(cluster.count(Path::AlarmRang) > alarms);
        });
    }
    let waits = waits.into_inner().unwrap();
    let mean = waits.iter().sum::<Duration>() / waits.len() as u32;
    assert!(
        waits.iter().all(|it| *it <= WITH_THE_SLOWEST_DRAWS),
        "{waits:?}"
    );
    assert!(mean <= ON_AVERAGE, "{mean:?} of {waits:?}");
}

#[test]
fn the_standby_stays_an_acker_and_draws_level_at_rest() {
    scenario(|cluster, nodes| {
        cluster.set_load(false);
        let changes = cluster.count(Path::AckersChanged);
        for _ in 0..100 {
            find_the_first(cluster, nodes);
        }
        cluster.run_for(SECOND / 10);
        let active = cluster.status(nodes[0]).unwrap();
        for node in nodes {
            assert_eq!(cluster.status(node).unwrap().applied, active.log_end);
        }
        assert!(active.passives.iter().all(|it| it.is_acker));
        assert_eq!(cluster.count(Path::AckersChanged), changes);
    });
}

/// Its node then writes more pages at once, which slows the commits of all its copies.
#[test]
fn only_a_passive_with_most_of_a_window_unwritten_is_far_behind() {
    scenario_of(0, |cluster, [_, slow, _]| {
        let behind = |it: &Cluster| NODES.map(|node| it.replica(node).is_far_behind());
        stop_clients(cluster);
        cluster.hang_disk(slow);
        add_log(cluster, 5 << 20);
        assert_eq!(behind(cluster), [false; 3]);
        add_log(cluster, 3 << 20);
        assert_eq!(behind(cluster), NODES.map(|node| node == slow));
        cluster.free_disk(slow);
        assert!(cluster.run_until(SECOND, |it| behind(it) == [false; 3]));
    });
}
