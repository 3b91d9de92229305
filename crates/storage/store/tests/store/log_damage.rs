//! The log lies too: holes, old laps and lost tails (I5).

use candor_disk::{Fault, FileKind, Filter, Request, Rule};
use candor_store::{Config, Damage, Epoch, Event, Finding, Interrupt, LogError};
use candor_store::{MIN_LOG_BYTES, OpenMode, Patched};
use candor_store::{PAYLOAD_BYTES, PageFault, PageId, Payload, Position, ReadId, Record, Run};

use crate::harness::{Node, config, fault, file, finding, new_disk};
use crate::tampering::BLOCK;

fn read_log(node: &mut Node, from: Position) -> Result<Vec<Record>, Finding> {
    let reads = node.disk.counts(FileKind::Log).reads;
    node.read_log(ReadId(7), from, 1 << 20);
    node.settle();
    assert!(node.disk.counts(FileKind::Log).reads > reads);
    match node.events.pop() {
        Some(Event::LogRead(ReadId(7), result)) => result,
        other => panic!("the read ended in {other:?}"),
    }
}

fn bytes(records: &[Record]) -> Vec<u8> {
    let all = records.iter().flat_map(|record| record.bytes().iter());
    all.copied().collect()
}

/// Five records follow the checkpoint, and the write of the second is lost. Returns those five.
fn with_a_hole() -> (Node, Vec<Record>) {
    let mut node = Node::leader();
    let saved = node.history.len();
    for page in 1..=5 {
        if page == 2 {
            node.lose_next_write(FileKind::Log);
        }
        node.fill(page, page as u8);
    }
    assert_eq!(node.harmed_files(), [FileKind::Log]);
    let records = node.history[saved..].to_vec();
    (node, records)
}

#[test]
fn a_hole_is_reported_with_the_records_beyond_it_and_stops_the_copy_from_leading() {
    let (mut node, records) = with_a_hole();
    let (end, committed) = (records[1].position(), records[4].position());
    let island = Run {
        epoch: Epoch(1),
        start: records[2].position(),
        end: records[4].end().position,
        parent: Epoch(1),
    };
    for _ in 0..2 {
        node.restart();
        let hole = finding(FileKind::Log, end.0, Damage::Interrupted);
        assert_eq!(node.findings(), [hole]);
        assert_eq!(node.islands(), [island]);
        let refusal = LogError::LostTail { end, committed };
        assert_eq!(node.lead(Epoch(2)), Err(refusal));
        let beyond = read_log(&mut node, island.start).unwrap();
        assert!(bytes(&beyond) == bytes(&records[2..]));
        node.save();
    }
}

#[test]
fn a_last_write_that_is_torn_inside_a_header_is_not_blamed_on_the_disk() {
    for kept in (0..128).step_by(8) {
        let mut node = Node::leader();
        let torn = node.end().position;
        (1..=4).for_each(|page| _ = node.fill(page, page as u8));
        let mut log = node.contents(FileKind::Log);
        log[torn.0 as usize + kept..][..512].fill(0);
        node.replace(FileKind::Log, &log);
        node.restart();
        let hole = finding(FileKind::Log, torn.0, Damage::Interrupted);
        assert_eq!(node.findings(), [hole], "{kept} bytes were kept");
    }
}

#[test]
fn a_hole_that_no_power_cut_explains_is_blamed_on_the_disk() {
    let roomy = Config {
        log_bytes: 64 << 20,
        ..config(1)
    };
    let mut node = Node::leader_on(new_disk(0), roomy);
    node.fill(1, 1);
    let hole = node.end().position;
    node.lose_next_write(FileKind::Log);
    for value in 0..600 {
        node.fill(2, 1 + (value % 2) as u8);
    }
    node.restart();
    let blamed = finding(FileKind::Log, hole.0, Damage::Blank);
    assert_eq!(node.findings(), [blamed]);
}

#[test]
fn filling_a_hole_from_a_peer_spares_the_records_beyond_it() {
    let (mut node, records) = with_a_hole();
    let end = node.end();
    node.restart();
    // The peer has only the missing record, which ends in the block where the next one starts.
    node.feed(&records[1..2]);
    assert_eq!(node.harmed_files(), []);
    let beyond = read_log(&mut node, records[2].position()).unwrap();
    assert!(bytes(&beyond) == bytes(&records[2..]));

    node.restart();
    assert_eq!((node.end(), node.findings()), (end, vec![]));
    node.open_epoch(2);
    node.assert_sound();
}

#[test]
fn a_hole_is_never_shipped_to_a_peer_and_a_check_finds_it() {
    let (mut node, records) = with_a_hole();
    let hole = finding(FileKind::Log, records[1].position().0, Damage::Blank);
    let before = read_log(&mut node, records[0].position()).unwrap();
    assert!(bytes(&before) == bytes(&records[..1]));
    let refusal = read_log(&mut node, records[1].position()).unwrap_err();
    assert_eq!(refusal, hole);
    assert_eq!(node.full_check().findings, [hole]);
}

/// Records of this size divide the ring, so each lies exactly on a whole one of the lap before.
const EVEN_RECORD_BYTES: u64 = 8192;
const RECORDS_PER_LAP: u64 = MIN_LOG_BYTES / EVEN_RECORD_BYTES;

fn write_record(node: &mut Node, bytes: u64) {
    const HEADERS_BYTES: usize = 104 + 32 + 4;
    let (start, value) = (node.end().position, (node.history.len() % 255) as u8 + 1);
    node.propose(|pages| {
        pages.overwrite(PageId(9))?[..bytes as usize - HEADERS_BYTES].fill(value);
        Ok::<_, Interrupt>(())
    })
    .unwrap();
    node.commit_all();
    assert_eq!(node.end().position - start, bytes);
}

fn write_even_records(node: &mut Node, count: u64) {
    (0..count).for_each(|_| write_record(node, EVEN_RECORD_BYTES));
}

#[test]
fn whole_records_of_an_old_lap_are_not_replayed() {
    let mut node = Node::leader();
    // From here on records end on a block, so no padding wipes the start of the old one after them.
    let to_boundary = EVEN_RECORD_BYTES - node.end().position.0 % BLOCK;
    write_record(&mut node, to_boundary);
    write_even_records(&mut node, RECORDS_PER_LAP + 20);
    node.save();
    let end = node.end();
    node.restart();
    assert_eq!((node.end(), node.findings()), (end, vec![]));
    assert_eq!(node.islands(), []);

    let mut peer = node.peer();
    peer.open_epoch(2);
    write_record(&mut peer, EVEN_RECORD_BYTES - 104);
    write_even_records(&mut peer, 3);
    (node.faulty()).script(Rule::new(Fault::Drop, file(FileKind::Log)).times(2));
    node.feed(&peer.history);
    assert_eq!(node.strikes(Fault::Drop), 2);
    let old = node.history[node.history.len() - RECORDS_PER_LAP as usize].clone();
    let offset = end.position.0 % MIN_LOG_BYTES;
    assert!(node.contents(FileKind::Log)[offset as usize..].starts_with(old.bytes()));

    node.restart();
    assert_eq!(node.end(), end);
    // So near the end, a power cut could have left the same.
    let hole = finding(FileKind::Log, offset, Damage::Interrupted);
    assert_eq!(node.findings(), [hole]);
    node.feed(&peer.history);
    assert_eq!(node.applied(), peer.applied());
    node.assert_sound();
}

#[test]
fn an_old_lap_in_place_of_a_synced_record_is_blamed_on_the_disk() {
    let mut node = Node::leader();
    let to_boundary = EVEN_RECORD_BYTES - node.end().position.0 % BLOCK;
    write_record(&mut node, to_boundary);
    write_even_records(&mut node, RECORDS_PER_LAP + 20);
    let lost = node.end().position;
    let old = node.history[node.history.len() - RECORDS_PER_LAP as usize].lsn();
    node.lose_next_write(FileKind::Log);
    write_even_records(&mut node, 3);
    let stale = Damage::Stale { found: old };
    let old_lap = finding(FileKind::Log, lost.0 % MIN_LOG_BYTES, stale);
    assert_eq!(read_log(&mut node, lost).unwrap_err(), old_lap);
    assert_eq!(node.full_check().findings, [old_lap]);
}

#[test]
fn a_restart_blames_an_old_lap_that_lies_beyond_the_reach_of_the_last_write() {
    let log_bytes = 64 << 20;
    let mut node = Node::leader_on(
        new_disk(0),
        Config {
            log_bytes,
            ..config(1)
        },
    );
    let per_lap = log_bytes / EVEN_RECORD_BYTES;
    let to_boundary = EVEN_RECORD_BYTES - node.end().position.0 % BLOCK;
    write_record(&mut node, to_boundary);
    write_even_records(&mut node, per_lap + 20);
    node.save();
    let lost = node.end().position;
    let found = node.history[node.history.len() - per_lap as usize].lsn();
    node.lose_next_write(FileKind::Log);
    write_even_records(&mut node, (9 << 20) / EVEN_RECORD_BYTES);
    node.restart();
    let old_lap = finding(FileKind::Log, lost.0 % log_bytes, Damage::Stale { found });
    assert_eq!(node.findings(), [old_lap]);
}

#[test]
fn a_checkpoint_that_overtakes_a_log_write_does_not_get_the_disk_blamed() {
    let mut leader = Node::leader();
    let mut copy = leader.peer();
    leader.fill(1, 1);
    copy.feed(&leader.history);
    let synced = copy.end();
    leader.fill(2, 2);
    copy.append(leader.history.last().unwrap().clone()).unwrap();
    copy.commit(leader.end().position);
    let number = copy.request_checkpoint();
    copy.settle_but(|it| matches!(it, Request::Write { file, .. } if file.kind == FileKind::Log));
    assert!(copy.has_saved(number));
    copy.restart();
    assert_eq!((copy.end(), copy.findings()), (synced, vec![]));
}

#[test]
fn a_position_that_the_ring_has_recycled_is_not_read_as_the_new_lap() {
    let mut node = Node::leader();
    let start = node.end().position;
    write_even_records(&mut node, RECORDS_PER_LAP + 2);
    assert!(node.log_start() > start);
    let new_lap = finding(FileKind::Log, start.0, Damage::Leftover);
    assert_eq!(read_log(&mut node, start).unwrap_err(), new_lap);
    let oldest = node.log_start();
    assert_eq!(read_log(&mut node, oldest).unwrap()[0].position(), oldest);
}

/// The pages 3 and 10 reach the disk, but not the log that changed them, nor any checkpoint.
fn with_pages_ahead() -> (Node, [PageFault; 2]) {
    let mut node = Node::leader();
    let (end, expected) = (node.end(), [3, 10].map(|page| node.version(PageId(page))));
    let lost = [FileKind::Log, FileKind::MapA, FileKind::Root];
    node.faulty().start_cache_fault(Filter::kinds(lost));
    node.fill(3, 1);
    let found = [node.edit(3, 2), node.fill(10, 3)];
    node.save();
    node.faulty().lose_cache();
    assert_eq!(node.harmed_files(), lost);

    node.restart();
    assert_eq!((node.end(), node.findings()), (end, vec![]));
    let ahead = [(0, 3), (1, 10)]
        .map(|(at, page)| fault(page, expected[at], Damage::Ahead { found: found[at] }));
    (node, ahead)
}

#[test]
fn pages_ahead_of_a_lost_tail_are_reported_kept_and_healed_by_the_log() {
    let (mut node, ahead) = with_pages_ahead();
    let evidence = node.contents(FileKind::Pages);
    let writes = node.disk.counts(FileKind::Pages).writes;
    node.assert_catches(&ahead[0]);
    assert_eq!(node.full_check().bad_pages, ahead);
    node.assert_serves_all_but(&[3, 10]);

    // The first record would rebuild page 3, but to a version older than the one on disk.
    let history = node.history.clone();
    node.feed(&history[..history.len() - 2]);
    node.save();
    assert_eq!(node.get(3).err(), Some(Interrupt::Damaged(PageId(3))));

    node.feed(&history);
    assert!(node.was_repaired(3) && node.was_repaired(10));
    node.assert_sound();
    assert!(node.contents(FileKind::Pages) == evidence);
    assert_eq!(node.disk.counts(FileKind::Pages).writes, writes);
}

#[test]
fn a_page_that_was_ahead_keeps_every_change_that_comes_while_it_is_read_again() {
    let mut node = Node::leader();
    let expected = node.version(PageId(3));
    let lost = [FileKind::Log, FileKind::MapA, FileKind::Root];
    node.faulty().start_cache_fault(Filter::kinds(lost));
    let found = node.edit(3, 2);
    node.save();
    node.faulty().lose_cache();
    node.restart();
    node.assert_catches(&fault(3, expected, Damage::Ahead { found }));

    let mut peer = node.peer();
    peer.open_epoch(2);
    // Far more than is kept for a damaged page.
    for value in 0..200 {
        let change = |bytes: &mut Payload| bytes[usize::from(value)..PAYLOAD_BYTES / 8].fill(value);
        peer.propose(|pages| pages.edit(PageId(3)).map(change))
            .unwrap();
        peer.commit_all();
    }

    let start = node.end().position;
    let records = [node.history.clone(), peer.history.clone()].concat();
    for record in records.iter().filter(|it| it.position() >= start) {
        node.append(record.clone()).unwrap();
    }
    node.commit_all();
    assert_eq!(node.get(3).unwrap(), peer.get(3).unwrap());
}

#[test]
fn replay_after_a_restart_does_not_overwrite_a_page_from_beyond_the_log() {
    let mut node = Node::leader();
    let expected = node.version(PageId(3));
    node.fill(3, 1);
    let lost = [FileKind::Log, FileKind::MapA, FileKind::Root];
    node.faulty().start_cache_fault(Filter::kinds(lost));
    let found = node.edit(3, 2);
    node.save();
    node.faulty().lose_cache();
    assert_eq!(node.harmed_files(), lost);
    let evidence = node.contents(FileKind::Pages);

    node.restart();
    node.save();
    assert_eq!(node.faults(), [fault(3, expected, Damage::Ahead { found })]);
    node.restart();
    node.save();
    assert!(node.contents(FileKind::Pages) == evidence);
    node.feed(&node.history.clone());
    node.assert_sound();
}

#[test]
fn no_patch_overwrites_a_page_from_beyond_the_log_until_the_log_has_gone_another_way() {
    let mut node = Node::leader();
    let (expected, older) = (node.version(PageId(3)), node.image(3));
    let mut peer = node.peer();
    let lost = [FileKind::Log, FileKind::MapA, FileKind::Root];
    node.faulty().start_cache_fault(Filter::kinds(lost));
    let found = node.edit(3, 2);
    node.save();
    node.faulty().lose_cache();
    node.restart();
    let evidence = node.contents(FileKind::Pages);
    node.assert_catches(&fault(3, expected, Damage::Ahead { found }));

    let refused = Patched::Refused(Damage::Ahead { found });
    assert_eq!(node.patch(PageId(3), &older), refused);
    node.save();
    assert!(node.contents(FileKind::Pages) == evidence);

    peer.open_epoch(2);
    node.feed(&peer.history);
    assert_eq!(node.patch(PageId(3), &older), Patched::Repaired);
}

#[test]
fn a_page_from_beyond_the_log_stops_the_copy_from_leading_even_after_a_restart() {
    let (mut node, ahead) = with_pages_ahead();
    node.assert_catches(&ahead[0]);
    node.save();
    for _ in 0..2 {
        let refusal = node.lead(Epoch(2));
        assert!(matches!(refusal, Err(LogError::LostTail { .. })));
        node.reopen(OpenMode::Existing).unwrap();
    }
    node.feed(&node.history.clone());
    node.open_epoch(2);
}

#[test]
fn a_salvaged_copy_without_pages_claims_no_commit() {
    let mut node = Node::follower();
    node.faulty().flip_bit_at(file(FileKind::Root), 0).unwrap();
    assert!(node.reopen(OpenMode::Existing).is_err());
    node.reopen(OpenMode::Salvage).unwrap();
    assert_eq!(node.known_commit(), Position::START);
    node.open_epoch(1);
}
