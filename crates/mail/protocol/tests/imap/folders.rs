use candor_protocol::imap::Settings;

use crate::support::{USER, World, message};

#[tokio::test]
async fn commands_are_refused_outside_their_state() {
    let mut client = World::new().connect(Settings::default()).await;
    client.check("NOOP", &["a OK"]).await;
    client.check("SELECT INBOX", &["a BAD"]).await;
    client
        .check(
            &format!("LOGIN {USER} guess"),
            &["a NO [AUTHENTICATIONFAILED]"],
        )
        .await;
    client
        .check("LOGIN nobody secret", &["a NO [AUTHENTICATIONFAILED]"])
        .await;
    client.send("a LOGIN USER@example.test {6}\r\n").await;
    assert!(client.line().await.starts_with("+ "));
    client.send("secret\r\n").await;
    assert!(client.responses().await.starts_with("a OK [CAPABILITY "));
    for command in ["LOGIN a b", "FETCH 1 UID", "CHECK", "CLOSE", "UNSELECT"] {
        client.check(command, &["a BAD"]).await;
    }
    client.check("LOGOUT", &["* BYE Logging out", "a OK"]).await;
    assert_eq!(client.line().await, "");
}

#[tokio::test]
async fn list_matches_levels_and_knows_children() {
    let mut client = World::new().logged_in().await;
    for name in ["a/b/c", "\"a b\"", "inbox/&AOk-t&AOk-/"] {
        client.run(&format!("CREATE {name}")).await;
    }
    client.check("CREATE a/b", &["a NO [ALREADYEXISTS]"]).await;
    client
        .check("CREATE Inbox", &["a NO [ALREADYEXISTS]"])
        .await;
    client.check("CREATE &broken", &["a NO [CANNOT]"]).await;
    let inbox = r#"* LIST (\HasChildren) "/" INBOX"#;
    let top = [
        inbox,
        r#"* LIST (\HasChildren) "/" a"#,
        r#"* LIST (\HasNoChildren) "/" "a b""#,
        "a OK",
    ];
    client.check(r#"LIST "" %"#, &top).await;
    client.check(r#"LIST "" in%x"#, &[inbox, "a OK"]).await;
    let below = [
        r#"* LIST (\HasChildren) "/" a/b"#,
        r#"* LIST (\HasNoChildren) "/" a/b/c"#,
        "a OK",
    ];
    client.check("LIST a/ *", &below).await;
    let summer = r#"* LIST (\HasNoChildren) "/" INBOX/&AOk-t&AOk-"#;
    client.check(r#"LIST "" *&AOk-"#, &[summer, "a OK"]).await;
    client
        .check(r#"LIST "" """#, &[r#"* LIST (\Noselect) "/" """#, "a OK"])
        .await;
}

#[tokio::test]
async fn list_gives_more_folders_than_one_reply_holds() {
    let mut client = World::new().logged_in().await;
    for number in 0..600 {
        client.run(&format!("CREATE f{number}")).await;
    }
    assert_eq!(
        client.run(r#"LIST "" *"#).await.matches("* LIST").count(),
        601
    );
}

#[tokio::test]
async fn select_and_status_describe_the_folder() {
    let mut client = World::new().logged_in().await;
    client.append(r"INBOX (\Seen $Work)", &message(1)).await;
    client.append("INBOX", &message(2)).await;
    let validity = format!(
        "* OK [UIDVALIDITY {}] UIDs valid",
        client.uid_validity("INBOX").await
    );
    let expected = [
        r"* FLAGS (\Answered \Flagged \Deleted \Seen \Draft $Work)",
        r"* OK [PERMANENTFLAGS (\Answered \Flagged \Deleted \Seen \Draft $Work \*)] Flags that can be stored",
        "* 2 EXISTS",
        "* OK [UNSEEN 2] First unseen",
        &validity,
        "* OK [UIDNEXT 3] Next UID",
        "* OK [MAILBOXID (Fd70bf63e580283e7c92defea8e870b6e)] Id",
        "* OK [HIGHESTMODSEQ 3] Told up to here",
        "a OK [READ-WRITE]",
    ];
    client.check("SELECT inbox", &expected).await;
    let status = "* STATUS INBOX (MESSAGES 2 UNSEEN 1 RECENT 0 UIDNEXT 3)";
    client
        .check(
            "STATUS INBOX (MESSAGES UNSEEN RECENT UIDNEXT)",
            &[status, "a OK"],
        )
        .await;
    let closed = "* OK [CLOSED] The previous folder is closed";
    client
        .check("SELECT missing", &[closed, "a NO [NONEXISTENT]"])
        .await;
    client.check("FETCH 1 UID", &["a BAD"]).await;
}

#[tokio::test]
async fn an_examined_folder_is_left_as_it_was() {
    let (_, mut client) = World::with_messages(1).await;
    client.run(r"STORE 1 FLAGS \Deleted").await;
    assert!(client.run("EXAMINE INBOX").await.contains("[READ-ONLY]"));
    for command in [r"STORE 1 FLAGS \Seen", "EXPUNGE", "MOVE 1 INBOX"] {
        client.check(command, &["a NO"]).await;
    }
    client.run("FETCH 1 BODY[]").await;
    client.run("CLOSE").await;
    let status = "* STATUS INBOX (MESSAGES 1 UNSEEN 1)";
    client
        .check("STATUS INBOX (MESSAGES UNSEEN)", &[status, "a OK"])
        .await;
}
