//! A copy moves to another node.

use candor_disk::{Fault, FaultRates, FileKind, Filter};
use candor_sim::cluster::MACHINES;
use candor_store::PageId;

use super::damage::{
    COLD, lap_the_ring, log_end, new_body_page, rot_page, stop_clients, unscrubbed,
};
use super::*;

pub const NEW: NodeId = MACHINES[3];
pub const OTHER_NEW: NodeId = MACHINES[4];

/// Like [`scenario`], with two nodes to spare.
pub fn moving(script: impl Fn(&mut Cluster, [NodeId; 3])) {
    moving_in(Cluster::calm_with_spare_nodes, script);
}

pub fn moving_in(start: fn(u64) -> Cluster, script: impl Fn(&mut Cluster, [NodeId; 3])) {
    for seed in 0..SEEDS / 2 {
        println!("seed {seed}");
        let mut cluster = start(seed);
        let mut nodes = NODES;
        nodes.rotate_left(cluster.active().unwrap().0 as usize);
        script(&mut cluster, nodes);
        cluster.finish();
    }
}

pub fn move_copy(cluster: &mut Cluster, leaving: NodeId, joining: NodeId) {
    cluster.begin_move(leaving, joining);
    cluster.await_move();
    assert!(cluster.copies().contains(&joining));
}

fn await_closing(cluster: &mut Cluster) {
    assert!(cluster.run_until(30 * SECOND, |it| it.assignment().closing.is_some()));
}

/// A new active does not know that the last message was committed, until an acker answers.
#[test]
fn a_copy_that_was_verified_before_the_active_knew_its_commits_is_verified_again() {
    moving(|cluster, [old, one, other]| {
        stop_clients(cluster);
        cluster.kill(NEW);
        cluster.deliver_to(old, COLD, 100_000).unwrap();
        cluster.isolate(old);
        cluster.begin_move(old, NEW);
        let epoch = cluster.assignment().epoch;
        cluster.kill(old);
        cluster.heal_network();
        assert!(cluster.run_until(5 * SECOND, |it| it.assignment().published_epoch > epoch));
        let acker = if cluster.assignment().active == one {
            other
        } else {
            one
        };
        cluster.pause(acker);
        cluster.start(NEW);
        let resume_at = cluster.now() + 4 * SECOND;
        let is_verifying = |it: &Cluster| it.status(NEW).is_some_and(|it| it.verified.is_some());
        assert!(cluster.run_until(4 * SECOND, is_verifying));
        cluster.run_for(resume_at - cluster.now());
        assert!(
            !is_verifying(cluster),
            "the first verification has not ended"
        );
        cluster.resume(acker);
        assert!(cluster.run_until(4 * SECOND, is_verifying));
        cluster.await_move();
    });
}

/// The move may have finished without the active knowing yet.
#[test]
fn log_is_kept_for_a_new_copy_that_falls_behind_while_its_move_is_closing() {
    moving(|cluster, [active, leaving, _]| {
        cluster.begin_move(leaving, NEW);
        await_closing(cluster);
        cluster.pause(NEW);
        lap_the_ring(cluster);
        assert!(cluster.assignment().closing.is_some());
        assert!(cluster.replica(active).store().has_segments());
    });
}

#[test]
fn mail_flows_promptly_while_a_passive_moves() {
    moving(|cluster, [active, leaving, _]| {
        cluster.begin_move(leaving, NEW);
        assert_mail_flows(cluster, active, 4 * SECOND);
        assert!(cluster.copies().contains(&NEW) && !cluster.has_files(leaving));
        assert_eq!(cluster.count(Path::Activation), 1);
    });
}

#[test]
fn the_actives_own_copy_moves_while_the_third_is_dead() {
    moving(|cluster, [active, _, dead]| {
        cluster.kill(dead);
        move_copy(cluster, active, NEW);
        assert_delivers_within(cluster, active, SECOND);
    });
}

#[test]
fn a_trusted_copy_whose_disk_takes_no_pages_replaces_nobody() {
    moving(|cluster, [_, leaving, _]| {
        let rates = FaultRates::default().with(Fault::Drop, 1.0);
        let rates = rates.only(Filter::kinds([FileKind::Pages]));
        cluster.disk(NEW).set_rates(rates).unwrap();
        cluster.begin_move(leaving, NEW);
        cluster.run_for(20 * SECOND);
        assert!(cluster.status(NEW).unwrap().caught_up);
        assert_eq!(cluster.assignment().placement_number, 0);
        cluster.cancel_move();
        cluster.run_for(2 * SECOND);
        assert!(!cluster.has_files(NEW) && cluster.has_files(leaving));
    });
}

#[test]
fn a_dead_new_copy_does_not_hold_up_a_failover() {
    moving(|cluster, [active, leaving, staying]| {
        cluster.kill(NEW);
        cluster.begin_move(leaving, NEW);
        cluster.kill(active);
        assert_delivers_within(cluster, staying, 2 * SECOND);
    });
}

#[test]
fn a_closing_move_outlives_any_one_party() {
    for victim in 0..4 {
        moving(|cluster, [active, leaving, staying]| {
            cluster.begin_move(leaving, NEW);
            await_closing(cluster);
            cluster.kill([active, leaving, staying, NEW][victim]);
            assert_delivers_within(cluster, OTHER_NEW, 2 * SECOND);
            cluster.run_for(10 * SECOND);
            assert_eq!(cluster.assignment().closing, None);
            assert_eq!(cluster.copies().contains(&NEW), victim != 3);
        });
    }
}

#[test]
fn the_active_alone_replaces_both_passives_in_either_order() {
    for first in 0..2 {
        moving(|cluster, [active, one, other]| {
            // The one that dies last stays the only acker.
            cluster.kill(one);
            cluster.run_for(3 * SECOND);
            cluster.kill(other);
            assert_nothing_is_answered(cluster, active);
            move_copy(cluster, [one, other][first], NEW);
            assert_delivers_within(cluster, active, SECOND);
            move_copy(cluster, [other, one][first], OTHER_NEW);
            cluster.kill(active);
            assert_delivers_within(cluster, NEW, 2 * SECOND);
        });
    }
}

#[test]
fn the_copies_recall_two_moves_that_the_coordinator_forgot_while_all_were_down() {
    moving(|cluster, [active, one, other]| {
        cluster.back_up_coordinator();
        move_copy(cluster, active, NEW);
        move_copy(cluster, one, OTHER_NEW);
        cluster.run_for(SECOND);
        MACHINES.into_iter().for_each(|node| cluster.kill(node));
        cluster.restore_coordinator();
        MACHINES.into_iter().for_each(|node| cluster.start(node));
        assert_delivers_within(cluster, active, 5 * SECOND);
        let kept = MACHINES.into_iter().filter(|&node| cluster.has_files(node));
        assert_eq!(Vec::from_iter(kept), [other, NEW, OTHER_NEW]);
    });
}

#[test]
fn passives_whose_disks_lie_do_not_hand_back_to_the_copy_that_is_leaving() {
    moving(|cluster, [active, one, other]| {
        super::storms::keep_lying(cluster, &[one, other]);
        let lies = |it: &Cluster, node| it.status(node).unwrap().disk_lies;
        assert!(cluster.run_until(60 * SECOND, |it| lies(it, one) && lies(it, other)));
        move_copy(cluster, active, NEW);
        assert!(cluster.count(Path::Activation) <= 3);
    });
}

#[test]
fn a_node_that_only_a_forgotten_placement_names_starts_its_copy_again() {
    moving(|cluster, [active, leaving, staying]| {
        cluster.back_up_coordinator();
        cluster.begin_move(leaving, NEW);
        await_closing(cluster);
        cluster.wipe_disk(NEW);
        cluster.run_for(SECOND);
        cluster.kill(active);
        cluster.restore_coordinator();
        cluster.start(active);
        cluster.start(NEW);
        assert_delivers_within(cluster, staying, 8 * SECOND);
    });
}

#[test]
fn a_verification_does_not_count_for_a_later_move() {
    moving(|cluster, [_, one, other]| {
        stop_clients(cluster);
        let page = new_body_page(cluster, COLD);
        cluster.begin_move(one, NEW);
        await_closing(cluster);
        cluster.pause(NEW);
        cluster.cancel_move();
        assert!(cluster.run_until(30 * SECOND, |it| it.assignment().closing.is_none()));
        rot_page(cluster, NEW, page);
        cluster.begin_move(other, NEW);
        cluster.resume(NEW);
        cluster.await_move();
        assert!(cluster.copies().contains(&NEW));
        assert!(cluster.harmed_pages(NEW).is_empty());
    });
}

/// A page of the cold account, which only the page files have.
pub fn cold_page(cluster: &mut Cluster) -> PageId {
    cluster.set_repair(unscrubbed());
    stop_clients(cluster);
    let page = new_body_page(cluster, COLD);
    lap_the_ring(cluster);
    stop_clients(cluster);
    page
}

#[test]
fn a_copy_that_has_moved_supplies_a_page_whose_loss_nobody_has_met_yet() {
    moving(|cluster, [active, old, _]| {
        let page = cold_page(cluster);
        // It comes back with a record that it does not know to be committed.
        cluster.deliver(active).unwrap();
        cluster.kill(old);
        move_copy(cluster, old, NEW);
        cluster.rot_everywhere(page);
        (cluster.copies().into_iter()).for_each(|node| cluster.drop_page_cache(node));
        cluster.start(old);
        assert!(cluster.run_until(30 * SECOND, |it| !it.has_files(old)));
        assert!(cluster.read_inbox(active, COLD).is_some());
    });
}

#[test]
fn a_lone_active_that_has_lost_a_page_rebuilds_and_the_old_copy_still_supplies_it() {
    moving(|cluster, [active, old, other]| {
        let page = cold_page(cluster);
        cluster.kill(old);
        cluster.kill(other);
        rot_page(cluster, active, page);
        cluster.drop_page_cache(active);
        move_copy(cluster, old, NEW);
        assert_delivers_within(cluster, active, SECOND);
        assert_eq!(cluster.quarantined_accounts(), [COLD]);
        cluster.start(old);
        assert!(cluster.run_until(30 * SECOND, |it| !it.has_files(old)));
        assert!(cluster.read_inbox(active, COLD).is_some());
    });
}

#[test]
fn copies_move_though_a_page_is_lost_for_good_and_the_old_ones_are_kept() {
    moving(|cluster, [_, old, _]| {
        let page = cold_page(cluster);
        cluster.rot_everywhere(page);
        NODES
            .into_iter()
            .for_each(|node| cluster.drop_page_cache(node));
        move_copy(cluster, old, NEW);
        cluster.run_for(10 * SECOND);
        assert!(cluster.has_files(old));
    });
}

#[test]
fn forcing_keeps_the_log_of_a_new_copy_that_has_not_joined_yet() {
    for does_old_return in [false, true] {
        moving_in(
            Cluster::calm_with_spare_nodes_and_operator,
            |cluster, [active, old, acker]| {
                cluster.kill(old);
                cluster.run_for(3 * SECOND);
                cluster.set_load(false);
                cluster.run_for(SECOND);
                cluster.begin_move(old, NEW);
                let is_fed = |it: &Cluster| it.status(NEW).is_some_and(|it| it.caught_up);
                assert!(cluster.run_until(5 * SECOND, is_fed));
                cluster.stop_coordinator();
                cluster.run_for(2 * SECOND);
                let end = log_end(cluster);
                cluster.kill(acker);
                cluster.wipe_disk(active);
                cluster.wipe_disk(acker);
                cluster.reconnect_coordinator();
                cluster.start(active);
                cluster.start([acker, old][usize::from(does_old_return)]);
                cluster.run_for(4 * SECOND);
                let loss = cluster.loss().expect("it waits");
                assert_eq!(loss.kept, end);
                cluster.force(&loss);
                assert!(cluster.run_until(10 * SECOND, |it| it.active().is_some()));
                assert!(cluster.copies().contains(&NEW));
                assert_delivers_within(cluster, NEW, 3 * SECOND);
            },
        );
    }
}

#[test]
fn a_copy_that_forcing_brings_in_replaces_an_empty_one_and_may_then_die() {
    moving_in(
        Cluster::calm_with_spare_nodes_and_operator,
        |cluster, [active, old, acker]| {
            cold_page(cluster);
            cluster.run_for(SECOND);
            let old_end = log_end(cluster);
            cluster.kill(old);
            cluster.run_for(3 * SECOND);
            cluster.deliver(active).unwrap();
            cluster.begin_move(old, NEW);
            let is_fed = |it: &Cluster| it.status(NEW).is_some_and(|it| it.caught_up);
            assert!(cluster.run_until(5 * SECOND, is_fed));
            cluster.stop_coordinator();
            cluster.run_for(2 * SECOND);
            cluster.kill(acker);
            cluster.wipe_disk(active);
            cluster.wipe_disk(acker);
            cluster.reconnect_coordinator();
            NODES.into_iter().for_each(|node| cluster.start(node));
            cluster.run_for(4 * SECOND);
            let loss = cluster.loss().expect("it waits");
            cluster.force(&loss);
            assert!(cluster.run_until(10 * SECOND, |it| it.assignment().copies.contains(&NEW)));
            cluster.kill(NEW);
            cluster.run_for(20 * SECOND);
            let loss = cluster.loss().expect("it waits");
            assert!(loss.kept >= old_end, "the old copy is ignored");
            cluster.force(&loss);
            assert!(cluster.run_until(10 * SECOND, |it| it.active().is_some()));
            assert!(cluster.read_inbox(old, COLD).is_some());
            cluster.start(NEW);
        },
    );
}

#[test]
fn a_dead_copy_is_rebuilt_though_the_staying_passive_is_cut_off_from_the_coordinator() {
    moving(|cluster, [_, dead, staying]| {
        cluster.kill(dead);
        cluster.cut_off_coordinator(staying);
        move_copy(cluster, dead, NEW);
    });
}
