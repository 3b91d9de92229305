//! The steps before a copy's files are deleted, and the files that a copy leaves on another disk.

use std::panic::{UnwindSafe, catch_unwind};

use candor_disk::{Disk, FileKind};

use super::damage::{COLD, lap_the_ring, rot_page};
use super::forcing::{lose_newest_mail, start};
use super::moves::{NEW, OTHER_NEW, cold_page, move_copy, moving, moving_in};
use super::*;

fn assert_caught(sabotage: Sabotage, verdict: &str, run: impl Fn() + Copy + UnwindSafe) {
    run();
    Sabotage::set(Some(sabotage));
    let panic = catch_unwind(run).expect_err("it was not noticed");
    Sabotage::set(None);
    let said = panic.downcast_ref::<String>().expect("it has a verdict");
    assert!(said.contains(verdict), "{said}");
}

fn await_removal_of(cluster: &mut Cluster, old: NodeId) {
    move_copy(cluster, old, NEW);
    assert!(cluster.run_until(30 * SECOND, |it| it.is_about_to_remove_copy(old)));
}

#[test]
fn a_folder_that_is_mounted_after_the_copy_was_judged_keeps_its_files() {
    assert_caught(Sabotage::DeleteInAnyFolder, "never read", || {
        moving(|cluster, [_, old, _]| {
            await_removal_of(cluster, old);
            cluster.mount_other_folder(old);
            assert!(cluster.run_until(SECOND, |it| !it.is_about_to_remove_copy(old)));
            assert!(cluster.has_files(old));
            assert!(cluster.run_until(30 * SECOND, |it| !it.has_files(old)));
        });
    });
}

#[test]
fn a_closed_copy_opens_again_if_the_database_dies_before_it_has_told_its_history() {
    moving(|cluster, [active, old, other]| {
        await_removal_of(cluster, old);
        [active, other, NEW]
            .into_iter()
            .for_each(|it| cluster.kill(it));
        cluster.run_for(10 * SECOND);
        assert!(cluster.has_files(old) && cluster.status(old).is_some());
        [active, other, NEW]
            .into_iter()
            .for_each(|it| cluster.start(it));
        assert!(cluster.run_until(30 * SECOND, |it| !it.has_files(old)));
    });
}

#[test]
fn old_files_stay_until_the_copy_has_taken_a_page_that_they_alone_have() {
    assert_caught(Sabotage::DeleteLastSource, "its last source", || {
        for seed in 0..SEEDS {
            let (mut cluster, [active, node, _]) = start(seed);
            let page = cold_page(&mut cluster);
            cluster.change_disk(node);
            NODES
                .into_iter()
                .for_each(|it| rot_page(&cluster, it, page));
            cluster.start(node);
            NODES.into_iter().for_each(|it| cluster.drop_page_cache(it));
            assert!(cluster.run_until(30 * SECOND, |it| !it.has_old_files(node)));
            assert_eq!(cluster.set_aside(node).count(), 0);
            let is_readable = cluster.read_inbox(active, COLD).is_some();
            assert!(is_readable, "page {page} has lost its last source");
            cluster.finish();
        }
    });
}

#[test]
fn old_files_with_mail_that_a_forcing_has_given_up_are_set_aside() {
    for seed in 0..SEEDS {
        let (mut cluster, nodes @ [dead, _, stale]) = start(seed);
        let loss = lose_newest_mail(&mut cluster, nodes);
        cluster.change_disk(dead);
        cluster.force(&loss);
        assert_delivers_within(&mut cluster, stale, 10 * SECOND);
        cluster.start(dead);
        assert!(cluster.run_until(60 * SECOND, |it| !it.has_old_files(dead)));
        assert_eq!(
            cluster.set_aside(dead).count(),
            2,
            "the copy, and its old files"
        );
        cluster.finish();
    }
}

/// Its log then opens as records beyond a hole, with nothing before them.
#[test]
fn a_moved_copy_without_root_and_map_is_set_aside_if_it_has_mail_that_a_forcing_has_given_up() {
    moving_in(
        Cluster::calm_with_spare_nodes_and_operator,
        |cluster, nodes @ [dead, _, stale]| {
            lap_the_ring(cluster);
            [NEW, OTHER_NEW]
                .into_iter()
                .for_each(|it| cluster.isolate(it));
            let loss = lose_newest_mail(cluster, nodes);
            cluster.force(&loss);
            assert_delivers_within(cluster, stale, 10 * SECOND);
            move_copy(cluster, dead, NEW);
            for kind in [FileKind::Root, FileKind::MapA, FileKind::MapB] {
                cluster
                    .disk(dead)
                    .inner()
                    .remove(cluster.file(kind))
                    .unwrap();
            }
            cluster.start(dead);
            assert!(cluster.run_until(60 * SECOND, |it| !it.has_files(dead)));
            let is_kept =
                cluster.has_set_old_copy_aside(dead) || cluster.set_aside(dead).count() > 0;
            assert!(is_kept, "the mail that was given up is gone");
        },
    );
}
