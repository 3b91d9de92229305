use std::sync::{Arc, Mutex};

use bytes::Bytes;
use candor_store::Run;

use super::*;
use crate::InstanceId;
use crate::context::Context;

type Memory = Arc<Mutex<[Vec<u8>; FILES]>>;

const EPOCH: Epoch = Epoch(1);
const ACTIVE: (Epoch, InstanceId) = (EPOCH, InstanceId(7));

/// With `commits`, each record shows that all before it were committed.
fn log(count: u64, commits: bool) -> Vec<Record> {
    let mut store = Context::of_new_copy().store;
    store.lead(EPOCH).unwrap();
    for nonce in 0..count {
        if commits {
            store.commit(store.end().position);
        }
        store.mark(1, nonce).unwrap();
    }
    let records = store.recent_records(Position::START).unwrap();
    records.skip(1).cloned().collect()
}

/// It turns to the other file when one has `file_bytes`.
fn start(files: &Memory, file_bytes: u64) -> StandIn<Memory> {
    let mut stand_in = StandIn::new(files.clone(), Identity([1; 16]), InstanceId(0));
    stand_in.set_room(2 * file_bytes.min(1 << 40));
    ask(&mut stand_in, Request::Keep(Need::Precaution));
    stand_in
}

fn ask(stand_in: &mut StandIn<impl StandInFiles>, request: Request) -> Option<Answer> {
    let handled = stand_in.handle(vec![(NodeId(0), ToStandIn(request))]);
    Some(handled.answers.into_iter().next()?.1.0)
}

fn save(stand_in: &mut StandIn<impl StandInFiles>, records: &[Record]) -> bool {
    let (active, records) = (
        ACTIVE,
        records.iter().map(|it| it.bytes().clone()).collect(),
    );
    let answer = ask(
        stand_in,
        Request::Save {
            active,
            records,
            may_give_way: false,
        },
    );
    matches!(answer, Some(Answer::Saved { range: Some(_), .. }))
}

fn tell(stand_in: &mut StandIn<impl StandInFiles>, fence: Range<Epoch>) -> Option<Holding> {
    match ask(
        stand_in,
        Request::Tell {
            asker: ACTIVE,
            fence,
        },
    )? {
        Answer::Holds { holding, .. } => Some(holding),
        _ => None,
    }
}

fn release(point: Lsn) -> Request {
    Request::Release(Release::up_to(point))
}

fn held(stand_in: &mut StandIn<Memory>) -> Vec<Range<Position>> {
    let runs = tell(stand_in, Range::default()).unwrap().runs;
    runs.iter().map(|it| it.start..it.end).collect()
}

fn span(records: &[Record]) -> Range<Position> {
    records[0].position()..records[records.len() - 1].end().position
}

#[test]
fn records_outlast_a_restart_in_any_order_and_a_torn_one_is_written_over() {
    let (files, log) = (Memory::default(), log(6, true));
    let mut stand_in = start(&files, u64::MAX);
    assert!([2..4, 0..3, 5..6].map(|it| save(&mut stand_in, &log[it])) == [true; 3]);
    assert_eq!(held(&mut stand_in), [span(&log[..4]), span(&log[5..])]);
    files.lock().unwrap()[0].pop();
    assert!(save(&mut start(&files, u64::MAX), &log[4..5]));
    let mut stand_in = start(&files, u64::MAX);
    assert_eq!(held(&mut stand_in), [span(&log[..5])]);
    let Some(Answer::Log { records, .. }) = ask(&mut stand_in, Request::Fetch(log[1].lsn())) else {
        panic!("no log came");
    };
    assert_eq!(records[0], log[1].bytes());
}

#[test]
fn its_room_is_bounded_and_what_it_drops_is_known_to_be_committed() {
    let (files, log) = (Memory::default(), log(100, true));
    let file_bytes = 4 * log[0].bytes().len();
    for record in &log {
        let mut stand_in = start(&files, file_bytes as u64);
        assert!(save(&mut stand_in, std::slice::from_ref(record)));
        let holding = tell(&mut stand_in, Range::default()).unwrap();
        let [run] = holding.runs[..] else {
            panic!("{holding:?} has a gap");
        };
        assert_eq!(run.end, record.end().position);
        assert!(run.start == log[0].position() || run.start <= holding.commits[0].position);
        assert!(
            files
                .lock()
                .unwrap()
                .iter()
                .all(|it| it.len() <= file_bytes)
        );
    }
}

#[test]
fn records_that_may_not_be_committed_outlast_the_turn_of_a_file() {
    let (files, log) = (Memory::default(), log(12, false));
    let mut stand_in = start(&files, 4 * log[0].bytes().len() as u64);
    assert!(log.chunks(1).all(|it| save(&mut stand_in, it)));
    assert_eq!(held(&mut stand_in), [span(&log)]);
}

#[test]
fn a_file_goes_only_once_all_of_it_is_on_every_copy() {
    let (files, log) = (Memory::default(), log(3, true));
    let mut stand_in = start(&files, u64::MAX);
    save(&mut stand_in, &log);
    let (epoch, position) = (EPOCH, span(&log).end);
    let stale = Lsn {
        epoch: Epoch(0),
        position,
    };
    for point in [log[2].lsn(), stale] {
        ask(&mut stand_in, release(point));
        assert!(stand_in.question_for_active().is_some());
    }
    ask(&mut stand_in, release(Lsn { epoch, position }));
    assert!(stand_in.question_for_active().is_none());
    assert!(files.lock().unwrap()[0].is_empty());
}

#[test]
fn the_position_of_dropped_records_outlasts_a_restart_and_a_torn_save() {
    let (files, log) = (Memory::default(), log(4, true));
    let known = |files: &Memory| {
        let holding = tell(&mut start(files, u64::MAX), Range::default()).unwrap();
        holding.commits.into_iter().max()
    };
    for (number, pair) in log.windows(2).enumerate() {
        let mut stand_in = start(&files, u64::MAX);
        save(&mut stand_in, &pair[..1]);
        ask(&mut stand_in, release(pair[1].lsn()));
        assert_eq!(held(&mut stand_in), []);
        files.lock().unwrap()[LOG_FILES + (number + 1) % 2].truncate(50);
        assert_eq!(known(&files), Some(pair[1].lsn()));
    }
}

#[test]
fn what_may_be_a_last_source_stays_and_new_log_is_refused() {
    let (files, log) = (Memory::default(), log(12, true));
    let mut stand_in = start(&files, 4 * log[0].bytes().len() as u64);
    ask(&mut stand_in, Request::Keep(Need::Lasting));
    let saved = Vec::from_iter(log.chunks(1).map(|it| save(&mut stand_in, it)));
    assert_eq!(saved, [&[true; 8][..], &[false; 4]].concat());
    assert_eq!(held(&mut stand_in), [span(&log[..8])]);
    ask(&mut stand_in, Request::Keep(Need::Precaution));
    assert!(save(&mut stand_in, &log[8..]));
    assert_eq!(held(&mut stand_in), [span(&log[4..])]);
}

#[test]
fn unless_it_is_told_to_it_drops_nothing_and_says_that_it_is_full() {
    let (files, log) = (Memory::default(), log(12, true));
    let mut stand_in = StandIn::new(files, Identity([1; 16]), InstanceId(0));
    stand_in.set_room(8 * log[0].bytes().len() as u64);
    for (number, record) in log.chunks(1).enumerate() {
        assert_eq!(save(&mut stand_in, record), number < 8);
        let question = stand_in.question_for_active().unwrap().0;
        assert!(matches!(question, Answer::StillHolds { is_full, .. } if is_full == (number >= 6)));
    }
    assert_eq!(held(&mut stand_in), [span(&log[..8])]);
}

#[test]
fn a_trickle_of_records_does_not_keep_older_ones_from_their_release() {
    let (files, log) = (Memory::default(), log(100, true));
    let mut stand_in = StandIn::new(files.clone(), Identity([1; 16]), InstanceId(0));
    for (number, record) in log.chunks(1).enumerate() {
        save(&mut stand_in, record);
        stand_in.question_for_active();
        ask(&mut stand_in, release(record[0].lsn()));
        let oldest = &log[number.saturating_sub(dropping::EARLY_TURN_QUESTIONS as usize)];
        assert!(held(&mut stand_in)[0].start >= oldest.position());
        // A restart finds even the bytes that have yet to be overwritten.
        let oldest = &log[number.saturating_sub(2 * dropping::EARLY_TURN_QUESTIONS as usize)];
        assert!(held(&mut start(&files, u64::MAX))[0].start >= oldest.position());
    }
    let (epoch, position) = (EPOCH, span(&log).end);
    ask(&mut stand_in, release(Lsn { epoch, position }));
    assert!(files.lock().unwrap()[..LOG_FILES].iter().all(Vec::is_empty));
}

#[test]
fn its_room_is_a_share_of_the_disk_that_gives_way_to_mail() {
    const GB: u64 = 1_000_000_000;
    let room = |free_bytes, all_bytes, own_bytes| {
        let total_bytes = 1000 * GB;
        let disk = candor_disk::DiskSpace {
            total_bytes,
            free_bytes,
        };
        stand_in_room(disk, 25, all_bytes, own_bytes)
    };
    assert_eq!(room(900 * GB, 0, 0), 250 * GB);
    assert_eq!(room(800 * GB, 100 * GB, 10 * GB), 160 * GB);
    assert_eq!(room(50 * GB, 10 * GB, 10 * GB), 5 * GB);
    assert_eq!(room(40 * GB, 0, 0), STAND_IN_BASE_BYTES);
    assert_eq!(room(16_000, 0, 0), 1000);
}

#[test]
fn a_torn_record_is_erased_too() {
    let (files, log) = (Memory::default(), log(1, true));
    save(&mut start(&files, u64::MAX), &log);
    files.lock().unwrap()[0].pop();
    let mut stand_in = start(&files, u64::MAX);
    assert_eq!(held(&mut stand_in), []);
    assert!(stand_in.question_for_active().is_some());
    ask(&mut stand_in, release(log[0].lsn()));
    assert!(files.lock().unwrap()[0].is_empty());
}

#[test]
fn it_saves_nothing_for_an_active_that_was_fenced_or_that_sends_a_gap() {
    let (mut stand_in, log) = (start(&Memory::default(), u64::MAX), log(3, true));
    assert!(!save(&mut stand_in, &[log[0].clone(), log[2].clone()]));
    tell(&mut stand_in, EPOCH..Epoch(2));
    assert!(!save(&mut stand_in, &log));
    assert_eq!(held(&mut stand_in), []);
}

struct Unreadable;

impl StandInFiles for Unreadable {
    fn read(&mut self, _: usize, _: Range<u64>) -> io::Result<Bytes> {
        Err(io::Error::other("a read error"))
    }

    fn write(&mut self, _: usize, _: u64, _: &[Bytes]) -> io::Result<()> {
        panic!("a file that could not be read was written over");
    }

    fn cut(&mut self, _: usize, _: u64) -> io::Result<()> {
        panic!("a file that could not be read was cut");
    }

    fn set_aside(&mut self, file: usize, _: &[Run]) -> io::Result<()> {
        self.cut(file, 0)
    }
}

#[test]
fn files_that_cannot_be_read_are_not_taken_for_empty_ones() {
    let mut stand_in = StandIn::new(Unreadable, Identity([1; 16]), InstanceId(0));
    assert!(!save(&mut stand_in, &log(1, true)));
    assert!(tell(&mut stand_in, Range::default()).is_none());
}

#[test]
fn a_lost_write_hides_no_later_record_and_none_is_written_over() {
    let log = log(7, true);
    let bytes = log[0].bytes().len();
    for lost in [
        2 * bytes..3 * bytes,
        2 * bytes..2 * bytes + 8,
        3 * bytes - 8..3 * bytes,
    ] {
        let files = Memory::default();
        let mut running = start(&files, u64::MAX);
        save(&mut running, &log[..6]);
        files.lock().unwrap()[0][lost].fill(0xff);
        let mut restarted = start(&files, u64::MAX);
        for stand_in in [&mut running, &mut restarted] {
            let Some(Answer::Log { records, .. }) = ask(stand_in, Request::Fetch(log[3].lsn()))
            else {
                panic!("no log came");
            };
            assert!(records.iter().eq(log[3..6].iter().map(Record::bytes)));
        }
        assert!(save(&mut restarted, &log[6..]));
        let found = held(&mut start(&files, u64::MAX));
        assert_eq!(found, [span(&log[..2]), span(&log[3..])]);
    }
}

#[test]
fn records_are_found_wherever_they_lie_in_a_long_file() {
    let log = log(2, true);
    let bytes = log[0].bytes().len();
    // One read takes 8 MiB.
    for offset in ((8 << 20) - 2 * bytes..(8 << 20) + 16)
        .step_by(24)
        .chain([20 << 20])
    {
        let mut files = Memory::default();
        let records = Vec::from_iter(log.iter().map(|it| it.bytes().clone()));
        files.write(0, offset as u64, &records).unwrap();
        assert_eq!(held(&mut start(&files, u64::MAX)), [span(&log)], "{offset}");
    }
}

#[test]
fn it_reads_its_files_again_in_another_folder() {
    let (files, log) = (Memory::default(), log(2, true));
    let mut stand_in = start(&files, u64::MAX);
    stand_in.set_folder(DataFolderId(1));
    assert_eq!(held(&mut stand_in), []);
    save(&mut start(&files, u64::MAX), &log);
    stand_in.set_folder(DataFolderId(2));
    assert_eq!(held(&mut stand_in), [span(&log)]);
}

#[test]
fn only_a_tail_that_cannot_have_been_confirmed_is_erased() {
    let log = log(4, true);
    // These files refuse to set anything aside, so what is not erased stays.
    let is_erased = |next_epoch: u32, kept_records: usize, unheard: Option<Epoch>| {
        let mut stand_in = start(&Memory::default(), u64::MAX);
        save(&mut stand_in, &log);
        let (epoch, end) = (Epoch(next_epoch), span(&log[..kept_records]).end);
        let kept = Run {
            epoch: EPOCH,
            start: Position::START,
            end,
            parent: Epoch(0),
        };
        let release = Release {
            point: Lsn {
                epoch,
                position: end + 1000,
            },
            kept: vec![kept],
            unheard_epochs: Vec::from_iter(unheard),
        };
        ask(&mut stand_in, Request::Release(release));
        held(&mut stand_in).is_empty()
    };
    let forced = 1 + Epoch::TIMELINE_GAP;
    assert!(is_erased(2, 3, None) && is_erased(forced, 4, Some(EPOCH)));
    assert!(is_erased(3, 3, Some(Epoch(2))));
    assert!(!is_erased(forced, 3, None), "a forcing gave it up");
    assert!(!is_erased(2, 3, Some(EPOCH)), "an operator vouched for it");
    assert!(!is_erased(2, 2, None), "the last record shows a commit");
}
