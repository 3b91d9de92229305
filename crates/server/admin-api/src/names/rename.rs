//! Renaming an account, and finding it by its new name.
//!
//! Its mail stays at its first address. The new name is first made an alias, and then the account
//! takes that alias for its name.

use axum::body::Bytes;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use candor_cluster::Safeguard;
use candor_login::{Meaning, NamedAccount};
use candor_mail::{Address, Alias, Answer, NameEdit, Operation, Query, Refusal};
use candor_protocol::MailService;
use serde::{Deserialize, Serialize};

use super::NameError;
use crate::error::parse_body;
use crate::routes::note_account;
use crate::{Admin, ApiError, Shared};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewName {
    pub to: Address,
}

pub(crate) fn new_name(body: &Bytes) -> Result<Vec<Address>, ApiError> {
    Ok(vec![parse_body::<NewName>(body)?.to])
}

pub(crate) async fn run(
    State(admin): Shared,
    Path(address): Path<String>,
    body: Bytes,
) -> Result<StatusCode, ApiError> {
    let (from, NewName { to }) = (address.parse()?, parse_body(&body)?);
    admin.host().node().await_level().await?;
    let account = match admin.account_named(&from).await {
        // An earlier try has got through.
        Err(ApiError::Name(NameError::OnlyAlias { account, .. })) if account == to => {
            admin.account_named(&to).await?
        }
        found => found?,
    };
    let result = admin.rename(&account, &to).await;
    note_account(
        &account.first_address,
        if result.is_ok() { &to } else { account.name() },
    );
    result.map(|()| StatusCode::NO_CONTENT)
}

impl Admin {
    pub(crate) async fn rename(
        &self,
        account: &NamedAccount,
        to: &Address,
    ) -> Result<(), ApiError> {
        let version = account.profile.naming.version;
        if *to == account.first_address {
            return self.set_name(account, to).await;
        }
        let mut masters = self.master_users.iter();
        if let Some(master) = masters.find(|it| [to, &account.first_address].contains(it)) {
            return Err(NameError::IsMaster(master.clone()).into());
        }
        self.note_first_rename().await?;
        let taken = Safeguard::TakenBy(account.first_address.to_string());
        let claim = self.point(to, account, Some(version));
        let is_new_alias = self.saving_first(to, taken, claim).await?;
        let result = self.take_name(account, to).await;
        if let (Err(error), true) = (&result, is_new_alias) {
            let is_final = match error {
                ApiError::Refused(refusal) => !refusal.is_temporary(),
                other => !matches!(other, ApiError::RenameUnnoted),
            };
            self.withdraw_claim(account, to, is_final).await?;
        }
        self.note_holder(to).await;
        result
    }

    async fn take_name(&self, account: &NamedAccount, name: &Address) -> Result<(), ApiError> {
        if account.name() != name {
            self.outrank_earlier_holders(account, name).await?;
        }
        self.set_name(account, name).await
    }

    async fn set_name(&self, account: &NamedAccount, to: &Address) -> Result<(), ApiError> {
        let name = (*to != account.first_address).then(|| to.clone());
        let version = account.profile.naming.version;
        let write = async {
            let edit = NameEdit::SetName { name, version };
            Ok(self.edit_naming(account, edit).await.map(drop)?)
        };
        let safeguard = Safeguard::NewName(to.to_string());
        (self.saving_first(&account.first_address, safeguard, write)).await
    }

    /// Removes the alias that a failed rename has made, unless it may have been the name, or may yet become it.
    async fn withdraw_claim(
        &self,
        account: &NamedAccount,
        name: &Address,
        is_final: bool,
    ) -> Result<(), Refusal> {
        let Meaning::Alias(alias, now) = self.meaning(name).await? else {
            return Ok(());
        };
        let version = account.profile.naming.version;
        let has_failed = match now.profile.naming.version.wrapping_sub(version) {
            0 => is_final,
            1 => now.name() != name,
            _ => false,
        };
        match has_failed
            && alias.account == account.first_address
            && alias.claimed_at == Some(version)
        {
            true => self.swap_alias(name, Some(alias), None).await,
            false => Ok(()),
        }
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
        (first_address, id): (&Address, candor_mail::AccountId),
        name: &Address,
    ) -> Result<bool, ApiError> {
        match self.meaning(first_address).await? {
            Meaning::FirstAddress(account)
                if account.profile.incarnation.account_id() == id
                    && account.profile.naming.version == 0 =>
            {
                self.rename(&account, name).await.map(|()| true)
            }
            _ => Ok(false),
        }
    }
}
