//! The commit rule beside failovers, switchovers and moves.

use std::time::Duration;

use candor_replica::{Move, NodeId, WaitReason};
use candor_sim::cluster::{Cluster, MACHINES};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::SECOND;
use crate::three_disks::crash;

fn run_a_while(cluster: &mut Cluster, random: &mut ChaCha8Rng) {
    let most_micros = *[20_000, 300_000, 2_500_000].choose(random).unwrap();
    cluster.run_for(Duration::from_micros(random.random_range(0..most_micros)));
}

/// At most one node is harmed at a time, so a third disk is always in reach.
fn change_something(cluster: &mut Cluster, random: &mut ChaCha8Rng, harmed: &mut Option<NodeId>) {
    let copies = cluster.copies();
    let copy = *copies.choose(random).unwrap();
    let others = Vec::from_iter(MACHINES.into_iter().filter(|it| !copies.contains(it)));
    match (random.random_range(0..4), *harmed) {
        (0, _) => cluster.switch_over(copy),
        (1, _) => cluster.order_move(Some(Move {
            leaving: copy,
            joining: *others.choose(random).unwrap(),
        })),
        (_, Some(node)) => {
            cluster.resume(node);
            cluster.free_disk(node);
            cluster.heal_network();
            cluster.start(node);
            *harmed = None;
        }
        (_, None) => {
            let victims = [cluster.assignment().active, copy, others[0]];
            let victim = *victims.choose(random).unwrap();
            let harms = [
                Cluster::kill,
                Cluster::pause,
                Cluster::hang_disk,
                Cluster::isolate,
            ];
            harms.choose(random).unwrap()(cluster, victim);
            *harmed = Some(victim);
        }
    }
}

/// Returns whether the database came back. The simulation's own checks then notice any lost mail.
fn forget_amid_changes(seed: u64) -> bool {
    let mut cluster = Cluster::calm_with_spare_nodes(seed);
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let (mut harmed, mut nodes) = (None, MACHINES);
    let steps = random.random_range(2..7);
    let forgotten_from = random.random_range(0..steps);
    for step in 0..steps {
        change_something(&mut cluster, random, &mut harmed);
        run_a_while(&mut cluster, random);
        if step == forgotten_from {
            // One liar is the active. The other is most often a passive, and otherwise any node.
            nodes.shuffle(random);
            let (active, copies) = (cluster.assignment().active, cluster.copies());
            let may_be_any = seed.is_multiple_of(4);
            nodes.sort_by_key(|it| (*it != active, !may_be_any && !copies.contains(it)));
            nodes[..2].iter().for_each(|&it| cluster.back_up_disk(it));
        }
    }
    run_a_while(&mut cluster, random);
    crash(&mut cluster, &nodes[..2], &[]);
    if cluster.run_until(20 * SECOND, |it| it.active().is_some()) {
        cluster.finish();
        return true;
    }
    let waits = MACHINES.map(|it| Some(cluster.status(it)?.waiting?.reason));
    assert!(waits.contains(&Some(WaitReason::LostLog)), "{waits:?}");
    // The fault model has one such wait: the two have forgotten an epoch that had taken no change yet.
    let (loss, last) = (
        cluster.loss().unwrap(),
        cluster.last_committed_change().unwrap(),
    );
    let kept = loss.kept.max(loss.kept_with_stand_ins);
    assert!(
        last.epoch < loss.published_epoch && last.position < kept,
        "{last}: {loss:?}"
    );
    false
}

/// `CANDOR_SIM_SHIFT` gives other seeds.
#[test]
fn two_disks_may_forget_failovers_and_moves_too() {
    let seeds = (0..12).inspect(|seed| println!("seed {seed}"));
    let waiting = Vec::from_iter(seeds.filter(|&seed| !forget_amid_changes(seed)));
    assert!(waiting.len() <= 2, "{waiting:?}");
}
