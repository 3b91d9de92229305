//! What a mover asks of the two databases between which it moves accounts.

use bytes::Bytes;
use candor_store::Epoch;
use serde::{Deserialize, Serialize};

use super::{AccountKey, Address, AttemptId, FolderId, SlotOrder, SlotRange};
use super::{Change, Operation, Query, Request};

/// In one [`Export::Rows`] or [`Import::Rows`].
pub const MAX_COPIED_ROWS: usize = 256;
/// In one [`HandoverStep::Purge`] or [`Import::Discard`].
pub const MAX_PURGED_ACCOUNTS: usize = 32;
pub const MAX_LISTED_ACCOUNTS: usize = 1000;

/// It reads accounts whether or not the database serves their slots. Each names its [`Exported`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Export {
    /// `Addresses`: the next few that have an account or an alias, or else that remember a deleted one.
    Addresses {
        slots: Vec<SlotRange>,
        of_deleted: bool,
        after: Option<Address>,
    },
    /// `Outline`: the next few keys of the account's tree.
    Outline { address: Address, from: Bytes },
    /// `Rows`: the first few of these, and at least one.
    Rows { address: Address, keys: Vec<Bytes> },
    /// `UsedIds`.
    UsedIds,
    /// `Served`: the next few accounts of the first of these slots. Unlike the others, it is
    /// refused unless the database serves the very first.
    Served {
        slots: SlotRange,
        after: Option<Address>,
    },
    /// `Directory`: like `Served`, with the aliases and the new names.
    Directory {
        slots: SlotRange,
        after: Option<Address>,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Exported {
    /// Ask again after `next`, if there is one, even if none was found.
    Addresses {
        found: Vec<Address>,
        next: Option<Address>,
    },
    Outline {
        head: Box<AccountHead>,
        rows: Vec<(Bytes, RowVersion)>,
        next: Option<Bytes>,
    },
    /// `None` for a key that is gone.
    Rows(Vec<Option<(Bytes, RowVersion)>>),
    UsedIds(UsedIds),
    /// Of the slots up to `last_slot`. They have no more, if these are under [`MAX_LISTED_ACCOUNTS`].
    Served {
        found: Vec<Address>,
        last_slot: u16,
    },
    Directory {
        found: Vec<(Address, super::AddressUse)>,
        last_slot: u16,
    },
}

/// In one database, a key holds the same bytes for as long as this is the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowVersion(pub [u8; 16]);

/// All that a database has of an address outside the account's own tree.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AccountHead {
    /// These two are as they are stored.
    pub(crate) listing: Option<Bytes>,
    pub(crate) former: Option<Bytes>,
    /// The keys of its unfinished uploads.
    pub(crate) drafts: Vec<Vec<u8>>,
    /// These three are the source's.
    pub(crate) timeline: Epoch,
    pub(crate) skips: u64,
    pub(crate) served_seconds: u64,
    pub(crate) may_lack_history: bool,
    pub has_long_change: bool,
    /// While this is present and the same, no call has changed the account's tree.
    pub unchanged_since: Option<super::CommitPoint>,
}

/// The folder ids and UIDVALIDITYs that a database's deleted accounts may have had.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct UsedIds {
    pub(crate) highest: FolderId,
    pub(crate) forgotten: FolderId,
}

/// Each is answered `Done`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum HandoverStep {
    /// The idling sessions of those accounts are woken.
    Order(SlotOrder, Vec<AccountKey>),
    /// One write of the database's inflow.
    Import(AttemptId, Import),
    /// Deletes those whose slot the database neither holds nor receives.
    Purge(Vec<Address>),
    /// Deletes what it has kept of accounts that their new database has deleted. Level 5.
    PurgeKept(Vec<Address>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Import {
    /// Deletes what an earlier attempt or ownership has left.
    Discard {
        addresses: Vec<Address>,
        only_partial: bool,
    },
    /// Puts or removes keys. The account is *partial* until it is adopted.
    Rows(Address, Vec<(Bytes, Option<Bytes>)>),
    /// Its tree is whole.
    Adopt {
        address: Address,
        head: Box<AccountHead>,
        /// The target may have served it under this handover already, and have forgotten that.
        again: Option<super::Handover>,
    },
    UsedIds(UsedIds),
}

impl Request {
    /// Whether the database answers it whichever slots it serves.
    pub(crate) fn is_about_database(&self) -> bool {
        match &self.operation {
            Operation::Change(Change::CreateAccounts(_) | Change::CreateAccountsWith(..)) => false,
            Operation::Query(Query::Slots | Query::Export(_))
            | Operation::Change(Change::Handover(..)) => true,
            _ => self.account.is_anyone(),
        }
    }
}

impl Exported {
    pub(crate) fn bytes(&self) -> usize {
        match self {
            Self::Rows(rows) => rows.iter().flatten().map(|it| it.0.len()).sum(),
            Self::Outline { rows, .. } => rows.iter().map(|it| size_of_val(it) + it.0.len()).sum(),
            Self::Addresses { found, .. } | Self::Served { found, .. } => {
                found.iter().map(|it| it.as_str().len()).sum()
            }
            Self::Directory { found, .. } => (found.iter())
                .map(|it| size_of_val(it) + it.0.as_str().len())
                .sum(),
            Self::UsedIds(_) => 0,
        }
    }
}

impl HandoverStep {
    pub(crate) fn bytes(&self) -> usize {
        let Self::Import(_, Import::Rows(_, rows)) = self else {
            return 0;
        };
        rows.iter().flat_map(|it| &it.1).map(Bytes::len).sum()
    }
}
