//! Where one extension meets another. A new folder has MODSEQ 1.

use crate::support::{Client, World};

async fn enabled(world: &World, extensions: &str) -> Client {
    let mut client = world.logged_in().await;
    client.run(&format!("ENABLE {extensions}")).await;
    client.run("SELECT INBOX").await;
    client
}

#[tokio::test]
async fn a_saved_result_loses_what_has_vanished_and_does_not_follow_a_move() {
    let (world, mut other) = World::with_messages(3).await;
    let mut client = enabled(&world, "QRESYNC").await;
    client.run("SEARCH RETURN (SAVE) 1:2").await;
    other.run("UID MOVE 1 INBOX").await;
    let expected = [
        "* 4 EXISTS",
        "* 2 FETCH (UID 2 MODSEQ (3))",
        "* VANISHED 1",
        "a OK [HIGHESTMODSEQ",
    ];
    (client.check("UID FETCH $ UID (CHANGEDSINCE 1 VANISHED)", &expected)).await;
    assert!(client.run("MOVE $ INBOX").await.contains(" 2 5] Moved"));
    client.check("FETCH $ UID", &["a OK Done"]).await;
}

#[tokio::test]
async fn binary_tells_the_modseq_of_the_seen_flag_that_it_sets() {
    let (world, _) = World::with_messages(1).await;
    let mut client = enabled(&world, "CONDSTORE").await;
    let expected = [
        r"* 1 FETCH (MODSEQ (3) UID 1 FLAGS (\Seen) BINARY[1]<0> {4}",
        "body)",
        "a OK Done",
    ];
    (client.check("FETCH 1 BINARY[1]<0.4> (CHANGEDSINCE 1)", &expected)).await;
    client.check("NOOP", &["a OK Done"]).await;
}

#[tokio::test]
async fn listing_the_highest_modseq_enables_condstore() {
    let (_, mut client) = World::with_messages(1).await;
    let expected = [
        r#"* LIST (\HasNoChildren) "/" INBOX"#,
        "* STATUS INBOX (HIGHESTMODSEQ 2)",
        "* OK [HIGHESTMODSEQ 2] Told up to here",
        "a OK",
    ];
    let list = r#"LIST "" * RETURN (STATUS (HIGHESTMODSEQ))"#;
    client.check(list, &expected).await;
    let expected = ["* 1 FETCH (UID 1 MODSEQ (3))", "a OK"];
    client
        .check("STORE 1 +FLAGS.SILENT \\Seen", &expected)
        .await;
}

#[tokio::test(start_paused = true)]
async fn idle_follows_a_renamed_folder_and_tells_imap4rev2_of_nothing_recent() {
    let (world, mut other) = World::with_messages(1).await;
    other.run("CREATE Old").await;
    let mut client = enabled(&world, "IMAP4rev2").await;
    client.run("SELECT Old").await;
    client.sees_recent = true;
    client.send("a IDLE\r\n").await;
    assert_eq!(client.line().await, "+ Idling\r\n");
    other.run("RENAME Old New").await;
    other.run("COPY 1 New").await;
    assert_eq!(client.line().await, "* 1 EXISTS\r\n");
    client.send("DONE\r\n").await;
    assert_eq!(client.responses().await, "a OK Done\r\n");
}

/// An idling client may take any MODSEQ that it sees for the point to resume from.
#[tokio::test(start_paused = true)]
async fn idle_tells_an_expunge_before_any_later_modseq_even_if_the_news_breaks_off() {
    let (world, mut other) = World::with_messages(1).await;
    for _ in 0..14 {
        other.run("COPY 1:* INBOX").await;
    }
    let mut client = enabled(&world, "QRESYNC").await;
    other.run(r"STORE 1 FLAGS.SILENT \Deleted").await;
    other.run("EXPUNGE").await;
    other.run(r"STORE 1:* FLAGS.SILENT \Seen").await;
    world.fail_after(1);
    client.send("a IDLE\r\n").await;
    assert_eq!(client.line().await, "+ Idling\r\n");
    assert_eq!(client.line().await, "* VANISHED 1\r\n");
    world.recover();
    for number in 1..1 << 14 {
        assert!(
            client
                .line()
                .await
                .starts_with(&format!("* {number} FETCH"))
        );
    }
    client.send("DONE\r\n").await;
    let end = client.responses().await;
    assert_eq!(end, "a OK [HIGHESTMODSEQ 19] Done\r\n");
}
