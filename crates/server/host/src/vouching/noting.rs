//! Tells other nodes, or the coordinator, of a commit before its client hears of it.
//!
//! If both its disks then forget it, the database waits, and does not go on in silence.
//! [`ThirdParties`] says who is told. All replies that wait for one party share its next message.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_replica::{NodeId, NotedCommit};
use candor_router::{Party, THIRD_PARTY_TIMEOUT, ThirdParties};
use candor_store::Lsn;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::Host;
use crate::wire::{Question, Response};

const REMEMBER_LEVEL: u64 = 5;
const TELL_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// Bounds how fast a node fills etcd.
const MIN_NOTE_INTERVAL: Duration = Duration::from_millis(10);
/// A note has up to 70 bytes for each of the node's copies. So this keeps it to 140 KB a second.
const NOTE_INTERVAL_PER_COPY: Duration = Duration::from_micros(500);

type Commits = BTreeMap<DatabaseId, Lsn>;

#[derive(Default)]
pub(super) struct PromptNotes(Mutex<BTreeMap<Party, Arc<Queue>>>);

/// What one party has yet to hear.
#[derive(Default)]
struct Queue {
    next: Mutex<Batch>,
    is_wanted: Notify,
    /// No reply waits for it until it has answered again.
    has_failed: AtomicBool,
}

#[derive(Default)]
struct Batch {
    commits: Commits,
    /// It is dropped unsent if the party fails.
    has_heard: watch::Sender<()>,
}

impl Batch {
    fn add(&mut self, database: DatabaseId, commit: Lsn) {
        let highest = self.commits.entry(database).or_default();
        *highest = commit.max(*highest);
    }
}

impl Host {
    pub(crate) async fn await_third_parties(
        &self,
        database: DatabaseId,
        commit: Lsn,
        mut parties: ThirdParties,
    ) {
        let tell = |party| async move { (party, self.tell_party(party, database, commit).await) };
        let mut answers = FuturesUnordered::from_iter(parties.first_round().into_iter().map(tell));
        let (mut head_start, mut is_late) = (pin!(sleep(parties.head_start)), false);
        while !parties.may_reply() {
            let further = tokio::select! {
                biased;
                Some((party, has_heard)) = answers.next() => parties.take_answer(party, has_heard),
                () = &mut head_start, if !is_late => {
                    is_late = true;
                    parties.begin_second_round()
                }
            };
            answers.extend(further.into_iter().map(tell));
        }
    }

    pub(crate) fn remember_commits(&self, commits: Commits) -> Response {
        for (database, commit) in commits {
            match self.find_route(database) {
                Some(route) => route.update(|it| it.note_confirmed(commit)),
                None => return Response::Nothing,
            }
        }
        Response::Echo
    }

    /// Returns whether the party has heard.
    async fn tell_party(&self, party: Party, database: DatabaseId, commit: Lsn) -> bool {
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
        let is_down = party == Party::Coordinator && !self.0.coordinator.is_reachable();
        !is_down && !queue.has_failed.load(Ordering::Relaxed) && has_heard.changed().await.is_ok()
    }

    async fn tell_node(&self, node: NodeId, commits: &Commits) -> bool {
        // An older build cannot be told. But if it still runs, its copy is about to get the log.
        let question = match self.level() >= REMEMBER_LEVEL {
            true => Question::Remember(commits.clone()),
            false => Question::Echo,
        };
        let answer = timeout(THIRD_PARTY_TIMEOUT, self.ask(node, question)).await;
        matches!(answer, Ok(Response::Echo))
    }

    async fn tell_coordinator(&self, commits: &Commits) -> bool {
        let notes = (commits.iter()).filter_map(|(&id, &it)| Some((id, self.note_of(id, it)?)));
        let (coordinator, notes) = (&self.0.coordinator, notes.collect());
        coordinator.note_commits(self.me(), &notes).await.is_ok()
    }

    /// A note names its timeline, which the record or this node's copy must tell. A copy that has
    /// not reached the commit's epoch is no holder of it, so then this node is a third party itself.
    fn note_of(&self, database: DatabaseId, commit: Lsn) -> Option<NotedCommit> {
        let by_record = self.route(database).read(|route| {
            let record = route.assignment()?;
            (record.published_epoch == commit.epoch).then(|| record.timeline.unwrap_or_default())
        });
        let by_copy = || {
            let epochs = self.0.copies.get(&database)?.inspect(|it| {
                let store = it.replica().store();
                store.timeline()..=store.end().last.epoch
            });
            Some(*epochs.ok().filter(|it| it.contains(&commit.epoch))?.start())
        };
        Some(NotedCommit {
            timeline: by_record.or_else(by_copy)?,
            position: commit.position,
            unix_seconds: self.now().unix_seconds,
        })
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
            Party::Node(node) if !host.nodes().contains(&node) => continue,
            Party::Node(node) => host.tell_node(node, &batch.commits).await,
            Party::Coordinator => host.tell_coordinator(&batch.commits).await,
        };
        let had_failed = queue.has_failed.swap(!has_heard, Ordering::Relaxed);
        if has_heard {
            batch.has_heard.send_replace(());
            if party == Party::Coordinator && host.0.coordinator.is_etcd() {
                let copies = host.0.copies.values().count() as u32;
                sleep_until(began + MIN_NOTE_INTERVAL.max(NOTE_INTERVAL_PER_COPY * copies)).await;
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
        sleep(TELL_AGAIN_AFTER).await;
    }
}
