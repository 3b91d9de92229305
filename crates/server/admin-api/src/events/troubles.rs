//! What only a node itself can tell for the overview, and its report has no field for.

use std::collections::BTreeMap;
use std::time::Duration;

use candor_disk::{DatabaseId, DiskSpace};
use candor_host::DiskNumber;
use candor_replica::{NodeId, TwoDisks};
use serde::{Deserialize, Serialize};

use super::{Events, Question};

const BROKEN_SHOWN_FOR: Duration = Duration::from_secs(24 * 3600);

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct NodeTroubles {
    pub lacks_coordinator: bool,
    /// Those whose retiring or filling does not get on.
    pub stuck_disks: Vec<DiskNumber>,
    /// See `Copies::databases_broken_within`.
    pub broken_databases: Vec<DatabaseId>,
    /// See `Disks::disks_that_kept_lying`.
    pub disks_that_kept_lying: Vec<DiskNumber>,
    /// Why it lacks the OAuth issuer's keys.
    pub oauth_problem: Option<String>,
    /// Since it started, also in the copies that it no longer has.
    pub pages_repaired: u64,
    /// See `StandIns::nearly_full_data_folder`.
    pub nearly_full_data_folder: Option<DiskSpace>,
    pub on_two_disks: BTreeMap<DatabaseId, TwoDisks>,
}

impl Events {
    pub(super) fn own_troubles(&self) -> NodeTroubles {
        NodeTroubles {
            lacks_coordinator: !self.overseer.reaches_coordinator(),
            stuck_disks: self.host.disks().stuck_disks(),
            broken_databases: self.host.copies().databases_broken_within(BROKEN_SHOWN_FOR),
            disks_that_kept_lying: self.host.disks().disks_that_kept_lying(),
            oauth_problem: self.oauth_keys.as_ref().and_then(|it| it.problem()),
            pages_repaired: self.host.node().pages_repaired(),
            nearly_full_data_folder: self.host.stand_ins().nearly_full_data_folder(),
            on_two_disks: self.host.copies().databases_on_two_disks(),
        }
    }

    pub(crate) async fn troubles(&self, within: Duration) -> BTreeMap<NodeId, NodeTroubles> {
        let nodes = self.nodes_up();
        BTreeMap::from_iter(self.ask_each(&nodes, Question::Troubles, within).await.0)
    }
}
