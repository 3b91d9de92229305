//! The redirects and letters that wait for the relay. Each lies in its account's tree. A redirect shares its message's
//! bytes with its folders. The database's `schedule` says when each is tried next.

mod queueing;
pub(crate) mod schedule;
mod stopping;

use candor_store::{Epoch, ReadPages, WritePages};
use candor_tree::{KeyRange, Tree};

use crate::account::mailbox::Mailbox;
use crate::account::{disk_space, limits};
use crate::folder::folder_edit::FolderEdit;
use crate::job::Result;
use crate::message::stored;
use crate::schema::{Entry, Queued, keys, records};
use crate::{
    Address, Change, DueRedirect, Flags, INBOX, MAX_OUTBOX_LETTERS, MAX_OUTBOX_REDIRECTS, ModSeq,
    NewMessage, OutboxStep, PIECE_BYTES, QueuedRedirect, Refusal, SendingId,
};
pub(crate) use queueing::Outgoing;

/// Between these, a redirect waits half as long again as it has waited so far.
const MIN_PAUSE_SECONDS: u64 = 5;
const MAX_PAUSE_SECONDS: u64 = 30 * 60;

impl Queued {
    pub fn due(&self, account: &Address) -> DueRedirect {
        DueRedirect {
            unix_seconds: self.due_unix_seconds,
            id: self.redirect.id,
            account: account.clone(),
        }
    }
}

pub(crate) fn all(pages: &mut dyn ReadPages, tree: Tree) -> Result<Vec<Queued>> {
    let range = KeyRange::prefix(&[keys::OUTBOX]);
    let keys = records::keys(
        pages,
        tree,
        range,
        MAX_OUTBOX_REDIRECTS + MAX_OUTBOX_LETTERS,
    )?;
    (keys.iter().map(|key| records::require(pages, tree, key))).collect()
}

impl Mailbox<'_> {
    pub fn queued(&self, pages: &mut dyn ReadPages, id: SendingId) -> Result<Option<Queued>> {
        (self.tree).map_or(Ok(None), |tree| {
            records::get(pages, tree, &keys::outbox(id))
        })
    }

    pub fn outbox(
        &self,
        pages: &mut dyn ReadPages,
        only: Option<SendingId>,
        timeline: Epoch,
    ) -> Result<Vec<QueuedRedirect>> {
        let found = match (self.tree, only) {
            (Some(tree), None) => all(pages, tree)?,
            (_, Some(id)) => Vec::from_iter(self.queued(pages, id)?),
            (None, None) => Vec::new(),
        };
        let listed = found.into_iter().map(|it| QueuedRedirect {
            bytes: it.bytes,
            date: it.entry().date,
            is_filed: it.is_filed,
            is_from_earlier_timeline: it.timeline != self.arrival.timeline(timeline),
            redirect: it.redirect,
        });
        Ok(listed.collect())
    }

    pub fn outbox_content(
        &self,
        pages: &mut dyn ReadPages,
        id: SendingId,
        offset: u64,
    ) -> Result<stored::Content> {
        let queued = self.queued(pages, id)?.ok_or(Refusal::NoSuchMessage)?;
        let piece = PIECE_BYTES as u64;
        let wanted = offset..offset.saturating_add(piece);
        stored::content(pages, self.tree()?, &queued.entry(), wanted, piece)
    }

    pub fn unqueue(&self, pages: &mut dyn WritePages, id: SendingId) -> Result<()> {
        let Some(queued) = self.queued(pages, id)? else {
            return Ok(());
        };
        schedule::remove(pages, &queued.due(self.address))?;
        stored::release(pages, self.tree()?, queued.stored)?;
        records::delete(pages, self.tree()?, &keys::outbox(id))
    }

    fn reschedule(
        &self,
        pages: &mut dyn WritePages,
        mut queued: Queued,
        unix_seconds: u64,
    ) -> Result<()> {
        schedule::remove(pages, &queued.due(self.address))?;
        queued.due_unix_seconds = unix_seconds;
        schedule::add(pages, &queued.due(self.address))?;
        records::put(
            pages,
            self.tree()?,
            &keys::outbox(queued.redirect.id),
            &queued,
        )
    }

    fn store_unfiled(&mut self, pages: &mut dyn WritePages, message: &NewMessage) -> Result<Entry> {
        let bytes = limits::stored_bytes(message.last_piece.len() as u64);
        disk_space::require(pages, bytes + message.structure.len() as u64)?;
        self.store(pages, message, Flags::default(), ModSeq::default())
    }

    /// No quota stands in its way: the message was accepted, and this is its last place.
    fn return_to_inbox(
        &mut self,
        pages: &mut dyn WritePages,
        queued: Queued,
        notice: &NewMessage,
    ) -> Result<()> {
        let (tree, inbox) = (self.tree()?, self.folder_named(pages, INBOX)?);
        self.check_room(&inbox, 2, 1)?;
        let (modseq, mut entries) = (inbox.next_modseq()?, Vec::new());
        if !queued.is_filed || self.has_stopped_last_copy(pages, &queued)? {
            stored::share(pages, tree, queued.stored)?;
            for mut other in all(pages, tree)? {
                if other.stored.0 == queued.stored.0 {
                    other.is_filed = true;
                    records::put(pages, tree, &keys::outbox(other.redirect.id), &other)?;
                }
            }
            entries.push(queued.entry());
        }
        entries.push(self.store_unfiled(pages, notice)?);
        let mut edit = FolderEdit::new(tree, inbox, modseq);
        for entry in entries {
            edit.add(
                pages,
                Entry {
                    modseq,
                    saved_unix_seconds: self.saving_unix_seconds,
                    id_salt: self.id_salt,
                    ..entry
                },
            )?;
        }
        edit.finish(pages, &mut self.header)?;
        self.save(pages)?;
        self.unqueue(pages, queued.redirect.id)
    }
}

/// Whether the change is only a step in sending a queued redirect. Those touch no folder.
pub(crate) fn sends_queued(
    pages: &mut dyn ReadPages,
    account: &Address,
    change: &Change,
) -> Result<bool> {
    Ok(match change {
        Change::EditOutbox { step, .. } => !matches!(step, OutboxStep::Return { .. }),
        &Change::NoteSending { id, .. } => match Mailbox::find(pages, account)? {
            Some(mailbox) => mailbox.queued(pages, id)?.is_some(),
            None => false,
        },
        _ => false,
    })
}

/// `mailbox` is absent if the account is gone.
pub(crate) fn edit(
    pages: &mut dyn WritePages,
    account: &Address,
    mailbox: Option<Mailbox>,
    id: SendingId,
    step: &OutboxStep,
) -> Result<()> {
    if let &OutboxStep::Postpone {
        due: unix_seconds, ..
    } = step
    {
        let account = account.clone();
        let due = DueRedirect {
            unix_seconds,
            id,
            account,
        };
        if !schedule::take(pages, &due)? {
            return Err(Refusal::NoSuchMessage.into());
        }
    }
    let Some(mut mailbox) = mailbox else {
        return Ok(());
    };
    let Some(mut queued) = mailbox.queued(pages, id)? else {
        return Ok(());
    };
    match step {
        &OutboxStep::Postpone { unix_seconds, .. } => {
            let since = *queued
                .redirect
                .since_unix_seconds
                .get_or_insert(unix_seconds);
            mailbox.reschedule(pages, queued, next_try(since, unix_seconds))
        }
        OutboxStep::HastenIfStopped if mailbox.has_stopped(&queued) => {
            mailbox.reschedule(pages, queued, 0)
        }
        OutboxStep::HastenIfStopped => Ok(()),
        OutboxStep::Remove => mailbox.unqueue(pages, id),
        OutboxStep::Return { .. } if queued.is_expendable => mailbox.unqueue(pages, id),
        OutboxStep::Return { notice } => mailbox.return_to_inbox(pages, queued, notice),
    }
}

fn next_try(since: u64, now: u64) -> u64 {
    let pause = (now.saturating_sub(since) / 2).clamp(MIN_PAUSE_SECONDS, MAX_PAUSE_SECONDS);
    now.saturating_add(pause)
}
