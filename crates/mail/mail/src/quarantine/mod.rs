//! Sets aside the mailboxes that need a page which no source can supply (I8).
//!
//! A page is *lost* from when repair calls it unrepairable until this copy can read it again. The
//! serving active finds each lost page's owner, and keeps both in the database's ledger. A mailbox
//! that owns one is read-only. Repair goes on trying all the while, so quarantine ends by itself.
//! A page that all mailboxes need, and that holds nothing of any, is made anew instead.
//! So is one that holds only deleted mail, or that nothing refers to: see `write_offs`.

pub(crate) mod giving_up;
pub(crate) mod ledger;
pub(crate) mod owners;
mod register;
pub(crate) mod renewal;
mod report;
mod tasks;
#[cfg(test)]
mod tests;
mod write_offs;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use candor_replica::Replica;
use candor_store::{Lsn, PageId, Store};

use crate::Address;
use crate::quarantine::owners::Walk;
use register::Register;
pub use report::{LostPage, MAX_REPORTED, Owner, QuarantineReport, QuarantinedMailbox};
pub(crate) use tasks::Outcome;
use write_offs::WriteOffs;

const REVIEW_EVERY: Duration = Duration::from_millis(250);
/// A review looks at every lost page, so with very many it is done less often.
const REVIEW_REST_A_PAGE: Duration = Duration::from_micros(10);
/// Renewing a bitmap or the drafts wastes some space for good, so a source gets this long to return.
const AWAIT_SOURCE: Duration = Duration::from_secs(60);
/// Any more are left to the walk of the whole database.
const MAX_SUSPECTS: usize = 1024;

/// What one active knows in one epoch.
#[derive(Default)]
pub(crate) struct Quarantine {
    register: Register,
    /// Where to go on in the ledger. Nothing may be changed until all of it is read.
    loading: Option<Vec<u8>>,
    /// The pages about which the ledger is out of date.
    unsaved: BTreeSet<PageId>,
    /// The pages that may have become sound or free.
    to_recheck: Vec<PageId>,
    /// When to make each of the shared pages anew.
    renew_at: BTreeMap<PageId, Duration>,
    to_renew: Vec<PageId>,
    write_offs: WriteOffs,
    /// Lost pages of uploads. One that no message has claimed is given up, and its sender tries again.
    in_uploads: Vec<(PageId, Address, Vec<u8>)>,
    /// Derived data that has a lost page, and is to be given up.
    in_derived: Vec<owners::Derived>,
    /// Mailboxes that probably own a lost page. They are searched first, and are read-only meanwhile.
    suspects: BTreeMap<Address, Walk>,
    search: Option<Search>,
    next_review: Duration,
    /// When to look again for the owners that were hidden.
    next_search: Duration,
    /// In leaves, since the last tick.
    work: usize,
}

/// One walk of the whole database.
struct Search {
    walk: Walk,
    /// The pages that were lost when it began. It may have passed the owner of a later one.
    sought: Vec<PageId>,
    /// It could not look under a node that will probably be repaired.
    is_worth_repeating: bool,
    /// It has looked under every node so far.
    is_complete: bool,
    /// The pages that an earlier walk did not find and this one has not met, with their versions
    /// when it began.
    unmet: BTreeMap<PageId, Lsn>,
}

impl Quarantine {
    pub fn of_new_active() -> Self {
        Self {
            loading: Some(Vec::new()),
            ..Self::default()
        }
    }

    /// That finds the mailboxes whose accounts are gone.
    pub fn load_again(&mut self) {
        self.loading = Some(Vec::new());
    }

    pub fn is_loaded(&self) -> bool {
        self.loading.is_none()
    }

    pub fn is_idle(&self) -> bool {
        self.is_loaded()
            && self.register.len() == 0
            && self.unsaved.is_empty()
            && self.suspects.is_empty()
    }

    pub fn holds(&self, address: &Address) -> bool {
        self.register.has_mailbox(address) || self.suspects.contains_key(address)
    }

    pub fn holds_tree(&self, root: PageId) -> bool {
        self.register.has_root(root)
    }

    /// Whether it is no use waiting for a damaged page.
    pub fn is_lost(&self, replica: &Replica, page: PageId) -> bool {
        (self.register.contains(page) || replica.unrepairable().0.contains(&page))
            && replica.store().damage(page).is_some()
    }

    /// A request of this account needed the lost page. It may yet be a page that all share.
    pub fn blame(&mut self, address: &Address, page: PageId) {
        self.admit(page);
        if self.register.is_sought(page) {
            self.suspect(address.clone());
        }
    }

    /// Its lost pages hold back no later account of that name.
    pub fn note_deletion(&mut self, address: &Address) {
        self.suspects.remove(address);
        self.note_released(self.register.pages_of(address));
    }

    /// The mail that had these lost pages has been deleted.
    pub fn note_released(&mut self, pages: impl IntoIterator<Item = PageId>) {
        for page in pages {
            self.assign(page, Owner::DeletedMail);
        }
    }

    /// A long change has ended, and may have deleted the mail that had the mailbox's lost pages.
    pub fn search_again(&mut self, address: &Address) {
        if !self.register.has_mailbox(address) {
            return;
        }
        for page in self.register.pages_of(address) {
            self.register.remove(page);
            self.register.unowned.insert(page);
        }
        (self.suspects).insert(address.clone(), Walk::of_account(address.clone()));
    }

    pub fn lists(&self, page: PageId) -> bool {
        self.register.contains(page)
    }

    fn suspect(&mut self, address: Address) {
        if self.suspects.len() < MAX_SUSPECTS {
            let entry = self.suspects.entry(address);
            entry.or_insert_with_key(|address| Walk::of_account(address.clone()));
        }
    }

    pub fn tick(&mut self, replica: &Replica, now: Duration) {
        self.work = 0;
        let unrepairable = replica.unrepairable().0;
        if now < self.next_review || !self.is_loaded() || !self.to_recheck.is_empty() {
            return;
        }
        let store = replica.store();
        for &page in unrepairable {
            if store.damage(page).is_some() {
                self.admit(page);
            }
        }
        // A new active has found no damage yet, so it reads every page that the ledger lists.
        let may_have_changed = self.register.iter().filter(|&(page, owner)| {
            !matches!(owner, Some(Owner::Mailbox { .. })) || store.damage(page).is_none()
        });
        self.to_recheck = may_have_changed.map(|(page, _)| page).collect();
        self.plan_renewals(now);
        self.write_offs.plan(replica, &mut self.register, now);
        self.next_review = now + REVIEW_EVERY + REVIEW_REST_A_PAGE * self.register.len() as u32;
    }

    fn plan_renewals(&mut self, now: Duration) {
        for (page, owner) in self.register.iter() {
            let wait = match owner {
                Some(Owner::SpaceSummary | Owner::Receipts) => Duration::ZERO,
                Some(Owner::SpaceBitmap | Owner::Drafts) => AWAIT_SOURCE,
                _ => continue,
            };
            self.renew_at.entry(page).or_insert(now + wait);
        }
        let due = self.renew_at.iter().filter(|&(_, &at)| at <= now);
        self.to_renew = due.map(|(&page, _)| page).collect();
    }

    fn admit(&mut self, page: PageId) {
        if !self.register.contains(page) {
            match crate::quarantine::owners::fixed_owner(page) {
                Some(owner) => self.assign(page, owner),
                None => drop(self.register.unowned.insert(page)),
            }
        }
    }

    fn assign(&mut self, page: PageId, owner: Owner) {
        self.register.assign(page, owner);
        self.unsaved.insert(page);
    }

    fn lift(&mut self, page: PageId) {
        self.renew_at.remove(&page);
        self.write_offs.forget(page);
        if page == crate::quarantine::ledger::TREE.root() {
            (self.unsaved).extend(self.register.iter().map(|(page, _)| page));
        }
        let Some(owner) = self.register.remove(page) else {
            return;
        };
        self.unsaved.insert(page);
        // The page may have been hiding others.
        self.next_search = Duration::ZERO;
        if let Some(search) = &mut self.search {
            search.is_worth_repeating = true;
        }
        if let Owner::Mailbox { address, .. } = owner
            && !self.register.has_mailbox(&address)
            && self.register.seeks_any()
        {
            self.suspect(address);
        }
    }

    pub fn owner(&self, page: PageId) -> Option<&Owner> {
        self.register.owner(page)
    }

    pub fn report(&self, store: &Store) -> QuarantineReport {
        self.register.report(store)
    }
}
