//! Tells etcd of a commit before its client hears of it, while only two nodes would know.
//!
//! If both their disks then forget the commit, the database waits, and does not go on in silence.
//! Any other node that passes a reply on is a witness itself: see `confirmed`.

use std::collections::BTreeMap;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_replica::NotedCommit;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep_until, timeout};

use crate::Host;

/// Mail needs no etcd, so a reply waits only this long for its note.
const NOTE_TIMEOUT: Duration = Duration::from_millis(250);
/// After a note has failed or come late, no reply waits for this long.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(5);
/// Bounds how fast a node fills etcd. All replies of that time share one note.
const MIN_NOTE_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct PromptNotes {
    next: Mutex<Batch>,
    is_wanted: Notify,
    paused_until: Mutex<Option<Instant>>,
}

#[derive(Default)]
struct Batch {
    commits: BTreeMap<DatabaseId, NotedCommit>,
    is_stored: watch::Sender<bool>,
}

impl Host {
    /// The commit that etcd must have before this node confirms a change, if any.
    pub(crate) fn unwitnessed_commit(&self, database: DatabaseId) -> Option<NotedCommit> {
        let (me, notes) = (self.me(), &self.0.memory.prompt_notes);
        let (commit, pair, third) = self.route(database).read(|route| {
            let (record, confirmed) = (route.assignment()?, route.confirmed());
            let timeline = record.timeline.unwrap_or_default();
            let commit = NotedCommit {
                timeline,
                position: confirmed.position,
                unix_seconds: 0,
            };
            // A note never goes down, so it must not be of a fork or of another timeline.
            (confirmed.epoch == record.published_epoch && confirmed == route.last_seen())
                .then_some(())?;
            Some((
                commit,
                [record.active, *record.ackers.first()?],
                record.ackers.get(1).copied(),
            ))
        })?;
        let holders = || pair.into_iter().chain(third);
        let has_witness = !holders().any(|it| it == me)
            || (third.is_some() && holders().all(|it| self.is_up(it)));
        let can_note = || {
            self.0.coordinator.is_etcd()
                && self.0.coordinator.is_reachable()
                && (notes.paused_until.lock()).is_none_or(|it| Instant::now() >= it)
        };
        (!has_witness && can_note()).then(|| NotedCommit {
            unix_seconds: self.now().unix_seconds,
            ..commit
        })
    }

    pub(crate) async fn await_note(&self, database: DatabaseId, commit: NotedCommit) {
        let notes = &self.0.memory.prompt_notes;
        let mut is_stored = {
            let mut batch = notes.next.lock();
            let noted = batch.commits.entry(database).or_default();
            *noted = commit.max(*noted);
            batch.is_stored.subscribe()
        };
        notes.is_wanted.notify_one();
        if !matches!(
            timeout(NOTE_TIMEOUT, is_stored.wait_for(|it| *it)).await,
            Ok(Ok(_))
        ) {
            let now = Instant::now();
            let last = notes.paused_until.lock().replace(now + PAUSE_AFTER_FAILURE);
            // One line for each spell of trouble.
            if last.is_none_or(|it| now > it + PAUSE_AFTER_FAILURE) {
                tracing::warn!(
                    "etcd takes no note in time, so mail on two copies is confirmed without one"
                );
            }
        }
    }
}

pub(super) async fn keep_noting(host: Host) {
    let notes = &host.0.memory.prompt_notes;
    loop {
        notes.is_wanted.notified().await;
        let (batch, began) = (std::mem::take(&mut *notes.next.lock()), Instant::now());
        if !batch.commits.is_empty() {
            let stored = host
                .0
                .coordinator
                .note_commits(host.me(), &batch.commits)
                .await;
            batch.is_stored.send_replace(stored.is_ok());
            drop(batch);
            sleep_until(began + MIN_NOTE_INTERVAL).await;
        }
    }
}
