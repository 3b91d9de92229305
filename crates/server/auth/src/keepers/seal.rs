//! Encrypts what keepers are told, since links between nodes may run without TLS.
//!
//! Each process has an X25519 key that never leaves its memory. The key of a pair follows from
//! both of theirs and from the cluster's secret. So a recording stays closed even to somebody who
//! has the config file, and somebody who lacks it can forge nothing.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};
use x25519_dalek::{PublicKey, StaticSecret};

use super::Peers;

const MAX_PAIRS: usize = 4096;

type Public = [u8; 32];

#[derive(Serialize, Deserialize)]
struct Envelope {
    from: Public,
    /// The nonce. No two envelopes of a process have the same.
    number: u64,
    /// Empty from a process that could not open what it got, or does not know the other's key.
    sealed: Vec<u8>,
}

struct Pair {
    sending: LessSafeKey,
    receiving: LessSafeKey,
}

pub(super) struct Seals {
    cluster_key: [u8; 32],
    private: StaticSecret,
    public: Public,
    next_number: AtomicU64,
    pairs: Cache<Public, Arc<Pair>>,
    /// As each node last gave it.
    publics: Mutex<HashMap<u32, Public>>,
}

impl Seals {
    pub fn new(secret: &[u8; 32]) -> Self {
        let private = StaticSecret::from(crate::random::<32>());
        Self {
            cluster_key: blake3::derive_key("candor keeper seal 1", secret),
            public: PublicKey::from(&private).to_bytes(),
            private,
            next_number: AtomicU64::new(0),
            pairs: Cache::new(MAX_PAIRS),
            publics: Mutex::default(),
        }
    }

    /// Takes a second round trip if the process at `node` is new to this one.
    pub async fn exchange(&self, peers: &dyn Peers, node: u32, message: &[u8]) -> Option<Vec<u8>> {
        for _ in 0..2 {
            let known = self.publics.lock().get(&node).copied();
            let sent = known.map_or_else(|| self.bare(), |to| self.seal(to, message, None));
            let reply = peers.ask(node, postcard::to_stdvec(&sent).ok()?).await?;
            let reply: Envelope = postcard::from_bytes(&reply).ok()?;
            if known == Some(reply.from) {
                return self.open(reply, Some(sent.number));
            }
            self.publics.lock().insert(node, reply.from);
        }
        None
    }

    pub fn respond(
        &self,
        bytes: &[u8],
        answer: impl FnOnce(&[u8]) -> Option<Vec<u8>>,
    ) -> Option<Vec<u8>> {
        let envelope: Envelope = postcard::from_bytes(bytes).ok()?;
        let (to, number) = (envelope.from, envelope.number);
        let reply = match self.open(envelope, None) {
            Some(message) => self.seal(to, &answer(&message)?, Some(number)),
            None => self.bare(),
        };
        postcard::to_stdvec(&reply).ok()
    }

    fn bare(&self) -> Envelope {
        Envelope {
            from: self.public,
            number: self.next_number.fetch_add(1, Ordering::Relaxed),
            sealed: Vec::new(),
        }
    }

    /// A reply names the envelope that it `answers`, so an old "right" fits no other question.
    fn seal(&self, to: Public, message: &[u8], answers: Option<u64>) -> Envelope {
        let mut envelope = self.bare();
        envelope.sealed = message.to_vec();
        (self.pair(to).sending)
            .seal_in_place_append_tag(nonce(envelope.number), aad(answers), &mut envelope.sealed)
            .expect("no message is too long for the cipher");
        envelope
    }

    fn open(&self, mut envelope: Envelope, answers: Option<u64>) -> Option<Vec<u8>> {
        let (pair, nonce) = (self.pair(envelope.from), nonce(envelope.number));
        let opened = (pair.receiving).open_in_place(nonce, aad(answers), &mut envelope.sealed);
        opened.ok().map(|message| message.to_vec())
    }

    fn pair(&self, other: Public) -> Arc<Pair> {
        if let Some(pair) = self.pairs.get(&other) {
            return pair;
        }
        let shared = self.private.diffie_hellman(&other.into());
        let key = |from: Public, to: Public| {
            let inputs = [shared.to_bytes(), from, to];
            let key = blake3::keyed_hash(&self.cluster_key, inputs.as_flattened());
            let key = UnboundKey::new(&CHACHA20_POLY1305, key.as_bytes());
            LessSafeKey::new(key.expect("it has 32 bytes"))
        };
        let pair = Arc::new(Pair {
            sending: key(self.public, other),
            receiving: key(other, self.public),
        });
        self.pairs.insert(other, pair.clone());
        pair
    }
}

fn nonce(number: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[..8].copy_from_slice(&number.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

fn aad(answers: Option<u64>) -> Aad<Vec<u8>> {
    Aad::from(answers.map_or(Vec::new(), |number| number.to_le_bytes().into()))
}
