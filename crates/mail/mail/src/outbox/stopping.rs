//! A suspension, or an operator who switches the script off, stops what the account's own scripts have queued.
//!
//! Such an order must work while the account's tree cannot be changed. So it only raises a count in the
//! listing, and an entry that was queued under another count is never sent, even after `user resume`.

use candor_store::ReadPages;

use crate::account::mailbox::Mailbox;
use crate::job::Result;
use crate::schema::Queued;
use crate::{Refusal, SendingId};

impl Mailbox<'_> {
    pub(super) fn has_stopped(&self, queued: &Queued) -> bool {
        !queued.is_of_site && (self.is_suspended || queued.outbox_stops != self.outbox_stops)
    }

    /// For the transaction that lets a sending begin.
    pub fn require_not_stopped(&self, pages: &mut dyn ReadPages, id: SendingId) -> Result<()> {
        match self.queued(pages, id)? {
            Some(queued) if self.has_stopped(&queued) => Err(Refusal::Suspended.into()),
            _ => Ok(()),
        }
    }
}
