use crate::support::{World, message};

#[tokio::test]
async fn append_keeps_flags_and_date_and_names_the_uid() {
    let (_, mut client) = World::with_messages(0).await;
    let validity = client.uid_validity("INBOX").await;
    client
        .send("a APPEND INBOX (\\Draft) \"17-Jul-1996 02:44:25 -0700\" {5}\r\n")
        .await;
    assert!(client.line().await.starts_with("+ "));
    client.send("hello\r\n").await;
    let expected = format!("* 1 EXISTS\r\na OK [APPENDUID {validity} 1] Done\r\n");
    assert_eq!(client.responses().await, expected);
    let fast =
        r#"* 1 FETCH (FLAGS (\Draft) INTERNALDATE "17-Jul-1996 02:44:25 -0700" RFC822.SIZE 5)"#;
    client.check("FETCH 1 FAST", &[fast, "a OK"]).await;
    client
        .check("APPEND missing {1+}\r\nx", &["a NO [TRYCREATE]"])
        .await;
    client
        .check("APPEND INBOX {1+}\r\nx and more", &["a BAD"])
        .await;
    client.check("NOOP", &["a OK"]).await;
}

#[tokio::test]
async fn store_gives_each_messages_flags_once_unless_silent() {
    let (_, mut client) = World::with_messages(2).await;
    client
        .check(r"STORE 1 +FLAGS.SILENT (\Seen)", &["a OK"])
        .await;
    let both = [
        r"* 2 FETCH (UID 2 FLAGS (\Seen))",
        r"* 1 FETCH (UID 1 FLAGS (\Seen))",
        "a OK",
    ];
    client.check(r"STORE 1:2 +FLAGS \Seen", &both).await;
    client
        .check(
            r"UID STORE 2,9 -FLAGS (\Seen)",
            &["* 2 FETCH (UID 2 FLAGS ())", "a OK"],
        )
        .await;
    client.check("STORE 1 FLAGS.SILENT ()", &["a OK"]).await;
    client.check("NOOP", &["a OK"]).await;
    client.check("STORE 3 FLAGS ()", &["a BAD"]).await;
}

#[tokio::test]
async fn a_new_keyword_is_announced_before_it_is_used() {
    let (_, mut client) = World::with_messages(2).await;
    let expected = [
        r"* FLAGS (\Answered \Flagged \Deleted \Seen \Draft $Work)",
        r"* OK [PERMANENTFLAGS (\Answered \Flagged \Deleted \Seen \Draft $Work \*)] Flags that can be stored",
        "* 1 FETCH (UID 1 FLAGS ($Work))",
        "a OK",
    ];
    client.check("STORE 1 +FLAGS $Work", &expected).await;
    client.check("STORE 2 +FLAGS.SILENT $WORK", &["a OK"]).await;
}

#[tokio::test]
async fn expunge_removes_only_deleted_messages_and_only_those_named() {
    let (_, mut client) = World::with_messages(5).await;
    client.run(r"STORE 1:4 +FLAGS \Deleted").await;
    client
        .check("UID EXPUNGE 2,4:5", &["* 4 EXPUNGE", "* 2 EXPUNGE", "a OK"])
        .await;
    client
        .check("FETCH 2 UID", &["* 2 FETCH (UID 3)", "a OK"])
        .await;
    client.check("UNSELECT", &["a OK"]).await;
    assert!(client.run("SELECT INBOX").await.contains("* 3 EXISTS"));
    client.check("CLOSE", &["a OK"]).await;
    assert!(client.run("SELECT INBOX").await.contains("* 1 EXISTS"));
}

#[tokio::test]
async fn copy_and_move_name_the_new_uids() {
    let (_, mut client) = World::with_messages(4).await;
    client.check("COPY 1 Kept", &["a NO [TRYCREATE]"]).await;
    client.run("CREATE Kept").await;
    let validity = client.uid_validity("Kept").await;
    client
        .check(
            "COPY 4,1:2 Kept",
            &[&format!("a OK [COPYUID {validity} 1:2,4 1:3]")],
        )
        .await;
    let moved = format!("* OK [COPYUID {validity} 3 4] Moved");
    client
        .check("UID MOVE 3 Kept", &[&moved, "* 3 EXPUNGE", "a OK"])
        .await;
    client.check("UID MOVE 3 Kept", &["a OK Done"]).await;
    client
        .check("COPY 1 INBOX", &["* 4 EXISTS", "a OK [COPYUID"])
        .await;
    client.run("SELECT Kept").await;
    assert_eq!(client.section(4, "[]").await, message(3));
}
