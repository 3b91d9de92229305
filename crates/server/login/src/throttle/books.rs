//! The debts that one node keeps, for the whole cluster. Failed logins run them up, and time pays them off.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use candor_auth::keepers::Fingerprint;
use quick_cache::unsync::Cache;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::guesses::RecentGuesses;

pub const ORIGIN: Terms = Terms {
    credit: 30,
    repayment: Duration::from_secs(10),
};
const ACCOUNT: Terms = Terms {
    credit: 20,
    repayment: Duration::from_secs(60),
};
/// One origin at one account.
pub const PAIR: Terms = Terms {
    credit: 10,
    repayment: Duration::from_secs(60),
};
/// What a stranger's failure costs the pair, once the account's credit is used up.
const PRICE_UNDER_ATTACK: u32 = 5;
/// In each table.
const MAX_ENTRIES: usize = 250_000;
/// The node that asked for a hold may die. A verdict that comes later is still charged.
pub const HOLD_LIFETIME: Duration = Duration::from_secs(15);

#[derive(Clone, Copy)]
pub struct Terms {
    /// In failures.
    pub credit: u32,
    /// Of one failure.
    pub repayment: Duration,
}

/// A keyed hash, so that entries have one size and nobody can aim at another's.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Key(pub u64);

/// Names one hold. It is random.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ticket(pub u64);

impl Ticket {
    /// For a hold that ends as soon as it is granted. Release 0.4.0 ends it with the next such hold.
    pub const MOMENTARY: Self = Self(0);
}

/// Who answers for an attempt. An account and its pairs have one keeper, and an origin has another.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Debtor {
    Account { account: Key, pair: Key },
    Origin(Key),
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    Right,
    /// With the guess, if a repetition of it is to be free.
    Failed(Option<Fingerprint>),
    Withdrawn,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Request {
    /// Holds credit for an attempt. Unless `is_limited`, the debtor is never refused.
    Hold {
        ticket: Ticket,
        debtor: Debtor,
        is_limited: bool,
    },
    Settle {
        ticket: Ticket,
        debtor: Debtor,
        price: u32,
        outcome: Outcome,
    },
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Reply {
    Held(Standing),
    /// It depends on how other attempts end.
    Wait,
    Refused,
    Settled {
        was_charged: bool,
    },
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Standing {
    /// The debt of the pair or origin, if every undecided attempt before this one should fail.
    pub exposure: u32,
    /// What a failure costs it.
    pub price: u32,
    /// The pair has logged in.
    pub is_familiar: bool,
    pub last_wrong: Option<Fingerprint>,
}

#[derive(Clone, Copy, Default)]
struct Held {
    by_all: u32,
    /// Only these make others wait. The rest are never refused, so they might as well have come later.
    by_limited: u32,
}

pub struct Books {
    paid_off_at: Cache<Key, Instant>,
    /// The sums of `holds`.
    held: HashMap<Key, Held>,
    /// Undecided attempts, with their prices and whether they are limited.
    holds: HashMap<Ticket, (Debtor, u32, bool)>,
    /// Oldest first. Settled ones stay until they are at the front.
    expiries: VecDeque<(Instant, Ticket)>,
    familiar: Cache<Key, ()>,
    /// A mail app that repeats an old password learns nothing by it.
    charged: RecentGuesses,
}

impl Debtor {
    /// The one that can be refused.
    fn liable(self) -> (Key, Terms) {
        match self {
            Self::Account { pair, .. } => (pair, PAIR),
            Self::Origin(origin) => (origin, ORIGIN),
        }
    }

    /// What a failure costs each.
    fn stakes(self, price: u32) -> impl Iterator<Item = (Key, Terms, u32)> {
        let (liable, terms) = self.liable();
        let account = match self {
            Self::Account { account, .. } => Some((account, ACCOUNT, 1)),
            Self::Origin(_) => None,
        };
        [(liable, terms, price)].into_iter().chain(account)
    }
}

impl Books {
    pub fn new() -> Self {
        Self {
            paid_off_at: Cache::new(MAX_ENTRIES),
            held: HashMap::new(),
            holds: HashMap::new(),
            expiries: VecDeque::new(),
            familiar: Cache::new(MAX_ENTRIES),
            charged: RecentGuesses::new(),
        }
    }

    pub fn handle(&mut self, request: Request) -> Reply {
        let now = Instant::now();
        while let Some(&(end, ticket)) = self.expiries.front()
            && (end <= now || !self.holds.contains_key(&ticket))
        {
            self.expiries.pop_front();
            self.release(ticket);
        }
        match request {
            Request::Hold {
                ticket,
                debtor,
                is_limited,
            } => {
                let reply = self.hold(ticket, debtor, is_limited, now);
                self.release(Ticket::MOMENTARY);
                reply
            }
            Request::Settle {
                ticket,
                debtor,
                price,
                outcome,
            } => {
                self.release(ticket);
                let was_charged = self.note(debtor.liable().0, outcome);
                for (key, terms, stake) in debtor.stakes(price).filter(|_| was_charged) {
                    self.charge(key, terms, stake, now);
                }
                Reply::Settled { was_charged }
            }
        }
    }

    #[cfg(test)]
    pub fn holds_nothing(&self) -> bool {
        self.held.is_empty() && self.holds.is_empty()
    }

    fn hold(&mut self, ticket: Ticket, debtor: Debtor, is_limited: bool, now: Instant) -> Reply {
        self.release(ticket);
        let (liable, terms) = debtor.liable();
        let exposure = self.exposure(liable, terms, now);
        let debt = self.debt(liable, terms, now);
        if is_limited && debt >= terms.credit {
            return Reply::Refused;
        }
        if is_limited && debt + self.held_of(liable).by_limited >= terms.credit {
            return Reply::Wait;
        }
        let is_familiar = self.familiar.get(&liable).is_some();
        let price = match debtor {
            Debtor::Account { account, .. }
                if !is_familiar && self.exposure(account, ACCOUNT, now) >= ACCOUNT.credit =>
            {
                PRICE_UNDER_ATTACK
            }
            _ => 1,
        };
        for (key, _, stake) in debtor.stakes(price) {
            let held = self.held.entry(key).or_default();
            held.by_all += stake;
            held.by_limited += stake * u32::from(is_limited);
        }
        self.holds.insert(ticket, (debtor, price, is_limited));
        self.expiries.push_back((now + HOLD_LIFETIME, ticket));
        Reply::Held(Standing {
            exposure,
            price,
            is_familiar,
            last_wrong: self.charged.of(liable).first().copied(),
        })
    }

    fn release(&mut self, ticket: Ticket) {
        let Some((debtor, price, is_limited)) = self.holds.remove(&ticket) else {
            return;
        };
        for (key, _, stake) in debtor.stakes(price) {
            let held = self.held.get_mut(&key).expect("a stake is held");
            held.by_all -= stake;
            held.by_limited -= stake * u32::from(is_limited);
            if held.by_all == 0 {
                self.held.remove(&key);
            }
        }
    }

    /// Returns whether the outcome is to be charged. A right password clears no debt, or the
    /// owner's logins would pay for a neighbour's guesses.
    fn note(&mut self, liable: Key, outcome: Outcome) -> bool {
        match outcome {
            Outcome::Right => {
                self.familiar.insert(liable, ());
                false
            }
            Outcome::Failed(Some(guess)) => self.charged.note(liable, guess),
            Outcome::Failed(None) => true,
            Outcome::Withdrawn => false,
        }
    }

    fn debt(&self, key: Key, terms: Terms, now: Instant) -> u32 {
        let left = (self.paid_off_at.get(&key)).map_or(Duration::ZERO, |&at| at - now);
        left.as_millis().div_ceil(terms.repayment.as_millis()) as u32
    }

    fn exposure(&self, key: Key, terms: Terms, now: Instant) -> u32 {
        self.debt(key, terms, now) + self.held_of(key).by_all
    }

    fn held_of(&self, key: Key) -> Held {
        self.held.get(&key).copied().unwrap_or_default()
    }

    fn charge(&mut self, key: Key, terms: Terms, failures: u32, now: Instant) {
        let from = self.paid_off_at.get(&key).map_or(now, |&at| at.max(now));
        let added = terms.repayment * failures.min(PRICE_UNDER_ATTACK);
        // However long an attack has lasted, it is soon forgotten.
        let latest = now + terms.repayment * (terms.credit + PRICE_UNDER_ATTACK);
        self.paid_off_at.insert(key, latest.min(from + added));
    }
}
