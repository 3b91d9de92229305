//! Nothing that a sender can put in a message is taken for a record, page or root (I10).

use std::time::{Duration, Instant};

use candor_disk::FileKind;
use candor_store::sabotage::Sabotage;
use candor_store::{Damage, FORMAT, Identity, Interrupt, MIN_LOG_BYTES, OpenMode, PageId};
use candor_store::{PAGE_BYTES, Position, Record, reseal};
use twox_hash::XxHash3_128;

use crate::harness::{Node, fault};
use crate::tampering::{ODD_ROOT, sealed_length};

/// The key under `Sabotage::NoSecret`, and otherwise a wrong guess.
const GUESS: Identity = Identity([0; 16]);
const EMPTY: usize = Record::EMPTY_BYTES as usize;
/// From the start of a record with one fresh page to that page's first byte.
const PAYLOAD_AT: u64 = 104 + 32 + 4;

fn put(bytes: &mut [u8], at: usize, value: &[u8]) {
    bytes[at..][..value.len()].copy_from_slice(value);
}

/// An empty record for that place in the ring, which claims a commit far in the future.
fn forged_record(place: u64, format: u32) -> [u8; EMPTY] {
    let (mut record, position) = ([0; EMPTY], place + (1 << 50));
    put(&mut record, 16, b"CdLg");
    put(&mut record, 20, &format.to_le_bytes());
    put(&mut record, 40, &(EMPTY as u32).to_le_bytes());
    put(&mut record, 48, &position.to_le_bytes());
    put(&mut record, 56, &position.to_le_bytes());
    reseal(&mut record, GUESS);
    record
}

/// Renews the checksum, which takes no secret, and keeps the tag.
fn rechecksum(bytes: &mut [u8]) {
    let seed = u64::from_le_bytes(*bytes[24..].first_chunk().unwrap());
    let checksum = XxHash3_128::oneshot_with_seed(seed, &bytes[16..sealed_length(bytes)]);
    put(bytes, 0, &checksum.to_le_bytes());
}

/// Stores a body that puts `forge(place)` at that very place in the log. A lap later the log ends
/// just before it. Returns the copy after a restart, and the end that its log had.
fn restart_before(forge: impl Fn(&Node, u64) -> [u8; EMPTY]) -> (Node, Position) {
    let mut node = Node::leader();
    node.restart();
    node.open_epoch(2);
    node.lap_the_ring(0);
    (0..8).for_each(|value| _ = node.fill(0, value + 1));
    let place = (node.end().position.0 + PAYLOAD_AT + 4) % MIN_LOG_BYTES;
    let forged = forge(&node, place);
    let stored = node.propose(|pages| {
        // The log has only the bytes that differ from zeros.
        let body = pages.overwrite(PageId(9))?;
        body[..4096].fill(1);
        body[4..][..EMPTY].copy_from_slice(&forged);
        Ok::<_, Interrupt>(())
    });
    stored.unwrap();
    node.commit_all();
    assert!(node.contents(FileKind::Log)[place as usize..].starts_with(&forged));
    let next_lap = node.end().position + MIN_LOG_BYTES;
    for value in (1..=255).cycle() {
        if next_lap - node.end().position < 3 * PAGE_BYTES as u64 {
            break;
        }
        node.fill(0, value);
    }
    let end = node.end().position;
    node.restart();
    (node, end)
}

fn empty_record(node: &Node) -> &Record {
    (node.history.iter().rfind(|it| it.bytes().len() == EMPTY)).unwrap()
}

fn assert_unmoved((node, end): (Node, Position)) {
    assert_eq!((node.end().position, node.known_commit()), (end, end));
    assert_eq!((node.islands(), node.findings()), (&[][..], vec![]));
}

#[test]
fn a_record_in_a_body_is_not_found_by_recovery() {
    assert_unmoved(restart_before(|_, place| forged_record(place, FORMAT)));
}

#[test]
fn without_the_secret_a_record_in_a_body_would_be_found() {
    Sabotage::set(Some(Sabotage::NoSecret));
    let (node, _) = restart_before(|_, place| forged_record(place, FORMAT));
    Sabotage::set(None);
    assert!(node.known_commit().0 > 1 << 50);
}

#[test]
fn the_tag_of_a_genuine_record_does_not_vouch_for_another() {
    assert_unmoved(restart_before(|node, place| {
        let mut forged = forged_record(place, FORMAT);
        put(&mut forged, 24, &empty_record(node).bytes()[24..40]);
        rechecksum(&mut forged);
        forged
    }));
}

#[test]
fn a_genuine_record_in_a_body_is_not_found_either() {
    assert_unmoved(restart_before(|node, _| {
        empty_record(node).bytes()[..].try_into().unwrap()
    }));
}

#[test]
fn an_envelope_of_any_format_just_after_the_log_is_no_damage_and_no_reason_to_refuse() {
    for format in [FORMAT - 1, FORMAT, FORMAT + 1] {
        let mut node = Node::leader();
        let (end, mut ring) = (node.end().position, node.contents(FileKind::Log));
        ring.resize(ring.len() + PAGE_BYTES, 0);
        put(&mut ring, end.0 as usize, &forged_record(end.0, format));
        node.replace(FileKind::Log, &ring);
        node.restart();
        assert_unmoved((node, end));
    }
}

#[test]
fn roots_that_a_misdirected_body_leaves_in_both_slots_are_salvaged() {
    for format in [FORMAT - 1, FORMAT, FORMAT + 1] {
        let mut node = Node::leader();
        let mut roots = node.contents(FileKind::Root);
        for slot in [0, ODD_ROOT as usize] {
            put(&mut roots, slot + 20, &format.to_le_bytes());
            reseal(&mut roots[slot..], GUESS);
        }
        node.replace(FileKind::Root, &roots);
        node.reopen(OpenMode::Salvage).unwrap();
        assert!(
            node.findings()
                .iter()
                .all(|it| it.damage == Damage::Foreign)
        );
        node.commit_all();
        node.assert_sound();
    }
}

#[test]
fn a_forged_root_does_not_keep_an_empty_copy_from_opening() {
    for format in [FORMAT - 1, FORMAT, FORMAT + 1] {
        let mut node = Node::follower();
        let mut root = node.contents(FileKind::Root);
        put(&mut root, 20, &format.to_le_bytes());
        reseal(&mut root, GUESS);
        node.replace(FileKind::Root, &root);
        node.reopen(OpenMode::Salvage).unwrap();
        assert_eq!(node.findings()[0].damage, Damage::Foreign);
    }
}

#[test]
fn a_page_that_is_right_but_for_the_secret_is_refused() {
    let mut node = Node::leader();
    let mut pages = node.contents(FileKind::Pages);
    let page = &mut pages[PageId(3).offset() as usize..];
    page[1000] ^= 1;
    reseal(page, GUESS);
    node.replace(FileKind::Pages, &pages);
    node.restart();
    node.assert_catches(&fault(3, node.version(PageId(3)), Damage::Foreign));
    node.assert_repairs(&[3]);
}

/// Were their bodies hashed, these headers would cost 40 GB of hashing.
#[test]
fn a_ring_full_of_headers_that_claim_long_records_is_scanned_quickly() {
    let mut node = Node::leader();
    let (end, mut ring) = (node.end().position, node.contents(FileKind::Log));
    ring.truncate(end.0 as usize);
    while ring.len() + EMPTY <= MIN_LOG_BYTES as usize {
        let mut header = forged_record(ring.len() as u64, FORMAT);
        put(&mut header, 24, &empty_record(&node).bytes()[24..40]);
        put(
            &mut header,
            40,
            &(node.config().max_record_bytes() as u32).to_le_bytes(),
        );
        ring.extend(header);
    }
    node.replace(FileKind::Log, &ring);
    let began = Instant::now();
    node.restart();
    assert!(began.elapsed() < Duration::from_secs(1));
    assert_unmoved((node, end));
}
