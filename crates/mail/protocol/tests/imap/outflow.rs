use std::time::Duration;

use candor_protocol::imap::{Outflow, Settings};

use crate::support::*;

const LIMIT_BYTES: usize = 8 << 20;
/// What the responses themselves may take, while they wait.
const MOST_OUTPUT_BYTES: usize = 256 * 1024;
const KEYWORDS: usize = 1024;

async fn begin_download(world: &World, outflow: &Outflow) -> Client {
    stall(world, outflow, "NOOP", "FETCH 1 BODY[]").await
}

/// Sends a command whose responses it does not read. Another session runs `before` just before.
async fn stall(world: &World, outflow: &Outflow, before: &str, command: &str) -> Client {
    let settings = Settings {
        outflow: outflow.clone(),
        ..Settings::default()
    };
    let mut client = world.connect(settings).await;
    client.log_in().await;
    client.run("EXAMINE INBOX").await;
    world.selected().await.run(before).await;
    client.send(format!("a {command}\r\n")).await;
    tokio::time::sleep(Duration::from_millis(1)).await;
    client
}

#[tokio::test(start_paused = true)]
async fn readers_that_never_read_share_a_bound_and_the_oldest_are_dropped() {
    let (world, mut client) = World::with_messages(0).await;
    let (message, outflow) = (filler(3 << 20), Outflow::new(LIMIT_BYTES));
    client.append("INBOX", &message).await;
    let mut stalled = Vec::new();
    for count in 1..=200 {
        stalled.push(begin_download(&world, &outflow).await);
        assert!((1..=LIMIT_BYTES).contains(&outflow.held_bytes()));
        // Far more than would fit if each held a whole piece.
        assert!(count > 30 || !stalled[0].session.is_finished());
    }
    assert!(stalled[0].session.is_finished() && !stalled[199].session.is_finished());
    for mut reader in [begin_download(&world, &outflow).await, stalled.remove(199)] {
        assert!(reader.responses().await.contains(&message));
    }
    drop(stalled);
    tokio::time::sleep(Duration::from_millis(1)).await;
    assert_eq!(outflow.held_bytes(), 0);
}

/// A folder of `1 << doublings` messages, whose keywords take far more memory than they take bytes.
async fn many_keywords(doublings: u32) -> (World, Client) {
    let (world, mut client) = World::with_messages(1).await;
    for first in (0..KEYWORDS).step_by(256) {
        let keywords: Vec<_> = (first..first + 256).map(|it| format!("{it:x}")).collect();
        let store = format!("STORE 1 +FLAGS.SILENT {}", keywords.join(" "));
        client.run(&store).await;
    }
    for _ in 0..doublings {
        client.run("COPY 1:* INBOX").await;
    }
    (world, client)
}

#[tokio::test(start_paused = true)]
async fn the_keywords_that_wait_for_a_stalled_reader_are_counted() {
    let (world, _) = many_keywords(6).await;
    for (before, command) in [
        ("NOOP", "FETCH 1:* FLAGS"),
        (r"STORE 1:* +FLAGS.SILENT \Seen", "NOOP"),
    ] {
        let outflow = Outflow::default();
        let _stalled = stall(&world, &outflow, before, command).await;
        let held = outflow.held_bytes();
        assert!(held > 2 * MOST_OUTPUT_BYTES, "{command}: {held}");
    }
}

#[tokio::test(start_paused = true)]
async fn news_of_many_keywords_does_not_pile_up_behind_a_long_fetch() {
    let (world, mut other) = many_keywords(5).await;
    for _ in 0..3 {
        other.append("INBOX", &filler(1 << 20)).await;
    }
    let mut client = world.selected().await;
    other.run(r"STORE 1:32 +FLAGS.SILENT \Seen").await;
    let text = client.run("FETCH 33:35 BODY.PEEK[]").await;
    assert!(text.find("* 1 FETCH").unwrap() < text.find("* 34 FETCH").unwrap());
}

#[tokio::test(start_paused = true)]
async fn a_search_result_that_waits_for_a_stalled_reader_is_counted() {
    let (world, mut client) = World::with_messages(1).await;
    for _ in 0..17 {
        client.run("COPY 1:* INBOX").await;
    }
    let outflow = Outflow::default();
    let _stalled = stall(&world, &outflow, "NOOP", "SEARCH ALL").await;
    assert!(outflow.held_bytes() >= size_of::<u32>() << 17);
}

#[tokio::test(start_paused = true)]
async fn mail_that_waits_long_to_be_marked_as_seen_is_counted() {
    // It is held packed, so it must not pack well.
    let line = |it: u64| format!("{:x}\r\n", it.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let message = format!("\r\n{}", String::from_iter((0..3000).map(line)));
    // The wait of a failover, which costs nobody a connection, and one behind a long change.
    for (seconds, limit_bytes, is_served) in [(4, 1, true), (60, LIMIT_BYTES, true), (60, 1, false)]
    {
        let (mut world, mut other) = World::with_messages(0).await;
        other.append("INBOX", &message).await;
        world.delay = Duration::from_secs(seconds);
        let outflow = Outflow::new(limit_bytes);
        let settings = Settings {
            outflow: outflow.clone(),
            ..Settings::default()
        };
        let mut client = world.connect(settings).await;
        client.log_in().await;
        client.run("SELECT INBOX").await;
        client.send("a FETCH 1 BODY[]\r\n").await;
        tokio::time::sleep(2 * world.delay - Duration::from_millis(1)).await;
        assert_eq!(outflow.held_bytes() > 0, limit_bytes > 1);
        assert_eq!(client.session.is_finished(), !is_served);
        assert!(!is_served || client.responses().await.contains("a OK"));
        assert_eq!(outflow.held_bytes(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn reads_that_wait_for_a_repair_hold_up_no_other_read_of_their_account() {
    let ((world, _), outflow) = (World::with_messages(2).await, Outflow::default());
    let mut repairing = world.clone();
    repairing.delay = Duration::from_millis(500);
    let mut clients = Vec::new();
    for world in [&repairing; 8].into_iter().chain([&world]) {
        let settings = Settings {
            outflow: outflow.clone(),
            ..Settings::default()
        };
        let mut client = world.connect(settings).await;
        client.log_in().await;
        client.run("EXAMINE INBOX").await;
        clients.push(client);
    }
    let mut other = clients.pop().unwrap();
    for client in &mut clients {
        client.send("a FETCH 1 BODY[]\r\n").await;
    }
    tokio::time::sleep(Duration::from_millis(1)).await;
    let began = tokio::time::Instant::now();
    other.run("FETCH 2 BODY[]").await;
    let took = began.elapsed();
    assert!(took.as_millis() < 50, "it waited behind the others");
}
