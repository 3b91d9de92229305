//! A forcing may give a name back to its earlier owner. Mail for it then waits until the operator has settled that.
//! If the list of undone orders is incomplete, that can be any name of the database.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use candor_cluster::{Safeguards, TakenNames, sleep_aligned};
use candor_disk::DatabaseId;
use candor_mail::{Address, Answer, Refusal, TIMELINE_RECORD_LEVEL};
use candor_store::Epoch;
use futures_util::future::join_all;
use tokio::time::timeout;

use super::OrderNotes;
use super::completeness::unavailable;

const LOOK_EVERY: Duration = Duration::from_secs(1);
const LOGGING_TIMEOUT: Duration = Duration::from_secs(5);

/// As last read in that epoch, so that other recipients cost no further call, and need no coordinator.
pub(super) type KnownDisputes = BTreeMap<DatabaseId, (Epoch, Option<TakenNames>)>;

impl OrderNotes {
    fn can_have_disputes(&self) -> bool {
        self.node.level() >= TIMELINE_RECORD_LEVEL && self.node.validity_marks().has_had_renames
    }

    /// Whether [`Self::require_undisputed`] has anything to do.
    pub(crate) fn may_be_disputed(&self, database: DatabaseId, name: &Address) -> bool {
        if !self.node.has_gone_back(database) || !self.can_have_disputes() {
            return false;
        }
        let (known, epoch) = (self.notes.disputes.lock(), self.node.last_epoch(database));
        let taken = known.get(&database).filter(|it| it.0 == epoch);
        (taken.and_then(|it| it.1.as_ref())).is_none_or(|it| it.contains_key(name.as_str()))
    }

    /// `recipient` is what the database says of the name.
    pub(crate) async fn require_undisputed(
        &self,
        database: DatabaseId,
        name: &Address,
        recipient: &Answer,
    ) -> Result<(), Refusal> {
        let epoch = self.node.last_epoch(database);
        let taken = match self.calls.are_accounts_in_doubt(database).await? {
            true => self.read_taken_names(database, epoch).await?,
            false => Some(TakenNames::new()),
        };
        let owner = match recipient {
            Answer::Alias(alias) => &alias.account,
            _ => name,
        };
        let is_disputed = (taken.as_ref()).is_none_or(|all| {
            all.get(name.as_str())
                .is_some_and(|it| it != owner.as_str())
        });
        (self.notes.disputes.lock()).insert(database, (epoch, taken));
        match is_disputed {
            true => Err(Refusal::AccountsInDoubt),
            false => Ok(()),
        }
    }

    /// The coordinator's list comes first, since it shows which disputes the operator has settled.
    async fn read_taken_names(
        &self,
        database: DatabaseId,
        epoch: Epoch,
    ) -> Result<Option<TakenNames>, Refusal> {
        let known = self.notes.disputes.lock().get(&database).cloned();
        let known = known.filter(|it| it.0 == epoch).map(|it| it.1);
        // Only the confirmation ends an incomplete list, so the waiting mail need not keep asking.
        if known != Some(None)
            && self.node.coordinator.is_reachable()
            && let Ok(undone) = self.undone_safeguards(database).await
        {
            return Ok(undone.taken_names());
        }
        if let Some(known) = known {
            return Ok(known);
        }
        self.open_timeline(database).await?;
        let logged = self.logged_orders(database).await?;
        Ok(logged.ok_or(Refusal::Unavailable)?.taken_names)
    }

    /// For the record that opens a timeline.
    pub(super) async fn gather_taken_names(
        &self,
        database: DatabaseId,
        undone_by_restore: Option<&Safeguards>,
    ) -> Result<Option<TakenNames>, Refusal> {
        let (unsaved, coordinator) = (self.unsaved_safeguards(database), &self.node.coordinator);
        let mut noted = (coordinator.safeguards(database).await).map_err(unavailable)?;
        let run = coordinator.present_run().await.map_err(unavailable)?;
        // The coordinator of a restored cluster may have yet to hear of the restore.
        let is_new = undone_by_restore.is_some() && !coordinator.has_forgotten();
        if !noted.is_remembered_in(run) && !is_new {
            return Ok(None);
        }
        noted.merge(&unsaved);
        let undone = self.missing_from_log(database, noted).await?;
        let lists = undone_by_restore.into_iter().chain([&undone]);
        let lists: Option<Vec<_>> = lists.map(Safeguards::taken_names).collect();
        Ok(lists.map(|it| it.into_iter().flatten().collect()))
    }

    /// Opens the timeline while the coordinator answers, so that no recipient needs it later.
    /// Returns false if that failed. The database's active then tries again.
    pub async fn log_taken_names(&self, database: DatabaseId) -> bool {
        let logging = async {
            if self.can_have_disputes() && self.calls.are_accounts_in_doubt(database).await? {
                self.open_timeline(database).await?;
            }
            Ok::<_, Refusal>(())
        };
        timeout(LOGGING_TIMEOUT, logging).await == Ok(Ok(()))
    }
}

/// Each node does it for the databases that are active there, once in each epoch.
pub(super) async fn keep_logging(order_notes: &Arc<OrderNotes>) {
    let mut logged = BTreeMap::new();
    loop {
        sleep_aligned(LOOK_EVERY).await;
        if !order_notes.can_have_disputes() || !order_notes.node.coordinator.is_reachable() {
            continue;
        }
        let is_due = |id| {
            order_notes.node.has_gone_back(id)
                && logged.get(&id) != Some(&order_notes.node.last_epoch(id))
        };
        let due = Vec::from_iter(
            order_notes
                .copies
                .actives_among(is_due)
                .map(|id| (id, order_notes.node.last_epoch(id))),
        );
        let outcomes = join_all(due.iter().map(|it| order_notes.log_taken_names(it.0))).await;
        logged.extend(
            due.into_iter()
                .zip(outcomes)
                .filter(|it| it.1)
                .map(|it| it.0),
        );
    }
}
