//! COMPRESS=DEFLATE (RFC 4978), as a layer over the client's connection.
//!
//! Each write is compressed by itself, so a session keeps no compressor. Input is inflated only as
//! far as the session reads, so all the limits on commands hold as they do without compression.

use std::cell::RefCell;
use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, Bytes};
use miniz_oxide::deflate::core::{
    CompressorOxide, TDEFLFlush, TDEFLStatus, compress_to_output, create_comp_flags_from_zip_params,
};
use miniz_oxide::inflate::stream::{InflateState, inflate};
use miniz_oxide::{DataFormat, MZError, MZFlush, MZStatus};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::task::coop::poll_proceed;

use super::compression_limit::CompressionPermit;
use crate::{Tls, Transport};

const WRITE_BYTES: usize = 32 * 1024;
const READ_BYTES: usize = 16 * 1024;
/// Less would hardly shrink.
const LEAST_COMPRESSED_BYTES: usize = 128;
/// Empty blocks could otherwise keep a read going for ever.
const MAX_BYTES_WITHOUT_OUTPUT: usize = 64 * 1024;
/// A task has 128 units of budget, so it gives way to others after 64 KiB.
const BYTES_PER_BUDGET_UNIT: usize = 512;
const FASTEST_LEVEL: i32 = 1;
const RAW_WINDOW_BITS: i32 = -15;

thread_local! {
    static COMPRESSOR: RefCell<Box<CompressorOxide>> = RefCell::new(Box::new(CompressorOxide::new(
        create_comp_flags_from_zip_params(FASTEST_LEVEL, RAW_WINDOW_BITS, 0),
    )));
}

fn encode(text: &[u8], permit: &CompressionPermit) -> io::Result<Vec<u8>> {
    if text.len() < LEAST_COMPRESSED_BYTES || !permit.has_budget() {
        return store(text);
    }
    let blocks = compress(text)?;
    permit.charge(text.len(), blocks.len());
    Ok(blocks)
}

/// The text as it is, in a stored block (RFC 1951, section 3.2.4).
fn store(text: &[u8]) -> io::Result<Vec<u8>> {
    let length = u16::try_from(text.len()).map_err(io::Error::other)?;
    Ok([
        &[0],
        &length.to_le_bytes()[..],
        &(!length).to_le_bytes(),
        text,
    ]
    .concat())
}

/// Whole blocks that refer to nothing before them, and end on a byte's boundary.
fn compress(text: &[u8]) -> io::Result<Vec<u8>> {
    let mut blocks = Vec::new();
    let outcome = COMPRESSOR.with_borrow_mut(|compressor| {
        compressor.reset();
        compress_to_output(compressor, text, TDEFLFlush::Sync, |bytes| {
            blocks.extend_from_slice(bytes);
            true
        })
    });
    match outcome == (TDEFLStatus::Okay, text.len()) {
        true => Ok(blocks),
        false => Err(io::Error::other("the compressor stopped early")),
    }
}

struct State {
    inflater: Box<InflateState>,
    unread: Bytes,
    unsent: Bytes,
    bytes_without_output: usize,
    /// Work that has yet to be taken from the task's budget.
    uncharged_bytes: usize,
    permit: CompressionPermit,
}

impl State {
    fn poll_turn(&mut self, context: &mut Context) -> Poll<()> {
        while self.uncharged_bytes >= BYTES_PER_BUDGET_UNIT {
            ready!(poll_proceed(context)).made_progress();
            self.uncharged_bytes -= BYTES_PER_BUDGET_UNIT;
        }
        Poll::Ready(())
    }

    fn poll_send(
        &mut self,
        stream: &mut impl Transport,
        context: &mut Context,
    ) -> Poll<io::Result<()>> {
        while !self.unsent.is_empty() {
            match ready!(Pin::new(&mut *stream).poll_write(context, &self.unsent))? {
                0 => return Poll::Ready(Err(ErrorKind::WriteZero.into())),
                bytes => self.unsent.advance(bytes),
            }
        }
        self.unsent = Bytes::new();
        Poll::Ready(Ok(()))
    }
}

/// Passes everything through until [`Self::start`].
pub(super) struct Compressible<T> {
    stream: T,
    state: Option<Box<State>>,
}

impl<T> Compressible<T> {
    pub fn new(stream: T) -> Self {
        Self {
            stream,
            state: None,
        }
    }

    pub fn is_compressed(&self) -> bool {
        self.state.is_some()
    }

    /// `unread` came behind the command, and so is compressed.
    pub fn start(&mut self, unread: Bytes, permit: CompressionPermit) {
        self.state = Some(Box::new(State {
            inflater: InflateState::new_boxed(DataFormat::Raw),
            unread,
            unsent: Bytes::new(),
            bytes_without_output: 0,
            uncharged_bytes: 0,
            permit,
        }));
    }
}

impl<T: Transport> AsyncRead for Compressible<T> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let Self { stream, state } = self.get_mut();
        let Some(state) = state else {
            return Pin::new(stream).poll_read(context, buffer);
        };
        while buffer.remaining() > 0 {
            ready!(state.poll_turn(context));
            let room = buffer.initialize_unfilled_to(buffer.remaining().min(READ_BYTES));
            let step = inflate(&mut state.inflater, &state.unread, room, MZFlush::None);
            state.unread.advance(step.bytes_consumed);
            state.uncharged_bytes += step.bytes_consumed.max(step.bytes_written);
            state.bytes_without_output += step.bytes_consumed;
            if step.bytes_written > 0 || step.status == Ok(MZStatus::StreamEnd) {
                state.bytes_without_output = 0;
                buffer.advance(step.bytes_written);
                break;
            }
            let wants_more =
                matches!(step.status, Ok(_) | Err(MZError::Buf)) && state.unread.is_empty();
            if !wants_more || state.bytes_without_output > MAX_BYTES_WITHOUT_OUTPUT {
                return Poll::Ready(Err(ErrorKind::InvalidData.into()));
            }
            // An idler keeps no buffer of its own.
            state.unread = Bytes::new();
            let mut read = ReadBuf::new(room);
            ready!(Pin::new(&mut *stream).poll_read(context, &mut read))?;
            match read.filled() {
                [] => break,
                bytes => state.unread = Bytes::copy_from_slice(bytes),
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl<T: Transport> AsyncWrite for Compressible<T> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let Self { stream, state } = self.get_mut();
        let Some(state) = state else {
            return Pin::new(stream).poll_write_vectored(context, slices);
        };
        ready!(state.poll_send(stream, context))?;
        ready!(state.poll_turn(context));
        let mut text = Vec::new();
        for slice in slices {
            text.extend_from_slice(&slice[..slice.len().min(WRITE_BYTES - text.len())]);
        }
        state.unsent = encode(&text, &state.permit)?.into();
        state.uncharged_bytes += text.len();
        Poll::Ready(Ok(text.len()))
    }

    fn is_write_vectored(&self) -> bool {
        self.is_compressed() || self.stream.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let Self { stream, state } = self.get_mut();
        if let Some(state) = state {
            ready!(state.poll_send(stream, context))?;
        }
        Pin::new(stream).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let Self { stream, state } = self.get_mut();
        if let Some(state) = state {
            ready!(state.poll_send(stream, context))?;
        }
        Pin::new(stream).poll_shutdown(context)
    }
}

impl<T: Transport> Transport for Compressible<T> {
    fn tls(&self) -> Tls {
        self.stream.tls()
    }

    fn has_hung_up(&self) -> bool {
        self.stream.has_hung_up()
    }

    fn can_be_left_unseen(&self) -> bool {
        self.stream.can_be_left_unseen()
    }

    fn has_acknowledged_all(&self) -> bool {
        self.stream.has_acknowledged_all()
    }

    fn silence(&self) -> Duration {
        self.stream.silence()
    }

    async fn drain(&mut self) -> io::Result<()> {
        self.flush().await?;
        self.stream.drain().await
    }

    async fn probe(&mut self, line: &[u8]) -> io::Result<()> {
        if !self.is_compressed() {
            return self.stream.probe(line).await;
        }
        self.flush().await?;
        self.stream.probe(&store(line)?).await
    }

    fn probe_silently(&mut self) -> impl Future<Output = io::Result<()>> + Send {
        self.stream.probe_silently()
    }

    fn start_tls(&mut self) -> impl Future<Output = io::Result<()>> + Send {
        self.stream.start_tls()
    }
}

#[cfg(test)]
mod tests {
    use miniz_oxide::inflate::decompress_to_vec;

    use super::*;
    use crate::imap::CompressionLimit;

    #[tokio::test(start_paused = true)]
    async fn sessions_share_a_budget_beyond_which_text_goes_out_whole_and_uncompressed() {
        let limit = CompressionLimit::default();
        let (first, second) = (limit.admit().unwrap(), limit.admit().unwrap());
        let squares = (0u64..).flat_map(|it| (it * it).to_string().into_bytes());
        let text: Vec<u8> = squares.take(WRITE_BYTES).collect();
        let mut writes: Vec<_> = (0..200).map(|_| encode(&text, &first).unwrap()).collect();
        writes.push(encode(&text, &second).unwrap());
        tokio::time::advance(Duration::from_millis(100)).await;
        writes.push(encode(&text, &second).unwrap());

        let has_shrunk = [0, 50, 199, 200, 201].map(|it| writes[it].len() < text.len());
        assert_eq!(has_shrunk, [true, true, false, false, true]);
        let last_block = [1, 0, 0, 0xff, 0xff];
        let stream = [&writes.concat()[..], &last_block].concat();
        assert!(decompress_to_vec(&stream).unwrap() == text.repeat(writes.len()));
    }
}
