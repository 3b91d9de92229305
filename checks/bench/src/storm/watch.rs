//! Replication lag over time.

use std::time::Duration;

use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::{SOURCE, VICTIM};
use crate::cluster::Cluster;

const POLL: Duration = Duration::from_millis(40);

pub(super) struct Lag {
    pub at: Instant,
    /// The worst of all copies.
    pub ms: u64,
    /// A copy that is down has no figure, which must not pass for no lag.
    pub is_any_down: bool,
}

pub(super) struct Watch {
    polls: JoinSet<anyhow::Result<Vec<Lag>>>,
    is_over: watch::Sender<bool>,
}

impl Watch {
    /// Asks each node that is active for anything, since only the active knows its passives' lag.
    pub fn start(cluster: &Cluster) -> Self {
        let (mut polls, is_over) = (JoinSet::new(), watch::Sender::new(false));
        for node in [VICTIM, SOURCE] {
            let (admin, is_over) = (cluster.admin(node).clone(), is_over.subscribe());
            polls.spawn(async move {
                let mut lags = Vec::new();
                while !*is_over.borrow() {
                    let status = admin.status().await?;
                    lags.push(Lag {
                        at: Instant::now(),
                        ms: status.copies().map(|copy| copy.lag_ms).max().unwrap_or(0),
                        is_any_down: status.copies().any(|copy| copy.state == "down"),
                    });
                    sleep(POLL).await;
                }
                Ok(lags)
            });
        }
        Self { polls, is_over }
    }

    pub async fn finish(self) -> anyhow::Result<Vec<Lag>> {
        self.is_over.send_replace(true);
        let lags: anyhow::Result<Vec<_>> = self.polls.join_all().await.into_iter().collect();
        Ok(lags?.into_iter().flatten().collect())
    }
}
