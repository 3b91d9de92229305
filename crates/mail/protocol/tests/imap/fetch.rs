use crate::support::{World, filler};

const MIXED: &str = "From: \"A \\\"B\\\"\" <a@x.test>\r\nTo: b@x.test,\r\n c@x.test\r\nSubject: Grüße\r\n\
Content-Type: multipart/mixed; boundary=z\r\n\r\n\
--z\r\n\r\nfirst\r\n\r\n\
--z\r\nContent-Type: message/rfc822\r\nContent-Disposition: attachment; filename=m\r\n\r\n\
Subject: inner\r\nX: y\r\n\r\nsecond\r\n\r\n\
--z--\r\n";

#[tokio::test]
async fn envelope_and_structure_follow_the_grammar() {
    let (_, mut client) = World::with_messages(0).await;
    client.append("INBOX", MIXED).await;
    let from = r#"(("A \"B\"" NIL "a" "x.test"))"#;
    let to = r#"((NIL NIL "b" "x.test")(NIL NIL "c" "x.test"))"#;
    let envelope = format!("Grüße {from} {from} {from} {to} NIL NIL NIL NIL))");
    client
        .check(
            "FETCH 1 ENVELOPE",
            &["* 1 FETCH (ENVELOPE (NIL {7}", &envelope, "a OK"],
        )
        .await;

    let text = r#""text" "plain" ("charset" "us-ascii") NIL NIL "7bit""#;
    let enclosed =
        r#""message" "rfc822" NIL NIL NIL "7bit" 32 (NIL "inner" NIL NIL NIL NIL NIL NIL NIL NIL)"#;
    let body = format!(r#"* 1 FETCH (BODY (({text} 7 1)({enclosed} ({text} 8 1) 4) "mixed"))"#);
    client.check("FETCH 1 BODY", &[&body, "a OK"]).await;
    let none = "NIL NIL NIL NIL";
    let attachment = r#"NIL ("attachment" ("filename" "m")) NIL NIL"#;
    let structure = format!(
        r#"* 1 FETCH (BODYSTRUCTURE (({text} 7 1 {none})({enclosed} ({text} 8 1 {none}) 4 {attachment}) "mixed" ("boundary" "z") NIL NIL NIL))"#
    );
    client
        .check("FETCH 1 BODYSTRUCTURE", &[&structure, "a OK"])
        .await;
}

#[tokio::test]
async fn sections_and_partials_give_the_right_bytes() {
    let (_, mut client) = World::with_messages(0).await;
    client.append("INBOX", MIXED).await;
    let (header, text) = MIXED.split_at(MIXED.find("--z").unwrap());
    for (section, expected) in [
        ("[]", MIXED),
        ("[]<2.4>", "om: "),
        ("[]<9999.4>", ""),
        ("[]<18446744073709551615.18446744073709551615>", ""),
        ("[HEADER]", header),
        ("[TEXT]", text),
        ("[1]", "first\r\n"),
        ("[1]<3.99>", "st\r\n"),
        ("[1.MIME]", "\r\n"),
        ("[2.HEADER]", "Subject: inner\r\nX: y\r\n\r\n"),
        ("[2.TEXT]", "second\r\n"),
        ("[2.1]", "second\r\n"),
        ("[3]", ""),
        (
            "[HEADER.FIELDS (to absent)]",
            "To: b@x.test,\r\n c@x.test\r\n\r\n",
        ),
        ("[HEADER.FIELDS (to)]<4.3>", "b@x"),
        ("[2.HEADER.FIELDS.NOT (\"Subject\")]", "X: y\r\n\r\n"),
    ] {
        assert_eq!(client.section(1, section).await, expected, "{section}");
    }
    let labelled = [
        "* 1 FETCH (UID 1 BODY[2.HEADER.FIELDS (x y)]<1> {1}",
        ": BODY[1]<0> {1}",
        "f)",
        "a OK",
    ];
    client
        .check(
            "UID FETCH 1 (BODY.PEEK[2.HEADER.FIELDS (x y)]<1.1> BODY.PEEK[1]<0.1>)",
            &labelled,
        )
        .await;
}

#[tokio::test]
async fn reading_marks_a_message_seen_and_says_so_once() {
    let (_, mut client) = World::with_messages(2).await;
    let header = [
        "* 1 FETCH (RFC822.HEADER {21}",
        "Subject: number 1",
        "",
        ")",
        "a OK",
    ];
    client.check("FETCH 1 RFC822.HEADER", &header).await;
    let first = [
        r"* 1 FETCH (FLAGS (\Seen) RFC822.TEXT {8}",
        "body 1",
        ")",
        "a OK",
    ];
    client.check("FETCH 1 RFC822.TEXT", &first).await;
    client
        .check(
            "FETCH 1 BODY[1]",
            &["* 1 FETCH (BODY[1] {8}", "body 1", ")", "a OK"],
        )
        .await;
    let asked = [
        r"* 2 FETCH (FLAGS (\Seen) BODY[1] {8}",
        "body 2",
        ")",
        "a OK",
    ];
    client.check("FETCH 2 (BODY[1] FLAGS)", &asked).await;
    client.check("SEARCH UNSEEN", &["* SEARCH", "a OK"]).await;
}

#[tokio::test]
async fn only_sequence_numbers_can_be_out_of_range() {
    let (_, mut client) = World::with_messages(2).await;
    client.check("FETCH 3 UID", &["a BAD"]).await;
    client.check("UID FETCH 3:4294967295 UID", &["a OK"]).await;
    client
        .check("UID FETCH 9:* UID", &["* 2 FETCH (UID 2)", "a OK"])
        .await;
}

#[tokio::test]
async fn a_message_of_many_pieces_comes_back_whole() {
    let (_, mut client) = World::with_messages(1).await;
    let message = format!("Subject: long\r\n\r\n{}", filler(5 << 20));
    client.append("INBOX", &message).await;
    assert!(client.section(2, "[]").await == message);
    assert!(client.section(2, "[]<1000000.3000000>").await == message[1_000_000..4_000_000]);
    assert!(client.section(2, "[TEXT]").await == message[17..]);
}

#[tokio::test]
async fn fields_are_chosen_from_a_header_of_any_length() {
    let (_, mut client) = World::with_messages(0).await;
    let folded = format!("Long: {}", filler(1 << 20).replace("\n0", "\n "));
    let unbroken = format!("Wide: {}\r\n", "w".repeat(300_000));
    let many = "Many: m\r\n".repeat(30_000);
    client
        .append(
            "INBOX",
            &format!("A: 1\r\n{folded}{unbroken}{many}Z: 2\r\n\r\nbody"),
        )
        .await;
    assert_eq!(
        client.section(1, "[HEADER.FIELDS (a z)]").await,
        "A: 1\r\nZ: 2\r\n\r\n"
    );
    let expected = format!("{folded}{many}\r\n");
    assert!(client.section(1, "[HEADER.FIELDS.NOT (a wide z)]").await == expected);
    let middle = client
        .section(1, "[HEADER.FIELDS (long many)]<900000.200000>")
        .await;
    assert!(middle == expected[900_000..1_100_000]);
}
