//! Where an address leads, and what its account is called, in the restored log and in another.

use candor_archive::ArchiveError;
use candor_cluster::{Holder, Safeguard};
use candor_mail::{Address, Offline, Unanswered};

use super::{AccountState, Latest, alias_at};

/// Two are equal if the address leads to the same person, under the same name.
#[derive(Clone, PartialEq)]
pub(super) enum Use {
    Unused,
    Account { owner: u64, name: Address },
    Alias(Holder),
}

impl Use {
    pub fn read(pages: &mut Offline, address: &Address) -> Result<Self, Unanswered> {
        if let Some(alias) = alias_at(pages, address)? {
            let holder = Holder::AliasOf(alias.account.to_string(), alias.id.to_bits());
            return Ok(Self::Alias(holder));
        }
        Ok(match AccountState::read(pages, address)? {
            Some(state) => Self::Account {
                owner: state.marks.owner.to_bits(),
                name: state.profile.naming.name.unwrap_or_else(|| address.clone()),
            },
            None => Self::Unused,
        })
    }

    /// What has made the `later` use of this one. `account` is the later one's.
    pub fn changes_to(
        &self,
        later: &Self,
        address: &Address,
        account: Option<&AccountState>,
    ) -> Vec<Safeguard> {
        let (holder, earlier_name) = match (self, later) {
            _ if self == later => return Vec::new(),
            (Self::Account { owner, name }, Self::Account { owner: next, .. }) if owner == next => {
                (None, name)
            }
            (_, Self::Account { .. }) => {
                let id = account.map(|it| it.profile.incarnation.account_id().to_bits());
                (id.map(Holder::Account), address)
            }
            (_, Self::Alias(holder)) => (Some(holder.clone()), address),
            (_, Self::Unused) => (Some(Holder::Nobody), address),
        };
        let mut changes = Vec::from_iter(holder.map(Safeguard::LeadsTo));
        if let Self::Account { name, .. } = later
            && name != earlier_name
        {
            changes.push(Safeguard::NewName(name.to_string()));
        }
        changes
    }
}

impl Latest<'_> {
    pub(super) async fn use_of(&mut self, address: &Address) -> Result<Use, ArchiveError> {
        let home = self.home_of(address).await?;
        self.read(home, |it| Use::read(it, address)).await
    }
}
