//! The redirects that wait in an account's outbox. No other server can send them, but an export
//! must not leave behind a message that only the outbox has.

use std::collections::BTreeSet;

use candor_mail::{Answer, Packed, Query, QueuedRedirect, Redirect};
use candor_protocol::MailService;

use crate::{Account, Error, Omission, Omitted, Result};

pub struct Unsent {
    pub queued: QueuedRedirect,
    /// The message, unless a folder or another of these has it.
    pub only_copy: Option<Vec<u8>>,
}

impl Unsent {
    pub fn omission(&self) -> Omission {
        let Redirect { to, sender, .. } = &self.queued.redirect;
        let place = match self.queued.is_filed {
            true => "where the script filed it, unless it is a response or a notification",
            false => "new in the Maildir's INBOX",
        };
        Omitted::Content.of(format!(
            "the redirect to {to:?} of a message from {sender:?}, of {} bytes, which the relay \
             has not taken yet. The message is {place}",
            self.queued.bytes
        ))
    }

    /// Keeps one copy of a message that has several redirects.
    pub fn without_duplicates(mut all: Vec<Self>) -> Vec<Self> {
        let mut causes = BTreeSet::new();
        for it in &mut all {
            (it.only_copy).take_if(|_| !causes.insert(it.queued.redirect.cause));
        }
        all
    }
}

impl<S: MailService> Account<S> {
    /// Ask before the folders are read: a redirect that is given up moves its message to INBOX.
    pub async fn outbox(&self) -> Result<Vec<QueuedRedirect>> {
        match self.query(Query::Outbox { only: None }).await? {
            Answer::Redirects(queued) => Ok(queued),
            _ => Err(Error::BadAnswer("no outbox")),
        }
    }

    /// `None` if it has left the outbox.
    pub async fn unsent(&self, queued: QueuedRedirect) -> Result<Option<Unsent>> {
        let id = queued.redirect.id;
        let piece = |offset| Query::OutboxContent { id, offset };
        let content = self.pieces(queued.bytes, &Packed::default(), piece).await?;
        Ok(content.map(|content| Unsent {
            only_copy: (!queued.is_filed).then_some(content),
            queued,
        }))
    }
}
