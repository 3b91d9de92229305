//! A conditional STORE names each message that it did not change.

use candor_mail::Operation;

use crate::support::{World, message};

#[tokio::test]
async fn a_message_of_whose_expunge_the_client_has_not_been_told_counts_as_modified() {
    for (command, code) in [
        ("UID STORE 2", "[MODIFIED 2]"),
        ("UID STORE 1:*", "[MODIFIED 2]"),
        ("UID STORE $", "[MODIFIED 2]"),
        ("STORE $", "[MODIFIED 2]"),
        ("UID STORE 1,3", "Done"),
    ] {
        let (world, mut client) = World::with_messages(3).await;
        client.run("SEARCH RETURN (SAVE) 2").await;
        let mut other = world.selected().await;
        other.run(r"STORE 2 +FLAGS \Deleted").await;
        other.run("EXPUNGE").await;
        // The session hears of the expunge here, and may not pass it on.
        assert!(!client.run("FETCH 1 FLAGS").await.contains("2 EXPUNGE"));
        let text = client
            .run(&format!("{command} (UNCHANGEDSINCE 99) +FLAGS mine"))
            .await;
        assert!(text.contains(&format!("a OK {code}")), "{command}: {text}");
    }
}

#[tokio::test]
async fn a_conflict_on_new_mail_is_named_though_the_reply_has_no_news() {
    for can_catch_up in [true, false] {
        let (world, mut client) = World::with_messages(1).await;
        world.logged_in().await.append("INBOX", &message(2)).await;
        world.meddle(move |mail, request| {
            let is_change = matches!(request.operation, Operation::Change(_));
            let mut reply = mail.call(request)?;
            reply.news.take_if(|_| is_change);
            (is_change || can_catch_up)
                .then_some(reply)
                .ok_or(candor_mail::Refusal::Unavailable)
        });
        let set = if can_catch_up { "2:9" } else { "2" };
        let text = client
            .run(&format!("UID STORE {set} (UNCHANGEDSINCE 1) +FLAGS mine"))
            .await;
        assert!(text.contains("a OK [MODIFIED 2]"), "{text}");
    }
}

#[tokio::test]
async fn a_node_that_has_not_heard_of_the_level_gives_the_same_mailboxid() {
    let mut world = World::new();
    let mut informed = world.logged_in().await;
    let created = informed.run("CREATE Work").await;
    let id = &created[created.find("MAILBOXID").unwrap()..created.find(']').unwrap()];
    world.level = 4;
    let mut client = world.logged_in().await;
    for command in [
        "STATUS Work (MAILBOXID)",
        r#"LIST "" Work RETURN (STATUS (MAILBOXID))"#,
        "SELECT Work",
    ] {
        assert!(client.run(command).await.contains(id), "{command}");
    }
}
