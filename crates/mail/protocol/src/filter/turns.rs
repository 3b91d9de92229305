//! Shares out a node's time among scripts.
//!
//! An account does one piece of work at a time, however many recipients and connections it has.
//! Long work needs one of a few threads as well. Both queues are fair, so an account waits
//! for at most one piece of each other's.

use std::sync::Arc;
use std::time::Duration;

use candor_mail::{Address, Refusal};
use tokio::sync::{Mutex, OwnedMutexGuard, Semaphore};
use tokio::time::{Instant, timeout_at};

use crate::imap::per_account::PerAccount;

/// It bounds memory too: a run may hold several decoded copies of a body.
const THREADS: usize = 2;
const TURN_TIMEOUT: Duration = Duration::from_secs(10);
/// After short work that took longer, the other sessions go first.
const UNNOTICED_TIME: Duration = Duration::from_micros(100);

/// Clones share the one bound.
#[derive(Clone, Debug)]
pub struct Turns {
    accounts: Arc<PerAccount<Mutex<()>>>,
    threads: Arc<Semaphore>,
}

pub(crate) struct Turn {
    threads: Arc<Semaphore>,
    deadline: Instant,
    _account: OwnedMutexGuard<()>,
}

impl Default for Turns {
    fn default() -> Self {
        Self {
            accounts: Arc::default(),
            threads: Semaphore::new(THREADS).into(),
        }
    }
}

impl Turns {
    pub(crate) async fn take(&self, account: &Address) -> Result<Turn, Refusal> {
        let deadline = Instant::now() + TURN_TIMEOUT;
        let lock = self.accounts.get_or_make(account, Mutex::default);
        let guard = timeout_at(deadline, lock.lock_owned()).await;
        Ok(Turn {
            threads: self.threads.clone(),
            deadline,
            _account: guard.or(Err(Refusal::Busy))?,
        })
    }
}

impl Turn {
    /// On the session's own thread.
    pub async fn short<T>(&self, work: impl FnOnce() -> T) -> T {
        let began = std::time::Instant::now();
        let result = work();
        if began.elapsed() > UNNOTICED_TIME {
            tokio::task::yield_now().await;
        }
        result
    }

    /// The turn lasts until the work ends, even if the session does not. `None` if the work panicked.
    pub async fn long<T: Send + 'static>(
        self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<Option<T>, Refusal> {
        let waited = timeout_at(self.deadline, self.threads.clone().acquire_owned()).await;
        let Ok(Ok(thread)) = waited else {
            return Err(Refusal::Busy);
        };
        let worked = tokio::task::spawn_blocking(move || {
            let _held = (self, thread);
            crate::contained::contain(work)
        });
        match worked.await {
            Err(error) if error.is_cancelled() => Err(Refusal::Unavailable),
            result => Ok(result.ok().flatten()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures_util::future::poll_immediate;

    use super::*;

    fn account(number: usize) -> Address {
        format!("{number}@x.test").parse().unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn an_account_that_waits_too_long_is_put_off_and_holds_up_no_other() {
        let turns = Turns::default();
        let _first = turns.take(&account(0)).await.unwrap();
        assert_eq!(turns.take(&account(0)).await.err(), Some(Refusal::Busy));
        assert!(turns.take(&account(1)).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn long_work_holds_its_thread_though_its_session_has_gone() {
        let (turns, mut ends) = (Turns::default(), Vec::new());
        for number in 0..THREADS {
            let (end, ended) = mpsc::channel::<()>();
            let turn = turns.take(&account(number)).await.unwrap();
            assert!(
                poll_immediate(turn.long(move || ended.recv()))
                    .await
                    .is_none()
            );
            ends.push(end);
        }
        let late = turns.take(&account(THREADS)).await.unwrap();
        tokio::time::advance(2 * TURN_TIMEOUT).await;
        assert_eq!(late.long(|| ()).await, Err(Refusal::Busy));
        drop(ends);
        let next = turns.take(&account(THREADS)).await.unwrap();
        assert_eq!(next.long(|| ()).await, Ok(Some(())));
    }
}
