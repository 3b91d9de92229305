//! Questions about all accounts, which each database answers from its own directory.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{AccountKey, Address, Lead, MessageKey, SlotRange};

pub const SCAN_LEVEL: u64 = 7;

/// Only the owner of the first slot answers, and any other database says `Moved`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Scan {
    pub slots: SlotRange,
    pub from: ScanPlace,
    /// Only the accounts whose present name is in it.
    pub domain: Option<String>,
    pub sought: Sought,
}

/// A place among first addresses, in whose order accounts come. The default is the start.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ScanPlace(pub(crate) Bytes);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Sought {
    /// The accounts that may have the message, each with a `Lead`.
    Message(MessageKey),
    /// The accounts whose present names contain the text. It reads no mailbox.
    Names { containing: String },
    /// All accounts, each with its `Usage`. It reads one page of each mailbox.
    Usage,
    /// The sum of the accounts and their quotas, but for these, which each come with their `Quota`.
    /// They are sorted. It reads no mailbox.
    Allotment { apart: Vec<AccountKey> },
    /// In place of the accounts, the aliases. Each comes with `AliasOf`.
    Aliases,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scanned {
    pub found: Vec<ScannedAccount>,
    /// Only for [`Sought::Allotment`].
    pub others: Allotment,
    /// It has answered for the slots up to this one. Ask again for the others, from the same place.
    pub last_slot: u16,
    /// Unless it is `None`, ask again for its own slots, from here.
    pub next: Option<ScanPlace>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScannedAccount {
    pub first_address: Address,
    /// Present if it has been renamed.
    pub name: Option<Address>,
    pub finding: Finding,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Finding {
    Name,
    Lead(Lead),
    Usage(AccountUsage),
    Quota(Option<u64>),
    /// The first address of its account.
    AliasOf(Address),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct AccountUsage {
    pub quota_bytes: Option<u64>,
    pub is_suspended: bool,
    /// Absent in the middle of a long change, or if its page is damaged. Then ask the account.
    pub mail: Option<MailUsage>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MailUsage {
    pub messages: u64,
    pub bytes: u64,
}

/// What some accounts take of their domain's limits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Allotment {
    pub accounts: u64,
    /// The sum of their quotas.
    pub quota_bytes: u64,
    pub without_quota: u64,
}

impl ScanPlace {
    pub fn after(address: &Address) -> Self {
        Self([address.as_str().as_bytes(), &[0]].concat().into())
    }
}

impl ScannedAccount {
    pub fn name(&self) -> &Address {
        self.name.as_ref().unwrap_or(&self.first_address)
    }
}

impl Allotment {
    pub fn of_account(quota_bytes: Option<u64>) -> Self {
        Self {
            accounts: 1,
            quota_bytes: quota_bytes.unwrap_or(0),
            without_quota: quota_bytes.is_none().into(),
        }
    }

    pub fn add(&mut self, other: Self) {
        self.accounts = self.accounts.saturating_add(other.accounts);
        self.quota_bytes = self.quota_bytes.saturating_add(other.quota_bytes);
        self.without_quota = self.without_quota.saturating_add(other.without_quota);
    }
}
