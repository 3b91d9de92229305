//! Watches the disk that has the stand-in's files, if no copy's gauge does.

use std::sync::Arc;
use std::time::Duration;

use candor_disk::DiskSpace;
use tokio::task::spawn_blocking;

use super::StandIns;

const LOOK_EVERY: Duration = Duration::from_secs(2);
/// Below this share, the stand-ins get next to no room: see [`candor_replica::stand_in_room`].
const LEAST_FREE_PERCENT: u64 = 5;

impl StandIns {
    /// The space of the data folder's disk, if that holds no copies and is nearly full.
    pub fn nearly_full_data_folder(&self) -> Option<DiskSpace> {
        self.state.lock().short_disk
    }
}

pub(crate) async fn watch_data_folder(stand_ins: Arc<StandIns>) {
    loop {
        let (folder, volumes) = (stand_ins.node.data_folder.clone(), stand_ins.volumes.all());
        if volumes.iter().all(|it| it.path != folder) {
            let space = spawn_blocking(move || DiskSpace::of_folder(&folder)).await;
            let is_short =
                |it: &DiskSpace| it.free_bytes < it.total_bytes / 100 * LEAST_FREE_PERCENT;
            stand_ins.state.lock().short_disk = space.ok().flatten().filter(is_short);
        }
        candor_cluster::sleep_aligned(LOOK_EVERY).await;
    }
}
