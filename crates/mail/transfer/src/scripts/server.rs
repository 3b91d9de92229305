//! Reads an account's scripts by ManageSieve (RFC 5804).

use candor_mail::MAX_SCRIPT_BYTES;

use super::{SourceScripts, check_count};
use crate::imap::{Credentials, Server, Stream};
use crate::lines::{Lines, refused};
use crate::{Error, Result};

const MAX_RESPONSE_BYTES: usize = 2 << 20;

/// The string that begins a line, and the rest of the line.
type Row = (Vec<u8>, Vec<u8>);

impl SourceScripts {
    pub async fn from_server(server: &Server, credentials: &Credentials) -> Result<Self> {
        let mut lines = Lines::new(server.open().await?);
        let offered = response(&mut lines, "the connection").await?;
        let find = |name: &[u8]| offered.iter().find(|it| it.0.eq_ignore_ascii_case(name));
        let takes_password =
            find(b"SASL").is_some_and(|it| memchr::memmem::find(&it.1, b"PLAIN").is_some());
        if server.wants_starttls(find(b"STARTTLS").is_some(), takes_password)? {
            run(&mut lines, "STARTTLS", "").await?;
            lines = lines.start_tls(server).await?;
            response(&mut lines, "STARTTLS").await?;
        }
        Self::read_all(&mut lines, credentials).await
    }

    /// On a connection whose greeting is still to come.
    pub async fn over(stream: impl Stream + 'static, credentials: &Credentials) -> Result<Self> {
        let lines = &mut Lines::new(Box::new(stream));
        response(lines, "the connection").await?;
        Self::read_all(lines, credentials).await
    }

    async fn read_all(lines: &mut Lines, credentials: &Credentials) -> Result<Self> {
        run(
            lines,
            "AUTHENTICATE",
            &format!(" \"PLAIN\" \"{}\"", credentials.plain()),
        )
        .await?;
        let mut scripts = Self::default();
        for (name, rest) in run(lines, "LISTSCRIPTS", "").await? {
            let name = String::from_utf8_lossy(&name).into_owned();
            if rest.eq_ignore_ascii_case(b" ACTIVE") {
                scripts.active = Some(name.clone());
            }
            match run(
                lines,
                "GETSCRIPT",
                &format!(" {{{}+}}\r\n{name}", name.len()),
            )
            .await
            .map(|mut it| it.pop())
            {
                Ok(Some((source, _))) if source.len() > MAX_SCRIPT_BYTES => {
                    scripts.leave_out(&name, "it is too long")
                }
                Ok(Some((source, _))) => _ = scripts.sources.insert(name, source.into()),
                Ok(None) => return Err(Error::protocol("it sent no script")),
                Err(error @ Error::SourceRefused { .. }) => scripts.leave_out(&name, error),
                Err(error) => return Err(error),
            }
        }
        _ = lines.send("LOGOUT").await;
        Ok(scripts)
    }
}

async fn run(lines: &mut Lines, command: &'static str, arguments: &str) -> Result<Vec<Row>> {
    lines.send(&[command, arguments].concat()).await?;
    response(lines, command).await
}

async fn response(lines: &mut Lines, command: &'static str) -> Result<Vec<Row>> {
    let malformed = || Error::protocol(format!("its answer to {command} is malformed"));
    let (mut rows, mut bytes) = (Vec::new(), 0);
    while bytes <= MAX_RESPONSE_BYTES {
        let row = match &lines.line().await?[..] {
            [b'"', rest @ ..] => unquote(rest).ok_or_else(malformed)?,
            [b'{', digits @ .., b'}'] => {
                let count = str::from_utf8(digits).ok().and_then(|it| it.parse().ok());
                (
                    lines.bytes(count.ok_or_else(malformed)?).await?,
                    lines.line().await?,
                )
            }
            [b'O' | b'o', b'K' | b'k', ..] => return Ok(rows),
            line => return Err(refused(command, line)),
        };
        bytes += row.0.len() + row.1.len();
        rows.push(row);
        check_count(rows.len())?;
    }
    Err(malformed())
}

fn unquote(text: &[u8]) -> Option<Row> {
    let (mut string, mut bytes) = (Vec::new(), text.iter().copied());
    loop {
        match bytes.next()? {
            b'"' => return Some((string, bytes.collect())),
            b'\\' => string.push(bytes.next()?),
            byte => string.push(byte),
        }
    }
}
