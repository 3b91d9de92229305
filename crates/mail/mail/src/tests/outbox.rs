use super::support::*;
use crate::testing::lone::Lone;
use crate::*;

pub fn redirect(number: u16) -> Redirect {
    Redirect {
        id: SendingId(u128::from(number).to_be_bytes()),
        cause: [0; 16],
        sender: "bob@b.test".into(),
        to: format!("r{number}@c.test"),
        since_unix_seconds: Some(1000),
    }
}

pub fn queue(numbers: &[u16], message: NewMessage) -> Change {
    Change::File {
        filings: Vec::new(),
        redirects: numbers.iter().copied().map(redirect).collect(),
        message,
    }
}

pub fn due_by(unix_seconds: u64) -> Query {
    let after = None;
    Query::DueRedirects {
        unix_seconds,
        after,
    }
}

fn edit(number: u16, step: OutboxStep) -> Change {
    let id = redirect(number).id;
    Change::EditOutbox { id, step }
}

fn due_times(lone: &mut Lone, unix_seconds: u64) -> Vec<u64> {
    match lone.ask(ANN, due_by(unix_seconds)) {
        Ok(Answer::DueRedirects(due)) => due.iter().map(|it| it.unix_seconds).collect(),
        other => panic!("{other:?}"),
    }
}

fn check(lone: &mut Lone) {
    lone.tidy();
    (lone.read(|pages| invariants::check(pages, Leaks::Forbidden))).unwrap();
}

#[test]
fn a_redirect_waits_ever_longer_and_leaves_nothing_behind() {
    let (mut lone, _) = Lone::with_accounts(8 << 20);
    lone.must(ANN, create_folder("Work"));
    let before = lone.allocated();
    // The mail server may bring the message twice.
    for _ in 0..2 {
        lone.must(ANN, queue(&[1], message(100_000)));
    }
    check(&mut lone);
    assert_eq!(lone.open(ANN, INBOX).folder.messages, 0);
    assert!(due_times(&mut lone, 1004).is_empty());
    for (due, unix_seconds, next) in [(1005, 1100, 1150), (1150, 90_000, 91_800)] {
        assert_eq!(due_times(&mut lone, unix_seconds), [due]);
        lone.must(ANN, edit(1, OutboxStep::Postpone { due, unix_seconds }));
        let second_claim = lone.change(ANN, edit(1, OutboxStep::Postpone { due, unix_seconds }));
        assert_eq!(second_claim, Err(Refusal::NoSuchMessage));
        assert_eq!(due_times(&mut lone, u64::MAX), [next]);
    }
    lone.must(ANN, edit(1, OutboxStep::Remove));
    check(&mut lone);
    assert!(due_times(&mut lone, u64::MAX).is_empty());
    assert_eq!(lone.allocated(), before);
}

#[test]
fn a_message_comes_back_once_with_a_notice_for_each_redirect_whatever_the_quota() {
    let (mut lone, inbox) = Lone::with_accounts(8 << 20);
    lone.must(ANN, queue(&[1, 2], message(5000)));
    lone.must(ANN, Change::SetQuota { bytes: Some(1) });
    for number in [1, 2, 2] {
        let notice = message(50);
        lone.must(ANN, edit(number, OutboxStep::Return { notice }));
        check(&mut lone);
    }
    let folder = lone.open(ANN, INBOX).folder;
    assert_eq!((folder.messages, folder.bytes), (3, 5100));
    assert_eq!(lone.content(ANN, inbox, 1, 0), text(0, 5000));
}

#[test]
fn a_full_outbox_puts_mail_off_and_a_deleted_account_leaves_the_schedule() {
    let (mut lone, _) = Lone::with_accounts(8 << 20);
    let numbers = 0..MAX_OUTBOX_REDIRECTS as u16;
    for number in numbers.clone() {
        lone.must(ANN, queue(&[number], message(10)));
    }
    let refused = lone.change(ANN, queue(&[999], message(10)));
    assert_eq!(refused, Err(Refusal::Unavailable));
    lone.must(ANN, Change::DeleteAccount);
    for number in numbers {
        let (due, unix_seconds) = (1005, 2000);
        lone.must(
            ANN,
            edit(number, OutboxStep::Postpone { due, unix_seconds }),
        );
    }
    assert!(due_times(&mut lone, u64::MAX).is_empty());
    check(&mut lone);
}
