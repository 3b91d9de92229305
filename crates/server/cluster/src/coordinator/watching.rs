//! The watch on the databases' records, and how often a node looks after an idle coordinator.

use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_replica::Assignment;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep};

use super::backend::{Entry, HEARTBEAT, Transaction, Watch};
use super::client::CALL_TIMEOUT;
use super::health::Access;
use super::records::Record;
use super::{Coordinator, CoordinatorError};

pub(super) const WATCH_AGAIN_AFTER: Duration = Duration::from_millis(250);
const LATE_WATCH_GRACE: Duration = Duration::from_millis(500);
const WATCH_QUEUE: usize = 256;
/// A whole idle fleet asks the coordinator about as often as this many nodes would.
const NODES_AT_FULL_RATE: usize = 6;
const MAX_SLOWDOWN: usize = 20;

impl Coordinator {
    /// Every existing record, and then each change. After any break it starts again with every
    /// record, so they may repeat, or be older than the last. Each comes with the number of breaks
    /// so far. Dropping the receiver ends it.
    ///
    /// # Panics
    /// Outside a Tokio runtime.
    pub fn watch(&self) -> mpsc::Receiver<(DatabaseId, Assignment, u64)> {
        let (sender, receiver) = mpsc::channel(WATCH_QUEUE);
        let coordinator = self.clone();
        tokio::spawn(async move {
            let follow = async {
                for breaks in 0..=u64::MAX {
                    let Err(error) = coordinator.follow(&sender, breaks).await;
                    tracing::debug!(%error, "the watch on the coordinator broke");
                    sleep(WATCH_AGAIN_AFTER).await;
                }
            };
            tokio::select! {
                () = sender.closed() => {}
                () = follow => {}
            }
        });
        receiver
    }

    async fn follow(
        &self,
        sender: &mpsc::Sender<(DatabaseId, Assignment, u64)>,
        breaks: u64,
    ) -> Result<Infallible, CoordinatorError> {
        let prefix = self.keys().databases();
        let opening = self.backend().list_and_watch(&prefix);
        let mut watch = self
            .call(Access::Read, Instant::now() + CALL_TIMEOUT, opening)
            .await?;
        self.note_fresh_start();
        let mut doubts = self.doubts();
        loop {
            self.rest(&mut watch, &mut doubts).await;
            for Entry { key, value } in self.await_changes(watch.next()).await? {
                self.news().notify_one();
                let database = self.keys().database_of(&key);
                if database.is_some_and(|id| self.check_database(id).is_err()) {
                    self.learn_added_databases().await?;
                }
                let Some(database) = database.filter(|id| self.check_database(*id).is_ok()) else {
                    continue;
                };
                match Assignment::decode(&key, &value) {
                    // If the receiver is gone, this task is about to end.
                    Ok(assignment) => drop(sender.send((database, assignment, breaks)).await),
                    // One bad record must not hide the others.
                    Err(error) => tracing::error!(%error),
                }
            }
        }
    }

    /// A break stops a lone active's rebuild. So a late watch is given up only once the coordinator
    /// answers otherwise: it may merely have stalled, or this process may have.
    async fn await_changes(
        &self,
        next: impl Future<Output = Result<Vec<Entry>, CoordinatorError>>,
    ) -> Result<Vec<Entry>, CoordinatorError> {
        let (mut next, mut is_late) = (pin!(next), true);
        let first = async {
            let changes = (&mut next).await;
            is_late = false;
            changes
        };
        let deadline = Instant::now() + HEARTBEAT + CALL_TIMEOUT;
        let outcome = self.call(Access::Read, deadline, first).await;
        if !is_late {
            return outcome;
        }
        let (swap, gets) = (None, vec![self.keys().layout()]);
        let read = Transaction { swap, gets };
        let answers_otherwise = async {
            while (self.transact(&read, Instant::now() + CALL_TIMEOUT).await).is_err() {
                sleep(WATCH_AGAIN_AFTER).await;
            }
            self.note_fresh_start();
            sleep(LATE_WATCH_GRACE).await;
        };
        let changes = tokio::select! {
            biased;
            changes = next => changes?,
            () = answers_otherwise => return outcome,
        };
        self.health().lock().note(Access::Read, None);
        self.note_fresh_start();
        Ok(changes)
    }

    /// How long to wait between checks that every node makes, and that only bad luck makes necessary.
    pub(super) fn idle_interval(&self, in_a_small_cluster: Duration) -> Duration {
        let orders = self.seen_orders();
        let members = &orders.borrow().members;
        let nodes =
            (self.first_node_count() + members.added.len()).saturating_sub(members.removed.len());
        in_a_small_cluster * slowdown(nodes)
    }

    /// Puts a watch's next heartbeat off, while nothing suggests that it is needed.
    pub(super) async fn rest(&self, watch: &mut Watch, doubts: &mut watch::Receiver<()>) {
        let pause = self.idle_interval(HEARTBEAT) - HEARTBEAT;
        if !pause.is_zero() {
            tokio::select! {
                () = watch.await_news() => {}
                () = sleep(pause) => {}
                _ = doubts.changed() => {}
            }
        }
    }
}

/// One in a small cluster.
pub(super) fn slowdown(nodes: usize) -> u32 {
    (nodes / NODES_AT_FULL_RATE).clamp(1, MAX_SLOWDOWN) as u32
}
