//! The coordinator's standing orders, together with what this node has saved of them.

use candor_cluster::{CoordinatorError, Membership, Orders};
use candor_host::Host;
use candor_planner::Fleet;

/// The part of a node that keeps the cluster's membership, and watches the fleet.
pub trait Oversight: Sync {
    fn host(&self) -> &Host;

    fn membership(&self) -> Membership;

    fn learn(&self, news: &Membership);

    /// Has the nodes save the membership, so that it outlasts a restore of the coordinator.
    fn save(&self, orders: &Orders) -> impl Future<Output = ()> + Send;

    fn fleet(&self, orders: Orders) -> impl Future<Output = Fleet> + Send;
}

pub async fn standing_orders(overseer: &impl Oversight) -> Result<Orders, CoordinatorError> {
    let mut orders = overseer.host().node().coordinator().orders().await?;
    orders.recall(&overseer.membership());
    Ok(orders)
}

pub async fn give_order<E: From<CoordinatorError>>(
    overseer: &impl Oversight,
    mut change: impl FnMut(&mut Orders) -> Result<(), E>,
) -> Result<Orders, E> {
    let recall_and_change = |orders: &mut Orders| {
        orders.recall(&overseer.membership());
        change(orders)
    };
    let coordinator = overseer.host().node().coordinator();
    let orders = coordinator.change_orders(recall_and_change).await?;
    overseer.save(&orders).await;
    Ok(orders)
}
