//! Pipelined commands share calls, and get the answers that they would get one by one.

use candor_mail::{Change, Operation, Refusal};
use proptest::prelude::*;
use proptest::test_runner::{Config, RngSeed};

use crate::support::{Client, World};

const MESSAGES: usize = 40;

async fn pipelined(client: &mut Client, commands: &[String]) -> Vec<String> {
    client
        .send(String::from_iter(
            commands.iter().map(|it| format!("a {it}\r\n")),
        ))
        .await;
    let mut answers = Vec::new();
    for _ in commands {
        answers.push(client.responses().await);
    }
    answers
}

fn numbered(count: usize, command: &str) -> Vec<String> {
    (1..=count)
        .map(|it| command.replace('#', &it.to_string()))
        .collect()
}

/// Commands of one kind, or one that may upset a run.
fn run() -> impl Strategy<Value = Vec<String>> {
    let number = "([1-9]|[1-3][0-9]|[1-4][0-3])";
    let set =
        format!("({number}|{number}|{number}|{number},{number}|2[0-4]:2[0-4]|3[7-9]:[*]|{number})");
    let store =
        format!(r"STORE {set} [+-]?FLAGS(\.SILENT)? \((\\Seen|\\Deleted|k[12]|\\Flagged K1)\)");
    let append = r"APPEND (INBOX|INBOX|INBOX|Other|None) (\((\\Seen|k1)\) )?";
    let kinds = [
        format!(r"{append}(\{{2\+\}}\r\nhi|\{{4\+\}}\r\n\r\n\r\n){{1}}( \{{1\+\}}\r\nx| X|||||||)"),
        r"STATUS (INBOX|inbox|Other|None|&bad|inbox/a) \((MESSAGES UNSEEN RECENT|HIGHESTMODSEQ)\)"
            .into(),
        format!("UID {store}"),
        format!(r"(UID )?{store}"),
        format!(r"UID FETCH {set} \(FLAGS BODY\.PEEK\[\]\)"),
        format!(r"FETCH {set} (FLAGS|MODSEQ|UID)"),
        format!(r"(UID )?FETCH {set} (ENVELOPE|BODY\[TEXT\]|BODY\.PEEK\[TEXT\])"),
        format!(
            r"EXPUNGE|NOOP|SELECT INBOX|UID MOVE {set} Other|COPY {set} INBOX|X|APPEND INBOX \{{2\+\}}\r\nhi"
        ),
        format!(r"STORE {set} \(UNCHANGEDSINCE 45\) \+FLAGS k3|ENABLE QRESYNC|{store}"),
        store,
    ];
    let run_of = |kind: String| {
        prop::collection::vec(prop::string::string_regex(&kind).unwrap(), 1..9).boxed()
    };
    let rising = prop::collection::btree_set(1..44, 1..9);
    let copies = (
        "(UID |UID |)(COPY|MOVE)",
        rising,
        "Other|Other|Other|INBOX|None",
    );
    let copies = copies.prop_map(|(verb, numbers, to)| {
        Vec::from_iter(numbers.iter().map(|it| format!("{verb} {it} {to}")))
    });
    prop_oneof![4 => prop::strategy::Union::new(kinds.map(run_of)), 1 => copies]
}

async fn transcript(commands: &[String], is_pipelined: bool) -> Vec<String> {
    let (_, mut client) = World::with_messages(MESSAGES).await;
    client.run("CREATE Other").await;
    let validities = [
        client.uid_validity("INBOX").await,
        client.uid_validity("Other").await,
    ];
    client.sees_recent = true;
    let mut answers = Vec::new();
    for batch in commands.chunks(if is_pipelined { commands.len() } else { 1 }) {
        answers.extend(pipelined(&mut client, batch).await);
    }
    answers.push(client.ask("UID FETCH 1:* (FLAGS MODSEQ)").await);
    answers.push(client.ask("EXAMINE Other").await);
    answers.push(client.ask("UID FETCH 1:* (FLAGS MODSEQ BODY.PEEK[])").await);
    let timeless = |text: String| {
        text.replace(&validities[0], "V")
            .replace(&validities[1], "V")
    };
    answers.into_iter().map(timeless).collect()
}

proptest! {
    #![proptest_config(Config { cases: 150, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() })]

    #[test]
    fn a_pipeline_is_answered_exactly_as_its_commands_one_by_one(runs in prop::collection::vec(run(), 1..12)) {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let [serial, together] = [false, true].map(|it| runtime.block_on(transcript(&runs.concat(), it)));
        prop_assert_eq!(serial, together);
    }
}

#[tokio::test]
async fn a_run_takes_few_calls() {
    let (world, mut client) = World::with_messages(200).await;
    client.run("CREATE Other").await;
    let copied = format!("[COPYUID {} # @] ", client.uid_validity("Other").await);
    let appended = format!("[APPENDUID {} @] ", client.uid_validity("INBOX").await);
    // In a code, `@` is the new UID.
    for (command, calls, code, uids_before) in [
        ("STATUS INBOX (MESSAGES UNSEEN)", 1, "", 0),
        ("UID FETCH # BODY.PEEK[]", 2, "", 0),
        (r"UID STORE # +FLAGS.SILENT \Seen", 4, "", 0),
        ("STORE # +FLAGS keyword", 4, "", 0),
        ("STORE # +FLAGS keyword", 8, "", 0),
        ("UID COPY # Other", 7, &copied, 0),
        ("UID MOVE # Other", 7, "", 0),
        ("APPEND INBOX {2+}\r\nhi", 7, &appended, 200),
    ] {
        world.take_calls();
        let answers = pipelined(&mut client, &numbered(200, command)).await;
        for (place, code) in numbered(200, code).iter().enumerate() {
            let code = code.replace('@', &(uids_before + place + 1).to_string());
            let last_line = answers[place].split_inclusive('\n').next_back().unwrap();
            assert_eq!(last_line, format!("a OK {code}Done\r\n"), "{command}");
        }
        assert_eq!(world.take_calls().len(), calls, "{command}");
    }
}

#[tokio::test]
async fn a_run_of_silent_stores_hides_no_change_of_another_session() {
    let (world, mut client) = World::with_messages(3).await;
    world.selected().await.run(r"STORE 3 +FLAGS \Flagged").await;
    let answers = pipelined(&mut client, &numbered(3, r"STORE # +FLAGS.SILENT \Seen")).await;
    assert!(answers.concat().contains(r"\Flagged"), "{answers:?}");
}

#[tokio::test]
async fn a_silent_store_gives_its_flags_if_a_later_change_was_told_before_its_ok() {
    let (world, mut client) = World::with_messages(2).await;
    // Right after the run, another session takes away the flag that its second command has set.
    world.meddle(|mail, request| {
        let reply = mail.call(request.clone());
        if let Operation::Change(Change::StoreEach {
            folder,
            mut changes,
        }) = request.operation
        {
            changes[1].edit = candor_mail::FlagEdit::Remove;
            mail.call(crate::support::change(Change::StoreEach {
                folder,
                changes,
            }))?;
        }
        reply
    });
    // The first changes nothing, so it reads its flags, and hears of that change.
    let commands = [r"STORE 1 -FLAGS \Draft", r"STORE 2 +FLAGS.SILENT \Seen"];
    let answers = pipelined(&mut client, &commands.map(String::from)).await;
    assert!(answers[0].contains("* 2 FETCH"), "{answers:?}");
    assert!(
        answers[1].contains("* 2 FETCH (UID 2 FLAGS ())"),
        "{answers:?}"
    );
    client.check("SEARCH SEEN", &["* SEARCH", "a OK"]).await;
}

#[tokio::test]
async fn a_store_that_is_refused_takes_no_other_of_its_run_along() {
    let (_, mut client) = World::with_messages(3).await;
    let mut commands = numbered(3, r"STORE # +FLAGS \Seen");
    client
        .run(&format!("STORE 2 +FLAGS ({})", "j".repeat(30_000)))
        .await;
    commands[1] = format!("STORE 2 +FLAGS ({})", "k".repeat(9000));
    let refused = client.ask(&commands[1]).await;
    assert!(!refused.contains("a OK"));
    assert_eq!(pipelined(&mut client, &commands).await[1], refused);
    client.check("SEARCH SEEN", &["* SEARCH 1 3", "a OK"]).await;
}

#[tokio::test]
async fn no_store_of_a_run_in_doubt_is_answered() {
    let (world, mut client) = World::with_messages(3).await;
    world.meddle(|mail, request| {
        assert!(matches!(
            request.operation,
            Operation::Change(Change::StoreEach { .. })
        ));
        mail.call(request).and(Err(Refusal::InDoubt))
    });
    let answers = pipelined(&mut client, &numbered(3, r"STORE # +FLAGS \Seen"))
        .await
        .concat();
    assert!(
        answers.starts_with("* BYE") && answers.lines().count() == 1,
        "{answers}"
    );
}

#[tokio::test]
async fn a_run_of_stores_that_skips_modseqs_gives_each_its_own() {
    let (world, mut client) = World::with_messages(3).await;
    client.run("ENABLE CONDSTORE").await;
    world.mail.skip();
    let answers = pipelined(&mut client, &numbered(3, r"STORE # +FLAGS \Seen")).await;
    for (answer, number) in answers.iter().zip(1..) {
        let now = client
            .run(&format!("FETCH {number} (UID FLAGS MODSEQ)"))
            .await;
        assert!(
            answer.contains(now.lines().next().unwrap()),
            "{answer} {now}"
        );
    }
}

#[tokio::test]
async fn an_append_that_is_refused_takes_no_other_of_its_run_along() {
    let (world, mut client) = World::with_messages(0).await;
    world.meddle(|mail, request| match &request.operation {
        Operation::Change(Change::AppendEach { .. }) => Err(Refusal::OverQuota),
        Operation::Change(Change::Append { message, .. }) if message.last_piece == "2" => {
            Err(Refusal::OverQuota)
        }
        _ => mail.call(request),
    });
    let answers = pipelined(&mut client, &numbered(3, "APPEND INBOX {1+}\r\n#")).await;
    let saved = Vec::from_iter(answers.iter().map(|it| it.contains("APPENDUID")));
    assert_eq!(saved, [true, false, true]);
    client.check("SEARCH ALL", &["* SEARCH 1 2", "a OK"]).await;
}

#[tokio::test]
async fn a_run_of_moves_gives_each_copyuid_before_its_expunge_and_skips_no_other_change() {
    let (world, mut client) = World::with_messages(5).await;
    client.run("CREATE Other").await;
    client.run("ENABLE QRESYNC").await;
    client.run("SELECT INBOX").await;
    let mut other = world.selected().await;
    other.run(r"STORE 5 +FLAGS \Flagged").await;
    other.run("UID MOVE 2 Other").await;
    let answers = pipelined(&mut client, &numbered(4, "UID MOVE # Other")).await;
    let validity = client.uid_validity("Other").await;
    for (uid, copy) in [(1, 2), (3, 3), (4, 4)] {
        let (before, _) = answers[uid - 1].split_once("* VANISHED").unwrap();
        assert!(before.contains(&format!("[COPYUID {validity} {uid} {copy}]")));
    }
    assert!(!answers[1].contains("COPYUID") && answers[3].contains(r"\Flagged"));
    assert!(answers[2].contains("VANISHED 3\r") && answers[3].contains("VANISHED 2,4\r"));
    let told = |place: usize| answers[place].split_once("HIGHESTMODSEQ").unwrap().1;
    assert!(told(0) == told(2) && told(2) != told(3), "{answers:?}");
}

#[tokio::test]
async fn a_run_of_appends_may_be_an_accounts_first_change_or_skip_uids() {
    let (world, mut client) = World::with_messages(0).await;
    let mut uids = String::from("* SEARCH");
    for _ in 0..2 {
        world.take_calls();
        for answer in pipelined(&mut client, &numbered(3, "APPEND INBOX {1+}\r\n#")).await {
            let code = answer.strip_suffix("] Done\r\n").unwrap();
            uids += &code[code.rfind(' ').unwrap()..];
        }
        assert_eq!(world.take_calls().len(), 1);
        client.check("UID SEARCH ALL", &[&uids, "a OK"]).await;
        world.mail.skip();
    }
}

#[tokio::test]
async fn a_run_of_status_gives_each_mailboxid_as_it_is_given_alone() {
    let (world, mut client) = World::with_messages(1).await;
    client.run("CREATE Work").await;
    let commands = [
        "INBOX (MESSAGES)",
        "Work (MESSAGES MAILBOXID)",
        "None (MAILBOXID)",
        "INBOX (MAILBOXID)",
    ]
    .map(|it| format!("STATUS {it}"));
    let mut alone = Vec::new();
    for command in &commands {
        alone.push(client.ask(command).await);
    }
    for first in 0..3 {
        world.take_calls();
        assert_eq!(
            pipelined(&mut client, &commands[first..]).await,
            alone[first..]
        );
        assert_eq!(world.take_calls().len(), 1);
    }
}
