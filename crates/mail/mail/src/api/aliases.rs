//! An account's other addresses: journal/aliases-and-renames.md.

use candor_store::Epoch;
use serde::{Deserialize, Serialize};

use super::{Access, Account, Address, FolderId, Incarnation, UidValidity};

/// Tells apart the accounts that one address has had. It is the same in every database and timeline.
///
/// An account that a new timeline has undone may have had the same INBOX as another. But no two
/// that were created in the same timeline have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountId {
    pub(crate) inbox: FolderId,
    pub(crate) created_in: Epoch,
}

impl AccountId {
    /// For the notes of orders, which know nothing of mail.
    pub fn to_bits(self) -> u64 {
        u64::from(self.created_in.0) << 32 | u64::from(self.inbox.0)
    }

    pub fn from_bits(bits: u64) -> Self {
        Self {
            inbox: FolderId(bits as u32),
            created_in: Epoch((bits >> 32) as u32),
        }
    }
}

/// No account has had so many.
const ANY_PASSWORD_CHANGES: u32 = u32::MAX;

impl Incarnation {
    /// For a delivery: the same account in the same timeline, whatever happens to its logins.
    pub fn without_login(self) -> Self {
        Self {
            password_changes: ANY_PASSWORD_CHANGES,
            has_namespace: false,
            ..self
        }
    }

    pub fn is_of_login(&self) -> bool {
        self.password_changes != ANY_PASSWORD_CHANGES
    }

    /// False if its sessions were ended in between, as by a new password. A stronger hash ends none.
    pub fn has_same_sessions(&self, other: &Self) -> bool {
        self.account_id() == other.account_id() && self.password_changes == other.password_changes
    }

    /// Then no forcing or restore can have undone a change of the account.
    pub fn is_in_first_timeline(&self) -> bool {
        self.timeline == self.created_in
    }

    pub fn account_id(&self) -> AccountId {
        AccountId {
            inbox: self.inbox,
            created_in: self.created_in,
        }
    }
}

/// What the directory has at an address whose mail is another's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alias {
    /// The address that the account was created with.
    pub account: Address,
    /// It leads only to this account, and to those that `user restore` makes of it.
    pub id: AccountId,
    /// Present if a rename has claimed it: the account's [`Naming::version`] at that time.
    pub claimed_at: Option<u32>,
}

/// What an account knows of its other addresses.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Naming {
    /// Set before its first alias is made, and never cleared.
    pub has_aliases: bool,
    /// The alias to which it has been renamed.
    pub name: Option<Address>,
    /// Rises with each [`NameEdit::SetName`].
    pub version: u32,
}

/// All that a login needs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Profile {
    pub account: Account,
    pub access: Access,
    pub incarnation: Incarnation,
    pub naming: Naming,
}

/// What an address is used for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AddressUse {
    Account { name: Option<Address> },
    Alias(Alias),
}

/// Upper bounds on the UIDVALIDITYs that apps may have seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShownValidities {
    /// Under the address as a login name, of accounts that have given it up.
    pub by_earlier_holders: Option<UidValidity>,
    /// Under any name, of the accounts that were created with the address, living or not.
    pub by_any_account: UidValidity,
    pub by_present_account: Option<UidValidity>,
}

/// Each is answered `Done` unless it says otherwise, or refused as `Invalid` if it finds something else than it expects.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NameEdit {
    /// For the account, before it gets an alias.
    ExpectAliases,
    /// For the alias's own address, which must have no account.
    SwapAlias {
        from: Option<Alias>,
        to: Option<Alias>,
    },
    /// For the account, if it is still at that version. Another name begins a new [`Incarnation`].
    SetName { name: Option<Address>, version: u32 },
    /// For a name that is being given up: its later holders start above this.
    Retire { highest: UidValidity },
    /// `Created`, with the number of folders that got a new UIDVALIDITY. For an account that is to take
    /// such a name. Send it until that number is zero.
    Renumber { above: UidValidity },
    /// Like `Renumber`, after a forcing or a restore. The database's new accounts begin above the floor
    /// too. The address need have no account.
    RaiseAbove { floor: UidValidity },
    /// Level 7. Like `SetName`, if the account also still has the quota that its new domain has counted.
    SetNameWithQuota {
        name: Option<Address>,
        version: u32,
        quota_bytes: Option<u64>,
    },
}
