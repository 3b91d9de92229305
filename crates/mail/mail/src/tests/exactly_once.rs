use candor_tree::{KeyRange, Tree};

use super::support::*;
use crate::message::uploads::KEPT_SECONDS;
use crate::request;
use crate::request::receipts::KEPT_RUNS;
use crate::schema::records;
use crate::*;

fn call(lone: &mut Lone, change: Change, run: u64, number: u64, settled_below: u64) -> Call {
    let mut call = lone.new_call(ANN, Operation::Change(change));
    (call.id.run, call.id.number, call.id.settled_below) = (run, number, settled_below);
    call
}

fn deliver(lone: &mut Lone, run: u64, number: u64, settled_below: u64) -> Result<u32, Refusal> {
    let call = call(lone, append(message(1)), run, number, settled_below);
    match lone.call(&call)?.answer {
        Answer::Appended { uid, .. } => Ok(uid.0),
        other => panic!("{other:?}"),
    }
}

fn refuse(lone: &mut Lone, call: &Call) {
    let result = lone.write(|pages| request::refuse(pages, call, &Refusal::OverQuota));
    result.unwrap();
}

fn receipt_records(lone: &mut Lone) -> usize {
    let keys = lone.read(|pages| records::keys(pages, Tree::fixed(1), KeyRange::all(), usize::MAX));
    keys.unwrap().len()
}

#[test]
fn a_repeated_change_gets_its_first_answer_and_fresh_news() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    let mut first = call(&mut lone, append(message(1)), 1, 1, 0);
    first.request.watch = Some(lone.open(ANN, INBOX).watch);
    let answer = lone.call(&first).unwrap().answer;
    assert_eq!(deliver(&mut lone, 1, 2, 0), Ok(2));
    lone.restart(CACHE_BYTES);
    let end = lone.store.end();
    let again = lone.call(&first).unwrap();
    assert_eq!((again.answer, lone.store.end()), (answer, end));
    assert!(matches!(again.news, Some(News::Changes(it)) if it.added == set(1..=2)));
}

#[test]
fn a_call_that_was_given_up_has_no_effect() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    assert_eq!(deliver(&mut lone, 1, 1, 0), Ok(1));
    assert_eq!(deliver(&mut lone, 1, 4, 3), Ok(2));
    // It was sent earlier, and must not lower the floor.
    assert_eq!(deliver(&mut lone, 1, 3, 0), Ok(3));
    for number in [1, 2] {
        assert_eq!(deliver(&mut lone, 1, number, 0), Err(Refusal::Unavailable));
    }
    assert_eq!(lone.open(ANN, INBOX).folder.messages, 3);
}

#[test]
fn whichever_copy_of_a_call_comes_first_decides_it() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    lone.fill(inbox, 2000);
    let refused = call(&mut lone, append(message(1)), 1, 1, 0);
    refuse(&mut lone, &refused);
    assert_eq!(lone.call(&refused), Err(Refusal::OverQuota));

    let long = call(&mut lone, copy(inbox, set(EVERY), INBOX, false), 1, 2, 0);
    assert_eq!(lone.attempt(&long).unwrap(), None);
    refuse(&mut lone, &long);
    let reply = lone.call(&long).unwrap();
    refuse(&mut lone, &long);
    assert_eq!(lone.call(&long), Ok(reply));
    assert_eq!(lone.open(ANN, INBOX).folder.messages, 4000);
}

#[test]
fn receipts_of_settled_calls_and_of_old_runs_go() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    for run in [1, 2] {
        (1..=500).for_each(|number| _ = deliver(&mut lone, run, number, 0).unwrap());
    }
    let live = deliver(&mut lone, 2, 501, 501);
    for run in 3..60 {
        deliver(&mut lone, run, 1, 0).unwrap();
        deliver(&mut lone, 2, 500 + run, 501).unwrap();
    }
    assert_eq!(deliver(&mut lone, 2, 501, 501), live);
    (600..610).for_each(|number| _ = deliver(&mut lone, 2, number, number).unwrap());
    // Each of the 60 runs, with the one that made the accounts, leaves one record: a receipt, or else a floor.
    // The other three are the list of runs, the graveyard's highest id, and the level.
    assert_eq!(receipt_records(&mut lone), 3 + 60);
    for (tag, count) in [(1, KEPT_RUNS), (3, 60 - KEPT_RUNS)] {
        let range = KeyRange::prefix(&[tag]);
        let keys = lone.read(|pages| records::keys(pages, Tree::fixed(1), range.clone(), 100));
        assert_eq!(keys.unwrap().len(), count);
    }
}

#[test]
fn a_call_that_outlives_many_restarts_of_its_sender_is_not_applied_twice() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    deliver(&mut lone, 1, 7, 0).unwrap();
    for run in 2..3 * KEPT_RUNS as u64 {
        deliver(&mut lone, run, 1, 0).unwrap();
    }
    assert_eq!(deliver(&mut lone, 1, 7, 0), Err(Refusal::Unavailable));
    // It may be the live run after all, pushed out by late calls of dead ones.
    deliver(&mut lone, 1, 8, 0).unwrap();
    assert_eq!(deliver(&mut lone, 1, 7, 0), Err(Refusal::Unavailable));
}

#[test]
fn late_uploads_and_abandonments_do_a_delivered_message_no_harm() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    for index in [0, 0, 1, 0] {
        lone.must(ANN, upload(index));
    }
    lone.restart(CACHE_BYTES);
    lone.must(ANN, append_uploaded(2));
    let whole = lone.content(ANN, inbox, 1, 0);
    assert_eq!(whole.len(), 2 * PIECE_BYTES + 10);
    lone.must(ANN, upload(1));
    assert!(lone.change(ANN, upload(2)).is_err());
    lone.must(ANN, Change::AbandonUpload { upload: UPLOAD });
    // The account was a recipient twice.
    lone.must(ANN, append_uploaded(2));
    lone.expunge(ANN, inbox, set(1..=1));
    lone.served_seconds += 2 * KEPT_SECONDS;
    lone.tidy();
    assert!(lone.content(ANN, inbox, 2, 0) == whole);
}

#[test]
fn an_upload_is_kept_for_its_lease_and_then_its_sender_must_try_again() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    lone.must(ANN, upload(0));
    lone.served_seconds += KEPT_SECONDS;
    lone.tidy();
    lone.must(ANN, upload(1));
    lone.served_seconds += KEPT_SECONDS + 1;
    lone.tidy();
    assert_eq!(lone.allocated(), 1);
    for _ in 0..2 {
        assert_eq!(lone.change(ANN, upload(2)), Err(Refusal::Unavailable));
        assert_eq!(
            lone.change(ANN, append_uploaded(2)),
            Err(Refusal::Unavailable)
        );
        // A late copy of the first piece.
        lone.must(ANN, upload(0));
    }
}

#[test]
fn no_wall_clock_ages_an_upload() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    for (index, clock) in [(0, u64::MAX), (1, 0)] {
        lone.must(ANN, upload(index));
        lone.unix_seconds = clock;
        lone.tidy();
    }
    lone.must(ANN, append_uploaded(2));
}

#[test]
fn a_new_active_keeps_an_earlier_upload_for_one_lease() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    lone.served_seconds = 100 * KEPT_SECONDS;
    lone.must(ANN, upload(0));
    let with_upload = lone.allocated();
    lone.restart(CACHE_BYTES);
    lone.served_seconds = KEPT_SECONDS - 1;
    lone.tidy();
    assert_eq!(lone.allocated(), with_upload);
    lone.served_seconds += 1;
    lone.tidy();
    assert_eq!(lone.allocated(), 1);
}

#[test]
fn a_database_that_no_longer_has_the_account_tells_its_sessions_no_uid_validity() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    let Ok(Answer::Account(_, incarnation)) = lone.ask(ANN, Query::Account) else {
        panic!("no account");
    };
    let mut call = lone.new_call(ANN, Operation::Change(append(message(10))));
    let answer = lone.call(&call).unwrap().answer;
    lone.must(ANN, Change::DeleteAccount);
    let mut repeat = |incarnation| {
        call.request.incarnation = incarnation;
        let (request, timeline) = (&call.request, Default::default());
        lone.read(|pages| {
            crate::request::replies::without_news(pages, request, timeline, answer.clone())
        })
    };
    assert!(repeat(None).is_ok(), "a delivery needs none");
    assert!(matches!(
        repeat(Some(incarnation)),
        Err(crate::job::Stop::Refused(Refusal::InDoubt))
    ));
}
