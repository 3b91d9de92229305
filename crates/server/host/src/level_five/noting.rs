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
use candor_router::{Party, THIRD_PARTY_TIMEOUT, ThirdParties};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep_until, timeout};

use super::LevelFive;
use crate::commit_notes::Commit;
use crate::wire::{Question, Response};

const TELL_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// A party that has failed may be well again, but must not hold up each reply for long.
const FAILED_PARTY_TIMEOUT: Duration = Duration::from_millis(50);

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

impl LevelFive {
    pub(crate) async fn await_third_parties(
        self: &Arc<Self>,
        database: DatabaseId,
        commit: Commit,
        holders: &Holders,
    ) {
        let mut parties = self
            .peers
            .with_links(|links| ThirdParties::new(holders, links));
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
    async fn tell_party(
        self: &Arc<Self>,
        party: Party,
        database: DatabaseId,
        commit: Commit,
    ) -> bool {
        let start = || {
            let queue = Arc::<Queue>::default();
            (self.node.runtime).spawn(keep_telling(self.clone(), party, queue.clone()));
            queue
        };
        let queues = &self.prompt_notes.0;
        let queue = queues.lock().entry(party).or_insert_with(start).clone();
        let mut has_heard = {
            let mut batch = queue.next.lock();
            batch.add(database, commit);
            batch.has_heard.subscribe()
        };
        queue.is_wanted.notify_one();
        let is_down = || party == Party::Coordinator && !self.node.coordinator.is_reachable();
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

    async fn tell_coordinator_through(&self, node: NodeId, commits: &Commits) -> bool {
        let asking = timeout(
            THIRD_PARTY_TIMEOUT,
            self.peers.ask(node, Question::Note(commits.clone())),
        );
        matches!(asking.await, Ok(Response::Echo))
    }

    async fn tell_node(&self, node: NodeId, commits: &Commits) -> bool {
        let question = Question::Remember(commits.iter().map(|(&id, it)| (id, it.point)).collect());
        let answer = timeout(THIRD_PARTY_TIMEOUT, self.peers.ask(node, question)).await;
        matches!(answer, Ok(Response::Echo))
    }

    async fn tell_coordinator(&self, commits: &Commits) -> bool {
        let note_of = |commit: &Commit| NotedCommit {
            unix_seconds: self.node.now().unix_seconds,
            ..NotedCommit::from(*commit)
        };
        let notes = commits.iter().map(|(&id, it)| (id, note_of(it))).collect();
        (self
            .node
            .coordinator
            .note_commits(self.node.me(), &notes)
            .await)
            .is_ok()
    }
}

/// What a party has missed is repeated until it has heard, or has been removed from the cluster.
async fn keep_telling(level_five: Arc<LevelFive>, party: Party, queue: Arc<Queue>) {
    loop {
        let (batch, began) = (std::mem::take(&mut *queue.next.lock()), Instant::now());
        if batch.commits.is_empty() {
            queue.is_wanted.notified().await;
            continue;
        }
        let has_heard = match party {
            Party::Node(node) | Party::CoordinatorThrough(node)
                if !level_five.node.nodes().contains(&node) =>
            {
                continue;
            }
            Party::Node(node) => level_five.tell_node(node, &batch.commits).await,
            Party::Coordinator => level_five.tell_coordinator(&batch.commits).await,
            Party::CoordinatorThrough(node) => {
                level_five
                    .tell_coordinator_through(node, &batch.commits)
                    .await
            }
        };
        let had_failed = queue.has_failed.swap(!has_heard, Ordering::Relaxed);
        if has_heard {
            batch.has_heard.send_replace(());
            if party == Party::Coordinator && level_five.node.coordinator.is_etcd() {
                sleep_until(began + level_five.commit_notes.note_interval()).await;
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
        sleep_until(
            began
                + level_five
                    .commit_notes
                    .note_interval()
                    .min(TELL_AGAIN_AFTER),
        )
        .await;
        _ = timeout(TELL_AGAIN_AFTER, queue.is_wanted.notified()).await;
    }
}
