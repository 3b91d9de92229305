//! A page without a source takes the mailboxes that need it, and no others.

use std::time::Duration;

use candor_mail::{MAX_REPORTED, Owner, QuarantineReport};

use super::Path;
use super::account::{ACCOUNTS, address};
use super::world::{Cluster, NODES};

/// Long enough for the active to have walked the whole database.
const SEARCH: Duration = Duration::from_secs(10);

impl Cluster {
    /// As the active sees it.
    pub(super) fn quarantine(&self) -> QuarantineReport {
        let process = self
            .active()
            .and_then(|node| self.nodes[node].process.as_ref());
        process
            .and_then(|it| it.quarantine())
            .expect("a copy serves")
    }

    pub fn quarantined_accounts(&self) -> Vec<usize> {
        let mailboxes = self.quarantine().mailboxes;
        let is_listed =
            |&account: &usize| mailboxes.iter().any(|it| it.address == address(account));
        (0..ACCOUNTS).filter(is_listed).collect()
    }

    /// A page that every mailbox shares excuses them all, but none may be answered wrongly.
    pub(super) fn check_quarantine(&mut self) {
        self.run_for(SEARCH);
        let report = self.quarantine();
        self.story(format_args!("{report:?}"));
        let active = self.active().expect("a copy serves");
        let process = self.nodes[active].process.as_ref().expect("it serves");
        let mut owners: Vec<_> = report.pages.iter().map(|it| it.owner.clone()).collect();
        assert!(report.page_count >= self.replica(active).unrepairable().0.len() as u64);
        for &page in self.replica(active).unrepairable().0 {
            let owner = process.owner_of_lost(page);
            assert!(owner.is_some(), "hang: page {page} has no owner");
            let is_listed = (report.pages.iter()).any(|it| it.page == page && it.owner == owner);
            let is_full =
                report.pages.len() == MAX_REPORTED && report.page_count > MAX_REPORTED as u64;
            assert!(is_listed || is_full, "page {page} is not in {report:?}");
            owners.push(owner);
        }
        if !owners
            .iter()
            .all(|owner| matches!(owner, Some(Owner::Mailbox { .. })))
        {
            return self.read_everything(|_| true);
        }
        let refused = self.quarantined_accounts();
        self.read_everything(|account| refused.contains(&account));
        for account in 0..ACCOUNTS {
            let is_taken = self.deliver_to(NODES[0], account, 1_000).is_some();
            assert_eq!(
                is_taken,
                !refused.contains(&account),
                "wrong quarantine: account {account} in {report:?}"
            );
        }
        self.totals.hit(Path::OnlyOwnersRefused);
    }
}
