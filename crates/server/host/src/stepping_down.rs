//! Hands this node's actives over before it stops, so that no database has to notice its absence.

use std::time::Duration;

use candor_mail::Database;
use candor_replica::{Input, RoleName, Stopping};

use crate::Host;
use crate::copy::Work;

const POLL_INTERVAL: Duration = Duration::from_millis(10);

impl Host {
    /// The copies that are still active stop for good. Ends once they have left word of that, so that
    /// two copies can start without the third. The caller bounds the wait.
    pub async fn leave_word_of_stop(&self) {
        self.tell_copies(|| Input::Stop(Stopping::Now));
        let owes_word = |it: &Database| it.replica().owes_word_of_stop();
        while self.0.coordinator.is_reachable()
            && (self.0.copies.values()).any(|copy| copy.inspect(owes_word) == Ok(true))
        {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Ends once each database that can do without this node has another active. Their preferred
    /// copies stay the same. The caller bounds the wait.
    pub async fn step_down(&self) {
        self.tell_copies(|| Input::Stop(Stopping::Soon));
        let has_successor = |database: &Database| {
            let status = database.replica().status();
            // A successor needs the third copy to acknowledge for it.
            let ackers = status.passives.iter().filter(|it| it.is_acker);
            status.role == RoleName::Active && ackers.count() >= 2
        };
        let mut leaving = Vec::new();
        while self.0.coordinator.is_reachable() {
            for copy in self.0.copies.values() {
                if copy.inspect(has_successor) == Ok(true) {
                    copy.drive(self, [Work::Input(Input::StepDown)]);
                    leaving.extend(Some(copy.id).filter(|id| !leaving.contains(id)));
                }
            }
            leaving.retain(|&id| {
                let serving = self.assignment(id).and_then(|record| record.serving());
                serving.is_none_or(|node| node == self.me())
            });
            if leaving.is_empty() {
                return;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
