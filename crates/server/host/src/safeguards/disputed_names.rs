//! A forcing may give a name back to its earlier owner. Mail for it then waits until the operator has settled that.

use std::collections::BTreeMap;
use std::time::Duration;

use candor_cluster::{Safeguard, Safeguards, sleep_aligned};
use candor_disk::DatabaseId;
use candor_mail::{Address, Answer, Refusal, TIMELINE_RECORD_LEVEL};
use candor_store::Epoch;
use futures_util::future::join_all;
use tokio::time::timeout;

use super::completeness::unavailable;
use crate::Host;

const LOOK_EVERY: Duration = Duration::from_secs(1);
const LOGGING_TIMEOUT: Duration = Duration::from_secs(5);

/// Each name that a forcing has taken from an account, with that account's first address.
pub(super) type TakenNames = BTreeMap<String, String>;
/// As last read in that epoch, so that other recipients cost no further call, and need no coordinator.
pub(super) type KnownDisputes = BTreeMap<DatabaseId, (Epoch, TakenNames)>;

fn taken_names(undone: &Safeguards) -> impl Iterator<Item = (String, String)> {
    undone.all_notes().filter_map(|note| match &note.safeguard {
        Safeguard::TakenBy(account) => Some((note.account.clone(), account.clone())),
        _ => None,
    })
}

impl Host {
    fn can_have_disputes(&self) -> bool {
        self.level() >= TIMELINE_RECORD_LEVEL && self.validity_marks().has_had_renames
    }

    /// Whether [`Self::require_undisputed`] has anything to do.
    pub(crate) fn may_be_disputed(&self, database: DatabaseId, name: &Address) -> bool {
        if !self.has_gone_back(database) || !self.can_have_disputes() {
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
        let epoch = self.last_epoch(database);
        let taken = match self.are_accounts_in_doubt(database).await? {
            true => self.read_taken_names(database).await?,
            false => TakenNames::new(),
        };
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

    /// The coordinator's list comes first, since it shows which disputes the operator has settled.
    async fn read_taken_names(&self, database: DatabaseId) -> Result<TakenNames, Refusal> {
        if self.0.coordinator.is_reachable()
            && let Ok(undone) = self.undone_safeguards(database).await
        {
            return Ok(taken_names(&undone).collect());
        }
        self.open_timeline(database).await?;
        let logged = self.logged_orders(database).await?;
        let mut taken = logged.ok_or(Refusal::Unavailable)?.taken_names;
        // A note may have reached the coordinator after the record was written.
        if let Some((_, known)) = self.0.notes.disputes.lock().get(&database) {
            for (name, account) in known {
                taken.entry(name.clone()).or_insert_with(|| account.clone());
            }
        }
        Ok(taken)
    }

    /// For the record that opens a timeline.
    pub(super) async fn gather_taken_names(
        &self,
        database: DatabaseId,
        undone_by_restore: Option<&Safeguards>,
    ) -> Result<TakenNames, Refusal> {
        let unsaved = self.unsaved_safeguards(database);
        let mut noted = (self.0.coordinator.safeguards(database).await).map_err(unavailable)?;
        noted.merge(&unsaved);
        let undone = self.missing_from_log(database, noted).await?;
        let lists = undone_by_restore.into_iter().chain([&undone]);
        Ok(lists.flat_map(taken_names).collect())
    }

    /// Opens the timeline while the coordinator answers, so that no recipient needs it later.
    /// Returns false if that failed. The database's active then tries again.
    pub async fn log_taken_names(&self, database: DatabaseId) -> bool {
        let logging = async {
            if self.can_have_disputes() && self.are_accounts_in_doubt(database).await? {
                self.open_timeline(database).await?;
            }
            Ok::<_, Refusal>(())
        };
        timeout(LOGGING_TIMEOUT, logging).await == Ok(Ok(()))
    }
}

/// Each node does it for the databases that are active there, once in each epoch.
pub(super) async fn keep_logging(host: &Host) {
    let mut logged = BTreeMap::new();
    loop {
        sleep_aligned(LOOK_EVERY).await;
        if !host.can_have_disputes() || !host.0.coordinator.is_reachable() {
            continue;
        }
        let is_due = |id| host.has_gone_back(id) && logged.get(&id) != Some(&host.last_epoch(id));
        let due = Vec::from_iter(
            host.actives_among(is_due)
                .map(|id| (id, host.last_epoch(id))),
        );
        let outcomes = join_all(due.iter().map(|it| host.log_taken_names(it.0))).await;
        logged.extend(
            due.into_iter()
                .zip(outcomes)
                .filter(|it| it.1)
                .map(|it| it.0),
        );
    }
}
