//! The keys of session tickets, which servers share so that a client can resume on any of them.
//!
//! Each is random, lives in memory alone, and is forgotten after a few hours. None follows from
//! another, so whoever is told no more keys soon has none that is of use.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::rand::{SecureRandom, SystemRandom};
use tokio::time::Instant;

const ROTATION_INTERVAL: Duration = Duration::from_secs(3600);
pub(crate) const TICKET_LIFETIME: Duration = Duration::from_secs(2 * 3600);
/// A new key seals tickets only once every server has had time to hear of it.
const SPREADING_TIME: Duration = Duration::from_secs(300);
const KEY_LIFETIME: Duration = SPREADING_TIME
    .saturating_add(ROTATION_INTERVAL)
    .saturating_add(TICKET_LIFETIME);
/// Servers that could not reach each other have made one each.
const MAX_KEYS: usize = 16;
const SECRET_BYTES: usize = 32;
/// The secret, and the seconds that it has left.
const LISTED_BYTES: usize = SECRET_BYTES + size_of::<u32>();

/// Clones share the keys.
#[derive(Clone, Default)]
pub struct TicketKeys(Arc<Mutex<Vec<Key>>>);

#[derive(Clone, Copy)]
struct Key {
    secret: [u8; SECRET_BYTES],
    expires: Instant,
}

impl Key {
    fn time_left(&self) -> Duration {
        self.expires.saturating_duration_since(Instant::now())
    }

    fn age(&self) -> Duration {
        KEY_LIFETIME.saturating_sub(self.time_left())
    }

    fn cipher(&self) -> LessSafeKey {
        LessSafeKey::new(
            UnboundKey::new(&CHACHA20_POLY1305, &self.secret).expect("it has 32 bytes"),
        )
    }
}

impl TicketKeys {
    /// Makes a key if the newest is due to be replaced. A few servers should do that for all.
    pub fn rotate(&self) {
        if (self.live().first()).is_none_or(|newest| newest.age() >= ROTATION_INTERVAL)
            && let Some(secret) = random()
        {
            self.add(secret, KEY_LIFETIME);
        }
    }

    /// For another server's [`Self::merge`]. It must be kept secret.
    pub fn list(&self) -> Vec<u8> {
        let mut list = Vec::new();
        for key in self.live() {
            list.extend(key.secret);
            list.extend((key.time_left().as_secs() as u32).to_le_bytes());
        }
        list
    }

    pub fn merge(&self, list: &[u8]) {
        for &[secret @ .., a, b, c, d] in list.as_chunks::<LISTED_BYTES>().0.iter().take(MAX_KEYS) {
            let time_left = Duration::from_secs(u32::from_le_bytes([a, b, c, d]).into());
            self.add(secret, time_left.min(KEY_LIFETIME));
        }
    }

    /// The few bytes after the last key of a list, which [`Self::merge`] ignores.
    pub fn rest_of(list: &[u8]) -> &[u8] {
        list.as_chunks::<LISTED_BYTES>().1
    }

    /// For when somebody has them who must not. No earlier ticket opens after this.
    pub fn forget_all(&self) {
        self.0.lock().clear();
    }

    pub(crate) fn seal(&self, session: &[u8]) -> Option<Vec<u8>> {
        let keys = self.live();
        let spread = keys.iter().find(|key| key.age() >= SPREADING_TIME);
        let (nonce, mut sealed) = (random::<NONCE_LEN>()?, session.to_vec());
        (spread.or(keys.last())?.cipher())
            .seal_in_place_append_tag(
                Nonce::assume_unique_for_key(nonce),
                Aad::empty(),
                &mut sealed,
            )
            .ok()?;
        Some([&nonce, &sealed[..]].concat())
    }

    pub(crate) fn open(&self, ticket: &[u8]) -> Option<Vec<u8>> {
        let (&nonce, sealed) = ticket.split_first_chunk()?;
        self.live().iter().find_map(|key| {
            let (nonce, mut sealed) = (Nonce::assume_unique_for_key(nonce), sealed.to_vec());
            let session = key.cipher().open_in_place(nonce, Aad::empty(), &mut sealed);
            Some(session.ok()?.to_vec())
        })
    }

    /// Newest first.
    fn live(&self) -> Vec<Key> {
        let mut keys = self.0.lock();
        keys.retain(|key| !key.time_left().is_zero());
        keys.clone()
    }

    fn add(&self, secret: [u8; SECRET_BYTES], time_left: Duration) {
        let (mut keys, expires) = (self.0.lock(), Instant::now() + time_left);
        if keys.iter().all(|key| key.secret != secret) {
            keys.push(Key { secret, expires });
            keys.sort_by_key(|key| std::cmp::Reverse(key.expires));
            keys.truncate(MAX_KEYS);
        }
    }
}

pub(crate) fn random<const BYTES: usize>() -> Option<[u8; BYTES]> {
    let mut bytes = [0; BYTES];
    SystemRandom::new().fill(&mut bytes).ok().map(|()| bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn tickets_open_everywhere_for_their_lifetime_and_soon_not_on_a_server_that_was_left_out()
    {
        let [maker, other, removed] = [(); 3].map(|()| TicketKeys::default());
        maker.rotate();
        removed.merge(&maker.list());
        let mut tickets = Vec::new();
        for minute in 0..600_usize {
            other.merge(&maker.list());
            maker.merge(&other.list());
            maker.rotate();
            tickets.push(maker.seal(b"session").unwrap());
            for ticket in [&tickets[minute], &tickets[minute.saturating_sub(120)]] {
                assert_eq!(other.open(ticket).unwrap(), b"session");
            }
            assert_eq!(removed.open(&tickets[minute]).is_some(), minute < 65);
            assert_eq!(other.open(&tickets[0]).is_some(), minute < 185);
            tokio::time::advance(Duration::from_secs(60)).await;
        }
    }

    #[tokio::test]
    async fn a_changed_or_cut_ticket_opens_nothing_and_any_list_leaves_few_keys() {
        let keys = TicketKeys::default();
        keys.rotate();
        let ticket = keys.seal(&[7; 100]).unwrap();
        for at in 0..ticket.len() {
            let mut changed = ticket.clone();
            changed[at] ^= 1;
            assert_eq!(
                (keys.open(&changed), keys.open(&ticket[..at])),
                (None, None)
            );
        }
        (0..ticket.len()).for_each(|at| keys.merge(&ticket[at..]));
        assert_eq!(keys.live().len(), MAX_KEYS);
        assert!(
            keys.live()
                .iter()
                .all(|key| key.time_left() <= KEY_LIFETIME)
        );
    }
}
