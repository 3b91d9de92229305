//! Lost pages of the outbox, and of its schedule.

use super::*;
use crate::tests::outbox::{due_by, queue, redirect};

fn marked(mark: u8) -> NewMessage {
    NewMessage {
        last_piece: vec![mark; BODY_BYTES].into(),
        ..message(0)
    }
}

fn with_the_first_of_two_redirects_lost() -> Trio {
    let (mut trio, _) = with_mail();
    trio.change(ANN, queue(&[1], marked(b'q'))).unwrap();
    trio.change(ANN, queue(&[2], marked(b'r'))).unwrap();
    trio.restart();
    trio.lose(&[trio.body_page(b'q')]);
    trio.scrub_until_named(1);
    trio
}

#[test]
fn a_schedule_that_is_lost_is_made_anew_from_the_accounts() {
    let (mut trio, _) = with_mail();
    trio.add_mailboxes(40, b'z');
    for who in [ANN, BOB] {
        trio.change(who, queue(&[1, 2], marked(b'q'))).unwrap();
    }
    let schedule = trio.ask(ANN, due_by(2000));
    assert!(matches!(&schedule, Ok(Answer::DueRedirects(it)) if it.len() == 4));
    trio.restart();
    trio.lose(&[crate::account::graveyard::TREE.root()]);
    trio.scrub_until_named(1);
    trio.run_for(600 * SECOND);
    assert_eq!(trio.ask(ANN, due_by(2000)), schedule);
    assert_eq!(trio.active().next_redirect_unix_seconds(), Some(1005));
}

#[test]
fn a_redirect_whose_message_is_lost_can_be_given_up_and_no_other() {
    let mut trio = with_the_first_of_two_redirects_lost();
    trio.run_for(600 * SECOND);
    assert_eq!(trio.quarantined(), [ANN]);
    let give_up = |number| Change::GiveUpRedirect {
        id: redirect(number).id,
    };
    assert!(matches!(
        trio.change(ANN, give_up(2)),
        Err(Refusal::Invalid(_))
    ));
    trio.change(ANN, give_up(1)).unwrap();
    trio.run_for(10 * SECOND);
    trio.change(ANN, letter(b'd')).unwrap();
    let left = trio.ask(ANN, Query::Outbox { only: None });
    let Ok(Answer::Redirects(left)) = left else {
        panic!("{left:?}")
    };
    assert_eq!(
        Vec::from_iter(left.into_iter().map(|it| it.redirect)),
        [redirect(2)]
    );
}

#[test]
fn a_database_without_redirects_asks_for_nothing() {
    let (mut trio, _) = with_mail();
    trio.change(ANN, queue(&[1], marked(b'q'))).unwrap();
    trio.run_for(SECOND);
    assert_eq!(trio.active().next_redirect_unix_seconds(), Some(1005));
    let (id, step) = (redirect(1).id, OutboxStep::Remove);
    trio.change(ANN, Change::EditOutbox { id, step }).unwrap();
    trio.run_for(SECOND);
    assert_eq!(trio.active().next_redirect_unix_seconds(), None);
}

#[test]
fn a_mailbox_that_is_quarantined_while_the_schedule_is_made_anew_joins_it_later() {
    let mut trio = with_the_first_of_two_redirects_lost();
    trio.run_for(600 * SECOND);
    trio.restart();
    trio.lose(&[crate::account::graveyard::TREE.root()]);
    trio.scrub_until_named(2);
    trio.run_for(600 * SECOND);
    assert_eq!(trio.quarantined(), [ANN]);
    let id = redirect(1).id;
    trio.change(ANN, Change::GiveUpRedirect { id }).unwrap();
    trio.run_for(10 * SECOND);
    let Ok(Answer::DueRedirects(due)) = trio.ask(ANN, due_by(2000)) else {
        panic!("there is no schedule");
    };
    assert_eq!(Vec::from_iter(due.iter().map(|it| it.id)), [redirect(2).id]);
    assert_eq!(trio.active().next_redirect_unix_seconds(), Some(1005));
}

#[test]
fn a_quarantined_mailbox_sends_the_redirects_that_it_can_read_and_nothing_new() {
    let mut trio = with_the_first_of_two_redirects_lost();
    let (id, unix_seconds) = (redirect(2).id, 2000);
    let note = |id, step| Change::NoteSending { id, step };
    let edit = |step| Change::EditOutbox { id, step };
    let begin = SendingStep::Begin {
        cause: [0; 16],
        unix_seconds,
        kept_seconds: 60,
    };
    assert_eq!(
        trio.change(ANN, note(redirect(3).id, begin)),
        Err(Refusal::Unavailable)
    );
    assert!(
        trio.ask(ANN, Query::OutboxContent { id, offset: 0 })
            .is_ok()
    );
    for change in [
        edit(OutboxStep::Postpone {
            due: 1005,
            unix_seconds,
        }),
        note(id, begin),
        note(id, SendingStep::Finish),
        edit(OutboxStep::Remove),
    ] {
        trio.change(ANN, change).unwrap();
    }
    trio.run_for(10 * SECOND);
    let due = trio.ask(ANN, due_by(u64::MAX));
    assert!(matches!(due, Ok(Answer::DueRedirects(it)) if it.len() == 1 && it[0].id != id));
    assert_eq!(trio.quarantined(), [ANN]);
}
