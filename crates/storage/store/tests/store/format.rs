//! Format 3, byte for byte. If this fails, existing disks can no longer be read: undo the change,
//! or raise the format's number and keep reading this one. Formats 1 and 2 were never released, and are refused.

use std::fmt::Write;

use candor_disk::FileKind;
use candor_store::{Damage, Interrupt, OpenMode, PAGE_BYTES, PageId};

use crate::harness::Node;
use crate::tampering::reseal;

const GOLDEN: &str = include_str!("format-3.txt");
/// As earlier releases wrote it.
const WITHOUT_FINGERPRINTS: &str = include_str!("format-3-without-fingerprints.txt");
const LINE_BYTES: usize = 32;

/// Two epochs, a snapshot and a delta, a pending page, and a record beyond the checkpoint.
fn sample() -> Node {
    let mut node = Node::follower();
    node.open_epoch(1);
    let fresh = node.propose(|pages| {
        pages.overwrite(PageId(0))?[..5].copy_from_slice(b"first");
        pages.overwrite(PageId(1))?[1000..1006].copy_from_slice(b"second");
        Ok::<_, Interrupt>(())
    });
    fresh.unwrap();
    node.commit_all();
    node.save();
    node.restart();
    node.open_epoch(2);
    node.edit(3, 1);
    node.flip_bit(FileKind::Pages, 100);
    assert!(node.get_from_disk(0).is_err());
    node.save();
    node.edit(3, 2);
    node
}

/// Each file's name and length, then those of its lines that are not all zeros.
fn dump(node: &Node) -> String {
    let mut text = String::new();
    for kind in FileKind::ALL {
        let bytes = node.contents(kind);
        writeln!(text, "{} {}", kind.name(), bytes.len()).unwrap();
        for (index, line) in bytes.chunks(LINE_BYTES).enumerate() {
            if line.iter().any(|&byte| byte != 0) {
                let hex: String = line.iter().map(|byte| format!("{byte:02x}")).collect();
                writeln!(text, "{:>7} {hex}", index * LINE_BYTES).unwrap();
            }
        }
    }
    text
}

fn golden_file(dump: &str, kind: FileKind) -> Vec<u8> {
    let mut lines = dump.lines();
    let length = lines.find_map(|line| line.strip_prefix(kind.name()));
    let mut bytes = vec![0; length.unwrap().trim().parse().unwrap()];
    for line in lines.take_while(|line| line.starts_with(' ')) {
        let (offset, hex) = line.trim().split_once(' ').unwrap();
        let place = &mut bytes[offset.parse().unwrap()..][..LINE_BYTES];
        for (index, byte) in place.iter_mut().enumerate() {
            *byte = u8::from_str_radix(&hex[2 * index..][..2], 16).unwrap();
        }
    }
    bytes
}

#[test]
fn format_3_is_written_byte_for_byte() {
    let written = dump(&sample());
    if std::env::var_os("CANDOR_REWRITE_FIXTURE").is_some() {
        std::fs::write("tests/store/format-3.txt", &written).unwrap();
    }
    assert!(written == GOLDEN, "the files now hold:\n{written}");
}

#[test]
fn files_of_format_3_are_read() {
    assert_is_read(GOLDEN);
    assert_is_read(WITHOUT_FINGERPRINTS);
}

#[test]
fn a_missing_fingerprint_is_learnt_from_the_first_read_of_its_page() {
    let mut node = restarted_on(WITHOUT_FINGERPRINTS);
    assert!(node.get(1).is_ok());
    let mut pages = node.contents(FileKind::Pages);
    pages[PAGE_BYTES + 5_000] ^= 1;
    reseal(&mut pages[PAGE_BYTES..]);
    node.replace(FileKind::Pages, &pages);
    assert!(node.get_from_disk(1).is_err());
    assert_eq!(node.faults().pop().unwrap().damage, Damage::OtherHistory);
}

fn restarted_on(dump: &str) -> Node {
    let mut node = Node::follower();
    for kind in FileKind::ALL {
        node.replace(kind, &golden_file(dump, kind));
    }
    node.restart();
    node
}

fn assert_is_read(dump: &str) {
    let (mut node, expected) = (restarted_on(dump), sample());
    assert_eq!((node.findings(), node.end()), (vec![], expected.end()));
    assert_eq!(node.pending().iter().collect::<Vec<_>>(), [0]);
    assert_eq!(node.get(1).unwrap()[1000..1006], *b"second");
    assert!(node.get(3).unwrap() == expected.model[&3]);
}

#[test]
fn files_of_older_formats_are_refused_and_left_alone() {
    let dumps = [include_str!("format-1.txt"), include_str!("format-2.txt")];
    for (format, dump) in (1..).zip(dumps) {
        let old = FileKind::ALL.map(|kind| golden_file(dump, kind));
        let mut node = Node::follower();
        for (kind, bytes) in FileKind::ALL.into_iter().zip(&old) {
            node.replace(kind, bytes);
        }
        for mode in [OpenMode::Existing, OpenMode::Create, OpenMode::Salvage] {
            let error = node.reopen(mode).unwrap_err().to_string();
            let reason = format!("db1/root has format {format}, but this program reads format 3");
            assert!(error.starts_with(&reason), "{error}");
            assert!(node.all_contents() == old);
        }
    }
}
