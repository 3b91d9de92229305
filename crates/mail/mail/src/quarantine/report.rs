//! What the operator is told.

use std::fmt;

use candor_store::PageId;
use serde::{Deserialize, Serialize};

use crate::Address;

/// The most mailboxes, and the most pages, that one database's report lists.
pub const MAX_REPORTED: usize = 256;
pub(super) const MAX_PAGES_A_MAILBOX: usize = 32;

/// The lists may be cut short. The counts never are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuarantineReport {
    pub mailbox_count: u64,
    pub page_count: u64,
    pub mailboxes: Vec<QuarantinedMailbox>,
    /// Those that are no single mailbox's come first.
    pub pages: Vec<LostPage>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuarantinedMailbox {
    pub address: Address,
    pub page_count: u64,
    pub pages: Vec<PageId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostPage {
    pub page: PageId,
    /// `None` while it is being looked for.
    pub owner: Option<Owner>,
    /// What is wrong with the page on the active's disk. `None` until it has been read there.
    pub damage: Option<String>,
}

/// Who needs a page.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Owner {
    Mailbox {
        address: Address,
        root: PageId,
    },
    /// The listings of the accounts in this range of addresses.
    Directory {
        from: String,
        before: Option<String>,
    },
    Receipts,
    Drafts,
    Graveyard,
    QuarantineList,
    SpaceSummary,
    SpaceBitmap,
    DeletedMail,
    /// Nothing that can be read refers to it.
    Hidden,
}

/// What the page holds, and what its loss means for mail.
impl fmt::Display for Owner {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let meaning = match self {
            Self::Mailbox { address, .. } => {
                return write!(
                    f,
                    "It is part of the mailbox {address}, which is read-only."
                );
            }
            Self::Directory { from, before } => {
                f.write_str("It lists the database's accounts")?;
                if !from.is_empty() {
                    write!(f, " from {from:?}")?;
                }
                if let Some(before) = before {
                    write!(f, " up to but not including {before:?}")?;
                }
                ". They cannot be named, and every request for them is told to try again."
            }
            Self::Receipts => {
                "It records which changes were made, so that none is made twice. Mail can be read, \
                 but deliveries and changes to any mailbox may be told to try again until it is \
                 made anew, within seconds."
            }
            Self::Drafts => {
                "It lists unfinished uploads. Mail can be read and small messages are delivered, \
                 but large ones and expunges may be told to try again until it is made anew, after \
                 a minute."
            }
            Self::Graveyard => {
                "It lists deleted accounts. Mail is not affected, but creating or deleting an \
                 account may be told to try again until it is made anew, after five minutes."
            }
            Self::QuarantineList => {
                "It is part of the list of lost pages. Mail is not affected, but after a failover \
                 some of them may have to be found again."
            }
            Self::SpaceSummary => {
                "It sums up the free space. Mail can be read, but most deliveries and expunges to \
                 any mailbox are told to try again until it is worked out again from the bitmaps."
            }
            Self::SpaceBitmap => {
                "It marks the free space in one part of the file. Mail is read and delivered, but \
                 a change that would free space there is told to try again until it is made anew, \
                 after a minute."
            }
            Self::DeletedMail => {
                "It holds mail that was deleted, so no mailbox is affected. It is given up within \
                 minutes."
            }
            Self::Hidden => {
                "Only another damaged page can say whose it is. It affects no more than that one."
            }
        };
        f.write_str(meaning)
    }
}
