//! Frames on a byte stream: a little-endian `u32` length, then that many bytes.
//! The length `u32::MAX`, with nothing after it, is a heartbeat. One less says that the sender dozes.

use std::io::{self, IoSlice};

use bytes::{Buf, Bytes, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

pub const MAX_FRAME_BYTES: usize = 8 << 20;
const HEADER_BYTES: usize = 4;
const HEARTBEAT: u32 = u32::MAX;
const DOZING: u32 = u32::MAX - 1;
const IDLE_BUFFER_BYTES: usize = 2 << 10;
const BUSY_BUFFER_BYTES: usize = 128 << 10;

/// A frame to send. Its large parts go to the socket from where they lie.
#[derive(Clone)]
pub struct Parts {
    pub first: Bytes,
    pub rest: Vec<Bytes>,
}

impl Parts {
    pub fn slices(&self) -> impl Iterator<Item = &[u8]> {
        [&self.first]
            .into_iter()
            .chain(&self.rest)
            .map(|it| &it[..])
    }

    pub fn bytes(&self) -> usize {
        self.slices().map(<[u8]>::len).sum()
    }
}

impl From<Bytes> for Parts {
    fn from(first: Bytes) -> Self {
        let rest = Vec::new();
        Self { first, rest }
    }
}

pub struct FrameReader<R> {
    stream: R,
    buffer: BytesMut,
    /// The size of the next buffer. It grows while reads fill the buffer.
    buffer_bytes: usize,
    /// What the unfinished frame in `buffer` still lacks.
    missing_bytes: usize,
    /// By the last thing that it said.
    pub sender_dozes: bool,
}

impl<R: AsyncRead + Unpin> FrameReader<R> {
    pub fn new(stream: R) -> Self {
        Self {
            stream,
            buffer: BytesMut::new(),
            buffer_bytes: IDLE_BUFFER_BYTES,
            missing_bytes: 0,
            sender_dozes: false,
        }
    }

    /// Reads once, and appends the frames that are now whole, if any. Cancelling loses nothing.
    pub async fn read(&mut self, frames: &mut Vec<Bytes>) -> io::Result<()> {
        let room = self.make_room();
        match self.stream.read_buf(&mut self.buffer).await? {
            0 => Err(io::Error::new(
                io::ErrorKind::UnexpectedEof,
                "closed by the other end",
            )),
            count => {
                if count == room {
                    self.buffer_bytes = (self.buffer_bytes * 2).min(BUSY_BUFFER_BYTES);
                }
                self.split_frames(frames)
            }
        }
    }

    pub fn is_within_frame(&self) -> bool {
        self.missing_bytes > 0
    }

    /// Makes room for the whole of an unfinished frame, so that its start moves once at most.
    fn make_room(&mut self) -> usize {
        let needed = match self.missing_bytes {
            0 => self.buffer_bytes / 4,
            missing => missing,
        };
        // Once its frames are gone, the buffer's start is used again: it is in the CPU's cache.
        if self.buffer.is_empty() {
            _ = self.buffer.try_reclaim(self.buffer_bytes);
        }
        if self.buffer.capacity() - self.buffer.len() < needed {
            let room = needed.max(self.buffer_bytes);
            let mut next = BytesMut::with_capacity(self.buffer.len() + room);
            next.extend_from_slice(&self.buffer);
            self.buffer = next;
        }
        self.buffer.capacity() - self.buffer.len()
    }

    fn split_frames(&mut self, frames: &mut Vec<Bytes>) -> io::Result<()> {
        self.missing_bytes = 0;
        while let Some(&header) = self.buffer.first_chunk() {
            let length = u32::from_le_bytes(header);
            self.sender_dozes = length == DOZING;
            if length == HEARTBEAT || length == DOZING {
                self.buffer.advance(HEADER_BYTES);
                if self.buffer.is_empty() && self.buffer_bytes > IDLE_BUFFER_BYTES {
                    // The sender has gone idle.
                    self.buffer = BytesMut::new();
                    self.buffer_bytes = IDLE_BUFFER_BYTES;
                }
                continue;
            }
            let length = length as usize;
            if length > MAX_FRAME_BYTES {
                let reason = format!("a frame of {length} bytes is over the limit");
                return Err(io::Error::new(io::ErrorKind::InvalidData, reason));
            }
            self.missing_bytes = (HEADER_BYTES + length).saturating_sub(self.buffer.len());
            if self.missing_bytes > 0 {
                break;
            }
            self.buffer.advance(HEADER_BYTES);
            frames.push(self.buffer.split_to(length).freeze());
        }
        Ok(())
    }
}

/// Writes frames of at most [`MAX_FRAME_BYTES`] each, in as few calls as the stream allows.
pub async fn write_frames(
    stream: &mut (impl AsyncWrite + Unpin),
    frames: &[Parts],
) -> io::Result<()> {
    let header = |frame: &Parts| {
        assert!(
            frame.bytes() <= MAX_FRAME_BYTES,
            "the sender checks a frame's size"
        );
        (frame.bytes() as u32).to_le_bytes()
    };
    let headers: Vec<_> = frames.iter().map(header).collect();
    let mut slices: Vec<_> = std::iter::zip(&headers, frames)
        .flat_map(|(header, frame)| [&header[..]].into_iter().chain(frame.slices()))
        .map(IoSlice::new)
        .collect();
    let mut unwritten = &mut slices[..];
    while !unwritten.is_empty() {
        match stream.write_vectored(unwritten).await? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            count => IoSlice::advance_slices(&mut unwritten, count),
        }
    }
    stream.flush().await
}

pub async fn write_heartbeat(
    stream: &mut (impl AsyncWrite + Unpin),
    dozes: bool,
) -> io::Result<()> {
    let word = if dozes { DOZING } else { HEARTBEAT };
    stream.write_all(&word.to_le_bytes()).await?;
    stream.flush().await
}
