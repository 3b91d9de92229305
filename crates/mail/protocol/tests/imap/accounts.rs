//! Logging in, ID and quotas.

use base64::prelude::{BASE64_STANDARD, Engine};
use candor_mail::Change;
use candor_protocol::MailService;
use candor_protocol::imap::Settings;

use crate::support::{USER, World, change, filler};

fn plain(message: &str) -> String {
    format!("AUTHENTICATE PLAIN {}", BASE64_STANDARD.encode(message))
}

#[tokio::test(start_paused = true)]
async fn plain_works_with_and_without_an_initial_response() {
    let world = World::new();
    let mut client = world.connect(Settings::default()).await;
    client
        .run(&plain(&format!("USER@example.test\0{USER}\0secret")))
        .await;
    client.check("AUTHENTICATE PLAIN", &["a BAD"]).await;

    let mut client = world.connect(Settings::default()).await;
    let right = BASE64_STANDARD.encode(format!("\0{USER}\0secret"));
    for (response, status) in [("*", "BAD"), ("a {1+}", "BAD"), ("", "NO"), (&right, "OK")] {
        client.send("a authenticate plain\r\n").await;
        assert_eq!(client.line().await, "+ \r\n");
        client.send(format!("{response}\r\n")).await;
        assert!(
            client.line().await.starts_with(&format!("a {status} ")),
            "{response}"
        );
    }
    client.run("SELECT INBOX").await;
}

#[tokio::test(start_paused = true)]
async fn nothing_but_the_right_name_and_password_gets_in() {
    let world = World::new();
    let (wrong, other) = ("a NO [AUTHENTICATIONFAILED]", "a NO [AUTHORIZATIONFAILED]");
    for (command, expected) in [
        (plain(&format!("\0{USER}\0wrong")), wrong),
        (plain(&format!("\0{USER}\0secret\0")), wrong),
        (plain(&format!("{USER}\0secret")), wrong),
        (plain("\0user+detail@example.test\0secret"), wrong),
        (plain(&format!("bob@example.test\0{USER}\0secret")), other),
        (plain(&format!("admin\0{USER}\0secret")), other),
        (plain(&format!("{USER}\0\0secret")), other),
        ("AUTHENTICATE PLAIN =".into(), wrong),
        ("AUTHENTICATE PLAIN AA".into(), "a BAD"),
        ("AUTHENTICATE CRAM-MD5".into(), "a NO"),
    ] {
        let mut client = world.connect(Settings::default()).await;
        client.check(&command, &[expected]).await;
        client.check("SELECT INBOX", &["a BAD"]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn plain_is_neither_offered_nor_invited_where_passwords_need_tls() {
    for requires_tls in [false, true] {
        let settings = Settings {
            requires_tls,
            ..Settings::default()
        };
        let mut client = World::new().connect(settings).await;
        assert_eq!(
            client.run("CAPABILITY").await.contains("AUTH=PLAIN"),
            !requires_tls
        );
        if requires_tls {
            for command in [
                "AUTHENTICATE PLAIN".into(),
                plain(&format!("\0{USER}\0secret")),
            ] {
                client.check(&command, &["a NO [PRIVACYREQUIRED]"]).await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_challenge_has_the_limits_of_a_command() {
    for (response, farewell) in [("A".repeat(5000), "too long"), (String::new(), "Idle")] {
        let mut client = World::new().connect(Settings::default()).await;
        client
            .send(format!("a AUTHENTICATE PLAIN\r\n{response}"))
            .await;
        let text = client.responses().await;
        assert!(
            text.starts_with("+ \r\n* BYE") && text.contains(farewell),
            "{text}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn id_is_answered_before_login_and_within_its_limits() {
    let mut client = World::new().connect(Settings::default()).await;
    let fields = |count| Vec::from_iter((0..count).map(|it| format!("\"{it}\" NIL"))).join(" ");
    let field = |name, value| format!("(\"{}\" \"{}\")", "n".repeat(name), "v".repeat(value));
    for good in [
        "nil".into(),
        "()".into(),
        format!("({})", fields(30)),
        field(30, 1024),
    ] {
        let expected = ["* ID (\"name\" \"Candor\")", "a OK"];
        client.check(&format!("ID {good}"), &expected).await;
    }
    for bad in [
        "(\"a\")".into(),
        format!("({})", fields(31)),
        field(31, 1),
        field(1, 1025),
    ] {
        client.check(&format!("ID {bad}"), &["a BAD"]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_password_ends_a_session_at_its_next_command() {
    for command in [
        "NOOP",
        "FETCH 1 BODY[]",
        "LIST \"\" *",
        "APPEND INBOX {1+}\r\nx",
        "CLOSE",
    ] {
        let (world, mut client) = World::with_messages(1).await;
        let hash = "other".into();
        (world.call(change(Change::SetPassword { hash })).await).unwrap();
        let text = client.ask(command).await;
        assert_eq!(
            text, "* BYE [EXPIRED] The password has been changed\r\n",
            "{command}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_quota_is_shown_and_lets_mail_move_and_go_when_it_is_exceeded() {
    let world = World::new();
    let mut client = world.selected().await;
    client.run("CREATE Trash").await;
    client.append("INBOX", &filler(3008)).await;
    client
        .check("GETQUOTAROOT INBOX", &["* QUOTAROOT INBOX", "a OK"])
        .await;
    client.check("GETQUOTA \"\"", &["a NO [NONEXISTENT]"]).await;

    let bytes = Some(2500);
    world
        .call(change(Change::SetQuota { bytes }))
        .await
        .unwrap();
    let expected = [
        "* QUOTAROOT \"a b\" \"\"",
        "* QUOTA \"\" (STORAGE 3 2)",
        "a OK",
    ];
    client.check("GETQUOTAROOT \"a b\"", &expected).await;
    client.check("GETQUOTA bob@example.test", &["a NO"]).await;
    client
        .check("SETQUOTA \"\" (STORAGE 512)", &["a NO [NOPERM]"])
        .await;
    for command in ["APPEND INBOX {1+}\r\nx", "COPY 1 Trash"] {
        client.check(command, &["a NO [OVERQUOTA]"]).await;
    }
    for command in [
        "MOVE 1 Trash",
        "SELECT Trash",
        "STORE 1 +FLAGS \\Deleted",
        "EXPUNGE",
    ] {
        client.run(command).await;
    }
    client
        .check("GETQUOTA \"\"", &["* QUOTA \"\" (STORAGE 0 2)", "a OK"])
        .await;
}
