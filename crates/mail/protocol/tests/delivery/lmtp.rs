use std::sync::Arc;
use std::time::Duration;

use candor_mail::{Change, Operation, PIECE_BYTES, Refusal};
use candor_protocol::intake::Budget;
use candor_protocol::lmtp::{self, Settings};
use proptest::prelude::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

use crate::service::{Service, message, settle, user};

const HELLO: &str = "LHLO relay.test\r\n";
const TO_DATA: &str = "MAIL FROM:<a@b>\r\nRCPT TO:<u0@example.test>\r\nDATA\r\n";

fn connect(service: &Service, settings: Settings, pipe: usize) -> (DuplexStream, JoinHandle<()>) {
    let (client, server) = duplex(pipe);
    let (peer, settings) = ("192.0.2.1:9".parse().unwrap(), Arc::new(settings));
    let session = lmtp::serve(server, peer, settings, service.clone(), Budget::default());
    (client, tokio::spawn(session))
}

/// Sends everything through a pipe of the given size, and gives all that comes back.
async fn exchange(service: &Service, settings: Settings, pipe: usize, input: &[u8]) -> String {
    let (client, session) = connect(service, settings, pipe);
    let (mut reader, mut writer) = tokio::io::split(client);
    let mut output = String::new();
    let write = async {
        // The server may rightly close first.
        _ = writer.write_all(input).await;
        writer.shutdown().await.unwrap();
    };
    tokio::join!(write, reader.read_to_string(&mut output))
        .1
        .unwrap();
    session.await.unwrap();
    output
}

fn saved_ids(output: &str) -> Vec<&str> {
    let ids = output
        .lines()
        .filter_map(|it| it.strip_prefix("250 2.0.0 ")?.strip_suffix(" Saved"));
    ids.collect()
}

/// The codes of the replies that follow those to the connection and to LHLO. Refusals come with
/// their enhanced codes.
pub async fn codes(service: &Service, settings: Settings, input: impl AsRef<[u8]>) -> String {
    let input = [HELLO.as_bytes(), input.as_ref()].concat();
    let output = exchange(service, settings, 100_000, &input).await;
    let lines = output.lines().filter(|line| !line.starts_with("250-"));
    let codes = lines.skip(2).map(|it| &it[..if it < "4" { 3 } else { 9 }]);
    Vec::from_iter(codes).join(", ")
}

async fn read_some(client: &mut DuplexStream) -> String {
    let mut bytes = Vec::with_capacity(10_000);
    client.read_buf(&mut bytes).await.unwrap();
    String::from_utf8(bytes).unwrap()
}

/// The messages of an inbox, without the five lines of the trace.
pub fn received(service: &Service, number: usize) -> Vec<Vec<u8>> {
    let without_trace = |it: Vec<u8>| it.splitn(6, |&byte| byte == b'\n').nth(5).unwrap().to_vec();
    service
        .inbox(number)
        .into_iter()
        .map(without_trace)
        .collect()
}

#[tokio::test(start_paused = true)]
async fn a_message_is_stored_as_sent_behind_its_trace() {
    let service = Service::with_users(1);
    let input = b"lhlo evil\rX: (y)\r\nmail from: <@relay:\"a> b\"@c> BODY=8BITMIME SMTPUTF8\r\n\
                  rcpt to:<\"U0\"@Example.Test>\r\ndata\r\n..a\r\n\xff\0\n.\n\r\n.\r\nquit\r\n";
    let output = exchange(&service, Settings::default(), 1000, input).await;
    assert!(output.starts_with(
        "220 localhost Candor LMTP ready\r\n250-localhost\r\n250-PIPELINING\r\n250-8BITMIME\r\n\
         250-SMTPUTF8\r\n250-SIZE 67108864\r\n250 ENHANCEDSTATUSCODES\r\n"
    ));
    let id = saved_ids(&output)[0];
    assert!(output.ends_with(&format!("250 2.0.0 {id} Saved\r\n221 2.0.0 Bye\r\n")));
    let trace = format!(
        "Return-Path: <\"a> b\"@c>\r\nDelivered-To: u0@example.test\r\n\
          Received: from evil_X:__y_ ([192.0.2.1])\r\n\tby localhost with LMTP\r\n\
          \tid {id} for <u0@example.test>; "
    );
    assert!(service.inbox(0)[0].starts_with(trace.as_bytes()));
    assert_eq!(received(&service, 0), [b".a\r\n\xff\0\n.\n\r\n"]);
}

#[tokio::test(start_paused = true)]
async fn each_accepted_recipient_gets_its_own_reply_in_order() {
    let service = Service::with_users(4).failing(|request| {
        let is_change = matches!(request.operation, Operation::Change(_));
        let fails = request.account == user(3) || (request.account == user(2) && is_change);
        fails.then_some(Refusal::Unavailable)
    });
    service.ask(1, Operation::Change(Change::SetQuota { bytes: Some(10) }));
    let recipients = [0, 9, 1, 3, 2, 0].map(|it| format!("RCPT TO:<{}>\r\n", user(it)));
    let input = format!("MAIL FROM:<>\r\n{}DATA\r\nhi\r\n.\r\n", recipients.concat());
    assert_eq!(
        codes(&service, Settings::default(), input).await,
        "250, 250, 550 5.1.1, 250, 451 4.3.0, 250, 250, 354, 250, 552 5.2.2, 451 4.3.0, 250"
    );
    assert_eq!(received(&service, 0), [b"hi\r\n"]);
    assert!((1..4).all(|number| service.inbox(number).is_empty()));
}

#[tokio::test(start_paused = true)]
async fn pipelined_recipients_are_looked_up_side_by_side_as_far_as_there_is_room() {
    let service = Service::with_users(6);
    let settings = Settings {
        max_recipients: 4,
        ..Settings::default()
    };
    let recipients = [0, 9, 1, 2, 3, 4].map(|it| format!("RCPT TO:<{}>\r\n", user(it)));
    let input = format!("MAIL FROM:<>\r\n{}", recipients.concat());
    assert_eq!(
        codes(&service, settings, input).await,
        "250, 250, 550 5.1.1, 250, 250, 250, 452 4.5.3"
    );
    assert_eq!(service.record.lock().unwrap().most_at_once, 4);
}

#[tokio::test(start_paused = true)]
async fn malformed_and_untimely_commands_are_refused_and_the_session_goes_on() {
    let long = format!("NOOP {}", "x".repeat(300_000));
    let dialogue = [
        ("EHLO a", "500 5.5.1"),
        ("HELO a", "500 5.5.1"),
        ("", "500 5.5.1"),
        (&long, "500 5.5.2"),
        ("LHLO", "501 5.5.4"),
        ("RCPT TO:<u0@example.test>", "503 5.5.1"),
        ("DATA", "503 5.5.1"),
        ("MAIL FROM:a@b", "501 5.1.7"),
        ("MAIL FROM:<\"a\rX: y\"@b>", "501 5.1.7"),
        ("MAIL FROM:<a@b> SIZE=-1", "501 5.5.4"),
        ("MAIL FROM:<a@b> BODY=BINARYMIME", "555 5.5.4"),
        ("MAIL FROM:<a@b> SIZE=99999999999999999999999", "552 5.3.4"),
        ("MAIL FROM:<a@b>", "250"),
        ("MAIL FROM:<a@b>", "503 5.5.1"),
        ("RCPT TO:<>", "501 5.1.3"),
        ("RCPT TO:<postmaster>", "550 5.1.1"),
        ("DATA", "503 5.5.1"),
        ("RCPT TO:<u0@example.test>", "250"),
        ("DATA now", "501 5.5.4"),
        ("RSET", "250"),
        ("DATA", "503 5.5.1"),
        ("MAIL FROM:<a@b>", "250"),
        ("LHLO again", "250"),
        ("RCPT TO:<u0@example.test>", "503 5.5.1"),
        ("VRFY u0", "252"),
        ("NOOP x", "250"),
        ("QUIT", "221"),
    ];
    let service = Service::with_users(1);
    let input = dialogue.map(|(line, _)| format!("{line}\r\n")).concat() + "NOOP\r\n";
    let expected = dialogue.map(|(_, code)| code).join(", ");
    assert_eq!(codes(&service, Settings::default(), input).await, expected);
    let output = exchange(&service, Settings::default(), 100, b"MAIL FROM:<>\r\n").await;
    assert!(output.ends_with("503 5.5.1 Send LHLO first\r\n"));
}

#[tokio::test(start_paused = true)]
async fn an_oversized_message_is_read_to_its_end_and_not_stored() {
    let limit = 2 * PIECE_BYTES;
    let settings = Settings {
        max_message_bytes: limit as u64,
        ..Settings::default()
    };
    let service = Service::with_users(1);
    let delivery = |bytes| [TO_DATA.as_bytes(), &message(bytes), b".\r\n"].concat();
    let input = [limit + 1, 2 * limit, limit].map(delivery).concat();
    let expected = ["552 5.3.4", "552 5.3.4", "250"].map(|it| format!("250, 250, 354, {it}"));
    assert_eq!(codes(&service, settings, input).await, expected.join(", "));
    assert!(received(&service, 0) == [message(limit)]);
    let changes = service.changes(0);
    assert_eq!(changes.iter().filter(|it| **it == "abandon").count(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_message_of_fifty_mebibytes_fits() {
    let (service, message) = (Service::with_users(1), message(50 << 20));
    let input = [TO_DATA.as_bytes(), &message, b".\r\n"].concat();
    let codes = codes(&service, Settings::default(), input).await;
    assert_eq!(codes, "250, 250, 354, 250");
    assert!(received(&service, 0) == [message]);
}

#[tokio::test(start_paused = true)]
async fn a_message_that_is_cut_off_is_not_stored() {
    let service = Service::with_users(1);
    let input = [TO_DATA.as_bytes(), &message(PIECE_BYTES + 100), b".\r"].concat();
    let codes = codes(&service, Settings::default(), input).await;
    settle().await;
    assert_eq!(codes, "250, 250, 354");
    assert_eq!(service.changes(0), ["upload", "abandon"]);
}

#[tokio::test(start_paused = true)]
async fn a_thousand_recipients_are_taken_and_more_are_put_off() {
    let service = Service::with_users(1050);
    let recipients: String = (0..1050)
        .map(|it| format!("RCPT TO:<{}>\r\n", user(it)))
        .collect();
    let input = format!("MAIL FROM:<>\r\n{recipients}DATA\r\nhi\r\n.\r\n");
    let expected = "250, ".repeat(1001) + &"452 4.5.3, ".repeat(50) + "354" + &", 250".repeat(1000);
    assert_eq!(codes(&service, Settings::default(), input).await, expected);
    assert!((0..1000).all(|number| received(&service, number) == [b"hi\r\n"]));
    assert!(service.inbox(1000).is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_run_of_errors_ends_the_session_unless_a_refused_sender_caused_it() {
    let service = Service::with_users(1);
    let recipients = "RCPT TO:<u0@example.test>\r\n".repeat(100);
    let found = codes(&service, Settings::default(), &recipients).await;
    assert_eq!(found, "503 5.5.1, ".repeat(20) + "421 4.7.0");
    let input = format!("MAIL FROM:<> SIZE=999999999\r\n{recipients}DATA\r\nRSET\r\n");
    let found = codes(&service, Settings::default(), input).await;
    assert_eq!(
        found,
        format!("552 5.3.4, {}250", "503 5.5.1, ".repeat(101))
    );
}

#[tokio::test(start_paused = true)]
async fn pipelined_commands_are_answered_together() {
    let (mut client, _) = connect(&Service::with_users(1), Settings::default(), 10_000);
    assert!(read_some(&mut client).await.starts_with("220 "));
    let input = format!("{HELLO}{TO_DATA}");
    client.write_all(input.as_bytes()).await.unwrap();
    // RCPT takes time, so replies that were sent one by one would be read one by one.
    let replies = read_some(&mut client).await;
    assert!(replies.starts_with("250-") && replies.contains("\r\n354 "));
}

#[tokio::test(start_paused = true)]
async fn a_client_that_is_idle_or_trickles_is_sent_away() {
    let defaults = Settings::default();
    let within_message = format!("{HELLO}{TO_DATA}");
    for (input, trickle, limit) in [
        ("", "", defaults.idle_timeout),
        ("", "x", defaults.idle_timeout),
        (&within_message, "", defaults.idle_timeout),
        (&within_message, "x", defaults.message_timeout),
    ] {
        let (mut client, session) = connect(&Service::with_users(1), defaults.clone(), 10_000);
        let start = Instant::now();
        client.write_all(input.as_bytes()).await.unwrap();
        while !session.is_finished() && start.elapsed() < 2 * limit {
            _ = client.write_all(trickle.as_bytes()).await;
            sleep(Duration::from_secs(7)).await;
        }
        assert!((limit..limit + Duration::from_secs(8)).contains(&start.elapsed()));
        assert!(read_some(&mut client).await.contains("\r\n421 4.4.2 "));
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_that_never_reads_is_dropped() {
    let (mut client, session) = connect(&Service::with_users(1), Settings::default(), 100);
    let start = Instant::now();
    while client.write_all(b"NOOP\r\n").await.is_ok() {}
    session.await.unwrap();
    assert_eq!(start.elapsed(), Settings::default().write_timeout);
}

#[rustfmt::skip]
const FRAGMENTS: &[&str] = &[
    HELLO, TO_DATA, TO_DATA, "\r\n.\r\n", "\r\n.\r\n", "\r\n", "\n", "\r", ".", "x", "é", " ", "<", ">",
    "\"", "\\", "@", ":", "MAIL FROM:<", "RCPT TO:<", " SIZE=", "DATA", "RSET\r\n",
];

proptest! {
    #[test]
    fn any_input_has_the_same_outcome_however_it_is_split(
        fragments in prop::collection::vec(prop::sample::select(FRAGMENTS), 0..50),
        pipe in 1..20usize,
    ) {
        let input = HELLO.to_owned() + &fragments.concat();
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime.enable_time().start_paused(true).build().unwrap();
        let [whole, split] = [100_000, pipe].map(|pipe| {
            let service = Service::with_users(1);
            let output = exchange(&service, Settings::default(), pipe, input.as_bytes());
            let output = runtime.block_on(output);
            let without_ids = (saved_ids(&output).iter()).fold(output.clone(), |it, id| it.replace(id, "ID"));
            (without_ids, received(&service, 0))
        });
        prop_assert_eq!(whole.0.matches("250 2.0.0 ID Saved").count(), whole.1.len());
        prop_assert_eq!(whole, split);
    }
}

fn to_each(recipients: &[&str]) -> String {
    let commands = recipients.iter().map(|it| format!("RCPT TO:<{it}>\r\n"));
    format!(
        "MAIL FROM:<>\r\n{}DATA\r\n\r\nhi\r\n.\r\n",
        String::from_iter(commands)
    )
}

fn delivered_to(service: &Service, number: usize) -> Vec<String> {
    let field = |it: Vec<u8>| {
        let text = String::from_utf8(it).unwrap();
        text.lines().nth(1).unwrap().replace("Delivered-To: ", "")
    };
    let mut fields = Vec::from_iter(service.inbox(number).into_iter().map(field));
    fields.sort();
    fields
}

#[tokio::test(start_paused = true)]
async fn a_detail_is_kept_in_the_trace_and_a_real_name_comes_first() {
    let service = Service::with_users(11);
    // With this delimiter, `u10` is a real name that looks like `u1` with an empty detail.
    let settings = Settings {
        delimiters: "+0".into(),
        ..Settings::default()
    };
    let input = to_each(&[
        "U1+Lists@Example.test",
        "\"u1+a\\+b\"@example.test",
        "u10@example.test",
        "u10+x@example.test",
        "+u1@example.test",
        "u11+u1@example.test",
        "u1@example.test+x",
        "\"u1+a> b\"@example.test",
    ]);
    let expected = [
        "250, ".repeat(5),
        "550 5.1.1, ".repeat(4),
        "354, 250, 250, 250, 250".into(),
    ];
    assert_eq!(codes(&service, settings, input).await, expected.concat());
    assert_eq!(
        delivered_to(&service, 1),
        ["u1+Lists@example.test", "u1+a+b@example.test"]
    );
    assert_eq!(
        delivered_to(&service, 10),
        ["u10+x@example.test", "u10@example.test"]
    );
}

#[tokio::test(start_paused = true)]
async fn a_detail_may_have_a_space_though_a_name_may_not() {
    let service = Service::with_users(1);
    let input = to_each(&["\"u0+a b\"@example.test", "\"u0 +a\"@example.test"]);
    let codes = codes(&service, Settings::default(), input).await;
    assert_eq!(codes, "250, 250, 550 5.1.1, 354, 250");
    assert_eq!(delivered_to(&service, 0), ["\"u0+a b\"@example.test"]);
}

#[tokio::test(start_paused = true)]
async fn mail_waits_while_it_is_unknown_whether_the_whole_name_is_an_account() {
    let service = Service::with_users(1)
        .failing(|request| (request.account != user(0)).then_some(Refusal::Unavailable));
    let input = "MAIL FROM:<>\r\nRCPT TO:<u0+x@example.test>\r\n";
    assert_eq!(
        codes(&service, Settings::default(), input).await,
        "250, 451 4.3.0"
    );
}

#[tokio::test(start_paused = true)]
async fn a_detail_names_a_folder_only_by_the_setting_and_only_if_it_exists() {
    for (detail_folders, in_inbox) in [(false, 4), (true, 3)] {
        let service = Service::with_users(1);
        service.ask(
            0,
            Operation::Change(Change::CreateFolder {
                uses: Default::default(),
                name: "Lists".into(),
            }),
        );
        let input = to_each(&[
            "u0+Lists@example.test",
            "u0+Other@example.test",
            "u0+@example.test",
            "u0+..//@example.test",
        ]);
        let settings = Settings {
            detail_folders,
            ..Settings::default()
        };
        assert!(
            codes(&service, settings, input)
                .await
                .ends_with("354, 250, 250, 250, 250")
        );
        assert_eq!(service.inbox(0).len(), in_inbox);
    }
}

#[tokio::test(start_paused = true)]
async fn a_declared_size_that_cannot_fit_is_refused_before_the_message_is_sent() {
    let service = Service::with_users(2);
    service.ask(0, Operation::Change(Change::SetQuota { bytes: Some(1000) }));
    let input = "MAIL FROM:<> SIZE=1000\r\nRCPT TO:<u0+x@example.test>\r\nRCPT TO:<u1@example.test>\r\n\
                 RSET\r\nMAIL FROM:<> SIZE=500\r\nRCPT TO:<u0@example.test>\r\n";
    let codes = codes(&service, Settings::default(), input).await;
    assert_eq!(codes, "250, 552 5.2.2, 250, 250, 250, 250");
}

#[tokio::test(start_paused = true)]
async fn what_a_stalled_client_has_sent_goes_to_the_store_meanwhile() {
    let (service, text) = (Service::with_users(1), "a line\r\n".repeat(10_000));
    let (mut client, session) = connect(&service, Settings::default(), 100_000);
    let start = format!("{HELLO}{TO_DATA}{text}");
    client.write_all(start.as_bytes()).await.unwrap();
    sleep(Duration::from_secs(2)).await;
    assert_eq!(service.changes(0), ["upload"]);
    client.write_all(b".\r\nQUIT\r\n").await.unwrap();
    session.await.unwrap();
    assert_eq!(received(&service, 0), [text.as_bytes()]);
}

#[tokio::test(start_paused = true)]
async fn a_busy_recipient_holds_up_no_other_account_for_long() {
    let mut service = Service::with_users(2);
    service.busy = Some(user(1));
    let (free, busy) = ("RCPT TO:<u0@example.test>", "RCPT TO:<u1@example.test>");
    for (first, second, is_brief) in [
        (busy, free, true),
        (free, &*format!("NOOP\r\n{busy}"), true),
        (busy, busy, false),
    ] {
        let input = format!("MAIL FROM:<a@b>\r\n{first}\r\n{second}\r\n");
        let began = Instant::now();
        let codes = codes(&service, Settings::default(), input).await;
        assert!(codes.contains("451"), "{codes}");
        assert_eq!(began.elapsed() < Duration::from_secs(11), is_brief);
    }
}

#[tokio::test(start_paused = true)]
async fn many_details_of_a_busy_recipient_hold_up_no_other_account_for_long() {
    let mut service = Service::with_users(2);
    service.busy = Some(user(1));
    let details =
        String::from_iter((0..70).map(|it| format!("RCPT TO:<u1+{it}@example.test>\r\n")));
    let input = format!("MAIL FROM:<a@b>\r\n{details}RCPT TO:<u0@example.test>\r\n");
    let began = Instant::now();
    let codes = codes(&service, Settings::default(), input).await;
    assert!(codes.ends_with(", 250") && codes.contains("451"), "{codes}");
    assert!(began.elapsed() < Duration::from_secs(11));
}

#[tokio::test(start_paused = true)]
async fn a_recipient_that_is_not_admitted_takes_no_other_account_with_it() {
    let mut service = Service::with_users(2);
    service.greedy = Some(user(1));
    let recipients = ["u1", "u0", "u1+x"].map(|it| format!("RCPT TO:<{it}@example.test>\r\n"));
    let input = format!("MAIL FROM:<a@b>\r\n{}", recipients.concat());
    let codes = codes(&service, Settings::default(), input).await;
    let classes = String::from_iter(codes.split(", ").map(|it| &it[..1]));
    assert_eq!(classes, "2424", "{codes}");
}
