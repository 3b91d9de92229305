//! The node's standing business.

use std::collections::BTreeMap;
use std::time::Duration;

use candor_replica::{Input, NotedCommit, PATROL, Seen, Watched};

use crate::Host;
use crate::copy::Work;

const NOTE_EVERY: Duration = Duration::from_secs(3);

pub(crate) async fn watch_assignments(host: Host) {
    // In a cold start every record is written two or three times, and a watch would bring each write.
    host.await_started_copies().await;
    let mut assignments = host.0.coordinator.watch();
    while let Some((database, assignment, breaks)) = assignments.recv().await {
        let (version, watched) = (assignment.version, Watched::new(breaks, &assignment));
        host.0.memory.note(database, &Seen::of(&assignment));
        let is_host = assignment.hosts().any(|node| node == host.me());
        if let Some(route) = host.find_route(database) {
            route.update(|route| route.assigned(assignment));
        }
        if is_host {
            host.attend(database, false);
        }
        host.0.copies.note_reassigned(database);
        if let Some(copy) = host.0.copies.get(&database) {
            let inputs = [Input::AssignmentSeen { version }, Input::Watched(watched)];
            copy.drive(&host, inputs.map(Work::Input));
        }
    }
}

/// A coordinator that comes back may have been wiped. Each copy then finds out, and the actives put
/// their records back.
pub(crate) async fn recheck_coordinator(host: Host) {
    let mut starts = host.0.coordinator.fresh_starts();
    while starts.changed().await.is_ok() {
        host.tell_copies(|| Input::CoordinatorBack);
    }
}

/// A process that is not admitted must write nothing.
pub(crate) async fn look_for_restores(host: Host) {
    host.0.roster.await_admission().await;
    let coordinator = &host.0.coordinator;
    tokio::join!(
        coordinator.keep_looking_for_restores(),
        coordinator.keep_stamping(host.me())
    );
}

/// With these notes, even three disks that roll back together are noticed, but for the last seconds.
pub(crate) async fn note_commits(host: Host) {
    let mut noted = BTreeMap::new();
    let mut starts = host.0.coordinator.fresh_starts();
    let mut is_in_doubt = false;
    loop {
        tokio::time::sleep(NOTE_EVERY).await;
        is_in_doubt |= starts.borrow_and_update().has_changed();
        let mut commits = noted.clone();
        for (&id, copy) in host.0.copies.iter() {
            let now = host.now().unix_seconds;
            let commit = copy.inspect(|database| database.replica().commit_to_note(now));
            let is_news = |it: &NotedCommit| noted.get(&id).is_none_or(|last| it.is_beyond(last));
            commits.extend(commit.ok().flatten().filter(is_news).map(|it| (id, it)));
        }
        let is_due = is_in_doubt || commits != noted;
        if is_due && (host.0.coordinator.note_commits(host.me(), &commits).await).is_ok() {
            (noted, is_in_doubt) = (commits, false);
        }
    }
}

pub(crate) async fn patrol(host: Host) {
    loop {
        candor_cluster::sleep_aligned(PATROL).await;
        host.tell_copies(|| Input::Patrol);
        for copy in host.0.copies.values() {
            copy.announce_if_absent(&host);
        }
    }
}
