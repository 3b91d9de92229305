//! Which nodes an active copy owes a hint, when an account next changes.
//!
//! A session that stops idling tells nobody. Its interest goes with the account's next change, or
//! with all of its node's, once most of those are such leftovers.

use std::collections::{BTreeMap, BTreeSet};

use candor_mail::AccountKey;
use candor_replica::NodeId;
use serde::{Deserialize, Serialize};

/// So that a node with few sessions is not forgotten all the time.
pub(super) const SPARE_INTERESTS: usize = 64;
/// More than any node has connections.
const MAX_ACCOUNTS: usize = 1 << 20;

/// Comes with a call, and asks for a hint.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Interest {
    /// How many of the database's accounts have idling sessions on the calling node.
    pub accounts: usize,
}

/// A hint goes back the way that the call came.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Recipient {
    pub node: NodeId,
    /// The node itself, or else its relay.
    pub hop: NodeId,
}

impl Recipient {
    pub const fn direct(node: NodeId) -> Self {
        Self { node, hop: node }
    }
}

#[derive(Default)]
pub(crate) struct Interests {
    held: BTreeSet<(AccountKey, Recipient)>,
    counts: BTreeMap<NodeId, usize>,
}

impl Interests {
    pub fn count(&self) -> usize {
        self.held.len()
    }

    /// Returns those whose other interests were dropped to make room. They must be told.
    pub fn add(
        &mut self,
        account: AccountKey,
        recipient: Recipient,
        interest: Interest,
    ) -> BTreeSet<Recipient> {
        let count = self.counts.entry(recipient.node).or_default();
        let mut forgotten = BTreeSet::new();
        if *count >= 2 * interest.accounts.min(MAX_ACCOUNTS) + SPARE_INTERESTS {
            let dropped = self.held.extract_if(.., |it| it.1.node == recipient.node);
            forgotten.extend(dropped.map(|(_, recipient)| recipient));
            *count = 0;
        }
        *count += usize::from(self.held.insert((account, recipient)));
        forgotten
    }

    pub fn recipients(&self) -> BTreeSet<Recipient> {
        self.held.iter().map(|it| it.1).collect()
    }

    /// Uses up the interests in an account.
    pub fn take(&mut self, account: AccountKey) -> impl Iterator<Item = Recipient> {
        let [first, last] = [0, u32::MAX].map(|node| (account, Recipient::direct(NodeId(node))));
        let taken = self.held.extract_if(first..=last, |_| true);
        taken.map(|(_, recipient)| {
            self.counts.entry(recipient.node).and_modify(|it| *it -= 1);
            recipient
        })
    }
}
