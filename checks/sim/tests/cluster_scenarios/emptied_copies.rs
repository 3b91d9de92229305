//! A copy loses its files, but its data folder keeps the id that the record names.

use candor_replica::{Assignment, CoordinatorRequest};
use candor_store::Position;

use super::*;

/// The coordinator and `emptied` forget a failover. Only `holder`, which is down, has the later mail.
fn keeps_the_later_mail(event: fn(&mut Cluster, [NodeId; 3])) {
    let script = |cluster: &mut Cluster,
                  nodes @ [old, holder, emptied]: [NodeId; 3],
                  restore: fn(&mut Cluster)| {
        cluster.back_up_coordinator();
        cluster.isolate(old);
        cluster.cut_off_coordinator(old);
        assert_delivers_within(cluster, holder, 4 * SECOND);
        cluster.kill(holder);
        cluster.wipe_disk(emptied);
        restore(cluster);
        cluster.reconnect_coordinator();
        cluster.heal_network();
        cluster.start(emptied);
        cluster.run_for(5 * SECOND);
        event(cluster, nodes);
        cluster.run_for(5 * SECOND);
        assert_nothing_is_answered(cluster, old);
        cluster.start(holder);
        assert_delivers_within(cluster, old, 8 * SECOND);
    };
    for restore in [
        Cluster::restore_coordinator,
        Cluster::restore_coordinator_visibly,
    ] {
        (0..2).for_each(|seed| scenario_of(seed, |cluster, nodes| script(cluster, nodes, restore)));
        super::moves::moving(|cluster, nodes| script(cluster, nodes, restore));
    }
}

#[test]
fn a_deposed_active_does_not_go_on_with_an_emptied_copy() {
    keeps_the_later_mail(|_, _| {});
}

#[test]
fn nor_do_the_two_fail_over_after_a_restart() {
    keeps_the_later_mail(|cluster, [old, _, emptied]| {
        for node in [emptied, old] {
            cluster.terminate(node);
            cluster.start(node);
        }
    });
}

#[test]
fn an_active_whose_watch_is_unbroken_goes_on_with_an_emptied_copy() {
    scenario(|cluster, [active, dead, emptied]| {
        cluster.run_for(SECOND);
        cluster.kill(dead);
        cluster.wipe_disk(emptied);
        cluster.start(emptied);
        assert_delivers_within(cluster, active, 4 * SECOND);
    });
}

/// The ring has not wrapped, so the log could be sent from its start.
#[test]
fn a_copy_that_is_only_partly_refilled_is_no_witness_either() {
    scenario(|cluster, [old, holder, emptied]| {
        cluster.set_load(false);
        cluster.back_up_coordinator();
        cluster.isolate(old);
        cluster.cut_off_coordinator(old);
        assert_delivers_within(cluster, holder, 4 * SECOND);
        cluster.switch_over(holder);
        cluster.run_for(SECOND);
        cluster.wipe_disk(emptied);
        cluster.start(emptied);
        let start = Position::START + 1;
        let has_some = |it: &Cluster| {
            it.status(emptied).is_some() && it.replica(emptied).store().durable() >= start
        };
        assert!(cluster.run_until(4 * SECOND, has_some));
        cluster.kill(holder);
        cluster.kill(emptied);
        cluster.restore_coordinator();
        cluster.reconnect_coordinator();
        cluster.heal_network();
        cluster.start(emptied);
        cluster.run_for(5 * SECOND);
        assert_nothing_is_answered(cluster, old);
        cluster.start(holder);
        assert_delivers_within(cluster, old, 8 * SECOND);
    });
}

/// An active that is not published yet sends the log from its start, and no seed.
#[test]
fn nor_is_one_whose_refilling_broke_off_during_an_activation() {
    for old_restarts in [false, true] {
        needs(Sabotage::NoRefillMark, |cluster, [old, holder, emptied]| {
            cluster.set_load(false);
            super::damage::deliver_long(cluster, super::damage::COLD..super::damage::COLD + 1);
            cluster.back_up_coordinator();
            cluster.isolate(old);
            cluster.cut_off_coordinator(old);
            let first_epoch = cluster.assignment().epoch;
            assert_delivers_within(cluster, holder, 4 * SECOND);
            cluster.kill(holder);
            cluster.wipe_disk(emptied);
            [holder, emptied]
                .into_iter()
                .for_each(|it| cluster.start(it));
            cluster.run_for(4 * SECOND);
            let has_some = |it: &Cluster| it.replica(emptied).store().durable() > Position::START;
            assert!(!has_some(cluster), "it did not wait for the operator");
            cluster.vouch_for_silent_nodes();
            assert!(cluster.run_until(8 * SECOND, has_some));
            [holder, emptied]
                .into_iter()
                .for_each(|it| cluster.kill(it));
            cluster.restore_coordinator();
            cluster.reconnect_coordinator();
            cluster.start(emptied);
            cluster.run_for(SECOND);
            assert_eq!(
                cluster.replica(emptied).store().end().last.epoch,
                first_epoch
            );
            if old_restarts {
                cluster.terminate(old);
                cluster.start(old);
            }
            cluster.heal_network();
            cluster.run_for(5 * SECOND);
            assert_nothing_is_answered(cluster, old);
            cluster.start(holder);
            assert_delivers_within(cluster, old, 8 * SECOND);
        });
    }
}

/// A proxy holds one of the first active's swaps back, until the coordinator has forgotten its successor.
#[test]
fn a_swap_that_lands_late_does_not_let_a_stale_copy_go_on_with_an_emptied_one() {
    needs(
        Sabotage::AnyWriteProvesWatch,
        |cluster, [emptied, holder, stale]| {
            cluster.kill(holder);
            assert!(cluster.run_until(5 * SECOND, |it| it.assignment().ackers == [stale]));
            cluster.run_for(SECOND);
            cluster.back_up_coordinator();
            let expected = cluster.assignment().clone();
            let new = Assignment {
                version: expected.version + 1,
                ..expected.clone()
            };
            cluster.isolate(stale);
            cluster.cut_off_coordinator(stale);
            cluster.start(holder);
            cluster.run_for(3 * SECOND);
            cluster.switch_over(holder);
            cluster.run_for(3 * SECOND);
            assert_delivers_within(cluster, holder, SECOND);
            cluster.kill(holder);
            cluster.wipe_disk(emptied);
            cluster.restore_coordinator();
            cluster.reconnect_coordinator();
            cluster.heal_network();
            cluster.run_for(SECOND);
            cluster.land_swap(CoordinatorRequest::Swap { expected, new });
            cluster.start(emptied);
            cluster.run_for(5 * SECOND);
            assert_nothing_is_answered(cluster, stale);
        },
    );
}

/// A claim that recalls a closing move after a restore can leave such an entry, if that move is then given up.
#[test]
fn a_copy_moves_to_an_empty_node_whose_folder_the_record_still_names() {
    use super::moves::{NEW, move_copy, moving};
    moving(|cluster, [active, former, _]| {
        cluster.set_load(false);
        let entry = cluster.assignment().members[&former];
        move_copy(cluster, former, NEW);
        assert!(cluster.run_until(30 * SECOND, |it| !it.has_files(former)));
        cluster.kill(active);
        let expected = cluster.assignment().clone();
        let mut new = expected.clone();
        new.version += 1;
        new.members.insert(former, entry);
        cluster.land_swap(CoordinatorRequest::Swap { expected, new });
        cluster.run_for(SECOND);
        cluster.start(active);
        cluster.await_health();
        move_copy(cluster, NEW, former);
    });
}
