//! What one node keeps for the cluster. It says whether a guess is right, and gives nothing out.

use std::time::Duration;

use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::{Fingerprint, Guess, Subject};

/// 200,000 active mailboxes a node, two keepers for each, and half as much again for old hashes
/// and nodes that are down.
const MAX_KEPT: usize = 600_000;
const MAX_CLAIMS: usize = 16_384;
/// A claimant may die, or its client hang up.
pub(super) const CLAIM_LIFETIME: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
pub(super) enum Message {
    /// If it `claims`, the sender will hash the guess unless it is right or claimed already.
    Check {
        guess: Guess,
        claims: bool,
    },
    Remember(Vec<Guess>),
    Release(Guess),
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Finding {
    pub is_right: bool,
    pub knows_another: bool,
    /// By somebody else.
    pub is_claimed: bool,
}

pub(super) struct Keeper(Mutex<Tables>);

struct Tables {
    right: Cache<Subject, Fingerprint>,
    /// With when each ends. They are by guess, so wrong passwords never hold up the right one.
    claims: Cache<Fingerprint, Instant>,
}

impl Keeper {
    pub fn new() -> Self {
        let mut right = Cache::new(MAX_KEPT);
        // Growing a large table would hold up the link that brought the message.
        right.reserve(MAX_KEPT);
        let claims = Cache::new(MAX_CLAIMS);
        Self(Mutex::new(Tables { right, claims }))
    }

    pub fn len(&self) -> usize {
        self.0.lock().right.len()
    }

    pub fn handle(&self, message: Message) -> Finding {
        let mut tables = self.0.lock();
        match message {
            Message::Check { guess, claims } => return tables.check(guess, claims),
            Message::Remember(right) => {
                for guess in right {
                    tables.right.insert(guess.subject, guess.fingerprint);
                    tables.claims.remove(&guess.fingerprint);
                }
            }
            Message::Release(guess) => drop(tables.claims.remove(&guess.fingerprint)),
        }
        Finding::default()
    }
}

impl Tables {
    fn check(&mut self, guess: Guess, claims: bool) -> Finding {
        let (known, now) = (self.right.get(&guess.subject).copied(), Instant::now());
        let is_right = known == Some(guess.fingerprint);
        let is_claimed = (self.claims.get(&guess.fingerprint)).is_some_and(|&end| end > now);
        if claims && !is_right && !is_claimed {
            self.claims.insert(guess.fingerprint, now + CLAIM_LIFETIME);
        }
        Finding {
            is_right,
            knows_another: known.is_some() && !is_right,
            is_claimed,
        }
    }
}
