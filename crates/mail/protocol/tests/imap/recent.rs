//! \Recent, and IMAP4rev2, which has none.

use std::time::Duration;

use crate::support::{Client, World, message};

async fn session(world: &World) -> Client {
    let mut client = world.logged_in().await;
    client.sees_recent = true;
    client
}

async fn deliver(world: &World, count: usize) {
    let mut client = world.logged_in().await;
    for number in 0..count {
        client.append("INBOX", &message(number)).await;
    }
}

async fn check_unclaimed(world: &World, count: u32) {
    let status = format!("* STATUS INBOX (RECENT {count})");
    let mut client = session(world).await;
    (client.check("STATUS INBOX (RECENT)", &[&status, "a OK"])).await;
}

#[tokio::test]
async fn a_message_is_recent_in_the_first_session_that_selects_it_and_examine_takes_nothing() {
    let world = World::new();
    deliver(&world, 2).await;
    let (mut first, mut second) = (session(&world).await, session(&world).await);
    assert!(second.run("EXAMINE INBOX").await.contains("* 2 RECENT"));
    check_unclaimed(&world, 2).await;
    assert!(first.run("SELECT INBOX").await.contains("* 2 RECENT"));
    check_unclaimed(&world, 0).await;
    assert!(second.run("SELECT INBOX").await.contains("* 0 RECENT"));

    deliver(&world, 1).await;
    let expected = [
        "* 3 EXISTS",
        "* 1 RECENT",
        "* 2 FETCH (UID 2 FLAGS ())",
        r"* 3 FETCH (UID 3 FLAGS (\Recent))",
        "a OK",
    ];
    second.check("UID FETCH 2:* FLAGS", &expected).await;
    first.check("NOOP", &["* 3 EXISTS", "a OK"]).await;
    assert!(first.run("SELECT INBOX").await.contains("* 0 RECENT"));
}

#[tokio::test]
async fn the_flag_outlasts_a_store_is_found_by_search_and_is_counted_anew_after_an_expunge() {
    let (world, mut other) = World::with_messages(1).await;
    let mut client = session(&world).await;
    deliver(&world, 2).await;
    client.run("SELECT INBOX").await;
    let expected = [r"* 2 FETCH (UID 2 FLAGS (\Seen \Recent))", "a OK"];
    client.check(r"STORE 2 FLAGS \Seen", &expected).await;
    for (keys, found) in [
        ("RECENT", "2 3"),
        ("NEW", "3"),
        ("OLD", "1"),
        ("OR OLD NEW SUBJECT number", "1 3"),
    ] {
        let found = format!("* SEARCH {found}");
        (client.check(&format!("SEARCH {keys}"), &[&found, "a OK"])).await;
    }
    other.run("CREATE Kept").await;
    other.run("UID MOVE 3 Kept").await;
    (client.check("NOOP", &["* 3 EXPUNGE", "* 1 RECENT", "a OK"])).await;
    assert!(client.run("SELECT Kept").await.contains("* 1 RECENT"));
}

#[tokio::test]
async fn a_read_only_session_and_one_that_has_turned_to_imap4rev2_claim_no_arrivals() {
    let world = World::new();
    let (mut reader, mut turned) = (session(&world).await, world.selected().await);
    reader.run("EXAMINE INBOX").await;
    turned.run("ENABLE IMAP4rev2").await;
    deliver(&world, 1).await;
    (reader.check("NOOP", &["* 1 EXISTS", "* 1 RECENT", "a OK"])).await;
    turned.run("NOOP").await;
    check_unclaimed(&world, 1).await;
}

#[tokio::test(start_paused = true)]
async fn a_read_that_is_under_way_when_idle_ends_still_brings_its_claim() {
    let mut world = World::new();
    let mut sender = world.logged_in().await;
    world.delay = Duration::from_secs(1);
    let mut client = session(&world).await;
    client.run("SELECT INBOX").await;
    client.send("a IDLE\r\n").await;
    tokio::time::sleep(2 * world.delay).await;
    sender.append("INBOX", &message(1)).await;
    tokio::time::sleep(world.delay / 2).await;
    client.send("DONE\r\n").await;
    let text = client.responses().await;
    assert!(text.contains("* 1 EXISTS\r\n* 1 RECENT\r\n"), "{text}");
}

#[tokio::test]
async fn imap4rev2_lists_the_selected_folder_and_neither_shows_nor_claims_recent() {
    let world = World::new();
    deliver(&world, 1).await;
    let mut client = session(&world).await;
    (client.check("ENABLE imap4REV2", &["* ENABLED IMAP4rev2", "a OK"])).await;
    let text = client.run("SELECT inbox").await;
    assert!(text.contains("\r\n* LIST () \"/\" INBOX\r\n"), "{text}");
    assert!(!text.contains("RECENT") && !text.contains("UNSEEN"));
    deliver(&world, 1).await;
    let expected = ["* 2 EXISTS", "* 1 FETCH (FLAGS ())", "a OK"];
    client.check("FETCH 1 FLAGS", &expected).await;
    check_unclaimed(&world, 2).await;
}

#[tokio::test]
async fn imap4rev2_gets_the_uid_with_a_change_of_flags_and_utf8_in_quoted_strings() {
    let world = World::new();
    let mut client = session(&world).await;
    client.append("INBOX", "Subject: é\r\n\r\nhi").await;
    client.run("SELECT INBOX").await;
    assert!(client.run("FETCH 1 ENVELOPE").await.contains("{2}\r\né"));
    client.run("ENABLE IMAP4rev2").await;
    assert!(client.run("FETCH 1 ENVELOPE").await.contains(" \"é\" "));
    let text = client
        .run("FETCH 1 BODY[TEXT]<0.9223372036854775807>")
        .await;
    let start = r"* 1 FETCH (UID 1 FLAGS (\Seen) BODY[TEXT]<0> {2}";
    assert!(text.starts_with(start), "{text}");
}
