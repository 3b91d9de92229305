//! A node's transactions wait here, and go to the coordinator in batches: `journal/a-fleet-on-a-small-etcd.md`.
//!
//! Each lane sends all that has gathered once its last batch is answered. So the slower the coordinator
//! is, the larger the batches get, and the less each request costs it. Reads have lanes of their own,
//! since a full coordinator still answers them. So do activations and notes, for which mail waits.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::CoordinatorError;
use super::backend::{AskStatus, Backend, Batch, Progress, Transaction, Values};
use super::client::CALL_TIMEOUT;

/// Further callers wait for room, until their deadline.
const MAX_WAITING_A_LANE: usize = 1024;
/// etcd takes 128 in a transaction by default, and counts a swap's own once more.
const MAX_BATCH_OPERATIONS: usize = 120;
/// etcd takes 1.5 MiB by default.
const MAX_BATCH_BYTES: usize = 256 << 10;
/// A batch may hang on a dead connection, so the next does not wait for it for longer than about this.
const FIRST_BACKOFF: Duration = Duration::from_millis(250);
/// Each time-out doubles that wait, up to this.
const LAST_BACKOFF: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Priority {
    /// Mail waits for it.
    Activation,
    /// A reply may wait for it.
    Note,
    Ordinary,
}

type Outcome = Result<(Values, Option<Progress>), CoordinatorError>;

struct Request {
    transaction: Transaction,
    status: AskStatus,
    answer: oneshot::Sender<Outcome>,
}

pub(super) struct Queue {
    backend: Arc<Backend>,
    connections: watch::Receiver<u64>,
    /// By priority, and by whether they write. Each has a task from its first use.
    lanes: [[OnceLock<mpsc::Sender<Request>>; 2]; 3],
    /// Of the maker. A lane must not end up among the tasks of its first user, whose priority may be low.
    runtime: Option<Handle>,
}

impl Queue {
    pub fn new(backend: Arc<Backend>, connections: watch::Receiver<u64>) -> Self {
        Self {
            backend,
            connections,
            lanes: Default::default(),
            runtime: Handle::try_current().ok(),
        }
    }

    /// If the caller stops waiting before it has been sent, it never is.
    pub async fn transact(
        &self,
        transaction: &Transaction,
        priority: Priority,
        status: AskStatus,
    ) -> Outcome {
        if let Backend::BuiltIn(client) = &*self.backend {
            return Ok((client.transact(transaction).await?, None));
        }
        let lane = &self.lanes[priority as usize][usize::from(transaction.swap.is_some())];
        let lane = lane.get_or_init(|| {
            let (sender, requests) = mpsc::channel(MAX_WAITING_A_LANE);
            let runtime = self.runtime.clone().unwrap_or_else(Handle::current);
            runtime.spawn(run_lane(
                self.backend.clone(),
                self.connections.clone(),
                requests,
            ));
            sender
        });
        let (transaction, (answer, answered)) = (transaction.clone(), oneshot::channel());
        drop(
            lane.send(Request {
                transaction,
                status,
                answer,
            })
            .await,
        );
        answered
            .await
            .unwrap_or_else(|_| Err(CoordinatorError::timed_out()))
    }
}

async fn run_lane(
    backend: Arc<Backend>,
    mut connections: watch::Receiver<u64>,
    mut requests: mpsc::Receiver<Request>,
) {
    let (mut waiting, mut sending, mut backoff) = (Vec::new(), JoinSet::new(), FIRST_BACKOFF);
    while !waiting.is_empty() || requests.recv_many(&mut waiting, 1).await > 0 {
        // One event, such as a dead node, stirs many copies.
        tokio::task::yield_now().await;
        let room = MAX_WAITING_A_LANE - waiting.len();
        waiting.extend(std::iter::from_fn(|| requests.try_recv().ok()).take(room));
        let (batch, members) = take_batch(&mut waiting);
        if members.is_empty() {
            continue;
        }
        connections.mark_unchanged();
        let newest = sending.spawn(send(backend.clone(), batch, members)).id();
        let mut pause = std::pin::pin!(sleep(with_jitter(backoff)));
        loop {
            tokio::select! {
                Some(Ok((id, has_timed_out))) = sending.join_next_with_id() => {
                    backoff = if has_timed_out { LAST_BACKOFF.min(2 * backoff) } else { FIRST_BACKOFF };
                    if id == newest {
                        break;
                    }
                }
                Ok(()) = connections.changed(), if backoff > FIRST_BACKOFF => break,
                () = &mut pause => break,
            }
        }
    }
}

/// So that nodes which started together do not stay in step.
fn with_jitter(pause: Duration) -> Duration {
    let random = getrandom::u32().expect("the operating system supplies random bytes");
    pause * (50 + random % 50) / 100
}

/// The oldest request, and all others that fit beside it.
fn take_batch(waiting: &mut Vec<Request>) -> (Batch, Vec<Request>) {
    waiting.retain(|it| !it.answer.is_closed());
    let (mut batch, mut gets, mut bytes) = (Batch::default(), BTreeSet::new(), 0);
    let members = Vec::from_iter(waiting.extract_if(.., |request| {
        let Transaction { swap, gets: keys } = &request.transaction;
        let operations = batch.swaps.len() + gets.len();
        let more = swap.iter().count() + keys.iter().filter(|it| !gets.contains(*it)).count();
        let size = swap.as_ref().map_or(0, |it| {
            it.new.len() + it.expected.as_ref().map_or(0, |old| old.len())
        });
        let is_second_swap = swap
            .as_ref()
            .is_some_and(|it| batch.swaps.iter().any(|other| other.key == it.key));
        let fits = operations + more <= MAX_BATCH_OPERATIONS && bytes + size <= MAX_BATCH_BYTES;
        if operations > 0 && (is_second_swap || !fits) {
            return false;
        }
        bytes += size;
        batch.swaps.extend(swap.clone());
        batch.status = batch.status.max(request.status);
        gets.extend(keys.iter().cloned());
        true
    }));
    batch.gets.extend(gets);
    (batch, members)
}

/// Returns whether it timed out.
async fn send(backend: Arc<Backend>, batch: Batch, members: Vec<Request>) -> bool {
    let Backend::Etcd(client) = &*backend else {
        unreachable!("only etcd has lanes");
    };
    let Ok(outcome) = timeout(CALL_TIMEOUT, client.transact(&batch)).await else {
        backend.forget_silent_connections();
        return true;
    };
    for request in members {
        let share = outcome.as_ref().map(|(values, progress)| {
            let value = |key| values[batch.gets.binary_search(key).expect("it was added")].clone();
            (
                request.transaction.gets.iter().map(value).collect(),
                *progress,
            )
        });
        let copy = |error: &CoordinatorError| match error {
            CoordinatorError::Unavailable(cause) => CoordinatorError::unavailable(cause),
            other => CoordinatorError::unavailable(other),
        };
        drop(request.answer.send(share.map_err(copy)));
    }
    false
}

#[cfg(test)]
mod tests {
    use super::super::backend::Swap;
    use super::*;

    /// Each request swaps that many bytes into a key, and reads it and a key that all share.
    fn batch_sizes(swaps: impl IntoIterator<Item = (u32, usize)>, abandoned: usize) -> Vec<usize> {
        let request = |(key, bytes): (u32, usize)| {
            let (key, new) = (key.to_string(), vec![0; bytes].into());
            let gets = vec![key.clone(), "shared".into()];
            let swap = Some(Swap {
                key,
                expected: None,
                new,
            });
            let (transaction, (answer, answered)) =
                (Transaction { swap, gets }, oneshot::channel());
            (
                Request {
                    transaction,
                    status: AskStatus::Never,
                    answer,
                },
                answered,
            )
        };
        let (mut waiting, mut callers): (Vec<_>, Vec<_>) = swaps.into_iter().map(request).unzip();
        callers.drain(..abandoned);
        let sizes = std::iter::repeat_with(|| take_batch(&mut waiting).0.swaps.len());
        sizes.take_while(|&it| it > 0).collect()
    }

    #[test]
    fn a_batch_stays_within_what_etcd_takes() {
        assert_eq!(batch_sizes((0..130).map(|key| (key, 1)), 0), [59, 59, 12]);
        assert_eq!(batch_sizes([(1, 1), (1, 1), (2, 1)], 0), [2, 1]);
        assert_eq!(
            batch_sizes([(1, 2 * MAX_BATCH_BYTES), (2, 1), (3, 1)], 0),
            [1, 2]
        );
    }

    #[test]
    fn what_nobody_waits_for_is_not_sent() {
        assert_eq!(batch_sizes((0..5).map(|key| (key, 1)), 3), [2]);
    }
}
