//! Hands this node's actives over before it stops, so that no database has to notice its absence.
//! Also hands over those that need the coordinator, while only other nodes reach it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_mail::Database;
use candor_replica::{Input, NodeId, RoleName, Stopping};
use futures_util::future::join_all;

use crate::Host;
use crate::copy::Work;

const POLL_INTERVAL: Duration = Duration::from_millis(10);
const CUT_OFF_LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// After an outage the nodes do not all reach the coordinator again at the same moment.
const CUT_OFF_LOOKS: u32 = 5;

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

/// Only an active can record a move, or a change of ackers. One that has nothing to record stays.
pub(crate) async fn yield_while_cut_off(host: Host) {
    let mut looks = BTreeMap::<DatabaseId, u32>::new();
    loop {
        candor_cluster::sleep_aligned(CUT_OFF_LOOK_INTERVAL).await;
        let earlier = std::mem::take(&mut looks);
        if host.0.coordinator.is_reachable() {
            continue;
        }
        let stuck = ackers_of_stuck_actives(&host);
        let try_from = async |&node: &NodeId| {
            let reach = host.reach_of(node, Vec::new()).await?;
            reach.coordinator_problem.is_none().then_some(node)
        };
        let ackers = BTreeSet::from_iter(stuck.values().flatten().copied());
        let able = join_all(Vec::from_iter(ackers.iter().map(try_from))).await;
        for (id, ackers) in stuck {
            if ackers.iter().any(|&it| able.contains(&Some(it))) {
                let count = earlier.get(&id).map_or(1, |it| it.saturating_add(1));
                looks.insert(id, count);
                if count >= CUT_OFF_LOOKS {
                    host.drive(id, [Work::Input(Input::StepDown)]);
                }
            }
        }
    }
}

fn ackers_of_stuck_actives(host: &Host) -> BTreeMap<DatabaseId, Vec<NodeId>> {
    let ackers = |database: &Database| {
        let replica = Some(database.replica()).filter(|it| it.awaits_swap())?;
        let ackers = replica
            .status()
            .passives
            .into_iter()
            .filter(|it| it.is_acker);
        Some(ackers.map(|it| it.node).collect())
    };
    let copies = host.0.copies.iter();
    (copies.filter_map(|(&id, copy)| Some((id, copy.inspect(ackers).ok()??)))).collect()
}
