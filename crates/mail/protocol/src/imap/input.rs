//! Cuts the client's bytes into commands.

use std::future::poll_fn;
use std::pin::pin;

use bytes::{Buf, Bytes, BytesMut};
use futures_util::future::poll_immediate;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::task::coop::has_budget_remaining;
use tokio::time::Instant;

use super::outcome::Failure;
use super::syntax::Literal;
use crate::alarm::Alarm;

/// All that an idle connection keeps.
const IDLE_BYTES: usize = 1024;
const MAX_READ_BYTES: usize = 64 * 1024;
/// Room for a few hundred pipelined commands.
const LOOKAHEAD_BYTES: usize = 16 * 1024;

/// What has been read of the current command, and whatever the client sent behind it.
pub struct Input {
    buffer: BytesMut,
    /// How much of the buffer is known to belong to the current command.
    accepted: usize,
    has_grown: bool,
    alarm: Alarm,
    /// When the client was last known to be there. Bytes that are read without a wait do not show
    /// that, since they may have lain in the kernel for long.
    pub heard_at: Instant,
}

impl Default for Input {
    fn default() -> Self {
        Self {
            buffer: BytesMut::new(),
            accepted: 0,
            has_grown: false,
            alarm: Alarm::default(),
            heard_at: Instant::now(),
        }
    }
}

/// The latest line of a command.
pub struct Line {
    /// The length of the command so far, without the last line break.
    pub command_bytes: usize,
    pub literal: Option<Literal>,
}

impl Input {
    /// Adds a line to the command. None if that would make the command longer than `limit`.
    pub async fn line(
        &mut self,
        stream: &mut (impl AsyncRead + Unpin),
        limit: usize,
        deadline: Instant,
    ) -> Result<Option<Line>, Failure> {
        let start = self.accepted;
        let mut searched = start;
        let end = loop {
            if let Some(offset) = memchr::memchr(b'\n', &self.buffer[searched..]) {
                break searched + offset;
            }
            searched = self.buffer.len();
            if searched > limit {
                return Ok(None);
            }
            self.fill(stream, searched, deadline).await?;
        };
        self.accepted = end + 1;
        let line = &self.buffer[start..end];
        let line = line.strip_suffix(b"\r").unwrap_or(line);
        Ok((end <= limit).then(|| Line {
            command_bytes: start + line.len(),
            literal: Literal::ending(line),
        }))
    }

    /// Adds a literal, whose length the caller has checked, to the command.
    pub async fn literal(
        &mut self,
        stream: &mut (impl AsyncRead + Unpin),
        bytes: usize,
        deadline: Instant,
    ) -> Result<(), Failure> {
        self.accepted += bytes;
        while self.buffer.len() < self.accepted {
            let missing = self.accepted - self.buffer.len();
            self.fill(stream, missing, deadline).await?;
        }
        Ok(())
    }

    pub fn command(&self, line: &Line) -> &[u8] {
        &self.buffer[..line.command_bytes]
    }

    /// Ends the command at `line`.
    pub fn take_command(&mut self, line: &Line) -> Bytes {
        let command = self.buffer.split_to(line.command_bytes).freeze();
        self.buffer.advance(self.accepted - line.command_bytes);
        self.accepted = 0;
        command
    }

    /// The next bytes of a streamed literal: at least one, and at most `left`.
    pub async fn stream(
        &mut self,
        stream: &mut (impl AsyncRead + Unpin),
        left: u64,
        deadline: Instant,
    ) -> Result<Bytes, Failure> {
        let left = usize::try_from(left).unwrap_or(usize::MAX);
        if self.buffer.is_empty() {
            // With room for the line break that follows, to save a read.
            self.fill(stream, left.saturating_add(2), deadline).await?;
        }
        Ok(self.buffer.split_to(left.min(self.buffer.len())).freeze())
    }

    /// Takes in more of what has arrived, without a wait. A failure is left for the next read to find.
    pub async fn look_ahead(&mut self, stream: &mut (impl AsyncRead + Unpin)) {
        while self.buffer.len() < LOOKAHEAD_BYTES {
            self.has_grown = true;
            self.buffer.reserve(LOOKAHEAD_BYTES);
            let read = poll_immediate(stream.read_buf(&mut self.buffer));
            if !matches!(read.await, Some(Ok(1..))) {
                break;
            }
        }
    }

    /// The whole commands behind one that has been taken, up to the first with a literal.
    pub fn waiting_lines(&self) -> impl Iterator<Item = &[u8]> {
        let lines = self.buffer.split_inclusive(|&byte| byte == b'\n');
        lines.map_while(|line| {
            let line = line.strip_suffix(b"\n")?;
            let line = line.strip_suffix(b"\r").unwrap_or(line);
            (line.len() < LOOKAHEAD_BYTES && Literal::ending(line).is_none()).then_some(line)
        })
    }

    pub fn is_empty(&self) -> bool {
        self.buffer.is_empty()
    }

    /// Gives back the room that a long command needed.
    pub fn shrink(&mut self) {
        if self.has_grown && self.buffer.len() < IDLE_BYTES {
            self.buffer = BytesMut::from(&self.buffer[..]);
            self.has_grown = false;
        }
    }

    async fn fill(
        &mut self,
        stream: &mut (impl AsyncRead + Unpin),
        expected: usize,
        deadline: Instant,
    ) -> Result<(), Failure> {
        self.has_grown |= expected > IDLE_BYTES;
        self.buffer
            .reserve(expected.clamp(IDLE_BYTES, MAX_READ_BYTES));
        let mut read = pin!(stream.read_buf(&mut self.buffer));
        let mut has_waited = false;
        let read = poll_fn(|context| {
            let poll = read.as_mut().poll(context);
            // A task that has had its turn is made to wait even for bytes that are there.
            has_waited |= poll.is_pending() && has_budget_remaining();
            poll
        });
        let result = self.alarm.until(deadline, read).await;
        if has_waited {
            self.heard_at = Instant::now();
        }
        match result {
            Some(Ok(1..)) => Ok(()),
            Some(_) => Err(Failure::Broken),
            None => Err(Failure::Bye("Idle for too long")),
        }
    }
}
