//! One connection's way in: where it comes from, and the seat that it takes. `proof` judges its claims.

mod proof;
mod recording;
#[cfg(test)]
mod tests;

use std::net::IpAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use candor_cluster::Origin;
use candor_config::Logins;
use candor_mail::{Address, Incarnation};
use candor_protocol::{Claim, Denial, Kick, Login, MailService};
use tokio::time::{Instant, sleep_until};

use super::seats::{Seat, Seats};
use super::sessions::{Registration, Session, Sessions};
use super::throttle::Throttle;
use super::{Authorities, Passwords};

/// Longer than any hash that we take, so that a failure does not show the account's scheme.
const FAILURE_TIME: Duration = Duration::from_secs(1);
/// A site may have as many connections that have not logged in as this many addresses.
const ADDRESSES_PER_SITE: u32 = 10;
/// ManageSieve has few connections in all, so an address gets this part of its usual limit.
const SIEVE_DIVISOR: u32 = 20;
const SIEVE_ADDRESSES_PER_SITE: u32 = 3;
/// Each holds a list of INBOX in memory.
const POP3_SESSIONS_PER_ACCOUNT: u32 = 10;

/// Sessions from before a change of password can linger, and must not use up the owner's seats.
type Holder = (Address, Incarnation);

/// The master user who logged in on a connection, if one did.
pub type Master = Arc<OnceLock<Holder>>;

pub struct Gate<Service> {
    service: Service,
    passwords: Passwords,
    authorities: Authorities,
    throttle: Throttle,
    sessions: Sessions,
    delays_failures: bool,
    by_origin: Seats<Origin>,
    by_site: Seats<Origin>,
    by_account: Seats<Holder>,
    pop3_by_account: Seats<Holder>,
    sieve_by_origin: Seats<Origin>,
    sieve_by_site: Seats<Origin>,
}

pub struct Visitor<Service> {
    gate: Arc<Gate<Service>>,
    peer: IpAddr,
    /// For whom a trusted peer speaks.
    named: Option<IpAddr>,
    protocol: &'static str,
    app: Option<Box<str>>,
    last_login: Option<Instant>,
    standing: Standing,
    master: Master,
    kick: Kick,
    expiry: Option<Instant>,
    /// These two are of the last login. A mail server's connection has many.
    account_name: Option<Box<str>>,
    master_name: Option<Box<str>>,
}

enum Standing {
    Stranger {
        _seats: [Seat<Origin>; 2],
    },
    /// From a trusted network.
    Webmail,
    /// On the SASL port. It only asks, and so takes no seat.
    MailServer,
    LoggedIn {
        _seats: Vec<Seat<Holder>>,
        registration: Registration,
    },
}

/// Where a claim comes from.
#[derive(Clone, Copy)]
struct Client {
    address: IpAddr,
    /// The address is a trusted peer's own, with many users behind it.
    is_shared: bool,
    protocol: &'static str,
}

impl<Service: MailService> Gate<Service> {
    pub fn new(
        service: Service,
        passwords: Passwords,
        authorities: Authorities,
        sessions: Sessions,
        settings: Logins,
    ) -> Arc<Self> {
        let per_site = (settings.connections_per_address).saturating_mul(ADDRESSES_PER_SITE);
        let per_sieve_origin = settings.connections_per_address.div_ceil(SIEVE_DIVISOR);
        let throttle = Throttle::new(settings.throttle, passwords.keepers());
        Arc::new(Self {
            service,
            passwords,
            authorities,
            throttle,
            sessions,
            delays_failures: settings.throttle,
            by_origin: Seats::new(settings.connections_per_address),
            by_site: Seats::new(per_site),
            by_account: Seats::new(settings.connections_per_account),
            pop3_by_account: Seats::new(POP3_SESSIONS_PER_ACCOUNT),
            sieve_by_origin: Seats::new(per_sieve_origin),
            sieve_by_site: Seats::new(per_sieve_origin * SIEVE_ADDRESSES_PER_SITE),
        })
    }

    /// `None` if the address or its site has too many connections that have not logged in.
    pub fn admit(self: &Arc<Self>, peer: IpAddr) -> Option<Visitor<Service>> {
        if self.authorities.trusts(peer) {
            return Some(self.visitor(peer, Standing::Webmail));
        }
        let origin = Origin::from(peer);
        let seats = [
            self.by_origin.take(&origin)?,
            self.by_site.take(&origin.site())?,
        ];
        Some(self.visitor(peer, Standing::Stranger { _seats: seats }))
    }

    /// The caller has made sure that it is one of the operator's own.
    pub fn admit_mail_server(self: &Arc<Self>, peer: IpAddr) -> Visitor<Service> {
        self.visitor(peer, Standing::MailServer)
    }

    fn visitor(self: &Arc<Self>, peer: IpAddr, standing: Standing) -> Visitor<Service> {
        Visitor {
            gate: self.clone(),
            peer,
            named: None,
            protocol: match standing {
                Standing::MailServer => "smtp",
                _ => "imap",
            },
            app: None,
            last_login: None,
            standing,
            master: Master::default(),
            kick: Kick::default(),
            expiry: None,
            account_name: None,
            master_name: None,
        }
    }
}

impl<Service> Visitor<Service> {
    /// For the events and the limits, if it is not IMAP.
    pub fn set_protocol(&mut self, protocol: &'static str) {
        self.protocol = protocol;
    }

    pub fn master(&self) -> Master {
        self.master.clone()
    }

    /// What `candor user kick` gives, once the client has logged in.
    pub fn kick(&self) -> Kick {
        self.kick.clone()
    }

    /// To hold for a whole ManageSieve session. `None` if the address or its site has too many.
    pub fn take_sieve_seats(&self) -> Option<Vec<Seat<Origin>>> {
        if self.is_trusted() {
            return Some(Vec::new());
        }
        let origin = Origin::from(self.peer);
        Some(vec![
            self.gate.sieve_by_origin.take(&origin)?,
            self.gate.sieve_by_site.take(&origin.site())?,
        ])
    }

    fn is_trusted(&self) -> bool {
        matches!(self.standing, Standing::Webmail | Standing::MailServer)
    }

    fn client(&self) -> Client {
        Client {
            address: self.named.unwrap_or(self.peer),
            // Webmail submits mail too, and then the mail server names the webmail host.
            is_shared: (self.named)
                .map_or(self.is_trusted(), |it| self.gate.authorities.trusts(it)),
            protocol: match self.standing {
                Standing::MailServer => "SMTP",
                _ => "IMAP",
            },
        }
    }
}

impl<Service: MailService> Visitor<Service> {
    fn enter(&mut self, entry: proof::Entry) -> Result<Holder, Denial> {
        let (gate, client) = (&self.gate, self.client());
        let proof::Entry {
            holder,
            master,
            expiry,
            new_name,
        } = entry;
        self.account_name = new_name.as_ref().map(|it| it.as_str().into());
        self.master_name = master.as_ref().map(|it| it.0.as_str().into());
        if matches!(self.standing, Standing::MailServer) {
            return Ok(holder);
        }
        let pop3 = (self.protocol == "pop3").then_some(&gate.pop3_by_account);
        let limits = [&gate.by_account].into_iter().chain(pop3);
        let Some(seats) = limits.map(|it| it.take(&holder)).collect() else {
            let (client, account) = (client.address, &holder.0);
            tracing::info!(%client, %account, "an account has too many connections");
            return Err(Denial::TooManySessions);
        };
        let name = new_name.unwrap_or_else(|| holder.0.clone());
        let session = Session {
            app: self.app.as_deref().map(Into::into),
            master: master.as_ref().map(|it| it.0.clone()),
            ..Session::beginning_now(name, self.protocol, client.address.to_canonical())
        };
        let registration = (gate.sessions).register(session, &holder, master.as_ref(), self.kick());
        self.standing = Standing::LoggedIn {
            _seats: seats,
            registration,
        };
        self.expiry = expiry;
        if let Some(master) = master {
            self.master.get_or_init(|| master);
        }
        Ok(holder)
    }
}

impl<Service: MailService> Login for Visitor<Service> {
    async fn check(&mut self, claim: Claim) -> Result<Holder, Denial> {
        (self.account_name, self.master_name) = (None, None);
        let mut attempt = recording::Attempt::begin(matches!(claim, Claim::Token { .. }));
        let (gate, began) = (&self.gate, Instant::now());
        self.last_login = Some(began);
        let entry = gate.check(self.client(), claim, &mut attempt.known).await;
        let is_delayed = entry.is_err() && gate.delays_failures;
        let result = entry.and_then(|it| self.enter(it));
        // Before the delay, in which the account may be deleted and its events erased.
        attempt.record(&self.describe_client(), &result);
        if is_delayed {
            sleep_until(began + FAILURE_TIME).await;
        }
        result
    }

    async fn refuse_malformed(&mut self, is_token: bool) {
        (self.account_name, self.master_name) = (None, None);
        self.last_login = Some(Instant::now());
        recording::Attempt::begin(is_token).record_malformed(&self.describe_client());
        // Like any other failure, or one client could fill the log with these events.
        if self.gate.delays_failures {
            tokio::time::sleep(FAILURE_TIME).await;
        }
    }

    fn name_app(&mut self, app: &str) {
        self.app = Some(app.into());
        if let Standing::LoggedIn { registration, .. } = &self.standing {
            registration.name_app(app);
        }
    }

    fn describe_client(&self) -> candor_events::Client {
        candor_events::Client {
            since: self.last_login.map(Instant::into_std),
            protocol: self.protocol,
            address: Some(self.named.unwrap_or(self.peer).to_canonical()),
            app: self.app.clone(),
            account_name: self.account_name.clone(),
            master: self.master_name.clone(),
        }
    }

    fn expiry(&self) -> Option<Instant> {
        self.expiry
    }

    fn takes_tokens(&self) -> bool {
        self.gate.authorities.issuer.is_some()
    }

    fn name_client(&mut self, client: Option<IpAddr>) {
        self.named = client.filter(|_| self.is_trusted());
    }
}
