//! SORT and THREAD.

use candor_mail::{Operation, Query};
use candor_protocol::imap::{SearchBudget, Settings};

use crate::support::{Client, World};

/// Each message is given by its header, with `|` between the fields. All arrive at one time.
async fn folder(headers: &[&str]) -> (World, Client) {
    let (world, mut client) = World::with_messages(0).await;
    for header in headers {
        let message = format!("{}\r\n\r\n", header.replace('|', "\r\n"));
        (client.append("INBOX \"02-Feb-2020 00:00:00 +0000\"", &message)).await;
    }
    (world, client)
}

async fn threads_are(algorithm: &str, headers: &[&str], expected: &str) {
    let (_, mut client) = folder(headers).await;
    let (command, line) = (
        format!("THREAD {algorithm} UTF-8 ALL"),
        format!("* THREAD {expected}"),
    );
    client.check(&command, &[line.trim_end(), "a OK"]).await;
}

#[tokio::test]
async fn every_key_sorts_and_ties_keep_their_order() {
    let (_, mut client) = folder(&[
        "Subject: Re: éb|From: Zoe <a@x>|To: b@x|Cc: <>|Date: 2 Feb 2020 03:00 +0200",
        "Subject: [list] Éa|From: =?utf-8?q?al?= <C@x>|To: Zed <a@x>|Cc: group: z@x;",
        "Subject: ÉB (fwd)|From: b@x|Cc: a@x|Date: 1 Feb 1960 23:00 +0000",
        "Subject: é|Date: unreadable",
    ])
    .await;
    for (keys, expected) in [
        ("ARRIVAL", "1 2 3 4"),
        ("REVERSE ARRIVAL", "1 2 3 4"),
        ("DATE", "3 2 4 1"),
        ("SIZE", "4 3 2 1"),
        ("SUBJECT", "4 2 1 3"),
        ("REVERSE SUBJECT", "1 3 2 4"),
        ("SUBJECT REVERSE SUBJECT DATE", "4 2 3 1"),
        ("FROM", "4 1 3 2"),
        ("TO", "3 4 2 1"),
        ("CC", "1 4 3 2"),
        ("DISPLAYFROM", "4 2 3 1"),
        ("DISPLAYTO", "3 4 1 2"),
    ] {
        let (command, line) = (
            format!("SORT ({keys}) UTF-8 ALL"),
            format!("* SORT {expected}"),
        );
        client.check(&command, &[&line, "a OK"]).await;
    }
    client
        .check("SORT (DATE) odd ALL", &["a NO [BADCHARSET"])
        .await;
    for command in [
        "SORT () UTF-8 ALL",
        "SORT (REVERSE) UTF-8 ALL",
        "THREAD ODD UTF-8 ALL",
    ] {
        client.check(command, &["a BAD"]).await;
    }
}

#[tokio::test]
async fn ordered_subject_puts_all_under_the_earliest() {
    let headers = [
        "Subject: a",
        "Subject: b",
        "Subject: Re: A|Date: 1 Feb 2020 00:00 +0000",
        "Subject: a",
        "Subject: b",
    ];
    threads_are("ORDEREDSUBJECT", &headers, "(3 (1)(4))(2 5)").await;
    threads_are("ORDEREDSUBJECT", &[], "").await;
}

#[tokio::test]
async fn references_link_across_gaps_loops_and_shared_identifiers() {
    let (a, b) = ("Message-ID: <a@x>", "Message-ID: <b@x>|References: <a@x>");
    let cases: [(&[&str], _); 8] = [
        (
            &[a, b, "In-Reply-To: <b@x> <a@x>", "References: <a@x>"],
            "(1 (2 3)(4))",
        ),
        (
            &[a, "References: <a@x> <gone@x>|In-Reply-To: <odd@x>"],
            "(1 2)",
        ),
        (&[b, "References: <a@x> <gone@x>"], "((1)(2))"),
        (&[b], "(1)"),
        (&[a, a, b], "(1 3)(2)"),
        (&["Message-ID: <a@x>|References: <a@x>"], "(1)"),
        (&[b, "Message-ID: <a@x>|References: <b@x>"], "(2 1)"),
        (
            &["References: <b@x> <a@x>", a, "Message-ID: <b@x>"],
            "(2 1)(3)",
        ),
    ];
    for (headers, expected) in cases {
        threads_are("REFERENCES", headers, expected).await;
    }
}

#[tokio::test]
async fn references_join_threads_of_one_subject() {
    let (first, reply) = ("Subject: s", "Subject: Re: s");
    let (orphan, other) = (
        "Subject: s|References: <a@x>",
        "Subject: s|References: <b@x>",
    );
    let cases: [(&[&str], _); 4] = [
        (&[reply, first], "(2 1)"),
        (&[first, reply, first, reply], "((1 2)(3)(4))"),
        (&[first, orphan, other, orphan, other], "((1)(2)(3)(4)(5))"),
        (&["Subject: Re:", "Subject:"], "(1)(2)"),
    ];
    for (headers, expected) in cases {
        threads_are("REFERENCES", headers, expected).await;
    }
}

#[tokio::test]
async fn envelopes_are_enough_to_sort_and_thread() {
    let (world, mut client) = World::with_messages(3).await;
    world.take_calls();
    client
        .run("SORT (SUBJECT FROM DATE) UTF-8 SUBJECT number")
        .await;
    client.run("THREAD REFERENCES UTF-8 NOT FROM x").await;
    let reads_no_text = |call: &Operation| {
        matches!(
            call,
            Operation::Query(Query::Messages {
                content_bytes: 0,
                ..
            })
        )
    };
    assert!(world.take_calls().iter().all(reads_no_text));
}

#[tokio::test]
async fn a_folder_beyond_the_memory_limit_is_refused_and_a_part_of_it_is_not() {
    let (world, mut client) = World::with_messages(2).await;
    for _ in 0..11 {
        client.run("COPY 1:* INBOX").await;
    }
    let settings = Settings {
        searches: SearchBudget::new(1, 200_000),
        ..Settings::default()
    };
    let mut client = world.connect(settings).await;
    client.log_in().await;
    client.run("SELECT INBOX").await;
    for command in ["SORT (SUBJECT) UTF-8 ALL", "THREAD REFERENCES UTF-8 ALL"] {
        client.check(command, &["a NO [LIMIT]"]).await;
    }
    let ends = ["* ESEARCH (TAG \"a\") MIN 2 MAX 1999", "a OK"];
    (client.check(
        "SORT RETURN (MIN MAX) (REVERSE SUBJECT) UTF-8 1:2000",
        &ends,
    ))
    .await;
}
