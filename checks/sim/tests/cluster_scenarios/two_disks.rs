//! Only failures lead to commits on two disks. No timer does, and no disk that is full, drained or just back.

use candor_replica::{NodeId, TwoDisks};
use candor_sim::cluster::{Cluster, Path};

use crate::damage::{COLD, add_log, log_end, stop_clients};
use crate::moves::{NEW, OTHER_NEW, moving};
use crate::three_disks::{
    SMALL_ROOM_BYTES, STAND_INS, assert_comes_back, crash, drop_acker, forget_mail, give_room,
};
use crate::{PROMPT, SECOND, assert_delivers_within, await_two_disks, scenario};

fn back_up(cluster: &mut Cluster, liars: [NodeId; 2]) {
    liars.into_iter().for_each(|it| cluster.back_up_disk(it));
}

fn is_named(cluster: &Cluster, node: NodeId) -> bool {
    let mut named = cluster.assignment().stand_ins.iter().flatten();
    named.any(|&it| it == node)
}

#[test]
fn among_three_nodes_a_late_disk_is_waited_for() {
    scenario(|cluster, [active, acker, third]| {
        stop_clients(cluster);
        cluster.slow_disk(third, SECOND / 2);
        forget_mail(cluster, [active, acker], &[]);
        assert_comes_back(cluster);
    });
}

#[test]
fn so_are_a_passive_and_both_stand_ins_that_are_late_at_once() {
    moving(|cluster, [active, acker, third]| {
        stop_clients(cluster);
        for node in [third, NEW, OTHER_NEW] {
            cluster.slow_disk(node, SECOND / 2);
        }
        forget_mail(cluster, [active, acker], &[]);
        assert_comes_back(cluster);
    });
}

#[test]
fn the_state_begins_with_the_last_failure_and_ends_with_the_first_return() {
    moving(|cluster, [active, _, third]| {
        for node in [third, NEW, OTHER_NEW] {
            assert_eq!(cluster.two_disks(), None);
            cluster.kill(node);
            assert_delivers_within(cluster, active, SECOND);
        }
        assert_eq!(cluster.two_disks(), Some(TwoDisks::default()));
        stop_clients(cluster);
        cluster.start(NEW);
        assert!(cluster.run_until(SECOND, |it| it.two_disks().is_none()));
    });
}

#[test]
fn it_ends_on_an_idle_database_once_a_hung_disk_answers() {
    for is_coordinator_down in [false, true] {
        scenario(|cluster, [active, _, third]| {
            stop_clients(cluster);
            if is_coordinator_down {
                cluster.stop_coordinator();
            }
            cluster.hang_disk(third);
            await_two_disks(cluster, active);
            cluster.run_for(5 * SECOND);
            assert!(cluster.two_disks().is_some());
            cluster.free_disk(third);
            // The votes against it last for ten seconds.
            assert!(cluster.run_until(15 * SECOND, |it| it.two_disks().is_none()));
            cluster.reconnect_coordinator();
        });
    }
}

#[test]
fn without_the_coordinator_a_slow_passive_costs_one_wait_too() {
    scenario(|cluster, [active, _, third]| {
        cluster.stop_coordinator();
        cluster.slow_disk(third, 6 * SECOND / 10);
        await_two_disks(cluster, active);
        // The note has to fail once.
        assert_delivers_within(cluster, active, SECOND);
        crate::assert_mail_flows(cluster, active, 5 * SECOND);
        cluster.reconnect_coordinator();
    });
}

#[test]
fn a_third_node_that_returns_while_the_coordinator_is_down_saves_the_mail() {
    scenario(|cluster, [active, acker, third]| {
        stop_clients(cluster);
        drop_acker(cluster, third);
        cluster.stop_coordinator();
        cluster.start(third);
        cluster.run_for(SECOND);
        assert_eq!(cluster.two_disks(), None);
        forget_mail(cluster, [active, acker], &[]);
        assert_comes_back(cluster);
    });
}

#[test]
fn the_state_is_shown_until_a_start_would_wait_for_that_node() {
    scenario(|cluster, [active, _, third]| {
        stop_clients(cluster);
        drop_acker(cluster, third);
        cluster.stop_coordinator();
        cluster.start(third);
        cluster.run_for(SECOND);
        assert_delivers_within(cluster, active, SECOND);
        assert!(cluster.two_disks().is_some());
        cluster.reconnect_coordinator();
        assert!(cluster.run_until(SECOND, |it| it.two_disks().is_none()));
    });
}

#[test]
fn a_drained_node_stands_in_if_no_other_can() {
    for is_named_in_time in [false, true] {
        moving(|cluster, [active, acker, third]| {
            stop_clients(cluster);
            cluster.kill(OTHER_NEW);
            cluster.drain(NEW);
            assert!(cluster.run_until(5 * SECOND, |it| !is_named(it, NEW)));
            if is_named_in_time {
                drop_acker(cluster, third);
                assert!(cluster.run_until(2 * SECOND, |it| is_named(it, NEW)));
                cluster.stop_coordinator();
            } else {
                cluster.pause(third);
            }
            forget_mail(cluster, [active, acker], &[]);
            assert_comes_back(cluster);
        });
    }
}

/// The larger gap has left the active's memory.
#[test]
fn what_two_disks_have_committed_goes_to_the_first_disk_that_is_back() {
    for bytes in [100_000, 6 << 20] {
        moving(|cluster, [active, acker, third]| {
            stop_clients(cluster);
            drop_acker(cluster, third);
            back_up(cluster, [active, acker]);
            STAND_INS.into_iter().for_each(|it| cluster.kill(it));
            add_log(cluster, bytes);
            cluster.start(NEW);
            cluster.run_for(SECOND);
            cluster.deliver_to(active, COLD, 50_000).unwrap();
            crash(cluster, &[active, acker], &[]);
            assert_comes_back(cluster);
        });
    }
}

fn fill_stand_ins(cluster: &mut Cluster, active: NodeId) {
    give_room(cluster, SMALL_ROOM_BYTES);
    assert!((0..100).any(|_| cluster.deliver_to(active, COLD, 100_000).is_none()));
    let without_room = STAND_INS.into();
    assert_eq!(cluster.two_disks(), Some(TwoDisks { without_room }));
}

#[test]
fn full_stand_ins_put_off_new_mail_and_nothing_else_until_one_has_room() {
    moving(|cluster, [active, _, third]| {
        stop_clients(cluster);
        drop_acker(cluster, third);
        fill_stand_ins(cluster, active);
        let end = log_end(cluster);
        assert_eq!(cluster.deliver(active), None);
        assert_eq!(log_end(cluster), end, "mail that was put off was stored");
        cluster.read_inbox(active, COLD).unwrap();
        assert!(cluster.empty_inbox(active, COLD));
        cluster.set_stand_in_room(OTHER_NEW, 1 << 30);
        assert!(cluster.run_until(2 * SECOND, |it| it.two_disks().is_none()));
        assert_delivers_within(cluster, active, PROMPT);
    });
}

/// The coordinator is down, so that it knows of no message which was stored and never confirmed.
#[test]
fn full_stand_ins_keep_all_mail_that_was_confirmed() {
    moving(|cluster, [active, acker, third]| {
        stop_clients(cluster);
        drop_acker(cluster, third);
        cluster.stop_coordinator();
        back_up(cluster, [active, acker]);
        fill_stand_ins(cluster, active);
        crash(cluster, &[active, acker], &[]);
        assert_comes_back(cluster);
    });
}

#[test]
fn a_read_shows_no_mail_that_only_two_disks_know_of() {
    moving(|cluster, [active, acker, third]| {
        stop_clients(cluster);
        drop_acker(cluster, third);
        cluster.stop_coordinator();
        STAND_INS.into_iter().for_each(|it| cluster.kill(it));
        back_up(cluster, [active, acker]);
        assert_eq!(cluster.deliver_to(active, COLD, 50_000), None);
        cluster.read_inbox(active, COLD).unwrap();
        crash(cluster, &[active, acker], &[]);
        assert_comes_back(cluster);
    });
}

/// The coordinator fails between the commit and its note.
#[test]
fn a_commit_without_a_trace_holds_up_the_readers_of_its_mailbox_and_no_others() {
    moving(|cluster, [active, _, third]| {
        stop_clients(cluster);
        drop_acker(cluster, third);
        STAND_INS.into_iter().for_each(|it| cluster.kill(it));
        let notes = cluster.count(Path::CommitNoted);
        cluster.deliver_to(active, COLD + 1, 1_000).unwrap();
        assert!(cluster.count(Path::CommitNoted) > notes);
        cluster.stop_coordinator();
        assert_eq!(cluster.deliver_to(active, COLD, 50_000), None);
        assert_eq!(cluster.read_inbox(active, COLD), None);
        cluster.read_inbox(active, COLD + 1).unwrap();
        cluster.reconnect_coordinator();
        cluster.read_inbox(active, COLD).unwrap();
    });
}
