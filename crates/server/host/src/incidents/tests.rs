use std::fs;

use candor_disk::{DatabaseId, FileId, FileKind};
use candor_replica::{RepairSource, SourceFailure};
use candor_store::{Damage, Epoch, Lsn, PageFault, PageId, Position};
use serde_json::json;

use super::*;

const SMALL: Bounds = Bounds {
    files: 3,
    file_bytes: 4000,
};

fn file(kind: FileKind) -> FileId {
    let database = DatabaseId(4);
    FileId { database, kind }
}

fn incident(page: u32) -> Box<Incident> {
    let version = |position| Lsn {
        epoch: Epoch(2),
        position: Position(position),
    };
    Box::new(Incident {
        fault: PageFault {
            file: file(FileKind::Pages),
            page: PageId(page),
            expected: version(9000),
            damage: Damage::Stale {
                found: version(5000),
            },
        },
        source: Some(RepairSource::Patch(NodeId(3))),
        is_given_up: false,
        refused: [(NodeId(2), SourceFailure::Damaged)].into(),
        took: Duration::from_millis(12),
    })
}

fn records(pages: impl IntoIterator<Item = u32>) -> Vec<IncidentRecord> {
    let (node, disk) = (NodeId(1), "/mail".into());
    let origin = Origin {
        node,
        disk,
        disks: Default::default(),
    };
    let record = |page| origin.incident(Timestamp::UNIX_EPOCH, &incident(page));
    pages.into_iter().map(record).collect()
}

fn read(recorder: &Recorder, limit: usize) -> IncidentExtract {
    let (sender, receiver) = mpsc::channel();
    recorder.read(limit, move |extract| sender.send(extract).unwrap());
    receiver.recv().unwrap().unwrap()
}

/// Five records in one file.
fn written() -> (tempfile::TempDir, std::path::PathBuf) {
    let folder = tempfile::tempdir().unwrap();
    let mut files = RecordFiles::new(folder.path().into(), SMALL);
    files.append(&records(0..5)).unwrap();
    let path = folder.path().join("00000000.jsonl");
    (folder, path)
}

#[test]
fn a_record_has_the_published_shape() {
    let expected = json!({
        "time": "1970-01-01T00:00:00Z", "node": 1, "disk": "/mail", "database": 4, "file": "pages",
        "page": 0, "offset": 0, "kind": "stale", "expected": "2:9000", "found": "2:5000",
        "source": "node 3", "refused": [{"node": 2, "why": "its own page failed the check"}],
        "took_ms": 12, "detail": null,
    });
    assert_eq!(json!(records([0])[0]), expected);
}

#[test]
fn incidents_and_findings_outlast_a_restart_and_come_newest_first() {
    let folder = tempfile::tempdir().unwrap();
    let first_run = Recorder::start(NodeId(1), folder.path());
    first_run.incident(incident(7));
    assert_eq!(read(&first_run, 10).records.len(), 1);
    drop(first_run);

    let second_run = Recorder::start(NodeId(1), folder.path());
    second_run.finding(Finding {
        file: file(FileKind::Log),
        offset: 4096,
        damage: Damage::Blank,
    });
    let IncidentExtract {
        records, garbled, ..
    } = read(&second_run, 10);
    let places: Vec<_> = records.iter().map(|it| (&*it.file, it.page)).collect();
    assert_eq!(places, [("log", None), ("pages", Some(PageId(7)))]);
    assert_eq!(garbled, 0);
    assert_eq!(read(&second_run, 1).records, records[..1]);
}

#[test]
fn the_oldest_records_make_room_however_often_the_node_restarts() {
    let folder = tempfile::tempdir().unwrap();
    let open = || RecordFiles::new(folder.path().into(), SMALL);
    open().append(&records(0..200)).unwrap();
    (200..230).for_each(|page| open().append(&records([page])).unwrap());

    let entries = fs::read_dir(folder.path()).unwrap();
    let lengths: Vec<_> = (entries.map(|it| it.unwrap().metadata().unwrap().len())).collect();
    assert_eq!(lengths.len(), SMALL.files);
    assert!(lengths.iter().all(|&it| it < SMALL.file_bytes + 400));
    let (kept, garbled) = open().newest(usize::MAX);
    assert!(kept.len() > 24, "two full files at least");
    assert_eq!(kept, records((0..230).rev().take(kept.len())));
    assert_eq!(garbled, 0);
}

#[test]
fn a_flipped_bit_costs_its_line_and_never_alters_a_record() {
    let (folder, path) = written();
    let (good, all) = (fs::read(&path).unwrap(), records(0..5));
    for index in 0..good.len() {
        let mut bytes = good.clone();
        bytes[index] ^= 1;
        fs::write(&path, bytes).unwrap();
        let (kept, garbled) = RecordFiles::new(folder.path().into(), SMALL).newest(10);
        let lost = if good[index] == b'\n' { 1..=2 } else { 1..=1 };
        assert!(lost.contains(&(all.len() - kept.len())), "byte {index}");
        assert!(garbled > 0 && kept.iter().all(|record| all.contains(record)));
    }
}

#[test]
fn a_line_cut_short_or_a_hole_spares_the_other_lines() {
    let (folder, path) = written();
    let mut bytes = fs::read(&path).unwrap();
    let first_end = bytes.iter().position(|&byte| byte == b'\n').unwrap();
    bytes[..=first_end].fill(0);
    bytes.truncate(bytes.len() - 20);
    fs::write(&path, bytes).unwrap();

    let mut files = RecordFiles::new(folder.path().into(), SMALL);
    files.append(&records([5])).unwrap();
    assert_eq!(files.newest(10), (records([5, 3, 2, 1]), 1));
}

#[test]
fn a_stuck_writer_makes_copies_drop_records_and_not_wait() {
    let folder = tempfile::tempdir().unwrap();
    let recorder = Recorder::start(NodeId(1), folder.path());
    let (stuck, is_stuck) = mpsc::channel();
    let (release, released) = mpsc::channel::<()>();
    recorder.read(0, move |_| {
        stuck.send(()).unwrap();
        let _ = released.recv();
    });
    is_stuck.recv().unwrap();
    (0..QUEUE_ENTRIES + 9).for_each(|_| recorder.incident(incident(1)));
    assert_eq!(recorder.dropped(), 9);
    assert_eq!(
        recorder.pages_repaired.load(Ordering::Relaxed),
        QUEUE_ENTRIES as u64 + 9
    );
    // Lest the writer fill a folder that is being deleted.
    std::mem::forget(release);
}

#[test]
fn records_that_the_disk_refuses_are_counted_until_it_takes_them_again() {
    let folder = tempfile::tempdir().unwrap();
    let obstacle = folder.path().join(FOLDER);
    fs::write(&obstacle, "not a folder").unwrap();
    let recorder = Recorder::start(NodeId(1), folder.path());
    recorder.incident(incident(1));
    assert_eq!(read(&recorder, 10).dropped, 1);

    fs::remove_file(obstacle).unwrap();
    recorder.incident(incident(2));
    let extract = read(&recorder, 10);
    assert_eq!((extract.records.len(), extract.dropped), (1, 1));
}
