//! A small IMAP client. Callers set the time limits, and drop a client that has failed.

use std::net::SocketAddr;

use anyhow::{Context, ensure};

use crate::connection::{Connection, Stream, connect};

/// A session that has logged in.
pub struct Imap {
    connection: Connection,
    exists: u32,
}

/// The server has answered a command with `NO`. Unlike other errors, that leaves the session usable.
#[derive(Debug)]
pub struct Refused(String);

impl std::fmt::Display for Refused {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "IMAP answered: {}", self.0)
    }
}

impl std::error::Error for Refused {}

/// One untagged response.
#[derive(Debug, Default)]
pub struct Response {
    /// With `{length}` in the place of each literal.
    pub text: String,
    pub literals: Vec<Vec<u8>>,
}

impl Imap {
    pub async fn open_inbox(
        server: SocketAddr,
        user: &str,
        password: &str,
    ) -> anyhow::Result<Self> {
        let mut session = Self::log_in(connect(server).await?, user, password).await?;
        session.command("SELECT INBOX").await?;
        Ok(session)
    }

    pub async fn log_in(stream: impl Stream, user: &str, password: &str) -> anyhow::Result<Self> {
        let mut connection = Connection::over(stream);
        let greeting = connection.line().await?;
        ensure!(greeting.starts_with("* OK"), "IMAP said: {greeting}");
        let mut session = Self {
            connection,
            exists: 0,
        };
        let (user, password) = (quoted(user), quoted(password));
        session.command(&format!("LOGIN {user} {password}")).await?;
        Ok(session)
    }

    /// How many messages the server has said that there are.
    pub fn exists(&self) -> u32 {
        self.exists
    }

    /// Asks how many messages there are now.
    pub async fn poll(&mut self) -> anyhow::Result<u32> {
        self.command("NOOP").await?;
        Ok(self.exists)
    }

    /// The whole message with this sequence number, which starts at 1, if there is one.
    pub async fn fetch(&mut self, number: u32) -> anyhow::Result<Option<Vec<u8>>> {
        if number > self.exists && number > self.poll().await? {
            return Ok(None);
        }
        self.command(&format!("FETCH {number} BODY.PEEK[]")).await
    }

    /// For a command that must succeed, and whose answer has no literal. Returns all its lines.
    pub async fn run(&mut self, command: &str) -> anyhow::Result<Vec<String>> {
        let mut lines = Vec::new();
        let keep = |line: &str| {
            lines.push(line.into());
            Ok(())
        };
        let last = self.scan(command, keep).await?;
        lines.push(last);
        Ok(lines)
    }

    /// Like [`Self::run`], for an answer that is too long to keep. Returns the tagged line.
    pub async fn scan(
        &mut self,
        command: &str,
        mut visit: impl FnMut(&str) -> anyhow::Result<()>,
    ) -> anyhow::Result<String> {
        (self.connection.send(format!("b {command}\r\n").as_bytes())).await?;
        loop {
            let line = self.connection.line().await?;
            if line.starts_with("b ") {
                ensure!(line.starts_with("b OK"), "IMAP answered: {line}");
                return Ok(line);
            }
            visit(&line)?;
        }
    }

    /// It never ends: all that the session can do from now on is [`Self::pushed`].
    pub async fn idle(&mut self) -> anyhow::Result<()> {
        self.connection.send(b"b IDLE\r\n").await?;
        let line = self.connection.line().await?;
        ensure!(line.starts_with('+'), "IMAP answered: {line}");
        Ok(())
    }

    /// Waits to be told how many messages there are now.
    pub async fn pushed(&mut self) -> anyhow::Result<u32> {
        loop {
            if let Some(count) = exists(&self.connection.line().await?)? {
                return Ok(count);
            }
        }
    }

    /// Returns the last literal of the answer.
    async fn command(&mut self, command: &str) -> anyhow::Result<Option<Vec<u8>>> {
        let responses = self.exchange(command).await?;
        Ok(responses.into_iter().flat_map(|it| it.literals).last())
    }

    /// For a command that must succeed. Returns all that came before the `OK`.
    pub async fn exchange(&mut self, command: &str) -> anyhow::Result<Vec<Response>> {
        let request = format!("b {command}\r\n");
        self.connection.send(request.as_bytes()).await?;
        let mut responses = Vec::new();
        loop {
            let mut text = self.connection.line().await?;
            if let Some(outcome) = text.strip_prefix("b ") {
                ensure!(!outcome.starts_with("NO"), Refused(outcome.into()));
                ensure!(outcome.starts_with("OK"), "IMAP answered: {outcome}");
                return Ok(responses);
            }
            let mut literals = Vec::new();
            while let Some((_, length)) = text.strip_suffix('}').and_then(|it| it.rsplit_once('{'))
            {
                literals.push(self.connection.literal(length.parse()?).await?);
                let rest = self.connection.line().await?;
                if rest.is_empty() {
                    break;
                }
                text += &rest;
            }
            self.keep_count(&text)?;
            responses.push(Response { text, literals });
        }
    }

    /// While idling: waits for any one line, and keeps [`Self::exists`] up to date.
    pub async fn hear(&mut self) -> anyhow::Result<()> {
        let line = self.connection.line().await?;
        self.keep_count(&line)
    }

    fn keep_count(&mut self, response: &str) -> anyhow::Result<()> {
        if let Some(count) = exists(response)? {
            self.exists = count;
        } else if response.ends_with(" EXPUNGE") {
            self.exists = (self.exists.checked_sub(1)).context("EXPUNGE in an empty folder")?;
        }
        Ok(())
    }
}

fn exists(line: &str) -> anyhow::Result<Option<u32>> {
    let parse = |count: &str| Ok(count.strip_prefix("* ").context("a bad EXISTS")?.parse()?);
    line.strip_suffix(" EXISTS").map(parse).transpose()
}

fn quoted(text: &str) -> String {
    format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""))
}
