mod busy;
mod converting;
mod crowds;
mod erasing;
mod orphans;
mod reserving;
mod tidying;
mod uid_ranges;

use std::time::Duration;

use super::STALLED_CALL_TIMEOUT;
use super::sizes::{change_bytes, reply_bytes};
use crate::testing::lone::Lone;
use crate::testing::trio::Trio;
use crate::tests::support::*;
use crate::{Answer, INBOX, Operation, Query, Refusal, Watch};

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn a_call_that_outlasts_a_freeze_is_sent_back_not_failed() {
    let mut trio = Trio::new();
    let call = trio.new_call("ann@example.test", Operation::Query(Query::Account));
    let try_instead = Some(trio.active_node());
    let answer = trio.call_and_freeze(call, 2 * STALLED_CALL_TIMEOUT);
    let has_run = false;
    assert_eq!(
        answer,
        Err(Refusal::NotActive {
            try_instead,
            has_run
        })
    );
}

#[test]
fn a_change_that_is_sent_back_says_whether_it_has_run() {
    let mut trio = with_two_new_messages();
    let call = trio.new_call(ANN, Operation::Change(append(message(10))));
    let answer = trio.call_and_freeze(call, 2 * STALLED_CALL_TIMEOUT);
    assert!(matches!(
        answer,
        Err(Refusal::NotActive { has_run: true, .. })
    ));
}

#[test]
fn time_served_ages_an_upload_but_a_jump_of_the_monotonic_clock_does_not() {
    let append_after_two_hours = |step: Duration| {
        let mut trio = Trio::new();
        trio.change(ANN, create_accounts([ANN, BOB])).unwrap();
        trio.change(ANN, upload(0)).unwrap();
        let end = trio.now + 2 * 3600 * SECOND;
        while trio.now < end {
            trio.now += step;
            trio.ask(BOB, Query::Account).unwrap();
        }
        // Any change is followed by tidying.
        trio.change(BOB, append(message(10))).unwrap();
        trio.run_for(2 * SECOND);
        trio.change(ANN, append_uploaded(1)).map(drop)
    };
    assert_eq!(append_after_two_hours(SECOND), Err(Refusal::Unavailable));
    assert_eq!(append_after_two_hours(2 * 3600 * SECOND), Ok(()));
}

#[test]
fn a_change_is_told_of_but_not_a_read_a_refusal_or_a_piece_of_an_upload() {
    let mut trio = Trio::new();
    trio.change(ANN, create_accounts([ANN, BOB])).unwrap();
    trio.changed.clear();
    trio.ask(ANN, Query::Nothing).unwrap();
    trio.change(ANN, upload(0)).unwrap();
    trio.change("nobody@example.test", append(message(10)))
        .unwrap_err();
    trio.change(BOB, append(message(10))).unwrap();
    trio.run_for(2 * SECOND);
    assert_eq!(trio.changed, [address(BOB).key()]);
}

#[test]
fn a_change_is_told_of_once_it_commits_even_if_its_call_was_given_up() {
    let mut trio = Trio::new();
    trio.change(ANN, create_accounts([ANN])).unwrap();
    trio.changed.clear();
    let call = trio.new_call(ANN, Operation::Change(append(message(10))));
    trio.call_and_freeze(call, 2 * STALLED_CALL_TIMEOUT)
        .unwrap_err();
    assert_eq!(trio.changed, [address(ANN).key()]);
}

#[test]
fn the_keywords_of_a_batch_and_the_names_of_folders_count_against_memory() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    let name = "n".repeat(1000);
    let mut marked = message(1);
    marked.flags = flags(0, &[&name]);
    assert!(change_bytes(&lone.spool(ANN, INBOX, &[marked])) > name.len());

    lone.must(ANN, create_folder(&name));
    let names = vec![name.clone()];
    let call = lone.new_call(ANN, Operation::Query(Query::Folders { names }));
    assert!(reply_bytes(&lone.call(&call).unwrap()) > name.len());
}

/// How many messages are recent for the caller.
fn recent(trio: &mut Trio, query: fn(String) -> Query) -> u32 {
    match trio.ask(ANN, query(INBOX.into())).unwrap() {
        Answer::Opened(opened) => opened.uids.range_cardinality(opened.first_recent.0..) as u32,
        Answer::Folder(folder) => folder.recent,
        other => panic!("{other:?}"),
    }
}

fn with_two_new_messages() -> Trio {
    let mut trio = Trio::new();
    trio.change(ANN, create_accounts([ANN, BOB])).unwrap();
    for _ in 0..2 {
        trio.change(ANN, append(message(10))).unwrap();
    }
    trio
}

#[test]
fn a_claim_of_recent_holds_for_every_reader_before_it_is_written() {
    let mut trio = with_two_new_messages();
    let end = trio.active().log_end();
    assert_eq!(recent(&mut trio, |name| Query::Open { name }), 2);
    assert_eq!(recent(&mut trio, |name| Query::Select { name }), 2);
    assert_eq!(recent(&mut trio, |name| Query::Select { name }), 0);
    assert_eq!(recent(&mut trio, |name| Query::Open { name }), 0);
    assert_eq!(recent(&mut trio, |name| Query::Folder { name }), 0);
    assert_eq!(trio.active().log_end(), end);
}

#[test]
fn a_claim_of_recent_outlasts_a_failover_after_any_change_or_a_tick() {
    let recent_after = |meanwhile: fn(&mut Trio)| {
        let mut trio = with_two_new_messages();
        assert_eq!(recent(&mut trio, |name| Query::Select { name }), 2);
        meanwhile(&mut trio);
        trio.kill(trio.active_node());
        recent(&mut trio, |name| Query::Select { name })
    };
    assert_eq!(recent_after(|_| {}), 2);
    assert_eq!(recent_after(|trio| trio.run_for(candor_replica::TICK)), 0);
    let change = |trio: &mut Trio| _ = trio.change(BOB, append(message(10)));
    assert_eq!(recent_after(change), 0);
}

#[test]
fn a_claim_of_recent_whose_reply_is_never_given_leaves_the_flag() {
    let mut trio = with_two_new_messages();
    let Ok(Answer::Opened(opened)) = trio.ask(ANN, Query::Open { name: INBOX.into() }) else {
        panic!("no inbox");
    };
    let mut call = trio.new_call(ANN, Operation::Change(append(message(10))));
    call.request.watch = Some(Watch {
        claims_recent: true,
        ..opened.watch
    });
    trio.call_and_freeze(call, 2 * STALLED_CALL_TIMEOUT)
        .unwrap_err();
    trio.run_for(2 * SECOND);
    assert_eq!(recent(&mut trio, |name| Query::Select { name }), 3);
}

#[test]
fn a_change_that_ran_late_gets_its_sender_new_time_for_the_commit_and_is_made_once() {
    for (wait_to_run, wait_to_commit) in [(5, 2), (0, 7)] {
        let mut trio = with_two_new_messages();
        trio.restart();
        let call = trio.new_call(ANN, Operation::Change(append(message(10))));
        trio.submit_and_run(&[&call]);
        trio.now += wait_to_run * SECOND;
        trio.settle_until(|trio| trio.active().jobs.values().any(|job| job.has_run));
        trio.now += wait_to_commit * SECOND;
        trio.tick_active();
        let answer = trio.take_answer(&call).unwrap();
        assert_eq!(
            answer.err(),
            (wait_to_run > 0).then_some(Refusal::Advancing)
        );
        trio.call(call).unwrap();
        let usage = trio.ask(ANN, Query::Usage);
        assert!(matches!(usage, Ok(Answer::Usage { messages: 3, .. })));
    }
}
