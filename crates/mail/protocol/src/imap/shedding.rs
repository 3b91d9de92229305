//! Ends a stopping or starved node's sessions a few at a time, so that their logins do not flood the other nodes.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::{Semaphore, watch};
use tokio::time::sleep;

use super::outcome::Failure;

/// For a load balancer to see `/readyz` fail, before clients come back to it.
const NOTICE_TIME: Duration = Duration::from_secs(1);
const STEP_INTERVAL: Duration = Duration::from_millis(20);
const MIN_SESSIONS_PER_STEP: usize = 10;
/// 15 s, which is half of what Kubernetes allows a stop by default.
const MAX_STEPS: usize = 750;

/// Clones share one state.
#[derive(Clone, Debug)]
pub struct Shedding {
    /// Each session holds a receiver.
    sessions: watch::Sender<()>,
    /// Each ends the session that has waited longest for its client.
    farewells: Arc<Semaphore>,
    is_stopping: Arc<AtomicBool>,
}

impl Default for Shedding {
    fn default() -> Self {
        Self {
            sessions: watch::Sender::default(),
            farewells: Arc::new(Semaphore::new(0)),
            is_stopping: Arc::default(),
        }
    }
}

impl Shedding {
    /// How long [`Self::shed_all`] would take, if no session were in a command.
    pub fn time_needed(&self) -> Duration {
        let steps = self
            .sessions
            .receiver_count()
            .div_ceil(self.sessions_per_step());
        NOTICE_TIME + STEP_INTERVAL * steps as u32
    }

    fn sessions_per_step(&self) -> usize {
        (self.sessions.receiver_count().div_ceil(MAX_STEPS)).max(MIN_SESSIONS_PER_STEP)
    }

    /// Ends when no session is left. The caller bounds the wait.
    pub async fn shed_all(&self) {
        self.is_stopping.store(true, Relaxed);
        let per_step = self.sessions_per_step();
        let shed = async {
            sleep(NOTICE_TIME).await;
            let mut steps = tokio::time::interval(STEP_INTERVAL);
            loop {
                steps.tick().await;
                self.farewells.add_permits(per_step);
            }
        };
        tokio::select! {
            () = self.sessions.closed() => {}
            () = shed => {}
        }
    }

    /// For a node that may take clients again. A stop takes over from it.
    pub async fn shed_while(&self, must_shed: impl Fn() -> bool) {
        let per_step = self.sessions_per_step();
        while must_shed() && !self.is_stopping() {
            self.farewells.add_permits(per_step);
            sleep(STEP_INTERVAL).await;
            self.farewells.forget_permits(per_step);
        }
    }

    pub(crate) fn is_stopping(&self) -> bool {
        self.is_stopping.load(Relaxed)
    }

    pub(crate) fn count_session(&self) -> watch::Receiver<()> {
        self.sessions.subscribe()
    }

    /// For a session to await while it waits for its client.
    pub(crate) async fn await_turn(&self) {
        if let Ok(permit) = self.farewells.acquire().await {
            permit.forget();
        }
    }

    pub(super) async fn farewell(&self) -> Failure {
        self.await_turn().await;
        Failure::Bye(match self.is_stopping() {
            true => "[UNAVAILABLE] This server is stopping; connect again",
            false => "[UNAVAILABLE] This server is too busy; connect again",
        })
    }
}

#[cfg(test)]
mod tests {
    use tokio::task::JoinSet;
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn sessions_end_evenly_after_the_notice_and_within_the_time_needed() {
        for (count, seconds) in [(1000, 3), (15_000, 16)] {
            let (shedding, began) = (Shedding::default(), Instant::now());
            let sessions = JoinSet::from_iter((0..count).map(|_| {
                let (counted, shedding) = (shedding.count_session(), shedding.clone());
                async move {
                    shedding.farewell().await;
                    drop(counted);
                    began.elapsed()
                }
            }));
            let needed = shedding.time_needed();
            assert_eq!(needed, Duration::from_secs(seconds));
            shedding.shed_all().await;
            let ends = sessions.join_all().await;
            assert!(ends.iter().all(|end| (NOTICE_TIME..=needed).contains(end)));
            let early = ends.iter().filter(|&&end| end < (NOTICE_TIME + needed) / 2);
            assert_eq!(early.count(), count / 2);
        }
    }
}
