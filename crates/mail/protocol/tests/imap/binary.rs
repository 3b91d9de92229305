use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use candor_mail::{Operation, Query};
use candor_protocol::imap::Settings;

use crate::support::*;

fn in_base64(text: &str) -> String {
    let lines = text
        .as_bytes()
        .chunks(57)
        .map(|it| STANDARD.encode(it) + "\r\n");
    format!(
        "Content-Transfer-Encoding: base64\r\n\r\n{}",
        String::from_iter(lines)
    )
}

fn bytes_read(world: &World) -> u64 {
    let bytes = |call| match call {
        Operation::Query(Query::Content { length, .. }) => length,
        Operation::Query(Query::Messages { content_bytes, .. }) => content_bytes,
        _ => 0,
    };
    world.take_calls().into_iter().map(bytes).sum()
}

async fn partial(client: &mut Client, offset: usize, length: usize) -> String {
    let text = client
        .run(&format!("FETCH 1 BINARY.PEEK[1]<{offset}.{length}>"))
        .await;
    let (_, rest) = text.split_once("}\r\n").unwrap();
    rest.strip_suffix(")\r\na OK Done\r\n").unwrap().to_owned()
}

#[tokio::test]
async fn partials_cost_about_their_own_length_in_any_order() {
    let (world, mut client) = World::with_messages(0).await;
    let text = filler(12_800_000);
    client.append("INBOX", &in_base64(&text)).await;
    world.take_calls();
    for offset in (0..text.len()).step_by(100_000) {
        assert!(partial(&mut client, offset, 100_000).await == text[offset..][..100_000]);
    }
    assert!(bytes_read(&world) < 3 * text.len() as u64);
    for offset in (0..text.len()).step_by(400_000).rev() {
        assert!(partial(&mut client, offset, 400_000).await == text[offset..][..400_000]);
    }
    assert!(bytes_read(&world) < 4 * text.len() as u64);
    let size = ["* 1 FETCH (BINARY.SIZE[1] 12800000)", "a OK"];
    client.check("FETCH 1 BINARY.SIZE[1]", &size).await;
    assert!(bytes_read(&world) < 1 << 21);
    assert_eq!(
        partial(&mut client, text.len() - 3, 10).await,
        text[text.len() - 3..]
    );
    assert_eq!(partial(&mut client, text.len() + 1, 10).await, "");

    // Another message's part is not found by this one's bookmarks.
    client.append("INBOX", &in_base64(&text[64..400_000])).await;
    let size = ["* 2 FETCH (BINARY.SIZE[1] 399936)", "a OK"];
    client.check("FETCH 2 BINARY.SIZE[1]", &size).await;
}

#[tokio::test]
async fn a_message_that_cannot_be_decoded_stays_unseen_and_holds_up_no_other() {
    let (_, mut client) = World::with_messages(0).await;
    client
        .append("INBOX", "Content-Transfer-Encoding: x\r\n\r\na")
        .await;
    client.append("INBOX", &in_base64("a\0b")).await;
    let text = client.ask("FETCH 1:2 BINARY[1]").await;
    assert!(text.starts_with("* 2 FETCH (FLAGS (\\Seen"), "{text}");
    assert!(
        text.contains("BINARY[1] ~{3}\r\na\0b)\r\na NO [UNKNOWN-CTE]"),
        "{text}"
    );
    client.check("SEARCH UNSEEN", &["* SEARCH 1", "a OK"]).await;
    for item in [
        "BINARY[TEXT]",
        "BINARY[1.MIME]",
        "BINARY.SIZE[1]<0.1>",
        "BINARY",
    ] {
        client.check(&format!("FETCH 2 {item}"), &["a BAD"]).await;
    }
}

#[tokio::test]
async fn only_imap4rev2_looks_into_a_global_message() {
    let (world, mut client) = World::with_messages(0).await;
    let message = "Content-Type: message/global\r\n\r\nSubject: é\r\n\r\nhi";
    client.append("INBOX", message).await;
    let start = r#"* 1 FETCH (BODY ("message" "global" NIL NIL NIL "7bit" 17"#;
    client
        .check("FETCH 1 BODY", &[&format!("{start}))"), "a OK"])
        .await;
    let mut client = world.logged_in().await;
    client.run("ENABLE IMAP4rev2").await;
    client.run("SELECT INBOX").await;
    let text = client.run("FETCH 1 BODY").await;
    assert!(
        text.starts_with(&format!("{start} (NIL \"é\" NIL")),
        "{text}"
    );
    assert_eq!(client.section(1, "[1.TEXT]").await, "hi");
}

#[tokio::test]
async fn a_long_part_is_measured_once_for_all_sessions() {
    let (world, mut first) = World::with_messages(0).await;
    let texts = [filler(3_200_000), filler(1_280_000)];
    for text in &texts {
        first.append("INBOX", &in_base64(text)).await;
    }
    for is_known in [false, true] {
        let settings = Settings::default();
        let builders = settings.summaries.clone();
        let mut client = world.connect(settings).await;
        client.log_in().await;
        client.run("EXAMINE INBOX").await;
        world.take_calls();
        let sizes = [
            "* 1 FETCH (BINARY.SIZE[1] 3200000)",
            "* 2 FETCH (BINARY.SIZE[1] 1280000)",
            "a OK",
        ];
        client.check("FETCH 1:2 BINARY.SIZE[1]", &sizes).await;
        assert_eq!(bytes_read(&world) < 1 << 20, is_known);
        let answer = client.run("FETCH 1 BINARY.PEEK[1]").await;
        assert!(answer.ends_with(&format!("{{3200000}}\r\n{})\r\na OK Done\r\n", texts[0])));
        while !builders.is_idle() {
            tokio::task::yield_now().await;
        }
    }
}
