//! The built-in coordinator's protocol: the links' handshake, then postcard messages in frames.

use std::io;

use bytes::Bytes;
use candor_dial::Destination;
use candor_replica::NodeId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

use crate::coordinator::backend::Transaction;
use crate::links::framing::{FrameReader, write_frames};
use crate::links::handshake::{self, HandshakeError, Identity, Purpose, RunId};
use crate::{MAX_FRAME_BYTES, Secret};

/// Its hash stands in for a layout's fingerprint, so that neither a peer port nor another version
/// of this protocol passes the handshake.
const PROTOCOL: &[u8] = b"candor coordinator protocol 1";
/// The handshake names both ends, but here only the secret matters.
const ANYONE: NodeId = NodeId(0);
const PURPOSE: Purpose = Purpose {
    channel: 0,
    attempt: 0,
};

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// Answered with `Values`.
    Transact(Transaction),
    /// Answered with one `Vec<Entry>` after another, for as long as the connection lasts.
    ListAndWatch { prefix: String },
}

pub struct Connection {
    reader: FrameReader<OwnedReadHalf>,
    writer: OwnedWriteHalf,
    /// What the last read brought, with the oldest last.
    frames: Vec<Bytes>,
}

impl Connection {
    pub async fn connect(address: &Destination, secret: &Secret) -> io::Result<Self> {
        let mut stream = address.connect().await?;
        let dialled = handshake::dial(&mut stream, &identity(secret), ANYONE, PURPOSE).await;
        dialled.map_err(refusal)?;
        Self::new(stream)
    }

    pub async fn accept(mut stream: TcpStream, secret: &Secret) -> io::Result<Self> {
        let accepted = handshake::accept(&mut stream, &identity(secret), |_| true).await;
        accepted.map_err(refusal)?;
        Self::new(stream)
    }

    fn new(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        let (reader, writer) = stream.into_split();
        Ok(Self {
            reader: FrameReader::new(reader),
            writer,
            frames: Vec::new(),
        })
    }

    pub async fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        let frame = postcard::to_stdvec(message).map_err(io::Error::other)?;
        if frame.len() > MAX_FRAME_BYTES {
            return Err(io::Error::other("the message is too large"));
        }
        write_frames(&mut self.writer, &[bytes::Bytes::from(frame).into()]).await
    }

    pub async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        loop {
            if let Some(frame) = self.frames.pop() {
                return postcard::from_bytes(&frame).map_err(io::Error::other);
            }
            self.reader.read(&mut self.frames).await?;
            self.frames.reverse();
        }
    }
}

fn identity(secret: &Secret) -> Identity {
    Identity {
        node: ANYONE,
        run: RunId::fresh(),
        secret: secret.clone(),
        keyring: Default::default(),
        fingerprint: blake3::hash(PROTOCOL).into(),
    }
}

/// The handshake's own messages speak of nodes, which would mislead here.
fn refusal(error: HandshakeError) -> io::Error {
    match error {
        HandshakeError::Io(error) => error,
        HandshakeError::Secret(_) => io::Error::other("the other end holds another cluster secret"),
        _ => io::Error::other("the other end does not speak this release's coordinator protocol"),
    }
}
