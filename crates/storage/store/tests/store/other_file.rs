//! A leader whose caller syncs the records in a file of its own, in place of the twin.

use candor_disk::{FileKind, Request};
use candor_store::{Config, OpenMode, Position, Record, Store, TwinPlan, TwinUse};

use crate::harness::*;

fn offer(node: &mut Node, as_leader: TwinUse) {
    node.plan_twin(TwinPlan {
        as_leader,
        ..TwinPlan::default()
    });
}

/// Its root says that it uses the other file.
fn leader(seed: u64) -> Node {
    let config = Config {
        has_twin: true,
        ..config(1)
    };
    let mut node = Node::leader_on(new_disk(seed), config);
    offer(&mut node, TwinUse::Elsewhere(Position(0)));
    node.fill(1, 1);
    assert!(!node.relies_on_other_file());
    node.save();
    node
}

/// Logs a change, and returns the files that it syncs.
fn write(node: &mut Node, page: u32) -> Vec<FileKind> {
    node.propose_edit(page, page as u8);
    synced_files(node)
}

fn synced_files(node: &mut Node) -> Vec<FileKind> {
    let mut synced = Vec::new();
    node.settle_but(|request| {
        if matches!(
            request,
            Request::Sync { .. } | Request::Write { sync: true, .. }
        ) {
            synced.push(request.file().kind);
        }
        false
    });
    synced
}

fn save_elsewhere(node: &mut Node, file: &mut Vec<Record>) {
    file.extend(node.recent_records(node.durable()).unwrap().cloned());
    let end = node.end().position;
    offer(node, TwinUse::Elsewhere(end));
}

#[test]
fn a_record_is_durable_once_the_caller_has_it_and_nothing_else_is_synced() {
    let mut node = leader(0);
    assert_eq!(write(&mut node, 2), []);
    assert!(node.durable() < node.end().position);
    save_elsewhere(&mut node, &mut Vec::new());
    assert!(node.durable() == node.end().position && node.relies_on_other_file());
    node.commit_all();
    node.save();
    assert!(!node.relies_on_other_file());
}

#[test]
fn the_twin_takes_a_record_that_the_caller_is_late_with() {
    let mut node = leader(0);
    write(&mut node, 2);
    offer(&mut node, TwinUse::SyncedAlone);
    assert_eq!(synced_files(&mut node), [FileKind::Twin]);
    assert!(node.durable() == node.end().position && !node.relies_on_other_file());
}

#[test]
fn a_leader_that_steps_down_syncs_its_log() {
    let mut node = leader(0);
    write(&mut node, 2);
    save_elsewhere(&mut node, &mut Vec::new());
    write(&mut node, 3);
    node.follow();
    offer(&mut node, TwinUse::SyncedAlone);
    assert_eq!(synced_files(&mut node), [FileKind::Log]);
    assert!(node.durable() == node.end().position && !node.relies_on_other_file());
}

#[test]
fn a_start_takes_from_that_file_what_a_power_cut_took_from_the_log() {
    let mut supplied = 0;
    for seed in 0..16 {
        let (mut node, mut file) = (leader(seed), Vec::new());
        for page in 2..8 {
            write(&mut node, page);
            save_elsewhere(&mut node, &mut file);
            node.commit_all();
        }
        let end = node.end();
        node.faulty().power_cut().unwrap();
        let other_file = Box::new(move |_, _| file.clone());
        let opening = Store::open_with(
            *node.config(),
            node.cache.clone(),
            OpenMode::Existing,
            other_file,
        );
        node.store = opening.finish(&*node.disk).unwrap();
        supplied += usize::from(node.relies_on_other_file());
        node.commit_all();
        assert_eq!((node.end(), node.findings()), (end, Vec::new()));
        node.assert_sound();
    }
    assert!(supplied > 0);
}

#[test]
fn a_copy_that_has_only_followed_takes_nothing_from_it() {
    let node = Node::follower();
    let other_file = Box::new(|_, _| panic!("a follower's start has read the file"));
    let opening = Store::open_with(
        *node.config(),
        node.cache.clone(),
        OpenMode::Existing,
        other_file,
    );
    assert_eq!(opening.finish(&*node.disk).unwrap().end(), node.end());
}
