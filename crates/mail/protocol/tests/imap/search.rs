use base64::Engine;
use base64::engine::general_purpose::STANDARD;

use crate::support::{Client, World, filler};

async fn finds(client: &mut Client, keys: &str, expected: &str) {
    let line = format!("* SEARCH {expected}");
    client
        .check(&format!("SEARCH {keys}"), &[line.trim_end(), "a OK"])
        .await;
}

#[tokio::test]
async fn every_key_picks_its_messages() {
    let (_, mut client) = World::with_messages(1).await;
    client
        .append(
            r#"INBOX (\Seen \Answered $Work) "01-Mar-2020 23:30:00 -0800""#,
            "From: Ann <ann@x.test>\r\nTo: bob@x.test\r\nDate: Sat, 1 Feb 2020 23:00:00 -0800\r\n\
         Subject: =?iso-8859-1?q?Caf=E9?=\r\n\r\napples\r\n",
        )
        .await;
    client
        .append(
            r#"INBOX (\Flagged \Deleted \Draft) "02-Mar-2020 00:30:00 +0900""#,
            "From: bob@x.test\r\nCc: ann@x.test\r\nBcc: eve@x.test\r\nX-Empty:\r\n\
         Date: 2 Feb 2020 01:00:00 +0900\r\nContent-Type: text/plain; charset=utf-8\r\n\
         Content-Transfer-Encoding: quoted-printable\r\n\r\ngr=C3=BCne pe=\r\nars\r\n",
        )
        .await;
    client.run(r"STORE 1 FLAGS \Deleted").await;
    client.run("UID EXPUNGE 1").await;
    client.append("INBOX", "\r\nx").await;
    for (keys, expected) in [
        ("ALL", "1 2 3"),
        ("OLD", ""),
        ("OR NEW RECENT", "1 2 3"),
        ("2:*", "2 3"),
        ("9", ""),
        ("UID 3", "2"),
        ("UID 9:*", "3"),
        ("SEEN", "1"),
        ("UNSEEN UNDELETED", "3"),
        ("DELETED", "2"),
        ("ANSWERED", "1"),
        ("FLAGGED DRAFT UNANSWERED", "2"),
        ("KEYWORD $work", "1"),
        ("UNKEYWORD $Work", "2 3"),
        ("LARGER 3", "1 2"),
        ("SMALLER 4", "3"),
        ("ON 1-Mar-2020", "1"),
        ("BEFORE \"2-Mar-2020\"", "1"),
        ("SINCE 2-Mar-2020", "2 3"),
        ("SENTON 1-Feb-2020", "1"),
        ("SENTBEFORE 2-Feb-2020", "1"),
        ("SENTSINCE 2-Feb-2020", "2"),
        ("FROM ANN", "1"),
        ("TO bob", "1"),
        ("CC ann BCC eve", "2"),
        ("CHARSET utf-8 SUBJECT {5+}\r\nCAFÉ", "1"),
        ("HEADER x-empty \"\"", "2"),
        ("BODY \"grüne pears\"", "2"),
        ("BODY ann", ""),
        ("BODY \"\"", "1 2 3"),
        ("TEXT ann", "1 2"),
        ("TEXT apples", "1"),
        ("NOT (SEEN FROM ann)", "2 3"),
        ("OR SEEN BODY pears", "1 2"),
        ("OR (* SMALLER 9) (FLAGGED NOT BODY apples)", "2 3"),
    ] {
        finds(&mut client, keys, expected).await;
    }
    client
        .check("UID SEARCH 1:2", &["* SEARCH 2 3", "a OK"])
        .await;
    client
        .check("SEARCH CHARSET X-UNKNOWN ALL", &["a NO [BADCHARSET"])
        .await;
}

#[tokio::test]
async fn a_string_is_found_wherever_windows_are_cut() {
    let (_, mut client) = World::with_messages(0).await;
    let words: Vec<String> = (0..30_000).map(|number| format!("é{number}ü")).collect();
    let text = words.concat();
    let digits = STANDARD.encode(&text);
    let lines: Vec<_> = digits
        .as_bytes()
        .chunks(75)
        .map(String::from_utf8_lossy)
        .collect();
    let encoded = lines.join("\r\n");
    client
        .append(
            "INBOX",
            &format!("Content-Transfer-Encoding: base64\r\n\r\n{encoded}"),
        )
        .await;
    client.append("INBOX", &format!("\r\n{text}")).await;
    client
        .append("INBOX", &format!("Long: {text}\r\n\r\n"))
        .await;
    // The stretches overlap, so every cut lies inside one of them.
    let stretches = words.windows(60).step_by(50).map(<[String]>::concat);
    let keys: Vec<_> = stretches
        .map(|stretch| format!("TEXT \"{stretch}\""))
        .collect();
    for keys in keys.chunks(100) {
        finds(&mut client, &keys.join(" "), "1 2 3").await;
    }
    finds(&mut client, "HEADER long \"é29999ü\"", "3").await;
}

#[tokio::test]
async fn text_is_read_only_where_cheaper_keys_leave_it_open() {
    let (world, mut client) = World::with_messages(0).await;
    client
        .append("INBOX", &format!("\r\n{}needle", filler(3 << 20)))
        .await;
    client.append(r"INBOX (\Flagged)", "\r\nneedle").await;
    finds(&mut client, "BODY needle", "1 2").await;
    world.take_calls();
    finds(&mut client, "BODY needle FLAGGED", "2").await;
    assert_eq!(world.take_calls().len(), 2);
}

#[tokio::test]
async fn strings_and_parts_each_have_their_own_charset() {
    let (_, mut client) = World::with_messages(0).await;
    // The escape that says how to read the end lies many pieces before it.
    let japanese = format!("\x1b$B{}K\\8l\x1b(B", "F|".repeat(200_000));
    let header = "Content-Type: text/plain; charset=iso-2022-jp";
    (client.append("INBOX", &format!("{header}\r\n\r\n{japanese}"))).await;
    (client.append("INBOX", "Subject: =?koi8-r?b?zcnS?= cafe\u{301}\r\n\r\n")).await;
    finds(&mut client, "BODY \"日本語\"", "1").await;
    finds(
        &mut client,
        "CHARSET ISO-2022-JP BODY \"\x1b$B8l\x1b(B\"",
        "1",
    )
    .await;
    for (keys, response) in [
        (
            &b"windows-1251 SUBJECT \"\xcc\xc8\xd0\""[..],
            "* SEARCH 2\r",
        ),
        (b"ISO-8859-1 TEXT \"CAF\xc9\"", "* SEARCH 2\r"),
        (b"UTF-8 TEXT \"\xc9\"", "a BAD"),
    ] {
        client
            .send([b"a SEARCH CHARSET ", keys, b"\r\n"].concat())
            .await;
        assert!(client.responses().await.starts_with(response));
    }
}

#[tokio::test]
async fn fields_match_as_they_are_read_and_not_as_they_are_written() {
    let (_, mut client) = World::with_messages(0).await;
    let message = "From: <ann (home) @ x.test>, \"Doe, J\" <j@x.test>\r\nTo: bob@x.test\r\n\
                   Cc: <>\r\nSubject: one\r\n\ttwo  three \u{fb01}n Straße\r\n\r\n";
    client.append("INBOX", message).await;
    for (keys, expected) in [
        ("FROM ann@x.test", "1"),
        (r#"FROM "Doe, J <j@" FROM "\"Doe, J\" <j@""#, "1"),
        ("TO <bob@x.test>", "1"),
        ("CC missing", ""),
        ("SUBJECT \"one two three\"", "1"),
        ("TEXT \"one two\"", "1"),
        ("SUBJECT FIN", "1"),
        ("SUBJECT strasse", ""),
        ("SENTBEFORE 1-Jan-2100", ""),
    ] {
        finds(&mut client, keys, expected).await;
    }
}

#[tokio::test]
async fn long_chains_of_keys_count_to_the_last() {
    let (_, mut client) = World::with_messages(3).await;
    for length in (28..36).chain([2000]) {
        let (ors, misses) = ("OR ".repeat(length), "9 ".repeat(length));
        finds(&mut client, &format!("{ors}{misses}2"), "2").await;
        finds(
            &mut client,
            &format!("{}BODY 3", "OR BODY x ".repeat(length)),
            "3",
        )
        .await;
        finds(
            &mut client,
            &format!("{}NOT 1", "UNSEEN ".repeat(length)),
            "2 3",
        )
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_search_ends_soon_after_its_client_has_gone() {
    let (mut world, mut client) = World::with_messages(0).await;
    for _ in 0..40 {
        client.append("INBOX", &filler(600_000)).await;
    }
    world.delay = std::time::Duration::from_secs(1);
    let mut client = world.selected().await;
    world.take_calls();
    let text = client.run("SEARCH TEXT absent").await;
    assert!(text.contains("* OK Still") && text.ends_with("* SEARCH\r\na OK Done\r\n"));
    assert!(world.take_calls().len() >= 20);

    client.send("a SEARCH TEXT absent\r\n").await;
    drop(client);
    tokio::time::sleep(std::time::Duration::from_secs(60)).await;
    assert!((1..=7).contains(&world.take_calls().len()));
}

#[tokio::test]
async fn a_name_is_found_in_an_encoded_word_with_a_bare_comma() {
    let (_, mut client) = World::with_messages(0).await;
    for name in [
        "M=65ier,_Hans",
        "Shop:_M=65ier",
        "A,_M=65ier:_B,_C",
        "Huber,_Hans",
    ] {
        let message = format!("From: a@x.test, =?utf-8?q?{name}?= <h@x.test>\r\n\r\nx");
        client.append("INBOX", &message).await;
    }
    finds(&mut client, "FROM Meier", "1 2 3").await;
    finds(&mut client, "FROM \"Meier, Hans <h@x.test>\"", "1").await;
}

#[tokio::test]
async fn text_is_found_that_the_envelope_has_no_room_for() {
    let (_, mut client) = World::with_messages(0).await;
    let list = |count| String::from_iter((0..count).map(|it| format!(" r{it}@x.test,\r\n")));
    for header in [
        "Subject: apples\r\nSubject: pears\r\n".to_string(),
        format!("Cc:{}", list(2001)),
        format!("To:{} Zoe <last@x.test>\r\n", list(12_000)),
        format!("Subject: {} plums\r\n", "x".repeat(70_000)),
        "Subject: pears\r\n".to_string(),
    ] {
        client.append("INBOX", &format!("{header}\r\nfigs")).await;
    }
    for (keys, expected) in [
        ("SUBJECT apples", "1"),
        ("SUBJECT pears NOT SUBJECT apples", "5"),
        ("CC r2000@", "2"),
        ("TO \"zoe <last@\" BODY figs", "3"),
        ("CC last@", ""),
        ("SUBJECT plums", "4"),
    ] {
        finds(&mut client, keys, expected).await;
    }
}

#[tokio::test]
async fn text_is_found_in_parts_that_the_structure_has_no_room_for() {
    let (_, mut client) = World::with_messages(0).await;
    let level = |it| format!("Content-Type: multipart/mixed; boundary=b{it}.\r\n\r\n--b{it}.\r\n");
    let part = |kind: &str, text: &str| {
        let text = STANDARD.encode(text);
        format!("Content-Type: {kind}\r\nContent-Transfer-Encoding: base64\r\n\r\n{text}\r\n")
    };
    let end = part("text/plain", "quince") + "--b0.\r\n" + &part("image/png", "medlar");
    for start in [
        String::from_iter((0..5000).map(level)),
        level(0) + &"Content-Type: message/rfc822\r\n\r\n".repeat(300),
        level(0) + &"\r\nx\r\n--b0.\r\n".repeat(9000),
    ] {
        client.append("INBOX", &(start + &end)).await;
    }
    finds(&mut client, "BODY quince", "1 2 3").await;
    finds(&mut client, "OR TEXT medlar BODY base64", "").await;
}
