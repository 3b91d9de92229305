//! Read errors on the disk that holds the newest mail, whether they pass or last.

use std::ops::Range;
use std::time::Duration;

use candor_disk::{Fault, FileKind, Rule};
use candor_replica::{NodeId, WaitReason};
use candor_sim::cluster::{Cluster, NODES, Path};
use candor_store::Position;

use crate::damage::*;
use crate::{PROMPT, SECOND, assert_delivers_within, scenario};

/// Leaves the newest mail on `holder` alone, which is down, as are the others. Returns the log's end.
fn leave_mail_on_one_disk(
    cluster: &mut Cluster,
    [wiped, holder, behind]: [NodeId; 3],
    pause: Duration,
) -> Position {
    cluster.set_repair(unscrubbed());
    stop_clients(cluster);
    cluster.judge_by_clients_alone();
    cluster.kill(behind);
    cluster.deliver_to(wiped, COLD, 1_000).unwrap();
    cluster.run_for(pause);
    let saved = log_end(cluster);
    cluster.kill(holder);
    cluster.wipe_disk(wiped);
    saved
}

fn fail_reads(cluster: &Cluster, node: NodeId, kind: FileKind, bytes: Range<u64>, times: u64) {
    let rule = Rule::new(Fault::ReadError, cluster.file(kind));
    cluster.disk(node).script(rule.touching(bytes).times(times));
}

fn start_all_and_await_an_active(cluster: &mut Cluster) {
    NODES.into_iter().for_each(|node| cluster.start(node));
    let is_back = cluster.run_until(60 * SECOND, |it| it.active().is_some());
    assert!(
        is_back,
        "{:?}",
        NODES.map(|node| cluster.status(node).map(|it| it.waiting))
    );
}

/// Without the pause the commit is not noted in the coordinator, and a loss would be silent.
#[test]
fn read_errors_at_the_first_write_after_a_restart_destroy_nothing() {
    for pause in [4 * SECOND, Duration::ZERO] {
        scenario(|cluster, nodes @ [wiped, holder, behind]| {
            let saved = leave_mail_on_one_disk(cluster, nodes, pause);
            cluster.start(holder);
            cluster.run_for(SECOND);
            assert_eq!(cluster.replica(holder).store().durable(), saved);
            fail_reads(cluster, holder, FileKind::Log, 0..u64::MAX, 3);
            cluster.start(wiped);
            cluster.start(behind);
            // Everything stops as soon as the holder has added to its log.
            let has_added = |it: &Cluster| it.status(holder).is_some_and(|it| it.log_end > saved);
            assert!(cluster.run_until(5 * SECOND, has_added));
            cluster.kill(wiped);
            cluster.kill(behind);
            cluster.run_for(PROMPT);
            cluster.kill(holder);
            cluster.disk(holder).clear_script();
            start_all_and_await_an_active(cluster);
        });
    }
}

#[test]
fn the_only_holder_of_the_newest_mail_is_waited_for_however_long_it_cannot_read() {
    for kind in [FileKind::Log, FileKind::Root] {
        scenario(|cluster, nodes @ [_, holder, behind]| {
            leave_mail_on_one_disk(cluster, nodes, Duration::ZERO);
            for kind in [kind, FileKind::Log] {
                fail_reads(cluster, holder, kind, 0..u64::MAX, u64::MAX);
            }
            NODES.into_iter().for_each(|node| cluster.start(node));
            let waits_for_it = |it: &Cluster| {
                let waiting = it.status(behind).and_then(|it| it.waiting);
                waiting.is_some_and(|it| it.reason == WaitReason::UnreadableLog)
            };
            assert!(cluster.run_until(60 * SECOND, waits_for_it));
            assert!(!cluster.run_until(60 * SECOND, |it| it.active().is_some()));
            cluster.disk(holder).clear_script();
            start_all_and_await_an_active(cluster);
        });
    }
}

/// The block also holds records from before the checkpoint, which no memory has after the restart.
#[test]
fn a_last_block_that_stays_unreadable_on_any_one_copy_is_rebuilt_from_its_peers() {
    for victim in 0..2 {
        scenario(|cluster, nodes| {
            let victim = nodes[victim];
            cluster.set_repair(unscrubbed());
            stop_clients(cluster);
            cluster.run_for(25 * SECOND);
            let end = log_end(cluster);
            assert_eq!(cluster.replica(victim).store().checkpoint().position, end);
            let ring = cluster.replica(victim).store().config().log_bytes;
            // After a crash of all, the block might hide a commit, and the database would wait.
            cluster.interrupt(&nodes);
            fail_reads(
                cluster,
                victim,
                FileKind::Log,
                end.0 % ring..end.0 % ring + 1,
                u64::MAX,
            );
            start_all_and_await_an_active(cluster);
            cluster.run_for(30 * SECOND);
            cluster.await_health();
            assert_delivers_within(cluster, victim, PROMPT);
            assert_eq!(cluster.count(Path::Seeding), 0);

            cluster.disk(victim).clear_script();
            let holes = counts(cluster, victim).log_holes_found;
            cluster.start_verification(victim);
            cluster.run_for(5 * SECOND);
            assert_eq!(counts(cluster, victim).log_holes_found, holes);
        });
    }
}

#[test]
fn a_holder_that_cannot_read_is_waited_for_though_the_other_shows_no_sign_of_being_old() {
    scenario(|cluster, [forgetful, holder, behind]| {
        cluster.set_repair(unscrubbed());
        stop_clients(cluster);
        cluster.judge_by_clients_alone();
        cluster.kill(behind);
        cluster.run_for(4 * SECOND);
        cluster.stop_noting_commits();
        cluster.back_up_disk(forgetful);
        cluster.deliver_to(forgetful, COLD, 1_000).unwrap();
        cluster.kill(holder);
        cluster.roll_back_disk(forgetful);
        fail_reads(cluster, holder, FileKind::Log, 0..u64::MAX, u64::MAX);
        NODES.into_iter().for_each(|node| cluster.start(node));
        assert!(!cluster.run_until(90 * SECOND, |it| it.active().is_some()));
        cluster.disk(holder).clear_script();
        start_all_and_await_an_active(cluster);
    });
}

#[test]
fn after_a_crash_of_all_a_last_block_that_stays_unreadable_waits_until_its_copy_is_moved_away() {
    for victim in 0..2 {
        scenario(|cluster, nodes| {
            let (victim, other) = (nodes[victim], nodes[2]);
            cluster.set_repair(unscrubbed());
            stop_clients(cluster);
            cluster.run_for(25 * SECOND);
            let at = log_end(cluster).0 % cluster.replica(victim).store().config().log_bytes;
            NODES.into_iter().for_each(|node| cluster.kill(node));
            fail_reads(cluster, victim, FileKind::Log, at..at + 1, u64::MAX);
            NODES.into_iter().for_each(|node| cluster.start(node));
            let waits_for_it = |it: &Cluster| {
                let waiting = it.status(other).and_then(|it| it.waiting);
                waiting.is_some_and(|it| it.reason == WaitReason::UnreadableLog)
            };
            assert!(cluster.run_until(60 * SECOND, waits_for_it));
            assert!(!cluster.run_until(30 * SECOND, |it| it.active().is_some()));
            cluster.wipe_disk(victim);
            cluster.disk(victim).clear_script();
            start_all_and_await_an_active(cluster);
            cluster.await_health();
            assert_delivers_within(cluster, victim, PROMPT);
        });
    }
}
