//! What operators want of the fleet, and which node plans for it.

use std::collections::BTreeSet;

use bytes::Bytes;
use candor_replica::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::backend::{Swap, Transaction};
use super::client::CALL_TIMEOUT;
use super::records::Record;
use super::{Coordinator, CoordinatorError};
use crate::membership::GrowthOrder;
use crate::{Levels, Membership};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Orders {
    /// The nodes that are to have no copy. Change it by [`Orders::set_draining`].
    pub draining: BTreeSet<NodeId>,
    /// Ends by itself, once copies and actives are even. Change it by [`Orders::set_rebalancing`].
    pub rebalancing: bool,
    /// The same for the actives alone. The planner sets it whenever it moves a copy.
    pub evening_actives: bool,
    pub members: Membership,
    pub levels: Levels,
    /// Slots are to move until so many databases each have their share. It ends by itself.
    #[serde(skip_serializing_if = "Option::is_none")]
    /// Change it by [`Orders::set_growing_to`].
    pub growing_to: Option<u32>,
    /// Why the last try at that ended early.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub growth_problem: Option<String>,
    /// All is done but for the slots of mailboxes in quarantine. Level 4.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub growth_awaits_quarantine: bool,
}

impl Orders {
    /// Returns whether that is a change. It is counted in `members`, which every node saves.
    pub fn set_draining(&mut self, node: NodeId, is_draining: bool) -> bool {
        let is_change = match is_draining {
            true => self.draining.insert(node),
            false => self.draining.remove(&node),
        };
        if is_change {
            let counts = &mut self.members.drain_changes;
            counts.insert(node, count_change(counts.get(&node).copied(), is_draining));
        }
        is_change
    }

    /// A change is counted like that of a drain.
    pub fn set_rebalancing(&mut self, is_wanted: bool) {
        if self.rebalancing != is_wanted {
            let changes = &mut self.members.rebalance_changes;
            *changes = Some(count_change(*changes, is_wanted));
        }
        self.rebalancing = is_wanted;
    }

    /// The nodes save it too.
    pub fn set_growing_to(&mut self, to: Option<u32>) {
        let order = &mut self.members.growth_order;
        if self.growing_to != to {
            let changes = order.map_or(0, |it| it.changes).saturating_add(1);
            *order = Some(GrowthOrder { changes, to });
        }
        self.growing_to = to;
    }

    /// Puts back what a node knows, and the coordinator has lost. Orders that an older release
    /// gave get their counts here, so that the nodes save those too.
    pub fn recall(&mut self, known: &Membership) {
        self.members.merge(known);
        if let Some(order) = self.members.growth_order {
            self.growing_to = order.to;
            self.growth_problem.take_if(|_| order.to.is_none());
            self.growth_awaits_quarantine &= order.to.is_some();
        }
        for &node in &self.draining {
            self.members.drain_changes.entry(node).or_insert(1);
        }
        if self.rebalancing {
            self.members.rebalance_changes.get_or_insert(1);
        }
        if let Some(changes) = self.members.rebalance_changes {
            self.rebalancing = !changes.is_multiple_of(2);
        }
        for (node, changes) in self.members.drain_changes.clone() {
            self.set_draining(node, !changes.is_multiple_of(2));
        }
    }
}

/// The count after an order has begun or ended. One without a count ends at 2, and so outranks
/// the 1 that [`Orders::recall`] may give it elsewhere.
fn count_change(changes: Option<u64>, is_begun: bool) -> u64 {
    let changes = changes.unwrap_or(1);
    changes.saturating_add(u64::from(changes.is_multiple_of(2) == is_begun))
}

/// Others take it over once they have seen it stand still, so no clocks are compared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlannerLease {
    pub holder: NodeId,
    pub renewals: u64,
    /// How many nodes the holder reaches, itself included.
    #[serde(default)]
    pub reach: usize,
}

impl Record for Orders {
    const NAME: &str = "orders";
}

impl Record for PlannerLease {
    const NAME: &str = "planner";
}

impl Coordinator {
    /// Linearizable. [`Self::seen_orders`] costs nothing, but may be late.
    pub async fn orders(&self) -> Result<Orders, CoordinatorError> {
        let (orders, _) = self.transact_record(self.keys().orders(), None).await?;
        Ok(orders.unwrap_or_default())
    }

    /// Applies `change` to the present orders, and again if another node was quicker. A swap whose
    /// answer is lost may be made twice, so a second application must change nothing.
    pub async fn change_orders<E: From<CoordinatorError>>(
        &self,
        mut change: impl FnMut(&mut Orders) -> Result<(), E>,
    ) -> Result<Orders, E> {
        let (deadline, mut swap) = (Instant::now() + 2 * CALL_TIMEOUT, None);
        while Instant::now() < deadline {
            let (stored, bytes) = self.transact_record(self.keys().orders(), swap).await?;
            let stored: Orders = stored.unwrap_or_default();
            let mut wanted = stored.clone();
            change(&mut wanted)?;
            if wanted == stored {
                return Ok(stored);
            }
            swap = Some((bytes, wanted));
        }
        Err(CoordinatorError::unavailable("others keep changing the fleet's orders").into())
    }

    /// Takes or renews the lease, if `may` allows that for the present one. Returns the lease as it
    /// is afterwards.
    pub async fn claim_planner_lease(
        &self,
        me: NodeId,
        reach: usize,
        may: impl FnOnce(Option<PlannerLease>) -> bool,
    ) -> Result<Option<PlannerLease>, CoordinatorError> {
        let key = self.keys().planner();
        let (stored, bytes) = self.transact_record(key.clone(), None).await?;
        if !may(stored) {
            return Ok(stored);
        }
        let new = PlannerLease {
            holder: me,
            reach,
            renewals: stored.map_or(0, |it| it.renewals.wrapping_add(1)),
        };
        Ok(self.transact_record(key, Some((bytes, new))).await?.0)
    }

    pub async fn planner_lease(&self) -> Result<Option<PlannerLease>, CoordinatorError> {
        Ok(self.transact_record(self.keys().planner(), None).await?.0)
    }

    /// The record after the swap, with the bytes that the next swap must expect.
    pub(super) async fn transact_record<R: Record>(
        &self,
        key: String,
        swap: Option<(Option<Bytes>, R)>,
    ) -> Result<(Option<R>, Option<Bytes>), CoordinatorError> {
        let swap = swap.map(|(expected, new)| Swap {
            key: key.clone(),
            expected,
            new: new.encode(),
        });
        let gets = vec![key.clone()];
        let (transaction, deadline) = (Transaction { swap, gets }, Instant::now() + CALL_TIMEOUT);
        let bytes = self.transact(&transaction, deadline).await?.remove(0);
        let record = bytes.as_ref().map(|it| R::decode(&key, it)).transpose()?;
        Ok((record, bytes))
    }
}
