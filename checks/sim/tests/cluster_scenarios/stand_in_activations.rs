//! Two disks have forgotten mail that only a stand-in has, and something is wrong with that one too.

use candor_replica::{NodeId, WaitReason};
use candor_sim::cluster::{Cluster, MACHINES, Path};

use crate::damage::{COLD, deliver_long, stop_clients};
use crate::moves::moving;
use crate::three_disks::{assert_comes_back, assert_waits, crash};
use crate::{SECOND, scenario};

/// Returns the stand-in that takes the third copy's place.
fn lose_third_copy(cluster: &mut Cluster, [_, acker, third]: [NodeId; 3]) -> NodeId {
    stop_clients(cluster);
    cluster.kill(third);
    assert!(cluster.run_until(5 * SECOND, |it| it.assignment().ackers == [acker]));
    cluster.run_for(SECOND);
    cluster.stop_coordinator();
    cluster.assignment().stand_ins.as_ref().unwrap()[0]
}

fn deliver_what_is_forgotten(cluster: &mut Cluster, liars: &[NodeId]) {
    liars.iter().for_each(|&it| cluster.back_up_disk(it));
    cluster.deliver_to(liars[0], COLD, 50_000).unwrap();
}

#[test]
fn one_write_that_it_has_dropped_hides_no_later_mail() {
    for restarts in [true, false] {
        moving(|cluster, nodes| {
            let (stand_in, liars) = (lose_third_copy(cluster, nodes), &nodes[..2]);
            deliver_long(cluster, COLD + 1..COLD + 2);
            cluster.drop_write_of_stand_in(stand_in);
            deliver_what_is_forgotten(cluster, liars);
            match restarts {
                true => crash(cluster, liars, &[]),
                false => {
                    liars.iter().for_each(|&it| cluster.roll_back_disk(it));
                    cluster.reconnect_coordinator();
                    liars.iter().for_each(|&it| cluster.start(it));
                }
            }
            assert_comes_back(cluster);
        });
    }
}

#[test]
fn without_its_disk_it_is_waited_for() {
    moving(|cluster, nodes| {
        let (stand_in, liars) = (lose_third_copy(cluster, nodes), &nodes[..2]);
        deliver_what_is_forgotten(cluster, liars);
        cluster.change_folder(stand_in);
        crash(cluster, liars, &[]);
        assert_waits(cluster, WaitReason::StandInInOtherFolder);
        cluster.change_folder(stand_in);
        cluster.start(stand_in);
        assert_comes_back(cluster);
        cluster.discard_spares();
    });
}

#[test]
fn all_nodes_may_lose_power_and_one_stand_in_its_disk_but_not_both() {
    moving(|cluster, _| {
        stop_clients(cluster);
        let named = cluster.assignment().stand_ins.clone().unwrap();
        cluster.replace_folder(named[0]);
        crash(cluster, &[], &[]);
        assert_comes_back(cluster);
        cluster.await_health();
        stop_clients(cluster);
        named.iter().for_each(|&it| cluster.replace_folder(it));
        crash(cluster, &[], &[]);
        assert_waits(cluster, WaitReason::StandInInOtherFolder);
    });
}

/// No coordinator could name it, so nothing makes the other two wait for it.
#[test]
fn among_three_nodes_the_record_notes_an_epoch_that_was_ended_without_the_third() {
    let cluster = &mut Cluster::calm(0);
    let mut nodes = cluster.copies();
    nodes.sort_by_key(|&it| Some(it) != cluster.active());
    let [active, acker, third] = nodes;
    stop_clients(cluster);
    cluster.kill(third);
    assert!(cluster.run_until(5 * SECOND, |it| it.assignment().ackers == [acker]));
    cluster.run_for(SECOND);
    cluster.stop_coordinator();
    cluster.start(third);
    cluster.run_for(3 * SECOND);
    cluster.deliver(active).unwrap();
    let (epoch, held) = (cluster.assignment().epoch, cluster.stand_in_bytes(third));
    assert!(held > 0);
    crash(cluster, &[], &[third]);
    assert_comes_back(cluster);
    assert_eq!(cluster.assignment().unheard_epochs, [epoch]);
}

#[test]
fn a_new_disk_counts_once_the_record_names_it() {
    moving(|cluster, nodes @ [active, acker, _]| {
        let stand_in = cluster.assignment().stand_ins.as_ref().unwrap()[0];
        let folder = |it: &Cluster| it.assignment().stand_in_folders.get(&stand_in).copied();
        assert!(cluster.run_until(SECOND, |it| folder(it).is_some()));
        let old = folder(cluster);
        cluster.replace_folder(stand_in);
        cluster.start(stand_in);
        assert!(cluster.run_until(5 * SECOND, |it| {
            folder(it).is_some_and(|it| Some(it) != old)
        }));
        lose_third_copy(cluster, nodes);
        deliver_what_is_forgotten(cluster, &[active, acker]);
        crash(cluster, &[active, acker], &[]);
        assert_comes_back(cluster);
    });
}

#[test]
fn a_copy_that_does_not_reach_it_gets_its_log_through_another() {
    moving(|cluster, nodes @ [active, acker, _]| {
        let stand_in = lose_third_copy(cluster, nodes);
        deliver_what_is_forgotten(cluster, &[active, acker]);
        crash(cluster, &[active, acker], &[]);
        cluster.sever(cluster.assignment().preferred(), stand_in);
        assert_comes_back(cluster);
    });
}

/// The coordinator is down, so the record cannot name that node.
#[test]
fn among_three_nodes_the_third_is_asked_though_the_record_does_not_name_it() {
    scenario(|cluster, [active, acker, third]| {
        stop_clients(cluster);
        cluster.kill(third);
        assert!(cluster.run_until(5 * SECOND, |it| it.assignment().ackers == [acker]));
        crash(cluster, &[], &[]);
        cluster.hang_own_files(third);
        assert!(!cluster.run_until(3 * SECOND, |it| it.active().is_some()));
        cluster.free_disk(third);
        assert_comes_back(cluster);
        cluster.deliver(active).unwrap();
    });
}

#[test]
fn what_a_forcing_gave_up_is_set_aside() {
    for seed in 0..2 {
        let cluster = &mut Cluster::calm_with_spare_nodes_and_operator(seed);
        let mut nodes = cluster.copies();
        nodes.sort_by_key(|&it| Some(it) != cluster.active());
        let (stand_in, liars) = (lose_third_copy(cluster, nodes), &nodes[..2]);
        cluster.stop_noting_commits();
        deliver_what_is_forgotten(cluster, liars);
        crash(cluster, liars, &[stand_in]);
        assert_waits(cluster, WaitReason::NoThirdParty);
        cluster.force(&cluster.loss().unwrap());
        assert!(cluster.run_until(20 * SECOND, Cluster::is_healthy));
        cluster.start(stand_in);
        assert!(cluster.run_until(20 * SECOND, |it| it.stand_in_bytes(stand_in) == 0));
        assert_eq!(cluster.count(Path::StandInSetAside), 1);
    }
}

#[test]
fn an_ordinary_failover_sets_nothing_aside() {
    moving(|cluster, [active, heir, third]| {
        [heir, third]
            .into_iter()
            .for_each(|it| cluster.sever(active, it));
        assert!(cluster.run_until(10 * SECOND, |it| it.assignment().active != active));
        assert!(cluster.stand_in_bytes(active) > 0);
        cluster.heal_network();
        stop_clients(cluster);
        assert!(cluster.run_until(20 * SECOND, |it| it.stand_in_bytes(active) == 0));
        assert_eq!(cluster.count(Path::StandInSetAside), 0);
    });
}

/// The restored record names only the other one, which is slow to return.
#[test]
fn an_unnamed_node_gets_its_time_from_the_question() {
    moving(|cluster, nodes @ [active, acker, _]| {
        let [first, second] = cluster.assignment().stand_ins.as_deref().unwrap()[..] else {
            panic!("there are two stand-ins");
        };
        let names = |it: &Cluster, node| it.assignment().stand_ins.as_deref() == Some(&[node]);
        cluster.kill(first);
        assert!(cluster.run_until(5 * SECOND, |it| names(it, second)));
        cluster.run_for(SECOND);
        cluster.back_up_coordinator();
        cluster.start(first);
        cluster.kill(second);
        assert!(cluster.run_until(5 * SECOND, |it| names(it, first)));
        lose_third_copy(cluster, nodes);
        deliver_what_is_forgotten(cluster, &[active, acker]);
        crash(cluster, &[active, acker], &MACHINES);
        cluster.restore_coordinator_visibly();
        crash(cluster, &[], &[second]);
        assert_waits(cluster, WaitReason::NoThirdParty);
        cluster.hang_own_files(first);
        cluster.start(second);
        cluster.run_for(2 * SECOND);
        cluster.free_disk(first);
        assert_comes_back(cluster);
    });
}
