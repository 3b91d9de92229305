//! Keeps a name's UIDVALIDITYs rising when it changes hands: journal/bugs/a-name-that-changed-hands-reused-uids.md.

use candor_login::NamedAccount;
use candor_mail::{Address, Alias, Answer, Change, Export, Exported, NAME_FLOORS_LEVEL, NameEdit};
use candor_mail::{Operation, Query, Refusal, ShownValidities};
use candor_protocol::MailService;

use super::NameError;
use crate::connection::Operator;
use crate::{Admin, ApiError};

impl Admin {
    /// Before an alias is removed or given to another account. It may have been a login name.
    pub(super) async fn retire_name(&self, name: &Address, alias: &Alias) -> Result<(), ApiError> {
        if alias.claimed_at.is_none() {
            return Ok(());
        }
        if self.host().level() < NAME_FLOORS_LEVEL {
            return Err(NameError::ChangesHandsTooEarly(name.clone()).into());
        }
        let highest = self.shown_validities(&alias.account).await?.by_any_account;
        let retire = Change::EditNames(NameEdit::Retire { highest });
        Ok(self.change(name, retire).await.map(drop)?)
    }

    /// Before the account takes the name, and after it has claimed it, so that no other holder comes between.
    pub(super) async fn outrank_earlier_holders(
        &self,
        operator: &Operator,
        account: &NamedAccount,
        name: &Address,
    ) -> Result<(), ApiError> {
        if self.host().level() < NAME_FLOORS_LEVEL {
            return self.require_no_earlier_holder(name).await;
        }
        let Some(above) = self.shown_validities(name).await?.by_earlier_holders else {
            return Ok(());
        };
        let renumber = || self.edit_naming(operator, account, NameEdit::Renumber { above });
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
            _ => Err(NameError::ChangesHandsTooEarly(name.clone()).into()),
        }
    }

    async fn shown_validities(&self, address: &Address) -> Result<ShownValidities, Refusal> {
        let query = Operation::Query(Query::ShownValidities);
        match self.service.ask(address, query).await? {
            Answer::ShownValidities(shown) => Ok(shown),
            _ => Err(Refusal::Unavailable),
        }
    }
}
