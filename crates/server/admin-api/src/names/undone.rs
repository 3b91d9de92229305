//! Saves each rename before it is applied, and repeats it if a forcing undoes it: journal/safeguards.md.

use candor_cluster::{Safeguard, Safeguards};
use candor_disk::DatabaseId;
use candor_login::{Meaning, NamedAccount};
use candor_mail::{Address, Refusal};

use super::NameError;
use crate::{Admin, ApiError};

impl Admin {
    /// Runs one of a rename's two writes, which is to the database of `address`.
    pub(super) async fn saving_first<T>(
        &self,
        address: &Address,
        safeguard: Safeguard,
        write: impl Future<Output = Result<T, ApiError>>,
    ) -> Result<T, ApiError> {
        let (host, database) = (self.host(), self.host().calls().database_of(address));
        let saved = host
            .order_notes()
            .save_order_first(database, address.as_str(), safeguard)
            .await;
        let Some(order) = saved.map_err(|it| self.explain_refused_order(it))? else {
            return write.await;
        };
        let result = write.await;
        let commit = match &result {
            Ok(_) => (host.calls().present_commit(database).await).or(Err(Refusal::InDoubt)),
            Err(ApiError::Refused(refusal)) => Err(refusal.clone()),
            Err(other) => Err(Refusal::Invalid(other.to_string())),
        };
        host.order_notes()
            .end_order(order, commit.as_ref().copied());
        result
    }

    /// The accounts that lack a name which they were given, with that name. The oldest rename comes first.
    /// One whose deletion was undone too is left out: the rename may have been for a later holder of its address.
    pub(crate) async fn undone_renames(
        &self,
        database: DatabaseId,
        undone: &Safeguards,
    ) -> Result<Vec<(NamedAccount, Address)>, ApiError> {
        let mut renames = Vec::new();
        for note in undone.all_notes() {
            let Safeguard::NewName(name) = &note.safeguard else {
                continue;
            };
            if let Meaning::FirstAddress(account) = self.meaning(&note.account.parse()?).await?
                && self.host().calls().database_of(&account.first_address) == database
                && account.name().as_str() != name
                && !undone.has_deletion_of(&note.account)
            {
                renames.push((account, name.parse()?));
            }
        }
        Ok(renames)
    }

    /// It deletes nothing. So if the name has gone back to another owner, the operator must choose.
    pub(crate) async fn repeat_saved_renames(&self, database: DatabaseId) -> Result<(), ApiError> {
        let undone = self
            .host()
            .order_notes()
            .all_undone_safeguards(database)
            .await?;
        for (account, name) in self.undone_renames(database, &undone).await? {
            let owner = self.meaning(&name).await?.into_account();
            if owner.is_some_and(|it| it.first_address != account.first_address) {
                let account = account.first_address;
                return Err(NameError::Disputed { account, name }.into());
            }
            self.rename(&account, &name).await?;
            tracing::warn!(account = %account.first_address, %name, "repeated a rename that was undone");
        }
        Ok(())
    }
}
