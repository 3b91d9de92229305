//! ESEARCH, and the saved result `$`.

use std::sync::atomic::Ordering::Relaxed;

use crate::support::{Client, World};

async fn returns(client: &mut Client, command: &str, expected: &str) {
    let line = format!("* ESEARCH (TAG \"a\") {expected}");
    client.check(command, &[line.trim_end(), "a OK"]).await;
}

async fn has_saved(client: &mut Client, uids: &str) {
    let line = format!("* SEARCH {uids}");
    for command in ["UID SEARCH $", "UID SEARCH UID $ LARGER 0"] {
        client.check(command, &[line.trim_end(), "a OK"]).await;
    }
}

/// With the UIDs 2 to 6.
async fn five_messages() -> (World, Client) {
    let (world, mut client) = World::with_messages(6).await;
    client.run(r"STORE 1 FLAGS \Deleted").await;
    client.run("EXPUNGE").await;
    (world, client)
}

#[tokio::test]
async fn a_search_returns_just_what_was_asked_for() {
    let (_, mut client) = five_messages().await;
    for (command, expected) in [
        ("SEARCH RETURN () NOT 3", "ALL 1:2,4:5"),
        (
            "UID SEARCH RETURN (COUNT ALL MAX MIN) NOT 2",
            "UID MIN 2 MAX 6 ALL 2,4:6 COUNT 4",
        ),
        ("SEARCH RETURN (MIN MAX ALL) 9", ""),
        ("SEARCH RETURN (COUNT) CHARSET UTF-8 9", "COUNT 0"),
        (
            "SORT RETURN (MIN MAX ALL) (REVERSE SUBJECT) UTF-8 1:3",
            "MIN 3 MAX 1 ALL 3,2,1",
        ),
    ] {
        returns(&mut client, command, expected).await;
    }
    client.check("SEARCH RETURN (ODD) ALL", &["a BAD"]).await;
}

#[tokio::test]
async fn in_rev2_a_search_has_only_the_extended_response() {
    let (world, _) = five_messages().await;
    let mut client = world.logged_in().await;
    client.run("ENABLE IMAP4rev2").await;
    client.run("SELECT INBOX").await;
    returns(&mut client, "UID SEARCH ALL", "UID ALL 2:6").await;
    client
        .check("SORT (SIZE) UTF-8 1", &["* SORT 1", "a OK"])
        .await;
}

#[tokio::test]
async fn the_modseq_key_enables_condstore_and_gives_the_highest_returned() {
    let (_, mut client) = five_messages().await;
    assert!(
        client
            .run("SEARCH MODSEQ 0")
            .await
            .contains("* SEARCH 1 2 3 4 5 (MODSEQ ")
    );
    let mut modseqs = Vec::new();
    for number in [4, 2, 3] {
        let text = client.run(&format!("STORE {number} +FLAGS \\Seen")).await;
        let (_, rest) = text.split_once("MODSEQ (").unwrap();
        modseqs.push(rest.split_once(')').unwrap().0.to_owned());
    }
    let [first, second, third] = &modseqs[..] else {
        unreachable!();
    };
    let key = format!(r#"MODSEQ "/flags/\\seen" all {first}"#);
    let ends = format!("MIN 2 MAX 4 MODSEQ {second}");
    returns(
        &mut client,
        &format!("SEARCH RETURN (MIN MAX) {key}"),
        &ends,
    )
    .await;
    for (command, line) in [
        (
            format!("SEARCH SEEN MODSEQ {second}"),
            format!("* SEARCH 2 3 (MODSEQ {third})"),
        ),
        (
            format!("SEARCH 2:4 NOT MODSEQ {second}"),
            format!("* SEARCH 4 (MODSEQ {first})"),
        ),
        (
            format!("SORT (SIZE) UTF-8 {key}"),
            format!("* SORT 2 3 4 (MODSEQ {third})"),
        ),
        (format!("SEARCH 1 {key}"), "* SEARCH".to_owned()),
    ] {
        client.check(&command, &[&line, "a OK"]).await;
    }
}

#[tokio::test]
async fn every_command_takes_the_saved_result_in_either_numbering() {
    let (_, mut client) = five_messages().await;
    client.run("CREATE other").await;
    client.check("SEARCH RETURN (SAVE) 2,4", &["a OK"]).await;
    for command in ["FETCH $ UID", "UID FETCH $ UID"] {
        let fetched = ["* 2 FETCH (UID 3)", "* 4 FETCH (UID 5)", "a OK"];
        client.check(command, &fetched).await;
    }
    client
        .check("SEARCH 1,$", &["* SEARCH 1 2 4", "a OK"])
        .await;
    assert!(client.run("COPY $ other").await.contains(" 3,5 1:2]"));
    client.run(r"STORE $ +FLAGS \Deleted").await;
    client
        .check("SEARCH DELETED", &["* SEARCH 2 4", "a OK"])
        .await;
    client.run("UID SEARCH RETURN (SAVE) $ 1:3").await;
    assert_eq!(
        client.run("UID EXPUNGE $").await.matches("EXPUNGE").count(),
        1
    );
    client.run("SORT RETURN (SAVE) (DATE) UTF-8 UID 2,6").await;
    assert!(client.run("MOVE $ other").await.contains(" 2,6 3:4]"));
    client
        .check("UID SEARCH ALL", &["* SEARCH 4 5", "a OK"])
        .await;
}

#[tokio::test]
async fn an_empty_saved_result_is_no_error_even_in_an_empty_folder() {
    for count in [0, 2] {
        let (_, mut client) = World::with_messages(count).await;
        for command in [
            "FETCH $ UID",
            "STORE $ FLAGS x",
            "COPY $ INBOX",
            "MOVE $ INBOX",
            "EXPUNGE $",
        ] {
            client
                .check(&format!("UID {command}"), &["a OK Done"])
                .await;
            if command != "EXPUNGE $" {
                client.check(command, &["a OK Done"]).await;
            }
        }
    }
}

#[tokio::test]
async fn the_saved_result_is_kept_and_reset_by_the_rules() {
    let (world, mut client) = five_messages().await;
    for (command, saved) in [
        ("SEARCH RETURN (SAVE MIN) 2:4", "3"),
        ("SEARCH RETURN (SAVE MIN MAX) 2:4", "3 5"),
        ("SEARCH RETURN (SAVE MAX COUNT) 2:4", "3 4 5"),
        ("SEARCH RETURN (ALL) 1", "3 4 5"),
        ("SEARCH RETURN (SAVE) ODD", "3 4 5"),
        ("SEARCH CHARSET odd ALL", "3 4 5"),
        ("SEARCH RETURN (SAVE) CHARSET odd ALL", ""),
        ("SEARCH RETURN (SAVE) 1", "2"),
        ("EXAMINE INBOX", ""),
        ("SEARCH RETURN (SAVE) 1:2", "2 3"),
    ] {
        client.ask(command).await;
        has_saved(&mut client, saved).await;
    }
    let mut other = world.selected().await;
    other.run(r"STORE 1 FLAGS \Deleted").await;
    other.run("EXPUNGE").await;
    client
        .check("FETCH $ UID", &["* 2 FETCH (UID 3)", "a OK"])
        .await;
    client.run("NOOP").await;
    client
        .check("FETCH $ UID", &["* 1 FETCH (UID 3)", "a OK"])
        .await;
    world.fail_after(0);
    client
        .check("SEARCH RETURN (SAVE) ALL", &["a NO [UNAVAILABLE]"])
        .await;
    world.recover();
    has_saved(&mut client, "").await;
}

#[tokio::test]
async fn a_search_that_is_not_let_in_or_is_over_a_limit_empties_the_saved_result() {
    let (world, mut client) = five_messages().await;
    for (is_busy, key, answer) in [
        (true, "ALL".to_owned(), "a NO [UNAVAILABLE]"),
        (false, "NOT ".repeat(200) + "ALL", "a NO [LIMIT]"),
        (false, "ALL ".repeat(5000) + "ALL", "a NO [LIMIT]"),
        (false, "KEYWORD k ".repeat(300) + "ALL", "a NO [LIMIT]"),
        (false, "SUBJECT {70000}".to_owned(), "a NO [LIMIT]"),
    ] {
        for verb in [
            "SEARCH RETURN (SAVE)",
            "uid sort return (min save) (DATE) UTF-8",
        ] {
            client.run("SEARCH RETURN (SAVE) 1").await;
            world.is_busy.store(is_busy, Relaxed);
            client.check(&format!("{verb} {key}"), &[answer]).await;
            world.is_busy.store(false, Relaxed);
            has_saved(&mut client, "").await;
        }
    }
}
