//! In a large fleet some database is often in mid-switchover, and that should wake nobody.

use std::collections::BTreeSet;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_host::Host;
use tokio::time::{Instant, sleep};

use super::is_online;
use crate::status::{DatabaseStatus, Survey};

/// Longer than a usual switchover.
const PAUSE: Duration = Duration::from_millis(200);

/// Asks again after the databases that were not online, if `deadline` leaves time for that.
pub(super) async fn look_again(host: &Host, databases: &mut [DatabaseStatus], deadline: Instant) {
    let offline = databases.iter().filter(|it| !is_online(it));
    let nodes = BTreeSet::from_iter(offline.flat_map(|it| host.node().hosts(it.id)));
    if nodes.is_empty() || Instant::now() + PAUSE >= deadline {
        return;
    }
    sleep(PAUSE).await;
    let left = deadline.saturating_duration_since(Instant::now());
    let survey = Survey::take_within(host, &Vec::from_iter(nodes), left).await;
    take_recovered(databases, |id| survey.describe_service(host, id));
}

/// The second look has less time, so it may miss a node that the first heard. Only good news counts,
/// and none from an active that the first look knew to be deposed.
pub(super) fn take_recovered(
    databases: &mut [DatabaseStatus],
    describe: impl Fn(DatabaseId) -> DatabaseStatus,
) {
    for database in databases.iter_mut().filter(|it| !is_online(it)) {
        let later = describe(database.id);
        if is_online(&later) && later.epoch >= database.epoch {
            *database = later;
        }
    }
}
