use std::net::IpAddr;
use std::time::Duration;

use candor_events::{Client, Outcome};
use candor_mail::{Address, Answer, Incarnation, Operation, Refusal, Reply, Request};
use tokio::time::Instant;

use crate::Patience;

/// Dropping it tells the service that an operation has ended.
pub type Pass = Box<dyn Send + Sync>;

/// The way to every user's mail.
pub trait MailService: Clone + Send + Sync + 'static {
    /// Before the first call of a client's command or delivery, which lasts as long as its pass.
    /// The wait is bounded. The default suits a service that is never busy.
    fn admit(
        &self,
        _account: &Address,
        _is_change: bool,
    ) -> impl Future<Output = Result<Pass, Refusal>> + Send {
        async { Ok(Box::new(()) as Pass) }
    }

    /// Takes the request to wherever the account lives, across failovers, and applies a change at
    /// most once. After [`Refusal::InDoubt`], or if the future is dropped, the change has happened
    /// once or not at all, and will not destroy what is saved from then on. The wait is bounded,
    /// unless the change is a long one and keeps advancing. Behind another such change it can be minutes.
    fn call(&self, request: Request) -> impl Future<Output = Result<Reply, Refusal>> + Send;

    /// Like [`Self::call`], for a change that must not be sent once its caller has gone. The
    /// default suits a service that sends each request once, and at once.
    fn call_for(
        &self,
        request: Request,
        caller: &mut impl Caller,
    ) -> impl Future<Output = Result<Reply, Refusal>> + Send {
        async {
            match caller.still_waits(Duration::MAX).await {
                true => self.call(request).await,
                false => Err(Refusal::Unavailable),
            }
        }
    }

    /// The time, unless no two clocks agree on it. The default suits a service with one clock.
    fn unix_seconds(&self) -> impl Future<Output = Option<u64>> + Send {
        async { u64::try_from(jiff::Timestamp::now().as_second()).ok() }
    }

    /// The cluster's format level. The default suits a service that no older release shares.
    fn level(&self) -> u64 {
        candor_mail::LEVEL
    }

    /// Whether some mail may lie in an object store, which can fail after a message's start has been read.
    fn may_have_cold_mail(&self) -> bool {
        false
    }

    /// Refuses between a forcing or a restore of the address's database and the confirmation of its accounts.
    /// A call for the address must have been answered just now. The default suits a service that never goes back.
    fn require_open(&self, _address: &Address) -> impl Future<Output = Result<(), Refusal>> + Send {
        async { Ok(()) }
    }

    /// Before a login. Raises the account's UIDVALIDITYs above any that a forcing or a restore has undone.
    fn raise_validities(
        &self,
        _account: &Address,
    ) -> impl Future<Output = Result<(), Refusal>> + Send {
        async { Ok(()) }
    }

    /// One whose calls go behind those that clients wait for.
    fn in_background(&self) -> Self {
        self.clone()
    }

    /// One whose [`Self::call`] waits behind others' long changes only while `patience` lasts.
    fn with_patience(&self, _patience: Patience) -> Self {
        self.clone()
    }

    /// A call on the server's own behalf: it rests on no login, and watches no folder.
    fn ask(
        &self,
        account: &Address,
        operation: Operation,
    ) -> impl Future<Output = Result<Answer, Refusal>> + Send {
        let request = Request {
            account: account.clone(),
            incarnation: None,
            operation,
            watch: None,
        };
        async { Ok(self.call(request).await?.answer) }
    }
}

/// How events and metrics count a refusal.
pub fn outcome_of(refusal: &Refusal) -> Outcome {
    match refusal {
        Refusal::InDoubt => Outcome::InDoubt,
        _ if refusal.is_temporary() => Outcome::TryAgain,
        _ => Outcome::Refused,
    }
}

/// A client that has been silent for longer is asked for before a destructive change is sent: it may
/// have given up behind a partition, unseen. A packet can be as long on its way anyway.
pub(crate) const PROBE_AFTER_SILENCE: Duration = Duration::from_millis(100);
/// After this wait a command's client is asked for even if its end is heard, which may be a proxy.
pub(crate) const PROBE_AFTER_WAIT: Duration = Duration::from_secs(2);
/// Longer than a slow line queues data. It does not count against the call's own time.
pub(crate) const PROBE_TIMEOUT: Duration = Duration::from_secs(30);

/// The client on whose behalf a change is made.
pub trait Caller: Send {
    /// Whether it was there to hear the answer at some moment after this was asked. The wait is bounded.
    /// The machine may have been frozen until `awake` ago, so no earlier sign of life counts.
    fn still_waits(&mut self, awake: Duration) -> impl Future<Output = bool> + Send;
}

/// A mail service that can tell when an account changes.
pub trait Push: MailService {
    type Lookout: Lookout;

    fn lookout(&self, account: &Address) -> Self::Lookout;
}

/// Watches one account for one session. Either future may be dropped at any time.
pub trait Lookout: Send {
    /// Like [`MailService::call`], for a query about the account.
    fn call(&mut self, request: Request) -> impl Future<Output = Result<Reply, Refusal>> + Send;

    /// After a call that succeeded, this ends if the account has changed since that call read it,
    /// whatever fails meanwhile. It may also end for no reason. It promises nothing after a refusal.
    fn stirred(&mut self) -> impl Future<Output = ()> + Send;
}

/// The way in for one connection. It lives as long as the connection does.
pub trait Login: Send + Sync + 'static {
    /// Gives the account that the client may use. The wait is bounded.
    fn check(
        &mut self,
        claim: Claim,
    ) -> impl Future<Output = Result<(Address, Incarnation), Denial>> + Send;

    /// In place of [`Self::check`], for credentials that are malformed or name no address. The wait is bounded.
    fn refuse_malformed(&mut self, _is_token: bool) -> impl Future<Output = ()> + Send {
        async {}
    }

    /// When the token that let the client in expires. No command may begin after that.
    fn expiry(&self) -> Option<Instant> {
        None
    }

    fn has_expired(&self) -> bool {
        self.expiry().is_some_and(|it| Instant::now() >= it)
    }

    /// Until when a client that has logged in may stay silent.
    fn idle_deadline(&self, timeout: Duration) -> Instant {
        let deadline = Instant::now() + timeout;
        self.expiry().map_or(deadline, |it| it.min(deadline))
    }

    fn takes_tokens(&self) -> bool {
        false
    }

    /// The peer says for whom it makes the claims that follow. It need not be believed.
    fn name_client(&mut self, _client: Option<IpAddr>) {}

    /// What the client calls itself, for the events.
    fn name_app(&mut self, _app: &str) {}

    /// The client, as events name it.
    fn describe_client(&self) -> Client {
        Client::default()
    }
}

/// Who a client says that it is, and its proof.
pub enum Claim {
    Password {
        account: Address,
        password: Vec<u8>,
        /// Another account, which a master user wants to use.
        acting_as: Option<Address>,
    },
    Token {
        /// If present, the token must be for this account.
        account: Option<Address>,
        token: String,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Denial {
    /// For a wrong password and for an unknown account alike.
    Wrong,
    /// The password was not looked at.
    Throttled,
    /// The password was right.
    TooManySessions,
    /// The password was right.
    Suspended,
    /// It may not act as that account, or there is none.
    NotMaster,
    Unavailable,
}
