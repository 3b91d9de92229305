//! What became of a message for one recipient: the reply, and the event.

use std::time::Duration;

use candor_events::timings::{self, Operation};
use candor_events::{Client, Event, EventId, Kind, Outcome, Place};
use candor_mail::Refusal;

use super::recipient::Recipient;
use super::reply::Reply;
use crate::filter::Remarks;
use crate::intake::{Copies, Saved};
use crate::outcome_of;

#[derive(Clone)]
pub(super) enum Fate {
    /// With what the scripts did, if any ran.
    Accepted(Copies, Option<Remarks>),
    /// By a script, with the line that says so and the copies that the site has kept.
    Rejected(String, Vec<Place>),
    Refused(Refusal),
    TooBig,
}

/// What all the recipients' events have in common.
pub(super) struct Arrival<'a> {
    pub client: &'a Client,
    pub sender: &'a str,
    pub message_id: Option<&'a str>,
    pub bytes: u64,
    /// Since the final dot.
    pub took: Duration,
}

impl Fate {
    pub fn without_script((result, recipient): (Result<Saved, Refusal>, &Recipient)) -> Self {
        result.map_or_else(Self::Refused, |saved| {
            let (folder, uid) = (recipient.folder.clone(), Some(saved.uid.0));
            let places = vec![Place { folder, uid }];
            Self::Accepted(
                Copies {
                    places,
                    carrier: None,
                },
                None,
            )
        })
    }

    /// The recipient whose id is in the copies that this one shares.
    pub fn carrier(&self) -> Option<usize> {
        match self {
            Self::Accepted(copies, _) => copies.carrier,
            _ => None,
        }
    }

    pub fn reply(&self, id: EventId) -> String {
        match self {
            Self::Accepted(Copies { places, .. }, _) if places.is_empty() => {
                format!("250 2.0.0 {id} Saved in no folder, as a Sieve script asked")
            }
            Self::Accepted(..) => format!("250 2.0.0 {id} Saved"),
            Self::Rejected(line, _) => line.clone(),
            // It was there at RCPT, and only the next RCPT can tell why it has gone.
            Self::Refused(Refusal::NoSuchAccount) => Reply::TRY_AGAIN.0.into(),
            Self::Refused(refusal) => Reply::from(refusal).0.into(),
            Self::TooBig => Reply::TOO_BIG.0.into(),
        }
    }

    pub fn record(&self, id: EventId, recipient: &Recipient, arrival: &Arrival) {
        let (outcome, reason) = match self {
            Self::Accepted(..) => (Outcome::Ok, None),
            // The script's reason may quote the subject.
            Self::Rejected(..) => (Outcome::Refused, None),
            Self::Refused(refusal) => (outcome_of(refusal), Some(refusal.to_string())),
            Self::TooBig => (Outcome::Refused, Some("the message is too big".into())),
        };
        let is_put_off = outcome == Outcome::Refused && self.reply(id).starts_with('4');
        let outcome = if is_put_off {
            Outcome::TryAgain
        } else {
            outcome
        };
        if let Self::Accepted(
            Copies { places, .. },
            Some(Remarks {
                has_failed: true, ..
            }),
        ) = self
        {
            let (account, copies) = (&recipient.account, places.len());
            tracing::info!(%account, copies, "a message is saved, but not all that its script asked for was done");
        }
        timings::note(Operation::Delivery, outcome, arrival.took);
        let (saved, redirects) = match self {
            Self::Accepted(Copies { places, .. }, Some(remarks)) => {
                (&places[..], &remarks.redirected_to[..])
            }
            Self::Accepted(Copies { places, .. }, None) | Self::Rejected(_, places) => {
                (&places[..], &[][..])
            }
            // A deleted account's events have been erased.
            Self::Refused(Refusal::NoSuchAccount) => return,
            _ => Default::default(),
        };
        let client = &Client {
            account_name: recipient.new_name.as_ref().map(|it| it.as_str().into()),
            since: Some(recipient.named_at),
            ..arrival.client.clone()
        };
        candor_events::record(Event {
            id,
            account: Some(recipient.account.as_str()),
            client,
            outcome,
            reason: reason.as_deref(),
            kind: Kind::Delivery {
                sender: arrival.sender,
                recipient: recipient.name(),
                message_id: arrival.message_id,
                bytes: arrival.bytes,
                sieve: self.verdict(recipient),
                redirects,
                saved,
            },
        });
    }

    fn verdict(&self, recipient: &Recipient) -> Option<&'static str> {
        Some(match self {
            Self::Rejected(..) => "reject",
            Self::Accepted(Copies { places, .. }, Some(remarks)) => match &places[..] {
                _ if remarks.has_failed => "error",
                [] if remarks.redirected_to.is_empty() => "discard",
                [] => "redirect",
                [only] if only.folder == recipient.folder => "keep",
                _ => "fileinto",
            },
            _ => return None,
        })
    }
}
