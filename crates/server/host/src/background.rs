//! The node's standing business.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use candor_replica::{Input, NotedCommit, PATROL, Seen, Watched};

use crate::commit_notes::CommitNotes;
use crate::copies::Copies;
use crate::copy::Work;
use crate::lifecycle::Lifecycle;
use crate::node_state::NodeState;

const NOTE_EVERY: Duration = Duration::from_secs(3);

pub(crate) async fn watch_assignments(lifecycle: Arc<Lifecycle>) {
    // In a cold start every record is written two or three times, and a watch would bring each write.
    lifecycle.copies.await_started_copies().await;
    let mut assignments = lifecycle.node.coordinator.watch();
    while let Some((database, assignment, breaks)) = assignments.recv().await {
        let (version, watched) = (assignment.version, Watched::new(breaks, &assignment));
        lifecycle
            .votes
            .memory
            .note(database, &Seen::of(&assignment));
        let is_host = assignment.hosts().any(|node| node == lifecycle.node.me());
        if let Some(route) = lifecycle.node.find_route(database) {
            route.update(|route| route.assigned(assignment));
        }
        if is_host {
            lifecycle.attend(database, false);
        }
        lifecycle.copies.note_reassigned(database);
        if let Some(copy) = lifecycle.copies.get(&database) {
            let inputs = [Input::AssignmentSeen { version }, Input::Watched(watched)];
            copy.drive(&lifecycle.copies, inputs.map(Work::Input));
        }
    }
}

/// A coordinator that comes back may have been wiped. Each copy then finds out, and the actives put
/// their records back.
pub(crate) async fn recheck_coordinator(copies: Arc<Copies>) {
    let mut starts = copies.node.coordinator.fresh_starts();
    while starts.changed().await.is_ok() {
        copies.tell_copies(|| Input::CoordinatorBack);
    }
}

/// A process that is not admitted must write nothing.
pub(crate) async fn look_for_restores(node_state: Arc<NodeState>) {
    node_state.roster.await_admission().await;
    let coordinator = &node_state.coordinator;
    tokio::join!(
        coordinator.keep_looking_for_restores(),
        coordinator.keep_stamping(node_state.me())
    );
}

/// With these notes, even three disks that roll back together are noticed, but for the last seconds.
pub(crate) async fn note_commits(notes: Arc<CommitNotes>) {
    let copies = &notes.copies;
    let mut noted = BTreeMap::new();
    let mut starts = copies.node.coordinator.fresh_starts();
    let mut is_in_doubt = false;
    loop {
        tokio::time::sleep(NOTE_EVERY).await;
        is_in_doubt |= starts.borrow_and_update().has_changed();
        let mut commits = noted.clone();
        for (&id, copy) in copies.iter() {
            let now = copies.node.now().unix_seconds;
            let commit = copy.inspect(|database| database.replica().commit_to_note(now));
            let is_news = |it: &NotedCommit| noted.get(&id).is_none_or(|last| it.is_beyond(last));
            commits.extend(commit.ok().flatten().filter(is_news).map(|it| (id, it)));
        }
        let is_due = is_in_doubt || commits != noted;
        if is_due && notes.note_in_passing(&commits).await {
            (noted, is_in_doubt) = (commits, false);
        }
    }
}

pub(crate) async fn patrol(copies: Arc<Copies>) {
    loop {
        candor_cluster::sleep_aligned(PATROL).await;
        copies.tell_copies(|| Input::Patrol);
        for copy in copies.values() {
            copy.announce_if_absent(&copies);
        }
    }
}
