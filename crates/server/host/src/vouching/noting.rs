//! Has other nodes, or the coordinator, save a commit's position before its client hears of it.
//!
//! If both its disks then forget it, the database waits, and does not go on in silence.
//! [`ThirdParties`] says who is told. All replies that wait for one party share its next message.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_replica::{Holders, NodeId, NotedCommit};
use candor_router::{Links, Party, THIRD_PARTY_TIMEOUT, ThirdParties};
use candor_store::{Epoch, Lsn};
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep_until, timeout};

use crate::Host;
use crate::peers::Asker;
use crate::wire::{Question, Response};

const TELL_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// A party that has failed may be well again, but must not hold up each reply for long.
const FAILED_PARTY_TIMEOUT: Duration = Duration::from_millis(50);
/// Bounds how fast a node fills etcd.
const MIN_NOTE_INTERVAL: Duration = Duration::from_millis(10);
/// A note has up to 70 bytes for each of the node's copies. So this keeps it to 140 KB a second.
const NOTE_INTERVAL_PER_COPY: Duration = Duration::from_micros(500);
/// In a larger cluster each node waits longer still, so that all together write no more than so many would.
const MAX_NODES_AT_FULL_RATE: usize = 8;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Commit {
    pub point: Lsn,
    pub timeline: Epoch,
}

type Commits = BTreeMap<DatabaseId, Commit>;

#[derive(Default)]
pub(super) struct PromptNotes(Mutex<BTreeMap<Party, Arc<Queue>>>);

/// What one party has yet to hear.
#[derive(Default)]
struct Queue {
    next: Mutex<Batch>,
    is_wanted: Notify,
    /// Replies wait only briefly for it, until it has answered again.
    has_failed: AtomicBool,
}

#[derive(Default)]
struct Batch {
    commits: Commits,
    /// It is dropped unsent if the party fails.
    has_heard: watch::Sender<()>,
}

impl Batch {
    fn add(&mut self, database: DatabaseId, commit: Commit) {
        let highest = self.commits.entry(database).or_default();
        *highest = commit.max(*highest);
    }
}

impl Host {
    pub(crate) async fn await_third_parties(
        &self,
        database: DatabaseId,
        commit: Commit,
        holders: &Holders,
    ) {
        let mut parties = self.with_links(|links| {
            // A node without a copy is of no use until it can save a position.
            let nodes = if self.nodes_save_commits() {
                links.nodes
            } else {
                &[]
            };
            ThirdParties::new(holders, Links { nodes, ..links })
        });
        let tell = |party| async move { (party, self.tell_party(party, database, commit).await) };
        let (mut answers, mut late_at) = (FuturesUnordered::new(), None);
        let mut further = parties.next_group();
        while !parties.may_reply() {
            if !further.is_empty() {
                late_at = parties.head_start().map(|it| Instant::now() + it);
            }
            answers.extend(further.into_iter().map(tell));
            further = tokio::select! {
                biased;
                Some((party, has_heard)) = answers.next() => parties.take_answer(party, has_heard),
                () = sleep_until(late_at.unwrap_or_else(Instant::now)), if late_at.is_some() => {
                    parties.next_group()
                }
            };
        }
    }

    /// Returns whether the party has heard.
    async fn tell_party(&self, party: Party, database: DatabaseId, commit: Commit) -> bool {
        let start = || {
            let queue = Arc::<Queue>::default();
            (self.0.runtime).spawn(keep_telling(self.clone(), party, queue.clone()));
            queue
        };
        let queues = &self.0.memory.prompt_notes.0;
        let queue = queues.lock().entry(party).or_insert_with(start).clone();
        let mut has_heard = {
            let mut batch = queue.next.lock();
            batch.add(database, commit);
            batch.has_heard.subscribe()
        };
        queue.is_wanted.notify_one();
        let is_down = || party == Party::Coordinator && !self.0.coordinator.is_reachable();
        let has_failed = || queue.has_failed.load(Ordering::Relaxed);
        if is_down() || has_failed() {
            match timeout(FAILED_PARTY_TIMEOUT, has_heard.changed()).await {
                Ok(outcome) => return outcome.is_ok(),
                Err(_) if is_down() || has_failed() => return false,
                // It has answered an earlier batch meanwhile.
                Err(_) => {}
            }
        }
        has_heard.changed().await.is_ok()
    }

    /// For an active that cannot reach the coordinator. Only the notes of a database's copies are read.
    pub(crate) fn note_for_active(&self, commits: Commits, asker: Asker) {
        if !commits.keys().all(|id| self.0.copies.contains_key(id)) {
            return self.respond(asker, Response::Nothing);
        }
        let host = self.clone();
        self.0.runtime.spawn(async move {
            let tell = |(id, commit)| host.tell_party(Party::Coordinator, id, commit);
            match join_all(commits.into_iter().map(tell))
                .await
                .contains(&false)
            {
                true => host.respond(asker, Response::Nothing),
                false => host.respond(asker, Response::Echo),
            }
        });
    }

    async fn tell_coordinator_through(&self, node: NodeId, commits: &Commits) -> bool {
        let asking = timeout(
            THIRD_PARTY_TIMEOUT,
            self.ask(node, Question::Note(commits.clone())),
        );
        self.nodes_save_commits() && matches!(asking.await, Ok(Response::Echo))
    }

    fn note_interval(&self) -> Duration {
        let copies = self.0.copies.values().count() as u32;
        let crowd = self.nodes().len().div_ceil(MAX_NODES_AT_FULL_RATE) as u32;
        MIN_NOTE_INTERVAL.max(NOTE_INTERVAL_PER_COPY * copies) * crowd
    }

    async fn tell_node(&self, node: NodeId, commits: &Commits) -> bool {
        // An older build cannot be told. But if it still runs, its copy is about to get the log.
        let question = match self.nodes_save_commits() {
            true => Question::Remember(commits.iter().map(|(&id, it)| (id, it.point)).collect()),
            false => Question::Echo,
        };
        let answer = timeout(THIRD_PARTY_TIMEOUT, self.ask(node, question)).await;
        matches!(answer, Ok(Response::Echo))
    }

    async fn tell_coordinator(&self, commits: &Commits) -> bool {
        let note_of = |commit: &Commit| NotedCommit {
            timeline: commit.timeline,
            position: commit.point.position,
            unix_seconds: self.now().unix_seconds,
        };
        let notes = commits.iter().map(|(&id, it)| (id, note_of(it))).collect();
        (self.0.coordinator.note_commits(self.me(), &notes).await).is_ok()
    }
}

/// What a party has missed is repeated until it has heard, or has been removed from the cluster.
async fn keep_telling(host: Host, party: Party, queue: Arc<Queue>) {
    loop {
        let (batch, began) = (std::mem::take(&mut *queue.next.lock()), Instant::now());
        if batch.commits.is_empty() {
            queue.is_wanted.notified().await;
            continue;
        }
        let has_heard = match party {
            Party::Node(node) | Party::CoordinatorThrough(node)
                if !host.nodes().contains(&node) =>
            {
                continue;
            }
            Party::Node(node) => host.tell_node(node, &batch.commits).await,
            Party::Coordinator => host.tell_coordinator(&batch.commits).await,
            Party::CoordinatorThrough(node) => {
                host.tell_coordinator_through(node, &batch.commits).await
            }
        };
        let had_failed = queue.has_failed.swap(!has_heard, Ordering::Relaxed);
        if has_heard {
            batch.has_heard.send_replace(());
            if party == Party::Coordinator && host.0.coordinator.is_etcd() {
                sleep_until(began + host.note_interval()).await;
            }
            continue;
        }
        if party == Party::Coordinator && !had_failed {
            tracing::warn!("the coordinator takes no note, so mail is confirmed without one");
        }
        {
            // The replies that have come meanwhile stop waiting too.
            let mut next = queue.next.lock();
            let missed = std::mem::take(&mut *next).commits.into_iter();
            (missed.chain(batch.commits)).for_each(|(database, it)| next.add(database, it));
        }
        drop(batch.has_heard);
        // The next reply tries it afresh.
        sleep_until(began + host.note_interval().min(TELL_AGAIN_AFTER)).await;
        _ = timeout(TELL_AGAIN_AFTER, queue.is_wanted.notified()).await;
    }
}
