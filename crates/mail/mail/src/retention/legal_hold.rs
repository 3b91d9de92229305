//! A held account destroys no mail. An entry that would go joins its [`hidden`]
//! mail instead, with its reference to the stored message, and none of that expires.
//!
//! A forcing or a restore may undo a hold. So until the accounts are confirmed, every account keeps its mail,
//! unless it is known to have lost no hold.

use candor_store::{ReadPages, WritePages};
use candor_tree::Tree;

use crate::account::mailbox::Mailbox;
use crate::account::{directory, disk_space, doubt, limits};
use crate::folder::names;
use crate::job::meter::WriteMeter;
use crate::job::{Result, Stop, Time};
use crate::message::{adjacent, flags};
use crate::schema::keys::NameList;
use crate::schema::records;
use crate::schema::{Action, Advance, Entry, LegalHold, Listing, Named, Plan};
use crate::transfer::{expiry, hidden};
use crate::{
    Address, Answer, FolderId, HiddenId, ModSeq, NewMessage, Uid, UidValidity, canonical_name,
};

/// A kept entry's key and fixed fields. Its folder's name comes on top.
const KEPT_ENTRY_BYTES: u64 = 80;
/// Of writing one, in the units of a meter.
const KEEP_WORK: usize = 4;

impl Listing {
    pub fn held_since(&self) -> Option<u64> {
        let hold = self
            .legal_hold
            .filter(|it| it.ends_served_seconds.is_none());
        hold.map(|it| it.since_unix_seconds)
    }

    /// When that hidden message may be destroyed, in the account's seconds served.
    pub fn hidden_due(&self, id: HiddenId) -> Option<u64> {
        if id.is_withdrawn() {
            return None;
        }
        let end_of_hold = self
            .legal_hold
            .map_or(Some(0), |it| it.ends_served_seconds)?;
        Some(end_of_hold.max(if id.is_kept_by_hold() { 0 } else { id.due }))
    }

    pub fn require_no_hold(&self) -> Result<()> {
        match self.held_since() {
            None => Ok(()),
            Some(_) => Err(Stop::invalid(
                "the account is under a legal hold; see `candor hold`",
            )),
        }
    }
}

/// It opens no mailbox, so neither a quarantine nor a long change stands in its way.
pub(crate) fn place(pages: &mut dyn WritePages, address: &Address, now: Time) -> Result<()> {
    let mut listing = directory::require(pages, address)?;
    listing.legal_hold = Some(LegalHold {
        since_unix_seconds: listing.held_since().unwrap_or(now.unix_seconds),
        ends_served_seconds: None,
    });
    directory::put(pages, address, &listing)
}

pub(crate) fn release(pages: &mut dyn WritePages, address: &Address, now: Time) -> Result<()> {
    let mut listing = directory::require(pages, address)?;
    let Some(since_unix_seconds) = listing.held_since() else {
        return Ok(());
    };
    let end = expiry::schedule(pages, address, now)?;
    listing.legal_hold = Some(LegalHold {
        since_unix_seconds,
        ends_served_seconds: Some(listing.arrival.served_seconds(end)),
    });
    directory::put(pages, address, &listing)
}

/// A change that takes many steps decides once, as it begins, whether it keeps what it removes.
impl Mailbox<'_> {
    /// What it keeps only out of doubt is destroyed once that has ended, unless it is held by then.
    fn decide_to_keep(&self, pages: &mut dyn WritePages, now: Time) -> Result<bool> {
        if self.is_under_legal_hold {
            return Ok(true);
        }
        let may_be_held = now.may_lack_holds && !doubt::are_confirmed(pages, now.timeline)?;
        if may_be_held {
            let soon = expiry::served_seconds(pages, now)?.saturating_add(1);
            expiry::schedule_at(pages, self.address, soon, now)?;
        }
        Ok(may_be_held)
    }

    pub fn start_of_expunge(
        &self,
        pages: &mut dyn WritePages,
        plan: &Plan,
        now: Time,
    ) -> Result<Advance> {
        assert!(matches!(plan.action, Action::Expunge));
        if plan.uids.is_empty() || !self.decide_to_keep(pages, now)? {
            return Ok(Advance::default());
        }
        let name = self.name_of(pages, plan.folder)?;
        self.keeping(pages, name, plan.uids.len())
    }

    /// Before the folder loses its name.
    pub fn start_of_removal(
        &self,
        pages: &mut dyn WritePages,
        name: &str,
        now: Time,
    ) -> Result<Advance> {
        let name = canonical_name(name);
        if let Some(named) = self.named(pages, &name)?
            && self.decide_to_keep(pages, now)?
        {
            let messages = self.folder(pages, named.id)?.messages;
            return self.keeping(pages, name, messages);
        }
        Ok(Advance::default())
    }

    pub fn keep_again(
        &mut self,
        pages: &mut dyn WritePages,
        folder: &str,
        message: &NewMessage,
    ) -> Result<Answer> {
        if !self.is_under_legal_hold {
            return Err(Stop::invalid("the account is under no legal hold"));
        }
        self.store_hidden(pages, folder, message, HiddenId::kept_by_hold)
    }

    /// For a message that a restore brings, and that no session may see. `id` says of which kind it is.
    pub fn store_hidden(
        &mut self,
        pages: &mut dyn WritePages,
        folder: &str,
        message: &NewMessage,
        id: fn(FolderId, Uid, u64) -> HiddenId,
    ) -> Result<Answer> {
        let (name, flags) = (names::new_name(folder)?, flags::checked(&message.flags)?);
        disk_space::require(pages, limits::stored_bytes(message.step_bytes() as u64))?;
        let tree = self.ensure_tree(pages)?;
        let entry = self.store(pages, message, flags, ModSeq(1))?;
        let id = id(FolderId(0), Uid(0), entry.stored.0);
        hidden::keep(pages, tree, id, &name, entry)?;
        self.save(pages)?;
        let (uid_validity, uid) = (UidValidity(0), Uid(0));
        Ok(Answer::Appended { uid_validity, uid })
    }

    pub fn name_of(&self, pages: &mut dyn ReadPages, id: FolderId) -> Result<String> {
        let mut cursor = self.tree()?.forward(NameList::Folders.all());
        while let Some((key, value)) = cursor.next(pages)? {
            if records::decode::<Named>(key, value)?.id == id {
                return NameList::parse(key);
            }
        }
        Err(Stop::broken("a folder has no name"))
    }

    /// Such a change frees nothing, so a full disk refuses it. A small one that keeps mail only out
    /// of doubt is exempt, as a small MOVE is.
    fn keeping(&self, pages: &mut dyn WritePages, name: String, messages: u64) -> Result<Advance> {
        let disk_bytes = messages.saturating_mul(KEPT_ENTRY_BYTES + name.len() as u64);
        let is_exempt = !self.is_under_legal_hold && disk_bytes <= disk_space::STEP_BYTES;
        if !is_exempt {
            disk_space::require_for_entries(pages, disk_bytes)?;
        }
        Ok(Advance {
            kept_from: Some(name),
            ..Advance::admitted(if is_exempt { 0 } else { disk_bytes })
        })
    }
}

/// For entries that leave their folder for good: keeps them if they are `kept_from` a folder of some
/// name, or else releases their messages. Returns how many it has got to, which is at least one.
pub(crate) fn keep_or_release(
    pages: &mut WriteMeter,
    tree: Tree,
    (folder, kept_from): (FolderId, Option<&str>),
    rows: &[(Uid, Entry)],
) -> Result<usize> {
    let Some(name) = kept_from else {
        let stored = Vec::from_iter(rows.iter().map(|(_, entry)| entry.stored));
        return adjacent::release(pages, tree, &stored);
    };
    for (uid, entry) in rows {
        pages.charge(KEEP_WORK);
        let id = HiddenId::kept_by_hold(folder, *uid, entry.stored.0);
        hidden::keep(pages, tree, id, name, entry.clone())?;
    }
    Ok(rows.len())
}
