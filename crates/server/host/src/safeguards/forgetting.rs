//! What the coordinator can tell once every disk of a database has forgotten commits: journal/a-start-without-witness.md.

use candor_disk::DatabaseId;
use candor_mail::ValidityMark;
use candor_mail::{Answer, CommitPoint, Operation, Query, Refusal};
use candor_replica::NotedCommit;
use candor_store::Epoch;

use super::OrderNotes;
use super::renewal::unavailable;

/// In a young database an account can have made more folders than seconds have passed.
const LEAD_OVER_CLOCK: u32 = 1 << 16;

impl OrderNotes {
    /// Has the coordinator note that commit, so that the database waits if it loses it. Returns whether it did.
    pub async fn note_commit(&self, database: DatabaseId, commit: CommitPoint) -> bool {
        let timeline = match self.calls.timeline_of(database).await {
            Ok(timeline) if timeline <= commit.epoch => timeline,
            _ => return false,
        };
        let commit = NotedCommit {
            timeline,
            position: commit.position,
            unix_seconds: 0,
        };
        // A failover reads only the notes of the database's own nodes.
        let mut writers = Vec::from_iter(self.node.copies(database));
        writers.sort_by_key(|&it| it != self.node.me());
        for writer in writers {
            if (self.commit_notes.note_through(writer, database, commit)).await {
                return true;
            }
        }
        false
    }

    /// No account that the database may have forgotten unseen has shown a higher value. Zero if there can be none.
    pub async fn validities_of_forgotten_accounts(
        &self,
        database: DatabaseId,
    ) -> Result<u32, Refusal> {
        if self.timeline_after_skip(database).await?.is_none() {
            return Ok(0);
        }
        self.renew_safeguards(database).await?;
        let noted = self.node.coordinator.safeguards(database).await;
        Ok(noted.map_err(unavailable)?.forgotten_validities)
    }

    /// For a database whose notes in the coordinator may have gone back. Zero if a copy has vouched at each start.
    pub(super) async fn bound_forgotten_validities(
        &self,
        database: DatabaseId,
        earlier_bound: u32,
    ) -> Result<u32, Refusal> {
        let Some(timeline) = self.timeline_after_skip(database).await? else {
            return Ok(0);
        };
        let query = Operation::Query(Query::ShownValidities);
        let Answer::ShownValidities(shown) = self.calls.ask_database(database, query).await? else {
            return Err(Refusal::Unavailable);
        };
        // An account that was renamed from another database has counted from the clock, or from a marked jump.
        let clock = u32::try_from(self.node.now().unix_seconds).unwrap_or(u32::MAX);
        let marked = self.node.certain_validity_marks().await?.highest;
        let floor = |mark| ValidityMark(mark).floor_in(timeline).0;
        // Or it has jumped to the earlier bound, and the mark of that is forgotten too.
        let elsewhere = floor(clock.max(marked)).max(earlier_bound.min(floor(u32::MAX)));
        Ok((elsewhere.max(shown.by_any_account.0)).saturating_add(LEAD_OVER_CLOCK))
    }

    /// `None` unless the database has had a start at which no copy vouched for the end of its log.
    async fn timeline_after_skip(&self, database: DatabaseId) -> Result<Option<Epoch>, Refusal> {
        let query = Operation::Query(Query::Slots);
        match self.calls.ask_database(database, query).await? {
            Answer::Slots(report) => Ok((report.skips > 0).then_some(report.timeline)),
            _ => Err(Refusal::Unavailable),
        }
    }
}
