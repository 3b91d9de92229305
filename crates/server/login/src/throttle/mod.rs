//! Limits guessing. Failed logins run up debts, which time pays off.
//!
//! An attempt needs credit before its password is looked at, and holds that credit until it is
//! decided. So neither parallel connections nor hanging up early win a guess.
//!
//! A stranger whose password is remembered to be right needs credit too, but holds none. Otherwise one
//! origin, or one common password, would have only 30 logins under way in the whole cluster. Every user
//! whose keeper was lost is a stranger again, so that limit would stop a site's clients from coming back.
//!
//! Nobody can lock another out from elsewhere. An account's own debt refuses no one: it only makes
//! each failure dearer for strangers. And an origin that has logged in to an account before answers
//! only for its failures at that account, not for its neighbours' at others.
//!
//! A password has a debt too, so that one cannot be tried at every account from ever new origins.
//!
//! Each account and each origin has one keeper, a node that counts for the whole cluster. An attempt
//! asks the two in turn, but the usual login, by a known origin without a debt, asks only the account's.
//! `books` is what a keeper does, and `hold` is how it is reached.

mod books;
#[cfg(test)]
mod cluster_tests;
mod guesses;
mod hold;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use candor_auth::keepers::{Fingerprint, Keepers};
use candor_cluster::Origin;
use candor_mail::Address;
use candor_protocol::Denial;
use futures_util::FutureExt;
use futures_util::future::join;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::Rank;
use books::{Debtor, Key, ORIGIN, Outcome, Reply, Standing};
use guesses::RecentGuesses;
use hold::{Hold, Ledger};

/// For credit that undecided attempts hold.
const CREDIT_TIMEOUT: Duration = Duration::from_secs(20);
/// The least and the most. In between it is a quarter of the wait so far, so a long queue sends few messages.
const CREDIT_POLL_INTERVALS: [Duration; 2] = [Duration::from_millis(50), Duration::from_secs(1)];

/// Its keeper learns only so many bits of a password's hash. No flood can run up that many debts.
const PASSWORD_BITS: u32 = 24;

pub struct Throttle {
    /// Otherwise debts only set the order in which passwords are hashed, and stay on this node.
    is_enforced: bool,
    ledger: Arc<Ledger>,
    /// Those that this node has found to be wrong. A keeper tells only of a pair's last one.
    wrong: Arc<Mutex<RecentGuesses>>,
}

/// Counts as a failure if it is dropped undecided.
pub struct Attempt {
    pub rank: Rank,
    pair: Key,
    last_wrong: Option<Fingerprint>,
    wrong: Arc<Mutex<RecentGuesses>>,
    /// At the account's keeper, and at the origin's.
    holds: Option<(Hold, Hold)>,
    /// With the origin, whose later failures with that password are free.
    at_password: Option<(Hold, Fingerprint)>,
    origin: Origin,
    is_familiar: bool,
    /// False if its password is known to be right.
    may_fail: bool,
    outcome: Outcome,
}

impl Throttle {
    pub fn new(is_enforced: bool, keepers: Arc<Keepers>) -> Self {
        Self {
            is_enforced,
            ledger: Ledger::new(keepers),
            wrong: Arc::new(RecentGuesses::new().into()),
        }
    }

    /// An origin that `is_shared` is trusted, and has many users behind it. It answers for each account on its own.
    ///
    /// `is_known_right` is awaited only for a stranger. It must take as long for a wrong password as for the
    /// right one, which could otherwise overtake any number of guesses on their way to the keepers.
    pub async fn begin(
        &self,
        origin: Origin,
        account: &Address,
        is_shared: bool,
        password: &[u8],
        is_known_right: impl Future<Output = bool>,
    ) -> Result<Attempt, Denial> {
        let known = is_known_right.shared();
        until_decided(|| self.try_begin(origin, account, is_shared, password, known.clone())).await
    }

    /// Refuses a stranger whose password has lately been wrong at many other accounts.
    pub async fn admit_password(
        &self,
        mut attempt: Attempt,
        password: &[u8],
    ) -> Result<Attempt, Denial> {
        if !self.is_enforced || attempt.is_familiar {
            return Ok(attempt);
        }
        let (keepers, debtor) = (&self.ledger.keepers, self.debtor_for(password));
        attempt.outcome = Outcome::Withdrawn;
        let (hold, _) = until_decided(|| self.hold(debtor, true, attempt.may_fail)).await?;
        // A lone origin has its own limit, and must not be able to bar a password for all.
        let origin = keepers
            .guess(&format!("origin {}", attempt.origin), b"")
            .fingerprint;
        attempt.at_password = Some((hold, origin));
        attempt.outcome = Outcome::Failed(None);
        Ok(attempt)
    }

    fn debtor_for(&self, password: &[u8]) -> Debtor {
        let keepers = &self.ledger.keepers;
        let class =
            keepers.debt_key(&String::from_utf8_lossy(password)) >> (u64::BITS - PASSWORD_BITS);
        Debtor::Origin(Key(keepers.debt_key(&format!("password {class}"))))
    }

    /// `None` if it depends on how other attempts end.
    async fn try_begin(
        &self,
        origin: Origin,
        account: &Address,
        is_shared: bool,
        password: &[u8],
        is_known_right: impl Future<Output = bool>,
    ) -> Result<Option<Attempt>, Denial> {
        let key = |name: String| Key(self.ledger.keepers.debt_key(&name));
        let pair_key = key(format!("pair {origin} {account}"));
        let debtor = Debtor::Account {
            account: key(format!("account {account}")),
            pair: pair_key,
        };
        let Some((at_account, pair)) = self.hold(debtor, true, true).await? else {
            return Ok(None);
        };
        let mut may_fail = true;
        if self.is_enforced && !pair.is_familiar {
            // A password without credit is refused for free, so it must get no further. Only a wrong
            // one would hold the origin's credit, which the guesser could tell by its other logins.
            let credit = self.hold(self.debtor_for(password), true, false);
            let (is_known_right, credit) = join(is_known_right, credit).await;
            if credit?.is_none() {
                return Ok(None);
            }
            may_fail = !is_known_right;
        }
        let origin_key = key(format!("origin {origin}"));
        // Within one origin, however crowded, those with no failures of their own must go first.
        let (at_origin, rank) = if pair.is_familiar && pair.exposure == 0 {
            let keeper = self.keeper_of(origin_key);
            (self.ledger.charge_only(keeper, origin_key), Rank::FIRST)
        } else {
            let is_liable = !pair.is_familiar && !is_shared;
            let debtor = Debtor::Origin(origin_key);
            let Some((hold, it)) = self.hold(debtor, is_liable, may_fail).await? else {
                return Ok(None);
            };
            (hold, Rank(pair.exposure + it.exposure.min(ORIGIN.credit)))
        };
        Ok(Some(Attempt {
            rank,
            pair: pair_key,
            last_wrong: pair.last_wrong,
            wrong: self.wrong.clone(),
            holds: Some((at_account, at_origin)),
            at_password: None,
            origin,
            is_familiar: pair.is_familiar,
            may_fail,
            outcome: Outcome::Failed(None),
        }))
    }

    fn keeper_of(&self, key: Key) -> Option<u32> {
        self.is_enforced.then(|| self.ledger.keeper_of(key))?
    }

    async fn hold(
        &self,
        debtor: Debtor,
        is_liable: bool,
        may_fail: bool,
    ) -> Result<Option<(Hold, Standing)>, Denial> {
        let (Debtor::Account { account: key, .. } | Debtor::Origin(key)) = debtor;
        let is_limited = self.is_enforced && is_liable;
        match self
            .ledger
            .hold(self.keeper_of(key), debtor, is_limited, may_fail)
            .await
        {
            (hold, Reply::Held(standing)) => Ok(Some((hold, standing))),
            (_, Reply::Wait) => Ok(None),
            (_, Reply::Refused) => Err(Denial::Throttled),
            (_, Reply::Settled { .. }) => Err(Denial::Unavailable),
        }
    }
}

/// Asks again while the answer depends on how other attempts end.
async fn until_decided<T, Asking>(ask: impl Fn() -> Asking) -> Result<T, Denial>
where
    Asking: Future<Output = Result<Option<T>, Denial>>,
{
    let (began, [least, most]) = (Instant::now(), CREDIT_POLL_INTERVALS);
    loop {
        match ask().await? {
            Some(credit) => return Ok(credit),
            None if began.elapsed() < CREDIT_TIMEOUT => {
                sleep((began.elapsed() / 4).clamp(least, most)).await;
            }
            None => return Err(Denial::Unavailable),
        }
    }
}

impl Attempt {
    pub fn is_known_wrong(&self, guess: Fingerprint) -> bool {
        self.last_wrong == Some(guess) || self.wrong.lock().of(self.pair).contains(&guess)
    }

    pub fn succeed(mut self) {
        self.outcome = Outcome::Right;
    }

    pub fn fail(mut self, guess: Fingerprint) {
        self.wrong.lock().note(self.pair, guess);
        self.outcome = Outcome::Failed(Some(guess));
    }

    /// It is charged, but not again when it is repeated. The password may be right, so `stand_in`
    /// must differ from the fingerprint that [`Self::fail`] would be given.
    pub fn leave_undecided(mut self, stand_in: Fingerprint) {
        self.outcome = Outcome::Failed(Some(stand_in));
    }

    /// For an attempt from which the client learns nothing.
    pub fn withdraw(mut self) {
        self.outcome = Outcome::Withdrawn;
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        let (mut at_account, mut at_origin) = self.holds.take().expect("it is dropped once");
        let at_password = self.at_password.take();
        // Only the account's keeper knows whether a wrong guess is a repetition.
        at_account.settle(self.outcome, move |was_charged| {
            if was_charged {
                at_origin.settle(Outcome::Failed(None), |_| {});
                if let Some((mut hold, origin)) = at_password {
                    hold.settle(Outcome::Failed(Some(origin)), |_| {});
                }
            }
        });
    }
}
