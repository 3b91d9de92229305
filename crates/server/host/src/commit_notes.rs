//! Writes the notes that actives ask for while they have no third disk. One write to the coordinator
//! covers all of this node's databases that have asked meanwhile.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_replica::{NodeId, NotedCommit};
use candor_store::{Epoch, Lsn};
use futures_util::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep_until, timeout};

use crate::copies::Copies;
use crate::node_state::NodeState;
use crate::peers::Asker;
use crate::peers::Peers;
use crate::wire::{Question, Response};

/// Longer than a call to the coordinator may take.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// Bounds how fast a node fills etcd.
const MIN_NOTE_INTERVAL: Duration = Duration::from_millis(10);
/// A note has up to 70 bytes for each of the node's copies. So this keeps it to 140 KB a second.
const NOTE_INTERVAL_PER_COPY: Duration = Duration::from_micros(500);
/// In a larger cluster each node waits longer still, so that all together write no more than so many would.
const MAX_NODES_AT_FULL_RATE: usize = 8;

/// A commit position, as it travels between nodes.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Commit {
    pub point: Lsn,
    pub timeline: Epoch,
}

/// Notes commits in the coordinator, for actives that have no third disk.
pub(crate) struct CommitNotes {
    pub node: Arc<NodeState>,
    pub peers: Arc<Peers>,
    pub copies: Arc<Copies>,
    next: Mutex<Batch>,
    is_wanted: Notify,
}

#[derive(Default)]
struct Batch {
    commits: BTreeMap<DatabaseId, NotedCommit>,
    /// It is dropped unsent if the write fails.
    is_noted: watch::Sender<()>,
    /// A reply waits for it.
    is_urgent: bool,
}

impl CommitNotes {
    pub(crate) fn new(node: Arc<NodeState>, peers: Arc<Peers>, copies: Arc<Copies>) -> Self {
        Self {
            node,
            peers,
            copies,
            next: Default::default(),
            is_wanted: Default::default(),
        }
    }

    /// Has `writer`, which may be this node, note the position. Returns whether the coordinator has it.
    pub(crate) async fn note_through(
        &self,
        writer: NodeId,
        database: DatabaseId,
        commit: NotedCommit,
    ) -> bool {
        let (timeline, position) = (commit.timeline, commit.position);
        let point = Lsn {
            epoch: timeline,
            position,
        };
        let question = Question::Note([(database, Commit { point, timeline })].into());
        match writer == self.node.me() {
            true => self.note_commit(database, commit).await,
            false => matches!(
                timeout(ANSWER_TIMEOUT, self.peers.ask(writer, question)).await,
                Ok(Response::Echo)
            ),
        }
    }

    /// For an active that cannot reach the coordinator. Only the notes of a database's copies are read.
    pub(crate) fn note_for_active(
        self: &Arc<Self>,
        commits: BTreeMap<DatabaseId, Commit>,
        asker: Asker,
    ) {
        if !commits.keys().all(|id| self.copies.contains_key(id)) {
            return self.peers.respond(asker, Response::Nothing);
        }
        let notes = self.clone();
        self.node.runtime.spawn(async move {
            let note = |(id, commit): (_, Commit)| notes.note_commit(id, commit.into());
            let outcomes = join_all(commits.into_iter().map(note)).await;
            match outcomes.contains(&false) {
                true => notes.peers.respond(asker, Response::Nothing),
                false => notes.peers.respond(asker, Response::Echo),
            }
        });
    }

    /// A coordinator that is known to be down is tried all the same, but not waited for.
    async fn note_commit(&self, database: DatabaseId, commit: NotedCommit) -> bool {
        let unix_seconds = self.node.now().unix_seconds;
        let commit = NotedCommit {
            unix_seconds,
            ..commit
        };
        let mut is_noted = self.join_batch(&[(database, commit)].into(), true);
        self.node.coordinator.is_reachable() && is_noted.changed().await.is_ok()
    }

    /// For positions that no reply waits for. Returns whether the coordinator has them.
    pub(crate) async fn note_in_passing(
        &self,
        commits: &BTreeMap<DatabaseId, NotedCommit>,
    ) -> bool {
        commits.is_empty() || self.join_batch(commits, false).changed().await.is_ok()
    }

    /// All notes of a node share one key. A second writer would make the first lose its swap.
    fn join_batch(
        &self,
        commits: &BTreeMap<DatabaseId, NotedCommit>,
        is_urgent: bool,
    ) -> watch::Receiver<()> {
        let mut batch = self.next.lock();
        for (&database, &commit) in commits {
            let highest = batch.commits.entry(database).or_default();
            *highest = (*highest).max(commit);
        }
        batch.is_urgent |= is_urgent;
        self.is_wanted.notify_one();
        batch.is_noted.subscribe()
    }

    pub(crate) fn note_interval(&self) -> Duration {
        let copies = self.copies.values().count() as u32;
        let crowd = self.node.nodes().len().div_ceil(MAX_NODES_AT_FULL_RATE) as u32;
        MIN_NOTE_INTERVAL.max(NOTE_INTERVAL_PER_COPY * copies) * crowd
    }
}

impl From<Commit> for NotedCommit {
    fn from(commit: Commit) -> Self {
        Self {
            timeline: commit.timeline,
            position: commit.point.position,
            unix_seconds: 0,
        }
    }
}

pub(crate) async fn keep_writing(notes: Arc<CommitNotes>) {
    let (coordinator, mut has_failed) = (&notes.node.coordinator, false);
    loop {
        let (batch, began) = (std::mem::take(&mut *notes.next.lock()), Instant::now());
        if batch.commits.is_empty() {
            notes.is_wanted.notified().await;
            continue;
        }
        let outcome = coordinator
            .note_commits(notes.node.me(), &batch.commits)
            .await;
        match &outcome {
            Ok(()) => batch.is_noted.send_replace(()),
            Err(error) => {
                if !has_failed && batch.is_urgent {
                    tracing::warn!(%error, "a database has no third disk, and the coordinator takes no note of its mail");
                }
                // Those who have come meanwhile stop waiting too.
                notes.next.lock().is_noted = Default::default();
            }
        }
        has_failed = outcome.is_err() && (has_failed || batch.is_urgent);
        drop(batch);
        if coordinator.is_etcd() || has_failed {
            sleep_until(began + notes.note_interval()).await;
        }
    }
}
