//! The last few different guesses of each origin at each account.

use candor_auth::keepers::Fingerprint;
use quick_cache::Weighter;
use quick_cache::unsync::Cache;

use super::books::Key;

/// A new password ends the old one and up to 16 app passwords, each of which a device may repeat.
pub const MAX_PER_PAIR: usize = 17;
const MAX_GUESSES: usize = 250_000;

pub struct RecentGuesses(Cache<Key, Box<[Fingerprint]>, ByCount>);

#[derive(Clone)]
struct ByCount;

impl Weighter<Key, Box<[Fingerprint]>> for ByCount {
    fn weight(&self, _: &Key, guesses: &Box<[Fingerprint]>) -> u64 {
        guesses.len() as u64
    }
}

impl RecentGuesses {
    pub fn new() -> Self {
        Self(Cache::with_weighter(
            MAX_GUESSES,
            MAX_GUESSES as u64,
            ByCount,
        ))
    }

    /// Newest first.
    pub fn of(&self, pair: Key) -> &[Fingerprint] {
        self.0.get(&pair).map_or(&[], |it| it)
    }

    /// Returns whether it is new.
    pub fn note(&mut self, pair: Key, guess: Fingerprint) -> bool {
        let earlier = self.of(pair);
        let is_new = !earlier.contains(&guess);
        let others = earlier.iter().copied().filter(|it| *it != guess);
        let guesses = [guess]
            .into_iter()
            .chain(others)
            .take(MAX_PER_PAIR)
            .collect();
        self.0.insert(pair, guesses);
        is_new
    }
}
