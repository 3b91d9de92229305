//! A disk or the coordinator forgets, while something else has gone wrong too.

use candor_replica::{NodeId, WaitReason};
use candor_sim::cluster::{Cluster, NODES};

use crate::{SECOND, assert_delivers_within, assert_mail_flows};
use crate::{assert_nothing_is_answered, scenario};

const LOSSES: [fn(&mut Cluster, NodeId); 2] = [Cluster::roll_back_disk, Cluster::wipe_disk];

#[test]
fn after_a_power_cut_of_all_the_database_waits_for_the_third_node_but_not_for_its_disk() {
    for (lose, missing) in LOSSES.into_iter().flat_map(|lose| [(lose, 0), (lose, 1)]) {
        scenario(|cluster, nodes| {
            let (missing, other) = (nodes[missing], nodes[2]);
            cluster.back_up_disk(missing);
            assert_mail_flows(cluster, other, SECOND);
            NODES.into_iter().for_each(|node| cluster.cut_power(node));
            for node in NODES.into_iter().filter(|&node| node != missing) {
                cluster.start(node);
            }
            assert_nothing_is_answered(cluster, other);
            let waiting = cluster.status(other).unwrap().waiting.unwrap();
            assert_eq!(
                (waiting.reason, waiting.nodes),
                (WaitReason::MayHoldNewestMail, vec![missing])
            );
            lose(cluster, missing);
            cluster.start(missing);
            assert_delivers_within(cluster, other, 3 * SECOND);
        });
    }
}

/// The active sleeps while the others take mail, and the last backups are from before that.
fn depose_in_its_sleep(cluster: &mut Cluster, [active, passive, _]: [NodeId; 3]) {
    cluster.back_up_coordinator();
    NODES
        .into_iter()
        .for_each(|node| cluster.back_up_disk(node));
    cluster.pause(active);
    assert_delivers_within(cluster, passive, 3 * SECOND);
    assert_mail_flows(cluster, passive, SECOND);
}

#[test]
fn a_restored_coordinator_and_a_restarted_passive_do_not_revive_a_paused_active() {
    scenario(|cluster, nodes @ [old, restarted, dead]| {
        depose_in_its_sleep(cluster, nodes);
        cluster.kill(restarted);
        cluster.kill(dead);
        cluster.restore_coordinator();
        cluster.start(restarted);
        cluster.resume(old);
        assert_nothing_is_answered(cluster, old);
        cluster.start(dead);
        assert_delivers_within(cluster, old, 5 * SECOND);
    });
}

/// The coordinator, the old active and one disk all tell the same old story.
#[test]
fn one_copy_that_remembers_outweighs_a_restored_coordinator_and_a_lost_disk() {
    for lose in LOSSES {
        scenario(|cluster, nodes @ [old, forgetful, witness]| {
            depose_in_its_sleep(cluster, nodes);
            NODES.into_iter().for_each(|node| cluster.kill(node));
            lose(cluster, forgetful);
            cluster.restore_coordinator();
            cluster.start(old);
            cluster.start(forgetful);
            assert_nothing_is_answered(cluster, old);
            cluster.start(witness);
            assert_delivers_within(cluster, old, 5 * SECOND);
        });
    }
}
