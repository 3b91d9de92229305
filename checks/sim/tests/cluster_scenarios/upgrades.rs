//! Nodes stop in good order: all at once, or in turn.

use candor_sim::cluster::MACHINES;

use super::*;

#[test]
fn any_two_copies_start_after_a_clean_stop() {
    for absent in 0..3 {
        for seed in 0..2 {
            scenario_of(seed, |cluster, mut nodes| {
                cluster.interrupt(&nodes);
                nodes.rotate_left(absent);
                nodes[1..].iter().for_each(|&node| cluster.start(node));
                assert!(cluster.run_until(5 * SECOND, |it| it.active().is_some()));
                assert_eq!(cluster.assignment().clean_stop, None);
                assert_delivers_within(cluster, nodes[1], SECOND);
            });
        }
    }
}

#[test]
fn two_copies_that_lack_the_last_commit_wait_for_the_third() {
    scenario_of(0, |cluster, nodes @ [active, one, other]| {
        [one, other]
            .into_iter()
            .for_each(|it| cluster.back_up_disk(it));
        cluster.stop_noting_commits();
        cluster.delay_link(active, other, SECOND / 4);
        // Only a suspect is left behind.
        cluster.delay_links_from(other, SECOND / 4);
        crate::await_two_disks(cluster, active);
        cluster.deliver(active).unwrap();
        cluster.interrupt(&nodes);
        cluster.heal_network();
        cluster.roll_back_disk(one);
        [one, other].into_iter().for_each(|it| cluster.start(it));
        assert!(!cluster.run_until(10 * SECOND, |it| it.active().is_some()));
        assert!(cluster.assignment().clean_stop.is_some());
    });
}

#[test]
fn the_word_of_an_earlier_stop_does_not_cover_a_crash() {
    scenario_of(0, |cluster, nodes| {
        cluster.interrupt(&nodes);
        nodes.into_iter().for_each(|it| cluster.start(it));
        cluster.await_health();
        nodes.into_iter().for_each(|it| cluster.kill(it));
        nodes[1..].iter().for_each(|&it| cluster.start(it));
        assert!(!cluster.run_until(10 * SECOND, |it| it.active().is_some()));
    });
}

#[test]
fn a_restored_word_counts_for_nothing() {
    scenario_of(0, |cluster, nodes| {
        cluster.interrupt(&nodes);
        cluster.back_up_coordinator();
        cluster.restore_coordinator_visibly();
        nodes[1..].iter().for_each(|&it| cluster.start(it));
        assert!(!cluster.run_until(10 * SECOND, |it| it.active().is_some()));
    });
}

/// Both builds write the same until the level rises. So a step either way is a restart here.
#[test]
fn nodes_roll_forward_half_way_back_and_forward_and_then_the_level_rises() {
    for seed in 0..2 {
        let mut cluster = Cluster::calm_before_upgrade(seed, candor_mail::LEVEL - 1);
        let half = &MACHINES[..3];
        let steps = [&MACHINES[..], half, half].concat();
        for (step, node) in steps.into_iter().enumerate() {
            let through = MACHINES[(node.0 as usize + 1) % MACHINES.len()];
            match step % 4 == 3 {
                true => cluster.kill(node),
                false => cluster.terminate(node),
            }
            assert_delivers_within(&mut cluster, through, SECOND);
            // One node's disk comes back as it was at its last step.
            match step {
                _ if node != NODES[seed as usize] => {}
                ..5 => cluster.back_up_disk(node),
                _ => cluster.roll_back_disk(node),
            }
            cluster.start(node);
            assert_delivers_within(&mut cluster, through, SECOND);
            cluster.await_health();
        }
        // The active dies with the news, and its successor goes on without having heard it.
        let active = cluster.active().unwrap();
        cluster.tell_level(active, candor_mail::LEVEL);
        assert_delivers_within(&mut cluster, MACHINES[4], SECOND);
        cluster.kill(active);
        assert_delivers_within(&mut cluster, MACHINES[4], SECOND);
        cluster.run_for(2 * SECOND);
        cluster.finish();
    }
}
