//! Where the archive may have orders that a restored database lacks: journal/safeguards.md.

use candor_admin_api::later_orders::Latest;
use candor_archive::{ArchiveError, Branch, History, UnixMs};
use candor_disk::DatabaseId;
use candor_store::Epoch;

use super::archive::archived_identity;

pub struct OtherLog {
    pub history: History,
    pub database: DatabaseId,
    pub kind: Kind,
}

#[derive(Clone, Copy)]
pub enum Kind {
    /// It began with all that is restored, so each difference is a later order.
    Continues,
    /// Only the orders that it got after this time count.
    PartedEarlier(UnixMs),
    /// A forcing gave up its end, and began this timeline.
    GivenUpFor(Epoch),
}

/// The logs that go on after `at`: that of `latest`, and those of all clusters that were restored since.
pub async fn later(
    history: &History,
    latest: &History,
    database: DatabaseId,
    at: UnixMs,
) -> Result<Vec<OtherLog>, ArchiveError> {
    let log = |history, kind| OtherLog {
        history,
        database,
        kind,
    };
    let mut logs = vec![log(latest.clone(), Kind::Continues)];
    let identity = archived_identity(history, database);
    for other in history.later_ones().await? {
        if other.description().cluster_id == latest.description().cluster_id {
            continue;
        }
        match history.branch_in(&other, database, identity, at).await? {
            Branch::Idle => {}
            Branch::Continues => logs.push(log(other, Kind::Continues)),
            Branch::PartedEarlier(since) => logs.push(log(other, Kind::PartedEarlier(since))),
        }
    }
    Ok(logs)
}

/// The timelines that forcings had given up by `at`, since the accounts were last confirmed.
pub async fn given_up(
    history: &History,
    database: DatabaseId,
    at: UnixMs,
) -> Result<Vec<OtherLog>, ArchiveError> {
    let (mut timelines, mut logs) = (history.timelines(database).await?, Vec::new());
    if timelines.len() > 1 {
        let snapshot = history.snapshot(database, archived_identity(history, database), at);
        if let Some(restored) = unless_damaged(snapshot.await)? {
            timelines.retain(|&it| it <= restored.timeline());
        }
    }
    let (mut forced, mut at) = (history.clone(), at);
    for (&newer, &older) in timelines.iter().zip(timelines.iter().skip(1)) {
        let are_confirmed = Latest::as_of(&forced, database, at).are_confirmed().await;
        if unless_damaged(are_confirmed)? == Some(true) {
            break;
        }
        (forced, at) = (history.ending_with(database, older).await?, UnixMs::LATEST);
        logs.push(OtherLog {
            history: forced.clone(),
            database,
            kind: Kind::GivenUpFor(newer),
        });
    }
    Ok(logs)
}

fn unless_damaged<T>(read: Result<T, ArchiveError>) -> Result<Option<T>, ArchiveError> {
    match read {
        Err(error) if error.is_outage() => Err(error),
        read => Ok(read.ok()),
    }
}
