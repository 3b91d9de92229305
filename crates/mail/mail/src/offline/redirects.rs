//! What a restore needs in order not to send a redirect again.

use candor_store::{PageId, Payload};

use super::{Answered, Offline};
use crate::DueRedirect;
use crate::account::mailbox::Mailbox;
use crate::outbox::schedule;
use crate::schema::{Note, keys, records};

impl Offline {
    /// The next few of the whole database. None means the end.
    pub fn redirects(&self, after: Option<&DueRedirect>) -> Answered<Vec<DueRedirect>> {
        self.attempt(|pages| schedule::list(pages, u64::MAX, after))
    }

    /// Whether the account has noted that the relay took it, and that note had not expired by `unix_seconds`.
    pub fn was_sent(&self, redirect: &DueRedirect, unix_seconds: u64) -> Answered<bool> {
        self.attempt(|pages| {
            let Some(tree) = Mailbox::find(pages, &redirect.account)?.and_then(|it| it.tree) else {
                return Ok(false);
            };
            let note: Option<Note> = records::get(pages, tree, &keys::sending(redirect.id))?;
            Ok(note.is_some_and(|it| it.cause.is_none() && it.until_unix_seconds > unix_seconds))
        })
    }

    /// Returns false if it stays, since a long change may be counting on its message.
    pub fn unqueue(&mut self, redirect: &DueRedirect) -> Answered<bool> {
        let written = self.attempt(|pages| match Mailbox::find(pages, &redirect.account)? {
            Some(mailbox) if !mailbox.header.has_long_change => {
                mailbox.unqueue(pages, redirect.id)?;
                Ok(Some(std::mem::take(&mut pages.written)))
            }
            _ => Ok(None),
        })?;
        Ok(written.map(|it| self.changed.extend(it)).is_some())
    }

    pub fn changed_pages(&self) -> impl Iterator<Item = (PageId, &Payload)> {
        self.changed.iter().map(|(&page, it)| (page, &**it))
    }
}
