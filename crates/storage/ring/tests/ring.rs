//! These are skipped where io_uring is forbidden, or where the file system offers no shortcuts.

use std::sync::Arc;

use candor_disk::*;
use candor_ring::{CAPACITY, Ending, Ring};
use rustix::thread::{CapabilitySet, capabilities, set_capabilities};
use tempfile::TempDir;

const LOG: FileId = FileId {
    database: DatabaseId(0),
    kind: FileKind::Log,
};
const BLOCKS: usize = 4 * CAPACITY;

struct Rig {
    folder: TempDir,
    disk: FileDisk,
    ring: Ring<usize>,
}

impl Rig {
    fn new() -> Option<Self> {
        let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let disk = FileDisk::open(folder.path()).unwrap();
        writing(0, &[0; BLOCKS], true).run(&disk).unwrap();
        let (Ok(ring), Some(_)) = (Ring::new(), disk.shortcut(&reading(0, 1))) else {
            eprintln!("skipped: there is no io_uring, or no shortcut");
            return None;
        };
        Some(Self { folder, disk, ring })
    }

    fn add(&mut self, request: Request, tag: usize) -> Option<(Request, usize)> {
        (self.ring).add(self.disk.shortcut(&request).unwrap(), request, tag)
    }

    fn finish(&mut self, count: usize) -> Vec<(usize, Ending)> {
        let mut endings = Vec::new();
        while endings.len() < count {
            endings.extend(self.ring.turn().unwrap());
        }
        endings
    }
}

/// A block for each of the `fills`.
fn writing(block: usize, fills: &[u8], sync: bool) -> Request {
    let filled = |&fill| Arc::new(Buffer::padded(&[fill; BLOCK_BYTES]));
    Request::Write {
        file: LOG,
        offset: (block * BLOCK_BYTES) as u64,
        data: fills.iter().map(filled).collect(),
        sync,
    }
}

fn reading(block: usize, pieces: usize) -> Request {
    Request::Read {
        file: LOG,
        offset: (block * BLOCK_BYTES) as u64,
        pieces,
        piece_bytes: BLOCK_BYTES,
    }
}

#[test]
fn a_full_ring_of_writes_is_read_back_and_each_result_has_its_own_tag() {
    let Some(mut rig) = Rig::new() else { return };
    let fills = |tag: usize| [tag as u8 + 1, !(tag as u8)];
    for tag in 0..CAPACITY {
        let request = writing(4 * tag, &fills(tag), tag % 2 == 0);
        assert!(rig.add(request, tag).is_none());
    }
    assert!(rig.add(reading(0, 1), CAPACITY).is_some());
    for (_, ending) in rig.finish(CAPACITY) {
        match ending {
            Ending::Done(result) => drop(result.unwrap()),
            Ending::Declined(request) => drop(request.run(&rig.disk).unwrap()),
        }
    }

    for tag in 0..CAPACITY {
        assert!(rig.add(reading(4 * tag, 3), tag).is_none());
    }
    let mut done = 0;
    for (tag, ending) in rig.finish(CAPACITY) {
        // Other tests may fill the device's queue.
        let Ending::Done(result) = ending else {
            continue;
        };
        let Ok(Outcome::Read { pieces, present }) = result else {
            panic!("read {tag} ended in {result:?}");
        };
        assert_eq!(present, 3 * BLOCK_BYTES);
        for (piece, fill) in pieces.iter().zip([fills(tag)[0], fills(tag)[1], 0]) {
            assert_eq!(piece[..], [fill; BLOCK_BYTES]);
        }
        done += 1;
    }
    assert!(done > 0);
}

#[test]
fn requests_on_a_file_that_was_cut_behind_our_back_are_declined() {
    let Some(mut rig) = Rig::new() else { return };
    let path = rig.folder.path().join(LOG.to_string());
    let file = std::fs::File::options().write(true).open(path).unwrap();
    file.set_len(BLOCK_BYTES as u64).unwrap();
    for request in [reading(0, 2), writing(8, &[1], true)] {
        rig.add(request, 0);
        assert!(matches!(rig.finish(1)[..], [(_, Ending::Declined(_))]));
    }
}

#[test]
fn the_bell_ends_a_turn_each_time() {
    let Some(mut rig) = Rig::new() else { return };
    for _ in 0..3 {
        let bell = rig.ring.bell();
        let ringing = std::thread::spawn(move || bell.ring());
        assert!(rig.ring.turn().unwrap().is_empty());
        ringing.join().unwrap();
    }
}

#[test]
fn commits_go_first_where_that_is_allowed_and_work_where_it_is_not() {
    let Some(rig) = Rig::new() else { return };
    // Each thread has its own capabilities, and each test its own thread.
    let mut own = capabilities(None).unwrap();
    let is_real_root = std::fs::read_to_string("/proc/self/uid_map")
        .is_ok_and(|map| map.split_whitespace().eq(["0", "0", "4294967295"]));
    if is_real_root && own.effective.contains(CapabilitySet::SYS_NICE) {
        assert!(rig.ring.commits_go_first());
    }
    own.effective -= CapabilitySet::SYS_NICE | CapabilitySet::SYS_ADMIN;
    set_capabilities(None, own).unwrap();
    let mut rig = Rig::new().unwrap();
    assert!(!rig.ring.commits_go_first());
    rig.add(writing(0, &[1], true), 0);
    assert!(!matches!(rig.finish(1)[0].1, Ending::Done(Err(_))));
}
