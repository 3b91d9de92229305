//! A message's envelope, from MAIL to the final dot.

use std::time::Duration;

use candor_mail::Address;

use super::admission::PATIENCE_WITH_OTHERS;
use super::recipient::Recipient;
use super::reply::Reply;
use super::shutdown::Delivery;
use crate::{Pass, Patience};

/// For all calls of a message together. Mail servers wait five minutes or more for the replies.
const MESSAGE_CALLS_TIMEOUT: Duration = Duration::from_secs(240);

pub(super) struct Transaction {
    pub sender: Vec<u8>,
    /// As the client declared it, or else zero.
    pub message_bytes: u64,
    /// Each once, in the order of their first mention.
    pub recipients: Vec<Recipient>,
    /// For each accepted RCPT, its place in `recipients`.
    pub accepted: Vec<usize>,
    pub _delivery: Delivery,
    /// It is asked for at RCPT, so that a busy server is not sent the message.
    pub pass: Option<Pass>,
    /// For all further look-ups, once a pipeline was too long to see who else it names.
    pub long_list_patience: Option<Patience>,
}

impl Transaction {
    /// `coming` are the accounts of recipients that are still to be looked up.
    pub fn patience(&self, coming: &[Address]) -> Patience {
        let mut accounts = (self.recipients.iter().map(|it| &it.account)).chain(coming);
        let first = accounts.next();
        Patience::of(match accounts.all(|it| Some(it) == first) {
            true => MESSAGE_CALLS_TIMEOUT,
            false => PATIENCE_WITH_OTHERS,
        })
    }

    /// Two addresses of one account become one recipient, unless a script may treat them differently.
    pub fn accept(&mut self, mut recipient: Recipient) -> Reply {
        let mut known = None;
        for (place, other) in self.recipients.iter_mut().enumerate() {
            if other.shares_copies_with(&recipient) {
                // Either's copy may stand for both.
                other.incarnation = other.incarnation.or(recipient.incarnation);
                recipient.incarnation = other.incarnation;
                let is_filtered = !(other.scripts.is_empty() && recipient.scripts.is_empty());
                if other.name() == recipient.name() || !is_filtered {
                    known = Some(place);
                }
            }
        }
        self.accepted.push(known.unwrap_or(self.recipients.len()));
        if known.is_none() {
            self.recipients.push(recipient);
        }
        Reply::RECIPIENT_OK
    }
}
