//! The event and the timing of a login.

use candor_events::timings::{self, Operation};
use candor_events::{Client, Event, EventId, Kind, Outcome};
use candor_mail::Address;
use candor_protocol::Denial;
use tokio::time::Instant;

use super::Holder;

pub(super) struct Attempt {
    method: &'static str,
    began: Instant,
    /// Only a name that is an account's is recorded: people type their password there.
    pub known: Option<Address>,
}

impl Attempt {
    pub fn begin(is_token: bool) -> Self {
        Self {
            method: if is_token { "token" } else { "password" },
            began: Instant::now(),
            known: None,
        }
    }

    pub fn record(self, client: &Client, result: &Result<Holder, Denial>) {
        let (outcome, reason) = match result {
            Ok(_) => (Outcome::Ok, None),
            Err(Denial::Wrong) => (Outcome::Refused, Some("wrong credentials")),
            Err(Denial::Throttled) => (Outcome::Refused, Some("too many failed logins")),
            Err(Denial::TooManySessions) => (Outcome::Refused, Some("too many sessions")),
            Err(Denial::Suspended) => (Outcome::Refused, Some("suspended")),
            Err(Denial::NotMaster) => (Outcome::Refused, Some("may not act as that user")),
            Err(Denial::Unavailable) => (Outcome::TryAgain, None),
        };
        let account = result.as_ref().ok().map(|it| &it.0).or(self.known.as_ref());
        self.write(client, account, outcome, reason);
    }

    pub fn record_malformed(self, client: &Client) {
        self.write(
            client,
            None,
            Outcome::Refused,
            Some("malformed, or the name is no address"),
        );
    }

    fn write(
        &self,
        client: &Client,
        account: Option<&Address>,
        outcome: Outcome,
        reason: Option<&'static str>,
    ) {
        timings::note(Operation::Login, outcome, self.began.elapsed());
        candor_events::record(Event {
            id: EventId::draw(),
            account: account.map(Address::as_str),
            client,
            outcome,
            reason,
            kind: Kind::Login {
                method: self.method,
            },
        });
    }
}
