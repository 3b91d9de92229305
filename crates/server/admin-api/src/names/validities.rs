//! Keeps a name's UIDVALIDITYs rising when it changes hands: journal/bugs/a-name-that-changed-hands-reused-uids.md.

use candor_login::{NamedAccount, shown_validities, too_early_to_change_hands};
use candor_mail::{Address, Answer, Export, Exported, NAME_FLOORS_LEVEL, NameEdit};
use candor_mail::{Operation, Query, UidValidity, ValidityMark};
use candor_protocol::MailService;

use crate::{Admin, ApiError};

/// A new timeline adds eight times as much.
const MAX_UNMARKED_JUMP: u32 = 1 << 16;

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
        let (host, address) = (self.host(), &account.first_address);
        host.raise_validities(name).await?;
        host.raise_validities(address).await?;
        let recorded = shown_validities(&self.service, name)
            .await?
            .by_earlier_holders;
        let above = recorded
            .map_or(0, |it| it.0)
            .max(host.validity_marks().of_freed_names);
        if above == 0 {
            return Ok(());
        }
        let above = UidValidity(above);
        let counted = shown_validities(&self.service, address)
            .await?
            .by_present_account;
        if above.0.saturating_sub(counted.map_or(0, |it| it.0)) > MAX_UNMARKED_JUMP {
            let timeline = host.timeline_of(host.database_of(address)).await?;
            self.note_mark(ValidityMark::of_shown(above, timeline))
                .await?;
        }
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
