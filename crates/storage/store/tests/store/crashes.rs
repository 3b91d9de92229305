//! An honest disk and a sudden end: nothing may be lost, and nothing may be called damage.

use candor_disk::{FileKind, Request};
use candor_store::PageId;

use crate::harness::{Node, bytes_of, config, new_disk};

const POWER_CUT_SEEDS: u64 = 12;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Delta,
    /// Into the file that holds an older generation of the map.
    Snapshot,
}

/// How many checkpoints pass before the map comes back to its first file.
fn checkpoints_before_the_map_returns() -> usize {
    let mut node = Node::leader();
    let returns = |_: &usize| {
        let has_left = node.disk.counts(FileKind::MapB).writes > 0;
        let writes = node.disk.counts(FileKind::MapA).writes;
        node.save();
        has_left && node.disk.counts(FileKind::MapA).writes > writes
    };
    (0..1000).find(returns).unwrap()
}

/// A store with changes of every sort waiting: whole pages, small edits, new and uncached pages.
fn before_checkpoint(seed: u64, earlier_checkpoints: usize) -> Node {
    let mut node = Node::leader_on(new_disk(seed), config(1));
    (0..earlier_checkpoints).for_each(|_| node.save());
    for value in 1..=6 {
        node.edit(1, value);
        node.edit(5, value);
    }
    node.fill(3, 1);
    node.edit(3, 2);
    node.edit(7, 1);
    node.fill(11, 1);
    node.cache.clear();
    node
}

/// Runs only the first `count` requests of a checkpoint. Returns them, and whether it ended.
fn checkpoint_partly(node: &mut Node, count: usize) -> (Vec<Request>, bool) {
    let (number, mut done) = (node.request_checkpoint(), Vec::new());
    node.settle_but(|request| {
        let is_held = done.len() == count;
        done.extend((!is_held).then(|| request.clone()));
        is_held
    });
    (done, node.has_saved(number))
}

fn assert_recovers(node: &mut Node) {
    let end = node.end();
    node.restart();
    assert_eq!(node.applied(), end);
    node.open_epoch(2);
    node.edit(1, 9);
    node.assert_sound();
    assert_eq!((node.faults(), node.findings()), (vec![], vec![]));
    node.restart();
    assert_eq!(node.findings(), []);
    node.assert_serves_all_but(&[]);
}

fn crash_at_every_request(kind: Kind) {
    let earlier = match kind {
        Kind::Delta => 0,
        Kind::Snapshot => checkpoints_before_the_map_returns(),
    };
    let (all, _) = checkpoint_partly(&mut before_checkpoint(0, earlier), usize::MAX);
    let map_write = all.iter().find_map(|request| match request {
        Request::Write { file, offset, .. } if file.kind == FileKind::MapA => Some(*offset),
        _ => None,
    });
    assert_eq!(map_write.unwrap() == 0, kind == Kind::Snapshot);

    let mut cut_files = Vec::new();
    for count in 0..=all.len() {
        for power_cut in [None].into_iter().chain((0..POWER_CUT_SEEDS).map(Some)) {
            println!("a crash after {count} requests, with the power cut {power_cut:?}");
            let mut node = before_checkpoint(power_cut.unwrap_or(0), earlier);
            assert_eq!(checkpoint_partly(&mut node, count).1, count == all.len());
            if power_cut.is_some() {
                let cut = node.faulty().power_cut().unwrap();
                let harmed = cut.iter().filter(|write| write.survived.contains(&false));
                cut_files.extend(harmed.map(|write| write.file.kind));
            }
            assert_recovers(&mut node);
        }
    }
    cut_files.sort();
    cut_files.dedup();
    assert_eq!(cut_files, [FileKind::Pages, FileKind::MapA, FileKind::Root]);
}

#[test]
fn a_crash_at_every_request_of_a_delta_checkpoint_loses_nothing() {
    crash_at_every_request(Kind::Delta);
}

#[test]
fn a_crash_at_every_request_of_a_snapshot_checkpoint_loses_nothing() {
    crash_at_every_request(Kind::Snapshot);
}

#[test]
fn a_page_torn_by_a_power_cut_is_rebuilt_from_the_log() {
    let mut torn = 0;
    for seed in 0..POWER_CUT_SEEDS {
        let mut node = Node::leader_on(new_disk(seed), config(1));
        let old = node.image(3);
        // Small edits all over the page: the log never holds the whole of it.
        for value in 1..=40 {
            node.edit(3, value);
        }
        let new = node.image(3);
        node.request_checkpoint();
        node.settle_but(|request| matches!(request, Request::Sync { .. }));
        node.faulty().power_cut().unwrap();
        let place = bytes_of(3).start as usize..bytes_of(3).end as usize;
        let on_disk = node.contents(FileKind::Pages)[place.clone()].to_vec();
        torn += u32::from(on_disk != old && on_disk != new);

        node.restart();
        assert!(node.get_from_disk(3).unwrap() == node.model[&3]);
        node.assert_sound();
        assert_eq!((node.faults(), node.damage(PageId(3))), (vec![], None));
        assert!(node.contents(FileKind::Pages)[place] == new);
    }
    assert!(torn > 0, "no power cut tore the page");
}

#[test]
fn a_log_write_torn_by_a_power_cut_loses_only_whole_unsynced_transactions() {
    let mut shortened = 0;
    for seed in 0..POWER_CUT_SEEDS {
        let mut node = Node::leader_on(new_disk(seed), config(1));
        node.edit(3, 1);
        let mut states = vec![(node.end(), node.model.clone())];
        for value in 2..=60 {
            node.propose_edit(u32::from(value % 8), value);
            states.push((node.end(), node.model.clone()));
        }
        for (_, mut request) in node.settle_but(|_| true) {
            if let Request::Write { sync, .. } = &mut request {
                *sync = false;
            }
            request.run(&*node.disk).unwrap();
        }
        node.faulty().power_cut().unwrap();

        node.restart();
        let kept = states.iter().position(|state| state.0 == node.end());
        shortened += u32::from((1..states.len() - 1).contains(&kept.unwrap()));
        node.model = states.swap_remove(kept.unwrap()).1;
        assert_recovers(&mut node);
    }
    assert!(shortened > 0, "no power cut tore the write");
}
