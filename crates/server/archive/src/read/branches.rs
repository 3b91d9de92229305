//! The logs beside the one that is restored, which may hold orders that it lacks.

use candor_disk::DatabaseId;
use candor_store::{Epoch, Identity};

use crate::format::SetKind;
use crate::timeline::Timeline;
use crate::{History, Result, UnixMs};

/// What a later history has of a database that is restored to some time.
pub enum Branch {
    /// It has archived nothing since.
    Idle,
    /// It began with all that is restored.
    Continues,
    /// It lacks some of that, so only what it has changed since this time tells of its orders.
    PartedEarlier(UnixMs),
}

impl History {
    pub async fn branch_in(
        &self,
        later: &Self,
        database: DatabaseId,
        identity: Identity,
        at: UnixMs,
    ) -> Result<Branch> {
        let mut first_set = None;
        for epoch in later.timelines(database).await? {
            // Only names are read, so any identity will do.
            let sets = Timeline::new(later, database, identity, epoch)
                .sets()
                .await?;
            let whole = sets.iter().filter(|it| it.kind != SetKind::Partial);
            first_set = whole.map(|it| it.time).chain(first_set).min();
        }
        let Some((newest, first_set)) = later.newest_timeline(database).await?.zip(first_set)
        else {
            return Ok(Branch::Idle);
        };
        if newest.last_changed().await?.stated <= at {
            return Ok(Branch::Idle);
        }
        let continues = match self.snapshot(database, identity, at).await {
            Ok(restored) => newest.fork_from(restored.timeline()).await? >= Some(restored.end),
            Err(error) if error.is_outage() => return Err(error),
            Err(_) => false,
        };
        Ok(match continues {
            true => Branch::Continues,
            false => Branch::PartedEarlier(first_set.max(at)),
        })
    }

    /// The same history, as if that database had never been forced out of that timeline.
    pub async fn ending_with(&self, database: DatabaseId, timeline: Epoch) -> Result<Self> {
        let history = self.anchored();
        history.pin_to_timeline(database, timeline).await?;
        Ok(history)
    }
}
