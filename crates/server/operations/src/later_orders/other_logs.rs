//! Where the archive may have orders that a restored database lacks: journal/safeguards.md.

use candor_archive::{ArchiveError, History, Lineage, Shared, UnixMs};
use candor_disk::DatabaseId;
use candor_host::RestoredCopy;
use candor_store::Epoch;

use super::{Latest, snapshot, unless_damaged};

pub struct OtherLog {
    pub history: History,
    pub parting: Parting,
    /// It never had the accounts that were made in this timeline of the restored log, or a later one.
    pub parted_before: Option<Epoch>,
    /// A forcing gave up its end.
    pub is_given_up: bool,
}

/// The accounts as they were when the two logs parted. Only what the other has changed since is its order.
pub enum Parting {
    AsRestored,
    /// As in the latest state of this.
    At(History),
    NoAccounts,
    /// They were in other databases, since this one was added later.
    BeforeGrowth,
    Unknown,
}

pub async fn find(restored: &RestoredCopy<'_>) -> Result<Vec<OtherLog>, ArchiveError> {
    let (own, database) = (restored.history, restored.config.database);
    let is_own = |it: &History| it.description().cluster_id == own.description().cluster_id;
    let (related, mut logs, mut ends) = (own.related_ones().await?, Vec::new(), Vec::new());
    // The restore that made this history has named the orders up to then, and the operator has dealt with them.
    let mut settled_until = None;
    for history in related.iter().filter(|it| is_own(it)) {
        // Its cluster may have run on since the restore was planned.
        if restored.ends_early
            || unless_damaged(own.goes_on_beyond_bounds(database).await)? != Some(false)
        {
            logs.push(OtherLog::new(history.clone(), Parting::AsRestored));
        }
        if add_given_up(history, database, &mut ends).await? && related.len() > 1 {
            settled_until = history.restored_at().await?;
        }
    }
    for history in related.iter().filter(|it| !is_own(it)) {
        let changed = unless_damaged(history.last_changed(database).await)?;
        if Some(changed.unwrap_or(UnixMs::LATEST)) >= settled_until {
            ends.push(OtherLog::new(history.clone(), Parting::Unknown));
            add_given_up(history, database, &mut ends).await?;
        }
    }
    if ends.is_empty() {
        return Ok(logs);
    }
    let ours = unless_damaged(lineage(own, database, restored.at).await)?;
    for mut log in ends {
        let may_be_unrelated = database.0 >= own.description().databases && !is_own(&log.history);
        let theirs = match lineage(&log.history, database, UnixMs::LATEST).await {
            // No order is confirmed before it can be restored.
            Err(ArchiveError::NoRestorePoint { .. }) if !may_be_unrelated && !log.is_given_up => {
                continue;
            }
            read => unless_damaged(read)?,
        };
        match ours.as_ref().zip(theirs.as_ref()) {
            Some((ours, theirs)) if !may_be_unrelated || ours.has_branched_from(theirs) => {
                log.parted_before = ours.first_own_timeline(theirs);
                log.parting = parting(&related, database, ours.shared_with(theirs)).await?;
            }
            _ if may_be_unrelated => log.parting = Parting::BeforeGrowth,
            _ => {}
        }
        logs.push(log);
    }
    Ok(logs)
}

impl OtherLog {
    fn new(history: History, parting: Parting) -> Self {
        Self {
            history,
            parting,
            parted_before: None,
            is_given_up: false,
        }
    }
}

async fn lineage(
    history: &History,
    database: DatabaseId,
    at: UnixMs,
) -> Result<Lineage, ArchiveError> {
    Ok(snapshot(history, database, at).await?.lineage())
}

async fn parting(
    related: &[History],
    database: DatabaseId,
    shared: Shared,
) -> Result<Parting, ArchiveError> {
    let (timeline, position) = match shared {
        Shared::All => return Ok(Parting::AsRestored),
        Shared::Nothing => return Ok(Parting::NoAccounts),
        Shared::Until(timeline, position) => (timeline, position),
    };
    for history in related {
        if history.timelines(database).await?.contains(&timeline) {
            return Ok(Parting::At(history.ending_at(database, timeline, position)));
        }
    }
    Ok(Parting::Unknown)
}

/// Adds the timelines that forcings have given up since the accounts were last confirmed.
/// Returns whether they ever were, in that history.
async fn add_given_up(
    history: &History,
    database: DatabaseId,
    logs: &mut Vec<OtherLog>,
) -> Result<bool, ArchiveError> {
    let (timelines, mut forced) = (history.timelines(database).await?, history.clone());
    for (number, &timeline) in timelines.iter().enumerate() {
        if timeline == Epoch(0)
            || unless_damaged(Latest::new(&forced, database).are_confirmed().await)? == Some(true)
        {
            return Ok(true);
        }
        if let Some(&older) = timelines.get(number + 1) {
            forced = history.ending_with(database, older).await?;
            logs.push(OtherLog {
                is_given_up: true,
                ..OtherLog::new(forced.clone(), Parting::Unknown)
            });
        }
    }
    Ok(false)
}
