//! Limits on waiting that cost next to nothing while a client is prompt.

use std::pin::{Pin, pin};
use std::time::Duration;

use futures_util::future::poll_immediate;
use tokio::time::{Instant, Sleep, sleep_until, timeout};

/// One timer for all of a connection's reads. Putting a timer off takes no lock, whereas starting
/// and ending one each take a lock that the whole node shares.
#[derive(Default)]
pub(crate) struct Alarm(Option<Pin<Box<Sleep>>>);

impl Alarm {
    /// `None` if the deadline comes first.
    pub async fn until<T>(
        &mut self,
        deadline: Instant,
        event: impl Future<Output = T>,
    ) -> Option<T> {
        let sleep = (self.0).get_or_insert_with(|| Box::pin(sleep_until(deadline)));
        sleep.as_mut().reset(deadline);
        tokio::select! {
            biased;
            outcome = event => Some(outcome),
            () = sleep => None,
        }
    }
}

/// For what seldom has to wait, such as a write. Only then is the clock read.
pub(crate) async fn within<T>(
    patience: Duration,
    event: impl Future<Output = std::io::Result<T>>,
) -> std::io::Result<T> {
    let mut event = pin!(event);
    match poll_immediate(&mut event).await {
        Some(outcome) => outcome,
        // Boxed, because an idle session is as large as its largest future.
        None => Box::pin(timeout(patience, event)).await?,
    }
}
