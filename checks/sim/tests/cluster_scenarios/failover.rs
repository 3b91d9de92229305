//! Copies that die, hang, forget or are cut off, and a coordinator that does the same.

use candor_disk::FileKind;
use candor_replica::{NodeId, RoleName, WaitReason};
use candor_sim::cluster::{Cluster, NODES, Path};
use candor_store::Position;

use crate::await_two_disks;
use crate::{PROMPT, SECOND, assert_delivers_within, assert_mail_flows};
use crate::{assert_nothing_is_answered, scenario};

#[test]
fn mail_is_taken_within_three_seconds_of_killing_the_active() {
    scenario(|cluster, [active, passive, _]| {
        cluster.kill(active);
        assert_delivers_within(cluster, passive, 3 * SECOND);
    });
}

#[test]
fn mail_is_taken_within_three_seconds_of_pausing_the_active() {
    scenario(|cluster, [active, passive, _]| {
        cluster.pause(active);
        assert_delivers_within(cluster, passive, 3 * SECOND);
    });
}

#[test]
fn mail_is_taken_within_three_seconds_of_the_active_restarting_at_once() {
    scenario(|cluster, [active, passive, _]| {
        cluster.kill(active);
        cluster.start(active);
        assert_delivers_within(cluster, passive, 3 * SECOND);
    });
}

#[test]
fn failovers_in_a_row_each_take_under_three_seconds() {
    scenario(|cluster, _| {
        for round in 0..6 {
            let active = cluster.active().unwrap();
            match round % 2 {
                0 => cluster.pause(active),
                _ => cluster.cut_power(active),
            }
            assert_delivers_within(cluster, NodeId((active.0 + 1) % 3), 3 * SECOND);
            cluster.resume(active);
            cluster.start(active);
            cluster.await_health();
        }
    });
}

#[test]
fn a_slow_hung_paused_or_dead_passive_slows_no_commit_or_among_three_nodes_costs_one_wait() {
    let script = |cluster: &mut Cluster, [active, passive, _]: [NodeId; 3]| {
        let slow: fn(&mut Cluster, NodeId) = |cluster, node| cluster.slow_disk(node, SECOND / 2);
        let harms = [slow, Cluster::hang_disk, Cluster::pause, Cluster::kill];
        for (harm, is_silent) in harms.into_iter().zip([true, true, true, false]) {
            harm(cluster, passive);
            if is_silent && cluster.machines().len() == 3 {
                await_two_disks(cluster, active);
            }
            assert_mail_flows(cluster, active, 5 * SECOND);
            cluster.free_disk(passive);
            cluster.resume(passive);
            cluster.start(passive);
            cluster.await_health();
        }
    };
    scenario(script);
    crate::moves::moving(script);
}

#[test]
fn nothing_is_answered_while_both_passives_are_down() {
    scenario(|cluster, [active, one, other]| {
        cluster.kill(one);
        cluster.kill(other);
        assert_nothing_is_answered(cluster, active);
        let waiting = cluster.status(active).unwrap().waiting.unwrap();
        assert_eq!(waiting.reason, WaitReason::NoSecondCopy);
        cluster.start(other);
        assert_delivers_within(cluster, active, 3 * SECOND);
    });
}

#[test]
fn mail_flows_without_the_coordinator_even_when_a_passive_dies() {
    scenario(|cluster, [_, passive, doomed]| {
        cluster.stop_coordinator();
        assert_mail_flows(cluster, passive, 5 * SECOND);
        cluster.kill(doomed);
        assert_mail_flows(cluster, passive, 10 * SECOND);
    });
}

#[test]
fn an_old_disk_and_a_stale_copy_wait_for_the_dead_third_and_name_it() {
    scenario(|cluster, [dead, old, stale]| {
        cluster.back_up_disk(old);
        cluster.isolate(stale);
        await_two_disks(cluster, dead);
        assert_mail_flows(cluster, dead, SECOND);
        cluster.kill(dead);
        cluster.roll_back_disk(old);
        cluster.start(old);
        cluster.heal_network();
        assert_nothing_is_answered(cluster, stale);
        for node in [old, stale] {
            let waiting = cluster.status(node).unwrap().waiting.unwrap();
            assert_eq!(
                (waiting.reason, waiting.nodes),
                (WaitReason::MayHoldNewestMail, vec![dead])
            );
        }
        cluster.start(dead);
        assert_delivers_within(cluster, stale, 3 * SECOND);
    });
}

#[test]
fn a_diverged_tail_is_cut() {
    scenario(|cluster, [active, passive, _]| {
        // Under load it would fall a whole ring behind, and be seeded instead.
        cluster.set_load(false);
        cluster.isolate(active);
        assert_eq!(cluster.deliver(active), None);
        assert_mail_flows(cluster, passive, SECOND);
        let cuts = cluster.count(Path::TailCut);
        cluster.heal_network();
        cluster.await_health();
        assert_eq!(cluster.count(Path::TailCut), cuts + 1);
    });
}

#[test]
fn a_diverged_tail_is_cut_under_load() {
    scenario(|cluster, [active, passive, other]| {
        // What is on its way when the link breaks still arrives, and is no tail.
        let grows_a_tail = |it: &mut Cluster| {
            it.run_for(4 * PROMPT);
            let end = |node| it.status(node).unwrap().log_end;
            end(active) > end(passive).max(end(other))
        };
        cluster.isolate(active);
        // Every client may be waiting for a read. Then a short cut leaves no tail, and no trace.
        let deadline = cluster.now() + 40 * SECOND;
        while !grows_a_tail(cluster) {
            assert!(cluster.now() < deadline, "there was no tail");
            cluster.heal_network();
            cluster.run_for(4 * SECOND);
            cluster.isolate(active);
        }
        assert_delivers_within(cluster, passive, 3 * SECOND);
        cluster.heal_network();
        cluster.await_health();
        assert_eq!(
            (cluster.count(Path::TailCut), cluster.count(Path::Seeding)),
            (1, 0)
        );
    });
}

fn assert_is_seeded_while_mail_flows(cluster: &mut Cluster, active: NodeId, behind: NodeId) {
    let lap = cluster.status(active).unwrap().log_end + candor_store::MIN_LOG_BYTES;
    assert!(cluster.run_until(60 * SECOND, |it| it.status(active).unwrap().log_end > lap));
    cluster.start(behind);
    assert_mail_flows(cluster, active, 3 * SECOND);
    assert_eq!(cluster.count(Path::Seeding), 1);
    assert!(cluster.is_healthy());
    assert!(!cluster.status(behind).unwrap().seeding);
}

#[test]
fn an_empty_copy_is_seeded_while_mail_flows() {
    scenario(|cluster, [active, passive, _]| {
        cluster.wipe_disk(passive);
        assert_is_seeded_while_mail_flows(cluster, active, passive);
    });
}

#[test]
fn a_far_behind_copy_is_seeded_while_mail_flows() {
    scenario(|cluster, [active, passive, _]| {
        cluster.run_for(10 * SECOND);
        cluster.kill(passive);
        assert_is_seeded_while_mail_flows(cluster, active, passive);
    });
}

#[test]
fn a_copy_that_is_cut_off_from_the_active_alone_does_not_depose_it() {
    scenario(|cluster, [active, cut_off, other]| {
        let epoch = cluster.assignment().epoch;
        cluster.sever(active, cut_off);
        await_two_disks(cluster, other);
        assert_mail_flows(cluster, other, 15 * SECOND);
        assert_eq!(cluster.status(cut_off).unwrap().role, RoleName::Leaderless);
        assert_eq!(cluster.assignment().epoch, epoch);
    });
}

#[test]
fn logs_with_different_holes_are_joined() {
    scenario(|cluster, [active, ..]| {
        // Only records since the last checkpoint are spoiled, and that may have been just now.
        cluster.save(&NODES);
        cluster.run_for(SECOND / 5);
        let committed = cluster.replica(active).store().committed();
        assert_eq!(cluster.punch_log_holes(), 6);
        NODES.into_iter().for_each(|node| cluster.start(node));
        assert_delivers_within(cluster, active, 3 * SECOND);
        // One fetch is enough if a peer's unbroken log covers both of the candidate's holes.
        assert!(cluster.count(Path::LogFetched) > 0);
        cluster.await_health();
        for node in NODES {
            let runs = cluster.replica(node).store().runs_from(Position::START);
            assert!(runs[0].end >= committed);
            // The twin is not mended. The next checkpoint makes its records needless.
            let mut damaged = cluster.disk(node).ledger().damaged_files();
            damaged.retain(|it| it.kind != FileKind::Twin);
            assert_eq!(damaged, []);
        }
        assert_eq!(cluster.count(Path::Seeding), 0);
    });
}

#[test]
fn a_switchover_loses_and_repeats_nothing() {
    scenario(|cluster, [first, second, third]| {
        for to in [second, third, first, third] {
            cluster.switch_over(to);
            assert!(cluster.run_until(SECOND / 2, |it| it.active() == Some(to)));
            assert_delivers_within(cluster, first, SECOND / 2);
            cluster.await_health();
        }
        assert_eq!(cluster.count(Path::ChangeGivenUp), 0);
    });
}

#[test]
fn an_idle_database_can_be_switched_over() {
    scenario(|cluster, [_, passive, _]| {
        cluster.set_load(false);
        cluster.run_for(60 * SECOND);
        cluster.switch_over(passive);
        assert!(cluster.run_until(SECOND / 2, |it| it.active() == Some(passive)));
    });
}

#[test]
fn an_active_whose_disk_hangs_hands_over() {
    scenario(|cluster, [active, ..]| {
        cluster.hang_disk(active);
        assert_delivers_within(cluster, active, 3 * SECOND);
        assert_ne!(cluster.active(), Some(active));
        assert!(cluster.count(Path::TakenFromSuspect) > 0);
    });
    // The votes are still against a passive, so the active must act by itself.
    scenario(|cluster, [active, suspect, _]| {
        cluster.delay_links_from(suspect, SECOND / 5);
        cluster.run_for(2 * SECOND);
        cluster.heal_network();
        cluster.run_for(SECOND);
        cluster.hang_disk(active);
        assert_delivers_within(cluster, active, 3 * SECOND);
        assert_ne!(cluster.active(), Some(active));
        assert!(cluster.count(Path::HandedOverBadDisk) > 0);
    });
}

/// Leaves the coordinator with a backup that is two epochs old. Returns the latest record's version.
fn outdate_backup(cluster: &mut Cluster, [first, second, _]: [NodeId; 3]) -> u64 {
    cluster.back_up_coordinator();
    for to in [second, first] {
        cluster.switch_over(to);
        cluster.run_for(2 * SECOND);
        assert_eq!(cluster.active(), Some(to));
    }
    cluster.assignment().version
}

#[test]
fn a_working_active_corrects_a_restored_coordinator() {
    scenario(|cluster, nodes| {
        let version = outdate_backup(cluster, nodes);
        cluster.restore_coordinator();
        assert_mail_flows(cluster, nodes[2], 3 * SECOND);
        assert!(cluster.assignment().version > version);
    });
}

#[test]
fn without_an_active_a_restored_coordinator_waits_for_every_copy() {
    scenario(|cluster, nodes @ [active, passive, _]| {
        let version = outdate_backup(cluster, nodes);
        cluster.stop_coordinator();
        cluster.kill(active);
        cluster.restore_coordinator();
        cluster.reconnect_coordinator();
        assert_nothing_is_answered(cluster, passive);
        let waiting = cluster.status(passive).unwrap().waiting.unwrap();
        assert_eq!(
            (waiting.reason, waiting.nodes),
            (WaitReason::CoordinatorRestored, vec![active])
        );
        cluster.start(active);
        assert_delivers_within(cluster, passive, 3 * SECOND);
        assert!(cluster.assignment().version > version);
    });
}

#[test]
fn a_hung_active_hands_over_to_whichever_passive_can_reach_the_coordinator() {
    scenario(|cluster, [active, cut_off, other]| {
        cluster.cut_off_coordinator(cut_off);
        cluster.hang_disk(active);
        assert!(cluster.run_until(10 * SECOND, |it| it.active() == Some(other)));
        assert_delivers_within(cluster, other, SECOND);
    });
}

#[test]
fn an_active_that_cannot_replace_its_dead_acker_hands_over_to_a_copy_that_can() {
    scenario(|cluster, [active, acker, other]| {
        cluster.kill(other);
        cluster.run_for(5 * SECOND);
        cluster.cut_off_coordinator(active);
        cluster.start(other);
        cluster.run_for(5 * SECOND);
        assert_eq!(cluster.assignment().ackers, [acker]);
        cluster.kill(acker);
        assert_delivers_within(cluster, other, 5 * SECOND);
    });
}

/// One passive opens an epoch and dies. The coordinator forgets the claim, and the other passive
/// its promise, so the old active goes on and saves a message. Returns the dead passive.
fn forget_an_opened_epoch(cluster: &mut Cluster, [active, first, second]: [NodeId; 3]) -> NodeId {
    cluster.set_load(false);
    cluster.run_for(5 * SECOND);
    cluster.back_up_coordinator();
    let end = cluster.status(active).unwrap().log_end;
    cluster.cut_off_coordinator(active);
    cluster.isolate(active);
    let has_opened = |it: &Cluster, node| it.status(node).unwrap().log_end > end;
    assert!(cluster.run_until(10 * SECOND, |it| has_opened(it, first)
        || has_opened(it, second)));
    let (opener, other) = match has_opened(cluster, first) {
        true => (first, second),
        false => (second, first),
    };
    cluster.isolate(opener);
    cluster.run_for(SECOND);
    cluster.kill(opener);
    cluster.kill(other);
    cluster.restore_coordinator();
    cluster.reconnect_coordinator();
    cluster.heal_network();
    cluster.start(other);
    cluster.run_for(3 * SECOND);
    assert_delivers_within(cluster, active, 5 * SECOND);
    opener
}

#[test]
fn an_epoch_that_the_coordinator_forgot_does_not_block_the_database() {
    scenario(|cluster, nodes| {
        let opener = forget_an_opened_epoch(cluster, nodes);
        cluster.start(opener);
        cluster.run_for(5 * SECOND);
        assert_delivers_within(cluster, opener, SECOND);
    });
}

#[test]
fn an_epoch_that_the_coordinator_forgot_does_not_outrank_mail_saved_since() {
    scenario(|cluster, nodes| {
        let opener = forget_an_opened_epoch(cluster, nodes);
        for node in nodes.into_iter().filter(|&node| node != opener) {
            cluster.kill(node);
        }
        for node in nodes {
            cluster.start(node);
        }
        assert_delivers_within(cluster, opener, 8 * SECOND);
    });
}

#[test]
fn an_epoch_that_the_coordinator_forgot_may_be_used_again() {
    scenario(|cluster, nodes| {
        let opener = forget_an_opened_epoch(cluster, nodes);
        let others = || nodes.into_iter().filter(|&node| node != opener);
        for node in others() {
            cluster.kill(node);
        }
        others().for_each(|node| cluster.start(node));
        assert_delivers_within(cluster, nodes[0], 8 * SECOND);
        for node in others() {
            cluster.kill(node);
        }
        for node in nodes {
            cluster.start(node);
        }
        assert_delivers_within(cluster, opener, 8 * SECOND);
    });
}

#[test]
fn after_a_clean_stop_of_all_a_copy_that_missed_the_last_epoch_is_a_second_copy() {
    scenario(|cluster, [first, one, other]| {
        cluster.terminate(first);
        assert_delivers_within(cluster, one, 4 * SECOND);
        let missing = cluster.active().unwrap();
        let last = if missing == one { other } else { one };
        // One more epoch, in case the first to stop saw the one that followed its own.
        cluster.switch_over(last);
        cluster.run_for(3 * SECOND);
        cluster.switch_over(missing);
        cluster.run_for(3 * SECOND);
        cluster.interrupt(&[missing, last]);
        assert!(cluster.assignment().clean_stop.is_some());
        cluster.start(first);
        cluster.start(last);
        assert_delivers_within(cluster, last, 8 * SECOND);
    });
}
