//! Giving up what a lost page has taken, at the operator's word: a message, or a range of accounts.

use std::collections::BTreeSet;

use candor_store::{PageId, ReadPages, WritePages};
use candor_tree::value::Value;
use candor_tree::{KeyRange, Tree};

use crate::account::mailbox::Mailbox;
use crate::account::{directory, doubt, graveyard};
use crate::job::{Result, Stop, Time};
use crate::quarantine::ledger;
use crate::quarantine::owners::is_damaged;
use crate::request::would_apply;
use crate::schema::keys::{self, Part};
use crate::schema::tails::{Tail, page_key};
use crate::schema::{Entry, StoredMessage, records};
use crate::{Call, Change, Owner, Refusal, tails};

/// Their trees stay allocated. Nobody knows their addresses, so no recipient is called unknown, and
/// later accounts keep clear of any UIDVALIDITY that they can have had.
pub(crate) fn accounts(
    pages: &mut dyn WritePages,
    page: PageId,
    from: &str,
    now: Time,
) -> Result<()> {
    if directory::TREE.cut_out(pages, from.as_bytes())? != Some(page) {
        return Err(Stop::invalid("that page is no longer lost"));
    }
    graveyard::bury_unknown(pages, now.unix_seconds)?;
    doubt::raise(pages)
}

/// The lost pages of the message, by the large value that has them.
#[derive(Default)]
pub(crate) struct Losses(Vec<(Tree, Vec<u8>, Vec<PageId>)>);

impl Losses {
    /// Before the change. Refuses it if the message is whole. Any other change has none.
    /// Nothing is given up but for a page that is `without_source`.
    pub fn of(
        pages: &mut dyn ReadPages,
        call: &Call,
        change: &Change,
        is_lost: &dyn Fn(PageId) -> bool,
        without_source: &BTreeSet<PageId>,
    ) -> Result<Self> {
        if let Change::GiveUpAccounts { page, .. } = change
            && !without_source.contains(page)
            && is_damaged(pages, *page)?
        {
            return Err(Refusal::Unavailable.into());
        }
        if !change.gives_up_message() || !would_apply(pages, call)? {
            return Ok(Self::default());
        }
        let mailbox = Mailbox::open(pages, &call.request.account)?;
        let entry = match change {
            Change::GiveUp { folder, uid } => {
                let key = keys::entry(mailbox.folder_named(pages, folder)?.id, *uid);
                (mailbox.tree).map_or(Ok(None), |tree| records::get(pages, tree, &key))?
            }
            &Change::GiveUpRedirect { id } => mailbox.queued(pages, id)?.map(|it| it.entry()),
            &Change::GiveUpHidden(id) => mailbox.hidden(pages, id)?.map(|it| it.entry),
            _ => None,
        };
        let (Some(tree), Some(Entry { stored: id, .. })) = (mailbox.tree, entry) else {
            return Ok(Self::default());
        };
        let stored: StoredMessage = records::require(pages, tree, &keys::stored(id, Part::Record))?;
        let own = [Part::Structure, Part::LastPiece].map(|part| keys::stored(id, part));
        let (mut values, mut is_whole, mut may_return) = (Vec::new(), true, true);
        let upload = stored.uploaded.map(|it| keys::upload(it.0));
        let shared = Vec::from_iter(stored.tail.iter().flat_map(Tail::pages).map(page_key));
        for key in own.iter().chain(&upload).chain(&shared) {
            let (mut chunks, mut lost) = (tree.forward(KeyRange::prefix(key)), Vec::new());
            while let Some(chunk) = chunks.next(pages)? {
                let all = Value::new(tree, key).pages_of_chunk(chunk);
                lost.extend(all.into_iter().filter(|&page| is_lost(page)));
            }
            // It can be exported without its structure.
            for &page in lost.iter().filter(|_| *key != own[0]) {
                if may_return && is_damaged(pages, page)? {
                    (is_whole, may_return) = (false, !without_source.contains(&page));
                }
            }
            values.push((tree, key.to_vec(), lost));
        }
        match is_whole {
            true => Err(Stop::invalid("that message needs no lost page")),
            false if may_return => Err(Refusal::Unavailable.into()),
            false => Ok(Self(values)),
        }
    }

    /// After it. Returns the pages that no copy of the message needs any more. The ledger says so in
    /// the same transaction, or the next active would hold the mailbox for them.
    pub fn settle(self, pages: &mut dyn WritePages) -> Result<Vec<PageId>> {
        let mut released = Vec::new();
        for (tree, key, lost) in self.0 {
            if tree.get(pages, &keys::record_of(&key))?.is_none()
                || tails::is_unused_page(pages, Value::new(tree, &key))?
            {
                released.extend(lost);
            }
        }
        for &page in &released {
            ledger::save(pages, page, Some(&Owner::DeletedMail))?;
        }
        Ok(released)
    }
}
