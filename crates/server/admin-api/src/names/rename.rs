//! Renaming an account, and finding it by its new name.
//!
//! Its mail stays at its first address. The new name is first made an alias, and then the account
//! takes that alias for its name.

use axum::Extension;
use axum::body::Bytes;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use candor_login::{Meaning, NamedAccount};
use candor_mail::{ALIASES_LEVEL, Address, Alias, Answer, NameEdit, Operation, Query, Refusal};
use candor_protocol::MailService;
use serde::{Deserialize, Serialize};

use super::NameError;
use crate::connection::Operator;
use crate::error::parse_body;
use crate::routes::note_account;
use crate::{Admin, ApiError, Shared};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewName {
    pub to: Address,
}

pub(crate) async fn run(
    State(admin): Shared,
    Extension(operator): Extension<Operator>,
    Path(address): Path<String>,
    body: Bytes,
) -> Result<StatusCode, ApiError> {
    let (from, NewName { to }) = (address.parse()?, parse_body(&body)?);
    admin.require_aliases()?;
    let account = match admin.account_named(&from).await {
        // An earlier try has got through.
        Err(ApiError::Name(NameError::OnlyAlias { account, .. })) if account == to => {
            admin.account_named(&to).await?
        }
        found => found?,
    };
    let result = admin.rename(&operator, &account, &to).await;
    note_account(
        &account.first_address,
        if result.is_ok() { &to } else { account.name() },
    );
    result.map(|()| StatusCode::NO_CONTENT)
}

impl Admin {
    async fn rename(
        &self,
        operator: &Operator,
        account: &NamedAccount,
        to: &Address,
    ) -> Result<(), ApiError> {
        let name = Some(to.clone()).filter(|it| *it != account.first_address);
        let version = account.profile.naming.version;
        if name.is_some() {
            let mut masters = self.master_users.iter();
            if let Some(master) = masters.find(|it| [to, &account.first_address].contains(it)) {
                return Err(NameError::IsMaster(master.clone()).into());
            }
            if account.name() != to {
                self.require_claimable(account, to).await?;
            }
            self.point(operator, to, account, Some(version)).await?;
            if account.name() != to {
                self.outrank_earlier_holders(operator, account, to).await?;
            }
        }
        let edit = NameEdit::SetName { name, version };
        self.edit_naming(operator, account, edit).await?;
        Ok(())
    }

    /// For an address that a call has found to have no account: the one that has been renamed to it.
    pub(crate) async fn renamed_to(&self, name: &Address) -> Result<NamedAccount, ApiError> {
        match self.account_named(name).await {
            Err(ApiError::Name(NameError::NoAccount(_))) => Err(Refusal::NoSuchAccount.into()),
            // It has been added since that call.
            Ok(it) if it.first_address == *name => Err(Refusal::NoSuchAccount.into()),
            found => found.inspect(|it| note_account(&it.first_address, name)),
        }
    }

    /// The alias at that address, if a rename has ever claimed it. Its account may be gone.
    pub(crate) async fn claimed_alias(&self, name: &Address) -> Result<Option<Alias>, Refusal> {
        if !self.service.has_reached(ALIASES_LEVEL, name).await? {
            return Ok(None);
        }
        match self
            .service
            .ask(name, Operation::Query(Query::Profile(None)))
            .await
        {
            Ok(Answer::Alias(alias)) if alias.claimed_at.is_some() => Ok(Some(alias)),
            Ok(_) | Err(Refusal::NoSuchAccount) => Ok(None),
            Err(refusal) => Err(refusal),
        }
    }

    /// Where the mail and the events of that name are, or were until its account was deleted.
    /// A name that a living account has given up is only an alias, and leads no command to it.
    pub(crate) async fn first_address(&self, name: &Address) -> Result<Address, Refusal> {
        let Some(alias) = self.claimed_alias(name).await? else {
            return Ok(name.clone());
        };
        let is_its_name = match self.meaning(name).await? {
            Meaning::Alias(_, account) => {
                account.name() == name && account.first_address == alias.account
            }
            Meaning::Orphan { .. } => !matches!(
                self.meaning(&alias.account).await?,
                Meaning::FirstAddress(_)
            ),
            Meaning::Unused | Meaning::FirstAddress(_) => false,
        };
        if !is_its_name {
            return Ok(name.clone());
        }
        note_account(&alias.account, name);
        Ok(alias.account)
    }

    /// For an account that a restore has made again. False if it has been given a name since.
    pub(crate) async fn give_name_back(
        &self,
        operator: &Operator,
        (first_address, id): (&Address, candor_mail::AccountId),
        name: &Address,
    ) -> Result<bool, ApiError> {
        match self.meaning(first_address).await? {
            Meaning::FirstAddress(account)
                if account.profile.incarnation.account_id() == id
                    && account.profile.naming.version == 0 =>
            {
                self.rename(operator, &account, name).await.map(|()| true)
            }
            _ => Ok(false),
        }
    }
}
