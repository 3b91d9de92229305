//! Orders for a database's copies. Moves, forcings and hand-overs have files of their own.

use std::sync::Arc;

use candor_disk::DatabaseId;
use candor_replica::{Input, NodeId};
use candor_router::Route;

use crate::copies::Copies;
use crate::copy::Work;
use crate::node_state::NodeState;
use crate::peers::Peers;
use crate::peers::detours::Order;

/// Tells a database's copies to change their roles or their places.
pub struct Steering {
    pub(crate) node: Arc<NodeState>,
    pub(crate) peers: Arc<Peers>,
    pub(crate) copies: Arc<Copies>,
}

impl Steering {
    /// Only asks. The status shows whether it happened.
    pub fn switchover(&self, database: DatabaseId, to: NodeId) {
        let route = self.node.find_route(database);
        match route.map(|route| route.read(Route::active)) {
            Some(active) if active == self.node.me() => {
                self.copies
                    .drive(database, [Work::Input(Input::Switchover { to })]);
            }
            Some(active) => self
                .peers
                .send_order(active, database, Order::Switchover(to)),
            None => {}
        }
    }
}
