//! Decides and carries out all that the scripts of an account's addresses want for one message.
//!
//! A transaction cannot undo a part of itself. So all is weighed first, and then written.

use std::collections::BTreeSet;

use candor_store::{ReadPages, WritePages};

use crate::account::limits;
use crate::account::mailbox::Mailbox;
use crate::folder::names::new_name;
use crate::job::{Result, Stop, Time};
use crate::message::append::checked_bytes;
use crate::message::flags;
use crate::outbox::Outgoing;
use crate::schema::keys::NameList;
use crate::schema::{Charge, Tally, level};
use crate::{
    Choice, DELIVERY_LEVEL, Delivered, Delivery, Filing, MAX_SEEN_NOTES, NewMessage, Refusal,
    SEPARATOR, Wish, canonical_name,
};

/// The folders that some filings would create, and the account's counts with them.
#[derive(Clone)]
struct NewFolders {
    names: BTreeSet<String>,
    folders: Tally,
    subscriptions: Tally,
}

impl Mailbox<'_> {
    pub fn deliver(
        mut self,
        pages: &mut dyn WritePages,
        delivery: &Delivery,
        now: Time,
    ) -> Result<Delivered> {
        if !level::allows(pages, DELIVERY_LEVEL)? {
            return Err(Stop::invalid("run `candor upgrade finish` first"));
        }
        self.require_no_stop_since(&delivery.wishes)?;
        self.ensure_tree(pages)?;
        let mut delivered = Delivered {
            choices: vec![Choice::AsWished; delivery.wishes.len()],
            uids: Vec::new(),
        };
        if delivery.wishes.iter().any(Wish::needs_message) {
            let message = (delivery.message.as_ref())
                .ok_or_else(|| Stop::invalid("a delivery lacks its message"))?;
            let choices = self.choose(pages, delivery, message)?;
            let mut redirects = Vec::new();
            for wish in delivery.accepted(&choices) {
                let outgoing = |it| Outgoing::due_now(it, wish, now);
                redirects.extend(wish.redirects.iter().map(outgoing));
            }
            // Of two with one id the first is queued, and it must be the one that keeps the message.
            redirects.sort_by_key(|it| it.fallback_flags.is_none());
            let copies = delivery.copies(&choices);
            let uids = self.file(pages, &copies, &redirects, message, now.timeline)?;
            delivered = Delivered { choices, uids };
        }
        let accepted = Vec::from_iter(delivery.accepted(&delivered.choices));
        for wish in &accepted {
            for letter in &wish.letters {
                self.queue_letter(pages, letter, wish, now)?;
            }
        }
        if accepted.len() == delivery.wishes.len() {
            for note in delivery.seen.iter().take(MAX_SEEN_NOTES) {
                self.note_seen(pages, note.id, note.unix_seconds, note.kept_seconds)?;
            }
        }
        self.save(pages).map(|()| delivered)
    }

    fn choose(
        &self,
        pages: &mut dyn ReadPages,
        delivery: &Delivery,
        message: &NewMessage,
    ) -> Result<Vec<Choice>> {
        let (mut new_folders, mut has_folders) = (self.no_new_folders(), Vec::new());
        for wish in &delivery.wishes {
            let mut with_wish = new_folders.clone();
            let checked = self.check_folders(pages, &wish.filings, &mut with_wish);
            let is_possible = lasting_refusal(checked)?.is_none();
            if is_possible {
                new_folders = with_wish;
            }
            has_folders.push(is_possible);
        }
        let mut reason = Refusal::OverQuota;
        for choices in delivery.plans(&has_folders) {
            let checked = self.check_copies(pages, &delivery.copies(&choices), message);
            match lasting_refusal(checked)? {
                None => return Ok(choices),
                Some(refusal) => reason = refusal,
            }
        }
        Ok(delivery.plan_without_copies(&reason))
    }

    fn no_new_folders(&self) -> NewFolders {
        NewFolders {
            names: BTreeSet::new(),
            folders: self.header.folders,
            subscriptions: self.header.subscriptions,
        }
    }

    fn check_copies(
        &self,
        pages: &mut dyn ReadPages,
        copies: &[Filing],
        message: &NewMessage,
    ) -> Result<()> {
        self.check_folders(pages, copies, &mut self.no_new_folders())?;
        let (mail_bytes, structure_bytes) = (checked_bytes(message)?, message.structure.len());
        let charges = copies.iter().map(|it| Charge {
            mail_bytes,
            overhead_bytes: limits::overhead_bytes(structure_bytes as u32, &it.flags),
        });
        self.require_room(charges.fold(Charge::default(), Charge::plus))
    }

    /// Refuses unless each folder takes a message with those flags, or can be created.
    fn check_folders(
        &self,
        pages: &mut dyn ReadPages,
        filings: &[Filing],
        new: &mut NewFolders,
    ) -> Result<()> {
        for filing in filings {
            flags::checked(&filing.flags)?;
            let name = canonical_name(&filing.folder);
            if new.names.contains(&name) {
                continue;
            }
            if filing.creates.is_none() || self.named(pages, &name)?.is_some() {
                self.folder_for_arrival(pages, &name)?;
                continue;
            }
            let name = new_name(&name)?;
            for (end, _) in name.match_indices(SEPARATOR) {
                let parent = &name[..end];
                if !self.is_in_hierarchy(pages, parent)? && new.names.insert(parent.into()) {
                    new.folders.add(NameList::Folders, parent)?;
                }
            }
            new.folders.add(NameList::Folders, &name)?;
            let subscription = NameList::Subscriptions.key(&name);
            if self.tree()?.get(pages, &subscription)?.is_none() {
                new.subscriptions.add(NameList::Subscriptions, &name)?;
            }
            new.names.insert(name);
        }
        Ok(())
    }
}

/// A refusal that may pass stops the whole delivery, which then comes again.
fn lasting_refusal(checked: Result<()>) -> Result<Option<Refusal>> {
    match checked {
        Err(Stop::Refused(refusal)) if !refusal.is_temporary() => Ok(Some(refusal)),
        other => other.map(|()| None),
    }
}
