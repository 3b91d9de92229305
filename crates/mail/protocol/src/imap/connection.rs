//! The client's end: whole commands in, responses out, and the limits on both.

mod callers;
mod news;

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use candor_mail::{Refusal, Watch};
use tokio::io::AsyncWriteExt;
use tokio::time::Instant;

pub use callers::Fetcher;

use super::Settings;
use super::compression_limit::CompressionPermit;
use super::deflate::Compressible;
use super::input::{Input, LOOKAHEAD_BYTES, Line, Waiting};
use super::outcome::Failure;
use super::outflow::Reader;
use super::output::Output;
use super::pipeline::Pipeline;
use super::syntax::{self, Command, Literal};
use crate::alarm::within;
use crate::service::{PROBE_AFTER_SILENCE, PROBE_AFTER_WAIT, PROBE_TIMEOUT};
use crate::{Tls, Transport};

const FULL_BYTES: usize = 128 * 1024;
const FULL_BYTES_WHEN_TIGHT: usize = 16 * 1024;
/// Of the flags and date between two messages of an APPEND.
const MAX_ANNOUNCEMENT_BYTES: usize = 40 * 1024;
const PROBE: &[u8] = b"* OK Still working\r\n";
/// Long enough for a proxy to hear from a distant client that it has gone.
const PROXY_ROUND_TRIP: Duration = Duration::from_millis(300);
/// A client that is slower to acknowledge would lose each hold of a busy mailbox, if it were asked at every sending.
const SLOW_PROBE_TIME: Duration = Duration::from_millis(700);
/// Mail apps give a silent server 20 s or more.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(5);

/// What a command may cost before it has been looked at.
#[derive(Clone, Copy)]
pub struct Limits {
    /// With its literals, but not the message of an APPEND.
    pub command_bytes: usize,
    pub literal_bytes: usize,
    /// A refused literal that is on its way anyway is skipped, up to this length.
    pub skipped_bytes: u64,
    pub deadline: Instant,
}

impl Limits {
    fn of_a_short_line(deadline: Instant) -> Self {
        Self {
            command_bytes: 4096,
            literal_bytes: 0,
            skipped_bytes: 0,
            deadline,
        }
    }
}

pub struct Frame {
    pub text: Bytes,
    /// `text` ends by announcing a literal that is too long to accept.
    pub is_cut_short: bool,
}

pub struct Connection<T> {
    stream: Compressible<T>,
    input: Input,
    /// A literal that was announced, and of which this much has not been read.
    unread: Option<Literal>,
    /// The command that is being refused may go on for this long, even beyond the usual limit.
    pub excused_bytes: u64,
    /// When the latest command arrived, at the earliest. Whatever it has waited for since, its client has too.
    command_began: Instant,
    has_been_probed: bool,
    /// The present command may destroy mail that its client has not been told of.
    pub reaches_untold_mail: bool,
    /// The client may have sent the present command before it had all the news that has been told.
    is_ahead_of_news: bool,
    /// The view of the selected folder when the command began.
    known_before_command: Option<Watch>,
    /// How many MODSEQs the present command has taken in that folder.
    own_changes: u64,
    is_broken: bool,
    /// How long the present command has waited for its client to send or to read.
    pub client_time: Duration,
    /// What the folder that was selected last was called then.
    pub selected_name: Box<str>,
    pub out: Output,
    pub pipeline: Pipeline,
    /// What the command holds besides its output.
    held_bytes: usize,
    /// And what it has asked for in advance.
    pub ahead_bytes: usize,
    reader: Option<Arc<Reader>>,
    pub settings: Arc<Settings>,
}

impl<T: Transport> Connection<T> {
    pub fn new(stream: T, settings: Arc<Settings>) -> Self {
        Self {
            stream: Compressible::new(stream),
            input: Input::default(),
            unread: None,
            excused_bytes: 0,
            command_began: Instant::now(),
            has_been_probed: false,
            reaches_untold_mail: false,
            is_ahead_of_news: false,
            known_before_command: None,
            own_changes: 0,
            is_broken: false,
            client_time: Duration::ZERO,
            selected_name: Box::default(),
            out: Output::default(),
            pipeline: Pipeline::default(),
            held_bytes: 0,
            ahead_bytes: 0,
            reader: None,
            settings,
        }
    }

    pub fn tls(&self) -> Tls {
        self.stream.tls()
    }

    pub fn may_carry_passwords(&self) -> bool {
        !self.settings.requires_tls || self.tls() == Tls::Active
    }

    /// Sends the last words in the clear, and makes the handshake.
    pub async fn start_tls(&mut self) -> Result<(), Failure> {
        self.send().await?;
        // Anyone on the path could have added commands behind STARTTLS.
        (self.input, self.unread) = (Input::default(), None);
        self.stream.start_tls().await.map_err(|_| Failure::Broken)
    }

    pub fn admit_to_compression(&self) -> Result<CompressionPermit, Failure> {
        if self.stream.is_compressed() {
            return Err(Failure::No("COMPRESSIONACTIVE", "DEFLATE is on already"));
        }
        let permit = self.settings.compression.admit();
        permit.ok_or(Failure::No("LIMIT", "Too many sessions compress"))
    }

    /// Sends the last words that are not compressed.
    pub async fn compress(&mut self, permit: CompressionPermit) -> Result<(), Failure> {
        self.send().await?;
        self.stream.start(self.input.take_waiting(), permit);
        Ok(())
    }

    /// Reads a command. That of an APPEND stops short of the message.
    pub async fn read_command(&mut self, limits: Limits) -> Result<Frame, Failure> {
        let was_waiting = !self.input.is_empty();
        self.input.shrink();
        if !self.pipeline.has_next() {
            self.out.shrink();
        }
        self.hold_nothing();
        self.ahead_bytes = 0;
        self.skip_rest_of_command(limits).await?;
        let mut lines = 0;
        loop {
            let line = self.read_line(limits).await?;
            lines += 1;
            let mut is_cut_short = false;
            // Only the folder's name can be a literal before a message. Looking again after each
            // of thousands of literals would take square time.
            if let Some(literal) = line.literal
                && (lines > 2 || !syntax::awaits_message(self.input.command(&line)))
            {
                let room = limits.command_bytes - line.command_bytes;
                if literal.bytes <= room.min(limits.literal_bytes) as u64 {
                    self.invite(literal).await?;
                    let bytes = literal.bytes as usize;
                    (self.input.literal(&mut self.stream, bytes, limits.deadline)).await?;
                    continue;
                }
                is_cut_short = true;
            }
            (self.unread, self.command_began) = (line.literal, self.input.heard_at);
            self.note_arrival(was_waiting);
            let text = self.input.take_command(&line);
            return Ok(Frame { text, is_cut_short });
        }
    }

    /// Whether more has come behind a command that is in no run yet.
    pub fn may_look_ahead(&self) -> bool {
        !self.input.is_empty() && !self.pipeline.has_next() && self.unread.is_none()
    }

    pub async fn look_ahead(&mut self) {
        self.look_ahead_by(LOOKAHEAD_BYTES).await;
    }

    pub async fn look_ahead_by(&mut self, bytes: usize) {
        self.input.look_ahead(&mut self.stream, bytes).await;
    }

    pub fn waiting(&self) -> Waiting<'_> {
        self.input.waiting()
    }

    /// The next few that [`Self::read_command`] will give, without any wait or failure.
    pub fn waiting_commands(&self) -> impl Iterator<Item = Command> {
        let mut waiting = self.waiting();
        let lines = std::iter::from_fn(move || waiting.take_line());
        (lines.take_while(|line| Literal::ending(line).is_none()))
            .map_while(|line| syntax::parse(line).ok())
    }

    /// Reads a short line that is no command. Cancelling loses nothing.
    pub async fn read_continuation(&mut self, deadline: Instant) -> Result<Bytes, Failure> {
        self.input.shrink();
        self.out.shrink();
        self.take_line(Limits::of_a_short_line(deadline)).await
    }

    /// Leaves unread any literal that the line announces.
    async fn take_line(&mut self, limits: Limits) -> Result<Bytes, Failure> {
        let line = self.read_line(limits).await?;
        self.unread = line.literal;
        Ok(self.input.take_command(&line))
    }

    async fn read_line(&mut self, limits: Limits) -> Result<Line, Failure> {
        let line = (self.input).line(&mut self.stream, limits.command_bytes, limits.deadline);
        let line = tokio::select! {
            biased;
            line = line => line,
            farewell = self.settings.shedding.farewell() => Err(farewell),
        };
        // There is no telling whether the unread end of the line announces a literal.
        line?.ok_or(Failure::Bye("The command is too long"))
    }

    /// Sends a SASL challenge, and reads the client's answer.
    pub async fn challenge(&mut self, base64: &str, limits: Limits) -> Result<Bytes, Failure> {
        self.out.put("+ ").put(base64).put("\r\n");
        self.send().await?;
        let line = self.read_line(limits).await?;
        Ok(self.input.take_command(&line))
    }

    async fn invite(&mut self, literal: Literal) -> Result<(), Failure> {
        if literal.waits {
            self.out.put("+ Ready\r\n");
            self.send().await?;
        }
        Ok(())
    }

    /// Passes over what the client has yet to send of a command that was refused, or was part of a run.
    async fn skip_rest_of_command(&mut self, limits: Limits) -> Result<(), Failure> {
        let mut allowance = (limits.skipped_bytes).max(std::mem::take(&mut self.excused_bytes));
        while let Some(Literal {
            bytes: mut left,
            waits: false,
        }) = self.unread.take()
        {
            allowance = (allowance.checked_sub(left.max(1)))
                .ok_or(Failure::Bye("The literal is too long to skip"))?;
            while left > 0 {
                let piece = self.input.stream(&mut self.stream, left, limits.deadline);
                left -= piece.await?.len() as u64;
            }
            self.take_line(limits).await?;
            self.input.shrink();
        }
        Ok(())
    }

    /// The next bytes of the message that the command announced. None at its end.
    pub async fn read_message(&mut self) -> Result<Option<Bytes>, Failure> {
        let Some(mut literal) = self.unread else {
            return Ok(None);
        };
        self.invite(literal).await?;
        literal.waits = false;
        let mut piece = None;
        if literal.bytes > 0 {
            let began = Instant::now();
            let deadline = began + self.settings.transfer_timeout;
            let bytes = (self.input.stream(&mut self.stream, literal.bytes, deadline)).await?;
            self.client_time += began.elapsed();
            literal.bytes -= bytes.len() as u64;
            piece = Some(bytes);
        }
        self.unread = Some(literal);
        Ok(piece)
    }

    /// Reads the rest of the line, after the whole of a message.
    pub async fn read_end_of_message(&mut self) -> Result<Bytes, Failure> {
        let limits = Limits {
            command_bytes: MAX_ANNOUNCEMENT_BYTES,
            ..Limits::of_a_short_line(Instant::now() + self.settings.transfer_timeout)
        };
        self.take_line(limits).await
    }

    /// Tells how much mail the command keeps in memory from now on, and for which account.
    pub fn hold(&mut self, bytes: usize, reader: &Arc<Reader>) {
        self.held_bytes = bytes;
        self.reader.get_or_insert_with(|| reader.clone());
    }

    pub fn held_bytes(&self) -> usize {
        self.out.held_bytes() + self.held_bytes + self.ahead_bytes + self.pipeline.held_bytes()
    }

    pub fn hold_nothing(&mut self) {
        self.held_bytes = 0;
    }

    pub async fn send(&mut self) -> Result<(), Failure> {
        self.send_holding(0).await
    }

    async fn send_holding(&mut self, more_bytes: usize) -> Result<(), Failure> {
        if self.is_broken {
            return Err(Failure::Broken);
        }
        let (bytes, began) = (self.held_bytes() + more_bytes, Instant::now());
        let write = pin!((self.out).send(&mut self.stream, self.settings.transfer_timeout));
        let sent = (self.settings.outflow).watch(write, self.reader.as_ref(), bytes);
        let sent = sent.await.and_then(Result::ok);
        self.client_time += began.elapsed();
        sent.ok_or(Failure::Broken)
    }

    /// Long responses call this as they go, which is how a slow reader slows them down.
    pub fn make_room(&mut self) -> impl Future<Output = Result<(), Failure>> {
        self.make_room_holding(0)
    }

    /// For a caller that keeps `more_bytes` of mail meanwhile, beyond what [`Self::hold`] was told.
    pub async fn make_room_holding(&mut self, more_bytes: usize) -> Result<(), Failure> {
        match self.out.unsent_bytes() {
            ..FULL_BYTES_WHEN_TIGHT => Ok(()),
            ..FULL_BYTES if !self.settings.outflow.is_tight() => Ok(()),
            _ => self.send_holding(more_bytes).await,
        }
    }

    /// Says something now and then, while a change that may be a long one is made. One that is sent
    /// for a [`Caller`] needs no more than its probes.
    pub async fn keep_alive<R>(
        &mut self,
        change: impl Future<Output = Result<R, Refusal>>,
    ) -> Result<R, Refusal> {
        // Boxed, because an idle session is as large as its largest future.
        let mut change = Box::pin(change);
        loop {
            if let Ok(result) = tokio::time::timeout(KEEP_ALIVE_INTERVAL, &mut change).await {
                return result;
            }
            self.out.put(PROBE);
            if self.send().await.is_err() {
                self.is_broken = true;
                return Err(Refusal::InDoubt);
            }
        }
    }

    /// Before a call that may probe. Neither has the time to wait behind a download on a slow line.
    pub async fn drain(&mut self) -> Result<(), Refusal> {
        let (bytes, began) = (self.held_bytes(), Instant::now());
        let mut drain = Box::pin(within(self.settings.transfer_timeout, self.stream.drain()));
        let outflow = &self.settings.outflow;
        let drained = outflow.watch_as_one_wait(drain.as_mut(), self.reader.as_ref(), bytes);
        let drained = drained.await.and_then(Result::ok);
        self.client_time += began.elapsed();
        self.is_broken |= drained.is_none();
        drained.ok_or(Refusal::Unavailable)
    }

    /// Fails unless a client that has stopped sending still reads.
    async fn probe(&mut self, may_be_proxy: bool) -> io::Result<()> {
        self.stream.probe(PROBE).await?;
        // A proxy takes the first line for a client that has gone, and only then finds that out.
        if may_be_proxy && !std::mem::replace(&mut self.has_been_probed, true) {
            tokio::time::sleep(PROXY_ROUND_TRIP).await;
            self.stream.probe(PROBE).await?;
        }
        Ok(())
    }

    pub fn can_be_left_unseen(&self) -> bool {
        self.stream.can_be_left_unseen()
    }

    pub async fn close(&mut self) {
        // The session is over whether or not the client hears of it.
        let _ = within(self.settings.transfer_timeout, self.stream.shutdown()).await;
    }
}

#[cfg(test)]
mod tests;
