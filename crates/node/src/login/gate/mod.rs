//! One connection's way in.

#[cfg(test)]
mod tests;

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use candor_cluster::Origin;
use candor_mail::{Address, Change, Incarnation, Operation, Refusal};
use candor_protocol::{Denial, Login, MailService};
use tokio::time::{Instant, sleep_until, timeout};

use super::seats::{Seat, Seats};
use super::throttle::Throttle;
use super::{Passwords, Undecided, Verdict, read_account};
use crate::config::Logins;

/// Longer than any hash that we take, so that a failure does not show the account's scheme.
const FAILURE_TIME: Duration = Duration::from_secs(1);
const REHASH_PATIENCE: Duration = Duration::from_secs(2);
/// A site may have as many connections that have not logged in as this many addresses.
const ADDRESSES_PER_SITE: u32 = 10;

/// Sessions from before a change of password can linger, and must not use up the owner's seats.
type Holder = (Address, Incarnation);

pub struct Gate<Service> {
    service: Service,
    passwords: Passwords,
    throttle: Throttle,
    delays_failures: bool,
    by_origin: Seats<Origin>,
    by_site: Seats<Origin>,
    by_account: Seats<Holder>,
}

pub struct Visitor<Service> {
    gate: Arc<Gate<Service>>,
    client: IpAddr,
    standing: Standing,
}

enum Standing {
    Stranger { _seats: [Seat<Origin>; 2] },
    LoggedIn { _seat: Seat<Holder> },
}

impl<Service: MailService> Gate<Service> {
    pub fn new(service: Service, passwords: Passwords, settings: Logins) -> Arc<Self> {
        let per_site = (settings.connections_per_address).saturating_mul(ADDRESSES_PER_SITE);
        Arc::new(Self {
            service,
            passwords,
            throttle: Throttle::new(settings.throttle),
            delays_failures: settings.throttle,
            by_origin: Seats::new(settings.connections_per_address),
            by_site: Seats::new(per_site),
            by_account: Seats::new(settings.connections_per_account),
        })
    }

    /// `None` if the address or its site has too many connections that have not logged in.
    pub fn admit(self: &Arc<Self>, client: IpAddr) -> Option<Visitor<Service>> {
        let origin = Origin::from(client);
        let seats = [
            self.by_origin.take(&origin)?,
            self.by_site.take(&origin.site())?,
        ];
        Some(Visitor {
            standing: Standing::Stranger { _seats: seats },
            gate: self.clone(),
            client,
        })
    }

    /// Reads the account every time, so a changed password or a deletion holds at once, everywhere.
    async fn check(
        &self,
        client: IpAddr,
        account: &Address,
        password: &[u8],
    ) -> Result<Incarnation, Denial> {
        // First, so that no credit is held while a database fails over.
        let found = match read_account(&self.service, account).await {
            Ok((stored, incarnation)) => Some((stored.password_hash, incarnation)),
            Err(Refusal::NoSuchAccount) => None,
            Err(_) => return Err(Denial::Unavailable),
        };
        // No other name: people type their password there, and it may have an @ in it.
        let known = found.is_some().then(|| tracing::field::display(account));
        let outcome = self.judge(client.into(), account, password, found).await;
        if let Err(denial @ (Denial::Wrong | Denial::Throttled)) = outcome {
            tracing::info!(%client, ?denial, account = known, "an IMAP login failed");
        }
        outcome
    }

    /// `found` is the account's hash and incarnation, if it exists.
    async fn judge(
        &self,
        origin: Origin,
        account: &Address,
        password: &[u8],
        found: Option<(String, Incarnation)>,
    ) -> Result<Incarnation, Denial> {
        let attempt = self.throttle.begin(origin, account).await?;
        let (passwords, rank) = (&self.passwords, attempt.rank);
        let subject = found
            .as_ref()
            .map_or(account.as_str(), |(stored, _)| stored);
        let guess = passwords.fingerprint(subject, password);
        let verdict = match &found {
            // A repetition runs up no debt, so it must not cost a hash either.
            _ if attempt.last_wrong == Some(guess) => Ok(Verdict::Wrong),
            Some((stored, _)) => passwords.verify(stored, password, rank).await,
            None => passwords.pretend_to_verify(account, password, rank).await,
        };
        match (verdict, found) {
            (Ok(Verdict::Wrong), _) | (Ok(_), None) => {
                attempt.fail(guess);
                Err(Denial::Wrong)
            }
            (Ok(verdict), Some((stored, incarnation))) => {
                attempt.succeed();
                if let Verdict::RightButWeak(better) = verdict {
                    self.rehash(account, stored, better).await;
                }
                Ok(incarnation)
            }
            // It is not noted as wrong, since the right one may have been remembered only just now.
            (Err(Undecided { was_guess: true }), _) => {
                drop(attempt);
                Err(Denial::Unavailable)
            }
            (Err(_), _) => {
                attempt.withdraw();
                Err(Denial::Unavailable)
            }
        }
    }

    async fn rehash(&self, account: &Address, from: String, to: String) {
        let change = Operation::Change(Change::Rehash { from, to });
        // If this fails, the next login tries again.
        let _ = timeout(REHASH_PATIENCE, self.service.ask(account, change)).await;
    }
}

impl<Service: MailService> Login for Visitor<Service> {
    async fn check(&mut self, account: &Address, password: &[u8]) -> Result<Incarnation, Denial> {
        let (gate, began) = (&self.gate, Instant::now());
        let outcome = gate.check(self.client, account, password).await;
        if outcome.is_err() && gate.delays_failures {
            sleep_until(began + FAILURE_TIME).await;
        }
        let incarnation = outcome?;
        let Some(seat) = gate.by_account.take(&(account.clone(), incarnation)) else {
            tracing::info!(client = %self.client, %account, "an account has too many connections");
            return Err(Denial::TooManySessions);
        };
        self.standing = Standing::LoggedIn { _seat: seat };
        Ok(incarnation)
    }
}
