//! The mixes, and what counts as one operation.

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use serde::Serialize;

/// Each is one operation, however many commands it takes. All but the first and the last use a
/// session that has INBOX selected, and send `NOOP` first if it may not know of the message yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// One LMTP transaction, whatever the number of recipients.
    Deliver,
    /// `UID FETCH` of one whole message: half the time one of the newest 20, otherwise any.
    Open,
    /// `NOOP`, then the flags, size, date and envelope of the newest 50.
    List,
    /// `UID STORE` that sets or clears `\Seen` on one message, chosen as for opening.
    Flag,
    /// `UID STORE` of `\Deleted` on any one message, then `UID EXPUNGE`.
    Expunge,
    /// `NOOP`.
    Poll,
    /// `NOOP`, then the flags of the newest 200.
    Sync,
    /// A new connection, `LOGIN`, `SELECT` and `LOGOUT`.
    Login,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Mix {
    /// 30% deliver, 45% open, 10% list the newest 50, 12% flag, 3% expunge; 1,000 users
    Basic,
    /// 6% deliver, 50% poll, 18% sync flags, 14% log in, 8% open, 3% flag, 1% expunge; 30,000
    /// users, of whom the busiest 2,000 stay connected
    Provider,
    /// Deliveries only: 9% have 2 to 5 recipients, and 1% have 20 to 50; 1,000 users
    Drain,
    /// Deliveries only, each to one recipient; 1,000 users
    Single,
    /// 40% deliver, 40% expunge, 20% open; 1,000 users. Candor's files, memory and p99 must stay level
    Steady,
}

impl Mix {
    fn percentages(self) -> &'static [(Kind, u32)] {
        use Kind::*;
        match self {
            Self::Basic => &[
                (Deliver, 30),
                (Open, 45),
                (List, 10),
                (Flag, 12),
                (Expunge, 3),
            ],
            Self::Provider => &[
                (Deliver, 6),
                (Poll, 50),
                (Sync, 18),
                (Login, 14),
                (Open, 8),
                (Flag, 3),
                (Expunge, 1),
            ],
            Self::Drain | Self::Single => &[(Deliver, 100)],
            Self::Steady => &[(Deliver, 40), (Expunge, 40), (Open, 20)],
        }
    }

    pub fn users(self) -> usize {
        match self {
            Self::Basic | Self::Drain | Self::Single | Self::Steady => 1000,
            Self::Provider => 30_000,
        }
    }

    /// How many users keep sessions open, at most. The others only get mail and log in.
    pub fn connected_users(self) -> usize {
        match self {
            Self::Basic | Self::Provider | Self::Steady => 2000,
            Self::Drain | Self::Single => 0,
        }
    }

    pub fn choose(self, random: &mut ChaCha8Rng) -> Kind {
        let (point, mut sum) = (random.random_range(0..100), 0);
        let chosen = self.percentages().iter().find(|(_, share)| {
            sum += share;
            point < sum
        });
        chosen.expect("the shares add up to 100").0
    }

    pub fn choose_recipient_count(self, random: &mut ChaCha8Rng) -> usize {
        match (self, random.random_range(0..100)) {
            (Self::Drain, 0) => random.random_range(20..=50),
            (Self::Drain, 1..10) => random.random_range(2..=5),
            _ => 1,
        }
    }
}
