//! Which losses a long body survives. Each test prints its answer, so that it can be run with bodies
//! written once and twice. The simulation still fails any wrong answer to a client.

use candor_disk::{Fault, FileKind, Rule};
use candor_replica::NodeId;
use candor_sim::cluster::{Cluster, NODES};

use crate::damage::*;
use crate::{SECOND, SEEDS};

fn survives(what: &str, harm: impl Fn(&mut Cluster, [NodeId; 3])) {
    let is_read = |&seed: &u64| {
        let mut cluster = Cluster::calm(seed);
        let mut nodes = NODES;
        nodes.rotate_left(cluster.active().unwrap().0 as usize);
        cluster.set_repair(unscrubbed());
        stop_clients(&mut cluster);
        harm(&mut cluster, nodes);
        cluster.run_for(10 * SECOND);
        let active = cluster.active();
        active.is_some_and(|active| cluster.read_inbox(active, COLD).is_some())
    };
    let read = (0..SEEDS).filter(is_read).count();
    println!("{what}: read in {read} of {SEEDS} runs");
}

/// The mail that follows pushes the body out of every copy's memory.
fn lose_a_body(cluster: &mut Cluster, liars: &[NodeId]) {
    let drop = Rule::new(Fault::Drop, cluster.file(FileKind::Pages)).times(u64::MAX);
    (liars.iter()).for_each(|&liar| cluster.disk(liar).script(drop.clone()));
    deliver_long(cluster, COLD..COLD + 1);
    cluster.run_for(SECOND);
    (liars.iter()).for_each(|&liar| cluster.disk(liar).clear_script());
    harmed_on_all(cluster, liars);
    deliver_long(cluster, COLD + 1..COLD + 9);
}

#[test]
fn lost_writes() {
    survives("the active lies", |it, [active, ..]| {
        lose_a_body(it, &[active])
    });
    survives("two lie, third up", |it, [active, passive, _]| {
        lose_a_body(it, &[active, passive]);
    });
    survives("two lie, third cut off", |it, [active, passive, third]| {
        it.isolate(third);
        lose_a_body(it, &[active, passive]);
        it.heal_network();
    });
    survives("two lie, third paused", |it, [active, passive, third]| {
        it.pause(third);
        lose_a_body(it, &[active, passive]);
        it.resume(third);
    });
    survives("two lie, third down", |it, [active, passive, third]| {
        it.kill(third);
        lose_a_body(it, &[active, passive]);
    });
    survives(
        "two lie, third down and back",
        |it, [active, passive, third]| {
            it.kill(third);
            lose_a_body(it, &[active, passive]);
            it.start(third);
        },
    );
    survives(
        "one lies, third down, the other's disk dies",
        |it, [active, passive, third]| {
            it.kill(third);
            lose_a_body(it, &[passive]);
            it.wipe_disk(active);
            it.start(active);
            it.start(third);
        },
    );
    survives("all three lie", |it, nodes| lose_a_body(it, &nodes));
}

fn cut_all_power(cluster: &mut Cluster) {
    NODES.into_iter().for_each(|node| cluster.cut_power(node));
}

#[test]
fn power_cuts() {
    survives("all lose power", |it, _| {
        deliver_long(it, COLD..COLD + 1);
        cut_all_power(it);
        NODES.into_iter().for_each(|node| it.start(node));
    });
    survives(
        "all lose power, and the active its disk",
        |it, [active, ..]| {
            deliver_long(it, COLD..COLD + 1);
            cut_all_power(it);
            it.wipe_disk(active);
            NODES.into_iter().for_each(|node| it.start(node));
        },
    );
}

#[test]
fn pages_that_a_power_cut_left_on_no_disk_quarantine_nobody() {
    let mut was_lost = false;
    for seed in 0..SEEDS {
        let mut cluster = Cluster::calm(seed);
        cluster.run_for(SECOND + SECOND / 7);
        let active = cluster.active().unwrap();
        let latest = |it: &Cluster| it.replica(active).store().last_declaration();
        let before = latest(&cluster);
        cluster.run_until(30 * SECOND, |it| latest(it) > before);
        cluster.set_load(false);
        cut_all_power(&mut cluster);
        NODES.into_iter().for_each(|node| cluster.start(node));
        for _ in 0..100 {
            cluster.run_for(SECOND / 10);
            if let Some(active) = cluster.active() {
                was_lost |= !cluster.replica(active).unrepairable().0.is_empty();
                assert_eq!(cluster.quarantined_accounts(), []);
            }
        }
        cluster.finish();
    }
    assert!(was_lost, "the fault had no effect");
}
