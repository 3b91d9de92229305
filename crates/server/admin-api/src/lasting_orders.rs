//! An order that locks somebody out or holds mail takes effect at once. It is confirmed only once neither
//! a forcing nor a restore would undo it unseen: journal/safeguards.md.

use std::time::Duration;

use candor_archive::Ownership;
use candor_cluster::{Safeguard, SafeguardNote, Safeguards};
use candor_disk::DatabaseId;
use candor_host::Host;
use candor_login::Meaning;
use candor_mail::{Address, Change, CommitPoint};
use candor_replica::NodeId;
use candor_store::Lsn;
use futures_util::future::select_all;
use tokio::time::{sleep, timeout};

use crate::{Admin, ApiError};

/// An order waits no longer for an archive that is so far behind.
pub const ARCHIVE_WAIT: Duration = Duration::from_secs(10);
const ASK_ARCHIVE_EVERY: Duration = Duration::from_millis(250);

impl Admin {
    /// Before a former name is freed. A forcing that gives it back would let its next holder into the account.
    pub(crate) async fn note_given_up_name(
        &self,
        account: &Address,
        name: &Address,
    ) -> Result<(), ApiError> {
        let (host, database) = (self.host(), self.host().calls().database_of(account));
        let committed = host.calls().present_commit(database).await?;
        // A restore would give the name back too, and can tell so only from the later log.
        if !self.is_archived(database, committed).await {
            return Err(ApiError::NameUnarchived(name.clone()));
        }
        let note = SafeguardNote {
            account: account.to_string(),
            safeguard: Safeguard::GivenUpName(name.to_string()),
            is_lifted: false,
            commit: (committed.epoch, committed.position),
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
        let (host, database) = (self.host(), self.host().calls().database_of(account));
        let committed = match committed {
            Some(committed) => committed,
            None => host.calls().present_commit(database).await?,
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
        let Some(note) =
            host.order_notes()
                .note_safeguard(database, (account, name), change, committed)
        else {
            return Ok(());
        };
        self.make_note_last(database, note, committed).await
    }

    /// For a note that is on its way to the coordinator.
    pub(crate) async fn make_note_last(
        &self,
        database: DatabaseId,
        note: SafeguardNote,
        committed: CommitPoint,
    ) -> Result<(), ApiError> {
        let host = self.host();
        let is_noted = host.order_notes().await_saved_note(database, &note).await
            || self.events.hand_note_over(database, note.clone()).await;
        if note.is_lifted {
            return Ok(());
        }
        // Only a forcing reads the order's own note. Any start reads that of its commit.
        if !(is_noted && host.order_notes().note_commit(database, committed).await) {
            host.order_notes().keep_note_on_nodes(database, note).await;
            return Err(ApiError::OrderUnnoted(database));
        }
        match self.is_archived(database, committed).await {
            true => Ok(()),
            false => Err(ApiError::OrderUnarchived),
        }
    }

    /// A wiped coordinator knows of no archive, though one may be there to restore from.
    pub(crate) fn may_have_archive(&self) -> bool {
        let archive = self.host().archiving().archive();
        archive.is_some_and(|it| {
            it.0.ownership() != Ownership::NoArchive || self.coordinator.has_forgotten()
        })
    }

    /// Waits for that. True if the cluster has no archive.
    async fn is_archived(&self, database: DatabaseId, commit: CommitPoint) -> bool {
        let host = self.host();
        if !self.may_have_archive() {
            return true;
        }
        let copies = host.node().copies(database).into_iter();
        let waits = copies.map(|it| Box::pin(await_archive(host, it, database, commit)));
        let first_answer = timeout(ARCHIVE_WAIT, select_all(Vec::from_iter(waits))).await;
        first_answer.is_ok_and(|it| it.0)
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
        while host
            .archiving()
            .flush_archive(node, database, through, None)
            .await
            != Some(Ok(()))
        {
            sleep(ASK_ARCHIVE_EVERY).await;
        }
    };
    let far_behind = async {
        loop {
            sleep(ASK_ARCHIVE_EVERY).await;
            let status = host
                .archiving()
                .archive_status(node)
                .await
                .remove(&database);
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
