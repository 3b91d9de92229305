//! Keeps a name's UIDVALIDITYs rising when it changes hands: journal/bugs/a-name-that-changed-hands-reused-uids.md.

use candor_login::{NamedAccount, shown_validities, too_early_to_change_hands};
use candor_mail::{Address, Answer, Export, Exported, NAME_FLOORS_LEVEL, NameEdit};
use candor_mail::{Operation, Query};
use candor_protocol::MailService;

use crate::{Admin, ApiError};

impl Admin {
    /// Before the account claims the name, so that a rename which comes too early leaves no alias.
    pub(super) async fn require_claimable(
        &self,
        account: &NamedAccount,
        name: &Address,
    ) -> Result<(), ApiError> {
        if self.host().level() >= NAME_FLOORS_LEVEL {
            return Ok(());
        }
        match self.meaning(name).await?.into_account() {
            // The claim itself is refused, and says whose name it is.
            Some(owner) if owner.first_address != account.first_address => Ok(()),
            _ => self.require_no_earlier_holder(name).await,
        }
    }

    /// Before the account takes the name, and after it has claimed it, so that no other holder comes between.
    pub(super) async fn outrank_earlier_holders(
        &self,
        account: &NamedAccount,
        name: &Address,
    ) -> Result<(), ApiError> {
        if self.host().level() < NAME_FLOORS_LEVEL {
            return self.require_no_earlier_holder(name).await;
        }
        let Some(above) = shown_validities(&self.service, name)
            .await?
            .by_earlier_holders
        else {
            return Ok(());
        };
        let renumber = || self.edit_naming(account, NameEdit::Renumber { above });
        while renumber().await? != Answer::Created(0) {}
        Ok(())
    }

    async fn require_no_earlier_holder(&self, name: &Address) -> Result<(), ApiError> {
        let (address, from) = (name.clone(), Default::default());
        let query = Query::Export(Export::Outline { address, from });
        match self.service.ask(name, Operation::Query(query)).await? {
            Answer::Exported(Exported::Outline { head, .. }) if !head.has_had_other_account() => {
                Ok(())
            }
            _ => Err(too_early_to_change_hands(name).into()),
        }
    }
}
