//! Commands and responses (RFC 5804, section 4).

use bytes::Buf;
use candor_mail::{Refusal, ScriptRefusal};
use tokio::time::Instant;

use crate::Transport;
use crate::lmtp::connection::{Connection, Ending};

const MAX_WORDS: usize = 3;
const READ_BYTES: usize = 16 << 10;
const MAX_QUOTED_BYTES: usize = 1024;

/// The last line of a response.
#[derive(Clone)]
pub(super) struct Status(pub String);

impl Status {
    pub fn ok(text: &str) -> Self {
        Self(format!("OK {}", string(text)))
    }

    pub fn no(text: &str) -> Self {
        Self(format!("NO {}", string(text)))
    }

    pub fn coded(code: &str, text: &str) -> Self {
        Self(format!("NO ({code}) {}", string(text)))
    }
}

impl From<ScriptRefusal> for Status {
    fn from(refusal: ScriptRefusal) -> Self {
        match refusal {
            ScriptRefusal::NoSuchScript => Self::coded("NONEXISTENT", "No such script"),
            ScriptRefusal::Exists => Self::coded("ALREADYEXISTS", "A script has that name already"),
            ScriptRefusal::IsActive => Self::coded("ACTIVE", "The active script cannot be deleted"),
            ScriptRefusal::TooMany => {
                Self::coded("QUOTA/MAXSCRIPTS", "The account has too many scripts")
            }
            ScriptRefusal::TooLong => Self::coded("QUOTA/MAXSIZE", "That is too long"),
            ScriptRefusal::BadName => Self::no("A name has 1 to 512 bytes of text"),
        }
    }
}

impl From<Refusal> for Status {
    fn from(refusal: Refusal) -> Self {
        let text = refusal.to_string();
        match refusal {
            Refusal::NoSuchAccount
            | Refusal::PasswordChanged
            | Refusal::Suspended
            | Refusal::Kicked
            | Refusal::InDoubt
            | Refusal::NewTimeline => Self(format!("BYE {}", string(&text))),
            _ if refusal.is_temporary() => Self::coded("TRYLATER", &text),
            _ => Self::no(&text),
        }
    }
}

pub(super) fn string(text: &str) -> String {
    let escaped = text.replace('\\', "\\\\").replace('"', "\\\"");
    match escaped.len() > MAX_QUOTED_BYTES || text.contains(['\r', '\n', '\0']) {
        true => literal(text),
        false => format!("\"{escaped}\""),
    }
}

pub(super) fn literal(text: &str) -> String {
    format!("{{{}}}\r\n{text}", text.len())
}

/// The words of one command. One that is refused has been read to its end too, with its literals.
pub(super) async fn read_words(
    connection: &mut Connection<impl Transport>,
    max_literal_bytes: usize,
    deadline: Instant,
) -> Result<Result<Vec<Vec<u8>>, Status>, Ending> {
    let (mut words, mut refusal) = (Vec::new(), None);
    loop {
        // A literal may have been announced in what was dropped, so the next command can't be found.
        let line = connection
            .line(deadline)
            .await?
            .ok_or(Ending::TooManyErrors)?;
        let (text, mut left) = split_literal(line.trim_ascii_end());
        if add_words(text, &mut words).is_none() || words.len() > MAX_WORDS {
            words.clear();
            refusal = Some(Status::no("Malformed command"));
        }
        let Some(left) = &mut left else {
            return Ok(refusal.map_or(Ok(words), Err));
        };
        if *left > max_literal_bytes {
            refusal = Some(ScriptRefusal::TooLong.into());
        }
        let mut word = Vec::new();
        while *left > 0 {
            if connection.input.is_empty() {
                connection.fill(READ_BYTES, deadline).await?;
            }
            let bytes = connection.input.len().min(*left);
            if refusal.is_none() {
                word.extend_from_slice(&connection.input[..bytes]);
            }
            connection.input.advance(bytes);
            *left -= bytes;
        }
        words.push(word);
    }
}

/// The line without the `{length+}` at its end, if it has one.
fn split_literal(line: &[u8]) -> (&[u8], Option<usize>) {
    let announced = || {
        let start = memchr::memrchr(b'{', line)?;
        let length = str::from_utf8(&line[start + 1..]).ok()?.strip_suffix('}')?;
        Some((
            &line[..start],
            Some(length.trim_end_matches('+').parse().ok()?),
        ))
    };
    announced().unwrap_or((line, None))
}

fn add_words(text: &[u8], words: &mut Vec<Vec<u8>>) -> Option<()> {
    let mut bytes = text.iter().copied();
    while let Some(first) = bytes.find(|&it| it != b' ') {
        let mut word = Vec::new();
        if first == b'"' {
            loop {
                match bytes.next()? {
                    b'"' => break,
                    b'\\' => word.push(bytes.next()?),
                    byte => word.push(byte),
                }
            }
        } else {
            word.push(first);
            word.extend(bytes.by_ref().take_while(|&it| it != b' '));
        }
        words.push(word);
    }
    Some(())
}
