//! What a session knows of the connection beneath it.

use std::io;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, DuplexStream, Join};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tls {
    Unavailable,
    /// The client may ask for it, with STARTTLS.
    Offered,
    Active,
}

/// A client's connection. It must buffer no input of its own before TLS is active: a session
/// discards what it has read when TLS starts, and relies on that being all.
pub trait Transport: AsyncRead + AsyncWrite + Unpin + Send {
    fn tls(&self) -> Tls {
        Tls::Unavailable
    }

    /// Whether the client, or a proxy, has closed its end, if only for sending. Unread input does
    /// not hide that.
    fn has_hung_up(&self) -> bool {
        false
    }

    /// Whether the client can have gone though [`Self::has_hung_up`] is false, as over any network.
    fn can_be_left_unseen(&self) -> bool {
        false
    }

    /// How long ago the other end was last heard. A process that was paused can't tell that itself.
    fn silence(&self) -> Duration {
        Duration::ZERO
    }

    /// Whether the other end has acknowledged all that has been written and flushed.
    fn has_acknowledged_all(&self) -> bool {
        true
    }

    /// Ends once nothing that was written waits to be sent. The caller bounds the wait.
    fn drain(&mut self) -> impl Future<Output = io::Result<()>> + Send {
        async { Ok(()) }
    }

    /// Sends a line of a few bytes, and succeeds once the other end has acknowledged it. An end
    /// that is closed for reading too resets the connection instead. The caller bounds the wait.
    fn probe(&mut self, line: &[u8]) -> impl Future<Output = io::Result<()>> + Send {
        async move { self.write_all(line).await }
    }

    /// Like [`Self::probe`], for a protocol that has no line to spare: only the other end's kernel is asked.
    fn probe_silently(&mut self) -> impl Future<Output = io::Result<()>> + Send {
        async { Ok(()) }
    }

    /// Makes the handshake, within a time limit. After a failure the connection is useless.
    fn start_tls(&mut self) -> impl Future<Output = io::Result<()>> + Send {
        async { Err(io::ErrorKind::Unsupported.into()) }
    }
}

impl Transport for DuplexStream {}

impl<R: AsyncRead + Unpin + Send, W: AsyncWrite + Unpin + Send> Transport for Join<R, W> {}
