//! PREVIEW, SAVEDATE, OBJECTID and the limit on compressing sessions.

use candor_mail::{Answer, Change, Operation, Query};
use candor_protocol::imap::{CompressionLimit, Settings};

use crate::support::{Client, World, change};

#[tokio::test(start_paused = true)]
async fn a_preview_is_made_once_however_often_it_is_asked_for() {
    let (_world, mut client) = World::with_messages(1).await;
    let items = ["PREVIEW"; 100].join(" ");
    let text = client.run(&format!("FETCH 1 ({items})")).await;
    assert_eq!(text.matches("PREVIEW").count(), 1, "{text}");
}

#[tokio::test(start_paused = true)]
async fn a_preview_is_the_first_visible_text_and_marks_nothing() {
    let (_world, mut client) = World::with_messages(0).await;
    let html = "text/html\r\n\r\n<title>t</title><STYLE type=x>p>b{}</style><!-- <p>c -->\
                <div>o<b>n</b>e</div><div>&zwnj;&nbsp;1 < 2 &amp; R&D&#13;&#10;end</div><a href=";
    let mixed = "multipart/mixed; boundary=b\r\n\r\n--b\r\nContent-Disposition: attachment\r\n\r\nno\r\n\
                 --b\r\nContent-Transfer-Encoding: base64\r\n\r\neWVz\r\n--b--";
    let long = "text/plain; charset=latin1\r\nContent-Transfer-Encoding: quoted-printable\r\n\r\n";
    for (message, preview) in [
        ("text/plain\r\n\r\n a\r\n\t\"b\" ", r#""a \"b\"""#),
        (html, "\"one 1 < 2 & R&D end\""),
        (mixed, "\"yes\""),
        ("text/html\r\n\r\n&copy 9&nbsp&#128;", "{8}\r\n© 9 €"),
        ("image/png\r\n\r\nxx", "\"\""),
        (
            &(long.to_owned() + &"=E9".repeat(9000)),
            &format!("{{400}}\r\n{}", "é".repeat(200)),
        ),
    ] {
        client
            .append("INBOX", &format!("Content-Type: {message}"))
            .await;
        for item in ["PREVIEW", "PREVIEW (LAZY)"] {
            let text = client.run(&format!("FETCH * ({item} FLAGS)")).await;
            assert!(
                text.contains(&format!("(FLAGS () PREVIEW {preview})")),
                "{text}"
            );
        }
    }
    client.run("FETCH 1 PREVIEW (CHANGEDSINCE 1)").await;
    client.check("FETCH 1 (PREVIEW (ODD))", &["a BAD"]).await;
}

#[tokio::test(start_paused = true)]
async fn mail_without_a_save_date_shows_nil_and_is_searched_by_its_internal_date() {
    let (world, mut client) = World::with_messages(0).await;
    for _ in 0..2 {
        client
            .append("INBOX \"01-Jan-1999 00:00:00 +0000\"", "x")
            .await;
    }
    world.meddle(|mail, request| {
        let mut reply = mail.call(request)?;
        if let Answer::SaveDates { dates, next } = &mut reply.answer {
            *next = dates.drain(1..).next().map(|it| it.0);
            dates[0].1 = u64::from(dates[0].0.0 - 1) * 1_000_000_000;
        }
        Ok(reply)
    });
    let second = "* 2 FETCH (SAVEDATE \"09-Sep-2001 01:46:40 +0000\")";
    client
        .check(
            "FETCH 1:2 SAVEDATE",
            &["* 1 FETCH (SAVEDATE NIL)", second, "a OK"],
        )
        .await;
    for (key, found) in [
        ("SAVEDON 1-Jan-1999", "1"),
        ("SAVEDON 9-Sep-2001", "2"),
        ("SAVEDBEFORE 9-Sep-2001", "1"),
        ("SAVEDSINCE 1-Jan-1999", "1 2"),
        ("OR BODY absent NOT SAVEDSINCE 9-Sep-2001", "1"),
        ("SAVEDATESUPPORTED", "2"),
    ] {
        client
            .check(
                &format!("SEARCH {key}"),
                &[&format!("* SEARCH {found}"), "a OK"],
            )
            .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_message_that_goes_before_its_save_date_is_read_does_not_pass_for_old() {
    let (world, mut client) = World::with_messages(1).await;
    client.run("STORE 1 +FLAGS (\\Deleted)").await;
    world.meddle(|mail, request| {
        if let Operation::Query(Query::SaveDates { folder, .. }) = request.operation {
            mail.call(change(Change::Expunge { folder, uids: None }))?;
        }
        mail.call(request)
    });
    client
        .check("FETCH 1 SAVEDATE", &["a NO [EXPUNGEISSUED]"])
        .await;
}

#[tokio::test(start_paused = true)]
async fn a_session_beyond_the_limit_goes_on_without_compression() {
    let settings = Settings {
        compression: CompressionLimit::new(1),
        ..Default::default()
    };
    let world = World::new();
    let (mut first, mut second) = (
        world.connect(settings.clone()).await,
        world.connect(settings).await,
    );
    first.log_in().await;
    second.log_in().await;
    first.run("COMPRESS DEFLATE").await;
    second.check("COMPRESS DEFLATE", &["a NO [LIMIT]"]).await;
    // No block has this type.
    first.send([0xff]).await;
    first.session.await.unwrap();
    second.run("COMPRESS DEFLATE").await;
}

/// The ids that follow this label in a command's responses.
async fn object_ids(client: &mut Client, command: &str, label: &str) -> Vec<String> {
    let (text, label) = (client.run(command).await, format!("{label} ("));
    let after_labels = text.split(&label).skip(1);
    after_labels
        .map(|it| it.split(')').next().unwrap().to_owned())
        .collect()
}

#[tokio::test(start_paused = true)]
async fn a_folder_has_one_id_in_every_response_until_it_is_deleted() {
    let (_world, mut client) = World::with_messages(0).await;
    let id = object_ids(&mut client, "CREATE a", "a OK [MAILBOXID").await;
    assert_eq!(id.len(), 1);
    client.run("RENAME a b").await;
    for command in [
        "STATUS b (MESSAGES MAILBOXID UIDNEXT)",
        "LIST \"\" b RETURN (STATUS (MAILBOXID))",
        "EXAMINE b",
        "SELECT b",
    ] {
        assert_eq!(
            object_ids(&mut client, command, "MAILBOXID").await,
            id,
            "{command}"
        );
    }
    client.run("DELETE b").await;
    let next = object_ids(&mut client, "CREATE b", "MAILBOXID").await;
    assert_ne!(next[0], id[0]);
}

#[tokio::test(start_paused = true)]
async fn a_message_is_found_by_the_id_that_its_copies_share() {
    let (_world, mut client) = World::with_messages(2).await;
    client.run("COPY 1 INBOX").await;
    let ids = object_ids(&mut client, "FETCH 1:* (EMAILID SAVEDATE)", "EMAILID").await;
    assert!(ids[0] == ids[2] && ids[0] != ids[1]);
    client
        .check("FETCH 1 THREADID", &["* 1 FETCH (THREADID NIL)", "a OK"])
        .await;
    for (key, found) in [
        (format!("EMAILID {}", ids[0]), "1 3"),
        (format!("NOT EMAILID {}", ids[0]), "2"),
        (format!("OR THREADID {} EMAILID {}", ids[0], ids[1]), "2"),
        (format!("NOT EMAILID {}", ids[0].to_lowercase()), "1 2 3"),
    ] {
        client
            .check(
                &format!("SEARCH {key}"),
                &[&format!("* SEARCH {found}"), "a OK"],
            )
            .await;
    }
    client.check("SEARCH EMAILID", &["a BAD"]).await;
}
