use std::collections::BTreeSet;

use candor_mail::{
    Change, MAX_BATCH_MESSAGES, MAX_SPOOLED_MESSAGE_BYTES, Operation, PIECE_BYTES, Refusal,
};
use twox_hash::XxHash3_64;

use crate::support::*;

fn literal(message: &str) -> String {
    format!(" {{{}+}}\r\n{message}", message.len())
}

/// Packing takes less than a fifth off it.
fn noise(bytes: usize) -> String {
    let printable = |at: usize| b' ' + (XxHash3_64::oneshot(&at.to_le_bytes()) % 95) as u8;
    (0..bytes).map(printable).map(char::from).collect()
}

/// Five messages. Two have uploads of their own, and the others fill a piece of the spool.
fn two_uploads_and_a_spool() -> String {
    literal(&noise(2 * PIECE_BYTES + 200_000)).repeat(2) + &literal(&noise(500_000)).repeat(3)
}

fn is_part_of_a_batch(operation: &Operation) -> bool {
    matches!(
        operation,
        Operation::Change(Change::Upload { .. } | Change::AppendBatch { .. })
    )
}

/// The uploads that were begun, and those that were abandoned.
async fn uploads(world: &World) -> [BTreeSet<[u8; 16]>; 2] {
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    let [mut begun, mut abandoned] = [BTreeSet::new(), BTreeSet::new()];
    for call in world.take_calls() {
        match call {
            Operation::Change(Change::Upload { upload, .. }) => _ = begun.insert(upload.0),
            Operation::Change(Change::AbandonUpload { upload }) => _ = abandoned.insert(upload.0),
            _ => {}
        }
    }
    [begun, abandoned]
}

#[tokio::test(start_paused = true)]
async fn each_message_keeps_its_own_bytes_flags_and_date() {
    let (world, mut client) = World::with_messages(1).await;
    let messages = [
        noise(3 * PIECE_BYTES),
        message(3),
        noise(PIECE_BYTES),
        noise(900_000),
    ];
    let [a, b, c, d] = messages.each_ref().map(|it| literal(it));
    let date = "\"02-Jan-2020 03:04:05 +0100\"";
    let text = client
        .run(&format!("APPEND INBOX{a} (\\Draft) {date}{b}{c}{d}"))
        .await;
    assert!(
        text.contains("* 5 EXISTS") && text.ends_with(" 2:5] Done\r\n"),
        "{text}"
    );
    for (number, message) in (2..).zip(&messages) {
        assert!(client.section(number, "[]").await == *message);
    }
    client.check("SEARCH DRAFT", &["* SEARCH 3", "a OK"]).await;
    client
        .check("SEARCH ON 2-Jan-2020", &["* SEARCH 3", "a OK"])
        .await;
    assert_eq!(client.section(3, "[TEXT]").await, "body 3\r\n");
    assert_eq!(uploads(&world).await.map(|it| it.len()), [3, 0]);
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_fails_saves_nothing_and_abandons_every_upload() {
    let (world, mut client) = World::with_messages(0).await;
    let start = two_uploads_and_a_spool();
    let many = literal("a").repeat(MAX_BATCH_MESSAGES - 4);
    for (folder, end, reply) in [
        ("INBOX", " {0+}\r\n", "a NO [CANNOT]"),
        ("INBOX", " {99999999}", "a NO [TOOBIG]"),
        ("INBOX", " (\\Bad) {1+}\r\na", "a BAD"),
        ("INBOX", " junk", "a BAD"),
        ("INBOX", &many, "a NO [LIMIT] at most 5000 messages"),
        ("Missing", "", "a NO [TRYCREATE]"),
    ] {
        client
            .check(&format!("APPEND {folder}{start}{end}"), &[reply])
            .await;
        client.check("SEARCH ALL", &["* SEARCH", "a OK"]).await;
        let [begun, abandoned] = uploads(&world).await;
        assert!(begun.len() == 3 && begun == abandoned, "{reply}");
    }
    client
        .send(format!("a APPEND INBOX{start} {{5+}}\r\nab"))
        .await;
    drop(client);
    let [begun, abandoned] = uploads(&world).await;
    assert!(begun.len() == 3 && begun == abandoned);
}

#[tokio::test(start_paused = true)]
async fn one_refused_piece_refuses_the_batch() {
    let (world, mut client) = World::with_messages(0).await;
    let messages = two_uploads_and_a_spool();
    client.check("CREATE Trial", &["a OK"]).await;
    client
        .check(&format!("APPEND Trial{messages}"), &["a OK"])
        .await;
    let calls = world.take_calls();
    let parts = calls.iter().filter(|it| is_part_of_a_batch(it)).count();
    assert!(parts >= 6);
    let command = format!("APPEND INBOX{messages}");
    for refused in 0..parts {
        let mut changes = 0;
        world.meddle(move |mail, request| {
            changes += usize::from(is_part_of_a_batch(&request.operation));
            match changes == refused + 1 && matches!(request.operation, Operation::Change(_)) {
                true => Err(Refusal::Unavailable),
                false => mail.call(request),
            }
        });
        client.check(&command, &["a NO [UNAVAILABLE]"]).await;
        client.check("SEARCH ALL", &["* SEARCH", "a OK"]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_refused_spool_is_not_blamed_on_a_long_message_after_it() {
    let (world, mut client) = World::with_messages(0).await;
    let mut is_first = true;
    world.meddle(move |mail, request| {
        match is_part_of_a_batch(&request.operation) && std::mem::take(&mut is_first) {
            true => Err(Refusal::Unavailable),
            false => mail.call(request),
        }
    });
    let spooled = literal("a") + &literal(&noise(500_000)).repeat(6);
    let long = literal(&filler(PIECE_BYTES));
    let command = format!("a APPEND INBOX{spooled}{long}\r\n");
    // After a stall, the end of the long message is so short that it goes into the spool.
    let (start, end) = command.split_at(command.len() - 5000);
    client.send(start).await;
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    client.send(end).await;
    let reply = client.responses().await;
    assert!(reply.starts_with("a NO [UNAVAILABLE]"), "{reply}");
    client.check("SEARCH ALL", &["* SEARCH", "a OK"]).await;
}

#[tokio::test(start_paused = true)]
async fn what_a_stalled_client_has_sent_goes_to_the_store_meanwhile() {
    let (world, mut client) = World::with_messages(0).await;
    let message = noise(3 * PIECE_BYTES);
    let command = format!("a APPEND INBOX{}{}\r\n", literal(&message), literal("a"));
    let (start, rest) = command.split_at(100_001);
    client.send(start).await;
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    assert_eq!(uploads(&world).await.map(|it| it.len()), [1, 0]);
    client.send(rest).await;
    assert!(client.responses().await.ends_with(" 1:2] Done\r\n"));
    assert!(client.section(1, "[]").await == message);
}

#[tokio::test(start_paused = true)]
async fn a_batch_holds_no_memory_wherever_it_stalls() {
    let (world, mut client) = World::with_messages(0).await;
    let free = world.budget.free_bytes();
    let messages = [
        64,
        70_000,
        500_000,
        600_000,
        64,
        3 * PIECE_BYTES / 2,
        90_000,
    ]
    .map(filler);
    client.send("a APPEND INBOX").await;
    for message in &messages {
        for stretch in literal(message).as_bytes().chunks(60_000) {
            client.send(stretch).await;
            tokio::time::sleep(std::time::Duration::from_secs(2)).await;
            assert_eq!(world.budget.free_bytes(), free);
        }
    }
    client.send("\r\n").await;
    assert!(client.responses().await.ends_with(" 1:7] Done\r\n"));
    for (number, message) in (1..).zip(&messages) {
        assert!(client.section(number, "[]").await == *message);
    }
}

#[tokio::test(start_paused = true)]
async fn the_longest_spooled_message_may_grow_into_base64() {
    let (_, mut client) = World::with_messages(0).await;
    let header = "Content-Transfer-Encoding: binary\r\n\r\n";
    let body = "\0".repeat(MAX_SPOOLED_MESSAGE_BYTES as usize - header.len());
    let binary = literal(&[header, &body].concat()).replacen('{', "~{", 1);
    let command = format!("APPEND INBOX{}", binary.repeat(2));
    assert!(client.run(&command).await.ends_with(" 1:2] Done\r\n"));
    let encoded = client.section(2, "[1]").await.replace("\r\n", "");
    assert_eq!(encoded.len(), body.len().div_ceil(3) * 4);
    assert!(encoded.trim_end_matches('=').bytes().all(|it| it == b'A'));
}
