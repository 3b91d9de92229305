//! Limits guessing. Failed logins run up debts, which time pays off.
//!
//! An attempt needs credit before its password is looked at, and holds that credit until it is
//! decided. So neither parallel connections nor hanging up early win a guess.
//!
//! Nobody can lock another out from elsewhere. An account's own debt refuses no one: it only makes
//! each failure dearer for strangers. And an origin that has logged in to an account before answers
//! only for its failures at that account, not for its neighbours' at others.
//!
//! A password has a debt too, so that one cannot be tried at every account from ever new origins.
//!
//! Each account and each origin has one keeper, a node that counts for the whole cluster. An attempt
//! asks the two in turn. `books` is what a keeper does, and `hold` is how it is reached.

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
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::Rank;
use books::{Debtor, Key, ORIGIN, Outcome, Reply, Standing};
use guesses::RecentGuesses;
use hold::{Hold, Ledger};

/// For credit that undecided attempts hold.
const CREDIT_TIMEOUT: Duration = Duration::from_secs(20);
const CREDIT_POLL_INTERVAL: Duration = Duration::from_millis(50);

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

    pub async fn begin(&self, origin: Origin, account: &Address) -> Result<Attempt, Denial> {
        self.await_credit(origin, account, false).await
    }

    /// For a trusted origin with many users behind it. It answers for each account on its own.
    pub async fn begin_shared(&self, origin: Origin, account: &Address) -> Result<Attempt, Denial> {
        self.await_credit(origin, account, true).await
    }

    async fn await_credit(
        &self,
        origin: Origin,
        account: &Address,
        is_shared: bool,
    ) -> Result<Attempt, Denial> {
        until_decided(|| self.try_begin(origin, account, is_shared)).await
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
        let keepers = &self.ledger.keepers;
        let class =
            keepers.debt_key(&String::from_utf8_lossy(password)) >> (u64::BITS - PASSWORD_BITS);
        let debtor = Debtor::Origin(Key(keepers.debt_key(&format!("password {class}"))));
        attempt.outcome = Outcome::Withdrawn;
        let (hold, _) = until_decided(|| self.hold(debtor, true)).await?;
        // A lone origin has its own limit, and must not be able to bar a password for all.
        let origin = keepers
            .guess(&format!("origin {}", attempt.origin), b"")
            .fingerprint;
        attempt.at_password = Some((hold, origin));
        attempt.outcome = Outcome::Failed(None);
        Ok(attempt)
    }

    /// `None` if it depends on how other attempts end.
    async fn try_begin(
        &self,
        origin: Origin,
        account: &Address,
        is_shared: bool,
    ) -> Result<Option<Attempt>, Denial> {
        let key = |name: String| Key(self.ledger.keepers.debt_key(&name));
        let pair_key = key(format!("pair {origin} {account}"));
        let debtor = Debtor::Account {
            account: key(format!("account {account}")),
            pair: pair_key,
        };
        let Some((at_account, pair)) = self.hold(debtor, true).await? else {
            return Ok(None);
        };
        let debtor = Debtor::Origin(key(format!("origin {origin}")));
        let is_liable = !pair.is_familiar && !is_shared;
        let Some((at_origin, of_origin)) = self.hold(debtor, is_liable).await? else {
            return Ok(None);
        };
        // Within one origin, however crowded, those with no failures of their own must go first.
        let rank = match pair.exposure {
            0 if pair.is_familiar => Rank::FIRST,
            own => Rank(own + of_origin.exposure.min(ORIGIN.credit)),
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
            outcome: Outcome::Failed(None),
        }))
    }

    async fn hold(
        &self,
        debtor: Debtor,
        is_liable: bool,
    ) -> Result<Option<(Hold, Standing)>, Denial> {
        let (Debtor::Account { account: key, .. } | Debtor::Origin(key)) = debtor;
        let keeper = (self.is_enforced.then(|| self.ledger.keeper_of(key))).flatten();
        let is_limited = self.is_enforced && is_liable;
        match self.ledger.hold(keeper, debtor, is_limited).await {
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
    let deadline = Instant::now() + CREDIT_TIMEOUT;
    loop {
        match ask().await? {
            Some(credit) => return Ok(credit),
            None if Instant::now() < deadline => sleep(CREDIT_POLL_INTERVAL).await,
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
