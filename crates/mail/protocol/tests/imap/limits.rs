//! Clients that are careless or hostile.

use std::time::Duration;

use candor_protocol::imap::Settings;
use proptest::prelude::*;

use crate::support::{Client, World, filler};

#[tokio::test(start_paused = true)]
async fn a_stranger_who_always_has_more_to_say_still_runs_out_of_time() {
    const COMMANDS: usize = 4000;
    let (world, settings) = (World::new(), Settings::default());
    let mut client = world.connect(settings.clone()).await;
    client.send("a CAPABILITY\r\n".repeat(COMMANDS)).await;
    tokio::time::sleep(settings.login_timeout + Duration::from_secs(1)).await;
    let mut answered = 0;
    loop {
        match client.line().await {
            line if line.starts_with("* BYE") => break,
            line => answered += usize::from(line.starts_with("a OK")),
        }
    }
    assert!(answered < COMMANDS);
}

#[tokio::test]
async fn a_refused_literal_is_not_taken_for_commands() {
    let world = World::new();
    let settings = Settings {
        max_message_bytes: 100,
        ..Settings::default()
    };
    let mut client = world.connect(settings).await;
    let smuggled = |count| format!("{{{}+}}\r\n{}", 10 * count, "a LOGOUT\r\n".repeat(count));
    let (short, long) = (smuggled(1), smuggled(200));
    client
        .check(&format!("LOGIN {long} {short}"), &["a BAD [TOOBIG]"])
        .await;
    client
        .check(&format!("APPEND INBOX {short}"), &["a BAD"])
        .await;
    client.log_in().await;
    for (command, expected) in [
        (format!("APPEND INBOX {long}"), "a NO [TOOBIG]"),
        (format!("APPEND INBOX (\\Odd) {short}"), "a BAD"),
        (
            format!("APPEND INBOX {short} junk {short} {short}"),
            "a BAD",
        ),
        (format!("APPEND & {short}"), "a NO"),
        (format!("NONSENSE {short}"), "a BAD"),
        (format!("CREATE {}", smuggled(10_000)), "a BAD [TOOBIG]"),
        ("APPEND INBOX {101}".to_owned(), "a NO [TOOBIG]"),
    ] {
        client.check(&command, &[expected]).await;
    }
    client
        .check(
            "STATUS INBOX (MESSAGES)",
            &["* STATUS INBOX (MESSAGES 0)", "a OK"],
        )
        .await;
}

#[tokio::test]
async fn a_literal_too_long_to_skip_ends_the_session() {
    let mut client = World::new().connect(Settings::default()).await;
    client
        .check(
            "LOGIN {99999999999999999999999+}\r\na NOOP",
            &["a BAD [TOOBIG]"],
        )
        .await;
    assert_eq!(
        client.responses().await,
        "* BYE The literal is too long to skip\r\n"
    );
}

#[tokio::test]
async fn long_sets_are_taken_but_endless_lines_are_not() {
    let (_, mut client) = World::with_messages(1).await;
    let uids: Vec<_> = (0..20_000)
        .map(|number| (2 * number + 1).to_string())
        .collect();
    client
        .check(
            &format!("UID FETCH {} UID", uids.join(",")),
            &["* 1 FETCH (UID 1)", "a OK"],
        )
        .await;
    client
        .check(&"x".repeat(1 << 20), &["* BYE The command is too long"])
        .await;
}

#[tokio::test]
async fn the_longest_id_is_taken_before_login_but_no_longer_line() {
    let mut client = World::new().connect(Settings::default()).await;
    let pair = |number| format!("\"{number:030}\" \"{}\"", "v".repeat(1024));
    let pairs: Vec<_> = (0..30).map(pair).collect();
    client.run(&format!("ID ({})", pairs.join(" "))).await;
    (client.check(&"x".repeat(34 * 1024), &["* BYE The command is too long"])).await;
}

#[tokio::test]
async fn endless_nonsense_and_guessing_end_the_session() {
    for (line, answer, allowed) in [("\r\n", "* BAD", 20), ("b LOGIN x@y z\r\n", "b NO", 5)] {
        let mut client = World::new().connect(Settings::default()).await;
        client.send(line.repeat(100)).await;
        let text = client.responses().await;
        assert_eq!(text.matches(answer).count(), allowed);
        assert!(text.lines().last().unwrap().starts_with("* BYE"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_has_little_time_to_log_in_and_long_to_idle() {
    let (world, mut idler) = World::with_messages(0).await;
    let mut stranger = world.connect(Settings::default()).await;
    tokio::time::sleep(Duration::from_secs(40)).await;
    stranger.run("NOOP").await;
    tokio::time::sleep(Duration::from_secs(40)).await;
    assert!(stranger.session.is_finished());
    tokio::time::sleep(Duration::from_secs(28 * 60)).await;
    idler.run("NOOP").await;
    assert!(idler.responses().await.starts_with("* BYE Idle"));
}

#[tokio::test(start_paused = true)]
async fn a_client_that_never_reads_is_sent_little_and_then_dropped() {
    let (world, mut client) = World::with_messages(0).await;
    client.append("INBOX", &filler(10 << 20)).await;
    world.take_calls();
    client.send("a FETCH 1 BODY.PEEK[]\r\n").await;
    client.session.await.unwrap();
    assert_eq!(world.take_calls().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_message_that_stops_coming_is_not_saved() {
    let (world, mut client) = World::with_messages(0).await;
    client
        .check("APPEND INBOX {100+}\r\nshort", &["* BYE"])
        .await;
    world
        .selected()
        .await
        .check("SEARCH ALL", &["* SEARCH", "a OK"])
        .await;
}

#[tokio::test]
async fn commands_may_come_together_or_a_byte_at_a_time() {
    let (_, mut client) = World::with_messages(0).await;
    let script = "b APPEND {5+}\r\nINBOX {2+}\r\nhi\r\nc FETCH * RFC822.SIZE\na NOOP\r\n";
    client.send(script).await;
    assert!(
        client
            .responses()
            .await
            .ends_with("* 1 FETCH (RFC822.SIZE 2)\r\nc OK Done\r\na OK Done\r\n")
    );
    for byte in script.bytes() {
        client.send([byte]).await;
        tokio::task::yield_now().await;
    }
    assert!(
        client
            .responses()
            .await
            .ends_with("* 2 FETCH (RFC822.SIZE 2)\r\nc OK Done\r\na OK Done\r\n")
    );
}

fn command() -> impl Strategy<Value = String> {
    let set = "([1-4*]|4294967295)(:[1-4*])?(,[1-4])?";
    let section = r"([12](\.[12])?\.)?(HEADER|TEXT|MIME|HEADER\.FIELDS(\.NOT)? \(subject\)|1)";
    let text = format!(
        r"(UID )?(FETCH {set} (FULL|BODYSTRUCTURE|BODY\[({section})?\](<[0-9]{{1,2}}\.[1-9]>)?)|STORE {set} [+-]?FLAGS(\.SILENT)? (\\Deleted|k[ab])|(COPY|MOVE) {set} INBOX|EXPUNGE( {set})?|SEARCH (NOT )?({set}|TEXT .|DELETED))|NOOP|[ -z]{{0,20}}"
    );
    prop::string::string_regex(&text).unwrap()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn two_sessions_keep_count_whatever_they_are_sent(
        script in prop::collection::vec((0..2_usize, command()), 0..18),
    ) {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build();
        runtime.unwrap().block_on(async {
            let (world, first) = World::with_messages(3).await;
            let mut clients = [(first, 3), (world.selected().await, 3)];
            let last = [0, 1].map(|who| (who, "NOOP".to_owned()));
            for (who, command) in script.into_iter().chain(last) {
                let (client, count) = &mut clients[who];
                let text = client.ask(&command).await;
                assert!(text.lines().last().unwrap().starts_with("a "), "{command}: {text}");
                for line in text.lines() {
                    let words: Vec<_> = line.split(' ').collect();
                    let number = || words[1].parse::<usize>().unwrap();
                    match words[..] {
                        ["*", _, "EXISTS"] => *count = number(),
                        ["*", _, kind @ ("EXPUNGE" | "FETCH"), ..] => {
                            assert!((1..=*count).contains(&number()), "{command}: {text}");
                            *count -= usize::from(kind == "EXPUNGE");
                        }
                        _ => {}
                    }
                }
            }
            for (client, count) in &mut clients {
                let status = format!("* STATUS INBOX (MESSAGES {count})");
                client.check("STATUS INBOX (MESSAGES)", &[&status, "a OK"]).await;
            }
        });
    }
}

#[tokio::test(start_paused = true)]
async fn idle_time_counts_from_before_the_last_reply_was_sent() {
    let (near, far) = tokio::io::duplex(16);
    let mut client = Client::greeted(near, World::new().serve(far, Settings::default())).await;
    client.log_in().await;
    let began = tokio::time::Instant::now();
    client.send("a CAPABILITY\r\n").await;
    tokio::time::sleep(Duration::from_secs(100)).await;
    client.responses().await;
    assert_eq!(client.line().await, "* BYE Idle for too long\r\n");
    assert_eq!(began.elapsed(), Settings::default().idle_timeout);
}

/// Each is looked for among a message's thousands of keywords, with no pause between them.
#[tokio::test]
async fn a_search_names_no_more_keywords_than_a_store_may() {
    let (_, mut client) = World::with_messages(1).await;
    let search = |count| format!("SEARCH{}", " UNKEYWORD x".repeat(count));
    client.check(&search(256), &["* SEARCH 1", "a OK"]).await;
    client.check(&search(257), &["a BAD"]).await;
}

#[tokio::test]
async fn other_tasks_get_turns_while_a_fast_reader_is_told_of_many_expunges() {
    let (world, mut other) = World::with_messages(1).await;
    other.run(r"STORE 1 FLAGS \Deleted").await;
    for _ in 0..16 {
        other.run("COPY 1:* INBOX").await;
    }
    let (near, far) = tokio::io::duplex(16 << 20);
    let mut client = Client::greeted(near, world.serve(far, Settings::default())).await;
    client.log_in().await;
    client.run("SELECT INBOX").await;
    client.send("a EXPUNGE\r\na LOGOUT\r\n").await;
    let mut turns = 0;
    while !client.session.is_finished() {
        tokio::task::yield_now().await;
        turns += 1;
    }
    assert_eq!(client.responses().await.matches("EXPUNGE").count(), 1 << 16);
    assert!(turns > 100, "{turns}");
}
