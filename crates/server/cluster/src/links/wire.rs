//! What one connection of a link runs over: bare TCP, or mutual TLS.

use std::io::{self, IoSlice};
use std::os::fd::{AsFd, OwnedFd};
use std::pin::Pin;
use std::task::{Context, Poll};

use candor_replica::NodeId;
use candor_tls::{Mutual, TlsStream};
use tokio::io::{AsyncRead, AsyncWrite, BufReader, ReadBuf};
use tokio::net::TcpStream;

use super::handshake::HandshakeError;

/// rustls asks for 4 KiB at a time, and each would be a system call.
const READ_AHEAD_BYTES: usize = 64 << 10;

pub type Reader = Box<dyn AsyncRead + Send + Unpin>;
pub type Writer = Box<dyn AsyncWrite + Send + Unpin>;

pub trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Duplex for T {}

#[derive(Clone, Debug)]
pub struct PeerTls {
    pub mutual: Mutual,
    pub cluster_id: [u8; 16],
}

/// The name in a node's certificate. No public CA issues any under `.invalid`.
pub fn certified_name(cluster_id: [u8; 16], node: NodeId) -> String {
    let cluster = u128::from_be_bytes(cluster_id);
    format!("node{node}.{cluster:032x}.candor.invalid")
}

pub enum Wire {
    Bare(TcpStream),
    Tls(Box<TlsStream<Socket>>),
}

impl Wire {
    pub async fn dial(
        stream: TcpStream,
        tls: Option<&PeerTls>,
        to: NodeId,
    ) -> Result<Self, HandshakeError> {
        stream.set_nodelay(true)?;
        let Some(tls) = tls else {
            return Ok(Self::Bare(stream));
        };
        let name = certified_name(tls.cluster_id, to);
        let stream = tls.mutual.dial(&name, Socket::new(stream)).await?;
        Ok(Self::Tls(Box::new(stream)))
    }

    pub async fn accept(stream: TcpStream, tls: Option<&PeerTls>) -> Result<Self, HandshakeError> {
        stream.set_nodelay(true)?;
        Ok(match tls {
            Some(tls) => Self::Tls(Box::new(tls.mutual.accept(Socket::new(stream)).await?)),
            None => Self::Bare(stream),
        })
    }

    /// Whether the other end has shown all that is asked of `node`.
    pub fn may_be(&self, node: NodeId, tls: Option<&PeerTls>) -> bool {
        match (self, tls) {
            (Self::Tls(stream), Some(tls)) => {
                candor_tls::has_name(stream, &certified_name(tls.cluster_id, node))
            }
            (_, tls) => tls.is_none(),
        }
    }

    /// A second handle on the connection, which stays open until that is dropped too.
    pub fn socket(&self) -> io::Result<OwnedFd> {
        let stream = match self {
            Self::Bare(stream) => stream,
            Self::Tls(stream) => stream.get_ref().0.stream.get_ref(),
        };
        stream.as_fd().try_clone_to_owned()
    }

    pub fn stream(&mut self) -> &mut dyn Duplex {
        match self {
            Self::Bare(stream) => stream,
            Self::Tls(stream) => stream,
        }
    }

    /// A read may fail with `Interrupted`: bytes have come, but none can be decrypted yet.
    pub fn split(self) -> (Reader, Writer) {
        match self {
            Self::Bare(stream) => {
                let (reader, writer) = stream.into_split();
                (Box::new(reader), Box::new(writer))
            }
            Self::Tls(stream) => {
                let (reader, writer) = tokio::io::split(Attentive(*stream));
                (Box::new(reader), Box::new(writer))
            }
        }
    }
}

/// Lies beneath TLS, and notes that bytes came.
pub struct Socket {
    stream: BufReader<TcpStream>,
    has_heard: bool,
}

impl Socket {
    fn new(stream: TcpStream) -> Self {
        Self {
            stream: BufReader::with_capacity(READ_AHEAD_BYTES, stream),
            has_heard: false,
        }
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let read = Pin::new(&mut self.stream).poll_read(context, buffer);
        self.has_heard |= read.is_ready();
        read
    }
}

/// TLS yields nothing until a whole record of up to 16 KiB has come. On a slow path that can take
/// longer than a lane may be silent, and the peer is not silent.
struct Attentive(TlsStream<Socket>);

impl AsyncRead for Attentive {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let read = Pin::new(&mut self.0).poll_read(context, buffer);
        let has_heard = std::mem::take(&mut self.0.get_mut().0.has_heard);
        match read {
            Poll::Pending if has_heard => Poll::Ready(Err(io::ErrorKind::Interrupted.into())),
            read => read,
        }
    }
}

macro_rules! write_through {
    ($outer:ty, $inner:tt) => {
        impl AsyncWrite for $outer {
            fn poll_write(
                mut self: Pin<&mut Self>,
                context: &mut Context,
                bytes: &[u8],
            ) -> Poll<io::Result<usize>> {
                Pin::new(&mut self.$inner).poll_write(context, bytes)
            }

            fn poll_write_vectored(
                mut self: Pin<&mut Self>,
                context: &mut Context,
                slices: &[IoSlice],
            ) -> Poll<io::Result<usize>> {
                Pin::new(&mut self.$inner).poll_write_vectored(context, slices)
            }

            fn is_write_vectored(&self) -> bool {
                true
            }

            fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
                Pin::new(&mut self.$inner).poll_flush(context)
            }

            fn poll_shutdown(
                mut self: Pin<&mut Self>,
                context: &mut Context,
            ) -> Poll<io::Result<()>> {
                Pin::new(&mut self.$inner).poll_shutdown(context)
            }
        }
    };
}

write_through!(Socket, stream);
write_through!(Attentive, 0);
