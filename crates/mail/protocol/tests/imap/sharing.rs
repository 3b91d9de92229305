//! Several sessions on one folder.

use candor_mail::{Expunged, News, UidSet};

use crate::support::{Client, World, message};

async fn expunge(client: &mut Client, uids: &str) {
    client
        .run(&format!(r"UID STORE {uids} +FLAGS \Deleted"))
        .await;
    client.run(&format!("UID EXPUNGE {uids}")).await;
}

/// Doubles the folder again and again.
async fn grow(client: &mut Client, doublings: usize) {
    for _ in 0..doublings {
        client.run("COPY 1:* INBOX").await;
    }
}

#[tokio::test]
async fn each_change_of_another_session_is_told_once() {
    let (world, mut watcher) = World::with_messages(2).await;
    let mut other = world.selected().await;
    other.append("INBOX", &message(3)).await;
    other.run(r"STORE 2 FLAGS \Seen").await;
    expunge(&mut other, "1").await;
    let news = [
        "* 3 EXISTS",
        r"* 2 FETCH (UID 2 FLAGS (\Seen))",
        "* 1 EXPUNGE",
        "a OK",
    ];
    watcher.check("NOOP", &news).await;
    other.run(r"UID STORE 2 FLAGS \Draft").await;
    watcher
        .check("FETCH 1 FLAGS", &[r"* 1 FETCH (FLAGS (\Draft))", "a OK"])
        .await;
    watcher.check("CHECK", &["a OK"]).await;
}

#[tokio::test]
async fn uid_commands_and_searches_see_mail_that_was_not_yet_announced() {
    let (world, mut client) = World::with_messages(1).await;
    let mut other = world.logged_in().await;
    let copied = format!("a OK [COPYUID {} 10 1]", {
        other.run("CREATE Kept").await;
        other.uid_validity("Kept").await
    });
    let steps: [(&str, &[&str]); 11] = [
        ("UID FETCH 2 UID", &["* 2 FETCH (UID 2)", "a OK"]),
        ("UID FETCH * UID", &["* 3 FETCH (UID 3)", "a OK"]),
        ("UID FETCH 4:* UID", &["* 4 FETCH (UID 4)", "a OK"]),
        ("UID FETCH 9999999:* UID", &["* 5 FETCH (UID 5)", "a OK"]),
        ("SEARCH *", &["* SEARCH 6", "a OK"]),
        ("SEARCH BODY 7", &["* SEARCH 7", "a OK"]),
        (
            r"UID STORE 8 FLAGS \Seen",
            &[r"* 8 FETCH (UID 8 FLAGS (\Seen))", "a OK"],
        ),
        (
            r"UID STORE * FLAGS \Seen",
            &[r"* 8 FETCH (UID 8 FLAGS (\Seen))", "a OK"],
        ),
        ("UID COPY 10:4294967295 Kept", &[&copied]),
        ("SEARCH UNSEEN 8:*", &["* SEARCH 9 10 11", "a OK"]),
        ("FETCH 12 UID", &["* 12 FETCH (UID 12)", "a OK"]),
    ];
    for (count, (command, responses)) in (2..).zip(steps) {
        other.append("INBOX", &message(count)).await;
        let exists = format!("* {count} EXISTS");
        client
            .check(command, &[&[exists.as_str()], responses].concat())
            .await;
    }
}

#[tokio::test]
async fn a_star_by_sequence_spares_mail_that_the_client_has_not_heard_of() {
    let (world, mut client) = World::with_messages(1).await;
    world.logged_in().await.append("INBOX", &message(2)).await;
    client
        .check(r"STORE 1:* FLAGS.SILENT \Deleted", &["* 2 EXISTS", "a OK"])
        .await;
    client.check("EXPUNGE", &["* 1 EXPUNGE", "a OK"]).await;
}

#[tokio::test]
async fn a_star_by_uid_falls_to_the_last_message_that_exists() {
    let (world, mut client) = World::with_messages(3).await;
    expunge(&mut world.selected().await, "3").await;
    client
        .check(
            "UID FETCH * UID",
            &["* 2 FETCH (UID 2)", "* 3 EXPUNGE", "a OK"],
        )
        .await;
}

#[tokio::test]
async fn expunges_wait_while_sequence_numbers_are_in_use() {
    let (world, mut client) = World::with_messages(3).await;
    expunge(&mut world.selected().await, "2").await;
    let others = [
        "* 1 FETCH (UID 1)",
        "* 3 FETCH (UID 3)",
        "a NO [EXPUNGEISSUED]",
    ];
    client.check("FETCH 1:3 UID", &others).await;
    let fewer = ["* SEARCH 1 3", "a OK [EXPUNGEISSUED]"];
    client.check("SEARCH ALL", &fewer).await;
    client.check("UID SEARCH 3", &["* SEARCH 3", "a OK"]).await;
    client
        .check(r"STORE 2 +FLAGS.SILENT \Seen", &["a OK"])
        .await;
    client
        .check(r"STORE 2 +FLAGS \Seen", &["a NO [EXPUNGEISSUED]"])
        .await;
    let partly = [r"* 3 FETCH (UID 3 FLAGS (\Seen))", "a NO [EXPUNGEISSUED]"];
    client.check(r"STORE 2:3 +FLAGS \Seen", &partly).await;
    client.check("FETCH oops", &["a BAD"]).await;
    client.check("NOOP", &["* 2 EXPUNGE", "a OK"]).await;
    client
        .check("FETCH 2 UID", &["* 2 FETCH (UID 3)", "a OK"])
        .await;
}

#[tokio::test]
async fn nothing_is_copied_by_sequence_if_one_message_is_gone() {
    let (world, mut client) = World::with_messages(3).await;
    let mut other = world.selected().await;
    expunge(&mut other, "3").await;
    client
        .check("COPY 1:3 INBOX", &["* 3 EXPUNGE", "a NO [EXPUNGEISSUED]"])
        .await;
    expunge(&mut other, "2").await;
    client
        .check("MOVE 2 INBOX", &["* 2 EXPUNGE", "a NO [EXPUNGEISSUED]"])
        .await;
    client.check("SEARCH ALL", &["* SEARCH 1", "a OK"]).await;
}

#[tokio::test]
async fn a_move_within_the_folder_ends_with_its_count() {
    let (_, mut client) = World::with_messages(2).await;
    let text = client.run("MOVE 1 INBOX").await;
    let end = " 1 3] Moved\r\n* 1 EXPUNGE\r\n* 2 EXISTS\r\na OK Done\r\n";
    assert!(text.ends_with(end), "{text}");
}

#[tokio::test]
async fn a_silent_store_does_not_hide_another_sessions_change() {
    let (world, mut client) = World::with_messages(1).await;
    world.selected().await.run(r"STORE 1 +FLAGS \Flagged").await;
    let both = r"* 1 FETCH (UID 1 FLAGS (\Flagged \Seen))";
    client
        .check(r"STORE 1 +FLAGS.SILENT \Seen", &[both, "a OK"])
        .await;
}

#[tokio::test]
async fn a_silent_store_that_changes_nothing_does_not_hide_another_sessions_change() {
    let (world, mut client) = World::with_messages(1).await;
    world
        .selected()
        .await
        .run(r"STORE 1 +FLAGS (\Flagged \Seen)")
        .await;
    let both = r"* 1 FETCH (UID 1 FLAGS (\Flagged \Seen))";
    client
        .check(r"STORE 1 +FLAGS.SILENT \Seen", &[both, "a OK"])
        .await;
}

#[tokio::test]
async fn news_too_long_for_one_reply_is_told_in_full_and_once() {
    let (world, mut watcher) = World::with_messages(1).await;
    let mut other = world.selected().await;
    grow(&mut other, 14).await;
    let fetched = watcher.run("UID FETCH 1:* FLAGS").await;
    assert_eq!(fetched.matches("FLAGS ()").count(), 1 << 14);

    other
        .check(r"STORE 1:* +FLAGS.SILENT \Seen", &["a OK"])
        .await;
    world.take_calls();
    assert_eq!(
        watcher.run("NOOP").await.matches(r"FLAGS (\Seen)").count(),
        1 << 14
    );
    assert!(
        world.take_calls().len() > 1,
        "the news was meant to be incomplete"
    );

    let stored = other.run("STORE 1:* FLAGS ()").await;
    assert_eq!(stored.matches("FLAGS ()").count(), 1 << 14);
    let searched = watcher.run("SEARCH SEEN").await;
    assert_eq!(searched.matches("FLAGS ()").count(), 1 << 14);
    assert!(searched.contains("* SEARCH\r\n"));
}

#[tokio::test]
async fn expunges_are_worked_out_when_their_record_is_lost() {
    let (world, mut client) = World::with_messages(3).await;
    expunge(&mut world.selected().await, "1,3").await;
    world.meddle(|mail, request| {
        let mut reply = mail.call(request)?;
        if let Some(News::Changes(changes)) = &mut reply.news {
            changes.expunged = Expunged::AllBut(UidSet::from([2]));
        }
        Ok(reply)
    });
    client
        .check("NOOP", &["* 3 EXPUNGE", "* 1 EXPUNGE", "a OK"])
        .await;
}

#[tokio::test]
async fn the_session_ends_with_its_folder_but_first_confirms_a_saved_change() {
    let (world, mut reader) = World::with_messages(1).await;
    let mut writer = world.selected().await;
    world.meddle(|mail, request| {
        let mut reply = mail.call(request)?;
        reply.news = Some(News::FolderGone);
        Ok(reply)
    });
    reader.check("SEARCH ALL", &["* BYE"]).await;
    writer.check("CREATE Kept", &["a OK"]).await;
    assert!(writer.responses().await.starts_with("* BYE"));
}

#[tokio::test]
async fn a_star_in_a_change_reaches_no_message_that_the_client_did_not_name() {
    for command in [
        r"UID STORE 3:* FLAGS \Seen",
        "UID MOVE 3:* INBOX",
        "UID COPY * INBOX",
    ] {
        let (world, mut client) = World::with_messages(3).await;
        client.check(r"STORE 4:* FLAGS \Seen", &["a BAD"]).await;
        let mut other = world.selected().await;
        other.run(r"STORE 3 FLAGS \Deleted").await;
        other.run("EXPUNGE").await;
        client.check(command, &["* 3 EXPUNGE", "a OK Done"]).await;
        client
            .check("UID SEARCH UNSEEN", &["* SEARCH 1 2", "a OK"])
            .await;
        // The client has been told now, so the range includes the last message, as RFC 9051 says.
        client.run(r"UID STORE 3:* FLAGS \Seen").await;
        client
            .check("UID SEARCH UNSEEN", &["* SEARCH 1", "a OK"])
            .await;
    }
}

#[tokio::test]
async fn a_star_by_uid_spares_mail_that_the_client_has_not_heard_of() {
    for (set, unseen) in [
        ("1:*", "* SEARCH 3 4 5"),
        ("*", "* SEARCH 1 3 4 5"),
        // It has heard of that one on another connection.
        ("4:*", "* SEARCH 1 2 3 5"),
        ("9:*", "* SEARCH 1 2 3 4 5"),
        ("1:*,4,900", "* SEARCH 3 5"),
        // Each range reaches what it would reach alone.
        ("1:*,200:*", "* SEARCH 3 4 5"),
        ("200:*,*:4,2:*", "* SEARCH 1 3 5"),
        ("3:*,5:*", "* SEARCH 1 2 4"),
        ("*,4:*", "* SEARCH 1 3 5"),
        ("9:*,*:*", "* SEARCH 1 3 4 5"),
    ] {
        let (world, mut client) = World::with_messages(2).await;
        let mut other = world.logged_in().await;
        for number in 3..=5 {
            other.append("INBOX", &message(number)).await;
        }
        client.run(&format!(r"UID STORE {set} FLAGS \Seen")).await;
        client.check("UID SEARCH UNSEEN", &[unseen, "a OK"]).await;
    }
}

#[tokio::test]
async fn a_star_by_uid_spares_the_first_message_of_a_folder_that_seemed_empty() {
    let (world, mut client) = World::with_messages(0).await;
    world.logged_in().await.append("INBOX", &message(1)).await;
    client.run(r"UID STORE 1:* FLAGS \Seen").await;
    let unseen = ["* SEARCH 1", "a OK"];
    client.check("UID SEARCH UNSEEN", &unseen).await;
}
