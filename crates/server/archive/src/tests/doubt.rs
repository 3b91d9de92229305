//! The active has confirmed a change and died, and no failover tells the uploader of the commit.

use std::time::Duration;

use candor_store::PageId;

use super::rig::*;
use crate::UnixMs;

async fn left_in_doubt() -> Rig {
    let rig = Rig::new();
    rig.copy.fill(0..8);
    rig.flush().await;
    rig.copy.log_without_commit(PageId(8));
    tokio::time::sleep(Duration::from_secs(25)).await;
    rig
}

#[tokio::test(start_paused = true)]
async fn log_that_stays_in_doubt_shows_as_lag() {
    let rig = left_in_doubt().await;
    let status = rig.archiver.status().unwrap();
    assert!(status.lag_bytes > 0 && status.lag_ms > 20_000 && status.problem.is_some());
    rig.copy.edit(0..1, 1);
    rig.flush().await;
    let status = rig.archiver.status().unwrap();
    assert_eq!((status.lag_bytes, status.problem), (0, None));
}

// Known issue, expected to fail: to the uploader it looks just like a change that was never confirmed.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the restore lacks it")]
async fn the_last_commit_of_a_dead_active_is_archived_without_a_failover() {
    let restored = left_in_doubt().await.restore(UnixMs::LATEST).await.unwrap();
    assert!(restored.contains_key(&PageId(8)), "the restore lacks it");
}
