//! Proof that a link's other end is the node that it says it is, and not merely some node.
//!
//! Every node has the cluster's secret, and a removed one keeps it. So each also has an Ed25519 key
//! of its own, which counts for its id alone, and so ends with its removal. After the handshake:
//!
//! ```text
//! acceptor -> challenge
//! dialler  -> challenge | signature of its role, both ids and both challenges
//! acceptor -> signature   likewise; zeros if the dialler's was wrong
//! ```
//!
//! The acceptor signs last, so that no caller can collect a signature to show to another node.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use candor_replica::NodeId;
use parking_lot::RwLock;
use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use serde::{Deserialize, Serialize};
use tokio::io::AsyncReadExt;

use super::handshake::{HandshakeError, Role, Secret, random, send};
use super::wire::Duplex;

const NO_SIGNATURE: [u8; 64] = [0; 64];

/// A node's private key.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct LinkKey(#[serde(with = "hex")] pub [u8; 32]);

/// The public half, and the node that it speaks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PublicLinkKey(pub NodeId, #[serde(with = "hex")] pub [u8; 32]);

/// What a node shows and accepts on links, beyond the cluster's secret. Clones share the public keys.
#[derive(Clone, Default)]
pub struct Keyring {
    own: Option<Arc<Ed25519KeyPair>>,
    public: Arc<RwLock<BTreeSet<PublicLinkKey>>>,
    /// Taken from callers too, while the cluster's secret is being changed.
    pub(super) other_secrets: Vec<Secret>,
}

impl LinkKey {
    pub fn generate() -> Self {
        Self(random())
    }

    pub fn public(&self, holder: NodeId) -> PublicLinkKey {
        let bytes = self.pair().public_key().as_ref().try_into();
        PublicLinkKey(holder, bytes.expect("an Ed25519 key has 32 bytes"))
    }

    fn pair(&self) -> Ed25519KeyPair {
        Ed25519KeyPair::from_seed_unchecked(&self.0).expect("any 32 bytes are a key")
    }
}

impl PublicLinkKey {
    pub fn to_hex(&self) -> String {
        hex::encode(self.1)
    }
}

impl fmt::Debug for Keyring {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Keyring(..)")
    }
}

/// What both ends sign.
struct Transcript {
    dialler: NodeId,
    acceptor: NodeId,
    /// The acceptor's, and the dialler's.
    challenges: [[u8; 32]; 2],
}

impl Transcript {
    fn as_signed_by(&self, role: Role) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new_derive_key("candor link signature 1");
        hasher.update(&[role as u8]);
        hasher.update(&self.dialler.0.to_le_bytes());
        hasher.update(&self.acceptor.0.to_le_bytes());
        (hasher.update(self.challenges.as_flattened()).finalize()).into()
    }
}

impl Keyring {
    pub fn new(own: Option<&LinkKey>, other_secrets: Vec<Secret>) -> Self {
        Self {
            own: own.map(|key| Arc::new(key.pair())),
            public: Arc::default(),
            other_secrets,
        }
    }

    /// From now on their nodes must sign, each with any of its keys.
    pub fn add(&self, keys: &BTreeSet<PublicLinkKey>) {
        self.public.write().extend(keys);
    }

    /// Takes up the keys of added nodes, and drops those that have been replaced.
    pub fn follow(&self, members: &crate::Membership) {
        let mut public = self.public.write();
        public.extend(&members.link_keys);
        public.retain(|it| !members.is_replaced(it.0, &it.to_hex()));
    }

    pub fn public_keys(&self) -> BTreeSet<PublicLinkKey> {
        self.public.read().clone()
    }

    pub(super) async fn dial(
        &self,
        stream: &mut dyn Duplex,
        dialler: NodeId,
        acceptor: NodeId,
    ) -> Result<(), HandshakeError> {
        let challenges = [read(stream).await?, random()];
        let transcript = Transcript {
            dialler,
            acceptor,
            challenges,
        };
        let signature = self.sign(transcript.as_signed_by(Role::Dialler));
        send(stream, &[&challenges[1][..], &signature].concat()).await?;
        let signed = transcript.as_signed_by(Role::Acceptor);
        self.verify(acceptor, signed, read(stream).await?)
    }

    pub(super) async fn accept(
        &self,
        stream: &mut dyn Duplex,
        dialler: NodeId,
        acceptor: NodeId,
    ) -> Result<(), HandshakeError> {
        let challenge = random();
        send(stream, &challenge).await?;
        let transcript = Transcript {
            dialler,
            acceptor,
            challenges: [challenge, read(stream).await?],
        };
        let signed = transcript.as_signed_by(Role::Dialler);
        let verdict = self.verify(dialler, signed, read(stream).await?);
        let signature = match verdict {
            Ok(()) => self.sign(transcript.as_signed_by(Role::Acceptor)),
            Err(_) => NO_SIGNATURE,
        };
        send(stream, &signature).await?;
        verdict
    }

    fn sign(&self, message: [u8; 32]) -> [u8; 64] {
        self.own.as_ref().map_or(NO_SIGNATURE, |pair| {
            let bytes = pair.sign(&message).as_ref().try_into();
            bytes.expect("an Ed25519 signature has 64 bytes")
        })
    }

    /// A node whose config was written without a key has none listed, and is asked for none.
    fn verify(
        &self,
        node: NodeId,
        message: [u8; 32],
        signature: [u8; 64],
    ) -> Result<(), HandshakeError> {
        let keys = Vec::from_iter(self.public.read().iter().filter(|it| it.0 == node).copied());
        let fits = |PublicLinkKey(_, key): &_| {
            (UnparsedPublicKey::new(&ED25519, key).verify(&message, &signature)).is_ok()
        };
        match keys.is_empty() || keys.iter().any(fits) {
            true => Ok(()),
            false => Err(HandshakeError::LinkKey(node)),
        }
    }
}

async fn read<const LENGTH: usize>(stream: &mut dyn Duplex) -> std::io::Result<[u8; LENGTH]> {
    let mut bytes = [0; LENGTH];
    stream.read_exact(&mut bytes).await?;
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use tokio::io::duplex;

    use super::*;

    const ONE: NodeId = NodeId(1);
    const TWO: NodeId = NodeId(2);

    /// It has the private key `own`, and knows the public key N for node N.
    fn keyring(own: Option<u8>) -> Keyring {
        let keyring = Keyring::new(own.map(|it| LinkKey([it; 32])).as_ref(), Vec::new());
        let public = (1..=3).map(|id| LinkKey([id; 32]).public(NodeId(id.into())));
        keyring.add(&public.collect());
        keyring
    }

    /// Whether each end is content, when `dialler` speaks as node 1 and `acceptor` as node 2.
    async fn verdicts(dialler: &Keyring, acceptor: &Keyring) -> (bool, bool) {
        let (mut near, mut far) = duplex(256);
        let (dialled, accepted) = tokio::join!(
            dialler.dial(&mut near, ONE, TWO),
            acceptor.accept(&mut far, ONE, TWO)
        );
        (dialled.is_ok(), accepted.is_ok())
    }

    #[tokio::test]
    async fn a_key_speaks_for_its_own_node_alone() {
        let (one, two) = (keyring(Some(1)), keyring(Some(2)));
        assert_eq!(verdicts(&one, &two).await, (true, true));
        for wrong in [Some(3), None].map(keyring) {
            assert_eq!(verdicts(&wrong, &two).await, (false, false));
            assert_eq!(verdicts(&one, &wrong).await, (false, true));
        }
    }

    #[tokio::test]
    async fn a_key_can_be_given_to_a_node_before_it_is_listed() {
        let unlisted = Keyring::new(Some(&LinkKey([1; 32])), Vec::new());
        assert_eq!(verdicts(&unlisted, &Keyring::default()).await, (true, true));
        assert_eq!(verdicts(&unlisted, &keyring(Some(2))).await, (true, true));
    }
}
