//! Limits guessing. Failed logins run up debts, which time pays off.
//!
//! An attempt needs credit before its password is looked at, and holds that credit until it is
//! decided. So neither parallel connections nor hanging up early win a guess.
//!
//! Nobody can lock another out from elsewhere. An account's own debt refuses no one: it only makes
//! each failure dearer for strangers. And an origin that has logged in to an account before answers
//! only for its failures at that account, not for its neighbours' at others.

#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use candor_auth::keepers::Fingerprint;
use candor_cluster::Origin;
use candor_mail::Address;
use candor_protocol::Denial;
use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use tokio::time::{Instant, sleep};

use super::Rank;

const ORIGIN: Terms = Terms {
    credit: 30,
    repayment: Duration::from_secs(10),
};
const ACCOUNT: Terms = Terms {
    credit: 20,
    repayment: Duration::from_secs(60),
};
/// One origin at one account.
const PAIR: Terms = Terms {
    credit: 10,
    repayment: Duration::from_secs(60),
};
/// What a stranger's failure costs the pair, once the account's credit is used up.
const PRICE_UNDER_ATTACK: u32 = 5;

/// In each table.
const REMEMBERED: usize = 250_000;
/// For credit that undecided attempts hold.
const PATIENCE: Duration = Duration::from_secs(20);
const RETRY: Duration = Duration::from_millis(50);

#[derive(Clone, Copy)]
struct Terms {
    /// In failures.
    credit: u32,
    /// Of one failure.
    repayment: Duration,
}

/// A keyed hash, so that entries have one size and nobody can aim at another's.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Key(u64);

#[derive(Clone, Copy)]
struct Debtor(Key, Terms);

pub struct Throttle {
    /// Otherwise debts only set the order in which passwords are hashed.
    is_enforced: bool,
    keys: RandomState,
    books: Mutex<Books>,
}

struct Books {
    paid_off_at: Cache<Key, Instant>,
    /// By attempts that are undecided, so it is no larger than the connections are many.
    held: HashMap<Key, u32>,
    /// The pairs that have logged in.
    familiar: Cache<Key, ()>,
    /// Each pair's last wrong guess. A mail app that repeats an old password learns nothing by it.
    last_wrong: Cache<Key, Fingerprint>,
}

/// Counts as a failure if it is dropped undecided.
pub struct Attempt<'a> {
    throttle: &'a Throttle,
    pub rank: Rank,
    pub last_wrong: Option<Fingerprint>,
    pair: Key,
    /// With what a failure costs each.
    stakes: [(Debtor, u32); 3],
    is_charged: bool,
}

impl Throttle {
    pub fn new(is_enforced: bool) -> Self {
        Self {
            is_enforced,
            keys: RandomState::new(),
            books: Mutex::new(Books {
                paid_off_at: Cache::new(REMEMBERED),
                held: HashMap::new(),
                familiar: Cache::new(REMEMBERED),
                last_wrong: Cache::new(REMEMBERED),
            }),
        }
    }

    pub async fn begin(&self, origin: Origin, account: &Address) -> Result<Attempt<'_>, Denial> {
        self.await_credit(origin, account, false).await
    }

    /// For a trusted origin with many users behind it. It answers for each account on its own.
    pub async fn begin_shared(
        &self,
        origin: Origin,
        account: &Address,
    ) -> Result<Attempt<'_>, Denial> {
        self.await_credit(origin, account, true).await
    }

    async fn await_credit(
        &self,
        origin: Origin,
        account: &Address,
        is_shared: bool,
    ) -> Result<Attempt<'_>, Denial> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            match self.try_begin(origin, account, is_shared)? {
                Some(attempt) => return Ok(attempt),
                None if Instant::now() < deadline => sleep(RETRY).await,
                None => return Err(Denial::Unavailable),
            }
        }
    }

    /// `None` if it depends on how other attempts end.
    fn try_begin(
        &self,
        origin: Origin,
        account: &Address,
        is_shared: bool,
    ) -> Result<Option<Attempt<'_>>, Denial> {
        let key = |origin: Option<Origin>, account: Option<&Address>| {
            Key(self.keys.hash_one((origin, account)))
        };
        let pair = Debtor(key(Some(origin), Some(account)), PAIR);
        let origin = Debtor(key(Some(origin), None), ORIGIN);
        let account = Debtor(key(None, Some(account)), ACCOUNT);

        let (mut books, now) = (self.books.lock(), Instant::now());
        let is_familiar = books.familiar.get(&pair.0).is_some();
        let liable: &[_] = if is_familiar || is_shared {
            &[pair]
        } else {
            &[pair, origin]
        };
        if self.is_enforced {
            if liable.iter().any(|&it| books.debt(it, now) >= it.1.credit) {
                return Err(Denial::Throttled);
            }
            if liable
                .iter()
                .any(|&it| books.exposure(it, now) >= it.1.credit)
            {
                return Ok(None);
            }
        }
        // Within one origin, however crowded, those with no failures of their own must go first.
        let rank = match books.exposure(pair, now) {
            0 if is_familiar => Rank::FIRST,
            own => Rank(own + books.exposure(origin, now).min(ORIGIN.credit)),
        };
        let price = match !is_familiar && books.exposure(account, now) >= ACCOUNT.credit {
            true => PRICE_UNDER_ATTACK,
            false => 1,
        };
        let stakes = [(pair, price), (origin, 1), (account, 1)];
        for (Debtor(key, _), stake) in stakes {
            *books.held.entry(key).or_default() += stake;
        }
        Ok(Some(Attempt {
            throttle: self,
            rank,
            last_wrong: books.last_wrong.get(&pair.0).copied(),
            pair: pair.0,
            stakes,
            is_charged: true,
        }))
    }
}

impl Books {
    fn debt(&self, Debtor(key, terms): Debtor, now: Instant) -> u32 {
        let left = (self.paid_off_at.get(&key)).map_or(Duration::ZERO, |&at| at - now);
        left.as_millis().div_ceil(terms.repayment.as_millis()) as u32
    }

    /// The debt, if every undecided attempt should fail.
    fn exposure(&self, debtor: Debtor, now: Instant) -> u32 {
        self.debt(debtor, now) + self.held.get(&debtor.0).unwrap_or(&0)
    }

    fn charge(&mut self, Debtor(key, terms): Debtor, failures: u32, now: Instant) {
        let from = self.paid_off_at.get(&key).map_or(now, |&at| at.max(now));
        // However long an attack has lasted, it is soon forgotten.
        let latest = now + terms.repayment * (terms.credit + PRICE_UNDER_ATTACK);
        (self.paid_off_at).insert(key, latest.min(from + terms.repayment * failures));
    }
}

impl Attempt<'_> {
    /// Clears no debt, or the owner's logins would pay for a neighbour's guesses.
    pub fn succeed(mut self) {
        self.is_charged = false;
        let mut books = self.throttle.books.lock();
        books.familiar.insert(self.pair, ());
    }

    pub fn fail(mut self, guess: Fingerprint) {
        let mut books = self.throttle.books.lock();
        self.is_charged = books.last_wrong.get(&self.pair) != Some(&guess);
        books.last_wrong.insert(self.pair, guess);
    }

    /// For an attempt from which the client learns nothing.
    pub fn withdraw(mut self) {
        self.is_charged = false;
    }
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        let mut books = self.throttle.books.lock();
        for (debtor, stake) in self.stakes {
            let held = books.held.get_mut(&debtor.0).expect("a stake is held");
            *held -= stake;
            if *held == 0 {
                books.held.remove(&debtor.0);
            }
            if self.is_charged {
                books.charge(debtor, stake, Instant::now());
            }
        }
    }
}
