//! Two disks forget their last writes, and both nodes restart. Whatever still knows better is heard.

use candor_disk::{Fault, FileKind, Rule};
use candor_replica::{NodeId, WaitReason};
use candor_sim::cluster::{Cluster, NODES};
use candor_store::sabotage::Sabotage;

use crate::damage::*;
use crate::kept_log::next_body_page;
use crate::{
    PROMPT, SECOND, assert_delivers_within, await_two_disks, needs, needs_in, scenario_of,
};

fn await_acker(cluster: &mut Cluster, acker: NodeId) {
    assert!(cluster.run_until(20 * SECOND, |it| it.assignment().ackers == [acker]));
    cluster.run_for(SECOND / 5);
}

/// Both come back on their last backups, and must wait. Then they get their own disks back.
fn assert_waits_for_lost_log(cluster: &mut Cluster, liars: [NodeId; 2]) {
    liars.into_iter().for_each(|node| cluster.kill(node));
    cluster.reconnect_coordinator();
    for node in liars {
        cluster.exchange_disk_with_backup(node);
        cluster.start(node);
    }
    cluster.run_for(5 * SECOND);
    // If one of them has claimed an epoch, the other follows it, and only the first says why.
    let follows = cluster.replica(liars[0]).leader() == Some(liars[1]);
    let waiting = cluster.status(liars[usize::from(follows)]).unwrap().waiting;
    assert_eq!(waiting.map(|it| it.reason), Some(WaitReason::LostLog));
    assert_eq!(cluster.active(), None);
}

fn bring_back(cluster: &mut Cluster, liars: [NodeId; 2]) {
    liars.into_iter().for_each(|node| cluster.kill(node));
    for node in liars {
        cluster.exchange_disk_with_backup(node);
        cluster.start(node);
    }
}

#[test]
fn a_passive_notes_the_commits_of_an_active_that_cannot() {
    needs(
        Sabotage::OnlyActiveNotes,
        |cluster, [active, acker, away]| {
            stop_clients(cluster);
            cluster.kill(away);
            await_acker(cluster, acker);
            cluster.back_up_disk(active);
            cluster.back_up_disk(acker);
            cluster.cut_off_coordinator(active);
            cluster.tell_no_third_party();
            deliver_long(cluster, COLD..COLD + 1);
            cluster.run_for(10 * SECOND);
            assert_waits_for_lost_log(cluster, [active, acker]);
            bring_back(cluster, [active, acker]);
        },
    );
}

#[test]
fn a_dropped_acker_is_waited_for_if_it_alone_has_the_mail() {
    let script = |cluster: &mut Cluster, [active, acker, third]: [NodeId; 3]| {
        stop_clients(cluster);
        cluster.back_up_disk(active);
        cluster.back_up_disk(acker);
        cluster.stop_noting_commits();
        deliver_long(cluster, COLD..COLD + 1);
        cluster.run_for(SECOND);
        cluster.kill(third);
        await_acker(cluster, acker);
        assert_waits_for_lost_log(cluster, [active, acker]);
        cluster.start(third);
        cluster.await_health();
        cluster.read_inbox(active, COLD).unwrap();
    };
    needs(Sabotage::DropAckerWithoutCommit, script);
}

#[test]
fn a_lagging_copy_remembers_what_it_was_told_is_committed() {
    let script = |cluster: &mut Cluster, [active, acker, slow]: [NodeId; 3]| {
        stop_clients(cluster);
        cluster.stop_noting_commits();
        cluster.hang_disk(slow);
        // It takes no more log than this into its store.
        deliver_long(cluster, COLD + 1..COLD + 5);
        await_acker(cluster, acker);
        cluster.back_up_disk(active);
        cluster.back_up_disk(acker);
        deliver_long(cluster, COLD..COLD + 1);
        cluster.run_for(3 * SECOND);
        cluster.kill(active);
        cluster.kill(acker);
        // Otherwise its node would now save the mail itself.
        cluster.empty_stand_in(slow);
        cluster.free_disk(slow);
        assert_waits_for_lost_log(cluster, [active, acker]);
        bring_back(cluster, [active, acker]);
    };
    for start in [Cluster::calm_at_level_5, Cluster::calm] {
        needs_in(start, Sabotage::ForgetToldCommit, script);
    }
}

#[test]
fn new_or_reused_pages_from_beyond_the_log_make_the_database_wait() {
    for reuses_pages in [false, true] {
        let run = || {
            let cluster = &mut Cluster::calm(0);
            let active = cluster.active().unwrap();
            let [acker, away] = [1, 2].map(|it| NODES[(active.0 as usize + it) % 3]);
            cluster.judge_by_clients_alone();
            next_body_page(cluster);
            cluster.stop_noting_commits();
            cluster.kill(away);
            await_acker(cluster, acker);
            if reuses_pages {
                cluster.read_inbox(active, COLD + 2).unwrap();
                assert!(cluster.empty_inbox(active, COLD + 2));
                cluster.run_for(2 * SECOND);
            }
            let pages = |it: &Cluster| it.replica(active).store().page_count();
            let before = pages(cluster);
            for node in [active, acker] {
                for file in [FileKind::Log, FileKind::Twin].map(|kind| cluster.file(kind)) {
                    (cluster.disk(node)).script(Rule::new(Fault::Drop, file).times(u64::MAX));
                }
            }
            let bytes = if reuses_pages { LONG / 4 } else { 2 * LONG };
            cluster.deliver_to(active, COLD + 1, bytes).unwrap();
            cluster.run_for(SECOND / 2);
            assert_eq!(pages(cluster) == before, reuses_pages);
            for node in [active, acker] {
                cluster.kill(node);
                cluster.disk(node).clear_script();
                cluster.empty_stand_in(node);
            }
            NODES.into_iter().for_each(|node| cluster.start(node));
            cluster.run_for(5 * SECOND);
            (cluster.status(active).unwrap().waiting).map(|it| it.reason)
        };
        assert_eq!(run(), Some(WaitReason::LostLog));
        Sabotage::set(Some(Sabotage::IgnoreNewPages));
        assert_eq!(run(), None);
        Sabotage::set(None);
    }
}

/// Every trace of the mail is gone, so the run is not judged. Returns the UIDs that were given out.
fn forget_deliveries_everywhere() -> Vec<u32> {
    let mut cluster = Cluster::calm(0);
    cluster.judge_by_clients_alone();
    cluster.stop_noting_commits();
    stop_clients(&mut cluster);
    let mut uids = Vec::new();
    for _ in 0..3 {
        NODES.into_iter().for_each(|it| cluster.back_up_disk(it));
        deliver_long(&mut cluster, COLD..COLD + 1);
        uids.push(cluster.last_appended_uid(COLD));
        NODES.into_iter().for_each(|it| cluster.roll_back_disk(it));
        restart(&mut cluster, &NODES);
        // The count must outlive an activation that trusted copies vouch for.
        let active = cluster.active().unwrap();
        make_active(&mut cluster, NODES[(active.0 as usize + 1) % 3]);
        stop_clients(&mut cluster);
    }
    uids
}

#[test]
fn uids_that_every_disk_has_forgotten_are_not_given_out_again() {
    let uids = forget_deliveries_everywhere();
    assert!(uids.is_sorted_by(|a, b| a < b), "{uids:?}");
    Sabotage::set(Some(Sabotage::NoUidSkip));
    assert_eq!(forget_deliveries_everywhere(), [1, 1, 1]);
    Sabotage::set(None);
}

// Known issue, expected to fail: the count of skips goes back with the coordinator.
#[test]
#[should_panic(expected = "the UID came again")]
fn nor_are_they_if_the_disks_and_the_coordinator_go_back_twice() {
    let mut cluster = Cluster::calm(0);
    cluster.judge_by_clients_alone();
    cluster.stop_noting_commits();
    stop_clients(&mut cluster);
    cluster.back_up_coordinator();
    NODES.into_iter().for_each(|it| cluster.back_up_disk(it));
    let [first, second] = [(); 2].map(|()| {
        NODES.into_iter().for_each(|it| cluster.kill(it));
        NODES.into_iter().for_each(|it| cluster.roll_back_disk(it));
        cluster.restore_coordinator();
        NODES.into_iter().for_each(|it| cluster.start(it));
        cluster.await_health();
        stop_clients(&mut cluster);
        deliver_long(&mut cluster, COLD..COLD + 1);
        cluster.last_appended_uid(COLD)
    });
    assert_ne!(first, second, "the UID came again");
}

#[test]
fn restarts_of_one_node_at_a_time_skip_no_uids() {
    scenario_of(0, |cluster, nodes| {
        for node in nodes {
            restart(cluster, &[node]);
            cluster.run_for(SECOND);
        }
        assert_eq!(cluster.assignment().skips, 0);
    });
}

#[test]
fn the_node_that_passed_a_confirmation_on_makes_the_database_wait() {
    needs(
        Sabotage::IgnoreConfirmations,
        |cluster, [active, acker, front]| {
            stop_clients(cluster);
            cluster.stop_noting_commits();
            // Its copy never opens, so only its router knows of the mail.
            cluster.kill(front);
            cluster.hang_disk(front);
            await_acker(cluster, acker);
            cluster.start(front);
            cluster.run_for(SECOND / 5);
            await_two_disks(cluster, active);
            let is_unnamed = |it: &Cluster| it.assignment().stand_ins.as_deref() == Some(&[]);
            assert!(cluster.run_until(SECOND, is_unnamed));
            cluster.back_up_disk(active);
            cluster.back_up_disk(acker);
            cluster.deliver(front).unwrap();
            assert!(cluster.status(front).is_none());
            assert_waits_for_lost_log(cluster, [active, acker]);
            cluster.free_disk(front);
            bring_back(cluster, [active, acker]);
        },
    );
}

#[test]
fn the_coordinator_knows_of_mail_that_came_just_after_the_third_node_froze() {
    needs(Sabotage::NoThirdParty, |cluster, [active, acker, third]| {
        stop_clients(cluster);
        cluster.stop_regular_notes();
        cluster.back_up_disk(active);
        cluster.back_up_disk(acker);
        cluster.pause(third);
        assert_delivers_within(cluster, active, SECOND + PROMPT);
        NODES.into_iter().for_each(|node| cluster.kill(node));
        cluster.start(third);
        assert_waits_for_lost_log(cluster, [active, acker]);
        bring_back(cluster, [active, acker]);
    });
}

#[test]
fn at_level_5_without_the_coordinator_the_third_node_knows_of_mail_that_its_copy_lacks() {
    for front in 0..2 {
        needs_in(
            Cluster::calm_at_level_5,
            Sabotage::NoThirdParty,
            |cluster, nodes @ [active, acker, third]| {
                stop_clients(cluster);
                cluster.stop_regular_notes();
                cluster.kill(third);
                cluster.hang_disk(third);
                await_acker(cluster, acker);
                cluster.start(third);
                cluster.run_for(SECOND);
                cluster.stop_coordinator();
                cluster.back_up_disk(active);
                cluster.back_up_disk(acker);
                assert_delivers_within(cluster, nodes[front], PROMPT);
                assert_waits_for_lost_log(cluster, [active, acker]);
                cluster.free_disk(third);
                bring_back(cluster, [active, acker]);
            },
        );
    }
}

/// The mail comes while the third copy's log hangs. Then all three nodes crash, and two disks forget it.
fn lose_mail_that_the_third_copy_lacks(cluster: &mut Cluster, [active, acker, third]: [NodeId; 3]) {
    cluster.back_up_disk(active);
    cluster.back_up_disk(acker);
    assert_delivers_within(cluster, active, PROMPT);
    NODES.into_iter().for_each(|node| cluster.kill(node));
    cluster.free_disk(third);
    cluster.reconnect_coordinator();
    bring_back(cluster, [active, acker]);
}

#[track_caller]
fn assert_waits(cluster: &mut Cluster, reason: WaitReason) {
    assert!(!cluster.run_until(10 * SECOND, |it| it.active().is_some()));
    let waits = NODES.map(|node| Some(cluster.status(node)?.waiting?.reason));
    assert!(waits.contains(&Some(reason)), "{waits:?}");
}

#[test]
fn at_level_5_a_third_node_that_crashes_too_is_waited_for_and_still_knows_of_the_mail() {
    let script = |cluster: &mut Cluster, nodes @ [active, acker, third]: [NodeId; 3]| {
        stop_clients(cluster);
        cluster.stop_regular_notes();
        cluster.hang_file(third, FileKind::Log);
        lose_mail_that_the_third_copy_lacks(cluster, nodes);
        assert_waits(cluster, WaitReason::MayHoldNewestMail);
        cluster.start(third);
        assert_waits(cluster, WaitReason::LostLog);
        bring_back(cluster, [active, acker]);
    };
    needs_in(
        Cluster::calm_at_level_5,
        Sabotage::ThirdPartySavesNothing,
        script,
    );
}

#[test]
fn at_level_5_the_coordinator_knows_of_mail_that_came_while_the_third_node_was_up_but_no_acker() {
    let script = |cluster: &mut Cluster, nodes @ [active, acker, third]: [NodeId; 3]| {
        stop_clients(cluster);
        cluster.stop_regular_notes();
        cluster.kill(third);
        await_acker(cluster, acker);
        cluster.hang_file(third, FileKind::Log);
        cluster.start(third);
        cluster.run_for(SECOND);
        lose_mail_that_the_third_copy_lacks(cluster, nodes);
        assert_waits(cluster, WaitReason::LostLog);
        bring_back(cluster, [active, acker]);
    };
    needs_in(Cluster::calm_at_level_5, Sabotage::TellDroppedAcker, script);
}

#[test]
fn the_acker_writes_the_note_before_the_reply_of_an_active_that_cannot() {
    needs(Sabotage::NoThirdParty, |cluster, [active, acker, third]| {
        stop_clients(cluster);
        cluster.stop_regular_notes();
        cluster.kill(third);
        await_acker(cluster, acker);
        cluster.cut_off_coordinator(active);
        lose_mail_that_the_third_copy_lacks(cluster, [active, acker, third]);
        assert_waits(cluster, WaitReason::LostLog);
        bring_back(cluster, [active, acker]);
    });
}
