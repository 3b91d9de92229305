//! A short message is saved beside its recipient's look-up, while most recipients are plain.

use std::time::Duration;

use candor_mail::{Change, NameEdit, Operation, Refusal, ScriptEdit};
use candor_protocol::lmtp::Settings;
use tokio::time::Instant;

use crate::lmtp::{codes, received};
use crate::service::{Service, message, user};

/// What each call of the service takes.
const CALL: Duration = Duration::from_millis(5);
const SAVED: &str = "250, 250, 354, 250";

fn mail_for(number: usize, text: &[u8]) -> Vec<u8> {
    let envelope = format!("MAIL FROM:<>\r\nRCPT TO:<{}>\r\nDATA\r\n", user(number));
    [envelope.as_bytes(), text, b".\r\n"].concat()
}

/// User 0 has had enough mail for guessing to begin.
async fn warmed_up(service: &Service) -> Settings {
    let settings = Settings::default();
    codes(service, settings.clone(), mail_for(0, b"hi\r\n").repeat(32)).await;
    settings
}

fn activate(service: &Service, number: usize, source: &'static str) {
    let (name, source) = ("own".to_owned(), source.into());
    let activation = ScriptEdit::Activate {
        name: Some(name.clone()),
    };
    for edit in [ScriptEdit::Put { name, source }, activation] {
        service.ask(number, Operation::Change(Change::EditScripts(edit)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_plain_recipients_mail_waits_for_one_call_and_is_stored_alike() {
    let service = Service::with_users(2);
    let (settings, began) = (warmed_up(&service).await, Instant::now());
    let output = codes(&service, settings, mail_for(1, b"..a\r\n")).await;
    assert_eq!((&*output, service.changes(1)), (SAVED, vec!["guess"]));
    assert!(began.elapsed() < 2 * CALL);
    assert_eq!(received(&service, 1), [b".a\r\n"]);
    assert!(
        service.inbox(1)[0].starts_with(b"Return-Path: <>\r\nDelivered-To: u1@example.test\r\n")
    );
}

#[tokio::test(start_paused = true)]
async fn any_other_recipient_is_served_as_the_look_up_says() {
    let service = Service::with_users(5);
    activate(&service, 1, "discard;");
    activate(&service, 2, "keep;");
    service.ask(
        3,
        Operation::Change(Change::EditNames(NameEdit::ExpectAliases)),
    );
    service.ask(4, Operation::Change(Change::SetQuota { bytes: Some(10) }));
    for (number, reply, copies) in [
        (1, "250", 0),
        (2, "250", 1),
        (3, "250", 1),
        (4, "552 5.2.2", 0),
    ] {
        // The next commands have been read ahead too.
        let input = [
            mail_for(number, b"..a\r\n"),
            mail_for(9, b""),
            b"QUIT\r\n".into(),
        ]
        .concat();
        let output = codes(&service, warmed_up(&service).await, input).await;
        assert_eq!(
            output,
            format!("250, 250, 354, {reply}, 250, 250, 354, 550 5.1.1, 221")
        );
        assert_eq!(service.changes(number)[0], "guess");
        assert_eq!(received(&service, number), vec![b".a\r\n"; copies]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_guess_that_is_in_doubt_is_not_sent_again() {
    let service = Service::with_users(2).failing(|request| {
        let is_change = matches!(request.operation, Operation::Change(_));
        (is_change && request.account == user(1)).then_some(Refusal::InDoubt)
    });
    let output = codes(&service, warmed_up(&service).await, mail_for(1, b"hi\r\n")).await;
    assert!(output.starts_with("250, 250, 354, 451"), "{output}");
    assert_eq!(service.changes(1), ["guess"]);
}

#[tokio::test(start_paused = true)]
async fn a_long_message_waits_for_the_look_up() {
    let (service, text) = (Service::with_users(2), message(400_000));
    let output = codes(&service, warmed_up(&service).await, mail_for(1, &text)).await;
    assert_eq!((&*output, service.changes(1)), (SAVED, vec!["append"]));
    assert_eq!(received(&service, 1), [text]);
}

#[tokio::test(start_paused = true)]
async fn guessing_ends_where_scripts_are_common() {
    let service = Service::with_users(2);
    activate(&service, 1, "keep;");
    let input = mail_for(1, b"hi\r\n").repeat(20);
    codes(&service, warmed_up(&service).await, input).await;
    let guesses = service.changes(1).into_iter().filter(|&it| it == "guess");
    assert_eq!((guesses.count(), service.inbox(1).len()), (3, 20));
}
