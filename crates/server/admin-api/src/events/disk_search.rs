//! Asks a node what its disks hold, before it is removed. Nobody else can know that.

use std::time::Duration;

use candor_config::DataFolder;
use candor_disk::DatabaseId;
use candor_host::DiskSearch;
use candor_replica::NodeId;
use serde::{Deserialize, Serialize};

use super::{Events, Question};

/// The node waits 10 s for a disk that hangs.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Serialize, Deserialize)]
pub(crate) struct NodeSearch {
    pub disks: DiskSearch,
    /// False for a bare mount point.
    pub has_held_mail: bool,
    /// The databases whose log it holds as a stand-in.
    pub stand_in: Vec<DatabaseId>,
}

impl Events {
    /// `None` if the node is silent, or runs a release that does not know the question.
    pub(crate) async fn search_disks_of(&self, node: NodeId) -> Option<NodeSearch> {
        self.ask(node, &Question::SearchDisks, SEARCH_TIMEOUT).await
    }

    pub(super) async fn search_own_disks(&self) -> Option<NodeSearch> {
        let has_held_mail = || {
            let folder = self.data_folder.clone();
            self.on_disk(move || DataFolder::has_held_mail(&folder))
        };
        // Before and after, since the data folder may be mounted or unmounted in between.
        let before = has_held_mail().await?;
        let disks = self.host.disks().search_disks().await;
        Some(NodeSearch {
            disks,
            stand_in: self.host.stand_ins().lasting_log().await.ok()?,
            has_held_mail: before && has_held_mail().await?,
        })
    }
}
