//! A whole LMTP session, cut into pieces by the first byte. Each command must get one reply and
//! each recipient one more, and the mailboxes must hold exactly the messages that were accepted.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use candor_mail::{Answer, INBOX, ModSeq, Query};
use candor_mime::Structure;
use candor_protocol::intake::Budget;
use candor_protocol::lmtp::{Settings, serve};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::rigs::sessions::{Mail, PEER, block_on, connection};
use crate::samples::{ANN, BOB, MESSAGES, create_accounts};

type Inboxes = BTreeMap<&'static str, Vec<Vec<u8>>>;

pub fn run(input: &[u8]) {
    let Some((&piece_bytes, input)) = input.split_first() else {
        return;
    };
    let mail = Mail::after([create_accounts()]);
    let settings = Settings {
        max_message_bytes: 1000,
        max_recipients: 4,
        ..Settings::default()
    };
    let (stream, mut sending, mut receiving) = connection(piece_bytes);
    let mut replies = String::new();
    block_on(async {
        let server = serve(
            stream,
            PEER,
            Arc::new(settings),
            mail.clone(),
            Budget::default(),
        );
        // The server may leave before it has read everything.
        tokio::join!(server, async move { drop(sending.write_all(input).await) });
        receiving.read_to_string(&mut replies).await.unwrap();
    });
    let mut accepted = follow(input, &replies);
    for account in [ANN, BOB] {
        let (stored, sent) = (
            inbox(&mail, account),
            accepted.remove(account).unwrap_or_default(),
        );
        assert_eq!(stored.len(), sent.len(), "{replies}");
        for (stored, sent) in stored.iter().zip(sent) {
            let trace = stored
                .strip_suffix(&sent[..])
                .expect("the message is stored as it was sent");
            let names: Vec<_> = candor_mime::fields(trace).map(|field| field.name).collect();
            assert!(
                names.len() <= 3 && names[0] == b"Return-Path",
                "a forged trace field"
            );
        }
    }
}

/// Pairs the commands with the replies, and returns the messages that were said to be saved.
fn follow(input: &[u8], replies: &str) -> Inboxes {
    let last_lines = replies.lines().filter(|line| &line[3..4] == " ");
    let mut codes = last_lines.skip(1).map(|line| &line[..3]);
    let (mut rest, mut recipients, mut saved) = (input, Vec::new(), Inboxes::new());
    while let Some(end) = memchr::memchr(b'\n', rest) {
        let command = String::from_utf8_lossy(&rest[..end]);
        rest = &rest[end + 1..];
        match (
            codes.next().expect("a command has no reply"),
            command.to_lowercase().get(..4),
        ) {
            ("221" | "421", _) => break,
            ("250", Some("mail")) => recipients.clear(),
            ("250", Some("rcpt")) => recipients.push(command.into_owned()),
            ("354", _) => {
                let Some(message) = take_message(&mut rest) else {
                    break;
                };
                let mut is_saved = || codes.next().expect("a recipient has no reply") == "250";
                let served = recipients.drain(..).filter(|_| is_saved());
                for (account, _) in BTreeSet::from_iter(served.map(|it| recipient(&it))) {
                    saved.entry(account).or_default().push(message.clone());
                }
            }
            _ => {}
        }
    }
    assert!(codes.all(|code| code == "421"), "a reply to no command");
    saved
}

/// The account and the detail. An account gets one copy for each detail.
fn recipient(command: &str) -> (&'static str, Option<String>) {
    let (_, path) = command.split_once('<').expect("a path begins");
    let (path, _) = path.rsplit_once('>').expect("a path ends");
    let mailbox = match path.strip_prefix('@') {
        Some(routed) => routed.split_once(':').expect("a route ends").1,
        None => path,
    };
    let quoted = mailbox.strip_prefix('"');
    let mailbox = match quoted.and_then(|it| it.rsplit_once("\"@")) {
        Some((user, domain)) => {
            let pieces: Vec<_> = user.split(r"\\").map(|it| it.replace('\\', "")).collect();
            format!("{}@{domain}", pieces.join(r"\"))
        }
        None => mailbox.to_owned(),
    };
    let (user, domain) = mailbox.rsplit_once('@').expect("it is an address");
    let (user, detail) = match user.split_once('+') {
        Some((user, detail)) => (user, Some(detail.to_owned())),
        None => (user, None),
    };
    let address = format!("{user}@{domain}").to_lowercase();
    let account = [ANN, BOB].into_iter().find(|it| *it == address);
    (account.expect("a recipient that has no account"), detail)
}

fn take_message(input: &mut &[u8]) -> Option<Vec<u8>> {
    let mut message = Vec::new();
    loop {
        match input.split_off(..memchr::memmem::find(input, b"\r\n")? + 2)? {
            b".\r\n" => return Some(message),
            [b'.', line @ ..] | line => message.extend(line),
        }
    }
}

fn inbox(mail: &Mail, account: &str) -> Vec<Vec<u8>> {
    let Answer::Opened(opened) = mail.ask(account, Query::Open { name: INBOX.into() }) else {
        panic!("no inbox");
    };
    let query = Query::Messages {
        folder: opened.folder.id,
        uids: opened.uids,
        changed_since: ModSeq(0),
        with_structure: true,
        content_bytes: u64::MAX,
    };
    let Answer::Messages { messages, .. } = mail.ask(account, query) else {
        panic!("no messages");
    };
    for message in &messages {
        assert_eq!(
            Structure::decode(&message.structure).unwrap().size(),
            message.bytes
        );
    }
    messages
        .iter()
        .map(|it| it.content.unpack_from(0).unwrap())
        .collect()
}

pub fn seeds() -> Vec<Vec<u8>> {
    let session = |(piece_bytes, message)| {
        let again = match piece_bytes {
            0 | 1 => ANN.to_owned(),
            _ => ANN.replace('@', "+Lists@"),
        };
        let text = format!(
            "LHLO client\r\nMAIL FROM:<s@y> SIZE=9 BODY=8BITMIME SMTPUTF8\r\nRCPT TO:<{ANN}>\r\n\
             RCPT TO:<@r:{BOB}>\r\nRCPT TO:<no@x>\r\nRCPT TO:<{again}>\r\nDATA\r\n\
             {message}\r\n..\r\n.\r\nNOOP\r\nVRFY a\r\nMAIL FROM:<>\r\nRSET\r\nDATA\r\nQUIT\r\n"
        );
        [&[piece_bytes], text.as_bytes()].concat()
    };
    [0, 1, 7, 64]
        .into_iter()
        .zip(MESSAGES)
        .map(session)
        .collect()
}
