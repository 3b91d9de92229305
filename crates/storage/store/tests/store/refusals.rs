//! Failures that the disk admits to: no space, I/O errors and failed syncs.

use std::time::Duration;

use candor_disk::{Cause, DiskError, Fault, FileKind, Operation, Rule};
use candor_store::{Damage, Epoch, Event, Interrupt, LogError, OpenMode, PageCache, PageId};
use candor_store::{Store, StoreError};

use crate::harness::{CACHE_BYTES, JOB, Node, bytes_of, config, fault, file, finding, new_disk};
use crate::tampering::BLOCK;

const WRITTEN_FILES: [FileKind; 4] = [
    FileKind::Log,
    FileKind::Pages,
    FileKind::MapA,
    FileKind::Root,
];

fn error(kind: FileKind, operation: Operation, cause: Cause) -> DiskError {
    DiskError {
        file: file(kind),
        operation,
        cause,
    }
}

fn tick(node: &mut Node) {
    node.tick(Duration::ZERO);
    node.settle();
}

#[test]
fn a_full_disk_is_named_stops_only_writers_and_loses_nothing() {
    let mut node = Node::leader();
    node.faulty().full(true);
    let (applied, mut accepted) = (node.applied(), 0);
    let write_next = |node: &mut Node, page| {
        node.write(JOB, |pages| {
            pages.overwrite(page).map(|bytes| bytes.fill(7))
        })
    };
    while write_next(&mut node, PageId(10 + accepted)).is_ok() {
        node.commit_all();
        tick(&mut node);
        accepted += 1;
        assert!(accepted < 100, "memory is not bounded");
    }
    let refusal = node.refused_write().unwrap().to_string();
    assert_eq!(refusal, "cannot write db1/log: the disk is full");
    assert!(node.strikes(Fault::NoSpace) > 1 && node.wants_ticks());
    assert_eq!((node.applied(), node.failure()), (applied, None));
    node.assert_serves_all_but(&[]);

    assert_eq!(write_next(&mut node, PageId(9)), Err(Interrupt::Wait));
    node.faulty().full(false);
    node.events.clear();
    tick(&mut node);
    assert!(matches!(node.events[..], [Event::Ready(JOB)]));
    assert_eq!((node.refused_write(), node.applied()), (None, node.end()));
    node.restart();
    for page in 10..10 + accepted {
        assert!(node.get(page).unwrap().iter().all(|&byte| byte == 7));
    }
    node.assert_sound();
}

#[test]
fn a_refused_write_to_any_file_is_named_and_tried_again() {
    let refusals = [
        (Fault::NoSpace, Cause::NoSpace),
        (Fault::WriteError, Cause::Device),
    ];
    for kind in WRITTEN_FILES {
        for (fault, cause) in refusals.clone() {
            let mut node = Node::leader();
            node.faulty().script(Rule::new(fault, file(kind)).times(2));
            node.edit(3, 1);
            node.request_checkpoint();
            node.settle();
            for _ in 0..2 {
                let expected = error(kind, Operation::Write, cause.clone());
                assert_eq!(node.refused_write(), Some(&expected));
                node.assert_serves_all_but(if kind == FileKind::Log { &[3] } else { &[] });
                tick(&mut node);
            }
            assert_eq!((node.strikes(fault), node.refused_write()), (2, None));
            node.assert_sound();
            node.restart();
            node.assert_sound();
        }
    }
}

#[test]
fn a_truncated_log_takes_no_record_until_a_restart_would_find_it() {
    let mut node = Node::leader();
    node.edit(3, 1);
    node.propose_edit(4, 2);
    node.settle();
    let durable = node.durable();
    node.truncate(FileKind::Log, 0);
    node.propose_edit(5, 3);
    let (write, _) = node.settle_but(|it| it.file().kind == FileKind::Log)[0];
    let told = error(FileKind::Log, Operation::Write, Cause::Truncated);
    node.complete(write, Err(told));
    let held = node.settle_but(|it| it.file().kind == FileKind::Root);
    assert_eq!(node.durable(), durable);
    node.release(held);
    node.settle();
    let end = node.end().position;
    assert_eq!((node.durable(), node.refused_write()), (end, None));
    node.restart();
    node.assert_serves_all_but(&[]);
}

#[test]
fn a_recovering_copy_writes_a_truncated_log_again() {
    let mut node = Node::leader();
    node.edit(3, 1);
    node.request_checkpoint();
    node.settle();
    (4..8).for_each(|page| _ = node.fill(page, 2));
    let end = node.end();
    node.reopen(OpenMode::Existing).unwrap();
    for _ in 0..2 {
        node.settle();
        assert!(node.is_recovering() && node.applied().position > node.checkpoint().position);
        node.truncate(FileKind::Log, 0);
        node.save_truncated_log();
    }
    node.settle();
    node.reopen(OpenMode::Existing).unwrap();
    assert_eq!(node.end(), end);
    node.restart();
    node.assert_serves_all_but(&[]);
}

#[test]
fn a_copy_cannot_be_created_on_a_full_disk_but_can_afterwards() {
    let (disk, cache) = (new_disk(0), PageCache::new(CACHE_BYTES));
    disk.inner().full(true);
    let opened = Store::open(config(1), cache, OpenMode::Create).finish(&*disk);
    let expected = error(FileKind::Root, Operation::Write, Cause::NoSpace);
    assert_eq!(opened.err(), Some(expected.into()));
    disk.inner().full(false);
    Node::leader_on(disk, config(1)).assert_sound();
}

#[test]
fn a_failed_sync_of_any_file_stops_the_store_and_is_never_tried_again() {
    for kind in WRITTEN_FILES {
        let mut node = Node::leader();
        let (checkpoint, before) = (node.checkpoint(), node.model.clone());
        // It fails once only, so a second try would succeed.
        (node.faulty()).script(Rule::new(Fault::SyncError, file(kind)));
        node.edit(3, 1);
        let number = node.request_checkpoint();
        node.settle();
        assert_eq!(node.strikes(Fault::SyncError), 1);
        let expected = StoreError::from(error(kind, Operation::Sync, Cause::Device));
        assert!(matches!(node.events.last(), Some(Event::Failed(error)) if *error == expected));
        let message = format!("cannot sync {}: {}", file(kind), Cause::Device);
        assert_eq!(node.failure().unwrap().to_string(), message);

        let requests = node.disk.total();
        node.request_checkpoint();
        node.start_check();
        node.commit_all();
        tick(&mut node);
        assert_eq!(node.get(4).err(), Some(Interrupt::Unavailable));
        let write = node.write(JOB, |pages| pages.overwrite(PageId(4)).map(drop));
        assert_eq!(write, Err(Interrupt::Unavailable));
        node.follow();
        assert_eq!(node.lead(Epoch(2)), Err(LogError::NotFollowing));
        assert_eq!(node.disk.total(), requests);
        assert!(!node.has_saved(number) && node.checkpoint() == checkpoint);

        if kind == FileKind::Log {
            assert_eq!(node.durable(), checkpoint.position);
            node.model = before;
        }
        node.restart();
        node.assert_sound();
        assert_eq!((node.faults(), node.findings()), (vec![], vec![]));
    }
}

#[test]
fn an_unreadable_page_is_named_and_does_not_take_its_neighbours_with_it() {
    let mut node = Node::leader();
    let rule = Rule::new(Fault::ReadError, file(FileKind::Pages));
    (node.faulty()).script(rule.touching(bytes_of(3)).times(u64::MAX));
    node.cache.clear();
    let unreadable = Damage::Unreadable(Cause::Device);
    let expected = fault(3, node.version(PageId(3)), unreadable);
    assert_eq!(node.full_check().bad_pages, [expected]);
    assert!(node.strikes(Fault::ReadError) > 0);
    node.faulty().clear_script();
    node.assert_repairs(&[3]);
}

#[test]
fn an_unreadable_log_is_not_taken_for_its_end_in_silence() {
    let mut node = Node::leader().peer();
    let rule = Rule::new(Fault::ReadError, file(FileKind::Log));
    node.faulty().script(rule.times(u64::MAX));
    node.restart();
    assert!(node.strikes(Fault::ReadError) > 0);
    let messages: Vec<_> = node.findings().iter().map(ToString::to_string).collect();
    let cause = "it cannot be read: the device reported an I/O error";
    assert_eq!(
        messages,
        [format!("db1/log is damaged at byte 4096: {cause}")]
    );
}

#[test]
fn an_unreadable_block_of_the_log_costs_only_the_record_that_holds_it() {
    let mut node = Node::leader().peer();
    node.open_epoch(2);
    let [before, victim, after, last] = [1, 2, 3, 4].map(|value| node.fill(3, value));
    let sector = victim.position.0 + 8000;
    let rule = Rule::new(Fault::ReadError, file(FileKind::Log));
    (node.faulty()).script(rule.touching(sector..sector + 1).times(u64::MAX));
    node.restart();
    assert!(node.strikes(Fault::ReadError) > 0);
    assert_eq!(node.end().last, before);
    assert_eq!(node.islands()[0].start, after.position);
    assert_eq!(node.known_commit(), last.position);
    let block = sector - sector % BLOCK;
    let unreadable = finding(FileKind::Log, block, Damage::Unreadable(Cause::Device));
    assert_eq!(node.findings(), [unreadable]);
}
