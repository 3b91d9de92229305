//! CONDSTORE and QRESYNC. A new folder has MODSEQ 1, so the nth appended message has n + 1.

use candor_mail::{Change, Operation, Query, UidSet};

use crate::support::{Client, World, change, message};

async fn expunge(client: &mut Client, uids: &str) {
    let store = format!(r"UID STORE {uids} +FLAGS.SILENT \Deleted");
    client.run(&store).await;
    client.run(&format!("UID EXPUNGE {uids}")).await;
}

async fn enabled(world: &World, extension: &str) -> Client {
    let mut client = world.logged_in().await;
    client.run(&format!("ENABLE {extension}")).await;
    client.run("SELECT INBOX").await;
    client
}

/// What a new session is told of the changes since `cache`, which starts with a MODSEQ.
async fn resync(world: &World, cache: &str) -> Vec<String> {
    let mut client = world.logged_in().await;
    client.run("ENABLE QRESYNC").await;
    let validity = client.uid_validity("INBOX").await;
    let select = format!("EXAMINE INBOX (QRESYNC ({validity} {cache}))");
    let text = client.run(&select).await;
    let is_change = |line: &&str| line.contains("VANISHED") || line.contains("FETCH");
    text.lines().filter(is_change).map(str::to_owned).collect()
}

fn highest_modseq(text: &str) -> u64 {
    let (_, rest) = text.rsplit_once("HIGHESTMODSEQ ").unwrap();
    rest.split([']', ')']).next().unwrap().parse().unwrap()
}

/// 2,048 UIDs, of which the odd ones from 101 on have gone: more than the store keeps a record of.
async fn scattered() -> (World, Client) {
    let (world, mut client) = World::with_messages(1).await;
    for _ in 0..11 {
        client.run("COPY 1:* INBOX").await;
    }
    let odd: Vec<_> = (101..2048).step_by(2).map(|it| it.to_string()).collect();
    expunge(&mut client, &odd.join(",")).await;
    (world, client)
}

#[tokio::test]
async fn enable_names_only_what_it_knows_and_needs_a_login() {
    let mut client = World::new().connect(Default::default()).await;
    client.check("ENABLE CONDSTORE", &["a BAD"]).await;
    client.log_in().await;
    client.check("ENABLE", &["a BAD"]).await;
    client.check("ENABLE X-NONE", &["* ENABLED", "a OK"]).await;
    let expected = ["* ENABLED QRESYNC", "a OK"];
    client.check("ENABLE X-NONE qresync", &expected).await;
}

#[tokio::test]
async fn each_enabling_command_tells_the_highest_modseq_once_and_adds_modseqs_to_news() {
    for command in [
        "ENABLE CONDSTORE",
        "ENABLE QRESYNC",
        "SELECT INBOX (CONDSTORE)",
        "EXAMINE INBOX (condstore)",
        "FETCH 1 MODSEQ",
        "UID FETCH 1 FLAGS (CHANGEDSINCE 99)",
        "STORE 1 (UNCHANGEDSINCE 0) FLAGS ()",
        "STATUS INBOX (HIGHESTMODSEQ)",
        "SEARCH MODSEQ 1",
    ] {
        let (world, mut client) = World::with_messages(1).await;
        let text = client.run(command).await;
        assert_eq!(text.matches("* OK [HIGHESTMODSEQ 2]").count(), 1, "{text}");
        world.selected().await.run(r"STORE 1 FLAGS \Seen").await;
        let news = r"* 1 FETCH (UID 1 FLAGS (\Seen) MODSEQ (3))";
        client.check("NOOP", &[news, "a OK Done"]).await;
    }
}

#[tokio::test]
async fn changed_since_gives_only_later_changes_with_their_modseqs() {
    let (world, mut other) = World::with_messages(4).await;
    expunge(&mut other, "1").await;
    other.run(r"UID STORE 2 FLAGS \Draft").await;
    let mut client = enabled(&world, "CONDSTORE").await;
    let expected = [
        r"* 1 FETCH (FLAGS (\Draft) MODSEQ (8))",
        "* 3 FETCH (FLAGS () MODSEQ (5))",
        "a OK",
    ];
    (client.check("FETCH 1:* FLAGS (CHANGEDSINCE 4)", &expected)).await;
    other.append("INBOX", &message(5)).await;
    let expected = ["* 4 EXISTS", "* 4 FETCH (UID 5 MODSEQ (9))", "a OK"];
    (client.check("UID FETCH 3:* UID (CHANGEDSINCE 5)", &expected)).await;
    client.run("SEARCH RETURN (SAVE) 3:4").await;
    (client.check("UID FETCH $ UID (CHANGEDSINCE 5)", &expected[1..])).await;
    let none = "UID FETCH 1:* UID (CHANGEDSINCE 9223372036854775807)";
    client.check(none, &["a OK"]).await;
}

#[tokio::test]
async fn a_fetch_that_stands_in_for_news_has_the_uid_and_the_modseq() {
    let (world, mut other) = World::with_messages(2).await;
    let mut client = enabled(&world, "CONDSTORE").await;
    let text = client.run("FETCH 1 BODY[TEXT]").await;
    let start = r"* 1 FETCH (UID 1 FLAGS (\Seen) MODSEQ (4) BODY[TEXT]";
    assert!(text.starts_with(start), "{text}");
    assert_eq!(text.matches("FETCH").count(), 1);
    other.run(r"STORE 2 FLAGS \Draft").await;
    let expected = [r"* 2 FETCH (FLAGS (\Draft) UID 2 MODSEQ (5))", "a OK"];
    client.check("FETCH 2 FLAGS", &expected).await;
}

#[tokio::test]
async fn a_conditional_store_spares_and_names_the_messages_that_have_changed() {
    let (world, mut other) = World::with_messages(4).await;
    expunge(&mut other, "1").await;
    let mut client = enabled(&world, "CONDSTORE").await;
    other.run(r"UID STORE 3 FLAGS \Draft").await;
    let expected = [
        r"* 1 FETCH (UID 2 MODSEQ (9))",
        r"* 2 FETCH (UID 3 FLAGS (\Draft) MODSEQ (8))",
        r"* 3 FETCH (UID 4 MODSEQ (9))",
        "a OK [MODIFIED 2]",
    ];
    let store = r"STORE 1:3 (UNCHANGEDSINCE 7) FLAGS.SILENT \Seen";
    client.check(store, &expected).await;
    let text = client
        .run("UID STORE 2:4 (UNCHANGEDSINCE 0) FLAGS ()")
        .await;
    assert!(text.contains("a OK [MODIFIED 2:4]") && !text.contains("FLAGS ()"));
    // Nothing changes, yet the client is owed the MODSEQ.
    let expected = [r"* 1 FETCH (UID 2 FLAGS (\Seen) MODSEQ (9))", "a OK Done"];
    let store = r"STORE 1 (UNCHANGEDSINCE 9) +FLAGS.SILENT \Seen";
    client.check(store, &expected).await;
    expunge(&mut other, "2").await;
    let expected = [
        "* OK [HIGHESTMODSEQ 9] Told up to here",
        "a OK [MODIFIED 1]",
    ];
    client.check(store, &expected).await;
}

#[tokio::test]
async fn a_silent_store_still_tells_the_new_modseq() {
    let (world, _) = World::with_messages(1).await;
    let mut client = enabled(&world, "CONDSTORE").await;
    let expected = ["* 1 FETCH (UID 1 MODSEQ (3))", "a OK"];
    client
        .check(r"STORE 1 +FLAGS.SILENT \Seen", &expected)
        .await;
}

#[tokio::test]
async fn no_modseq_is_left_standing_above_an_expunge_that_may_not_be_told_yet() {
    let (world, mut other) = World::with_messages(3).await;
    let mut client = enabled(&world, "QRESYNC").await;
    expunge(&mut other, "2").await;
    other.run(r"UID STORE 3 FLAGS \Seen").await;
    let later = r"* 3 FETCH (UID 3 FLAGS (\Seen) MODSEQ (7))";
    let held_back = "* OK [HIGHESTMODSEQ 4] Told up to here";
    let expected = ["* 1 FETCH (UID 1)", later, held_back, "a OK"];
    client.check("FETCH 1 UID", &expected).await;
    for command in ["FETCH 2:3 MODSEQ", "SEARCH MODSEQ 1", "STORE 1 FLAGS ()"] {
        assert_eq!(highest_modseq(&client.ask(command).await), 4, "{command}");
    }
    assert_eq!(resync(&world, "4").await[0], "* VANISHED (EARLIER) 2");
    let expected = ["* VANISHED 2", "a OK [HIGHESTMODSEQ 7]"];
    client.check("NOOP", &expected).await;
}

#[tokio::test]
async fn news_that_breaks_off_leaves_the_client_at_the_last_whole_modseq() {
    let (world, mut other) = World::with_messages(1).await;
    for _ in 0..14 {
        other.run("COPY 1:* INBOX").await;
    }
    let mut client = enabled(&world, "QRESYNC").await;
    other.run(r"STORE 1:* FLAGS.SILENT \Seen").await;
    world.fail_after(1);
    let text = client.ask("NOOP").await;
    assert!(text.contains("MODSEQ (17)") && text.contains("a NO [UNAVAILABLE]"));
    assert_eq!(highest_modseq(&text), 16);
}

#[tokio::test]
async fn expunge_and_move_tell_uids_and_the_new_modseq_but_close_tells_nothing() {
    let (world, _) = World::with_messages(6).await;
    let mut client = enabled(&world, "QRESYNC").await;
    client.run(r"STORE 1:2,4 FLAGS \Deleted").await;
    let expected = ["* VANISHED 1:2,4", "a OK [HIGHESTMODSEQ 9]"];
    client.check("EXPUNGE", &expected).await;
    client.run("CREATE Kept").await;
    let text = client.run("MOVE 2 Kept").await;
    let end = " 5 1] Moved\r\n* VANISHED 5\r\na OK [HIGHESTMODSEQ 10] Done\r\n";
    assert!(text.ends_with(end), "{text}");
    client
        .check("FETCH 2 UID", &["* 2 FETCH (UID 6)", "a OK"])
        .await;
    client.run(r"STORE 1 FLAGS \Deleted").await;
    client.check("CLOSE", &["a OK Done"]).await;
}

#[tokio::test]
async fn select_tells_what_went_and_then_what_changed_among_the_known_uids() {
    let (world, mut other) = World::with_messages(5).await;
    expunge(&mut other, "1").await;
    expunge(&mut other, "3,5").await;
    other.run(r"UID STORE 2 FLAGS \Seen").await;
    other.append("INBOX", &message(6)).await;
    let seen = r"* 1 FETCH (UID 2 FLAGS (\Seen) MODSEQ (11))";
    let new = "* 3 FETCH (UID 6 FLAGS () MODSEQ (12))";
    let gone = "* VANISHED (EARLIER) 3,5";
    assert_eq!(resync(&world, "8").await, [gone, seen, new]);
    let gone = "* VANISHED (EARLIER) 1,3";
    assert_eq!(resync(&world, "6 1:4").await, [gone, seen]);
    assert_eq!(resync(&world, "11").await, [new]);
    assert!(resync(&world, "12").await.is_empty());

    other.run("ENABLE QRESYNC").await;
    let text = other.run("SELECT INBOX (QRESYNC (7 1))").await;
    assert!(text.starts_with("* OK [CLOSED]"));
    assert!(!text.contains("VANISHED") && !text.contains("FETCH"));
}

#[tokio::test]
async fn what_happens_during_a_select_is_told_after_it() {
    let (world, mut client) = World::with_messages(2).await;
    client.run("ENABLE QRESYNC").await;
    let validity = client.uid_validity("INBOX").await;
    world.meddle(|mail, request| {
        if let Operation::Query(Query::Messages { folder, .. }) = request.operation {
            mail.call(change(Change::Copy {
                folder,
                uids: UidSet::from([1]),
                to: "INBOX".to_owned(),
                remove: true,
            }))?;
        }
        mail.call(request)
    });
    let select = format!("SELECT INBOX (QRESYNC ({validity} 2))");
    let text = client.run(&select).await;
    assert!(!text.contains("3 EXISTS") && !text.contains("VANISHED"));
    assert_eq!(highest_modseq(&text), 3);
    let news = ["* 3 EXISTS", "* VANISHED 1", "a OK [HIGHESTMODSEQ 4]"];
    client.check("NOOP", &news).await;
}

#[tokio::test]
async fn a_select_whose_changes_cannot_be_read_gives_no_modseq_and_selects_nothing() {
    let (world, mut client) = World::with_messages(2).await;
    expunge(&mut client, "1").await;
    client.run("ENABLE QRESYNC").await;
    let validity = client.uid_validity("INBOX").await;
    for calls in [1, 2] {
        world.fail_after(calls);
        let text = (client.ask(&format!("SELECT INBOX (QRESYNC ({validity} 1))"))).await;
        assert!(text.contains("a NO [UNAVAILABLE]") && !text.contains("HIGHESTMODSEQ"));
        client.check("FETCH 1 UID", &["a BAD"]).await;
    }
}

#[tokio::test]
async fn uid_fetch_tells_as_earlier_only_the_expunges_that_renumber_nothing() {
    let (world, mut other) = World::with_messages(4).await;
    expunge(&mut other, "4").await;
    let mut client = enabled(&world, "QRESYNC").await;
    expunge(&mut other, "1").await;
    let expected = [
        "* VANISHED (EARLIER) 4",
        "* 3 FETCH (UID 3 MODSEQ (4))",
        "* VANISHED 1",
        "a OK [HIGHESTMODSEQ 9]",
    ];
    let fetch = "UID FETCH 1:* UID (VANISHED CHANGEDSINCE 3)";
    client.check(fetch, &expected).await;
}

#[tokio::test]
async fn forgotten_expunges_are_all_told_in_short_lines_less_what_the_samples_rule_out() {
    let (world, mut client) = scattered().await;
    let vanished = |lines: Vec<String>| -> Vec<u32> {
        let sets = (lines.iter()).filter_map(|it| it.strip_prefix("* VANISHED (EARLIER) "));
        let uids = sets.inspect(|set| assert!(set.len() < 8000));
        let uids = uids.flat_map(|set| set.split(','));
        uids.map(|uid| uid.parse().unwrap()).collect()
    };
    let odd_from = |first: u32| (first..2048).step_by(2).collect::<Vec<_>>();
    assert_eq!(vanished(resync(&world, "14").await), odd_from(101));
    assert_eq!(vanished(resync(&world, "14 1:104").await), [101, 103]);
    // UID 200 has the number 150, and 400 has 250. The client had 600 at 351, and it is now at 350.
    let samples = "14 1:2048 (1,150,250,351,9999 1,200,400,600,2048)";
    assert_eq!(vanished(resync(&world, samples).await), odd_from(401));
    let hostile = "14 (1:4294967295 7:4294967295)";
    assert_eq!(vanished(resync(&world, hostile).await), odd_from(101));
    expunge(&mut client, "2").await;
    assert_eq!(vanished(resync(&world, "15").await), [2]);
}

#[tokio::test]
async fn a_resync_asks_only_what_it_must_and_never_spells_out_scattered_uids() {
    let (world, mut client) = scattered().await;
    client.run("ENABLE QRESYNC").await;
    let validity = client.uid_validity("INBOX").await;
    let select = format!("SELECT INBOX (QRESYNC ({validity} 15))");
    let fetch = "UID FETCH 1:* FLAGS (CHANGEDSINCE 15)";
    for (change, command, round_trips) in [
        ("NOOP", select.as_str(), 1),
        (r"STORE 7 FLAGS \Deleted", &select, 2),
        ("EXPUNGE", &select, 3),
        ("NOOP", fetch, 1),
    ] {
        client.run(change).await;
        world.take_calls();
        client.run(command).await;
        let calls = world.take_calls();
        assert_eq!(calls.len(), round_trips, "after {change}");
        for call in calls {
            if let Operation::Query(Query::Messages { uids, .. }) = call {
                assert!(uids.serialized_size() < 64, "{command}");
            }
        }
    }
}

#[tokio::test]
async fn parameters_that_are_malformed_or_not_enabled_are_refused() {
    let (_, mut client) = World::with_messages(1).await;
    for command in [
        "SELECT INBOX (QRESYNC (1 1))",
        "UID FETCH 1 UID (CHANGEDSINCE 1 VANISHED)",
    ] {
        client.check(command, &["a BAD"]).await;
    }
    client.run("ENABLE QRESYNC").await;
    for command in [
        "FETCH 1 UID (CHANGEDSINCE 1 VANISHED)",
        "UID FETCH 1 UID (VANISHED)",
        "FETCH 1 UID (CHANGEDSINCE 1 CHANGEDSINCE 2)",
        "FETCH 1 UID (CHANGEDSINCE 9223372036854775808)",
        "FETCH 1 UID (CHANGEDSINCE -1)",
        "STORE 1 (UNCHANGEDSINCE) FLAGS ()",
        "SELECT INBOX (OTHER)",
        "SELECT INBOX (QRESYNC (0 1))",
        "SELECT INBOX (QRESYNC (1 1 $))",
        "SELECT INBOX (QRESYNC (1 1 1 (1:* 1)))",
        "SELECT INBOX (QRESYNC (1 1 1 (1)))",
    ] {
        client.check(command, &["a BAD"]).await;
    }
    client.run("FETCH 1 UID").await;
}

#[tokio::test]
async fn uids_that_every_disk_forgot_have_vanished_before_and_after_the_skip() {
    // The client has also seen a third message, at MODSEQ 4.
    let (world, mut client) = World::with_messages(2).await;
    let (cache, vanished) = ("4 1:3", "* VANISHED (EARLIER) 3");
    assert!(resync(&world, cache).await.is_empty());
    world.mail.skip();
    assert!(resync(&world, "3 1:3").await.is_empty());
    assert_eq!(resync(&world, cache).await[0], vanished);
    client.run(r"STORE 1 +FLAGS \Seen").await;
    assert_eq!(resync(&world, cache).await[0], vanished);
    client.append("INBOX", &message(4)).await;
    assert_eq!(resync(&world, cache).await[0], vanished);

    let mut client = enabled(&world, "QRESYNC").await;
    let text = client
        .run("UID FETCH 1:3 UID (CHANGEDSINCE 4 VANISHED)")
        .await;
    assert!(text.contains(vanished), "{text}");
    let highest = highest_modseq(&client.run("SELECT INBOX").await);
    let text = resync(&world, &format!("{} 1:3", highest - 1)).await;
    assert!(text.is_empty(), "{text:?}");
}

#[tokio::test]
async fn only_a_client_that_saw_forgotten_changes_is_told_all_flags() {
    // One client has also seen the first message flagged, at MODSEQ 4.
    let (world, mut writer) = World::with_messages(2).await;
    world.mail.skip();
    for changed in 0..2 {
        for (known, told) in [(3, changed), (4, 2)] {
            let lines = resync(&world, &format!("{known} 1:2")).await;
            assert_eq!(lines.len(), told, "{lines:?}");
            let fetch = format!("UID FETCH 1:2 FLAGS (CHANGEDSINCE {known})");
            let text = enabled(&world, "CONDSTORE").await.run(&fetch).await;
            assert_eq!(text.matches(" FETCH (").count(), told, "{text}");
        }
        writer.run(r"STORE 2 +FLAGS \Seen").await;
    }
}
