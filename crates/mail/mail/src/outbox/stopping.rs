//! A suspension, or an operator who switches the script off, stops what the account's own scripts have queued.
//!
//! Such an order must work while the account's tree cannot be changed. So it only raises a count in the
//! listing, and an entry that was queued under another count is never sent, even after `user resume`.
//! Nor is anything done that a script wants which was read under another count.

use candor_store::ReadPages;

use crate::account::mailbox::Mailbox;
use crate::job::Result;
use crate::message::stored;
use crate::schema::Queued;
use crate::{Refusal, SendingId, Wish};

impl Mailbox<'_> {
    pub(super) fn has_stopped(&self, queued: &Queued) -> bool {
        !queued.is_of_site && (self.is_suspended || queued.outbox_stops != self.outbox_stops)
    }

    /// The mail server brings the message again, and then finds the scripts as they are now.
    pub fn require_no_stop_since(&self, wishes: &[Wish]) -> Result<()> {
        let mut counts = wishes.iter().filter_map(|it| it.origin.outbox_stops);
        match counts.all(|it| it == self.outbox_stops) {
            true => Ok(()),
            false => Err(Refusal::Unavailable.into()),
        }
    }

    /// An intruder may have expunged the copies that the script filed.
    pub(super) fn has_stopped_last_copy(
        &self,
        pages: &mut dyn ReadPages,
        queued: &Queued,
    ) -> Result<bool> {
        if !self.has_stopped(queued) {
            return Ok(false);
        }
        let (tree, id) = (self.tree()?, queued.stored);
        let in_outbox = super::all(pages, tree)?
            .iter()
            .filter(|it| it.stored.0 == id.0)
            .count();
        Ok(stored::references(pages, tree, id)? == Some(in_outbox as u64))
    }

    /// For the transaction that lets a sending begin.
    pub fn require_not_stopped(&self, pages: &mut dyn ReadPages, id: SendingId) -> Result<()> {
        match self.queued(pages, id)? {
            Some(queued) if self.has_stopped(&queued) => Err(Refusal::Suspended.into()),
            _ => Ok(()),
        }
    }
}
