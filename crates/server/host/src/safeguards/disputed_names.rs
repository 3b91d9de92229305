//! A forcing may give a name back to its earlier owner. Mail for it then waits until the operator has settled that.

use std::collections::BTreeMap;

use candor_cluster::Safeguard;
use candor_disk::DatabaseId;
use candor_mail::{Address, Answer, Refusal, TIMELINE_RECORD_LEVEL};
use candor_store::Epoch;

use crate::Host;

/// Each name that a forcing has taken from an account, with that account's first address.
type TakenNames = BTreeMap<String, String>;
/// As last read in that epoch, so that other recipients cost no further call, and need no coordinator.
pub(super) type KnownDisputes = BTreeMap<DatabaseId, (Epoch, TakenNames)>;

impl Host {
    /// Whether [`Self::require_undisputed`] has anything to do.
    pub(crate) fn may_be_disputed(&self, database: DatabaseId, name: &Address) -> bool {
        if !self.has_gone_back(database)
            || self.level() < TIMELINE_RECORD_LEVEL
            || !self.validity_marks().has_had_renames
        {
            return false;
        }
        let (known, epoch) = (self.0.notes.disputes.lock(), self.last_epoch(database));
        (known.get(&database)).is_none_or(|it| it.0 != epoch || it.1.contains_key(name.as_str()))
    }

    /// `recipient` is what the database says of the name.
    pub(crate) async fn require_undisputed(
        &self,
        database: DatabaseId,
        name: &Address,
        recipient: &Answer,
    ) -> Result<(), Refusal> {
        let (epoch, mut taken) = (self.last_epoch(database), TakenNames::new());
        if self.are_accounts_in_doubt(database).await? {
            for note in self.undone_safeguards(database).await?.all_notes() {
                if let Safeguard::TakenBy(account) = &note.safeguard {
                    taken.insert(note.account.clone(), account.clone());
                }
            }
        }
        let owner = match recipient {
            Answer::Alias(alias) => &alias.account,
            _ => name,
        };
        let is_disputed = (taken.get(name.as_str())).is_some_and(|it| it != owner.as_str());
        (self.0.notes.disputes.lock()).insert(database, (epoch, taken));
        match is_disputed {
            true => Err(Refusal::AccountsInDoubt),
            false => Ok(()),
        }
    }
}
