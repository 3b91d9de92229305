//! Marks a database's notes anew whenever the coordinator has been down or gone back. The mark tells a later
//! restore of the coordinator, and lets the operator hear that orders from before it may lack a note.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use candor_cluster::{SafeguardNote, Safeguards, sleep_aligned};
use candor_disk::DatabaseId;
use candor_mail::{Address, CommitPoint, Operation, Query, Refusal, Request};
use futures_util::future::join_all;

use super::OrderNotes;
use crate::copies::Copies;
use crate::router::AlwaysWaiting;
use crate::router::Calls;

const LOOK_EVERY: Duration = Duration::from_millis(250);
const RETRY_PAUSE: Duration = Duration::from_secs(2);
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) fn unavailable(_: impl std::error::Error) -> Refusal {
    Refusal::Unavailable
}

impl Copies {
    /// The wanted databases that are active on this node.
    fn actives_among(
        &self,
        is_wanted: impl Fn(DatabaseId) -> bool,
    ) -> impl Iterator<Item = DatabaseId> {
        self.iter().filter_map(move |(&id, copy)| {
            let is_active = || {
                copy.inspect(|it| it.replica().serving().is_some())
                    .unwrap_or(false)
            };
            (is_wanted(id) && is_active()).then_some(id)
        })
    }
}

impl Calls {
    /// All that the database has confirmed lies before this.
    pub async fn present_commit(&self, database: DatabaseId) -> Result<CommitPoint, Refusal> {
        let request = Request {
            account: Address::anyone(),
            incarnation: None,
            operation: Operation::Query(Query::Level),
            watch: None,
        };
        Ok(self
            .drive_call(database, &request, false, &mut AlwaysWaiting)
            .await?
            .committed)
    }
}

impl OrderNotes {
    /// For a database in doubt.
    pub(super) async fn saved_safeguards(
        &self,
        database: DatabaseId,
    ) -> Result<Safeguards, Refusal> {
        let (mut noted, is_remembered) = self.safeguards_with_restore(database).await?;
        if !is_remembered {
            noted.merge(&Safeguards::unknown());
        }
        Ok(noted)
    }

    /// The actives do this by themselves too, a moment later.
    pub async fn renew_all_safeguards(&self) {
        if self.can_renew_safeguards() {
            let renewals = self
                .node
                .layout()
                .database_ids()
                .map(|id| self.renew_safeguards(id));
            _ = tokio::time::timeout(RENEWAL_TIMEOUT, join_all(renewals)).await;
        }
    }

    /// At the end of an upgrade from a level without notes of holders, so that a forcing that goes back before it warns.
    pub async fn mark_earlier_notes_as_incomplete(&self) {
        let mark = |database| async move {
            if let Ok(CommitPoint { epoch, position }) = self.calls.present_commit(database).await {
                let mut gap = Safeguards::default();
                gap.dropped.push((epoch, position));
                self.merge_unsaved(database, &gap);
            }
        };
        let marks = self.node.layout().database_ids().map(mark);
        _ = tokio::time::timeout(RENEWAL_TIMEOUT, join_all(marks)).await;
    }

    fn can_renew_safeguards(&self) -> bool {
        self.node.has_served_level() && self.node.coordinator.is_reachable()
    }

    /// A backup of the coordinator can bring back undone orders that an operator has dealt with since.
    async fn settled_notes(
        &self,
        database: DatabaseId,
        noted: Safeguards,
    ) -> Result<Vec<SafeguardNote>, Refusal> {
        if noted.notes.is_empty() || !self.node.has_gone_back(database) {
            return Ok(Vec::new());
        }
        let undone = self.missing_from_log(database, noted).await?;
        // Asked last, since a forcing may come between the two.
        match self.calls.are_accounts_in_doubt(database).await? {
            true => Ok(Vec::new()),
            false => Ok(undone.notes),
        }
    }

    pub(super) async fn renew_safeguards(&self, database: DatabaseId) -> Result<(), Refusal> {
        let coordinator = &self.node.coordinator;
        let run = coordinator.present_run().await.map_err(unavailable)?;
        let first_run = *self.notes.first_run.get_or_init(|| run);
        let noted = coordinator
            .safeguards(database)
            .await
            .map_err(unavailable)?;
        if noted.complete_during == Some(run) {
            return Ok(());
        }
        let mut lacking = Safeguards::default();
        if !noted.is_remembered_in(run)
            && self.calls.are_accounts_in_doubt(database).await?
            && let (_, false) = self.safeguards_with_restore(database).await?
        {
            // A restore has then left a record, which another node may still bring.
            if !coordinator.has_forgotten() {
                return Err(Refusal::AccountsInDoubt);
            }
            lacking = Safeguards::unknown();
        }
        if noted.may_have_gone_back(first_run, run, coordinator.has_forgotten()) {
            lacking.forgotten_validities = self
                .bound_forgotten_validities(database, noted.forgotten_validities)
                .await?;
        }
        let CommitPoint { epoch, position } = self.calls.present_commit(database).await?;
        let settled = self.settled_notes(database, noted).await?;
        let renew = |noted: &mut Safeguards| {
            noted.notes.retain(|it| !settled.contains(it));
            noted.renew(run, (epoch, position), &lacking)
        };
        coordinator
            .change_safeguards(database, renew)
            .await
            .map_err(unavailable)
    }
}

/// Each node does it for the databases that are active there.
pub(super) async fn keep_renewing(order_notes: &Arc<OrderNotes>) {
    let mut renewed = BTreeMap::new();
    loop {
        sleep_aligned(LOOK_EVERY).await;
        let run = order_notes.node.coordinator.last_seen_run();
        if let Some(run) = run {
            order_notes.notes.first_run.get_or_init(|| run);
        }
        let Some(run) = run.filter(|_| order_notes.can_renew_safeguards()) else {
            continue;
        };
        let due = Vec::from_iter(
            order_notes
                .copies
                .actives_among(|id| renewed.get(&id) != Some(&run)),
        );
        let outcomes = join_all(due.iter().map(|&id| order_notes.renew_safeguards(id))).await;
        if outcomes.iter().any(Result::is_err) {
            tokio::time::sleep(RETRY_PAUSE).await;
        }
        let done = due.into_iter().zip(outcomes).filter(|it| it.1.is_ok());
        renewed.extend(done.map(|it| (it.0, run)));
    }
}
