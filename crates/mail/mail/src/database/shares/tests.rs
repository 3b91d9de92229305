use std::time::Duration;

use crate::testing::trio::Trio;
use crate::tests::support::*;
use crate::{Call, Change, INBOX, Operation, PIECE_BYTES, Query, Refusal};

const FLOOD_MESSAGES: usize = 12;

/// Ann is sent more than her share at one moment, and then Bob a message.
fn flood(is_bob_around: bool) -> (Trio, Vec<Call>) {
    let mut trio = Trio::new();
    trio.change(ANN, create_accounts([ANN, BOB])).unwrap();
    if is_bob_around {
        trio.ask(BOB, Query::Account).unwrap();
    }
    let mut large = |_| trio.new_call(ANN, Operation::Change(append(message(PIECE_BYTES / 2))));
    let calls = Vec::from_iter((0..FLOOD_MESSAGES).map(&mut large));
    trio.submit_together(&Vec::from_iter(&calls));
    (trio, calls)
}

fn take_saved(trio: &mut Trio, calls: &[Call]) -> usize {
    let answers = calls.iter().filter_map(|call| trio.take_answer(call));
    answers.map(Result::unwrap).count()
}

#[test]
fn a_flood_waits_for_its_share_while_a_neighbour_is_served_at_once() {
    let (mut trio, calls) = flood(true);
    let at_once = take_saved(&mut trio, &calls);
    assert!((1..FLOOD_MESSAGES / 2).contains(&at_once), "{at_once}");
    let small = trio.new_call(BOB, Operation::Change(append(message(10))));
    trio.submit_together(&[&small]);
    assert!(matches!(trio.take_answer(&small), Some(Ok(_))));
    trio.active().check_invariants();
    trio.run_for(Duration::from_secs(1));
    assert_eq!(at_once + take_saved(&mut trio, &calls), FLOOD_MESSAGES);
}

#[test]
fn an_account_that_is_alone_waits_for_nothing() {
    let (mut trio, calls) = flood(false);
    assert_eq!(take_saved(&mut trio, &calls), FLOOD_MESSAGES);
}

#[test]
fn a_destructive_change_far_back_in_its_accounts_queue_is_refused_early_and_mail_is_not() {
    let (mut trio, _) = flood(true);
    let name = INBOX.into();
    let large = || append(message(PIECE_BYTES / 2));
    let changes = (0..100)
        .map(|_| large())
        .chain([Change::Subscribe { name }]);
    let calls = Vec::from_iter(changes.map(|it| trio.new_call(ANN, Operation::Change(it))));
    trio.submit_together(&Vec::from_iter(&calls));
    for _ in 0..3 {
        trio.ask(BOB, Query::Account).unwrap();
        trio.run_for(Duration::from_secs(1));
    }
    let (late, mail) = calls.split_last().unwrap();
    assert_eq!(trio.take_answer(late), Some(Err(Refusal::Unavailable)));
    trio.run_for(Duration::from_secs(5));
    assert_eq!(take_saved(&mut trio, mail), mail.len());
    assert_eq!(trio.take_answer(late), None);
}
