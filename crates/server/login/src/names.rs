//! What an address stands for.

use candor_mail::{Address, Alias, Answer, Operation, Profile, Query, Refusal};
use candor_mail::{Change, NameEdit, ShownValidities};
use candor_protocol::MailService;

#[derive(Clone)]
pub struct NamedAccount {
    /// The one that it was created with. Calls and events go by this, whatever its name is.
    pub first_address: Address,
    pub profile: Box<Profile>,
}

impl NamedAccount {
    pub fn name(&self) -> &Address {
        (self.profile.naming.name.as_ref()).unwrap_or(&self.first_address)
    }
}

pub enum Meaning {
    Unused,
    /// It may have another name by now.
    FirstAddress(NamedAccount),
    /// It may be the account's name.
    Alias(Alias, NamedAccount),
    /// An alias whose account has been deleted, or else may have been undone by a forcing or a restore.
    Orphan {
        alias: Alias,
        is_in_doubt: bool,
    },
}

impl Meaning {
    /// An address that is no alias takes one call.
    pub async fn of(service: &impl MailService, address: &Address) -> Result<Self, Refusal> {
        let query = Operation::Query(Query::Profile(None));
        let answer = service.ask(address, query).await;
        let named = |address: &Address, profile| NamedAccount {
            first_address: address.clone(),
            profile,
        };
        let alias = match answer {
            Ok(Answer::Profile(profile)) => return Ok(Self::FirstAddress(named(address, profile))),
            Ok(Answer::Alias(alias)) => alias,
            Err(Refusal::NoSuchAccount) => return Ok(Self::Unused),
            other => return Err(other.err().unwrap_or(Refusal::Unavailable)),
        };
        let query = Operation::Query(Query::Profile(Some(alias.id)));
        match service.ask(&alias.account, query).await {
            Ok(Answer::Profile(profile)) => {
                let account = named(&alias.account, profile);
                Ok(Self::Alias(alias, account))
            }
            Err(refusal @ (Refusal::NoSuchAccount | Refusal::AccountsInDoubt)) => {
                let is_in_doubt = refusal.is_temporary();
                Ok(Self::Orphan { alias, is_in_doubt })
            }
            other => Err(other.err().unwrap_or(Refusal::Unavailable)),
        }
    }

    pub fn alias(&self) -> Option<&Alias> {
        match self {
            Self::Alias(alias, _) | Self::Orphan { alias, .. } => Some(alias),
            Self::Unused | Self::FirstAddress(_) => None,
        }
    }

    /// The one that gets its mail.
    pub fn into_account(self) -> Option<NamedAccount> {
        match self {
            Self::FirstAddress(account) | Self::Alias(_, account) => Some(account),
            Self::Unused | Self::Orphan { .. } => None,
        }
    }
}

/// Before an alias is removed or given to another account. If it has been a login name, its next
/// holder must show higher UIDVALIDITYs.
pub async fn retire_name(
    service: &impl MailService,
    name: &Address,
    alias: &Alias,
) -> Result<(), Refusal> {
    if alias.claimed_at.is_none() {
        return Ok(());
    }
    let highest = shown_validities(service, &alias.account)
        .await?
        .by_any_account;
    let retire = Operation::Change(Change::EditNames(NameEdit::Retire { highest }));
    service.ask(name, retire).await.map(drop)
}

pub async fn shown_validities(
    service: &impl MailService,
    address: &Address,
) -> Result<ShownValidities, Refusal> {
    let query = Operation::Query(Query::ShownValidities);
    match service.ask(address, query).await? {
        Answer::ShownValidities(shown) => Ok(shown),
        _ => Err(Refusal::Unavailable),
    }
}
