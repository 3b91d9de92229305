//! Puts redirects and letters into an account's outbox, in the transaction of their delivery.

use std::collections::HashSet;

use bytes::Bytes;
use candor_store::{Epoch, WritePages};

use super::{all, next_try, schedule};
use crate::account::disk_space;
use crate::account::mailbox::Mailbox;
use crate::job::{Result, Time};
use crate::message::stored;
use crate::schema::{Entry, Queued, keys, level, records};
use crate::{
    Flags, InternalDate, Letter, MAX_OUTBOX_BYTES, MAX_OUTBOX_LETTERS, MAX_OUTBOX_REDIRECTS,
    NewMessage, Redirect, Refusal, SeenNote, Wish,
};

/// Its record and its entry in the schedule, with the usual addresses.
const REDIRECT_BYTES: u64 = 512;
/// More are not remembered for a message that may return, since each queueing reads all the records.
const MAX_FALLBACK_KEYWORD_BYTES: usize = 512;

/// A redirect or a letter that is to be queued.
pub(crate) struct Outgoing<'a> {
    envelope: &'a Redirect,
    due_unix_seconds: u64,
    /// The flags with which its message goes to INBOX if it is given up. With `None` it is only dropped.
    pub fallback_flags: Option<Flags>,
    is_of_site: bool,
}

impl<'a> Outgoing<'a> {
    pub fn due_now(envelope: &'a Redirect, wish: &Wish, now: Time) -> Self {
        let mut fallback_flags = wish.fallback.as_ref().map(|it| it.flags.clone());
        if let Some(flags) = &mut fallback_flags
            && (flags.keyword_bytes() > MAX_FALLBACK_KEYWORD_BYTES
                || crate::message::flags::checked(flags).is_err())
        {
            *flags = Flags::default();
        }
        Self {
            envelope,
            // Whichever of the two clocks is ahead, it does not wait.
            due_unix_seconds: (envelope.since_unix_seconds.unwrap_or(0)).min(now.unix_seconds),
            fallback_flags,
            is_of_site: wish.origin.site_sendings.contains(&envelope.id),
        }
    }

    /// For [`crate::Change::File`]. Its sender has already tried one that has a time.
    pub fn put_off(envelope: &'a Redirect) -> Self {
        Self {
            envelope,
            due_unix_seconds: (envelope.since_unix_seconds).map_or(0, |it| next_try(it, it)),
            fallback_flags: Some(Flags::default()),
            is_of_site: false,
        }
    }
}

impl Mailbox<'_> {
    /// `filed` is the message's entry in a folder, if it has one. One with \Deleted will not last.
    /// The caller saves the mailbox.
    pub fn queue(
        &mut self,
        pages: &mut dyn WritePages,
        redirects: &[Outgoing],
        message: &NewMessage,
        filed: Option<Entry>,
        timeline: Epoch,
    ) -> Result<()> {
        if redirects.is_empty() {
            return Ok(());
        }
        let is_filed = (filed.as_ref()).is_some_and(|it| !it.flags.has(Flags::DELETED));
        let (tree, mut shared) = (self.tree()?, filed);
        let mut waiting = all(pages, tree)?;
        waiting.retain(|it| !it.is_letter);
        let mut ids = HashSet::<_>::from_iter(waiting.iter().map(|it| it.redirect.id.0));
        let mut bytes: u64 = waiting.iter().map(|it| it.bytes).sum();
        for redirect in redirects {
            let is_full = ids.len() >= MAX_OUTBOX_REDIRECTS || bytes >= MAX_OUTBOX_BYTES;
            // Another address has asked for it, or the mail server has brought the message again.
            if !ids.insert(redirect.envelope.id.0) {
                self.add_fallback(pages, redirect, is_filed)?;
                continue;
            }
            if is_full {
                return Err(Refusal::Unavailable.into());
            }
            let entry = match shared.take() {
                Some(entry) => stored::share(pages, tree, entry.stored).map(|()| entry)?,
                None => self.store_unfiled(pages, message)?,
            };
            let mut queued = self.record_of(redirect, &entry, timeline);
            queued.is_filed |= is_filed;
            self.add_queued(pages, queued)?;
            bytes += entry.bytes;
            shared = Some(entry);
        }
        Ok(())
    }

    /// The entry that waits may be of a delivery that was rejected. It now stands for this one too,
    /// whose message must not be dropped with it.
    fn add_fallback(
        &self,
        pages: &mut dyn WritePages,
        redirect: &Outgoing,
        is_filed: bool,
    ) -> Result<()> {
        let id = redirect.envelope.id;
        if let Some(flags) = redirect.fallback_flags.clone()
            && let Some(waiting) = self.queued(pages, id)?.filter(|it| it.is_expendable)
        {
            let queued = Queued {
                is_expendable: false,
                is_filed,
                system_flags: flags.system,
                keywords: flags.keywords,
                ..waiting
            };
            records::put(pages, self.tree()?, &keys::outbox(id), &queued)?;
        }
        Ok(())
    }

    /// No message waits for a letter. If there is no room for it, it is left out, and so is its note.
    /// The caller saves the mailbox.
    pub fn queue_letter(
        &mut self,
        pages: &mut dyn WritePages,
        letter: &Letter,
        wish: &Wish,
        now: Time,
    ) -> Result<()> {
        let SeenNote {
            id,
            unix_seconds,
            kept_seconds,
        } = letter.once;
        if self.has_seen(pages, id, unix_seconds)?
            || self.queued(pages, letter.envelope.id)?.is_some()
        {
            return Ok(());
        }
        let waiting = all(pages, self.tree()?)?;
        if waiting.iter().filter(|it| it.is_letter).count() >= MAX_OUTBOX_LETTERS {
            return Ok(());
        }
        let message = NewMessage {
            prefix: Bytes::new(),
            uploaded: None,
            last_piece: letter.text.clone(),
            blocks: Vec::new(),
            structure: Bytes::new(),
            flags: Flags::default(),
            date: InternalDate {
                unix_seconds: unix_seconds as i64,
                zone_minutes: 0,
            },
        };
        let entry = self.store_unfiled(pages, &message)?;
        let outgoing = Outgoing {
            fallback_flags: None,
            ..Outgoing::due_now(&letter.envelope, wish, now)
        };
        let queued = Queued {
            is_letter: true,
            ..self.record_of(&outgoing, &entry, now.timeline)
        };
        self.add_queued(pages, queued)?;
        self.note_seen(pages, id, unix_seconds, kept_seconds)
    }

    fn record_of(&self, outgoing: &Outgoing, entry: &Entry, timeline: Epoch) -> Queued {
        let is_expendable = outgoing.fallback_flags.is_none();
        let flags = outgoing.fallback_flags.clone().unwrap_or_default();
        Queued {
            redirect: outgoing.envelope.clone(),
            due_unix_seconds: outgoing.due_unix_seconds,
            is_filed: is_expendable,
            stored: entry.stored,
            bytes: entry.bytes,
            structure_bytes: entry.structure_bytes,
            arrived_unix_seconds: entry.date.unix_seconds as u64,
            timeline: self.arrival.timeline(timeline),
            is_expendable,
            is_letter: false,
            is_of_site: outgoing.is_of_site,
            outbox_stops: self.outbox_stops,
            system_flags: flags.system,
            keywords: flags.keywords,
        }
    }

    fn add_queued(&self, pages: &mut dyn WritePages, mut queued: Queued) -> Result<()> {
        disk_space::require(pages, REDIRECT_BYTES)?;
        queued.is_of_site &= level::allows(pages, crate::INCIDENTS_LEVEL)?;
        let key = keys::outbox(queued.redirect.id);
        records::put(pages, self.tree()?, &key, &queued)?;
        schedule::add(pages, &queued.due(self.address))
    }
}
