//! The node's standing business.

use std::collections::BTreeMap;
use std::time::Duration;

use candor_replica::{Input, PATROL};

use crate::Host;
use crate::copy::Work;

const NOTE_EVERY: Duration = Duration::from_secs(3);

pub(crate) async fn watch_assignments(host: Host) {
    let mut assignments = host.0.coordinator.watch();
    while let Some((database, assignment)) = assignments.recv().await {
        let version = assignment.version;
        if let Some(route) = host.0.routes.get(database.0 as usize) {
            route.assigned(assignment);
        }
        if let Some(copy) = host.0.copies.get(&database) {
            copy.drive(&host, [Work::Input(Input::AssignmentSeen { version })]);
        }
    }
}

/// With these notes, even three disks that roll back together are noticed, but for the last seconds.
pub(crate) async fn note_commits(host: Host) {
    let mut noted = BTreeMap::new();
    loop {
        tokio::time::sleep(NOTE_EVERY).await;
        let mut commits = noted.clone();
        for (&id, copy) in &host.0.copies {
            let commit = copy.inspect(|database| {
                let replica = database.replica();
                replica.serving().map(|_| replica.store().committed())
            });
            commits.extend(commit.ok().flatten().map(|commit| (id, commit)));
        }
        if commits != noted && (host.0.coordinator.note_commits(host.me(), &commits).await).is_ok()
        {
            noted = commits;
        }
    }
}

pub(crate) async fn patrol(host: Host) {
    loop {
        tokio::time::sleep(PATROL).await;
        host.tell_copies(|| Input::Patrol);
    }
}
