//! A reply needs a file outside the copies' folders, so three copies that forget lose nothing unseen.

use candor_replica::{NodeId, WaitReason};
use candor_sim::cluster::{Cluster, NODES, Path};
use candor_store::sabotage::Sabotage;

use crate::damage::{COLD, deliver_long, log_end, stop_clients};
use crate::moves::moving;
use crate::three_disks::{WITH_A_DETOUR, assert_comes_back, assert_waits, crash};
use crate::{PROMPT, SECOND, assert_delivers_within, assert_mail_flows, needs, scenario};

/// Only the copies' folders go back. The coordinator has been down, so it has no note.
fn forget_on_all_copies(cluster: &mut Cluster, work: impl FnOnce(&mut Cluster)) {
    stop_clients(cluster);
    cluster.stop_coordinator();
    NODES.into_iter().for_each(|it| cluster.back_up_disk(it));
    work(cluster);
    NODES.into_iter().for_each(|it| cluster.roll_back_copy(it));
    crash(cluster, &[], &[]);
}

#[test]
fn mail_outlasts_three_copies_that_forget_it() {
    needs(Sabotage::OnlyCopiesHaveCommits, |cluster, _| {
        forget_on_all_copies(cluster, |it| deliver_long(it, COLD..COLD + 1));
        assert_comes_back(cluster);
    });
}

#[test]
fn so_it_does_before_the_record_shows_the_new_level() {
    let cluster = &mut Cluster::calm_at_level_5(0);
    forget_on_all_copies(cluster, |cluster| {
        NODES.into_iter().for_each(|it| cluster.tell_level(it, 6));
        cluster.run_for(SECOND);
        deliver_long(cluster, COLD..COLD + 1);
        assert_eq!(cluster.assignment().stand_ins, None);
    });
    assert_comes_back(cluster);
}

#[test]
fn if_they_forget_a_checkpoint_too_the_database_waits() {
    scenario(|cluster, [active, ..]| {
        stop_clients(cluster);
        cluster.stop_coordinator();
        NODES.into_iter().for_each(|it| cluster.back_up_disk(it));
        deliver_long(cluster, COLD..COLD + 1);
        cluster.run_for(SECOND / 5);
        cluster.save(&NODES);
        assert!(cluster.run_until(5 * SECOND, |it| it.stand_in_bytes(active) == 0));
        NODES
            .into_iter()
            .for_each(|it| cluster.exchange_copy_with_backup(it));
        crash(cluster, &[], &[]);
        assert_waits(cluster, WaitReason::LostLog);
        let epoch = cluster.assignment().epoch;
        assert!(!cluster.run_until(10 * SECOND, |it| it.assignment().epoch != epoch));
        NODES.into_iter().for_each(|it| cluster.roll_back_copy(it));
        crash(cluster, &[], &[]);
    });
}

#[test]
fn so_it_does_if_no_nodes_files_had_room_for_the_records() {
    scenario(|cluster, [active, ..]| {
        stop_clients(cluster);
        assert!(cluster.run_until(5 * SECOND, |it| it.stand_in_bytes(active) == 0));
        cluster.stop_coordinator();
        NODES.into_iter().for_each(|it| cluster.fill_own_files(it));
        NODES.into_iter().for_each(|it| cluster.back_up_disk(it));
        assert_delivers_within(cluster, active, PROMPT);
        assert_eq!(NODES.map(|it| cluster.stand_in_bytes(it)), [0; 3]);
        for node in NODES {
            cluster.exchange_copy_with_backup(node);
        }
        crash(cluster, &[], &[]);
        assert_waits(cluster, WaitReason::LostLog);
        NODES.into_iter().for_each(|it| cluster.roll_back_copy(it));
        crash(cluster, &[], &[]);
    });
}

#[test]
fn an_ackers_node_keeps_the_mail_if_the_others_files_hang_or_were_always_full() {
    let always_full = |cluster: &mut Cluster, node| {
        cluster.empty_stand_in(node);
        cluster.fill_own_files(node);
    };
    for harm in [Cluster::hang_own_files, always_full] {
        for harmed in [1, 2] {
            scenario(|cluster, nodes| {
                forget_on_all_copies(cluster, |cluster| {
                    nodes[..harmed].iter().for_each(|&it| harm(cluster, it));
                    cluster.deliver_to(nodes[0], COLD, 50_000).unwrap();
                });
                assert_comes_back(cluster);
            });
        }
    }
}

#[test]
fn that_node_keeps_the_mail_until_the_checkpoint_as_the_actives_would() {
    for harm in [Cluster::hang_own_files, Cluster::fill_own_files] {
        let script = |cluster: &mut Cluster, [active, ..]: [NodeId; 3]| {
            forget_on_all_copies(cluster, |cluster| {
                harm(cluster, active);
                cluster.deliver_to(active, COLD, 50_000).unwrap();
                let checkpoint = |it: &Cluster| it.replica(active).store().checkpoint().position;
                let before = checkpoint(cluster);
                cluster.run_for(3 * SECOND / 2);
                assert_eq!(checkpoint(cluster), before);
            });
            assert_comes_back(cluster);
        };
        scenario(script);
        moving(script);
    }
}

#[test]
fn another_node_takes_the_place_of_own_files_that_hang_and_needs_no_coordinator() {
    let script = |cluster: &mut Cluster, [active, ..]: [NodeId; 3]| {
        stop_clients(cluster);
        cluster.hang_own_files(active);
        let notes = cluster.count(Path::CommitNoted);
        let limit = match cluster.machines().len() > NODES.len() {
            true => WITH_A_DETOUR,
            false => 3 * PROMPT,
        };
        for _ in 0..10 {
            assert_delivers_within(cluster, active, limit);
        }
        assert_eq!(cluster.count(Path::CommitNoted), notes);
        cluster.stop_coordinator();
        assert_delivers_within(cluster, active, limit);
        assert_mail_flows(cluster, active, SECOND);
    };
    scenario(script);
    moving(script);
}

#[test]
fn with_no_nodes_files_a_reply_needs_a_note_and_without_that_it_waits() {
    scenario(|cluster, [active, acker, _]| {
        stop_clients(cluster);
        NODES.into_iter().for_each(|it| cluster.hang_own_files(it));
        let notes = cluster.count(Path::CommitNoted);
        assert_delivers_within(cluster, active, SECOND);
        assert!(cluster.count(Path::CommitNoted) > notes);
        cluster.stop_coordinator();
        assert_eq!(cluster.deliver(active), None);
        let waiting = cluster.status(active).unwrap().waiting.unwrap();
        assert_eq!(waiting.reason, WaitReason::NoFileApart);
        let end = log_end(cluster);
        assert_eq!(cluster.deliver(active), None);
        assert_eq!(log_end(cluster), end, "mail that was put off was stored");
        cluster.free_disk(acker);
        assert_delivers_within(cluster, active, SECOND);
    });
}
