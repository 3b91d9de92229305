//! Many calls of one account, all behind its long change.

use std::time::Duration;

use candor_replica::TICK;

use crate::testing::trio::Trio;
use crate::tests::support::*;
use crate::*;

fn with_512_messages() -> (Trio, FolderId) {
    let mut trio = Trio::new();
    trio.change(ANN, create_accounts([ANN, BOB])).unwrap();
    trio.change(ANN, append(message(10))).unwrap();
    let Ok(Answer::Folder(inbox)) = trio.ask(ANN, Query::Folder { name: INBOX.into() }) else {
        panic!("no INBOX");
    };
    for _ in 0..9 {
        let double = copy(inbox.id, set(EVERY), INBOX, false);
        trio.change(ANN, double).unwrap();
    }
    (trio, inbox.id)
}

fn store_long_keywords(trio: &mut Trio, inbox: FolderId, session: usize) -> Call {
    let keywords = (0..256).map(|it| format!("{session}-{it:x<110}")).collect();
    let flags = Flags {
        system: 0,
        keywords,
    };
    let change = store(inbox, set(EVERY), FlagEdit::Replace, flags);
    trio.new_call(ANN, Operation::Change(change))
}

#[test]
fn calls_that_wait_for_a_long_change_add_no_steps_to_a_turn() {
    let most_uncommitted_bytes = |waiters: usize| {
        let (mut trio, inbox) = with_512_messages();
        // With no modest account about, no share holds them back.
        trio.run_for(Duration::from_secs(20));
        let mut calls = vec![store_long_keywords(&mut trio, inbox, 0)];
        trio.submit_and_run(&[&calls[0]]);
        let begun = trio.active().log_end();
        trio.settle_until(|trio| trio.active().commit_point().position >= begun);
        calls.extend((0..waiters).map(|_| trio.new_call(ANN, Operation::Query(Query::Usage))));
        trio.submit_and_run(&Vec::from_iter(&calls[1..]));
        let most = std::cell::Cell::new(0);
        trio.settle_until(|trio| {
            let active = trio.active();
            most.set((active.log_end() - active.commit_point().position).max(most.get()));
            false
        });
        trio.run_until(|trio| trio.active().jobs.is_empty());
        trio.active().check_invariants();
        for call in &calls {
            assert!(matches!(trio.take_answer(call), Some(Ok(_))));
        }
        most.get()
    };
    let (alone, crowded) = (most_uncommitted_bytes(0), most_uncommitted_bytes(90));
    assert!(crowded < 2 * alone, "{crowded} against {alone}");
}

/// Sixty changes come as retries, as after a failover. The first begins. Returns the others.
fn crowd_of_retries(trio: &mut Trio, inbox: FolderId) -> Vec<Call> {
    let mut calls = Vec::from_iter((0..60).map(|it| store_long_keywords(trio, inbox, it)));
    calls.iter_mut().for_each(|it| it.id.is_retry = true);
    trio.ask(BOB, Query::Account).unwrap();
    trio.submit_together(&Vec::from_iter(&calls));
    for _ in 0..3 {
        trio.now += Duration::from_millis(700);
        trio.ask(BOB, Query::Account).unwrap();
        trio.run_for(TICK);
        trio.active().check_invariants();
    }
    trio.run_until(|trio| trio.active().jobs.is_empty());
    calls.split_off(1)
}

#[test]
fn retries_in_a_long_queue_are_refused_for_every_sending() {
    let (mut trio, inbox) = with_512_messages();
    let refused = crowd_of_retries(&mut trio, inbox);
    for call in &refused {
        assert_eq!(trio.take_answer(call), Some(Err(Refusal::FoundBusy)));
    }
    trio.kill(trio.active_node());
    let mut first_sending = refused[0].clone();
    first_sending.id.is_retry = false;
    assert_eq!(trio.call(first_sending), Err(Refusal::FoundBusy));
}

#[test]
fn a_retry_in_a_long_queue_gets_the_answer_of_a_sending_that_ran() {
    let (mut trio, inbox) = with_512_messages();
    let mut made = store_long_keywords(&mut trio, inbox, 0);
    let answer = trio.call(made.clone()).unwrap();
    made.id.is_retry = true;
    let large = Operation::Change(append(message(PIECE_BYTES / 2)));
    let flood = Vec::from_iter((0..100).map(|_| trio.new_call(ANN, large.clone())));
    trio.ask(BOB, Query::Account).unwrap();
    trio.submit_together(&Vec::from_iter(flood.iter().chain([&made])));
    for _ in 0..3 {
        trio.ask(BOB, Query::Account).unwrap();
        trio.run_for(Duration::from_secs(1));
    }
    assert_eq!(trio.take_answer(&made), Some(Ok(answer)));
}
