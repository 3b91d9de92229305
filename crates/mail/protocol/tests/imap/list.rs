//! LIST's options, and LSUB.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use candor_mail::{Change, Operation, Query, Uses};
use candor_protocol::MailService;
use candor_protocol::imap::Settings;

use crate::support::{Client, World, change, message};

/// `gone` and `lost/one` are subscribed, but are no folders. `p` is only a parent.
async fn garden() -> (World, Client) {
    let world = World::new();
    let mut client = world.logged_in().await;
    for name in ["a/b", "a/c", "a-z", "p/q/r"] {
        client.run(&format!("CREATE {name}")).await;
    }
    for name in ["a/b", "gone", "lost/one", "p/q", "p/q/r"] {
        client.run(&format!("SUBSCRIBE {name}")).await;
    }
    client.run("DELETE p").await;
    (world, client)
}

/// Each expected line is without its verb and separator.
async fn check(client: &mut Client, command: &str, expected: &[&str]) {
    let text = client.run(command).await.replace(" \"/\"", "");
    let verb = format!("* {} ", &command[..4]);
    let lines = text.lines().filter(|line| line.starts_with('*'));
    let lines: Vec<_> = lines.map(|line| line.trim_start_matches(&verb)).collect();
    assert_eq!(lines, expected, "{command}");
}

async fn create(world: &World, names: impl Iterator<Item = String>) {
    for name in names {
        let uses = Uses::NONE;
        let creation = change(Change::CreateFolder { name, uses });
        world.call(creation).await.unwrap();
    }
}

#[tokio::test]
async fn lsub_lists_subscriptions_and_the_parents_that_a_percent_stops_at() {
    let (world, _) = garden().await;
    let client = &mut world.logged_in().await;
    let all = ["() a/b", "() gone", "() lost/one", "() p/q", "() p/q/r"];
    check(client, r#"LSUB "" *"#, &all).await;
    let top = [
        r"(\Noselect) a",
        "() gone",
        r"(\Noselect) lost",
        r"(\Noselect) p",
    ];
    check(client, r#"LSUB "" %"#, &top).await;
    for command in ["UNSUBSCRIBE a/b", "UNSUBSCRIBE a/b", "RENAME p/q s"] {
        client.run(command).await;
    }
    check(client, r#"LSUB "" *"#, &all[1..]).await;
    check(client, r#"LSUB "" """#, &[]).await;
}

#[tokio::test]
async fn recursive_match_tells_of_subscriptions_that_the_patterns_miss() {
    let client = &mut garden().await.1;
    let gone = r"(\NonExistent \Subscribed \HasNoChildren) gone";
    check(client, r#"LIST (SUBSCRIBED) "" %"#, &[gone]).await;
    let top = [
        r#"(\HasChildren) a ("CHILDINFO" ("SUBSCRIBED"))"#,
        gone,
        r#"(\NonExistent \HasNoChildren) lost ("CHILDINFO" ("SUBSCRIBED"))"#,
        r#"(\NonExistent \HasChildren) p ("CHILDINFO" ("SUBSCRIBED"))"#,
    ];
    check(client, r#"LIST (subscribed RecursiveMatch) "" %"#, &top).await;
    let whole = [
        r#"(\Subscribed \HasChildren) p/q ("CHILDINFO" ("SUBSCRIBED"))"#,
        r"(\Subscribed \HasNoChildren) p/q/r",
    ];
    check(client, r#"LIST (RECURSIVEMATCH SUBSCRIBED) p *"#, &whole).await;
}

#[tokio::test]
async fn several_patterns_give_each_name_once() {
    let client = &mut garden().await.1;
    let expected = [
        r"(\HasNoChildren) INBOX",
        r"(\Subscribed \HasNoChildren) a/b",
        r"(\HasNoChildren) a/c",
        r"(\NonExistent \HasChildren) p",
    ];
    let command = r#"LIST (REMOTE) "" (a/% *b "" inb* p gone) RETURN (SUBSCRIBED CHILDREN)"#;
    check(client, command, &expected).await;
    let below = [r"(\HasChildren) p/q", r"(\HasNoChildren) p/q/r"];
    check(client, r#"LIST () "" p* RETURN ()"#, &below).await;
    check(client, r#"LIST () "" """#, &[]).await;
    for malformed in [
        r#"LIST (RECURSIVEMATCH) "" *"#,
        r#"LIST (RECURSIVEMATCH SPECIAL-USE) "" *"#,
        r#"LIST (OTHER) "" *"#,
        r#"LIST "" ()"#,
        r#"LIST "" * RETURN (OTHER)"#,
        r#"LIST "" * RETURN (STATUS ())"#,
        r#"LSUB "" (a b)"#,
    ] {
        client.check(malformed, &["a BAD"]).await;
    }
}

#[tokio::test]
async fn status_follows_each_folder_that_is_listed_for_its_own_sake() {
    let client = &mut garden().await.1;
    client.append("a/b", &message(1)).await;
    let expected = [
        r#"(\HasChildren) a ("CHILDINFO" ("SUBSCRIBED"))"#,
        r"(\NonExistent \Subscribed \HasNoChildren) gone",
    ];
    let command = r#"LIST (SUBSCRIBED RECURSIVEMATCH) "" (a gone) RETURN (STATUS (MESSAGES))"#;
    check(client, command, &expected).await;
    let expected = [
        r"(\HasNoChildren) a/b",
        "* STATUS a/b (MESSAGES 1 UNSEEN 1)",
        r"(\HasNoChildren) a/c",
        "* STATUS a/c (MESSAGES 0 UNSEEN 0)",
    ];
    let command = "LIST a/ % RETURN (STATUS (MESSAGES UNSEEN))";
    check(client, command, &expected).await;
}

#[tokio::test]
async fn a_list_takes_one_round_trip_and_one_more_for_each_256_statuses() {
    let world = World::new();
    let mut client = world.logged_in().await;
    create(&world, (0..599).map(|number| format!("f{number}"))).await;
    world.take_calls();
    client.run(r#"LIST "" *"#).await;
    assert_eq!(world.take_calls().len(), 1);
    let text = client.run(r#"LIST "" * RETURN (STATUS (SIZE))"#).await;
    assert_eq!(text.matches("* STATUS").count(), 600);
    assert_eq!(world.take_calls().len(), 4);
}

#[tokio::test]
async fn a_folder_that_goes_before_its_status_is_read_just_has_none() {
    let (world, mut client) = garden().await;
    world.meddle(|mail, request| {
        if matches!(request.operation, Operation::Query(Query::Folders { .. })) {
            mail.call(change(Change::DeleteFolder { name: "a/b".into() }))?;
        }
        mail.call(request)
    });
    let expected = [
        r"(\HasNoChildren) a/b",
        r"(\HasNoChildren) a/c",
        "* STATUS a/c (SIZE 0)",
    ];
    check(&mut client, "LIST a/ % RETURN (STATUS (SIZE))", &expected).await;
}

#[tokio::test(start_paused = true)]
async fn an_account_with_many_folders_reads_them_no_faster_through_many_sessions() {
    let world = World::new();
    create(&world, (0..999).map(|number| format!("f{number}"))).await;
    let (mut clients, settings) = (Vec::new(), Settings::default());
    for _ in 0..10 {
        let mut client = world.connect(settings.clone()).await;
        client.log_in().await;
        clients.push(client);
    }
    let began = tokio::time::Instant::now();
    for client in &mut clients {
        client.send("a LIST \"\" *z\r\n").await;
    }
    for client in &mut clients {
        assert!(client.responses().await.starts_with("a OK"));
    }
    assert!(began.elapsed().as_millis() >= 20, "{:?}", began.elapsed());
}

#[tokio::test]
async fn the_worst_patterns_over_the_most_folders_leave_the_thread_to_others() {
    let world = World::new();
    let mut client = world.logged_in().await;
    create(&world, (0..9999).map(|number| format!("{number:a>52}"))).await;
    let list = |count| format!(r#"LIST "" ({})"#, vec!["*a%a*a%a*b"; count].join(" "));
    client.check(&list(800), &["a NO [LIMIT]"]).await;

    // The test has one thread, so this counts the stretches of work after which it is let go.
    let turns = Arc::new(AtomicUsize::new(0));
    let counter = turns.clone();
    tokio::spawn(async move {
        loop {
            let began = Instant::now();
            tokio::task::yield_now().await;
            let has_worked = began.elapsed().as_micros() > 400;
            counter.fetch_add(has_worked.into(), Ordering::Relaxed);
        }
    });
    client.check(&list(740), &["a OK"]).await;
    assert!(turns.load(Ordering::Relaxed) > 10, "{turns:?}");
}

#[tokio::test]
async fn lsub_among_many_folders_takes_one_round_trip_and_gives_the_uses_that_list_does() {
    let world = World::new();
    create(&world, (0..999).map(|number| format!("f{number}"))).await;
    create(
        &world,
        ["Spam", "Junk", "Trash"].into_iter().map(String::from),
    )
    .await;
    let mut client = world.logged_in().await;
    for name in ["Junk", "Trash", "f7"] {
        client.run(&format!("SUBSCRIBE {name}")).await;
    }
    world.take_calls();
    let expected = [
        r#"* LSUB () "/" Junk"#,
        r#"* LSUB (\Trash) "/" Trash"#,
        r#"* LSUB () "/" f7"#,
        "a OK",
    ];
    client.check(r#"LSUB "" *"#, &expected).await;
    assert_eq!(world.take_calls().len(), 1);
}

/// So many that the account's names are not read in one call.
async fn crowded_garden() -> World {
    let (world, mut client) = garden().await;
    create(&world, (0..700).map(|number| format!("f{number}"))).await;
    let names = "Spam Junk Sent Sentry inboxes INBOX/a INBOX/INBOX aé aè/b";
    create(&world, names.split(' ').map(String::from)).await;
    client.run("CREATE Out (USE (\\Sent))").await;
    world
}

#[tokio::test]
async fn a_list_of_one_name_among_many_reads_only_its_like() {
    let world = crowded_garden().await;
    let mut client = world.logged_in().await;
    world.take_calls();
    check(&mut client, r#"LIST "" f69"#, &[r"(\HasNoChildren) f69"]).await;
    let calls = world.take_calls();
    let [Operation::Query(Query::NamesStarting { start, .. })] = &calls[..] else {
        panic!("{calls:?}");
    };
    assert_eq!(start, "f69");
}

#[tokio::test]
async fn reading_only_some_names_gives_the_answers_that_reading_all_does() {
    let world = crowded_garden().await;
    let mut older = world.clone();
    older.level = candor_mail::NAMES_STARTING_LEVEL - 1;
    let starts = "a a/ a- p p/q lost gone f f1 Sent Junk Spam Out i In INB inbox inbox/ INBOX/ INBOX/I a&AOk- a&AOg-";
    let mut patterns = Vec::new();
    for start in starts.split(' ') {
        patterns.extend(["", "%", "*", "/%"].map(|end| format!("{start}{end}")));
        patterns.push(format!("({start} a&AOg-* {start}%/%)"));
    }
    for prefix in ["", "INBOX/", "a/"] {
        let namespace = candor_mail::Namespace::new(prefix, '/').unwrap();
        world
            .call(change(Change::SetNamespace(namespace)))
            .await
            .unwrap();
        let (mut narrow, mut whole) = (world.logged_in().await, older.logged_in().await);
        for pattern in &patterns {
            for options in ["", "() ", "(SUBSCRIBED RECURSIVEMATCH) ", "(SPECIAL-USE) "] {
                let command = format!("LIST {options}\"{prefix}\" {pattern}");
                assert_eq!(
                    narrow.run(&command).await,
                    whole.run(&command).await,
                    "{command}"
                );
            }
        }
    }
}
