use candor_events::{Client, Event, EventId, Kind, Outcome, format_time};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use tempfile::TempDir;

use super::*;

const DAY_MS: u64 = 86_400_000;
const ACCOUNTS: u64 = 50;

struct Rig {
    folder: TempDir,
    history: EventHistory,
}

fn open(folder: &Path, bytes: u64) -> EventHistory {
    let bounds = Bounds {
        bytes,
        age: Duration::from_millis(30 * DAY_MS),
    };
    EventHistory::new(folder.join("events"), bounds, Queue::new(1 << 20).into())
}

fn account(number: u64) -> String {
    format!("\",\"event\":\"{}@example.test", number % ACCOUNTS)
}

fn time(number: u64) -> Timestamp {
    Timestamp::from_second(number as i64).unwrap()
}

impl Rig {
    /// Event `n` is of account `n % 50`, at second `n`. Every seventh is an operator's.
    fn with(events: u64, max_bytes: u64) -> Self {
        let folder = TempDir::new().unwrap();
        let history = open(folder.path(), max_bytes);
        for number in 0..events {
            let (text, mut line) = (&format!("of-{}-{number}", number % ACCOUNTS), Vec::new());
            let event = Event {
                id: EventId::draw(),
                account: Some(&account(number)),
                client: &Client::default(),
                outcome: Outcome::Ok,
                reason: None,
                kind: match number % 7 {
                    0 => Kind::Admin {
                        action: "",
                        method: "",
                        path: "",
                        request: &Default::default(),
                        status: None,
                        token: "",
                        token_domain: None,
                    },
                    _ => Kind::FolderCreate { folder: text },
                },
            };
            event.write_line(1, time(number), &mut line);
            history.queue.push(&line);
            if number % 100 == 99 {
                history.store_waiting(&mut history.files.lock()).unwrap();
            }
        }
        Self { folder, history }
    }

    fn find(&self, of: u64, search: Search) -> (Vec<u64>, Extract) {
        let search = Search {
            account: Some(account(of)),
            ..search
        };
        let extract = self.history.search(&search).unwrap();
        let number = |line: &String| {
            let event: serde_json::Value = serde_json::from_str(line).unwrap();
            assert_eq!(event["account"], account(of));
            event["time"]
                .as_str()
                .unwrap()
                .parse::<Timestamp>()
                .unwrap()
                .as_second() as u64
        };
        (extract.lines.iter().map(number).collect(), extract)
    }

    fn all(&self, of: u64) -> Vec<u64> {
        self.find(of, up_to(usize::MAX)).0
    }

    fn files(&self) -> Vec<PathBuf> {
        self.history.files.lock().list().unwrap().concat()
    }
}

fn up_to(limit: usize) -> Search {
    Search {
        limit,
        ..Search::default()
    }
}

fn expected(of: u64, events: u64) -> Vec<u64> {
    (0..events).rev().filter(|it| it % ACCOUNTS == of).collect()
}

#[test]
fn an_account_gets_its_own_events_newest_first_also_after_a_restart() {
    let mut rig = Rig::with(3000, 1 << 20);
    rig.history = open(rig.folder.path(), 1 << 20);
    assert!(rig.files().len() > 5);
    (0..ACCOUNTS).for_each(|of| assert_eq!(rig.all(of), expected(of, 3000)));
    assert!(rig.find(3, up_to(59)).1.more && !rig.find(3, up_to(60)).1.more);
    let [since, before] = [103, 253].map(|it| Some(format_time(time(it)).to_string()));
    let between = Search {
        since,
        before,
        ..up_to(9)
    };
    assert_eq!(rig.find(3, between.clone()).0, [203, 153, 103]);
    assert_eq!(
        rig.find(
            3,
            Search {
                event: Some("admin".into()),
                ..between
            }
        )
        .0,
        [203]
    );
    assert_eq!(
        rig.find(
            3,
            Search {
                contains: Some("3-1503".into()),
                ..up_to(9)
            }
        )
        .0,
        [1503]
    );
}

#[test]
fn the_oldest_go_first_for_room_and_for_age() {
    let rig = Rig::with(30_000, 256 << 10);
    let bytes: u64 = rig
        .files()
        .iter()
        .map(|it| it.metadata().unwrap().len())
        .sum();
    let one_batch = 25 << 10;
    assert!(
        (128 << 10..(256 << 10) + one_batch).contains(&bytes),
        "{bytes}"
    );
    let kept = rig.all(1);
    assert!((50..500).contains(&kept.len()) && expected(1, 30_000).starts_with(&kept));
    for (days, left) in [(29, kept.len() - 20..kept.len() + 1), (31, 0..1)] {
        rig.history
            .files
            .lock()
            .prune(now_ms() + days * DAY_MS)
            .unwrap();
        assert!(left.contains(&rig.all(1).len()));
    }
    assert!(rig.files().is_empty());
}

#[test]
fn erasing_takes_only_that_accounts_own_events_up_to_that_time() {
    let rig = Rig::with(3050, 1 << 20);
    rig.history
        .erase(&[(account(3), time(9999)), (account(4), time(1000))])
        .unwrap();
    for of in 0..ACCOUNTS {
        let mut left = expected(of, 3050);
        left.retain(|it| it % 7 == 0 || (of != 3 && (of != 4 || *it > 1000)));
        let (found, extract) = rig.find(of, up_to(usize::MAX));
        assert_eq!((found, extract.garbled), (left, 0));
    }
    let newest = fs::read_to_string(&rig.files()[0]).unwrap();
    assert!(newest.contains("of-5-") && !newest.contains("of-3-"));
}

#[test]
fn a_crash_while_sealing_doubles_and_loses_nothing() {
    let mut rig = Rig::with(200, 1 << 20);
    let path = rig.files().remove(0);
    let stored = fs::read(&path).unwrap();
    rig.history
        .files
        .lock()
        .prune(now_ms() + 2 * DAY_MS)
        .unwrap();
    fs::write(path, stored).unwrap();
    rig.history = open(rig.folder.path(), 1 << 20);
    assert_eq!((rig.files().len(), rig.all(1)), (2, expected(1, 200)));
    rig.history.files.lock().append(b"", now_ms()).unwrap();
    assert_eq!(rig.all(1), expected(1, 200));
}

#[test]
fn damage_at_the_very_end_of_the_open_file_is_counted() {
    let rig = Rig::with(200, 1 << 20);
    let path = &rig.files()[0];
    let mut stored = fs::read(path).unwrap();
    assert_eq!(rig.find(1, up_to(99)).1.garbled, 0);
    *stored.last_mut().unwrap() ^= 1;
    fs::write(path, stored).unwrap();
    assert_eq!(rig.find(1, up_to(99)).1.garbled, 1);
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn damage_is_told_and_never_shown(file in 0..3usize, place in 0.0..1.0f64, noise: Vec<u8>, is_cut: bool) {
        let rig = Rig::with(1000, 1 << 20);
        let path = &rig.files()[file];
        let mut stored = fs::read(path).unwrap();
        let at = (place.powi(4) * stored.len() as f64) as usize;
        stored[at..].iter_mut().zip(noise).for_each(|(byte, noise)| *byte ^= noise);
        // Nothing tells that the open file has lost its end.
        if is_cut && file > 0 {
            stored.truncate(at);
        }
        fs::write(path, stored).unwrap();
        for of in 0..ACCOUNTS {
            let ((found, extract), all) = (rig.find(of, up_to(99)), expected(of, 1000));
            prop_assert!(found.iter().all(|it| all.contains(it)));
            prop_assert!(found == all || extract.garbled > 0);
        }
        rig.history.erase(&[(account(3), time(9999))]).unwrap();
        prop_assert!(rig.all(3).iter().all(|it| it % 7 == 0));
    }
}
