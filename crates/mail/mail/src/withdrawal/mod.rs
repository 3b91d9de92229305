//! Takes a message out of sight, and puts it back: journal/withdrawing-mail.md.
//!
//! A withdrawn entry joins its account's [`hidden`](crate::transfer::hidden) mail, with its reference to
//! the stored message. Nothing destroys it there, but the deletion of the account.

pub(crate) mod index;
mod indexing;
mod message_keys;
mod search;

use candor_store::{ReadPages, WritePages};
use candor_tree::Tree;

use crate::account::directory;
use crate::account::mailbox::Mailbox;
use crate::folder::folder_edit::FolderEdit;
use crate::folder::rows::Rows;
use crate::folder::validity;
use crate::job::{Result, Stop};
use crate::schema::{FolderState, Hidden, keys, level, records};
use crate::transfer::hidden;
use crate::{Address, Answer, FolderId, HiddenId, MessageKey, Uid, UidSet, summaries};
use crate::{MAX_WITHDRAWN_AT_ONCE, WITHDRAWAL_LEVEL, WithdrawalChange, WithdrawalQuery};
pub(crate) use message_keys::key_of;

/// As in a linear congruential generator, a mark does not repeat when one key, which is odd, is added again and again.
const MARK_FACTOR: u32 = 1_664_525;

pub(crate) fn query(
    pages: &mut dyn ReadPages,
    address: &Address,
    query: &WithdrawalQuery,
) -> Result<Answer> {
    Ok(Answer::Withdrawal(Box::new(match query {
        WithdrawalQuery::Copies(search) => Mailbox::open(pages, address)?.search(pages, search)?,
        WithdrawalQuery::Unindexed { after } => indexing::unindexed(pages, after.as_ref())?,
    })))
}

pub(crate) fn apply<'a>(
    pages: &mut dyn WritePages,
    open: &dyn Fn(&mut dyn WritePages) -> Result<Mailbox<'a>>,
    change: &WithdrawalChange,
) -> Result<Answer> {
    require_level(pages)?;
    match change {
        WithdrawalChange::Withdraw { key, folder, uids } => {
            let withdrawn = open(pages)?.withdraw(pages, *key, *folder, uids)?;
            Ok(Answer::Expunged(withdrawn))
        }
        &WithdrawalChange::Reinstate { key, id } => open(pages)?.reinstate(pages, key, id),
        WithdrawalChange::Index(accounts) => indexing::step(pages, accounts).map(Answer::Indexed),
        WithdrawalChange::Fence => Ok(Answer::Done),
    }
}

pub(crate) fn require_level(pages: &mut dyn ReadPages) -> Result<()> {
    match level::allows(pages, WITHDRAWAL_LEVEL)? {
        true => Ok(()),
        false => Err(Stop::invalid("run `candor upgrade finish` first")),
    }
}

fn has_folder(pages: &mut dyn ReadPages, tree: Tree, id: FolderId) -> Result<bool> {
    Ok(tree.get(pages, &keys::folder(id))?.is_some())
}

impl Mailbox<'_> {
    fn withdraw(
        &mut self,
        pages: &mut dyn WritePages,
        key: MessageKey,
        id: FolderId,
        uids: &[Uid],
    ) -> Result<UidSet> {
        if uids.len() > MAX_WITHDRAWN_AT_ONCE {
            return Err(Stop::over_limit("too many messages are withdrawn at once"));
        }
        let (folder, mut taken) = (self.folder(pages, id)?, Vec::new());
        let Some(tree) = self.tree else {
            return Ok(UidSet::new());
        };
        let mut rows = Rows::new(tree, &folder);
        for uid in UidSet::from_iter(uids.iter().map(|it| it.0))
            .iter()
            .map(Uid)
        {
            if let Some(entry) = rows.get(pages, uid)?
                && key_of(pages, tree, entry.stored)? == Some(key)
            {
                taken.push((uid, entry));
            }
        }
        let withdrawn = UidSet::from_iter(taken.iter().map(|it| it.0.0));
        summaries::forget(pages, self.address, id, Some(&withdrawn))?;
        let name = self.name_of(pages, id)?;
        let mut edit = FolderEdit::new(tree, folder, folder.next_modseq()?);
        for (uid, entry) in taken {
            edit.remove(pages, uid, &entry)?;
            let hidden_id = HiddenId::withdrawn(id, uid, entry.stored.0);
            hidden::keep(pages, tree, hidden_id, &name, entry)?;
        }
        edit.finish(pages, &mut self.header)?;
        self.save(pages)?;
        if !withdrawn.is_empty() {
            self.mark_withdrawal(pages, key)?;
        }
        Ok(withdrawn)
    }

    /// A restore reads only the mailboxes whose mark has changed. A count would not tell two histories apart.
    fn mark_withdrawal(&self, pages: &mut dyn WritePages, key: MessageKey) -> Result<()> {
        let mut listing = directory::require(pages, self.address)?;
        let earlier = listing.withdrawals.wrapping_mul(MARK_FACTOR);
        listing.withdrawals = earlier.wrapping_add(u32::from_le_bytes(key.short()));
        directory::put(pages, self.address, &listing)
    }

    /// It heeds no quota: the owner had the message, and must not lose it to an operator's mistake.
    fn reinstate(
        &mut self,
        pages: &mut dyn WritePages,
        key: MessageKey,
        id: HiddenId,
    ) -> Result<Answer> {
        let hidden = self.hidden(pages, id)?.filter(|_| id.is_withdrawn());
        let Some(Hidden { folder, mut entry }) = hidden else {
            return Ok(Answer::Done);
        };
        let tree = self.tree()?;
        if key_of(pages, tree, entry.stored)? != Some(key) {
            return Ok(Answer::Done);
        }
        let folder = self.folder_to_return_to(pages, id.folder, &folder)?;
        self.check_room(&folder, 1, 1)?;
        records::delete(pages, tree, &id.key())?;
        entry.saved_unix_seconds = self.saving_unix_seconds;
        let mut edit = FolderEdit::new(tree, folder, folder.next_modseq()?);
        let uid = edit.add(pages, entry)?;
        edit.finish(pages, &mut self.header)?;
        self.save(pages)?;
        let uid_validity = validity::original(&folder);
        Ok(Answer::Appended { uid_validity, uid })
    }

    /// The one that it left, even if that has been renamed. Or else one with the name that it had.
    fn folder_to_return_to(
        &mut self,
        pages: &mut dyn WritePages,
        id: FolderId,
        name: &str,
    ) -> Result<FolderState> {
        if has_folder(pages, self.tree()?, id)? {
            return self.folder(pages, id);
        }
        self.folder_named_or_made(pages, name)
    }
}
