use std::sync::{Arc, Mutex};

use super::*;
use crate::InstanceId;
use crate::context::Context;

type Memory = Arc<Mutex<[Vec<u8>; 2]>>;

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

fn start(files: &Memory, file_bytes: u64) -> StandIn<Memory> {
    StandIn::new(files.clone(), Identity([1; 16]), file_bytes)
}

fn ask(stand_in: &mut StandIn<impl StandInFiles>, request: Request) -> Option<Answer> {
    let mut answers = stand_in
        .handle(vec![(NodeId(0), ToStandIn(request))])
        .answers;
    Some(answers.pop()?.1.0)
}

fn save(stand_in: &mut StandIn<impl StandInFiles>, records: &[Record]) -> bool {
    let (active, records) = (
        ACTIVE,
        records.iter().map(|it| it.bytes().clone()).collect(),
    );
    let answer = ask(stand_in, Request::Save { active, records });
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
        ask(&mut stand_in, Request::Release(point));
        assert!(stand_in.question_for_active().is_some());
    }
    ask(&mut stand_in, Request::Release(Lsn { epoch, position }));
    assert!(stand_in.question_for_active().is_none());
    assert!(files.lock().unwrap()[0].is_empty());
}

#[test]
fn a_torn_record_is_erased_too() {
    let (files, log) = (Memory::default(), log(1, true));
    save(&mut start(&files, u64::MAX), &log);
    files.lock().unwrap()[0].pop();
    let mut stand_in = start(&files, u64::MAX);
    assert_eq!(held(&mut stand_in), []);
    assert!(stand_in.question_for_active().is_some());
    ask(&mut stand_in, Request::Release(log[0].lsn()));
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
}

#[test]
fn files_that_cannot_be_read_are_not_taken_for_empty_ones() {
    let mut stand_in = StandIn::new(Unreadable, Identity([1; 16]), u64::MAX);
    assert!(!save(&mut stand_in, &log(1, true)));
    assert!(tell(&mut stand_in, Range::default()).is_none());
}
