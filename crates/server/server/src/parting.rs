//! Closing a connection so that its client gets to know.
//!
//! Closing with input unread sends a reset, and only once. A TLS client speaks first, and then only
//! waits: if that reset is lost, it waits for ever. A plain close is repeated until it is heard.

use std::io::{self, IoSlice};
use std::net::Shutdown;
use std::pin::Pin;
use std::task::{Context, Poll};

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// Several times the largest TLS hello in use.
const DISCARDED_BYTES: usize = 16 << 10;

/// For a socket that is about to be dropped. Never waits.
pub fn hang_up(socket: &TcpStream) {
    // Later input is no longer acknowledged, so the client repeats it until it hears a reset.
    let _ = SockRef::from(socket).shutdown(Shutdown::Both);
    let _ = rustix::io::read(socket, &mut [0; DISCARDED_BYTES]);
}

/// Hangs up when it is dropped, as it is by a handshake that is given up.
pub struct Parting(pub TcpStream);

impl Drop for Parting {
    fn drop(&mut self) {
        hang_up(&self.0);
    }
}

impl AsyncRead for Parting {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(context, buffer)
    }
}

impl AsyncWrite for Parting {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}
