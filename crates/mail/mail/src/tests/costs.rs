//! Pages and log bytes, which are the same on every run. `--nocapture` prints the table.

use candor_store::ReadPages;

use super::support::*;
use crate::job::meter::Meter;
use crate::request;
use crate::*;

#[derive(Clone, Copy, Debug)]
struct Cost {
    touched: usize,
    written: usize,
    log_bytes: u64,
    attempts: usize,
}

fn cost(lone: &mut Lone, operation: Operation, watch: Option<Watch>) -> Cost {
    let now = lone.time();
    let mut call = lone.new_call(ANN, operation);
    call.request.watch = watch;
    let (start, mut attempts) = (lone.store.end().position, 0);
    let counts = lone.write(|pages| {
        attempts += 1;
        let meter = &mut Meter::new(pages);
        match &call.request.operation {
            Operation::Query(query) => request::query(
                meter as &mut dyn ReadPages,
                &call.request,
                query,
                Default::default(),
                0,
                false,
            )?,
            Operation::Change(change) => {
                request::change(meter, &call, change, now, Stride::USUAL, false)?.unwrap()
            }
        };
        Ok(meter.touched_and_written())
    });
    let (touched, written) = counts.unwrap();
    Cost {
        touched,
        written,
        log_bytes: lone.store.end().position - start,
        attempts,
    }
}

fn mail(bytes: usize) -> Change {
    append(NewMessage {
        prefix: text(1, 150),
        structure: text(2, 300),
        ..message(bytes)
    })
}

/// The medians of 21 rounds, in a folder where one message in ten is gone and one in five unseen.
fn costs(count: u32) -> Vec<(&'static str, Cost)> {
    let (mut lone, folder) = Lone::with_accounts(CACHE_BYTES);
    let mut last = count / 9 * 10 + 1;
    (0..last).for_each(|_| _ = lone.must(ANN, mail(20)));
    lone.expunge(ANN, folder, (1..=last).step_by(10).collect());
    let seen = (1..=last).filter(|uid| uid % 5 != 4).collect();
    lone.must(ANN, add(folder, seen, Flags::SEEN));

    let mut rounds = Vec::new();
    for round in 0..21 {
        let watch = lone.open(ANN, INBOX).watch;
        let old = last / 400 * 10 * round + 2 + round % 8 + round / 8 * 10;
        let old = set(old..=old);
        last += 1;
        let (name, uids) = (|| INBOX.to_owned(), Some(old.clone()));
        let (ask, change) = (Operation::Query, Operation::Change);
        let operations = [
            ("poll, no news", ask(Query::Nothing), Some(watch)),
            ("deliver 13 KB", change(mail(13_000)), None),
            ("flag one", change(add(folder, old, Flags::DELETED)), None),
            ("poll, two changes", ask(Query::Nothing), Some(watch)),
            (
                "changed since",
                ask(list(folder, set(EVERY), watch.known.0, 0)),
                None,
            ),
            (
                "expunge one",
                change(Change::Expunge { folder, uids }),
                None,
            ),
            ("open", ask(Query::Open { name: name() }), None),
            ("status", ask(Query::Folder { name: name() }), None),
            ("marked", ask(Query::Marked { folder }), None),
            (
                "list newest 50",
                ask(list(folder, set(last - 52..=last), ModSeq(0), 0)),
                None,
            ),
            (
                "fetch 13 KB",
                ask(list(folder, set(last..=last), ModSeq(0), 1 << 20)),
                None,
            ),
        ];
        rounds.push(operations.map(|(name, it, watch)| (name, cost(&mut lone, it, watch))));
    }
    let median = |row: usize| {
        rounds.sort_by_key(|round| round[row].1.log_bytes);
        let log_bytes = rounds[10][row].1.log_bytes;
        rounds.sort_by_key(|round| round[row].1.touched);
        let (name, cost) = rounds[10][row];
        (name, Cost { log_bytes, ..cost })
    };
    (0..11).map(median).collect()
}

#[test]
fn a_folder_of_a_hundred_thousand_costs_little_more_than_one_of_a_hundred() {
    for ((name, small), (_, large)) in costs(100).into_iter().zip(costs(100_000)) {
        let [left, right] = [small, large].map(|it| (it.touched, it.written, it.log_bytes));
        println!("{name:18} (touched, written, log bytes) {left:?} -> {right:?}");
        assert!(large.touched <= 3 * small.touched, "{name}");
        assert!(large.log_bytes <= small.log_bytes + 8192, "{name}");
    }
}

#[test]
fn a_listing_reads_no_bodies_and_a_fetch_loads_them_all_at_once() {
    let (mut lone, folder) = Lone::with_accounts(CACHE_BYTES);
    (0..20).for_each(|_| _ = lone.must(ANN, mail(40_000)));
    lone.restart(CACHE_BYTES);
    let query = |bytes| Operation::Query(list(folder, set(EVERY), ModSeq(0), bytes));
    // The directory, and the mailbox's one leaf.
    assert_eq!(cost(&mut lone, query(0), None).touched, 2);
    let fetch = cost(&mut lone, query(u64::MAX), None);
    assert_eq!((fetch.touched, fetch.attempts), (2 + 20 * 3, 2));
}

#[test]
fn opening_a_fragmented_folder_loads_all_its_uids_at_once() {
    let (mut lone, folder) = Lone::with_accounts(CACHE_BYTES);
    lone.fill(folder, 400_000);
    lone.expunge(ANN, folder, (1..=400_000).step_by(15).collect());
    lone.restart(CACHE_BYTES);
    let name = INBOX.to_owned();
    // This loads the head, and the branches above the first leaf.
    lone.names(ANN);
    let open = cost(&mut lone, Operation::Query(Query::Open { name }), None);
    assert!(open.touched > 8 && open.attempts == 2, "{open:?}");
}

#[test]
fn only_the_first_delivery_writes_the_directory() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    let mut written = || cost(&mut lone, Operation::Change(mail(100)), None).written;
    // The receipt and the mailbox's leaf, and at first the directory and the free space.
    assert_eq!([written(), written()], [4, 2]);
}
