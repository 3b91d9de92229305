//! A source's POP3 or ManageSieve port. Whatever the server does, each read ends, within bounded memory.

use std::time::Duration;

use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::time::Instant;

use crate::imap::{Server, Stream, disconnected, in_time};
use crate::{Error, Result};

const MAX_LINE_BYTES: u64 = 1 << 20;
/// Ends an answer that goes on for ever.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3600);

pub(crate) struct Lines {
    stream: BufReader<Box<dyn Stream>>,
    asked: Instant,
}

impl Lines {
    pub fn new(stream: Box<dyn Stream>) -> Self {
        Self {
            stream: BufReader::new(stream),
            asked: Instant::now(),
        }
    }

    pub async fn start_tls(self, server: &Server) -> Result<Self> {
        match self.stream.buffer() {
            [] => Ok(Self::new(
                server.shake_hands(self.stream.into_inner()).await?,
            )),
            _ => Err(Error::protocol("it sent more after agreeing to TLS")),
        }
    }

    pub async fn send(&mut self, line: &str) -> Result<()> {
        self.asked = Instant::now();
        in_time(self.stream.write_all(format!("{line}\r\n").as_bytes())).await?;
        in_time(self.stream.flush()).await
    }

    /// Without its end.
    pub async fn line(&mut self) -> Result<Vec<u8>> {
        match self.part_of_line().await? {
            (line, true) => Ok(line),
            _ => Err(Error::protocol("it sent a line of over 1 MiB")),
        }
    }

    /// Up to 1 MiB, and whether the line ends there.
    pub async fn part_of_line(&mut self) -> Result<(Vec<u8>, bool)> {
        if self.asked.elapsed() > ANSWER_TIMEOUT {
            return Err(Error::protocol(
                "its answer to one command took over an hour",
            ));
        }
        let (mut line, mut limited) = (Vec::new(), (&mut self.stream).take(MAX_LINE_BYTES));
        in_time(limited.read_until(b'\n', &mut line)).await?;
        let is_last = line.pop_if(|it| *it == b'\n').is_some();
        if is_last {
            line.pop_if(|it| *it == b'\r');
        } else if limited.limit() > 0 {
            return Err(disconnected());
        }
        Ok((line, is_last))
    }

    pub async fn bytes(&mut self, count: u64) -> Result<Vec<u8>> {
        if count > MAX_LINE_BYTES {
            return Err(Error::protocol("it announced a string of over 1 MiB"));
        }
        let mut bytes = vec![0; count as usize];
        in_time(self.stream.read_exact(&mut bytes)).await?;
        Ok(bytes)
    }
}

pub(crate) fn refused(command: &'static str, line: &[u8]) -> Error {
    let answer = line[..line.len().min(200)].escape_ascii().to_string();
    Error::SourceRefused { command, answer }
}
