//! Whether an archive can lack a new password, a suspension or the like: journal/safeguards.md.

use std::time::Duration;

use candor_admin_api::lasting_orders::ARCHIVE_WAIT;
use candor_archive::{ArchiveError, History, UnixMs};
use candor_disk::DatabaseId;
use candor_host::SAFEGUARDS_LEVEL;
use candor_operations::growth::archived::slot_table;

use super::archive::archived_identity;

pub const ALL_LOGINS_WAIT: &str = "All logins will wait for `confirm-accounts`, since the cluster may \
    have taken passwords or suspensions after its archive ends.";

/// Whether the archive has every order that its cluster has answered by now, also with an error.
pub async fn has_every_order(history: &History) -> Result<bool, ArchiveError> {
    let now = UnixMs::now();
    let is_recent = |until: UnixMs| Duration::from_millis(now.0.abs_diff(until.0)) < ARCHIVE_WAIT;
    if !history.all_complete_until().await?.is_some_and(is_recent) {
        return Ok(false);
    }
    let (first, identity) = (DatabaseId(0), archived_identity(history, DatabaseId(0)));
    let read = async { slot_table(history.snapshot(first, identity, UnixMs::LATEST).await?).await };
    Ok(read.await.is_ok_and(|(_, level)| level >= SAFEGUARDS_LEVEL))
}
