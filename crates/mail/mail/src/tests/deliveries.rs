//! One message for several addresses of an account is one transaction.

use super::outbox::{due_by, redirect};
use super::support::*;
use crate::Choice::*;
use crate::testing::trio::Trio;
use crate::*;

fn filing(folder: &str) -> Filing {
    Filing {
        folder: folder.into(),
        flags: Flags::default(),
        creates: None,
    }
}

fn wish(folders: &[&str], redirects: &[u16]) -> Wish {
    Wish {
        filings: folders.iter().copied().map(filing).collect(),
        fallback: Some(Filing {
            flags: flags(0, &["site"]),
            ..filing(INBOX)
        }),
        redirects: redirects.iter().copied().map(redirect).collect(),
        ..Wish::default()
    }
}

fn note(number: u16, unix_seconds: u64) -> SeenNote {
    SeenNote {
        id: redirect(number).id,
        unix_seconds,
        kept_seconds: 100,
    }
}

/// Letters with the same `period` are sent only once in 100 seconds.
fn with_letter(mut wish: Wish, period: u16, number: u16, unix_seconds: u64) -> Wish {
    wish.letters.push(Letter {
        once: note(period, unix_seconds),
        envelope: redirect(number),
        text: text(9, 300),
    });
    wish
}

fn change(wishes: Vec<Wish>) -> Change {
    let (message, seen) = (Some(message(10_000)), vec![note(9000, 1000)]);
    Change::Deliver(
        Delivery {
            wishes,
            message,
            seen,
        }
        .into(),
    )
}

fn deliver(lone: &mut Lone, wishes: Vec<Wish>) -> Vec<Choice> {
    let Answer::Delivered(delivered) = lone.must(ANN, change(wishes)) else {
        panic!("not delivered");
    };
    lone.tidy();
    (lone.read(|pages| invariants::check(pages, Leaks::Forbidden))).unwrap();
    delivered.choices
}

fn with_room(bytes: u64) -> Lone {
    let (mut lone, _) = Lone::with_accounts(8 << 20);
    lone.must(ANN, create_folder("Desk"));
    lone.must(ANN, Change::SetQuota { bytes: Some(bytes) });
    lone
}

fn counts(lone: &mut Lone) -> [u32; 2] {
    [INBOX, "Desk"].map(|it| lone.open(ANN, it).folder.messages)
}

fn queued(lone: &mut Lone) -> Vec<String> {
    match lone.ask(ANN, Query::Outbox { only: None }) {
        Ok(Answer::Redirects(all)) => all.into_iter().map(|it| it.redirect.to).collect(),
        other => panic!("{other:?}"),
    }
}

fn give_up(lone: &mut Lone, number: u16) {
    let (id, step) = (
        redirect(number).id,
        OutboxStep::Return {
            notice: message(50),
        },
    );
    lone.must(ANN, Change::EditOutbox { id, step });
}

fn is_seen(lone: &mut Lone) -> bool {
    let SeenNote {
        id, unix_seconds, ..
    } = note(9000, 1000);
    lone.ask(ANN, Query::Seen { id, unix_seconds }) == Ok(Answer::Seen(true))
}

#[test]
fn with_room_for_one_copy_both_addresses_share_it() {
    for (room, choices, expected) in [
        (25_000, [AsWished; 2], [1, 1]),
        (15_000, [Fallback, AsWished], [1, 0]),
    ] {
        let mut lone = with_room(room);
        let wishes = vec![wish(&["Desk"], &[]), wish(&[INBOX], &[])];
        assert_eq!(deliver(&mut lone, wishes), choices);
        assert_eq!(counts(&mut lone), expected);
        assert!(is_seen(&mut lone));
    }
}

#[test]
fn nothing_is_queued_or_noted_for_an_address_that_is_refused() {
    let mut lone = with_room(5000);
    let wishes = vec![
        with_letter(wish(&[INBOX], &[1]), 100, 3, 1000),
        wish(&[], &[2]),
    ];
    assert_eq!(deliver(&mut lone, wishes), [OverQuota, AsWished]);
    assert_eq!(queued(&mut lone), ["r2@c.test"]);
    assert!(!is_seen(&mut lone));
}

#[test]
fn a_redirect_that_is_given_up_returns_only_a_message_that_no_address_kept() {
    for (folders, site_copies) in [(&["Absent"][..], 1), (&[], 1), (&["Desk"], 0)] {
        let mut lone = with_room(1 << 20);
        deliver(&mut lone, vec![wish(folders, &[1]), wish(folders, &[1])]);
        give_up(&mut lone, 1);
        assert_eq!(counts(&mut lone), [site_copies + 1, 1 - site_copies]);
    }
}

#[test]
fn a_rejected_message_and_a_letter_never_reach_the_inbox() {
    let mut lone = with_room(1 << 20);
    let rejected = Wish {
        fallback: None,
        ..with_letter(wish(&["Absent"], &[1]), 100, 2, 1000)
    };
    assert_eq!(deliver(&mut lone, vec![rejected]), [Fallback]);
    assert_eq!(queued(&mut lone).len(), 2);
    (1..=2).for_each(|number| give_up(&mut lone, number));
    assert_eq!((counts(&mut lone), queued(&mut lone).len()), ([0, 0], 0));
}

#[test]
fn a_folder_is_created_only_for_a_wish_that_is_granted() {
    let mut lone = with_room(1 << 20);
    let creating = |names: &[&str]| {
        let mut wish = wish(names, &[]);
        (wish.filings.iter_mut()).for_each(|it| it.creates = Some(Uses::NONE));
        wish
    };
    let wishes = vec![
        creating(&["Lost", "bad\u{1}name"]),
        creating(&["New/Deep", "New"]),
    ];
    assert_eq!(deliver(&mut lone, wishes), [Fallback, AsWished]);
    let lost = lone.ask(
        ANN,
        Query::Folder {
            name: "Lost".into(),
        },
    );
    assert_eq!(lost, Err(Refusal::NoSuchFolder));
    assert_eq!(lone.open(ANN, "New").folder.messages, 1);
}

#[test]
fn a_letter_goes_once_in_its_period_and_takes_no_redirects_place() {
    let mut lone = with_room(1 << 30);
    for (number, unix_seconds) in [(1, 1000), (2, 1099), (3, 1100)] {
        deliver(
            &mut lone,
            vec![with_letter(wish(&[], &[]), 100, number, unix_seconds)],
        );
    }
    assert_eq!(queued(&mut lone), ["r1@c.test", "r3@c.test"]);
    for number in 200..500 {
        lone.must(
            ANN,
            change(vec![with_letter(
                wish(&[], &[]),
                number + 1000,
                number,
                1000,
            )]),
        );
    }
    assert_eq!(deliver(&mut lone, vec![wish(&[], &[4])]), [AsWished]);
    assert_eq!(queued(&mut lone).len(), MAX_OUTBOX_LETTERS + 1);
}

#[test]
fn a_delivery_that_is_sent_again_after_a_failover_is_made_once() {
    let mut trio = Trio::new();
    trio.change(ANN, create_accounts([ANN])).unwrap();
    let wishes = vec![
        with_letter(wish(&["Absent"], &[1]), 100, 2, 1000),
        wish(&[INBOX], &[1]),
    ];
    let mut call = trio.new_call(ANN, Operation::Change(change(wishes)));
    let first = trio.call(call.clone()).unwrap();
    let (choices, uids) = (vec![Fallback, AsWished], vec![Uid(1)]);
    assert_eq!(first, Answer::Delivered(Delivered { choices, uids }));
    trio.kill(trio.active_node());
    call.id.is_retry = true;
    assert_eq!(trio.call(call), Ok(first));
    let (messages, bytes) = (1, 10_000);
    assert_eq!(
        trio.ask(ANN, Query::Usage),
        Ok(Answer::Usage { messages, bytes })
    );
    let due = trio.ask(ANN, due_by(1000));
    assert!(matches!(due, Ok(Answer::DueRedirects(it)) if it.len() == 2));
}

fn begin_sending(lone: &mut Lone, number: u16) -> Result<Answer, Refusal> {
    let step = SendingStep::Begin {
        cause: [0; 16],
        unix_seconds: 1000,
        kept_seconds: 100,
    };
    lone.change(
        ANN,
        Change::NoteSending {
            id: redirect(number).id,
            step,
        },
    )
}

#[test]
fn what_was_queued_before_a_stop_is_never_sent_unless_it_is_the_sites() {
    let suspension = vec![AccessEdit::Suspend, AccessEdit::Resume];
    for edits in [suspension, vec![AccessEdit::StopOutbox]] {
        let mut lone = with_room(1 << 20);
        let first = Wish {
            origin: WishOrigin {
                site_sendings: vec![redirect(3).id],
                outbox_stops: None,
            },
            ..with_letter(wish(&[], &[1, 2, 3]), 50, 4, 1000)
        };
        deliver(&mut lone, vec![first]);
        assert_eq!(
            begin_sending(&mut lone, 2),
            Ok(Answer::Sending(Sending::New))
        );
        for edit in edits {
            lone.must(ANN, Change::EditAccess(edit));
        }
        deliver(&mut lone, vec![wish(&["Desk"], &[5])]);
        let stopped =
            [1, 2, 3, 4, 5].map(|it| begin_sending(&mut lone, it) == Err(Refusal::Suspended));
        assert_eq!(stopped, [true, true, false, true, false]);
        give_up(&mut lone, 1);
        assert_eq!(counts(&mut lone), [2, 1]);
    }
}

#[test]
fn a_delivery_that_was_filtered_before_the_suspension_sends_nothing() {
    let mut lone = with_room(1 << 20);
    lone.must(ANN, Change::EditAccess(AccessEdit::Suspend));
    deliver(&mut lone, vec![wish(&[], &[1])]);
    assert_eq!(begin_sending(&mut lone, 1), Err(Refusal::Suspended));
}

#[test]
fn a_script_that_was_read_before_a_stop_does_nothing_after_it() {
    let suspension = vec![AccessEdit::Suspend, AccessEdit::Resume];
    for edits in [suspension, vec![AccessEdit::StopOutbox]] {
        let mut lone = with_room(1 << 20);
        let read = |lone: &mut Lone| {
            let Ok(Answer::RunningScript { outbox_stops, .. }) =
                lone.ask(ANN, Query::RunningScript)
            else {
                panic!("another answer");
            };
            let mut wish = wish(&["Desk"], &[1]);
            wish.origin.outbox_stops = Some(outbox_stops);
            vec![wish]
        };
        let early = read(&mut lone);
        for edit in edits {
            lone.must(ANN, Change::EditAccess(edit));
        }
        assert_eq!(lone.change(ANN, change(early)), Err(Refusal::Unavailable));
        assert_eq!((counts(&mut lone), queued(&mut lone).len()), ([0, 0], 0));
        let late = read(&mut lone);
        assert_eq!(deliver(&mut lone, late), [AsWished]);
    }
}

#[test]
fn stopped_redirects_return_their_message_once_if_its_copies_are_gone() {
    for (is_expunged, is_stopped, in_inbox) in [(true, true, 3), (false, true, 2), (true, false, 2)]
    {
        let mut lone = with_room(1 << 20);
        deliver(&mut lone, vec![wish(&["Desk"], &[1, 2])]);
        if is_expunged {
            lone.must(ANN, delete_folder("Desk"));
        }
        if is_stopped {
            lone.must(ANN, Change::EditAccess(AccessEdit::StopOutbox));
        }
        give_up(&mut lone, 1);
        give_up(&mut lone, 2);
        assert_eq!(lone.open(ANN, INBOX).folder.messages, in_inbox);
        lone.tidy();
        (lone.read(|pages| invariants::check(pages, Leaks::Forbidden))).unwrap();
    }
}
