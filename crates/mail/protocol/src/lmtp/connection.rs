use std::io;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::Instant;

use crate::alarm::{Alarm, within};
use crate::service::{PROBE_AFTER_SILENCE, PROBE_TIMEOUT};
use crate::{Caller, Tls, Transport};

const MAX_LINE_BYTES: usize = 2048;
/// Replies wait for the client's commands to run out, but no more of them than this.
const MAX_WAITING_REPLY_BYTES: usize = 32 * 1024;

/// Why a session is over.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Ending {
    #[error("the client said QUIT")]
    Quit,
    #[error("the client closed the connection")]
    Closed,
    #[error("the client sent too slowly")]
    TimedOut,
    #[error("the client made too many errors")]
    TooManyErrors,
    #[error("the node is stopping")]
    ShuttingDown,
    #[error(transparent)]
    Broken(#[from] io::Error),
}

/// Buffers both ways. Replies go out when we are about to wait for the client, so that a batch of
/// pipelined commands costs one write.
pub(crate) struct Connection<T> {
    stream: T,
    pub input: BytesMut,
    /// The last read filled `input`.
    was_full: bool,
    pub output: Vec<u8>,
    write_timeout: Duration,
    alarm: Alarm,
    max_line_bytes: usize,
}

impl<T: Transport> Connection<T> {
    pub fn new(stream: T, write_timeout: Duration) -> Self {
        Self {
            stream,
            input: BytesMut::new(),
            was_full: false,
            output: Vec::new(),
            write_timeout,
            alarm: Alarm::default(),
            max_line_bytes: MAX_LINE_BYTES,
        }
    }

    pub fn with_lines_of(self, max_line_bytes: usize) -> Self {
        Self {
            max_line_bytes,
            ..self
        }
    }

    pub fn has_hung_up(&self) -> bool {
        self.stream.has_hung_up()
    }

    /// Whether the client has taken all that was sent. One that has closed both ways resets instead.
    pub async fn has_taken_all(&mut self) -> bool {
        within(PROBE_TIMEOUT, self.stream.probe(b"")).await.is_ok()
    }

    pub fn tls(&self) -> Tls {
        self.stream.tls()
    }

    /// Sends the last words in the clear, and makes the handshake.
    pub async fn start_tls(&mut self) -> io::Result<()> {
        self.flush().await?;
        // Anyone on the path could have added commands behind STARTTLS.
        self.input.clear();
        self.stream.start_tls().await
    }

    /// The next line, or `None` if it was too long. Either way it has been read to its end.
    pub async fn line(&mut self, deadline: Instant) -> Result<Option<Vec<u8>>, Ending> {
        if self.output.len() > MAX_WAITING_REPLY_BYTES {
            self.flush().await?;
        }
        let mut fits = true;
        loop {
            if let Some(end) = memchr::memchr(b'\n', &self.input) {
                let line = (fits && end < self.max_line_bytes).then(|| self.input[..end].to_vec());
                self.input.advance(end + 1);
                return Ok(line);
            }
            if self.input.len() >= self.max_line_bytes {
                fits = false;
                self.input.clear();
            }
            self.fill(MAX_LINE_BYTES, deadline).await?;
        }
    }

    /// What `accept` makes of the next line, if all of it has come. Any other line is left unread.
    pub fn take_waiting_line<U>(&mut self, accept: impl FnOnce(&[u8]) -> Option<U>) -> Option<U> {
        let end = memchr::memchr(b'\n', &self.input).filter(|&end| end < self.max_line_bytes)?;
        accept(&self.input[..end]).inspect(|_| self.input.advance(end + 1))
    }

    /// Whether the client has probably sent more lines than have been read.
    pub fn is_cut_short(&self) -> bool {
        memchr::memchr(b'\n', &self.input).is_none() && (self.was_full || !self.input.is_empty())
    }

    /// Reads some more input, having made room for `bytes`.
    pub async fn fill(&mut self, bytes: usize, deadline: Instant) -> Result<(), Ending> {
        self.flush().await?;
        self.input.reserve(bytes);
        // A timeout alone would never stop a client that always has more to give.
        if Instant::now() >= deadline {
            return Err(Ending::TimedOut);
        }
        let read = self
            .alarm
            .until(deadline, self.stream.read_buf(&mut self.input));
        let read_bytes = read.await.ok_or(Ending::TimedOut)??;
        self.was_full = self.input.len() == self.input.capacity();
        match read_bytes {
            0 => Err(Ending::Closed),
            _ => Ok(()),
        }
    }

    pub fn put_line(&mut self, text: &str) {
        self.output.extend(text.as_bytes());
        self.output.extend(b"\r\n");
    }

    pub async fn flush(&mut self) -> io::Result<()> {
        if !self.output.is_empty() {
            let write = async {
                self.stream.write_all(&self.output).await?;
                self.stream.flush().await
            };
            within(self.write_timeout, write).await?;
            self.output.clear();
        }
        Ok(())
    }

    pub async fn close(mut self) -> io::Result<()> {
        self.flush().await?;
        within(self.write_timeout, self.stream.shutdown()).await
    }
}

/// ManageSieve has no line with which to probe, so a client that has closed one way may have gone.
impl<T: Transport> Caller for Connection<T> {
    async fn still_waits(&mut self, awake: Duration) -> bool {
        let is_there = self.stream.silence() < PROBE_AFTER_SILENCE.min(awake)
            || within(PROBE_TIMEOUT, self.stream.probe_silently())
                .await
                .is_ok();
        is_there && !self.stream.has_hung_up()
    }
}
