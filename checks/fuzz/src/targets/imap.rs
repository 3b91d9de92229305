//! A whole IMAP session on a mailbox with some mail. The first byte cuts it into pieces. The
//! second says how it starts: with nothing, logged in, or with INBOX selected. Each line after that
//! is given a tag, and must get well-formed responses that end in one with that tag.

use std::sync::Arc;

use candor_protocol::imap::{Settings, serve};
use candor_protocol::intake::Budget;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, DuplexStream};

use crate::rigs::sessions::{Mail, PEER, block_on, connection};
use crate::samples::first_changes;

const OPENING: [&[u8]; 2] = [b"LOGIN ann@x.test secret\r\n", b"SELECT INBOX\r\n"];
/// Each COPY may rightly double the mailbox.
const MAX_COMMANDS: usize = 10;

pub fn run(input: &[u8]) {
    let [piece_bytes, opening, input @ ..] = input else {
        return;
    };
    let mail = Mail::after(first_changes());
    let settings = Arc::new(Settings {
        max_message_bytes: 1000,
        ..Settings::default()
    });
    let (stream, sending, receiving) = connection(*piece_bytes);
    let server = serve(
        stream,
        PEER,
        settings,
        mail.clone(),
        mail,
        Budget::default(),
    );
    let mut client = Client {
        sending,
        receiving: BufReader::new(receiving),
    };
    let talk = async move {
        let Some(opening) = OPENING.get(..usize::from(*opening)) else {
            // Any other start sends the bytes as they are, tags and all.
            client.send(input).await;
            return drop(client.sending);
        };
        let script = [&opening.concat(), input].concat();
        let mut rest = &script[..];
        for number in 0..MAX_COMMANDS {
            if client
                .command(&format!("t{number} "), &mut rest)
                .await
                .is_none()
            {
                break;
            }
        }
    };
    block_on(async { tokio::join!(server, talk) });
}

struct Client {
    sending: DuplexStream,
    receiving: BufReader<DuplexStream>,
}

impl Client {
    /// The server may have left, which shows in its responses.
    async fn send(&mut self, bytes: &[u8]) {
        _ = self.sending.write_all(bytes).await;
    }

    /// `None` once the input or the session is over.
    async fn command(&mut self, tag: &str, input: &mut &[u8]) -> Option<()> {
        self.send(tag.as_bytes()).await;
        let mut is_first = true;
        loop {
            let line = input.split_off(..=memchr::memchr(b'\n', input)?)?;
            self.send(line).await;
            // What follows may be compressed. The start that sends bytes as they are covers that.
            if is_first && (line.trim_ascii().to_ascii_uppercase()).starts_with(b"COMPRESS") {
                return None;
            }
            if std::mem::take(&mut is_first) && asks_for_a_line(line) {
                if self.is_invited(tag).await? {
                    let line = input.split_off(..=memchr::memchr(b'\n', input)?)?;
                    self.send(line).await;
                    assert!(
                        !self.is_invited(tag).await?,
                        "a second invitation to a line"
                    );
                    // What follows would be skipped as the literal.
                    return literal(line).is_none().then_some(());
                }
                return Some(());
            }
            let Some((bytes, waits)) = literal(line) else {
                assert!(!self.is_invited(tag).await?, "an invitation to no literal");
                return Some(());
            };
            if waits && !self.is_invited(tag).await? {
                return Some(());
            }
            self.send(input.split_off(..bytes)?).await;
        }
    }

    /// Reads up to an invitation or the tagged response, unless the server says goodbye.
    async fn is_invited(&mut self, tag: &str) -> Option<bool> {
        loop {
            let response = self.response().await;
            assert!(
                !response.starts_with("* BYE Idle"),
                "a command has no response"
            );
            match response.split_at_checked(2) {
                Some(("+ ", _)) => return Some(true),
                Some(("* ", rest)) if rest.starts_with("BYE") => return None,
                Some(("* ", _)) => {}
                _ if response.starts_with(tag) => return Some(false),
                _ => panic!("neither untagged nor for {tag}: {response:?}"),
            }
        }
    }

    /// One response, without its literals.
    async fn response(&mut self) -> String {
        let mut response = String::new();
        loop {
            let mut line = String::new();
            self.receiving.read_line(&mut line).await.unwrap();
            let text = line.strip_suffix("\r\n").expect("a response is cut short");
            assert!(!text.contains(['\r', '\0']), "{text:?}");
            response += text;
            let Some((bytes, _)) = literal(line.as_bytes()) else {
                return response;
            };
            self.receiving
                .read_exact(&mut vec![0; bytes])
                .await
                .unwrap();
        }
    }
}

fn asks_for_a_line(command: &[u8]) -> bool {
    let is = |name: &[u8]| command.trim_ascii_end().eq_ignore_ascii_case(name);
    is(b"IDLE") || is(b"AUTHENTICATE PLAIN")
}

/// The length of the literal that the line announces, and whether it waits for an invitation.
fn literal(line: &[u8]) -> Option<(usize, bool)> {
    let line = line.strip_suffix(b"\n")?;
    let line = line
        .strip_suffix(b"\r")
        .unwrap_or(line)
        .strip_suffix(b"}")?;
    let inside = &line[memchr::memrchr(b'{', line)? + 1..];
    let digits = str::from_utf8(inside.strip_suffix(b"+").unwrap_or(inside)).ok()?;
    let is_number = !digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit());
    is_number.then(|| {
        (
            digits.parse().unwrap_or(usize::MAX),
            digits.len() == inside.len(),
        )
    })
}

pub fn seeds() -> Vec<Vec<u8>> {
    let selected = [
        "FETCH 1:* (UID FLAGS INTERNALDATE RFC822.SIZE ENVELOPE BODY BODYSTRUCTURE)",
        "UID FETCH 3,1:2 (BODY[2.1.TEXT]<1.9> BODY.PEEK[1.MIME] RFC822.HEADER RFC822.TEXT)",
        "FETCH * (BODY[HEADER.FIELDS (To \"Subject\")] BODY[2.HEADER.FIELDS.NOT (a)]<0.5>)",
        "ENABLE IMAP4rev2 QRESYNC\r\nMOVE 2 a\r\nSELECT INBOX (QRESYNC (1700000000 2 1:9 (1,2 1,3)))",
        "ENABLE QRESYNC\r\nUID MOVE 1 INBOX\r\nUID FETCH 1:* MODSEQ (CHANGEDSINCE 1 VANISHED)",
        "SELECT INBOX (CONDSTORE)\r\nSTORE 1:3 (UNCHANGEDSINCE 3) +FLAGS.SILENT \\Seen",
        "IDLE\r\nDONE\r\nIDLE\r\nNOOP\r\nUNSELECT\r\nIDLE\r\ndone",
        "FETCH 1:* (BINARY[] BINARY.PEEK[1]<2.9> BINARY.SIZE[2.1] BINARY.SIZE[])",
        "APPEND a {2+}\r\na\n (\\Seen) ~{37}\r\nContent-Transfer-Encoding: binary\n\n\0\n {1+}\r\nb",
        "FETCH 1:* (EMAILID THREADID)\r\nSEARCH OR EMAILID M0 THREADID T0\r\nSTATUS INBOX (MAILBOXID)",
        "FETCH 1:* (SAVEDATE PREVIEW (LAZY))\r\nSEARCH SAVEDATESUPPORTED SAVEDON 4-Jan-2027",
        "FETCH 2 FULL\r\nFETCH 3 RFC822\r\nCHECK\r\nUNSELECT",
        "SEARCH CHARSET UTF-8 OR (TEXT hello SINCE 1-Jan-2020) NOT HEADER Cc {1}\r\nc",
        "SEARCH RETURN (MIN MAX ALL COUNT SAVE) CHARSET KOI8-R OR OR $ 1 MODSEQ \"/flags/a\" all 1",
        "UID FETCH $,2 FLAGS",
        "SORT RETURN () (REVERSE DATE SUBJECT FROM DISPLAYTO SIZE ARRIVAL) UTF-8 ALL",
        "UID THREAD REFERENCES US-ASCII ALL",
        "THREAD ORDEREDSUBJECT UTF-8 NOT DELETED",
        "UID SEARCH BODY h SUBJECT \"i\" SENTON 4-Jan-2027 LARGER 9 KEYWORD work UID 1:* 2:3",
        "SEARCH OR UNSEEN FLAGGED ALL BEFORE 1-Jan-2030 SENTSINCE 1-Jan-2020 OR 1 TO \"\\\"\"",
        "FETCH 1:* (BODY[] BODY[TEXT]<2.9> BODY[1]<70000.1>)\r\nSTORE 2 -FLAGS (\\Seen)",
        "STORE 1:2 +FLAGS.SILENT (\\Deleted $new)\r\nUID EXPUNGE 1\r\nEXPUNGE\r\nCLOSE",
        "COPY 1:3 a\r\nUID MOVE 2:* a/b\r\nEXAMINE a/b\r\nSTORE 1 FLAGS \\Seen\r\nNOOP",
        "APPEND INBOX (\\Draft) \" 4-Jan-2027 10:00:00 -0130\" {7}\r\nTo: a\r\n\r\nFETCH * ALL",
        "SUBSCRIBE a/b\r\nRENAME a c/d\r\nDELETE c/d\r\nUNSUBSCRIBE a/c\r\nRENAME INBOX e\r\nNAMESPACE\r\n",
        "CREATE s (USE (\\Sent))\r\nLIST (SUBSCRIBED RECURSIVEMATCH) \"\" (% s*) RETURN (CHILDREN STATUS (SIZE))\r\n",
        "CREATE \"&AOk-/x\"\r\nLIST \"\" *\r\nLSUB a/ %\r\nAPPEND {1+}\r\na {0+}\r\n",
        "ID (\"name\" NIL)\r\nGETQUOTAROOT a\r\nGETQUOTA \"\"\r\nSETQUOTA a (STORAGE 1)",
        "STATUS a/b (MESSAGES RECENT UIDNEXT UIDVALIDITY UNSEEN)\r\nCAPABILITY\r\nLOGOUT",
    ];
    let mut seeds = Vec::from(selected.map(|text| format!("\0\x02{text}\r\n").into_bytes()));
    seeds.push(b"\x03\0AUTHENTICATE PLAIN AGFubkB4LnRlc3QAc2VjcmV0\r\n".into());
    seeds.push(b"\x03\0AUTHENTICATE PLAIN\r\nAGFubkB4LnRlc3QAc2VjcmV0\r\nNOOP\r\n".into());
    seeds.push(b"\x03\x09a AUTHENTICATE PLAIN\r\n*\r\n".into());
    seeds.push(b"\x03\0LOGIN a b\r\nLOGIN {10}\r\nann@x.test \"secret\"\r\nLIST a \"\"\r\n".into());
    seeds.push(b"\x01\x09a LOGIN ann@x.test secret\r\nb SELECT {5+}\r\ninbox\r\n* x\r\n".into());
    seeds.push(
        b"\x02\x09a LOGIN ann@x.test secret\nb COMPRESS DEFLATE\n\0\x07\0\xf8\xffc NOOP\n".into(),
    );
    seeds
}
