//! Mutual proof that both ends of a connection hold the cluster's secret.
//!
//! ```text
//! dialler  -> hello    with a fresh nonce
//! acceptor -> hello    with a fresh nonce
//! dialler  -> proof    keyed BLAKE3 of its role and both hellos
//! acceptor -> proof    likewise, under the same secret; zeros if the dialler's was wrong
//! ```
//!
//! The acceptor proves last, so that a stranger who connects gets nothing to test guesses against.
//! Only TLS beneath it (`wire.rs`) protects the bytes that follow. Callers bound the time.

use std::{fmt, io};

use candor_replica::NodeId;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use super::keyring::Keyring;
use crate::Build;

const MAGIC: [u8; 8] = *b"candorlk";
/// Of the handshake. Frames change with the format level instead: `docs/design/formats.md`.
const VERSION: u8 = 14;

/// The key that every node of a cluster holds.
#[derive(Clone)]
pub struct Secret(pub [u8; 32]);

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}

/// Tells one run of a node's process from the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RunId(u64);

impl RunId {
    pub fn fresh() -> Self {
        Self(u64::from_le_bytes(random()))
    }
}

pub struct Identity {
    pub node: NodeId,
    pub run: RunId,
    pub secret: Secret,
    pub keyring: Keyring,
    pub fingerprint: [u8; 32],
}

/// What a connection is for. The handshake vouches for it, and leaves its meaning to the caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Purpose {
    pub channel: u8,
    pub attempt: u64,
}

/// The other end, once it is authenticated.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Caller {
    pub node: NodeId,
    pub run: RunId,
    /// The highest format level that its build reads.
    pub level: u8,
    pub purpose: Purpose,
}

#[derive(Debug, thiserror::Error)]
pub enum HandshakeError {
    #[error(transparent)]
    Io(io::Error),
    #[error("TLS failed: {0}; check that both nodes use TLS, with certificates from one CA")]
    Tls(io::Error),
    #[error("the caller says it is node {0}, but has not that node's certificate")]
    Certificate(NodeId),
    #[error(
        "the other end is not a Candor node's peer port, or it uses TLS and this node does not"
    )]
    NotCandor,
    #[error("the other end speaks link version {0} and this node {VERSION}; run matching releases")]
    Version(u8),
    #[error(
        "the other end's build is of format level {theirs} and this one of level {ours}. Only \
         neighbouring levels run together; upgrade one level at a time"
    )]
    Level { theirs: u8, ours: u8 },
    #[error("wrong node: node {meant} was dialled and node {found} answered; check the addresses")]
    WrongNode { meant: NodeId, found: NodeId },
    #[error("the caller says it is node {0}, which is no peer of this node; check the layout")]
    UnknownNode(NodeId),
    #[error(
        "wrong fingerprint: node {0} has another cluster id, layout or `storage_secret`; \
         give all nodes the same"
    )]
    Fingerprint(NodeId),
    #[error("wrong secret: node {0} holds another cluster secret; give all nodes the same")]
    Secret(NodeId),
    #[error(
        "the other end has not signed with node {0}'s key, or has refused this node's; compare \
         `link_public_keys` in both configs, and check that each runs with its own `link_key`"
    )]
    LinkKey(NodeId),
    #[error(
        "the other end is not the process that is registered as node {0}, and is shut out; \
         check whether that node's config runs twice, also in a clone of the cluster"
    )]
    NotAdmitted(NodeId),
}

impl From<io::Error> for HandshakeError {
    fn from(error: io::Error) -> Self {
        // No socket gives this kind. TLS gives it for each refusal, by either end.
        match error.kind() {
            io::ErrorKind::InvalidData => Self::Tls(error),
            _ => Self::Io(error),
        }
    }
}

/// Every version must keep this size, and the first two fields, so that a mismatch can be named.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Hello {
    magic: [u8; 8],
    version: u8,
    /// The highest that the sender's build reads.
    level: u8,
    from: U32,
    to: U32,
    run: U64,
    channel: u8,
    attempt: U64,
    fingerprint: [u8; 32],
    nonce: [u8; 32],
}

impl Hello {
    fn new(me: &Identity, to: NodeId, purpose: Purpose) -> Self {
        Self {
            magic: MAGIC,
            version: VERSION,
            level: Build::this().level as u8,
            from: me.node.0.into(),
            to: to.0.into(),
            run: me.run.0.into(),
            channel: purpose.channel,
            attempt: purpose.attempt.into(),
            fingerprint: me.fingerprint,
            nonce: random(),
        }
    }

    async fn read(stream: &mut (impl AsyncRead + Unpin)) -> Result<Self, HandshakeError> {
        let mut hello = Self::new_zeroed();
        let (magic, rest) = hello.as_mut_bytes().split_at_mut(MAGIC.len());
        stream.read_exact(magic).await?;
        if *magic != MAGIC {
            return Err(HandshakeError::NotCandor);
        }
        stream.read_exact(rest).await?;
        Ok(hello)
    }

    fn sender(&self) -> Caller {
        Caller {
            node: NodeId(self.from.get()),
            run: RunId(self.run.get()),
            level: self.level,
            purpose: Purpose {
                channel: self.channel,
                attempt: self.attempt.get(),
            },
        }
    }

    /// Compares the other end's hello with our own.
    fn check(&self, own: &Hello) -> Result<(), HandshakeError> {
        if self.version != own.version {
            return Err(HandshakeError::Version(self.version));
        }
        let (theirs, ours) = (self.level, own.level);
        if theirs.abs_diff(ours) > 1 {
            return Err(HandshakeError::Level { theirs, ours });
        }
        for (meant, found) in [(own.to, self.from), (self.to, own.from)] {
            if meant != found {
                let (meant, found) = (NodeId(meant.get()), NodeId(found.get()));
                return Err(HandshakeError::WrongNode { meant, found });
            }
        }
        if self.fingerprint != own.fingerprint {
            return Err(HandshakeError::Fingerprint(self.sender().node));
        }
        Ok(())
    }
}

#[derive(Clone, Copy)]
pub(super) enum Role {
    Dialler,
    Acceptor,
}

/// A `blake3::Hash` compares in constant time.
fn proof(secret: &Secret, role: Role, call: &Hello, answer: &Hello) -> blake3::Hash {
    blake3::Hasher::new_keyed(&secret.0)
        .update(&[role as u8])
        .update(call.as_bytes())
        .update(answer.as_bytes())
        .finalize()
}

/// Authenticates a connection that we opened to node `to`, and returns who answered.
pub async fn dial(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    me: &Identity,
    to: NodeId,
    purpose: Purpose,
) -> Result<Caller, HandshakeError> {
    let call = Hello::new(me, to, purpose);
    send(stream, call.as_bytes()).await?;
    let answer = Hello::read(stream).await?;
    answer.check(&call)?;
    send(
        stream,
        proof(&me.secret, Role::Dialler, &call, &answer).as_bytes(),
    )
    .await?;
    if read_proof(stream).await? != proof(&me.secret, Role::Acceptor, &call, &answer) {
        return Err(HandshakeError::Secret(to));
    }
    Ok(answer.sender())
}

/// Authenticates a connection that was opened to us, by a node for which `is_peer` holds.
pub async fn accept(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    me: &Identity,
    is_peer: impl FnOnce(NodeId) -> bool,
) -> Result<Caller, HandshakeError> {
    let call = Hello::read(stream).await?;
    let caller = call.sender();
    // Answer before checking, so that the other end can name a mismatch too.
    let answer = Hello::new(me, caller.node, caller.purpose);
    send(stream, answer.as_bytes()).await?;
    call.check(&answer)?;
    if !is_peer(caller.node) {
        return Err(HandshakeError::UnknownNode(caller.node));
    }
    let shown = read_proof(stream).await?;
    let mut secrets = [&me.secret].into_iter().chain(&me.keyring.other_secrets);
    let Some(secret) = secrets.find(|it| shown == proof(it, Role::Dialler, &call, &answer)) else {
        send(stream, &[0; blake3::OUT_LEN]).await?;
        return Err(HandshakeError::Secret(caller.node));
    };
    send(
        stream,
        proof(secret, Role::Acceptor, &call, &answer).as_bytes(),
    )
    .await?;
    Ok(caller)
}

pub(super) async fn send(
    stream: &mut (impl AsyncWrite + Unpin + ?Sized),
    bytes: &[u8],
) -> io::Result<()> {
    stream.write_all(bytes).await?;
    stream.flush().await
}

async fn read_proof(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<blake3::Hash> {
    let mut bytes = [0; blake3::OUT_LEN];
    stream.read_exact(&mut bytes).await?;
    Ok(bytes.into())
}

pub(super) fn random<const LENGTH: usize>() -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    getrandom::fill(&mut bytes).expect("the operating system supplies random bytes");
    bytes
}
