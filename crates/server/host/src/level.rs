//! The cluster's format level as this node knows it, and keeping the coordinator's record of it true.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use candor_cluster::{Build, CoordinatorError, Orders};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::Host;

const RETRY_PAUSE: Duration = Duration::from_secs(1);
const FOUNDING_RETRY_PAUSE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct KnownLevel {
    /// Shared with the copies.
    pub value: Arc<AtomicU64>,
    rises: watch::Sender<()>,
}

impl KnownLevel {
    pub fn learn(&self, level: u64) {
        if self.value.fetch_max(level, Ordering::Relaxed) < level {
            self.rises.send_replace(());
        }
    }
}

impl Host {
    /// Every member reads this level. Zero while a new node has not heard of any.
    pub fn level(&self) -> u64 {
        self.0.level.value.load(Ordering::Relaxed)
    }

    pub fn level_rises(&self) -> watch::Receiver<()> {
        self.0.level.rises.subscribe()
    }
}

/// Ends the node if the cluster has left its build behind.
pub(crate) async fn keep(host: Host) {
    let (coordinator, me, build) = (&host.0.coordinator, host.me(), Build::this().level);
    let (mut seen, mut fresh_starts) = (coordinator.seen_orders(), coordinator.fresh_starts());
    let mut first_level = 0;
    host.0.roster.await_admission().await;
    loop {
        let mut reported = Ok(());
        let report = |orders: &mut Orders| {
            let known = match host.level().max(orders.levels.cluster) {
                0 => first_level,
                known => known,
            };
            reported = orders.levels.report(me, build, known);
            Ok::<_, CoordinatorError>(())
        };
        let Ok(orders) = coordinator.change_orders(report).await else {
            sleep(RETRY_PAUSE).await;
            continue;
        };
        if let Err(too_old) = reported {
            host.0.fatal.send_replace(Some(too_old.to_string()));
            return;
        }
        host.0.level.learn(orders.levels.cluster);
        tokio::select! {
            _ = seen.changed() => {}
            _ = fresh_starts.changed() => {}
            level = await_first_level(&host), if host.level() == 0 => first_level = level,
        }
    }
}

/// A cluster is new if most of its nodes are up, and none of those knows a level. It starts at that
/// of its oldest build. Only the first of them asks, and the others hear from the coordinator.
async fn await_first_level(host: &Host) -> u64 {
    loop {
        sleep(FOUNDING_RETRY_PAUSE).await;
        let nodes = host.nodes();
        let up = Vec::from_iter(nodes.iter().copied().filter(|&node| host.is_up(node)));
        if 2 * up.len() <= nodes.len() || up[0] != host.me() {
            continue;
        }
        let asking = JoinSet::from_iter(up.into_iter().map(|node| {
            let host = host.clone();
            async move {
                Some(
                    host.report(node)
                        .await
                        .filter(|it| it.level == 0)?
                        .build
                        .level,
                )
            }
        }));
        if let Some(Some(oldest)) = asking.join_all().await.into_iter().min() {
            return oldest;
        }
    }
}
