//! When the store says to try again.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use candor_mail::{Answer, Change, Operation, Query, Refusal, Reply};
use candor_protocol::MailService;
use candor_protocol::imap::Settings;

use crate::support::{USER, World, change, filler};

#[tokio::test]
async fn no_command_is_answered_from_the_sessions_memory() {
    let (world, mut client) = World::with_messages(1).await;
    let mut stranger = world.connect(Settings::default()).await;
    world.fail_after(0);
    stranger
        .check(&format!("LOGIN {USER} secret"), &["a NO [UNAVAILABLE]"])
        .await;
    for command in [
        "NOOP",
        "CHECK",
        "FETCH 1 UID",
        "FETCH 2 UID",
        "UID FETCH 99999 UID",
        "SEARCH ALL",
        "SEARCH NEW",
        "SEARCH 5 BODY x",
        "STORE 1 FLAGS ()",
        "UID STORE 99999 FLAGS ()",
        "COPY 1 INBOX",
        "MOVE 1 INBOX",
        "EXPUNGE",
        "CLOSE",
        "LIST \"\" *",
        "STATUS INBOX (MESSAGES)",
        "CREATE Kept",
        "APPEND INBOX {1+}\r\nx",
        "APPEND INBOX {1+}\r\nx {1+}\r\ny",
        "LSUB \"\" *",
        "RENAME INBOX Kept",
        "DELETE Kept",
        "SUBSCRIBE Kept",
        "UNSUBSCRIBE Kept",
        "SORT (ARRIVAL) UTF-8 ALL",
        "THREAD REFERENCES UTF-8 ALL",
        "GETQUOTAROOT INBOX",
    ] {
        client.check(command, &["a NO [UNAVAILABLE]"]).await;
    }
    world.recover();
    client
        .check("FETCH 1 UID", &["* 1 FETCH (UID 1)", "a OK"])
        .await;
}

#[tokio::test]
async fn a_busy_server_makes_no_call_asks_for_no_message_and_keeps_the_session() {
    let (world, mut client) = World::with_messages(1).await;
    world.take_calls();
    world.is_busy.store(true, Relaxed);
    for command in [
        "NOOP",
        "FETCH 1 BODY[]",
        "STORE 1 FLAGS (\\Deleted)",
        "APPEND INBOX {1}",
        "APPEND INBOX {8+}\r\nb NOOP\r\n",
        "CLOSE",
    ] {
        client.check(command, &["a NO [UNAVAILABLE]"]).await;
    }
    let closed = [
        "* OK [CLOSED] The previous folder is closed",
        "a NO [UNAVAILABLE]",
    ];
    client.check("SELECT INBOX", &closed).await;
    assert!(world.take_calls().is_empty());
    world.is_busy.store(false, Relaxed);
    client.check("FETCH 1 UID", &["a BAD"]).await;
    client.run("SELECT INBOX").await;
}

/// This transport shows no hang-up until it is written to, like one behind a partition.
#[tokio::test(start_paused = true)]
async fn a_command_that_waited_for_its_turn_destroys_nothing_once_its_client_has_left() {
    let wait = Duration::from_secs(3);
    for (admission_delay, delay, command) in [
        (wait, Duration::ZERO, "STORE 1 FLAGS ()"),
        (wait, Duration::ZERO, "EXPUNGE"),
        (wait, Duration::ZERO, "CLOSE"),
        // It asks for news first, and that call may wait for the account's share.
        (Duration::ZERO, wait, "UID STORE 1:* FLAGS ()"),
    ] {
        let (mut world, _) = World::with_messages(1).await;
        (world.admission_delay, world.delay) = (admission_delay, delay);
        let mut client = world.selected().await;
        world.take_calls();
        client.send(format!("a {command}\r\n")).await;
        drop(client);
        tokio::time::sleep(10 * wait).await;
        let is_change = |call: &Operation| matches!(call, Operation::Change(_));
        assert!(!world.take_calls().iter().any(is_change), "{command}");
    }
}

#[tokio::test]
async fn a_failure_half_way_never_passes_for_a_shorter_result() {
    let (world, mut client) = World::with_messages(1).await;
    client
        .append("INBOX", &format!("\r\n{}body", filler(3 << 20)))
        .await;
    for command in [
        "SEARCH BODY body",
        "LIST \"\" * RETURN (STATUS (MESSAGES))",
        "FETCH 1 BODY[]",
        "FETCH 2 BODY.PEEK[]",
    ] {
        world.fail_after(1);
        client.check(command, &["a NO [UNAVAILABLE]"]).await;
    }
    // A plain listing takes a second call only if there are many names.
    world.recover();
    for number in 0..40 {
        client.run(&format!("CREATE {number:0900}")).await;
    }
    world.fail_after(1);
    client.check("LIST \"\" *", &["a NO [UNAVAILABLE]"]).await;
}

#[tokio::test]
async fn a_saved_change_is_confirmed_even_if_its_report_fails() {
    let (world, mut client) = World::with_messages(2).await;
    client.run(r"STORE 1 FLAGS \Seen").await;
    world.fail_after(1);
    client
        .check(
            r"STORE 1:2 FLAGS \Seen",
            &[r"* 2 FETCH (UID 2 FLAGS (\Seen))", "a OK"],
        )
        .await;
}

#[tokio::test]
async fn only_a_quarantined_mailbox_gives_out_mail_that_it_cannot_mark_seen() {
    let (world, mut client) = World::with_messages(1).await;
    for is_quarantined in [false, true] {
        world.meddle(move |mail, request| match request.operation {
            Operation::Change(_) => Err(Refusal::Unavailable),
            Operation::Query(Query::Quarantined) => Ok(Reply {
                answer: Answer::Quarantined(is_quarantined),
                ..mail.call(request)?
            }),
            _ => mail.call(request),
        });
        let text = client.ask("FETCH 1 BODY[]").await;
        assert_eq!(text.contains("BODY[] {"), is_quarantined, "{text}");
        assert_eq!(text.contains("a NO [UNAVAILABLE]"), !is_quarantined);
        assert!(!text.contains("Seen"));
    }
}

#[tokio::test]
async fn a_literal_that_breaks_off_closes_the_connection() {
    let (world, mut client) = World::with_messages(0).await;
    let message = filler(4 << 20);
    client.append("INBOX", &message).await;
    world.fail_after(3);
    let text = client.ask("FETCH 1 BODY.PEEK[]").await;
    let (_, sent) = text.split_once("}\r\n").unwrap();
    assert!(sent.len() < message.len() && message.starts_with(sent));
    client.session.await.unwrap();
}

#[tokio::test]
async fn a_message_expunged_while_it_is_read_leaves_no_half_response() {
    let (world, mut client) = World::with_messages(0).await;
    client.append("INBOX", &filler(2 << 20)).await;
    world.meddle(|mail, request| match request.operation {
        Operation::Query(Query::Content { .. }) => Err(Refusal::NoSuchMessage),
        _ => mail.call(request),
    });
    client
        .check("FETCH 1 (UID BODY.PEEK[])", &["a NO [EXPUNGEISSUED]"])
        .await;
}

#[tokio::test]
async fn a_deleted_account_ends_its_sessions() {
    let (world, mut client) = World::with_messages(1).await;
    world.meddle(|mail, request| {
        mail.call(change(Change::DeleteAccount))?;
        mail.call(request)
    });
    client.check("NOOP", &["* BYE"]).await;
}

#[tokio::test]
async fn a_session_of_a_deleted_account_never_reaches_the_next_owner_of_its_address() {
    for command in [
        "SELECT INBOX",
        "STATUS INBOX (MESSAGES)",
        "LIST \"\" *",
        "CREATE Mine",
        "APPEND INBOX {1+}\r\nx",
    ] {
        let world = World::new();
        let mut former = world.logged_in().await;
        world.call(change(Change::DeleteAccount)).await.unwrap();
        world.create_account();
        let mut next = world.logged_in().await;
        next.append("INBOX", "mine").await;
        former.check(command, &["* BYE"]).await;
        let status = ["* STATUS INBOX (MESSAGES 1)", "a OK"];
        next.check("STATUS INBOX (MESSAGES)", &status).await;
    }
}

const CHANGES: [&str; 4] = [
    "COPY 1 INBOX",
    "APPEND INBOX {1+}\r\nx {1+}\r\ny",
    "APPEND INBOX {1+}\r\nx",
    "MOVE 1 INBOX",
];

#[tokio::test]
async fn a_change_that_may_have_been_made_ends_the_session_and_gets_no_no() {
    for command in CHANGES {
        let (world, mut client) = World::with_messages(1).await;
        world.meddle(|mail, request| mail.call(request).and(Err(Refusal::InDoubt)));
        client.check(command, &["* BYE [UNAVAILABLE]"]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_hears_from_the_server_while_a_long_change_is_made() {
    for command in &CHANGES[..3] {
        let (mut world, _) = World::with_messages(1).await;
        world.delay = Duration::from_secs(12);
        let text = world.selected().await.run(command).await;
        assert_eq!(text.matches("* OK Still working").count(), 2, "{text}");
    }
}

/// Whether the session has read the second command with the first, or finds it waiting afterwards.
#[tokio::test(start_paused = true)]
async fn a_command_that_waited_behind_another_asks_whether_its_client_is_still_there() {
    for gap in [None, Some(Duration::from_millis(100))] {
        let (mut world, _) = World::with_messages(1).await;
        world.delay = Duration::from_millis(1100);
        let mut client = world.selected().await;
        assert!(!client.run("EXPUNGE").await.contains("Still working"));
        client.send("a NOOP\r\na NOOP\r\n").await;
        if let Some(gap) = gap {
            tokio::time::sleep(gap).await;
        }
        client.send("a EXPUNGE\r\n").await;
        client.responses().await;
        client.responses().await;
        assert!(client.responses().await.starts_with("* OK Still working"));
    }
}

#[tokio::test]
async fn a_change_that_is_answered_without_news_fetches_it_before_its_ok() {
    let (world, mut client) = World::with_messages(2).await;
    client.run("CREATE Other").await;
    world.meddle(|mail, mut request| {
        if matches!(request.operation, candor_mail::Operation::Change(_)) {
            request.watch = None;
        }
        mail.call(request)
    });
    let responses = format!("{:?}", client.run("MOVE 2 Other").await);
    assert!(responses.contains("* 2 EXPUNGE"), "{responses}");
}
