//! One fault that lasts, or a stop of all nodes, meets an activation.

use std::time::Duration;

use candor_replica::WaitReason;
use candor_sim::cluster::{Cluster, MACHINES, NODES};

use crate::damage::{add_log, lap_the_ring, stop_clients};
use crate::moves::{NEW, OTHER_NEW, moving_in};
use crate::three_disks::{assert_comes_back, assert_waits, crash};
use crate::{SECOND, assert_delivers_within, scenario};

/// The passive that is behind needs log that only the new active's disk has.
#[test]
fn a_new_active_whose_disk_hangs_gives_way_though_a_passive_is_behind() {
    scenario(|cluster, [active, acker, third]| {
        stop_clients(cluster);
        cluster.kill(third);
        add_log(cluster, 3 << 20);
        cluster.run_for(SECOND);
        cluster.save(&[active, acker]);
        crash(cluster, &[], &[]);
        let epoch = cluster.assignment().epoch;
        assert!(cluster.run_until(5 * SECOND, |it| it.assignment().epoch > epoch));
        let hung = cluster.assignment().candidate;
        cluster.hang_file(hung, candor_disk::FileKind::Log);
        assert!(cluster.run_until(10 * SECOND, |it| it.active().is_some_and(|it| it != hung)));
        assert_delivers_within(cluster, third, 5 * SECOND);
    });
}

#[test]
fn a_stop_of_all_nodes_leaves_word_whenever_it_meets_the_handover() {
    for micros in (0..12_000).step_by(500) {
        let mut cluster = Cluster::calm(micros);
        cluster.terminate_all(Duration::from_micros(micros));
        let record = cluster.assignment().clone();
        assert!(record.clean_stop.is_some(), "{micros}: {record:?}");
        let absent = NODES[micros as usize / 500 % 3];
        crash(&mut cluster, &[], &[absent]);
        assert_comes_back(&mut cluster);
        cluster.finish();
    }
}

/// Another activation would wait for the copy that is down.
#[test]
fn an_active_stays_if_a_restore_is_noticed_between_its_swap_and_the_answer() {
    scenario(|cluster, [active, _, third]| {
        let epoch = cluster.assignment().epoch;
        cluster.notice_restore_after_next_swap();
        cluster.kill(third);
        assert!(cluster.run_until(5 * SECOND, |it| it.assignment().doubted));
        assert!(cluster.run_until(SECOND, |it| !it.assignment().doubted));
        assert_delivers_within(cluster, active, SECOND);
        assert_eq!(cluster.assignment().epoch, epoch);
    });
}

/// The new copy was seeded, so it has the mail in its pages alone. No stand-in has that log either.
#[test]
fn if_only_a_closing_moves_new_copy_has_the_mail_the_wait_says_so_and_a_forcing_keeps_it() {
    moving_in(
        Cluster::calm_with_spare_nodes_and_operator,
        |cluster, [active, acker, third]| {
            stop_clients(cluster);
            cluster.kill(third);
            assert!(cluster.run_until(5 * SECOND, |it| it.assignment().ackers == [acker]));
            cluster.run_for(SECOND);
            for node in [NEW, OTHER_NEW] {
                cluster.set_stand_in_room(node, 1 << 30);
            }
            [active, acker]
                .into_iter()
                .for_each(|it| cluster.back_up_disk(it));
            lap_the_ring(cluster);
            cluster.begin_move(acker, NEW);
            assert!(cluster.run_until(30 * SECOND, |it| it.assignment().closing.is_some()));
            cluster.run_for(SECOND);
            crash(cluster, &[active, acker], &MACHINES);
            [NEW, OTHER_NEW]
                .into_iter()
                .for_each(|it| cluster.empty_stand_in(it));
            crash(cluster, &[], &[]);
            assert_waits(cluster, WaitReason::OnlyOnNewCopy);
            let epoch = cluster.assignment().epoch;
            assert!(!cluster.run_until(10 * SECOND, |it| it.assignment().epoch != epoch));
            let loss = cluster.loss().unwrap();
            assert!(loss.kept >= loss.known_commit, "{loss:?}");
            cluster.force(&loss);
            assert!(cluster.run_until(10 * SECOND, |it| it.active() == Some(NEW)));
        },
    );
}
