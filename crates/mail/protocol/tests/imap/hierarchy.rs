//! DELETE, RENAME, special uses, and names that are not ASCII.

use crate::support::{World, message};

#[tokio::test]
async fn a_deleted_parent_is_listed_for_as_long_as_it_has_children() {
    let mut client = World::new().logged_in().await;
    for command in ["CREATE a/b", "DELETE a"] {
        client.run(command).await;
    }
    let parent = r#"* LIST (\Noselect \HasChildren) "/" a"#;
    client.check(r#"LIST "" a%"#, &[parent, "a OK"]).await;
    for (command, refusal) in [
        ("SELECT a", "a NO [NONEXISTENT]"),
        ("DELETE a", "a NO [HASCHILDREN]"),
        ("DELETE b", "a NO [NONEXISTENT]"),
        ("DELETE inbox", "a NO [CANNOT]"),
        ("RENAME a/b a", "a NO [ALREADYEXISTS]"),
        ("RENAME a a/c", "a NO [CANNOT]"),
        ("RENAME b c", "a NO [NONEXISTENT]"),
    ] {
        client.check(command, &[refusal]).await;
    }
    client.run("DELETE a/b").await;
    client.check(r#"LIST "" a*"#, &["a OK"]).await;
}

#[tokio::test]
async fn deleting_a_selected_folder_closes_it_here_and_ends_the_other_sessions() {
    let world = World::new();
    let mut client = world.logged_in().await;
    client.run("CREATE a").await;
    client.append("a", &message(1)).await;
    let mut others = Vec::new();
    for command in ["FETCH 1 BODY[]", "COPY 1 INBOX", r"STORE 1 FLAGS \Seen"] {
        let mut other = world.logged_in().await;
        other.run("SELECT a").await;
        others.push((other, command));
    }
    client.run("SELECT a").await;
    let closed = "* OK [CLOSED] The selected folder has been deleted";
    client.check("DELETE a", &[closed, "a OK"]).await;
    client.check("FETCH 1 UID", &["a BAD"]).await;
    client.run("CREATE a").await;
    client.append("a", &message(2)).await;
    for (mut other, command) in others {
        let farewell = "* BYE The selected folder has been deleted\r\n";
        assert_eq!(other.ask(command).await, farewell, "{command}");
    }
}

#[tokio::test]
async fn a_session_keeps_its_folder_through_a_rename_but_not_the_mail_of_inbox() {
    let (world, mut watcher) = World::with_messages(1).await;
    let mut client = world.logged_in().await;
    client.run("RENAME INBOX old").await;
    watcher.check("NOOP", &["* 1 EXPUNGE", "a OK"]).await;
    watcher.run("SELECT old").await;
    client.check("RENAME old older/ones/", &["a OK"]).await;
    client.append("older/ones", &message(2)).await;
    assert!(watcher.run("NOOP").await.contains("* 2 EXISTS"));
    assert_eq!(watcher.section(1, "[]").await, message(1));
}

#[tokio::test]
async fn both_revisions_reach_the_same_folder_by_any_spelling() {
    let world = World::new();
    let (mut old, mut new) = (world.logged_in().await, world.logged_in().await);
    new.run("ENABLE IMAP4rev2").await;
    let composed = "* LIST () \"/\" \"\u{e9}&\" (\"OLDNAME\" (\"e\u{301}&\"))";
    new.check("CREATE \"e\u{301}&\"", &[composed, "a OK"]).await;
    assert!(new.run("SELECT \"e\u{301}&\"").await.contains(composed));
    let listed = r#"* LIST (\HasNoChildren) "/" &AOk-&-"#;
    old.check(r#"LIST "" e&AwE-*"#, &[listed, "a OK"]).await;
    old.check("CREATE \"\u{e9}\"", &["a NO [CANNOT]"]).await;
    old.check(r#"LIST "" &*"#, &["a OK"]).await;
    let renamed = "* LIST () \"/\" b (\"OLDNAME\" (\"\u{e9}&\"))";
    new.check("RENAME \"\u{e9}&\" b", &[renamed, "a OK"]).await;
    new.check("RENAME INBOX c", &[r#"* LIST () "/" c"#, "a OK"])
        .await;
    for bad in [&b"\xff"[..], b"\xc2\x85", b"\xe2\x80\xa8", b"a//b"] {
        new.send([b"a CREATE \"", bad, b"\"\r\n"].concat()).await;
        assert!(new.responses().await.starts_with("a NO [CANNOT]"));
    }
}

#[tokio::test]
async fn special_uses_are_stored_or_follow_from_usual_names() {
    let mut client = World::new().logged_in().await;
    for arguments in ["Sent", "Trash", r"Bin (USE (\trash \Junk))", "x (USE ())"] {
        client.run(&format!("CREATE {arguments}")).await;
    }
    (client.check(r"CREATE y (USE (\All))", &["a NO [USEATTR]"])).await;
    client.check("CREATE y (USE (Sent))", &["a BAD"]).await;
    let special = [
        r#"* LIST (\HasNoChildren \Junk \Trash) "/" Bin"#,
        r#"* LIST (\HasNoChildren \Sent) "/" Sent"#,
        "a OK",
    ];
    client.check(r#"LIST (SPECIAL-USE) "" *"#, &special).await;
}

#[tokio::test]
async fn there_is_one_namespace_and_status_knows_sizes() {
    let (_, mut client) = World::with_messages(2).await;
    let namespace = r#"* NAMESPACE (("" "/")) NIL NIL"#;
    client.check("NAMESPACE", &[namespace, "a OK"]).await;
    client.run(r"STORE 1 FLAGS \Deleted").await;
    let status = format!("* STATUS INBOX (SIZE {} DELETED 1)", 2 * message(1).len());
    (client.check("STATUS INBOX (SIZE DELETED)", &[&status, "a OK"])).await;
}

#[tokio::test]
async fn a_rename_onto_a_name_that_was_used_raises_its_uid_validity() {
    let mut client = World::new().logged_in().await;
    client.run("CREATE older").await;
    client.run("CREATE name").await;
    let before: u32 = client.uid_validity("name").await.parse().unwrap();
    client.run("DELETE name").await;
    client.run("RENAME older name").await;
    let after: u32 = client.uid_validity("name").await.parse().unwrap();
    assert!(after > before, "the name's UIDVALIDITY fell");
}

#[tokio::test]
async fn a_rename_to_a_new_name_or_back_keeps_each_uid_validity() {
    let mut client = World::new().logged_in().await;
    client.run("CREATE a/child").await;
    let before = [
        client.uid_validity("a").await,
        client.uid_validity("a/child").await,
    ];
    for (from, to) in [("a", "b"), ("b", "a"), ("a", "b")] {
        client.run(&format!("RENAME {from} {to}")).await;
        let child = client.uid_validity(&format!("{to}/child")).await;
        assert_eq!([client.uid_validity(to).await, child], before);
    }
}
