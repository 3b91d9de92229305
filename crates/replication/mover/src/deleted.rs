//! A source keeps moved accounts until their target is secure, which can take days. The mail of an
//! account that is deleted meanwhile must not stay readable there.

use candor_mail::{AccountHead, Address, Export, Exported};
use candor_mail::{HandoverStep, MAX_PURGED_ACCOUNTS, SlotRange, SlotTable};

use crate::mover::{Party, Result, Urgency};
use crate::{Databases, MoveError, Mover};

impl<D: Databases> Mover<D> {
    /// Only where the owner remembers the deletion, and no longer has that account.
    pub(crate) async fn erase_deleted(
        &self,
        source: Party,
        owner: Party,
        slots: SlotRange,
    ) -> Result<()> {
        let (urgency, slots) = (Urgency::Background, &[slots]);
        let deleted = self.list(owner.id, urgency, slots, true).await?;
        if deleted.is_empty() {
            return Ok(());
        }
        let gone = &deleted - &self.list(owner.id, urgency, slots, false).await?;
        let mut kept = Vec::new();
        for address in &deleted & &self.list(source.id, urgency, slots, false).await? {
            if gone.contains(&address)
                || (self.head(owner, &address).await?)
                    .has_deleted_account_of(&self.head(source, &address).await?)
            {
                kept.push(address);
            }
        }
        // Otherwise the owner may lack an account because it was set back, or has handed it on.
        let now = self.report(owner.id).await?;
        let is_own = |it: &SlotTable| it.within(slots[0]).all(|run| run.1.is_own());
        if (now.timeline, now.skips) != (owner.timeline, owner.skips)
            || !now.table.as_ref().is_some_and(is_own)
        {
            return Ok(());
        }
        for some in kept.chunks(MAX_PURGED_ACCOUNTS) {
            self.step(source, urgency, HandoverStep::PurgeKept(some.to_vec()))
                .await?;
        }
        Ok(())
    }

    async fn head(&self, database: Party, address: &Address) -> Result<AccountHead> {
        let (address, from) = (address.clone(), Default::default());
        let wanted = Export::Outline { address, from };
        match self
            .export(database.id, Urgency::Background, wanted)
            .await?
        {
            Exported::Outline { head, .. } => Ok(*head),
            _ => Err(MoveError::OddAnswer(database.id)),
        }
    }
}
