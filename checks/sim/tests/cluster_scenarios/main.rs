//! Named faults, each with what must happen next. Times are simulated, so they are exact.

mod archive;
mod clocks;
mod damage;
mod deposed_actives;
mod diverged;
mod emptied_copies;
mod failing_disks;
mod failover;
mod far_site;
mod first_actives;
mod folders;
mod forcing;
mod forked_pages;
mod from_archive;
mod full_coordinator;
mod full_disks;
mod hedged_reads;
mod held_up_activations;
mod identity;
mod kept_log;
mod known_commits;
mod last_sources;
mod lone_copies;
mod lost_frames;
mod lost_maps;
mod moves;
mod node_files;
mod old_copies;
mod other_disk;
mod overlaps;
mod partitions;
mod patrols;
mod read_errors;
mod rebuilds_and_restores;
mod removals;
mod restores;
mod retention;
mod rival_timelines;
mod seeds;
mod segment_scrub;
mod sites;
mod skips;
mod slow_machines;
mod sources;
mod stand_in_activations;
mod stand_in_repairs;
mod standby;
mod storms;
mod stray_roots;
mod three_disks;
mod three_disks_crossed;
mod timelines;
mod twins;
mod two_disks;
mod two_liars;
mod unraised_forcings;
mod upgrades;
mod verdicts;
mod vouching;
mod waivers;
mod witnesses;

use std::panic;
use std::time::Duration;

use candor_replica::NodeId;
use candor_sim::cluster::{Cluster, NODES, Path};
use candor_store::sabotage::Sabotage;

const SEEDS: u64 = 8;
const SECOND: Duration = Duration::from_secs(1);
/// No commit on a calm cluster takes this long, and every timeout is longer.
const PROMPT: Duration = Duration::from_millis(50);
/// A disk that has been silent or suspected for this long has failed.
const FAILS_AFTER: Duration = Duration::from_secs(2);

/// Runs a script on clusters under load, given the active and then the passives. Each run ends
/// with all the checks of the simulation.
fn scenario(script: impl Fn(&mut Cluster, [NodeId; 3]) + panic::RefUnwindSafe) {
    (0..SEEDS).for_each(|seed| scenario_of(seed, &script));
}

fn scenario_of(seed: u64, script: impl Fn(&mut Cluster, [NodeId; 3]) + panic::RefUnwindSafe) {
    scenario_in(Cluster::calm, seed, script);
}

fn scenario_in(
    start: fn(u64) -> Cluster,
    seed: u64,
    script: impl Fn(&mut Cluster, [NodeId; 3]) + panic::RefUnwindSafe,
) {
    let run = panic::catch_unwind(|| {
        let mut cluster = start(seed);
        let mut nodes = NODES;
        nodes.rotate_left(cluster.active().unwrap().0 as usize);
        nodes[1..].rotate_left(seed as usize % 2);
        script(&mut cluster, nodes);
        cluster.finish();
    });
    assert!(run.is_ok(), "seed {seed} failed");
}

/// The script passes, and fails without that defence.
fn needs(defence: Sabotage, script: impl Fn(&mut Cluster, [NodeId; 3]) + panic::RefUnwindSafe) {
    needs_in(Cluster::calm, defence, script);
}

fn needs_in(
    start: fn(u64) -> Cluster,
    defence: Sabotage,
    script: impl Fn(&mut Cluster, [NodeId; 3]) + panic::RefUnwindSafe,
) {
    (0..2).for_each(|seed| scenario_in(start, seed, &script));
    Sabotage::set(Some(defence));
    let run = panic::catch_unwind(|| scenario_in(start, 0, &script));
    Sabotage::set(None);
    assert!(run.is_err(), "{defence:?} went unnoticed");
}

#[track_caller]
fn assert_delivers_within(cluster: &mut Cluster, through: NodeId, limit: Duration) {
    let took = cluster.deliver(through);
    assert!(
        took.is_some_and(|took| took <= limit),
        "a delivery took {took:?}"
    );
}

#[track_caller]
fn assert_mail_flows(cluster: &mut Cluster, through: NodeId, time: Duration) {
    let until = cluster.now() + time;
    while cluster.now() < until {
        assert_delivers_within(cluster, through, PROMPT);
        cluster.run_for(PROMPT);
    }
}

/// Among three nodes, mail waits for a harmed passive until that counts as failed. That takes two
/// seconds, or as long again after the nodes have noticed that it is slow.
#[track_caller]
fn await_two_disks(cluster: &mut Cluster, through: NodeId) {
    let deadline = cluster.now() + 2 * FAILS_AFTER + PROMPT;
    while cluster.two_disks().is_none() {
        assert_delivers_within(cluster, through, FAILS_AFTER + 2 * PROMPT);
        assert!(
            cluster.now() < deadline,
            "the third disk is still waited for"
        );
    }
}

#[track_caller]
fn assert_nothing_is_answered(cluster: &mut Cluster, through: NodeId) {
    cluster.run_for(PROMPT);
    let answers = |it: &Cluster| it.count(Path::ChangeAcknowledged) + it.count(Path::ReadAnswered);
    let before = answers(cluster);
    assert_eq!(cluster.deliver(through), None);
    assert_eq!(answers(cluster), before);
}
