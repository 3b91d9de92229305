//! What a restore compares, to find a new holder, a script that was switched off or mail that was withdrawn since.

use std::ops::Bound;

use candor_tree::{KeyRange, Tree, join};

use super::{Answered, Offline};
use crate::account::{directory, former};
use crate::schema::keys::HIDDEN;
use crate::schema::{StoredId, records};
use crate::withdrawal::key_of;
use crate::{AccountId, Address, FolderId, HiddenId, MessageKey, Uid};

const LISTED_AT_ONCE: usize = 64;

/// Each changes with every order of its kind. Reading them reads no mailbox.
#[derive(Clone, Copy)]
pub struct OrderMarks {
    pub scripts_off: u32,
    pub withdrawals: u32,
    /// The account itself, or the deleted one from which `user restore` has made it.
    pub owner: AccountId,
}

impl Offline {
    pub fn order_marks(&self, account: &Address) -> Answered<OrderMarks> {
        let listing = self.attempt(|pages| directory::require(pages, account))?;
        let id = listing.first_incarnation().account_id();
        let line = self.attempt(|pages| former::line(pages, account))?;
        Ok(OrderMarks {
            owner: if line.contains(&id) { line[0] } else { id },
            scripts_off: listing.scripts_off,
            withdrawals: listing.withdrawals,
        })
    }

    /// The next few of the account's withdrawn copies. None means the end.
    pub fn withdrawn(
        &self,
        account: &Address,
        after: Option<HiddenId>,
    ) -> Answered<Vec<(HiddenId, Option<MessageKey>)>> {
        self.attempt(|pages| {
            let Some(tree) = directory::require(pages, account)?.root.map(Tree::at) else {
                return Ok(Vec::new());
            };
            let lowest = HiddenId::withdrawn(FolderId(0), Uid(0), 0);
            let start = after.unwrap_or(lowest).key();
            let end = join(&[&[HIDDEN], &(lowest.due + 1).to_be_bytes()]);
            let bounds = (Bound::Excluded(&start[..]), Bound::Excluded(&end[..]));
            let mut found = Vec::new();
            for key in records::keys(pages, tree, KeyRange::new(bounds), LISTED_AT_ONCE)? {
                let id = HiddenId::parse(&key)?;
                found.push((id, key_of(pages, tree, StoredId(id.stored))?));
            }
            Ok(found)
        })
    }
}
