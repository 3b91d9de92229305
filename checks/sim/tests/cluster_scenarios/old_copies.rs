//! Copies that a move leaves behind.

use candor_disk::{Fault, FileKind, Rule};
use candor_sim::cluster::{Cluster, MACHINES, NODES};

use crate::SECOND;
use crate::damage::{COLD, bytes_of, restart, rot_page};
use crate::moves::{NEW, OTHER_NEW, cold_page, move_copy, moving};

/// Only the joining node has saved that the move was closing.
#[test]
fn a_joining_copy_goes_once_a_restore_has_undone_its_closing_move() {
    let mut cluster = Cluster::calm_with_spare_nodes(0);
    let active = cluster.active().unwrap();
    let leaving = NODES.into_iter().find(|&it| it != active).unwrap();
    cluster.back_up_coordinator();
    cluster.begin_move(leaving, MACHINES[3]);
    assert!(cluster.run_until(30 * SECOND, |it| it.assignment().closing.is_some()));
    NODES.into_iter().for_each(|node| cluster.kill(node));
    cluster.run_for(SECOND);
    cluster.restore_coordinator();
    cluster.finish();
}

#[test]
fn three_copies_go_on_once_a_restore_has_dismissed_the_new_one_of_their_closing_move() {
    let mut cluster = Cluster::calm_with_spare_nodes(0);
    let (active, joining) = (cluster.active().unwrap(), MACHINES[3]);
    let passives = Vec::from_iter(NODES.into_iter().filter(|&it| it != active));
    cluster.back_up_coordinator();
    passives.iter().for_each(|&node| cluster.kill(node));
    cluster.begin_move(passives[0], joining);
    assert!(cluster.run_until(30 * SECOND, |it| it.assignment().closing.is_some()));
    cluster.cut_off_coordinator(joining);
    cluster.run_for(SECOND);
    cluster.kill(joining);
    cluster.wipe_disk(joining);
    cluster.restore_coordinator_visibly();
    cluster.finish();
}

#[test]
fn a_page_that_an_old_copy_cannot_read_just_now_is_not_without_a_source() {
    moving(|cluster, [active, old, other]| {
        let page = cold_page(cluster);
        let rule = Rule::new(Fault::ReadError, cluster.file(FileKind::Pages));
        (cluster.disk(old)).script(rule.touching(bytes_of(page)).times(u64::MAX));
        for node in [active, other] {
            rot_page(cluster, node, page);
        }
        (NODES.into_iter()).for_each(|node| cluster.drop_page_cache(node));
        move_copy(cluster, old, NEW);
        cluster.run_for(20 * SECOND);
        let replica = cluster.replica(cluster.active().unwrap());
        assert!(replica.unrepairable().0.contains(&page) && !replica.has_no_source(page));
        cluster.disk(old).clear_script();
        restart(cluster, &[old]);
        assert!(cluster.run_until(30 * SECOND, |it| !it.has_files(old)));
        assert!(cluster.read_inbox(active, COLD).is_some());
    });
}

#[test]
fn a_paused_active_finishes_no_move_whose_new_copy_has_gone_since() {
    pause_a_closing_move(0, false);
}

#[test]
fn an_active_whose_clock_stood_still_finishes_no_move_whose_new_copy_has_gone() {
    (1..8).for_each(|seed| pause_a_closing_move(seed, true));
}

/// It may have heard, or have yet to read, that the new copy was verified.
fn pause_a_closing_move(seed: u64, does_clock_stop: bool) {
    let close = || {
        let mut cluster = Cluster::calm_with_spare_nodes(seed);
        let active = cluster.active().unwrap();
        cluster.begin_move(NODES.into_iter().find(|&it| it != active).unwrap(), NEW);
        assert!(cluster.run_until(30 * SECOND, |it| it.assignment().closing.is_some()));
        (cluster.now(), cluster, active)
    };
    let (closed_at, mut undisturbed, _) = close();
    assert!(undisturbed.run_until(30 * SECOND, |it| it.assignment().closing.is_none()));
    let mut paused_in_time = 0;
    for early in (0..20).map(|millis| SECOND / 1000 * millis) {
        let (_, mut cluster, active) = close();
        cluster.run_for((undisturbed.now() - closed_at).saturating_sub(early));
        cluster.back_up_coordinator();
        cluster.pause(active);
        if does_clock_stop {
            cluster.race_clock(active, 0.001);
        }
        cluster.run_for(SECOND / 10);
        // Its swap was under way already.
        if cluster.assignment().closing.is_none() {
            continue;
        }
        paused_in_time += 1;
        let epoch = cluster.assignment().epoch;
        assert!(cluster.run_until(5 * SECOND, |it| it.assignment().published_epoch > epoch));
        while cluster.assignment().moving.is_some() {
            cluster.order_move(None);
            cluster.run_for(SECOND / 1000);
        }
        if seed % 2 == 1 {
            cluster.kill(NEW);
            cluster.start(NEW);
        }
        // The paused active has its word.
        assert!(!cluster.run_until(10 * SECOND, |it| !it.has_files(NEW)));
        cluster.restore_coordinator();
        if does_clock_stop {
            cluster.race_clock(active, 1.0);
        }
        cluster.resume(active);
        // An active that cannot tell that time has passed may finish, but only with a whole copy.
        let is_in = |it: &Cluster| it.assignment().copies.contains(&NEW);
        let may_finish = |it: &Cluster| does_clock_stop && it.has_files(NEW);
        assert!(!cluster.run_until(SECOND, |it| is_in(it) && !may_finish(it)));
        assert!(cluster.run_until(30 * SECOND, |it| is_in(it) == it.has_files(NEW)));
    }
    assert!(paused_in_time > 0);
}

/// A link that comes up does not show that the node behind it has run for long enough to learn anything.
#[test]
fn a_cancelled_copy_outlasts_a_brief_waking_of_an_active_whose_own_copy_was_rebuilt() {
    moving(|cluster, [active, leaving, _]| {
        cluster.begin_move(leaving, NEW);
        assert!(cluster.run_until(30 * SECOND, |it| it.assignment().closing.is_some()));
        cluster.back_up_coordinator();
        cluster.cut_off_coordinator(active);
        cluster.run_for(SECOND / 2);
        cluster.pause(active);
        cluster.race_clock(active, 0.001);
        cluster.reconnect_coordinator();
        let epoch = cluster.assignment().epoch;
        assert!(cluster.run_until(5 * SECOND, |it| it.assignment().published_epoch > epoch));
        while cluster.assignment().moving.is_some() {
            cluster.order_move(None);
            cluster.run_for(SECOND / 1000);
        }
        cluster.await_move();
        assert!(!cluster.copies().contains(&NEW));
        move_copy(cluster, active, OTHER_NEW);
        cluster.run_for(20 * SECOND);

        cluster.race_clock(active, 1.0);
        cluster.resume(active);
        cluster.run_for(SECOND);
        cluster.pause(active);
        cluster.race_clock(active, 0.001);
        assert!(!cluster.run_until(10 * SECOND, |it| !it.has_files(NEW)));

        cluster.race_clock(active, 1.0);
        cluster.resume(active);
        assert!(cluster.run_until(60 * SECOND, |it| !it.has_files(NEW)));
    });
}
