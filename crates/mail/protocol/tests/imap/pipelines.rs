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
    let kinds = [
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
    prop::strategy::Union::new(kinds.map(run_of))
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
    for (command, calls) in [
        ("STATUS INBOX (MESSAGES UNSEEN)", 1),
        ("UID FETCH # BODY.PEEK[]", 2),
        (r"UID STORE # +FLAGS.SILENT \Seen", 4),
        ("STORE # +FLAGS keyword", 4),
        ("STORE # +FLAGS keyword", 8),
    ] {
        world.take_calls();
        let answers = pipelined(&mut client, &numbered(200, command)).await;
        assert!(answers.iter().all(|it| it.ends_with("a OK Done\r\n")));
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
