//! Tells the coordinator whether this node has files set aside, for a removal that cannot ask the disk.

use std::time::Duration;

use candor_replica::DataFolderId;

use super::blocking;
use super::presence::{OWNER_FILE, Presence};
use crate::Host;

/// Longer than the time between two listings of a disk.
const LOOK_EVERY: Duration = Duration::from_secs(3);
/// The coordinator may have been wiped or restored.
const LOOKS_BETWEEN_RENEWALS: u64 = 20;

pub(crate) async fn keep_noting_set_aside(host: Host) {
    let (mut noted, mut last) = (None, None);
    for look in 0_u64.. {
        candor_cluster::sleep_aligned(LOOK_EVERY).await;
        let found = first_entry(&host).await;
        // The id and the list may be of different folders, if one has just been mounted.
        let is_steady = std::mem::replace(&mut last, found.clone()) == found;
        let Some((folder, entry)) = &found else {
            continue;
        };
        let is_due = match entry {
            Some(_) => noted != found || look.is_multiple_of(LOOKS_BETWEEN_RENEWALS),
            None => noted != found && is_steady,
        };
        let noting = (host.0.coordinator).note_set_aside(host.me(), *folder, entry.as_deref());
        // After a failure the next round tries again.
        if is_due && host.0.coordinator.is_reachable() && noting.await.is_ok() {
            if let Some(path) = entry.as_ref().filter(|_| noted != found) {
                tracing::info!(
                    "the coordinator has a note of {path}, so this node is not removed unasked"
                );
            }
            noted.clone_from(&found);
        }
    }
}

/// `None` while an empty list proves nothing, as on a bare mount point.
async fn first_entry(host: &Host) -> Option<(DataFolderId, Option<String>)> {
    let volumes = &host.0.volumes;
    let folder = (*volumes.data_folder_id.borrow())?;
    let are_listed = (volumes.all().iter()).all(|it| *it.presence.borrow() != Presence::Unseen);
    let entry = volumes
        .set_aside_entries()
        .into_iter()
        .next()
        .map(|it| it.1);
    let owner = volumes.data_folder.join(OWNER_FILE);
    let is_mounted = blocking(move || matches!(owner.try_exists(), Ok(true)));
    (entry.is_some() || (are_listed && is_mounted.await)).then_some((folder, entry))
}
