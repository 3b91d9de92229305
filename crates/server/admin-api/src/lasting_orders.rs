//! An order that locks somebody out or holds mail takes effect at once. It is confirmed only once neither
//! a forcing nor a restore would undo it unseen: journal/safeguards.md.

use std::time::Duration;

use candor_archive::Ownership;
use candor_cluster::{Safeguard, SafeguardNote, Safeguards};
use candor_disk::DatabaseId;
use candor_host::{Host, SAFEGUARDS_LEVEL};
use candor_login::Meaning;
use candor_mail::{Address, Change, CommitPoint, Refusal};
use candor_replica::NodeId;
use candor_store::Lsn;
use futures_util::future::select_all;
use tokio::time::{sleep, timeout};

use crate::{Admin, ApiError};

/// An order waits no longer for an archive that is so far behind.
pub const ARCHIVE_WAIT: Duration = Duration::from_secs(10);
const ASK_ARCHIVE_EVERY: Duration = Duration::from_millis(250);

impl Admin {
    /// Says why an order that must be saved first may have been refused.
    pub(crate) fn explain_refused_order(&self, refusal: Refusal) -> ApiError {
        match refusal {
            Refusal::Unavailable if !self.coordinator.is_reachable() => ApiError::OrderUnsaved,
            other => other.into(),
        }
    }

    /// Before a former name is freed. A forcing that gives it back would let its next holder into the account.
    pub(crate) async fn note_given_up_name(
        &self,
        account: &Address,
        name: &Address,
    ) -> Result<(), ApiError> {
        let (host, database) = (self.host(), self.host().database_of(account));
        if host.level() < SAFEGUARDS_LEVEL {
            return Ok(());
        }
        let CommitPoint { epoch, position } = host.present_commit(database).await?;
        let note = SafeguardNote {
            account: account.to_string(),
            safeguard: Safeguard::GivenUpName(name.to_string()),
            is_lifted: false,
            commit: (epoch, position),
            name: None,
        };
        let new = Safeguards {
            notes: vec![note],
            ..Safeguards::default()
        };
        Ok(self
            .coordinator
            .change_safeguards(database, |it| it.merge(&new))
            .await?)
    }

    /// `committed` is absent for a repeat that found nothing left to do.
    pub(crate) async fn make_order_last(
        &self,
        account: &Address,
        change: &Change,
        committed: Option<CommitPoint>,
    ) -> Result<(), ApiError> {
        let (host, database) = (self.host(), self.host().database_of(account));
        let committed = match committed {
            Some(committed) => committed,
            None => host.present_commit(database).await?,
        };
        let owner = self
            .meaning(account)
            .await
            .ok()
            .and_then(Meaning::into_account);
        let name = owner
            .as_ref()
            .filter(|it| it.first_address == *account)
            .and_then(|it| it.profile.naming.name.as_ref());
        let Some(note) = host.note_safeguard(database, (account, name), change, committed) else {
            return Ok(());
        };
        let is_noted = host.await_saved_note(database, &note).await
            // Until then, all logins wait after any forcing.
            || host.level() < SAFEGUARDS_LEVEL
            || self.events.hand_note_over(database, note.clone()).await;
        if note.is_lifted {
            return Ok(());
        }
        if !is_noted {
            return Err(ApiError::OrderUnnoted(database));
        }
        let archive = host.archive().map(|it| it.0.ownership());
        // A wiped coordinator knows of no archive, though one may be there to restore from.
        if archive.is_some_and(|it| it != Ownership::NoArchive || self.coordinator.has_forgotten())
        {
            let copies = host.copies(database).into_iter();
            let waits = Vec::from_iter(
                copies.map(|it| Box::pin(await_archive(host, it, database, committed))),
            );
            let first_answer = timeout(ARCHIVE_WAIT, select_all(waits)).await;
            if !first_answer.is_ok_and(|it| it.0) {
                return Err(ApiError::OrderUnarchived);
            }
        }
        Ok(())
    }
}

/// True once that node has archived the commit, and false if it says that there is no use in waiting.
async fn await_archive(
    host: &Host,
    node: NodeId,
    database: DatabaseId,
    commit: CommitPoint,
) -> bool {
    let through = Lsn {
        epoch: commit.epoch,
        position: commit.position,
    };
    let archived = async {
        while host.flush_archive(node, database, through, None).await != Some(Ok(())) {
            sleep(ASK_ARCHIVE_EVERY).await;
        }
    };
    let far_behind = async {
        loop {
            sleep(ASK_ARCHIVE_EVERY).await;
            let status = host.archive_status(node).await.remove(&database);
            if status.is_some_and(|it| Duration::from_millis(it.lag_ms) >= ARCHIVE_WAIT) {
                return;
            }
        }
    };
    tokio::select! {
        () = archived => true,
        () = far_behind => false,
    }
}
