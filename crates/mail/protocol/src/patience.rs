//! How long a client's calls may wait behind others' long changes. A client that misses its reply
//! brings the message again, so the wait must end while the reply can still be given.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::time::{Instant, timeout};

const LOOK_EVERY: Duration = Duration::from_millis(100);

/// Clones share one state.
#[derive(Clone)]
pub struct Patience {
    until: Instant,
    has_ended: Arc<AtomicBool>,
}

impl Patience {
    pub(crate) fn of(time: Duration) -> Self {
        Self {
            until: Instant::now() + time,
            has_ended: Arc::default(),
        }
    }

    pub fn lasts(&self) -> bool {
        !self.has_ended.load(Ordering::Relaxed) && Instant::now() < self.until
    }

    /// Does all of `work`, but ends the patience once `must_end` holds.
    pub(crate) async fn during<T>(
        &self,
        work: impl Future<Output = T>,
        mut must_end: impl FnMut() -> bool,
    ) -> T {
        let mut work = std::pin::pin!(work);
        loop {
            match timeout(LOOK_EVERY, &mut work).await {
                Ok(result) => return result,
                Err(_) => _ = self.has_ended.fetch_or(must_end(), Ordering::Relaxed),
            }
        }
    }
}
