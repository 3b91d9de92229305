//! What a busy account can't do to its operator and its neighbours.

use std::time::Duration;

use candor_replica::{NodeId, TICK};

use crate::testing::trio::Trio;
use crate::tests::support::*;
use crate::*;

/// Ann is in the middle of a long change, and waits for her share, since Bob has just asked too.
fn with_a_long_change() -> (Trio, Call) {
    with_a_long_copy(10, None)
}

/// Only the long change's end can tell that a delivery fits, so a delivery waits for it.
fn with_a_long_change_near_the_quota() -> (Trio, Call) {
    with_a_long_copy(100, Some(3_276_810))
}

fn assert_only_the_long_change_is_made(trio: &mut Trio) {
    let (messages, bytes) = (32_768, 3_276_800);
    assert_eq!(
        trio.ask(ANN, Query::Usage),
        Ok(Answer::Usage { messages, bytes })
    );
    let name = "Work".into();
    assert_eq!(
        trio.ask(ANN, Query::Folder { name }),
        Err(Refusal::NoSuchFolder)
    );
}

fn with_a_long_copy(message_bytes: usize, quota_bytes: Option<u64>) -> (Trio, Call) {
    let mut trio = Trio::new();
    trio.change(ANN, create_accounts([ANN, BOB])).unwrap();
    if quota_bytes.is_some() {
        trio.change(ANN, Change::SetQuota { bytes: quota_bytes })
            .unwrap();
    }
    trio.change(ANN, append(message(message_bytes))).unwrap();
    let Ok(Answer::Folder(inbox)) = trio.ask(ANN, Query::Folder { name: INBOX.into() }) else {
        panic!("no INBOX");
    };
    let double = copy(inbox.id, set(EVERY), INBOX, false);
    for _ in 0..14 {
        trio.change(ANN, double.clone()).unwrap();
    }
    trio.ask(BOB, Query::Account).unwrap();
    let long = trio.new_call(ANN, Operation::Change(double));
    trio.submit_together(&[&long]);
    trio.run_for(2 * TICK);
    assert_eq!(trio.take_answer(&long), None);
    (trio, long)
}

#[test]
fn a_change_of_access_waits_for_no_share_and_no_long_change() {
    let (mut trio, long) = with_a_long_change();
    let crowd = [(); 40].map(|()| trio.new_call(ANN, Operation::Query(Query::Usage)));
    trio.submit_together(&crowd.each_ref());
    let asked = trio.now;
    trio.change(ANN, Change::EditAccess(AccessEdit::Suspend))
        .unwrap();
    trio.change(ANN, Change::SetPassword { hash: "new".into() })
        .unwrap();
    assert_eq!((trio.now, trio.take_answer(&long)), (asked, None));
}

#[test]
fn a_long_change_stops_while_a_deletion_is_confirmed_and_goes_with_its_account() {
    let (mut trio, long) = with_a_long_change();
    let mut delete = trio.new_call(ANN, Operation::Change(Change::DeleteAccount));
    delete.id.seen = CommitPoint::default();
    let Err(Refusal::Overtaken(seen, hold)) = trio.send(delete.clone()) else {
        panic!("it was not sent back");
    };
    trio.run_for(5 * TICK);
    (delete.id.seen, delete.id.hold) = (seen, Some(hold));
    assert_eq!(trio.send(delete), Ok(Answer::Done));
    trio.run_for(20 * TICK);
    assert_eq!(trio.take_answer(&long), Some(Err(Refusal::NoSuchAccount)));
}

#[test]
fn a_deletion_displaces_the_hold_of_another_change() {
    let mut trio = Trio::new();
    trio.change(ANN, create_accounts([ANN])).unwrap();
    let late = trio.new_call(ANN, Operation::Change(delete_folder("Work")));
    trio.change(ANN, create_folder("Work")).unwrap();
    assert!(matches!(trio.send(late), Err(Refusal::Overtaken(..))));
    let asked = trio.now;
    trio.change(ANN, Change::DeleteAccount).unwrap();
    assert_eq!(trio.now, asked);
}

#[test]
fn a_flood_for_one_account_leaves_room_for_its_neighbour_and_its_operator() {
    for (count, bytes) in [(9000, 10), (300, PIECE_BYTES)] {
        let mut trio = Trio::new();
        trio.change(ANN, create_accounts([ANN, BOB])).unwrap();
        let flood = Operation::Change(append(message(bytes)));
        let mut calls = Vec::from_iter((0..count).map(|_| trio.new_call(ANN, flood.clone())));
        let neighbour = trio.new_call(BOB, Operation::Query(Query::Usage));
        let suspension = Operation::Change(Change::EditAccess(AccessEdit::Suspend));
        calls.extend([neighbour, trio.new_call(ANN, suspension)]);
        trio.submit_together(&Vec::from_iter(&calls));
        for call in &calls[count..] {
            assert!(matches!(trio.take_answer(call), Some(Ok(_))));
        }
    }
}

#[test]
fn a_change_behind_a_long_one_outlasts_its_senders_link() {
    let (mut trio, _) = with_a_long_change();
    let mut behind = trio.new_call(ANN, Operation::Change(delete_folder("Work")));
    behind.id.origin = NodeId(7);
    trio.submit_together(&[&behind]);
    trio.kill(behind.id.origin);
    trio.run_for(TICK);
    assert_eq!(trio.take_answer(&behind), None);
}

#[test]
fn a_dead_senders_change_starts_no_hold_when_the_long_one_before_it_ends() {
    let (mut trio, _) = with_a_long_change();
    let mut behind = trio.new_call(ANN, Operation::Change(delete_folder("Work")));
    behind.id.origin = NodeId(7);
    trio.submit_together(&[&behind]);
    trio.kill(behind.id.origin);
    trio.run_for(Duration::from_secs(5));
    assert_eq!(trio.take_answer(&behind), Some(Err(Refusal::NotBegun)));
}

#[test]
fn a_change_that_waits_too_long_behind_another_is_given_up_for_good() {
    for change in [append(message(10)), create_folder("Work")] {
        let (mut trio, long) = with_a_long_change_near_the_quota();
        let waiter = trio.new_call(ANN, Operation::Change(change));
        let answer = trio.call_and_freeze(waiter, Duration::from_millis(9500));
        assert_eq!(answer, Err(Refusal::NotBegun));
        assert_eq!(trio.take_answer(&long), Some(Err(Refusal::Advancing)));
        assert_only_the_long_change_is_made(&mut trio);
    }
}

#[test]
fn large_reads_of_one_account_leave_room_for_its_neighbours_reply() {
    let mut trio = Trio::new();
    trio.change(ANN, create_accounts([ANN, BOB])).unwrap();
    trio.change(ANN, append(message(PIECE_BYTES))).unwrap();
    let Ok(Answer::Folder(inbox)) = trio.ask(ANN, Query::Folder { name: INBOX.into() }) else {
        panic!("no INBOX");
    };
    let read = Operation::Query(Query::Content {
        folder: inbox.id,
        uid: Uid(1),
        offset: 0,
        length: PIECE_BYTES as u64,
    });
    // With no modest account about, no share holds the reads back.
    trio.run_for(Duration::from_secs(20));
    let mut calls = Vec::from_iter((0..40).map(|_| trio.new_call(ANN, read.clone())));
    calls.push(trio.new_call(BOB, Operation::Query(Query::Usage)));
    trio.submit_and_run(&Vec::from_iter(&calls));
    let active = trio.active();
    assert!(!active.awaiting_memory.is_empty());
    assert!(active.jobs.values().last().unwrap().answer().is_some());
    trio.run_for(Duration::from_secs(5));
    assert!(
        calls
            .iter()
            .all(|it| matches!(trio.take_answer(it), Some(Ok(_))))
    );
}

#[test]
fn calls_behind_a_long_change_hear_that_it_advances_and_leave_nothing() {
    for operation in [
        Operation::Change(append(message(10))),
        Operation::Change(create_folder("Work")),
        Operation::Query(Query::Usage),
    ] {
        let (mut trio, _) = with_a_long_change_near_the_quota();
        let waiter = trio.new_call(ANN, operation);
        trio.submit_together(&[&waiter]);
        trio.run_for(2 * TICK);
        trio.now += Duration::from_secs(2);
        trio.tick_active();
        assert_eq!(trio.take_answer(&waiter), Some(Err(Refusal::Behind)));
        assert_only_the_long_change_is_made(&mut trio);
    }
}

#[test]
fn only_a_few_deliveries_wait_for_one_mailbox() {
    let (mut trio, _) = with_a_long_change_near_the_quota();
    let delivery = Operation::Change(append(message(10)));
    let calls = [(); 20].map(|()| trio.new_call(ANN, delivery.clone()));
    trio.submit_together(&calls.each_ref());
    trio.run_for(2 * TICK);
    trio.now += Duration::from_secs(2);
    trio.tick_active();
    let answers = calls.map(|it| trio.take_answer(&it));
    let count = |refusal: Refusal| {
        answers
            .iter()
            .filter(|it| **it == Some(Err(refusal.clone())))
            .count()
    };
    assert_eq!([Refusal::Behind, Refusal::Unavailable].map(count), [8, 12]);
    assert_only_the_long_change_is_made(&mut trio);
}

#[test]
fn a_last_sending_behind_a_long_change_is_refused_with_every_other_sending() {
    let (mut trio, _) = with_a_long_change_near_the_quota();
    let first = trio.new_call(ANN, Operation::Change(create_folder("Work")));
    let mut last = first.clone();
    (last.id.is_retry, last.id.hold) = (true, Some(HoldId::LAST_SENDING));
    trio.submit_together(&[&last]);
    trio.run_for(2 * TICK);
    trio.now += Duration::from_secs(2);
    trio.tick_active();
    trio.run_for(Duration::from_secs(5));
    assert_eq!(trio.take_answer(&last), Some(Err(Refusal::FoundBusy)));
    assert_eq!(trio.send(first), Err(Refusal::FoundBusy));
    assert_only_the_long_change_is_made(&mut trio);
}

#[test]
fn a_last_sending_of_the_long_change_itself_is_not_refused() {
    let (mut trio, mut long) = with_a_long_change_near_the_quota();
    (long.id.is_retry, long.id.hold) = (true, Some(HoldId::LAST_SENDING));
    trio.submit_together(&[&long]);
    trio.now += Duration::from_secs(2);
    trio.tick_active();
    trio.run_for(Duration::from_secs(5));
    assert!(matches!(trio.send(long), Ok(Answer::Copied { .. })));
    assert_only_the_long_change_is_made(&mut trio);
}

#[test]
fn calls_that_have_left_from_behind_a_long_change_count_as_no_crowd() {
    let (mut trio, _) = with_a_long_change();
    let creation = Operation::Change(create_folder("Work"));
    let waiters = Vec::from_iter((0..9).map(|_| trio.new_call(ANN, creation.clone())));
    trio.submit_together(&Vec::from_iter(&waiters));
    trio.run_for(2 * TICK);
    // Bob keeps asking, so Ann keeps waiting.
    for _ in 0..2 {
        trio.now += Duration::from_secs(1);
        let modest = trio.new_call(BOB, Operation::Query(Query::Account));
        trio.submit_together(&[&modest]);
    }
    trio.tick_active();
    assert_eq!(trio.take_answer(&waiters[0]), Some(Err(Refusal::Behind)));
    let active = trio.active();
    assert!((active.shares.waiting()).all(|id| active.jobs.contains_key(&id)));
}

#[test]
fn a_delivery_and_a_flag_elsewhere_are_answered_before_a_long_change() {
    let (mut trio, long) = with_a_long_change();
    let mut pass = |operation| {
        let mut call = trio.new_call(ANN, operation);
        call.id.origin = NodeId(7);
        loop {
            trio.submit_together(&[&call]);

            // A confirmed change waits for its account's share.
            if call.id.hold.is_some() {
                trio.run_for(TICK);
            }
            match trio.take_answer(&call).expect("it has not waited") {
                Err(Refusal::Overtaken(seen, hold)) => {
                    (call.id.seen, call.id.hold) = (seen, Some(hold))
                }
                answer => return answer.unwrap(),
            }
        }
    };
    pass(Operation::Change(append(message(10))));
    let filing = Filing {
        folder: "Other".into(),
        flags: Flags::default(),
        creates: Some(Uses::NONE),
    };
    pass(Operation::Change(Change::File {
        filings: vec![filing],
        redirects: Vec::new(),
        message: message(10),
    }));
    let Answer::Folder(other) = pass(Operation::Query(Query::Folder {
        name: "Other".into(),
    })) else {
        panic!("no folder");
    };
    let flagged = pass(Operation::Change(add(other.id, set(EVERY), Flags::SEEN)));
    assert!(matches!(
        flagged,
        Answer::Stored {
            modseq: Some(_),
            ..
        }
    ));
    assert_eq!(trio.take_answer(&long), None);
}

#[test]
fn a_delivery_has_a_long_change_finished_that_has_lost_its_sender() {
    let (mut trio, _) = with_a_long_change();
    trio.kill(trio.active_node());
    trio.change(ANN, append(message(10))).unwrap();
    trio.run_for(Duration::from_secs(5));
    // So the query has no step left to take.
    let end = trio.active().log_end();
    let (messages, bytes) = (32_769, 327_690);
    assert_eq!(
        trio.ask(ANN, Query::Usage),
        Ok(Answer::Usage { messages, bytes })
    );
    assert_eq!(trio.active().log_end(), end);
}
