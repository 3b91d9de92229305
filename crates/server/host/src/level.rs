//! The cluster's format level as this node knows it, and keeping the coordinator's record of it true.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use candor_cluster::{Build, CoordinatorError, Orders};
use candor_mail::{LOWEST_SERVED_LEVEL, Refusal};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::node_state::NodeState;
use crate::peers::Peers;

const RETRY_PAUSE: Duration = Duration::from_secs(1);
const FOUNDING_RETRY_PAUSE: Duration = Duration::from_millis(100);
const ASK_A_PEER_EVERY: Duration = Duration::from_secs(1);
const FIRST_LEVEL_TIMEOUT: Duration = Duration::from_secs(5);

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

impl NodeState {
    /// Every member reads this level. Zero while a new node has not heard of any.
    pub fn level(&self) -> u64 {
        self.level.value.load(Ordering::Relaxed)
    }

    pub fn level_rises(&self) -> watch::Receiver<()> {
        self.level.rises.subscribe()
    }

    /// False until this node has heard of a level at which mail is served.
    pub fn has_served_level(&self) -> bool {
        self.level() >= LOWEST_SERVED_LEVEL
    }

    /// Clients' calls and operators' orders wait for such a level, and then get "try again".
    pub async fn await_level(&self) -> Result<(), Refusal> {
        let mut rises = self.level_rises();
        let heard = rises.wait_for(|()| self.has_served_level());
        let heard = timeout(FIRST_LEVEL_TIMEOUT, heard).await;
        heard.map(drop).or(Err(Refusal::Unavailable))
    }

    /// Ends the node's process, for that reason.
    pub fn give_up(&self, reason: String) {
        self.fatal.send_replace(Some(reason));
    }
}

/// For a node that does not reach the coordinator. It asks one node after the other, while the level can still rise.
async fn hear_from_peers(peers: Arc<Peers>) {
    let build = Build::this().level;
    for turn in (peers.node.me().0 as usize..).take_while(|_| peers.node.level() < build) {
        sleep(ASK_A_PEER_EVERY).await;
        let mut others = peers.node.nodes().to_vec();
        others.retain(|&it| it != peers.node.me() && peers.is_up(it));
        if peers.node.knows_members()
            && let Some(place) = turn.checked_rem(others.len())
            && let Some(report) = peers.report(others[place]).await
            && report.level <= build
        {
            peers.node.level.learn(report.level);
        }
    }
}

/// Ends the node if the cluster has left its build behind.
pub(crate) async fn keep(peers: Arc<Peers>) {
    let (coordinator, me, build) = (
        &peers.node.coordinator,
        peers.node.me(),
        Build::this().level,
    );
    let (mut seen, mut fresh_starts) = (coordinator.seen_orders(), coordinator.fresh_starts());
    let mut first_level = 0;
    tokio::spawn(hear_from_peers(peers.clone()));
    peers.node.roster.await_admission().await;
    loop {
        let mut reported = Ok(());
        let report = |orders: &mut Orders| {
            let known = match peers.node.level().max(orders.levels.cluster) {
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
            return peers.node.give_up(too_old.to_string());
        }
        peers.node.level.learn(orders.levels.cluster);
        tokio::select! {
            _ = seen.changed() => {}
            _ = fresh_starts.changed() => {}
            level = await_first_level(&peers), if peers.node.level() == 0 => first_level = level,
        }
    }
}

/// A cluster is new if most of its nodes are up, and none of those knows a level. It starts at that
/// of its oldest build. Only the first of them asks, and the others hear from the coordinator.
async fn await_first_level(peers: &Arc<Peers>) -> u64 {
    loop {
        sleep(FOUNDING_RETRY_PAUSE).await;
        let nodes = peers.node.nodes();
        let up = Vec::from_iter(nodes.iter().copied().filter(|&node| peers.is_up(node)));
        if 2 * up.len() <= nodes.len() || up[0] != peers.node.me() {
            continue;
        }
        let asking = JoinSet::from_iter(up.into_iter().map(|node| {
            let peers = peers.clone();
            async move {
                Some(
                    peers
                        .report(node)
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
