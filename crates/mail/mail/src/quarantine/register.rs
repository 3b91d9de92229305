//! The lost pages in memory, by page and by mailbox.

use std::collections::{BTreeMap, BTreeSet};

use candor_store::{PageId, Store};

use super::report::{LostPage, MAX_PAGES_A_MAILBOX, MAX_REPORTED};
use super::report::{Owner, QuarantineReport, QuarantinedMailbox};
use crate::Address;

#[derive(Default)]
pub(super) struct Register {
    /// Each lost page is in just one of these two.
    owned: BTreeMap<PageId, Owner>,
    pub unowned: BTreeSet<PageId>,
    /// Those of `owned` whose owner is `Hidden`.
    pub hidden: BTreeSet<PageId>,
    mailboxes: BTreeMap<Address, BTreeSet<PageId>>,
    /// The roots of their trees.
    roots: BTreeSet<PageId>,
}

impl Register {
    pub fn len(&self) -> usize {
        self.owned.len() + self.unowned.len()
    }

    pub fn contains(&self, page: PageId) -> bool {
        self.owned.contains_key(&page) || self.unowned.contains(&page)
    }

    pub fn owner(&self, page: PageId) -> Option<&Owner> {
        self.owned.get(&page)
    }

    pub fn is_sought(&self, page: PageId) -> bool {
        self.unowned.contains(&page) || self.hidden.contains(&page)
    }

    pub fn seeks_any(&self) -> bool {
        !self.unowned.is_empty() || !self.hidden.is_empty()
    }

    pub fn has_mailbox(&self, address: &Address) -> bool {
        self.mailboxes.contains_key(address)
    }

    pub fn pages_of(&self, address: &Address) -> BTreeSet<PageId> {
        self.mailboxes.get(address).cloned().unwrap_or_default()
    }

    pub fn has_root(&self, page: PageId) -> bool {
        self.roots.contains(&page)
    }

    pub fn iter(&self) -> impl Iterator<Item = (PageId, Option<&Owner>)> {
        let owned = self.owned.iter().map(|(&page, owner)| (page, Some(owner)));
        owned.chain(self.unowned.iter().map(|&page| (page, None)))
    }

    pub fn assign(&mut self, page: PageId, owner: Owner) {
        self.remove(page);
        match &owner {
            Owner::Mailbox { address, root } => {
                let pages = self.mailboxes.entry(address.clone()).or_default();
                pages.insert(page);
                self.roots.insert(*root);
            }
            Owner::Hidden => drop(self.hidden.insert(page)),
            _ => {}
        }
        self.owned.insert(page, owner);
    }

    pub fn remove(&mut self, page: PageId) -> Option<Owner> {
        self.unowned.remove(&page);
        self.hidden.remove(&page);
        let owner = self.owned.remove(&page)?;
        if let Owner::Mailbox { address, root } = &owner
            && let Some(pages) = self.mailboxes.get_mut(address)
            && pages.remove(&page)
            && pages.is_empty()
        {
            self.mailboxes.remove(address);
            self.roots.remove(root);
        }
        Some(owner)
    }

    pub fn report(&self, store: &Store) -> QuarantineReport {
        let mailbox = |(address, pages): (&Address, &BTreeSet<PageId>)| QuarantinedMailbox {
            address: address.clone(),
            page_count: pages.len() as u64,
            pages: pages.iter().copied().take(MAX_PAGES_A_MAILBOX).collect(),
        };
        let page = |(page, owner): (PageId, Option<&Owner>)| LostPage {
            page,
            owner: owner.cloned(),
            damage: store.damage(page).map(|fault| fault.damage.to_string()),
        };
        let is_shared = |(_, owner): &(PageId, Option<&Owner>)| {
            !matches!(
                owner,
                None | Some(Owner::Mailbox { .. } | Owner::Hidden | Owner::DeletedMail)
            )
        };
        let (shared, others) = (self.iter(), self.iter());
        let pages = (shared.filter(is_shared)).chain(others.filter(|it| !is_shared(it)));
        let mailboxes = self.mailboxes.iter().take(MAX_REPORTED);
        QuarantineReport {
            mailbox_count: self.mailboxes.len() as u64,
            page_count: self.len() as u64,
            mailboxes: mailboxes.map(mailbox).collect(),
            pages: pages.take(MAX_REPORTED).map(page).collect(),
        }
    }
}
