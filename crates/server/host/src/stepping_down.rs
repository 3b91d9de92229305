//! Hands this node's actives over before it stops, so that no database has to notice its absence.
//! Also hands over those that need the coordinator, while only other nodes reach it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_mail::Database;
use candor_replica::{CoordinatorRequest, Input, NodeId, RoleName, Stopping};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::copy::Work;
use crate::peers::Asker;
use crate::steering::Steering;
use crate::wire::{Question, Response};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
const CUT_OFF_LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// After an outage the nodes do not all reach the coordinator again at the same moment.
const CUT_OFF_LOOKS: u32 = 5;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

/// What another node has read in the coordinator's record of a database.
#[derive(Serialize, Deserialize)]
pub(crate) struct RecordSeen {
    version: u64,
    is_doubted: bool,
}

/// An active whose change of the record the coordinator has not answered.
struct StuckActive {
    database: DatabaseId,
    proposed_version: u64,
    ackers: Vec<NodeId>,
}

impl StuckActive {
    /// If the coordinator has gone back, a successor would depose this copy, and then wait for all copies.
    async fn has_successor(&self, steering: &Arc<Steering>) -> bool {
        let can_succeed = async |&node: &NodeId| {
            let asking = steering.peers.ask(node, Question::Record(self.database));
            let Ok(Response::Record(seen)) = timeout(ANSWER_TIMEOUT, asking).await else {
                return false;
            };
            !seen.is_doubted && seen.version.saturating_add(1) >= self.proposed_version
        };
        let answers = join_all(Vec::from_iter(self.ackers.iter().map(can_succeed)));
        answers.await.contains(&true)
    }
}

impl Steering {
    pub(crate) fn answer_about_record(self: &Arc<Self>, database: DatabaseId, asker: Asker) {
        let steering = self.clone();
        self.node.runtime.spawn(async move {
            let coordinator = &steering.node.coordinator;
            let reading = coordinator.ask(database, CoordinatorRequest::Read);
            let response = match timeout(ANSWER_TIMEOUT, reading).await {
                Ok(Ok(reply)) if coordinator.write_problem().is_none() => {
                    Response::Record(RecordSeen {
                        version: reply.assignment.version,
                        is_doubted: reply.assignment.doubted,
                    })
                }
                _ => Response::Nothing,
            };
            steering.peers.respond(asker, response);
        });
    }

    /// The copies that are still active stop for good. Ends once they have left word of that, so that
    /// two copies can start without the third. The caller bounds the wait.
    pub async fn leave_word_of_stop(&self) {
        self.copies.tell_copies(|| Input::Stop(Stopping::Now));
        let owes_word = |it: &Database| it.replica().owes_word_of_stop();
        while self.node.coordinator.is_reachable()
            && (self.copies.values()).any(|copy| copy.inspect(owes_word) == Ok(true))
        {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Ends once each database that can do without this node has another active, and no activation needs
    /// it. Their preferred copies stay the same. The caller bounds the wait.
    pub async fn step_down(&self) {
        self.copies.tell_copies(|| Input::Stop(Stopping::Soon));
        let has_successor = |database: &Database| {
            let status = database.replica().status();
            // A successor needs the third copy to acknowledge for it.
            let ackers = status.passives.iter().filter(|it| it.is_acker);
            status.role == RoleName::Active && ackers.count() >= 2
        };
        let mut leaving = Vec::new();
        while self.node.coordinator.is_reachable() {
            for copy in self.copies.values() {
                if copy.inspect(has_successor) == Ok(true) {
                    copy.drive(&self.copies, [Work::Input(Input::StepDown)]);
                    leaving.extend(Some(copy.id).filter(|id| !leaving.contains(id)));
                }
            }
            leaving.retain(|&id| {
                let serving = self.node.assignment(id).and_then(|record| record.serving());
                serving.is_none_or(|node| node == self.node.me())
            });
            let is_activating = |it: &Database| it.replica().is_amid_activation();
            if leaving.is_empty()
                && !(self.copies.values()).any(|copy| copy.inspect(is_activating) == Ok(true))
            {
                return;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

/// Only an active can record a move, or a change of ackers. One that has nothing to record stays.
pub(crate) async fn yield_while_cut_off(steering: Arc<Steering>) {
    let mut looks = BTreeMap::<DatabaseId, u32>::new();
    loop {
        candor_cluster::sleep_aligned(CUT_OFF_LOOK_INTERVAL).await;
        let earlier = std::mem::take(&mut looks);
        if steering.node.coordinator.is_reachable() {
            continue;
        }
        let stuck = stuck_actives(&steering);
        let asking = Vec::from_iter(stuck.iter().map(|it| it.has_successor(&steering)));
        let answers = join_all(asking).await;
        for (active, _) in stuck.iter().zip(answers).filter(|it| it.1) {
            let id = active.database;
            let count = earlier.get(&id).map_or(1, |it| it.saturating_add(1));
            looks.insert(id, count);
            if count >= CUT_OFF_LOOKS {
                steering.copies.drive(id, [Work::Input(Input::StepDown)]);
            }
        }
    }
}

fn stuck_actives(steering: &Arc<Steering>) -> Vec<StuckActive> {
    let stuck = |database, copy: &Database| {
        let proposed_version = copy.replica().proposed_version()?;
        let passives = copy.replica().status().passives.into_iter();
        let ackers = passives.filter(|it| it.is_acker).map(|it| it.node);
        Some(StuckActive {
            database,
            proposed_version,
            ackers: ackers.collect(),
        })
    };
    let copies = steering.copies.iter();
    (copies.filter_map(|(&id, copy)| copy.inspect(|it| stuck(id, it)).ok()?)).collect()
}
