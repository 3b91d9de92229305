//! Keeps a name's UIDVALIDITYs rising when it changes hands: journal/bugs/a-name-that-changed-hands-reused-uids.md.

use candor_login::{NamedAccount, shown_validities};
use candor_mail::{Address, Answer, NameEdit};
use candor_mail::{UidValidity, ValidityMark};

use crate::{Admin, ApiError};

/// A new timeline adds eight times as much.
const MAX_UNMARKED_JUMP: u32 = 1 << 16;

impl Admin {
    /// Before the account takes the name, and after it has claimed it, so that no other holder comes between.
    pub(super) async fn outrank_earlier_holders(
        &self,
        account: &NamedAccount,
        name: &Address,
    ) -> Result<(), ApiError> {
        let (host, address) = (self.host(), &account.first_address);
        host.accounts().raise_validities(name).await?;
        host.accounts().raise_validities(address).await?;
        // If the claim could be forgotten unseen, the next holder would not know of this one.
        let (notes, database) = (host.order_notes(), host.calls().database_of(name));
        let claimed = host.calls().present_commit(database).await?;
        if !notes.note_commit(database, claimed).await {
            return Err(ApiError::RenameUnnoted);
        }
        let recorded = shown_validities(&self.service, name)
            .await?
            .by_earlier_holders;
        let above = recorded
            .map_or(0, |it| it.0)
            .max(notes.validities_of_forgotten_accounts(database).await?)
            .max(host.node().validity_marks().of_freed_names);
        if above == 0 {
            return Ok(());
        }
        let above = UidValidity(above);
        let counted = shown_validities(&self.service, address)
            .await?
            .by_present_account;
        if above.0.saturating_sub(counted.map_or(0, |it| it.0)) > MAX_UNMARKED_JUMP {
            let timeline = host
                .calls()
                .timeline_of(host.calls().database_of(address))
                .await?;
            candor_operations::validity_marks::note_mark(
                &self.overseer,
                ValidityMark::of_shown(above, timeline),
            )
            .await?;
        }
        let renumber = || self.edit_naming(account, NameEdit::Renumber { above });
        while renumber().await? != Answer::Created(0) {}
        Ok(())
    }
}
