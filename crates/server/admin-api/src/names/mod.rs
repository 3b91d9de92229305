//! Aliases and renames: journal/aliases-and-renames.md.
//!
//! Each step changes one record of one database, and only if that is still as it was read. So any
//! step may be the last, and any order can be given again.

pub mod aliases;
pub mod listing;
pub mod lost;
pub mod rename;
pub mod spellings;
mod undone;
mod validities;

use axum::http::StatusCode;
use candor_disk::DatabaseId;
use candor_login::{Meaning, NamedAccount, retire_name};
use candor_mail::{Address, Alias, Answer, Change, NameEdit, Operation};
use candor_mail::{Refusal, Reply, Request};
use candor_protocol::MailService;

use crate::{Admin, ApiError};

const MAX_NAMED: usize = 10;

#[derive(Debug, thiserror::Error)]
pub enum NameError {
    #[error("there is no account {0}")]
    NoAccount(Address),
    #[error("{0} is no alias")]
    NoAlias(Address),
    #[error("{alias} is no account, but an alias of {account}")]
    OnlyAlias { alias: Address, account: Address },
    #[error("{0} is an account")]
    IsAccount(Address),
    #[error("{address} is the first address of {name}, and stays so while that account exists")]
    IsFirstAddress { address: Address, name: Address },
    #[error("{alias} is an alias of {account}; remove it first, with `candor alias delete`")]
    IsAlias { alias: Address, account: Address },
    #[error("{0} is among the master_users, which cannot be renamed")]
    IsMaster(Address),
    #[error("{0} is not one plain address: leave out any pattern, quotes or punctuation around it")]
    NotPlain(Address),
    #[error(
        "database {database} may have lost login names or addresses that only other databases know, and \
         database {unread} is offline or has lost a page of accounts. See `candor status`, and try again"
    )]
    NamesInDoubt {
        database: DatabaseId,
        unread: DatabaseId,
    },
    #[error(
        "a forcing or restore has given addresses back to earlier holders, who would get their mail: {}. \
         Do what `candor database undone` says, or name each one that is to stay so with --keep",
        name_some(.0)
    )]
    ChangedHands(Vec<Address>),
    #[error(
        "a forcing or restore undid part of a rename, and a name no longer leads to its account. \
         So nobody can log in to {}. Give each a name with `candor user rename`, by the address \
         that is shown first, and confirm again",
        .0.iter().map(|(address, name)| format!("{address} (once {name})")).collect::<Vec<_>>().join(", ")
    )]
    Nameless(Vec<(Address, Address)>),
    #[error(
        "a forcing or restore undid the rename of {account} to {name}, and that name leads to another account now. \
         Do what `candor database undone` says, or give {account} another name with `candor user rename`, \
         and confirm again"
    )]
    Disputed { account: Address, name: Address },
}

fn name_some(addresses: &[Address]) -> String {
    let (named, others) = addresses.split_at(addresses.len().min(MAX_NAMED));
    let named = Vec::from_iter(named.iter().map(Address::as_str)).join(", ");
    match others.len() {
        0 => named,
        more => format!("{named} and {more} more"),
    }
}

impl NameError {
    pub(crate) fn status(&self) -> StatusCode {
        match self {
            Self::NotPlain(_) => StatusCode::BAD_REQUEST,
            Self::NoAccount(_) | Self::NoAlias(_) | Self::OnlyAlias { .. } => StatusCode::NOT_FOUND,
            Self::NamesInDoubt { .. } => StatusCode::SERVICE_UNAVAILABLE,
            _ => StatusCode::CONFLICT,
        }
    }

    /// For an address that leads to `owner`, and is wanted for something else.
    fn taken(address: &Address, owner: &NamedAccount) -> Self {
        let (address, name) = (address.clone(), owner.name().clone());
        if address == name {
            Self::IsAccount(address)
        } else if address == owner.first_address {
            Self::IsFirstAddress { address, name }
        } else {
            let (alias, account) = (address, name);
            Self::IsAlias { alias, account }
        }
    }
}

/// [`Address`] also takes `/^a@x$/`, `*@x` and `a@x:`. As aliases they would get none of the mail that was meant.
pub fn check_plain(address: &Address) -> Result<(), NameError> {
    let (local, domain) = address.as_str().split_once('@').unwrap_or_default();
    let fits_label = |it: char| !it.is_ascii_punctuation() || matches!(it, '-' | '_');
    let is_label = |it: &str| !it.is_empty() && it.chars().all(fits_label);
    (local != "*" && !local.contains(['"', '\\']) && domain.split('.').all(is_label))
        .then_some(())
        .ok_or_else(|| NameError::NotPlain(address.clone()))
}

/// It holds only for that very account, as it was read.
pub(crate) fn request_for(account: &NamedAccount, change: Change) -> Request {
    Request {
        account: account.first_address.clone(),
        incarnation: Some(account.profile.incarnation),
        operation: Operation::Change(change),
        watch: None,
    }
}

impl Admin {
    pub(crate) async fn meaning(&self, address: &Address) -> Result<Meaning, Refusal> {
        Meaning::of(&self.service, address).await
    }

    /// By its name or its first address.
    pub(crate) async fn account_named(&self, address: &Address) -> Result<NamedAccount, ApiError> {
        match self.meaning(address).await? {
            Meaning::Alias(_, account) if account.name() != address => {
                let (alias, account) = (address.clone(), account.name().clone());
                Err(NameError::OnlyAlias { alias, account }.into())
            }
            other => Ok((other.into_account()).ok_or(NameError::NoAccount(address.clone()))?),
        }
    }

    pub(crate) async fn send(&self, request: Request) -> Result<Reply, Refusal> {
        match self.service.call(request).await {
            // Only since the account was read.
            Err(Refusal::PasswordChanged | Refusal::Suspended | Refusal::Kicked) => {
                Err(Refusal::Unavailable)
            }
            result => result,
        }
    }

    async fn edit_naming(&self, account: &NamedAccount, edit: NameEdit) -> Result<Answer, Refusal> {
        Ok(self
            .send(request_for(account, Change::EditNames(edit)))
            .await?
            .answer)
    }

    async fn swap_alias(
        &self,
        address: &Address,
        from: Option<Alias>,
        to: Option<Alias>,
    ) -> Result<(), Refusal> {
        let request = Request {
            account: address.clone(),
            incarnation: None,
            operation: Operation::Change(Change::EditNames(NameEdit::SwapAlias { from, to })),
            watch: None,
        };
        self.send(request).await.map(drop)
    }

    pub(crate) async fn remove_alias(
        &self,
        address: &Address,
        alias: Alias,
    ) -> Result<(), ApiError> {
        retire_name(&self.service, address, &alias).await?;
        Ok((self.swap_alias(address, Some(alias), None)).await?)
    }

    /// Makes the address lead to the account. False if it did so already.
    pub(crate) async fn point(
        &self,
        address: &Address,
        account: &NamedAccount,
        claimed_at: Option<u32>,
    ) -> Result<bool, ApiError> {
        if account.name() != address {
            self.put_name_back(address).await?;
        }
        self.write_alias(address, account, claimed_at).await
    }

    /// The same, for an address that is known to be no other account's name.
    async fn write_alias(
        &self,
        address: &Address,
        account: &NamedAccount,
        claimed_at: Option<u32>,
    ) -> Result<bool, ApiError> {
        let is_ours = |alias: &Alias| alias.account == account.first_address;
        let (old, is_new) = match self.meaning(address).await? {
            Meaning::Unused => (None, true),
            Meaning::Alias(alias, _) if is_ours(&alias) => (Some(alias), false),
            Meaning::FirstAddress(it) if it.first_address == account.first_address => {
                return Ok(false);
            }
            Meaning::FirstAddress(owner) | Meaning::Alias(_, owner) => {
                return Err(NameError::taken(address, &owner).into());
            }
            Meaning::Orphan {
                alias,
                is_in_doubt: true,
            } if !is_ours(&alias) => {
                let (alias, account) = (address.clone(), alias.account);
                return Err(NameError::IsAlias { alias, account }.into());
            }
            Meaning::Orphan { alias, .. } => (Some(alias), true),
        };
        check_plain(address)?;
        if let Some(orphan) = old.as_ref().filter(|_| is_new) {
            retire_name(&self.service, address, orphan).await?;
        }
        if !account.profile.naming.has_aliases {
            self.edit_naming(account, NameEdit::ExpectAliases).await?;
        }
        let wanted = Alias {
            account: account.first_address.clone(),
            id: account.profile.incarnation.account_id(),
            claimed_at,
        };
        // Even one that stays is written, so that no deletion which was given up can still remove it.
        let kept = old.clone().filter(|_| !is_new && claimed_at.is_none());
        self.swap_alias(address, old, kept.or(Some(wanted))).await?;
        Ok(is_new)
    }

    /// For an address at which no account could be made. Removes an alias that leads nowhere, or says what is there.
    pub(crate) async fn vacate(&self, address: &Address) -> Result<(), ApiError> {
        match self.meaning(address).await? {
            Meaning::Unused => Ok(()),
            Meaning::Orphan {
                alias,
                is_in_doubt: false,
            } => self.remove_alias(address, alias).await,
            Meaning::Orphan { alias, .. } => {
                let (alias, account) = (address.clone(), alias.account);
                Err(NameError::IsAlias { alias, account }.into())
            }
            Meaning::FirstAddress(owner) | Meaning::Alias(_, owner) => {
                Err(match NameError::taken(address, &owner) {
                    NameError::IsAccount(address) => ApiError::UserExists(address),
                    other => other.into(),
                })
            }
        }
    }
}
