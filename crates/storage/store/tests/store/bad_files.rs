//! Damaged, foreign, truncated and newer files: each is named with its cause, and none is reset.

use std::fmt::Display;

use candor_disk::{DatabaseId, FileKind, Outcome, Request};
use candor_store::{Damage, Epoch, Finding, LogError, OpenMode, PageCache, PageId, Position};
use candor_store::{Step, Store, StoreError};

use crate::harness::{CACHE_BYTES, Node, config, fault, file, finding, new_disk};
use crate::tampering::{BLOCK, ODD_ROOT};

const NEWER: Damage = Damage::UnknownFormat { found: 4 };
const ALL_MODES: [OpenMode; 3] = [OpenMode::Existing, OpenMode::Create, OpenMode::Salvage];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Harm {
    Damaged,
    Foreign,
    Truncated,
    Newer,
}

impl Harm {
    const SURVIVABLE: [Self; 3] = [Self::Damaged, Self::Foreign, Self::Truncated];

    /// Harms the thing at `offset`, and returns what must be said of it.
    fn strike(self, node: &Node, kind: FileKind, offset: u64) -> Damage {
        match self {
            Self::Damaged => node.flip_bit(kind, offset + 2),
            Self::Foreign => {
                let stranger = Node::leader_on(new_disk(0), config(2));
                node.replace(kind, &stranger.contents(kind));
            }
            Self::Truncated => node.truncate(kind, offset + 50),
            Self::Newer => node.upgrade_format(kind, offset),
        }
        match self {
            Self::Damaged => Damage::Corrupt,
            Self::Foreign => Damage::Foreign,
            Self::Truncated => Damage::Truncated,
            Self::Newer => NEWER,
        }
    }

    #[track_caller]
    fn assert_named(self, kind: FileKind, report: &dyn Display) {
        let cause = match self {
            Self::Damaged => "checksum does not match",
            Self::Foreign => "another database",
            Self::Truncated => "the file ends",
            Self::Newer => "has format 4",
        };
        let message = report.to_string();
        let is_named = message.contains(&file(kind).to_string()) && message.contains(cause);
        assert!(is_named, "{message}");
    }
}

/// Opening fails in the same way each time, and leaves every file as it was.
#[track_caller]
fn assert_refused(node: &mut Node, modes: &[OpenMode], expected: &Finding) {
    let before = node.all_contents();
    let expected = match expected.damage {
        Damage::UnknownFormat { found } => StoreError::Format {
            file: expected.file,
            found,
        },
        _ => expected.clone().into(),
    };
    for &mode in modes.iter().chain(modes) {
        assert_eq!(node.reopen(mode), Err(expected.clone()), "{mode:?}");
        assert!(node.all_contents() == before);
    }
}

#[track_caller]
fn assert_cannot_lead(node: &mut Node) {
    let refusal = node.lead(Epoch(2));
    let has_lost_tail = matches!(refusal, Err(LogError::LostTail { .. }));
    assert!(has_lost_tail, "{refusal:?}");
}

#[test]
fn a_bad_page_is_named_and_repaired() {
    for harm in [Harm::Damaged, Harm::Truncated, Harm::Newer] {
        let mut node = Node::leader();
        let damage = harm.strike(&node, FileKind::Pages, PageId(7).offset());
        node.restart();
        let fault = fault(7, node.version(PageId(7)), damage);
        node.assert_catches(&fault);
        harm.assert_named(FileKind::Pages, &fault);
        node.assert_repairs(&[7]);
    }
}

#[test]
fn a_foreign_page_file_is_named_page_by_page_and_repaired() {
    let mut node = Node::leader();
    Harm::Foreign.strike(&node, FileKind::Pages, 0);
    node.restart();
    let pages: Vec<_> = (0..8).collect();
    for &page in &pages {
        node.assert_catches(&fault(page, node.version(PageId(page)), Damage::Foreign));
    }
    Harm::Foreign.assert_named(FileKind::Pages, &node.faults()[0]);
    node.assert_repairs(&pages);
}

#[test]
fn a_bad_log_is_named_at_a_restart() {
    for harm in Harm::SURVIVABLE {
        let mut node = Node::leader();
        let offset = node.end().last.position.0;
        let expected = finding(
            FileKind::Log,
            offset,
            harm.strike(&node, FileKind::Log, offset),
        );
        for _ in 0..2 {
            node.restart();
            assert_eq!(node.findings(), std::slice::from_ref(&expected));
            node.assert_serves_all_but(&[]);
        }
        harm.assert_named(FileKind::Log, &expected);
    }
}

#[test]
fn a_foreign_log_is_named_before_the_first_checkpoint_too() {
    let mut node = Node::leader().peer();
    Harm::Foreign.strike(&node, FileKind::Log, 0);
    node.restart();
    let foreign = finding(FileKind::Log, Position::START.0, Damage::Foreign);
    assert_eq!(node.findings(), [foreign]);
}

#[test]
fn a_newer_log_record_is_refused_rather_than_taken_for_the_end() {
    let mut node = Node::leader();
    let offset = node.edit(3, 1).position.0;
    Harm::Newer.strike(&node, FileKind::Log, offset);
    let expected = finding(FileKind::Log, offset, NEWER);
    assert_refused(&mut node, &ALL_MODES, &expected);
    Harm::Newer.assert_named(FileKind::Log, &expected);
}

#[test]
fn a_bad_map_is_named_and_comes_back_from_the_log() {
    for harm in Harm::SURVIVABLE {
        let mut node = Node::leader();
        let expected = finding(FileKind::MapA, 0, harm.strike(&node, FileKind::MapA, 0));
        let applied = node.applied();
        node.restart();
        harm.assert_named(FileKind::MapA, &expected);
        assert_eq!((node.findings(), node.applied()), (vec![expected], applied));
        node.assert_sound();
        node.restart();
        assert_eq!((node.findings(), node.faults()), (vec![], vec![]));
    }
}

#[test]
fn a_newer_map_is_refused_rather_than_replaced() {
    let mut node = Node::leader();
    node.save();
    Harm::Newer.strike(&node, FileKind::MapA, BLOCK);
    let expected = finding(FileKind::MapA, BLOCK, NEWER);
    assert_refused(&mut node, &ALL_MODES, &expected);
    Harm::Newer.assert_named(FileKind::MapA, &expected);
}

#[test]
fn a_bad_map_that_the_log_cannot_bring_back_is_no_fresh_start() {
    let mut node = Node::leader();
    node.lap_the_ring(0);
    node.save();
    node.flip_bit(FileKind::MapA, 2);
    for _ in 0..2 {
        node.restart();
        assert!(!node.findings().is_empty());
        assert_cannot_lead(&mut node);
    }
}

#[test]
fn with_both_maps_bad_only_salvage_opens_the_copy() {
    let mut node = Node::leader();
    while node.disk.counts(FileKind::MapB).writes == 0 {
        node.save();
    }
    node.flip_bit(FileKind::MapA, 2);
    node.flip_bit(FileKind::MapB, 2);
    let [older, newer] = [FileKind::MapA, FileKind::MapB].map(|f| finding(f, 0, Damage::Corrupt));
    assert_refused(&mut node, &ALL_MODES[..2], &newer);
    node.reopen(OpenMode::Salvage).unwrap();
    assert_eq!(node.findings(), [newer, older]);
    node.commit_all();
    node.assert_sound();
}

#[test]
fn one_bad_root_is_named_and_the_other_used() {
    for harm in [Harm::Damaged, Harm::Truncated] {
        let mut node = Node::leader();
        node.save();
        node.edit(3, 1);
        node.save();
        let damage = harm.strike(&node, FileKind::Root, ODD_ROOT);
        node.restart();
        assert_eq!(node.findings(), [finding(FileKind::Root, ODD_ROOT, damage)]);
        harm.assert_named(FileKind::Root, &node.findings()[0]);
        node.assert_sound();
    }
}

#[test]
fn a_root_file_beyond_use_is_named_and_left_alone() {
    for (harm, modes) in [
        (Harm::Damaged, &ALL_MODES[..2]),
        (Harm::Truncated, &ALL_MODES[..2]),
        (Harm::Foreign, &ALL_MODES[..2]),
        (Harm::Newer, &ALL_MODES),
    ] {
        let mut node = Node::leader();
        // One newer root is enough: the other is from before the upgrade.
        if harm == Harm::Damaged {
            harm.strike(&node, FileKind::Root, ODD_ROOT);
        }
        let expected = finding(FileKind::Root, 0, harm.strike(&node, FileKind::Root, 0));
        assert_refused(&mut node, modes, &expected);
        harm.assert_named(FileKind::Root, &StoreError::from(expected));
    }
}

#[test]
fn a_foreign_copy_is_left_alone_however_little_of_it_there_is() {
    use FileKind::{Log, MapA, Pages};
    for kept in [&FileKind::ALL[..], &[Pages], &[Log], &[MapA], &[]] {
        let mut node = Node::leader();
        for kind in FileKind::ALL {
            match kept.contains(&kind) || kind == FileKind::Root {
                true => drop(Harm::Foreign.strike(&node, kind, 0)),
                false => node.truncate(kind, 0),
            }
        }
        let foreign = finding(FileKind::Root, 0, Damage::Foreign);
        // Roots alone hold no mail, and are just what two misdirected writes leave on a new disk.
        let modes = if kept.is_empty() {
            &ALL_MODES[..2]
        } else {
            &ALL_MODES
        };
        assert_refused(&mut node, modes, &foreign);
    }
}

#[test]
fn a_stray_root_among_our_own_files_is_salvaged() {
    let mut node = Node::leader();
    Harm::Foreign.strike(&node, FileKind::Root, 0);
    node.reopen(OpenMode::Salvage).unwrap();
    let foreign = finding(FileKind::Root, 0, Damage::Foreign);
    assert!(node.findings().contains(&foreign));
    node.commit_all();
    node.assert_sound();
}

#[test]
fn a_missing_root_beside_any_other_file_is_no_fresh_start() {
    for survivor in [FileKind::Pages, FileKind::Log, FileKind::MapA] {
        let mut node = Node::leader();
        for kind in FileKind::ALL.into_iter().filter(|&kind| kind != survivor) {
            node.truncate(kind, 0);
        }
        let missing = finding(FileKind::Root, 0, Damage::Truncated);
        assert_refused(&mut node, &ALL_MODES[..2], &missing);
    }
}

#[test]
fn salvage_without_a_root_recovers_everything_from_a_whole_log() {
    let mut node = Node::leader();
    node.truncate(FileKind::Root, 0);
    node.reopen(OpenMode::Salvage).unwrap();
    let missing = [0, ODD_ROOT].map(|at| finding(FileKind::Root, at, Damage::Truncated));
    assert_eq!(node.findings(), missing);
    node.commit_all();
    node.assert_sound();
    node.restart();
    assert_eq!(node.findings(), []);
}

#[test]
fn a_salvaged_copy_still_knows_of_its_loss_after_a_second_restart() {
    for keeps_a_lapped_log in [true, false] {
        let mut node = Node::leader();
        node.lap_the_ring(0);
        node.truncate(FileKind::Root, 0);
        if !keeps_a_lapped_log {
            node.truncate(FileKind::Log, 0);
        }
        for mode in [OpenMode::Salvage, OpenMode::Existing, OpenMode::Create] {
            node.reopen(mode).unwrap();
            assert!(!node.findings().is_empty());
            assert_cannot_lead(&mut node);
        }
    }
}

#[test]
fn an_absent_copy_is_not_created_unasked() {
    let disk = new_disk(0);
    let opening = Store::open(config(1), PageCache::new(CACHE_BYTES), OpenMode::Existing);
    let error = opening.finish(&*disk).err();
    assert_eq!(error, Some(StoreError::Absent(DatabaseId(1))));
    assert_eq!(disk.total().writes, 0);
}

/// Restarts a copy whose older map has no log any more, while that many reads of the map are wrong.
fn restart_with_misread_map(mut misreads: usize) -> (Node, Position) {
    let mut node = Node::leader();
    node.lap_the_ring(20);
    node.save();
    let end = node.end().position;
    let mut opening = Store::open(config(1), node.cache.clone(), OpenMode::Salvage);
    while let Step::Io(request, routine) = opening {
        let is_map = matches!(request, Request::Read { file, .. } if file.kind == FileKind::MapA);
        let mut result = request.run(&*node.disk);
        if let (Ok(Outcome::Read { pieces, .. }), true, 1..) = (&mut result, is_map, misreads) {
            pieces[0][50] ^= 1;
            misreads -= 1;
        }
        opening = routine.resume(result);
    }
    node.store = opening.finish(&*node.disk).unwrap();
    node.events.clear();
    node.settle();
    assert_ne!(node.findings(), []);
    (node, end)
}

#[test]
fn a_misread_map_is_read_again() {
    let (mut node, end) = restart_with_misread_map(1);
    assert_eq!(node.end().position, end);
    node.assert_sound();
}

#[test]
fn a_misread_map_is_still_there_at_the_next_start() {
    let (mut node, end) = restart_with_misread_map(usize::MAX);
    assert!(node.end().position < end);
    node.restart();
    assert_eq!(node.end().position, end);
    node.assert_sound();
}
