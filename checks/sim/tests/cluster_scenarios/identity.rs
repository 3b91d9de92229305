//! A node runs twice, or starts without its disk; and two leaders claim one epoch.

use std::panic;

use candor_replica::{NodeId, WaitReason};
use candor_sim::cluster::{Cluster, NODES, Path};
use candor_store::sabotage::Sabotage;

use crate::{PROMPT, SECOND, assert_delivers_within, assert_nothing_is_answered, scenario};

#[test]
fn a_twin_that_caught_up_once_does_not_vouch_for_what_the_other_acknowledged_since() {
    scenario(|cluster, [active, acker, stale]| {
        cluster.start_twin(acker, true);
        cluster.run_for(SECOND);
        cluster.await_health();
        cluster.switch_twins();
        cluster.run_for(SECOND);
        cluster.await_health();
        cluster.isolate(stale);
        crate::await_two_disks(cluster, active);
        assert_delivers_within(cluster, active, SECOND);
        cluster.kill(active);
        cluster.switch_twins();
        cluster.heal_network();
        assert_nothing_is_answered(cluster, stale);
        cluster.switch_twins();
        assert_delivers_within(cluster, stale, 4 * SECOND);
        cluster.discard_spares();
    });
}

#[test]
fn two_new_folders_wait_across_restarts_until_one_disk_is_back() {
    scenario(|cluster, [active, acker, third]| {
        NODES.into_iter().for_each(|node| cluster.cut_power(node));
        cluster.change_folder(active);
        cluster.change_folder(acker);
        for _ in 0..2 {
            NODES.into_iter().for_each(|node| cluster.kill(node));
            NODES.into_iter().for_each(|node| cluster.start(node));
            assert_nothing_is_answered(cluster, third);
            let waiting = cluster.status(third).unwrap().waiting.unwrap();
            assert_eq!(waiting.reason, WaitReason::NewFolders);
        }
        cluster.change_folder(acker);
        cluster.start(acker);
        assert_delivers_within(cluster, third, 4 * SECOND);
        cluster.await_health();
        cluster.discard_spares();
    });
}

/// With the third copy and the coordinator out, only the two absent folders know of the newest mail.
fn start_without_the_folders_that_have_the_mail(
    cluster: &mut Cluster,
    [active, acker, third]: [NodeId; 3],
) {
    cluster.stop_coordinator();
    cluster.kill(third);
    assert_delivers_within(cluster, active, 8 * SECOND);
    let holders = [active, acker];
    holders.into_iter().for_each(|node| cluster.kill(node));
    holders.into_iter().for_each(|it| cluster.change_folder(it));
    cluster.reconnect_coordinator();
    NODES.into_iter().for_each(|node| cluster.start(node));
    cluster.run_for(8 * SECOND);
    holders.into_iter().for_each(|it| cluster.change_folder(it));
    holders.into_iter().for_each(|node| cluster.start(node));
    assert_delivers_within(cluster, third, 8 * SECOND);
    cluster.await_health();
    cluster.discard_spares();
}

#[test]
fn two_new_folders_are_no_answer_for_mail_that_only_the_old_ones_have() {
    let script = start_without_the_folders_that_have_the_mail;
    scenario(script);
    Sabotage::set(Some(Sabotage::IgnoreNewFolders));
    let run = panic::catch_unwind(|| {
        let mut cluster = Cluster::calm(0);
        let mut nodes = NODES;
        nodes.rotate_left(cluster.active().unwrap().0 as usize);
        script(&mut cluster, nodes);
    });
    Sabotage::set(None);
    let verdict = run.unwrap_err().downcast::<String>().unwrap();
    assert!(verdict.starts_with("forked log"), "{verdict}");
}

#[test]
fn mail_saved_on_two_new_folders_beside_a_running_active_survives_the_disks_return() {
    scenario(|cluster, [active, first, second]| {
        for node in [first, second] {
            cluster.change_folder(node);
            cluster.start(node);
        }
        assert_delivers_within(cluster, active, 8 * SECOND);
        cluster.await_health();
        cluster.kill(active);
        cluster.change_folder(first);
        cluster.change_folder(second);
        NODES.into_iter().for_each(|node| cluster.start(node));
        assert_delivers_within(cluster, active, 8 * SECOND);
        cluster.await_health();
        cluster.discard_spares();
    });
}

#[test]
fn two_former_folders_wait_if_the_newest_mail_may_be_on_their_successors_alone() {
    scenario(|cluster, [third, first, second]| {
        for node in [first, second] {
            cluster.change_folder(node);
            cluster.start(node);
            cluster.run_for(SECOND);
            cluster.await_health();
        }
        cluster.kill(third);
        assert_delivers_within(cluster, first, 4 * SECOND);
        cluster.change_folder(first);
        cluster.change_folder(second);
        NODES.into_iter().for_each(|node| cluster.start(node));
        assert_nothing_is_answered(cluster, third);
        cluster.change_folder(second);
        cluster.start(second);
        assert_delivers_within(cluster, third, 8 * SECOND);
        cluster.await_health();
        cluster.discard_spares();
    });
}

#[test]
fn a_run_whose_named_folders_were_thrown_away_is_forced_on_and_read_to_its_end() {
    let mut cluster = Cluster::calm(0);
    let third = cluster.active().unwrap();
    let others = Vec::from_iter(NODES.into_iter().filter(|&it| it != third));
    for &node in &others {
        cluster.change_folder(node);
        cluster.start(node);
        cluster.run_for(SECOND);
        cluster.await_health();
    }
    cluster.kill(third);
    assert_delivers_within(&mut cluster, others[0], 4 * SECOND);
    others.into_iter().for_each(|it| cluster.change_folder(it));
    cluster.discard_spares();
    NODES.into_iter().for_each(|node| cluster.start(node));
    assert_nothing_is_answered(&mut cluster, third);
    let totals = cluster.finish();
    assert_eq!(
        [Path::Forced, Path::EndedIdenticalAndQuiet].map(|it| totals.path(it)),
        [1, 1]
    );
}

/// Both passives are asked to take over, and a restore between their claims gives them one epoch.
/// The old active hears of the second from its fence, or if it `may_read`, perhaps from the record.
fn fence_the_active_twice_in_one_epoch(
    cluster: &mut Cluster,
    [old, first, second]: [NodeId; 3],
    may_read: bool,
) {
    let epoch = cluster.assignment().epoch;
    cluster.back_up_coordinator();
    cluster.cut_off_coordinator(second);
    cluster.sever(first, second);
    cluster.switch_over(second);
    cluster.switch_over(first);
    assert!(cluster.run_until(SECOND, |it| it.active() == Some(first)));
    cluster.pause(first);
    cluster.restore_coordinator();
    cluster.reconnect_coordinator();
    if !may_read {
        cluster.cut_off_coordinator(old);
    }
    assert!(cluster.run_until(2 * SECOND, |it| it.assignment().epoch > epoch));
    assert_eq!(cluster.assignment().candidate, second);
    assert_eq!(
        cluster.assignment().epoch,
        cluster.status(first).unwrap().epoch
    );
    cluster.run_for(PROMPT);
}

#[test]
fn a_copy_obeys_only_the_first_of_two_leaders_of_one_epoch() {
    for may_read in [true, false] {
        scenario(|cluster, nodes| fence_the_active_twice_in_one_epoch(cluster, nodes, may_read));
    }
}

#[test]
fn promising_one_epoch_to_two_leaders_is_seen_in_the_messages() {
    Sabotage::set(Some(Sabotage::PromiseTwice));
    let run = panic::catch_unwind(|| {
        let mut cluster = Cluster::calm(0);
        let mut nodes = NODES;
        nodes.rotate_left(cluster.active().unwrap().0 as usize);
        fence_the_active_twice_in_one_epoch(&mut cluster, nodes, false);
    });
    Sabotage::set(None);
    let verdict = run.unwrap_err().downcast::<String>().unwrap();
    assert!(verdict.starts_with("broken promise"), "{verdict}");
}
