//! Tells when redirects are due in the databases that are active on this node.

use std::time::Duration;

use candor_disk::DatabaseId;
use candor_mail::Database;

use crate::copies::Copies;

const LOOK_EVERY: Duration = Duration::from_secs(1);

impl Copies {
    /// Whether this node's copy of the database is its active, as far as it knows.
    pub fn is_serving(&self, database: DatabaseId) -> bool {
        let is_serving = |it: &Database| it.replica().serving().is_some();
        (self.get(&database)).is_some_and(|copy| copy.inspect(is_serving) == Ok(true))
    }

    /// Waits until two clocks agree that some are due, and gives their databases. While no redirect
    /// waits, this sleeps.
    pub async fn await_due_redirects(&self) -> Vec<DatabaseId> {
        let mut was_woken = false;
        loop {
            // The first redirect after a quiet time goes at once.
            if !std::mem::take(&mut was_woken) {
                candor_cluster::sleep_aligned(LOOK_EVERY).await;
            }
            let waiting = Vec::from_iter(self.iter().filter_map(|(&id, copy)| {
                Some((
                    id,
                    copy.inspect(Database::next_redirect_unix_seconds).ok()??,
                ))
            }));
            if waiting.is_empty() {
                self.redirect_waits.notified().await;
                was_woken = true;
            } else if let Some(now) = self.node.agreed_unix_seconds() {
                let due = Vec::from_iter(waiting.iter().filter(|it| it.1 <= now).map(|it| it.0));
                if !due.is_empty() {
                    return due;
                }
            }
        }
    }
}
