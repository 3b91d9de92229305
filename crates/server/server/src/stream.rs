//! A client's connection, before and after its TLS handshake.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use candor_protocol::{Tls, Transport};
use candor_tls::{Acceptor, TlsStream};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;

use super::listener::{KEEPALIVE, UNSENT_BYTES};
use super::parting::Parting;

const PROBE_POLL_EVERY: Duration = Duration::from_millis(5);
const FASTEST_POLL: Duration = Duration::from_millis(1);
const SLOWEST_POLL: Duration = Duration::from_millis(250);
const KERNEL_TICK: Duration = Duration::from_millis(10);
/// The shortest times that the kernel takes.
const PROBING: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(1))
    .with_interval(Duration::from_secs(1));

pub enum ClientStream {
    /// With an acceptor if TLS is on offer.
    Clear(TcpStream, Option<Acceptor>),
    /// Boxed, so that a connection without TLS does not pay for its state.
    Secure(Box<TlsStream<Parting>>),
    /// The handshake took the socket, and failed.
    Lost,
}

impl ClientStream {
    fn socket(&self) -> io::Result<&TcpStream> {
        match self {
            Self::Clear(socket, _) => Ok(socket),
            Self::Secure(stream) => Ok(&stream.get_ref().0.0),
            Self::Lost => Err(io::ErrorKind::NotConnected.into()),
        }
    }
}

/// Those of `wanted` that hold just now, and any failure.
fn events(socket: &TcpStream, wanted: PollFlags) -> io::Result<PollFlags> {
    let mut watched = [PollFd::new(socket, wanted)];
    rustix::io::retry_on_intr(|| poll(&mut watched, Some(&Timespec::default())))?;
    Ok(watched[0].revents())
}

/// Whether the kernel has sent all that was written. It fails if the connection has.
fn has_sent_all(socket: &TcpStream) -> io::Result<bool> {
    let options = SockRef::from(socket);
    // At 1, the socket is writable only when all has been sent.
    options.set_tcp_notsent_lowat(1)?;
    let events = events(socket, PollFlags::OUT);
    options.set_tcp_notsent_lowat(UNSENT_BYTES)?;
    match events? {
        PollFlags::OUT => Ok(true),
        none if none.is_empty() => Ok(false),
        _ => Err(io::ErrorKind::ConnectionReset.into()),
    }
}

/// Whether the other end has acknowledged all that was written. It fails if the connection has.
fn is_all_acknowledged(socket: &TcpStream) -> io::Result<bool> {
    // A reset also leaves no packet in flight, so the last look is for that.
    Ok(has_sent_all(socket)?
        && candor_cluster::packets_in_flight(socket)? == 0
        && has_sent_all(socket)?)
}

async fn until(socket: &TcpStream, holds: fn(&TcpStream) -> io::Result<bool>) -> io::Result<()> {
    let began = Instant::now();
    while !holds(socket)? {
        tokio::time::sleep((began.elapsed() / 8).clamp(FASTEST_POLL, SLOWEST_POLL)).await;
    }
    Ok(())
}

impl Transport for ClientStream {
    fn tls(&self) -> Tls {
        match self {
            Self::Clear(_, Some(_)) => Tls::Offered,
            Self::Clear(_, None) | Self::Lost => Tls::Unavailable,
            Self::Secure(_) => Tls::Active,
        }
    }

    /// Asks the kernel, since the runtime has not heard of it yet if this process was just paused.
    fn has_hung_up(&self) -> bool {
        let events = self.socket().and_then(|it| events(it, PollFlags::RDHUP));
        !events.is_ok_and(|events| events.is_empty())
    }

    fn can_be_left_unseen(&self) -> bool {
        true
    }

    fn silence(&self) -> Duration {
        let silence = self.socket().ok().and_then(candor_cluster::silence_of);
        silence.unwrap_or_default()
    }

    fn has_acknowledged_all(&self) -> bool {
        self.socket().is_ok_and(|it| {
            candor_cluster::is_open_and_settled(it) || is_all_acknowledged(it).unwrap_or(false)
        })
    }

    async fn drain(&mut self) -> io::Result<()> {
        self.flush().await?;
        until(self.socket()?, has_sent_all).await
    }

    async fn probe(&mut self, line: &[u8]) -> io::Result<()> {
        // A kernel puts off acknowledging a lone packet for 40 ms or more, but not a pair.
        for half in line.chunks(line.len().div_ceil(2).max(1)) {
            self.write_all(half).await?;
            self.flush().await?;
        }
        until(self.socket()?, is_all_acknowledged).await
    }

    /// A client that is still silent when the caller gives up loses its connection.
    async fn probe_silently(&mut self) -> io::Result<()> {
        let asked = Instant::now();
        // The kernel counts in ticks, and the answer must show as later than this.
        tokio::time::sleep(2 * KERNEL_TICK).await;
        SockRef::from(self.socket()?).set_tcp_keepalive(&PROBING)?;
        while self.silence() + KERNEL_TICK >= asked.elapsed() {
            if self.has_hung_up() {
                return Err(io::ErrorKind::ConnectionReset.into());
            }
            tokio::time::sleep(PROBE_POLL_EVERY).await;
        }
        SockRef::from(self.socket()?).set_tcp_keepalive(&KEEPALIVE)
    }

    async fn start_tls(&mut self) -> io::Result<()> {
        let Self::Clear(stream, Some(acceptor)) = std::mem::replace(self, Self::Lost) else {
            return Err(io::ErrorKind::Unsupported.into());
        };
        let client = stream.peer_addr()?;
        // Boxed, or every session would hold room for a handshake all its life.
        let stream = Box::pin(acceptor.accept(Parting(stream))).await;
        let failed = |error: &_| tracing::debug!(%client, %error, "a TLS handshake failed");
        *self = Self::Secure(Box::new(stream.inspect_err(failed)?));
        Ok(())
    }
}

macro_rules! pass_on {
    ($this:ident.$method:ident($($argument:ident),*)) => {
        match $this.get_mut() {
            Self::Clear(stream, _) => Pin::new(stream).$method($($argument),*),
            Self::Secure(stream) => Pin::new(stream).$method($($argument),*),
            Self::Lost => Poll::Ready(Err(io::ErrorKind::NotConnected.into())),
        }
    };
}

impl AsyncRead for ClientStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        pass_on!(self.poll_read(context, buffer))
    }
}

impl AsyncWrite for ClientStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        pass_on!(self.poll_write(context, bytes))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        pass_on!(self.poll_write_vectored(context, slices))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        pass_on!(self.poll_flush(context))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        pass_on!(self.poll_shutdown(context))
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_probe_leaves_the_bound_on_what_the_kernel_keeps() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let _client = TcpStream::connect(listener.local_addr().unwrap()).await;
        let mut stream = ClientStream::Clear(listener.accept().await.unwrap().0, None);
        stream.probe(b"line").await.unwrap();
        let bound = SockRef::from(stream.socket().unwrap()).tcp_notsent_lowat();
        assert_eq!(bound.unwrap(), UNSENT_BYTES);
    }
}
