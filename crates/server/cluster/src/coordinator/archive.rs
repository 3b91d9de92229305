//! Which archive is the cluster's, and how far each database's log has reached there.
//!
//! ```text
//! /candor/<cluster id>/archive            {"format":1,"archive":{"id":7,"claim":9,"generation":0,..}}
//! /candor/<cluster id>/archived/<number>  {"format":1,"archived":{"archive":7,"timeline":0,"end":{..}}}
//! /candor/<cluster id>/foreign/<number>   {"format":1,"foreign":{"after":4096,"end":{..}}}
//! ```

use candor_disk::DatabaseId;
use candor_store::{Epoch, LogPoint, Position};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::backend::Transaction;
use super::client::CALL_TIMEOUT;
use super::queue::Priority;
use super::records::Record;
use super::{Coordinator, CoordinatorError};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveRecord {
    pub id: u64,
    pub claim: u64,
    /// The coordinator's, at the claim. A copy that was made by a restore has another.
    pub generation: u64,
    /// The archive may not have this id and claim yet.
    pub is_unfinished: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchivedEnd {
    /// Its id.
    pub archive: u64,
    pub timeline: Epoch,
    pub end: LogPoint,
}

/// Log that a copy of the cluster has put in the archive.
#[derive(Serialize, Deserialize)]
struct ForeignLog {
    after: Position,
    end: LogPoint,
}

impl Record for ForeignLog {
    const NAME: &str = "foreign";
}

impl Record for ArchiveRecord {
    const NAME: &str = "archive";
}

impl Record for ArchivedEnd {
    const NAME: &str = "archived";
}

impl ArchivedEnd {
    pub fn covers(&self, other: &Self) -> bool {
        self.archive == other.archive
            && (self.timeline, self.end.position) >= (other.timeline, other.end.position)
    }
}

impl Coordinator {
    /// With the coordinator's present generation.
    pub async fn archive(&self) -> Result<(Option<ArchiveRecord>, u64), CoordinatorError> {
        let key = self.keys().other(ArchiveRecord::NAME);
        let (swap, gets) = (None, vec![key.clone()]);
        let (transaction, deadline) = (Transaction { swap, gets }, Instant::now() + CALL_TIMEOUT);
        let (values, generation) = self
            .transact_checked(&transaction, Priority::Ordinary, deadline)
            .await?;
        let record = values[0].as_ref().map(|it| ArchiveRecord::decode(&key, it));
        Ok((record.transpose()?, generation))
    }

    /// Returns whether the record is `new` afterwards.
    pub async fn swap_archive(
        &self,
        expected: Option<ArchiveRecord>,
        new: ArchiveRecord,
    ) -> Result<bool, CoordinatorError> {
        let key = self.keys().other(ArchiveRecord::NAME);
        let (mut stored, bytes) = self.transact_record(key.clone(), None).await?;
        if stored == expected {
            (stored, _) = self.transact_record(key, Some((bytes, new))).await?;
        }
        Ok(stored == Some(new))
    }

    pub async fn archived_end(
        &self,
        database: DatabaseId,
    ) -> Result<Option<ArchivedEnd>, CoordinatorError> {
        Ok((self
            .transact_record(self.archived_key(database), None)
            .await?)
            .0)
    }

    /// Within one archive, it is never lowered.
    pub async fn raise_archived_end(
        &self,
        database: DatabaseId,
        new: ArchivedEnd,
    ) -> Result<(), CoordinatorError> {
        let (deadline, mut swap) = (Instant::now() + 2 * CALL_TIMEOUT, None);
        while Instant::now() < deadline {
            let (stored, bytes) = (self.transact_record(self.archived_key(database), swap)).await?;
            if stored.is_some_and(|it: ArchivedEnd| it.covers(&new)) {
                return Ok(());
            }
            swap = Some((bytes, new));
        }
        Err(CoordinatorError::unavailable("others keep changing it"))
    }

    /// The last foreign log that was found in the archive: where it may begin, and where it ends.
    pub async fn foreign_log(
        &self,
        database: DatabaseId,
    ) -> Result<Option<(Position, LogPoint)>, CoordinatorError> {
        let (stored, _) = self
            .transact_record(self.foreign_key(database), None)
            .await?;
        Ok(stored.map(|ForeignLog { after, end }| (after, end)))
    }

    /// Of two nodes that do this at once, one succeeds.
    pub async fn record_foreign_log(
        &self,
        database: DatabaseId,
        after: Position,
        end: LogPoint,
    ) -> Result<(), CoordinatorError> {
        let key = self.foreign_key(database);
        let (_, bytes) = self
            .transact_record::<ForeignLog>(key.clone(), None)
            .await?;
        let swap = Some((bytes, ForeignLog { after, end }));
        self.transact_record(key, swap).await.map(drop)
    }

    fn foreign_key(&self, database: DatabaseId) -> String {
        (self.keys()).other(&format!("{}/{database}", ForeignLog::NAME))
    }

    fn archived_key(&self, database: DatabaseId) -> String {
        (self.keys()).other(&format!("{}/{database}", ArchivedEnd::NAME))
    }
}
