//! Bounds the mail that a node holds for clients that are slow to read it.
//!
//! A session is counted only while it waits, for its socket, for its account's turn to read, or
//! long for a change.
//! Past half of the limit, all sessions read ahead in small steps, which leaves room for thousands
//! more. Past the limit, waiting sessions are dropped: first those of an account that holds more
//! than its share, and otherwise whichever has taken nothing for longest.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use candor_mail::{Address, PIECE_BYTES, Query, Refusal};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit, oneshot};
use tokio::time::timeout;

use super::per_account::PerAccount;

/// An account's further reads wait here, and not in front of other accounts' at the database.
const READS_PER_ACCOUNT: usize = 8;
/// With this many reads under way on the node, an account has one at a time.
const CROWDED_READS: usize = 64;
const TURN_TIMEOUT: Duration = Duration::from_secs(20);
/// A read that takes longer waits for something other than the database's time, such as a repair.
/// It is *slow*, and leaves its turn to the account's next.
const TURN_LENGTH: Duration = Duration::from_millis(15);
/// Further slow reads on the node keep their turns, since all may be answered at once.
const MAX_SLOW_READS: usize = 1024;
const MAX_SLOW_READS_PER_ACCOUNT: usize = 64;
/// Most failovers are shorter, and should cost no client its connection.
const UNCOUNTED_WAIT: Duration = Duration::from_secs(5);
/// With more reads under way than this, the next ones bring only so much of any message. Nearly
/// all mail still comes whole.
const MAX_LARGE_READS: usize = 16;
const MODEST_READ_BYTES: u64 = 128 * 1024;
/// With more than this, the next ones are small.
const MAX_MODEST_READS: usize = 256;
const SMALL_READ_BYTES: u64 = 32 * 1024;
/// Less is no more than any open connection may cost.
const LEAST_COUNTED_BYTES: usize = 16 * 1024;
/// An account's share is the limit divided by this.
const SHARES: usize = 16;

/// Clones share the one bound.
#[derive(Clone, Debug)]
pub struct Outflow(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    limit_bytes: usize,
    held_bytes: AtomicUsize,
    reads: AtomicUsize,
    /// These are not among the `reads`.
    slow_reads: Semaphore,
    waiting: Mutex<Waiting>,
    readers: PerAccount<Reader>,
}

#[derive(Debug, Default)]
struct Waiting {
    last_number: u64,
    /// Oldest first.
    waiters: BTreeMap<u64, Waiter>,
}

#[derive(Debug)]
struct Waiter {
    bytes: usize,
    reader: Option<Arc<Reader>>,
    /// Dropping it ends the wait.
    _permission: oneshot::Sender<()>,
}

/// What all of one account's sessions on this node have in common.
#[derive(Debug)]
pub(super) struct Reader {
    outflow: Outflow,
    turns: Semaphore,
    slow_reads: Semaphore,
    held_bytes: AtomicUsize,
}

/// A read that is under way.
pub(super) struct Turn<'a> {
    reader: &'a Reader,
    _permit: SemaphorePermit<'a>,
}

/// A session's place among those that wait for their clients.
struct Wait<'a> {
    shared: &'a Shared,
    number: u64,
    permission: oneshot::Receiver<()>,
}

impl Outflow {
    pub fn new(limit_bytes: usize) -> Self {
        Self(Arc::new(Shared {
            limit_bytes,
            held_bytes: AtomicUsize::new(0),
            reads: AtomicUsize::new(0),
            slow_reads: Semaphore::new(MAX_SLOW_READS),
            waiting: Mutex::default(),
            readers: PerAccount::default(),
        }))
    }

    pub fn held_bytes(&self) -> usize {
        self.0.held_bytes.load(Relaxed)
    }

    pub(super) fn is_tight(&self) -> bool {
        self.held_bytes() > self.0.limit_bytes / 2
    }

    pub(super) fn reader(&self, account: &Address) -> Arc<Reader> {
        self.0.readers.get_or_make(account, || Reader {
            outflow: self.clone(),
            turns: Semaphore::new(READS_PER_ACCOUNT),
            slow_reads: Semaphore::new(MAX_SLOW_READS_PER_ACCOUNT),
            held_bytes: AtomicUsize::new(0),
        })
    }

    /// Waits for an event, during which the session holds `bytes`. None if it must give them up.
    pub(super) async fn watch<T>(
        &self,
        mut event: Pin<&mut impl Future<Output = T>>,
        reader: Option<&Arc<Reader>>,
        bytes: usize,
    ) -> Option<T> {
        let mut wait: Option<Wait> = None;
        poll_fn(|context| {
            if wait.take().is_some_and(Wait::was_ended) {
                return Poll::Ready(None);
            }
            let outcome = event.as_mut().poll(context);
            if outcome.is_ready() || bytes < LEAST_COUNTED_BYTES {
                return outcome.map(Some);
            }
            // A write is woken when the client takes something, so it starts a new wait.
            let wait = wait.insert(self.wait(reader.cloned(), bytes));
            Pin::new(&mut wait.permission).poll(context).map(|_| None)
        })
        .await
    }

    /// Like [`Self::watch`], for an event whose waking does not show that the client took anything.
    pub(super) async fn watch_as_one_wait<T>(
        &self,
        mut event: Pin<&mut impl Future<Output = T>>,
        reader: Option<&Arc<Reader>>,
        bytes: usize,
    ) -> Option<T> {
        let mut wait = None;
        poll_fn(|context| {
            let outcome = event.as_mut().poll(context);
            if outcome.is_ready() || bytes < LEAST_COUNTED_BYTES {
                return outcome.map(Some);
            }
            let wait = wait.get_or_insert_with(|| self.wait(reader.cloned(), bytes));
            Pin::new(&mut wait.permission).poll(context).map(|_| None)
        })
        .await
    }

    fn wait(&self, reader: Option<Arc<Reader>>, bytes: usize) -> Wait<'_> {
        let (shared, (sender, permission)) = (&*self.0, oneshot::channel());
        let mut waiting = shared.waiting.lock();
        shared.held_bytes.fetch_add(bytes, Relaxed);
        if let Some(reader) = &reader {
            reader.held_bytes.fetch_add(bytes, Relaxed);
        }
        waiting.last_number += 1;
        let number = waiting.last_number;
        let waiter = Waiter {
            bytes,
            reader,
            _permission: sender,
        };
        waiting.waiters.insert(number, waiter);
        while self.held_bytes() > shared.limit_bytes {
            let victim = shared.choose_victim(&waiting);
            shared.remove(&mut waiting, victim);
        }
        Wait {
            shared,
            number,
            permission,
        }
    }
}

impl Default for Outflow {
    fn default() -> Self {
        Self::new(256 << 20)
    }
}

impl Shared {
    fn slow_read_count(&self) -> usize {
        MAX_SLOW_READS - self.slow_reads.available_permits()
    }

    fn choose_victim(&self, waiting: &Waiting) -> u64 {
        let share = self.limit_bytes / SHARES;
        let is_greedy = |reader: &Reader| reader.held_bytes.load(Relaxed) > share;
        let mut waiters = waiting.waiters.iter();
        let greedy = waiters.find(|(_, waiter)| waiter.reader.as_deref().is_some_and(is_greedy));
        let victim = greedy.or(waiting.waiters.first_key_value());
        *victim.expect("only waiters hold bytes").0
    }

    fn remove(&self, waiting: &mut Waiting, number: u64) {
        if let Some(waiter) = waiting.waiters.remove(&number) {
            self.held_bytes.fetch_sub(waiter.bytes, Relaxed);
            if let Some(reader) = &waiter.reader {
                reader.held_bytes.fetch_sub(waiter.bytes, Relaxed);
            }
        }
    }
}

impl Reader {
    /// Whether the query may bring much of a message.
    pub fn must_admit(query: &Query) -> bool {
        matches!(
            query,
            Query::Content { .. }
                | Query::Summaries {
                    part: candor_mail::SummaryPart::Whole,
                    ..
                }
                | Query::Messages {
                    content_bytes: 1..,
                    ..
                }
                | Query::Messages {
                    with_structure: true,
                    ..
                }
        )
    }

    /// Whether a session may hold a second reply. Never where that could get another one dropped.
    pub fn may_read_ahead(&self) -> bool {
        let shared = &self.outflow.0;
        let own_bytes = self.held_bytes.load(Relaxed) + 4 * PIECE_BYTES;
        own_bytes <= shared.limit_bytes / SHARES
            && self.outflow.held_bytes() < shared.limit_bytes / 4
            && shared.reads.load(Relaxed) + shared.slow_read_count() < MAX_LARGE_READS
    }

    /// For work that may wait behind a long change. None if the session must give up `held_bytes`.
    pub async fn count_if_long<T>(
        self: &Arc<Self>,
        mut work: Pin<&mut impl Future<Output = T>>,
        held_bytes: usize,
    ) -> Option<T> {
        match timeout(UNCOUNTED_WAIT, work.as_mut()).await {
            Ok(outcome) => Some(outcome),
            Err(_) => {
                let counted = self.outflow.watch_as_one_wait(work, Some(self), held_bytes);
                counted.await
            }
        }
    }

    /// Waits for the account's turn, and makes the query a small one if memory is short.
    pub async fn admit(
        self: &Arc<Self>,
        query: &mut Query,
        held_bytes: usize,
    ) -> Result<Turn<'_>, Refusal> {
        let reads = &self.outflow.0.reads;
        let turns = match reads.load(Relaxed) {
            ..CROWDED_READS => 1,
            _ => READS_PER_ACCOUNT as u32,
        };
        let permit = match self.turns.try_acquire_many(turns) {
            Ok(permit) => permit,
            Err(_) => {
                // Boxed, because an idle session is as large as its largest future.
                let mut turn = Box::pin(timeout(TURN_TIMEOUT, self.turns.acquire_many(turns)));
                match self
                    .outflow
                    .watch(turn.as_mut(), Some(self), held_bytes)
                    .await
                {
                    Some(Ok(Ok(permit))) => permit,
                    _ => return Err(Refusal::Unavailable),
                }
            }
        };
        let others = reads.fetch_add(1, Relaxed) + self.outflow.0.slow_read_count();
        let is_short = others >= MAX_MODEST_READS || self.outflow.is_tight();
        let limit = |bytes: &mut u64, messages: u64| {
            if is_short {
                *bytes = (SMALL_READ_BYTES / messages.max(1)).min(*bytes);
            } else if others >= MAX_LARGE_READS {
                *bytes = MODEST_READ_BYTES.min(*bytes);
            }
        };
        match query {
            Query::Content { length, .. } => limit(length, 1),
            Query::Messages {
                uids,
                content_bytes,
                ..
            } => limit(content_bytes, uids.len()),
            _ => {}
        }
        Ok(Turn {
            reader: self,
            _permit: permit,
        })
    }
}

impl Turn<'_> {
    /// Waits for the read, and ends when that does or turns out to be slow.
    pub async fn spend_on<T>(self, mut read: Pin<&mut impl Future<Output = T>>) -> T {
        let reader = self.reader;
        // Boxed, because an idle session is as large as its largest future.
        if let Ok(outcome) = Box::pin(timeout(TURN_LENGTH, read.as_mut())).await {
            return outcome;
        }
        let places = [&reader.slow_reads, &reader.outflow.0.slow_reads];
        let _turn_or_places = match places.map(Semaphore::try_acquire) {
            [Ok(own), Ok(shared)] => {
                drop(self);
                Ok((own, shared))
            }
            _ => Err(self),
        };
        read.await
    }
}

impl Wait<'_> {
    fn was_ended(mut self) -> bool {
        self.permission.try_recv() == Err(oneshot::error::TryRecvError::Closed)
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.reader.outflow.0.reads.fetch_sub(1, Relaxed);
    }
}

impl Drop for Wait<'_> {
    fn drop(&mut self) {
        (self.shared).remove(&mut self.shared.waiting.lock(), self.number);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_account_over_its_share_is_dropped_before_one_that_has_waited_longer() {
        let outflow = Outflow::new(1600);
        let [slow, greedy] =
            ["a@x.test", "b@x.test"].map(|it| outflow.reader(&it.parse().unwrap()));
        let oldest = outflow.wait(Some(slow), 100);
        let waits = Vec::from_iter((0..40).map(|_| outflow.wait(Some(greedy.clone()), 100)));
        assert!(!oldest.was_ended());
        let ended = Vec::from_iter(waits.into_iter().map(Wait::was_ended));
        assert_eq!(ended, [&[true; 25][..], &[false; 15]].concat());
    }

    #[tokio::test]
    async fn a_wait_that_only_a_timer_wakes_is_dropped_before_a_younger_one() {
        use futures_util::future::poll_immediate;
        let (outflow, bytes) = (Outflow::new(2 * LEAST_COUNTED_BYTES), LEAST_COUNTED_BYTES);
        let never = std::pin::pin!(std::future::pending::<()>());
        let mut stalled = Box::pin(outflow.watch_as_one_wait(never, None, bytes));
        assert_eq!(poll_immediate(&mut stalled).await, None);
        let steady = outflow.wait(None, bytes);
        assert_eq!(poll_immediate(&mut stalled).await, None);
        let _third = outflow.wait(None, bytes);
        assert!(!steady.was_ended());
        assert_eq!(poll_immediate(&mut stalled).await, Some(None));
    }

    #[tokio::test]
    async fn on_a_crowded_node_an_account_has_one_read_at_a_time() {
        let outflow = Outflow::default();
        let reader = |number| outflow.reader(&format!("u{number}@x.test").parse().unwrap());
        let (readers, mut turns) = (Vec::from_iter((0..20).map(reader)), Vec::new());
        for reader in &readers {
            for _ in 0..READS_PER_ACCOUNT {
                let query = &mut Query::Nothing;
                let turn = futures_util::future::poll_immediate(reader.admit(query, 0)).await;
                turns.extend(turn.map(Result::unwrap));
            }
        }
        let later_accounts = readers.len() - CROWDED_READS / READS_PER_ACCOUNT;
        assert_eq!(turns.len(), CROWDED_READS + later_accounts);
    }
}
