use std::time::Duration;

use candor_replica::{NodeId, TICK};

use super::HOLD_TIMEOUT;
use crate::testing::trio::Trio;
use crate::tests::support::*;
use crate::*;

const WORK: &str = "Work";

/// Ann has one message, in Work.
fn with_a_folder() -> (Trio, FolderId) {
    let mut trio = Trio::new();
    trio.change(ANN, create_accounts([ANN, BOB])).unwrap();
    trio.change(ANN, create_folder(WORK)).unwrap();
    trio.change(ANN, deliver()).unwrap();
    let id = work(&mut trio).id;
    (trio, id)
}

fn deliver() -> Change {
    let (folder, message) = (WORK.into(), message(10));
    Change::Append { folder, message }
}

fn work(trio: &mut Trio) -> Folder {
    match trio.ask(ANN, Query::Folder { name: WORK.into() }) {
        Ok(Answer::Folder(folder)) => folder,
        other => panic!("{other:?}"),
    }
}

fn prepare(trio: &mut Trio, change: Change) -> Call {
    trio.new_call(ANN, Operation::Change(change))
}

/// The sending that follows the call's answer, which must be `Overtaken`.
#[track_caller]
fn confirmed(trio: &mut Trio, call: &Call) -> Call {
    let Some(Err(Refusal::Overtaken(seen, hold))) = trio.take_answer(call) else {
        panic!("{call:?} was not sent back");
    };
    let mut call = call.clone();
    (call.id.seen, call.id.hold) = (seen, Some(hold));
    call
}

fn everything(trio: &mut Trio, folder: FolderId) -> Vec<Result<Answer, Refusal>> {
    let messages = list(folder, set(EVERY), ModSeq(0), 0);
    Vec::from([Query::Account, ALL_NAMES, messages].map(|query| trio.ask(ANN, query)))
}

#[test]
fn no_late_change_touches_what_was_saved_after_it_was_sent_even_on_the_next_active() {
    let (_, id) = with_a_folder();
    let password = |hash: &str| Change::SetPassword { hash: hash.into() };
    let quota = |bytes| Change::SetQuota { bytes };
    let expunge = Change::Expunge {
        folder: id,
        uids: None,
    };
    let subscribe = Change::Subscribe { name: WORK.into() };
    let unsubscribe = Change::Unsubscribe { name: WORK.into() };
    let (flagged, deleted) = (Flags::FLAGGED, Flags::DELETED);
    let clear = store(id, set(EVERY), FlagEdit::Replace, Flags::default());
    let late_and_later = [
        (delete_folder(WORK), deliver()),
        (rename(WORK, "Play"), deliver()),
        (copy(id, set(EVERY), INBOX, true), deliver()),
        (Change::DeleteAccount, deliver()),
        (expunge, add(id, set(EVERY), deleted)),
        (clear.clone(), add(id, set(EVERY), flagged)),
        // The later one changes nothing, and yet its client relies on it.
        (add(id, set(EVERY), deleted), clear),
        (subscribe.clone(), unsubscribe.clone()),
        (unsubscribe, subscribe),
        (password("old"), password("new")),
        (Change::DeleteAccount, password("new")),
        (quota(Some(1)), quota(None)),
    ];
    for (late, later) in late_and_later {
        for fails_over in [false, true] {
            let (mut trio, _) = with_a_folder();
            let late = prepare(&mut trio, late.clone());
            trio.change(ANN, later.clone()).unwrap();
            let saved = everything(&mut trio, id);
            if fails_over {
                trio.kill(trio.active_node());
            }
            let answer = trio.send(late.clone());
            assert!(matches!(answer, Err(Refusal::Overtaken(..))), "{late:?}");
            assert_eq!(everything(&mut trio, id), saved, "{late:?}");
        }
    }
}

#[test]
fn a_late_deletion_spares_an_account_that_was_created_through_another_address() {
    let (mut trio, _) = with_a_folder();
    trio.change(ANN, Change::DeleteAccount).unwrap();
    let late = prepare(&mut trio, Change::DeleteAccount);
    trio.change(BOB, create_accounts([ANN])).unwrap();
    trio.send(late).unwrap_err();
    trio.ask(ANN, Query::Account).unwrap();
}

#[test]
fn a_change_to_a_mailbox_that_nobody_else_has_changed_runs_at_once() {
    let (mut trio, _) = with_a_folder();
    let delete = prepare(&mut trio, delete_folder(WORK));
    trio.change(BOB, append(message(10))).unwrap();
    trio.send(delete).unwrap();
}

#[test]
fn a_folder_that_keeps_getting_mail_is_deleted_at_the_second_sending() {
    let (mut trio, id) = with_a_folder();
    let [before, delete, after] =
        [deliver(), delete_folder(WORK), deliver()].map(|it| prepare(&mut trio, it));
    trio.submit_together(&[&before, &delete, &after]);
    assert!(trio.take_answer(&before).unwrap().is_ok());
    assert_eq!(trio.take_answer(&after), None);
    assert_eq!(work(&mut trio).messages, 2);

    let delete = confirmed(&mut trio, &delete);
    assert_eq!(trio.send(delete), Ok(Answer::FolderDeleted(id)));
    assert_eq!(trio.take_answer(&after), Some(Err(Refusal::NoSuchFolder)));
}

#[test]
fn a_sender_that_never_confirms_delays_only_its_own_mailbox_and_not_for_long() {
    let (mut trio, _) = with_a_folder();
    let [before, delete, after] =
        [deliver(), delete_folder(WORK), deliver()].map(|it| prepare(&mut trio, it));
    let began = trio.now;
    trio.submit_together(&[&before, &delete, &after]);
    let delete = confirmed(&mut trio, &delete);
    trio.change(BOB, append(message(10))).unwrap();
    assert_eq!(trio.now - began, Duration::ZERO);

    trio.run_for(HOLD_TIMEOUT + 2 * TICK);
    assert!(trio.take_answer(&after).unwrap().is_ok());
    // The second sending was under way all this time.
    assert!(matches!(trio.send(delete), Err(Refusal::Overtaken(..))));
    assert_eq!(work(&mut trio).messages, 3);
}

#[test]
fn a_hold_ends_when_its_senders_link_goes_down() {
    let (mut trio, _) = with_a_folder();
    let [before, mut delete, after] =
        [deliver(), delete_folder(WORK), deliver()].map(|it| prepare(&mut trio, it));
    // It has no copy, so that commits go on as before.
    delete.id.origin = NodeId(7);
    trio.submit_together(&[&before, &delete, &after]);
    assert_eq!(trio.take_answer(&after), None);
    trio.kill(delete.id.origin);
    trio.run_for(TICK);
    assert!(trio.take_answer(&after).unwrap().is_ok());
}

#[test]
fn a_change_whose_senders_link_went_down_while_it_waited_starts_no_hold() {
    let (mut trio, _) = with_a_folder();
    let [before, mut first, mut second, after] = [
        deliver(),
        delete_folder(WORK),
        delete_folder(WORK),
        deliver(),
    ]
    .map(|it| prepare(&mut trio, it));
    (first.id.origin, second.id.origin) = (NodeId(7), NodeId(7));
    trio.submit_together(&[&before, &first, &second]);
    trio.kill(second.id.origin);
    trio.run_for(TICK);
    trio.submit_together(&[&after]);
    assert!(matches!(trio.take_answer(&after), Some(Ok(_))));
    assert_eq!(trio.take_answer(&second), Some(Err(Refusal::NotBegun)));
}

#[test]
fn racing_stores_need_one_more_round_trip_between_them_all() {
    let (mut trio, id) = with_a_folder();
    let stores = [Flags::SEEN, Flags::FLAGGED, Flags::DRAFT, Flags::ANSWERED];
    let [first, rest @ ..] = stores.map(|flag| prepare(&mut trio, add(id, set(EVERY), flag)));
    trio.submit_together(&[&first, &rest[0], &rest[1], &rest[2]]);
    assert!(trio.take_answer(&first).unwrap().is_ok());
    let began = trio.now;
    for call in rest.map(|call| confirmed(&mut trio, &call)) {
        trio.send(call).unwrap();
    }
    trio.change(ANN, deliver()).unwrap();
    assert_eq!(trio.now, began);
}

#[test]
fn a_store_that_begins_after_a_hold_was_answered_is_not_overwritten_by_a_member() {
    let (mut trio, id) = with_a_folder();
    let late = prepare(&mut trio, add(id, set(EVERY), Flags::DELETED));
    trio.change(ANN, deliver()).unwrap();
    trio.submit_together(&[&late]);
    let late = confirmed(&mut trio, &late);

    let clear = store(id, set(EVERY), FlagEdit::Replace, Flags::default());
    trio.change(ANN, clear).unwrap();
    trio.send(late).unwrap_err();
    assert_eq!(work(&mut trio).deleted, 0);
}

#[test]
fn a_retry_that_was_sent_before_a_hold_does_not_count_as_its_confirmation() {
    let (mut trio, id) = with_a_folder();
    let clear = store(id, set(EVERY), FlagEdit::Replace, Flags::default());
    let [late, later] =
        [add(id, set(EVERY), Flags::DELETED), clear].map(|it| prepare(&mut trio, it));
    trio.change(ANN, deliver()).unwrap();
    let mut retry = late.clone();
    retry.id.seen = trio.active().commit_point();

    trio.submit_together(&[&late, &later]);
    confirmed(&mut trio, &late);
    let later = confirmed(&mut trio, &later);
    trio.send(later).unwrap();
    trio.send(retry).unwrap_err();
    assert_eq!(work(&mut trio).deleted, 0);
}

#[test]
fn a_fence_overtakes_an_earlier_orders_withdrawal_even_if_that_was_confirmed() {
    use crate::tests::withdrawals::{change, key, letter};
    let fence = |trio: &mut Trio| {
        trio.change("anyone@invalid", change(WithdrawalChange::Fence))
            .unwrap()
    };
    for fences in 1..=2 {
        let (mut trio, _) = with_a_folder();
        trio.change(ANN, letter(1, 10)).unwrap();
        let inbox = |trio: &mut Trio| match trio.ask(ANN, Query::Folder { name: INBOX.into() }) {
            Ok(Answer::Folder(folder)) => folder,
            other => panic!("{other:?}"),
        };
        let (key, folder, uids) = (key(1), inbox(&mut trio).id, vec![Uid(1)]);
        let mut late = prepare(
            &mut trio,
            change(WithdrawalChange::Withdraw { key, folder, uids }),
        );
        for _ in 0..fences {
            fence(&mut trio);
            let Err(Refusal::Overtaken(seen, hold)) = trio.send(late.clone()) else {
                panic!("it was not sent back");
            };
            assert_eq!(inbox(&mut trio).messages, 1);
            (late.id.seen, late.id.hold) = (seen, Some(hold));
        }
        trio.send(late).unwrap();
        assert_eq!(inbox(&mut trio).messages, 0);
    }
}
