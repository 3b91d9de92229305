//! Cuts the client's bytes into commands.

use std::future::poll_fn;
use std::pin::pin;

use bytes::{Buf, BufMut, Bytes, BytesMut};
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
pub const LOOKAHEAD_BYTES: usize = 16 * 1024;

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

/// A look at what has come behind a command that has been taken.
pub struct Waiting<'a>(&'a [u8]);

impl<'a> Waiting<'a> {
    /// Without its line break. `None` unless it is whole, and short.
    pub fn take_line(&mut self) -> Option<&'a [u8]> {
        let end = memchr::memchr(b'\n', self.0).filter(|&it| it < LOOKAHEAD_BYTES)?;
        let line = &self.take_literal(end + 1)?[..end];
        Some(line.strip_suffix(b"\r").unwrap_or(line))
    }

    pub fn take_literal(&mut self, bytes: usize) -> Option<&'a [u8]> {
        self.0.split_off(..bytes)
    }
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
    pub async fn look_ahead(&mut self, stream: &mut (impl AsyncRead + Unpin), bytes: usize) {
        while self.buffer.len() < bytes {
            self.has_grown = true;
            self.buffer.reserve(LOOKAHEAD_BYTES);
            let mut room = (&mut self.buffer).limit(MAX_READ_BYTES);
            if !matches!(
                poll_immediate(stream.read_buf(&mut room)).await,
                Some(Ok(1..))
            ) {
                break;
            }
        }
    }

    pub fn waiting(&self) -> Waiting<'_> {
        Waiting(&self.buffer)
    }

    /// All that has come behind a command that has been taken.
    pub fn take_waiting(&mut self) -> Bytes {
        std::mem::take(&mut self.buffer).freeze()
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
            Some(Err(error)) if crate::kick::is_kick(&error) => {
                Err(candor_mail::Refusal::Kicked.into())
            }
            Some(_) => Err(Failure::Broken),
            None => Err(Failure::Bye("Idle for too long")),
        }
    }
}
