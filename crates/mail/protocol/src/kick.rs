//! Ends a session from outside, by cutting its connection.
//!
//! The session's task is not dropped, so a change that is under way still leaves its event.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::task::AtomicWaker;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::{Tls, Transport};

/// Room for one line that says why the session ends.
const FAREWELL_BYTES: usize = 128;

/// Clones belong to one connection.
#[derive(Clone, Default)]
pub struct Kick(Arc<Signal>);

#[derive(Default)]
struct Signal {
    is_given: AtomicBool,
    reader: AtomicWaker,
    writer: AtomicWaker,
}

#[derive(Debug, thiserror::Error)]
#[error("an administrator has ended the session")]
struct Kicked;

pub(crate) fn is_kick(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|it| it.is::<Kicked>())
}

fn kicked<T>() -> io::Result<T> {
    Err(io::Error::other(Kicked))
}

impl Kick {
    pub fn give(&self) {
        self.0.is_given.store(true, Ordering::Release);
        self.0.reader.wake();
        self.0.writer.wake();
    }

    pub fn is_given(&self) -> bool {
        self.0.is_given.load(Ordering::Acquire)
    }

    /// A kick ends any wait for the client.
    fn end_wait<T>(
        &self,
        poll: Poll<io::Result<T>>,
        waker: &AtomicWaker,
        context: &Context,
    ) -> Poll<io::Result<T>> {
        if poll.is_pending() {
            waker.register(context.waker());
            if self.is_given() {
                return Poll::Ready(kicked());
            }
        }
        poll
    }
}

/// After a kick nothing is read. Nothing is written either, but a farewell once a read has failed.
pub struct Kickable<T> {
    stream: T,
    kick: Kick,
    /// What may still be written. Absent until a read has reported the kick.
    farewell_bytes: Option<usize>,
}

impl<T: Transport> Kickable<T> {
    pub fn new(stream: T, kick: Kick) -> Self {
        Self {
            stream,
            kick,
            farewell_bytes: None,
        }
    }

    fn write(
        &mut self,
        context: &mut Context,
        bytes: impl FnOnce() -> usize,
        write: impl FnOnce(Pin<&mut T>, &mut Context) -> Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        if self.kick.is_given() {
            match self.farewell_bytes.and_then(|it| it.checked_sub(bytes())) {
                None => return Poll::Ready(kicked()),
                left => self.farewell_bytes = left,
            }
        }
        let poll = write(Pin::new(&mut self.stream), context);
        self.kick.end_wait(poll, &self.kick.0.writer, context)
    }

    fn require_no_kick(&self) -> io::Result<()> {
        match self.kick.is_given() {
            true => kicked(),
            false => Ok(()),
        }
    }
}

impl<T: Transport> AsyncRead for Kickable<T> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        let poll = match this.kick.is_given() {
            true => Poll::Pending,
            false => Pin::new(&mut this.stream).poll_read(context, buffer),
        };
        let poll = this.kick.end_wait(poll, &this.kick.0.reader, context);
        if matches!(&poll, Poll::Ready(Err(error)) if is_kick(error)) {
            this.farewell_bytes.get_or_insert(FAREWELL_BYTES);
        }
        poll
    }
}

impl<T: Transport> AsyncWrite for Kickable<T> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        (self.get_mut()).write(
            context,
            || bytes.len(),
            |it, context| it.poll_write(context, bytes),
        )
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let bytes = || slices.iter().map(|it| it.len()).sum();
        (self.get_mut()).write(context, bytes, |it, context| {
            it.poll_write_vectored(context, slices)
        })
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let poll = Pin::new(&mut self.stream).poll_flush(context);
        self.kick.end_wait(poll, &self.kick.0.writer, context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let poll = Pin::new(&mut self.stream).poll_shutdown(context);
        self.kick.end_wait(poll, &self.kick.0.writer, context)
    }
}

// A method that kept its default would hide what the socket knows.
#[deny(clippy::missing_trait_methods)]
impl<T: Transport> Transport for Kickable<T> {
    fn tls(&self) -> Tls {
        self.stream.tls()
    }

    fn has_hung_up(&self) -> bool {
        self.kick.is_given() || self.stream.has_hung_up()
    }

    fn can_be_left_unseen(&self) -> bool {
        self.stream.can_be_left_unseen()
    }

    fn silence(&self) -> Duration {
        self.stream.silence()
    }

    fn has_acknowledged_all(&self) -> bool {
        self.stream.has_acknowledged_all()
    }

    async fn drain(&mut self) -> io::Result<()> {
        self.stream.drain().await?;
        self.require_no_kick()
    }

    async fn probe(&mut self, line: &[u8]) -> io::Result<()> {
        self.require_no_kick()?;
        self.stream.probe(line).await?;
        self.require_no_kick()
    }

    async fn probe_silently(&mut self) -> io::Result<()> {
        self.stream.probe_silently().await?;
        self.require_no_kick()
    }

    fn start_tls(&mut self) -> impl Future<Output = io::Result<()>> + Send {
        self.stream.start_tls()
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;

    #[tokio::test]
    async fn a_kick_ends_a_write_that_waits_and_leaves_room_only_for_a_farewell() {
        let ((ours, mut theirs), kick) = (duplex(1000), Kick::default());
        let mut ours = Kickable::new(ours, kick.clone());
        theirs.write_all(b"a command").await.unwrap();
        let download = tokio::spawn(async move { (ours.write_all(&[0; 2000]).await, ours) });
        tokio::task::yield_now().await;
        kick.give();
        let (written, mut ours) = download.await.unwrap();
        assert!(is_kick(&written.unwrap_err()));
        theirs.read_exact(&mut [0; 1000]).await.unwrap();
        assert!(ours.write_all(b"mail").await.is_err());
        assert!(is_kick(&ours.read_u8().await.unwrap_err()));
        ours.write_all(b"BYE").await.unwrap();
        assert!(ours.write_all(&[0; FAREWELL_BYTES]).await.is_err());
    }
}
