//! Commands and their responses. Whatever the server does, each ends, within bounded memory.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::time::timeout;

use super::response::{self, Raw, Response, Status};
use crate::{Error, MAX_MESSAGE_BYTES, Result};

/// For one line, or one more buffer of a literal. Dovecot says every 15 s that it is still at work.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(60);
/// Ends a command whose server talks on for ever. Below 300 kB/s the largest message needs longer.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(3600);
const MAX_COMMAND_BYTES: u64 = 2 * MAX_MESSAGE_BYTES;
const MAX_TEXT_BYTES: usize = 1 << 20;
const BUFFER_BYTES: usize = 256 << 10;
/// A longer literal gets its memory as it arrives.
const RESERVED_BYTES: u64 = 8 << 20;

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin> Stream for S {}

pub(super) struct Connection {
    stream: BufReader<Box<dyn Stream>>,
    commands: u64,
    /// What the present command's responses may still take.
    allowed_bytes: u64,
}

impl Connection {
    pub fn new(stream: Box<dyn Stream>) -> Self {
        Self {
            stream: BufReader::with_capacity(BUFFER_BYTES, stream),
            commands: 0,
            allowed_bytes: MAX_TEXT_BYTES as u64,
        }
    }

    /// Bytes that came ahead of a TLS handshake would pass for protected ones.
    pub fn into_stream(self) -> Result<Box<dyn Stream>> {
        match self.stream.buffer() {
            [] => Ok(self.stream.into_inner()),
            _ => Err(Error::protocol("it sent more after agreeing to STARTTLS")),
        }
    }

    /// As [`Self::try_run`], and fails unless the answer is OK.
    pub async fn run(
        &mut self,
        name: &'static str,
        lines: &[&[u8]],
        on_untagged: impl FnMut(Response) -> Result<()> + Send,
    ) -> Result<()> {
        require_ok(name, self.try_run(lines, on_untagged).await?)
    }

    /// Each line after the first is sent when the server asks for more.
    pub async fn try_run(
        &mut self,
        lines: &[&[u8]],
        mut on_untagged: impl FnMut(Response) -> Result<()> + Send,
    ) -> Result<Status> {
        (self.commands, self.allowed_bytes) = (self.commands + 1, MAX_COMMAND_BYTES);
        let (tag, mut later) = (format!("c{}", self.commands), lines[1..].iter());
        let exchange = async {
            self.send(&[tag.as_bytes(), b" ", lines[0]]).await?;
            loop {
                match self.receive().await? {
                    Response::Continue => match later.next() {
                        Some(line) => self.send(&[line]).await?,
                        None => {
                            return Err(Error::protocol("it asked for more than a command has"));
                        }
                    },
                    Response::Status(status) if status.tag == tag => return Ok(status),
                    Response::Status(status) if status.tag != "*" => {
                        return Err(Error::protocol("it answered a command that was not sent"));
                    }
                    untagged => on_untagged(untagged)?,
                }
            }
        };
        let endless = |_| Error::protocol("its answer to one command took over an hour");
        timeout(COMMAND_TIMEOUT, exchange).await.map_err(endless)?
    }

    pub async fn receive(&mut self) -> Result<Response> {
        let mut raw = Raw::default();
        let mut start = self.read_line(&mut raw.text).await?;
        let is_text = response::is_text(&raw.text);
        while let Some(bytes) = response::announced_bytes(&raw.text[start..]).filter(|_| !is_text) {
            raw.literals.push(self.read_literal(bytes).await?);
            start = self.read_line(&mut raw.text).await?;
        }
        match response::parse(raw)? {
            Response::Status(status) if status.word == "BYE" => {
                let why = format!("it closed the connection with \"{}\"", status.text);
                Err(io::Error::other(why).into())
            }
            response => Ok(response),
        }
    }

    async fn send(&mut self, parts: &[&[u8]]) -> Result<()> {
        let line = [&parts.concat()[..], b"\r\n"].concat();
        in_time(self.stream.write_all(&line)).await?;
        in_time(self.stream.flush()).await
    }

    /// Adds a line without its end, and tells where it starts.
    async fn read_line(&mut self, text: &mut Vec<u8>) -> Result<usize> {
        let start = text.len();
        let mut limited = (&mut self.stream).take((MAX_TEXT_BYTES - start) as u64);
        let bytes = in_time(limited.read_until(b'\n', text)).await?;
        self.spend(bytes as u64)?;
        if !text[start..].ends_with(b"\n") {
            return Err(match text.len() == MAX_TEXT_BYTES {
                true => Error::protocol("it sent a line of over 1 MiB"),
                false => disconnected(),
            });
        }
        text.truncate(text.len() - 1 - usize::from(text[start..].ends_with(b"\r\n")));
        Ok(start)
    }

    async fn read_literal(&mut self, bytes: u64) -> Result<Bytes> {
        if bytes > MAX_MESSAGE_BYTES {
            let why = format!("the source announced {bytes} bytes; a message has at most 1 GiB");
            return Err(Error::Unsupported(why));
        }
        self.spend(bytes)?;
        let mut literal = Vec::with_capacity(bytes.min(RESERVED_BYTES) as usize);
        let mut limited = (&mut self.stream).take(bytes);
        while limited.limit() > 0 {
            if in_time(limited.read_buf(&mut literal)).await? == 0 {
                return Err(disconnected());
            }
        }
        Ok(literal.into())
    }

    fn spend(&mut self, bytes: u64) -> Result<()> {
        let left = self.allowed_bytes.checked_sub(bytes);
        self.allowed_bytes = left.ok_or_else(|| Error::protocol("its answer has no end"))?;
        Ok(())
    }
}

pub(super) fn require_ok(command: &'static str, status: Status) -> Result<()> {
    let answer = status.text;
    match status.word == "OK" {
        true => Ok(()),
        false => Err(Error::SourceRefused { command, answer }),
    }
}

pub(crate) async fn in_time<T>(io: impl Future<Output = io::Result<T>>) -> Result<T> {
    let silent = |_| io::Error::other(format!("it was silent for {SILENCE_TIMEOUT:?}"));
    Ok(timeout(SILENCE_TIMEOUT, io).await.map_err(silent)??)
}

pub(crate) fn disconnected() -> Error {
    io::Error::other("it disconnected").into()
}
