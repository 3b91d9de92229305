//! Which history a restore takes, when a restored cluster archives beside the old one.

use std::sync::atomic::Ordering;

use candor_store::Epoch;

use super::rig::*;
use crate::{ArchiveError, History, UnixMs};

async fn change(rig: &Rig) {
    moment().await;
    rig.copy.edit(0..8, 1);
    rig.flush().await;
    moment().await;
}

async fn begun() -> Rig {
    let rig = Rig::new();
    rig.copy.fill(0..8);
    rig.flush().await;
    change(&rig).await;
    rig
}

/// 1 for the old cluster, 2 for the new, and `None` if the operator is asked.
async fn chosen(rig: &Rig) -> Option<u8> {
    match History::choose(rig.history.bucket().clone(), KEY, None, UnixMs::LATEST).await {
        Ok(history) => Some(history.description().cluster_id[0]),
        Err(ArchiveError::WhichHistory { .. }) => None,
        Err(error) => panic!("{error}"),
    }
}

#[tokio::test(start_paused = true)]
async fn a_dead_cluster_that_gets_power_again_is_never_chosen() {
    let old = begun().await;
    let new = old.successor(false).await;
    change(&new).await;
    old.copy.lead(Epoch(2));
    old.flush().await;
    assert_eq!(chosen(&old).await, Some(2));
    change(&old).await;
    assert_eq!(chosen(&old).await, None);
}

#[tokio::test(start_paused = true)]
async fn a_dead_cluster_whose_clock_was_ahead_is_not_chosen() {
    let old = begun().await;
    old.copy.clock_error.store(3600, Ordering::Relaxed);
    change(&old).await;
    change(&old.successor(false).await).await;
    assert_eq!(chosen(&old).await, Some(2));
}

#[tokio::test(start_paused = true)]
async fn a_cluster_that_outlives_its_rehearsal_is_chosen_only_if_that_changed_nothing() {
    let old = begun().await;
    let rehearsal = old.successor(false).await;
    rehearsal.flush().await;
    change(&old).await;
    assert_eq!(chosen(&old).await, Some(1));
    change(&rehearsal).await;
    assert_eq!(chosen(&old).await, None);
    change(&old).await;
    assert_eq!(chosen(&old).await, None);
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_left_a_database_empty_is_never_chosen() {
    let old = begun().await;
    let empty = old.successor(true).await;
    empty.flush().await;
    assert_eq!(chosen(&old).await, Some(1));
    change(&empty).await;
    assert_eq!(chosen(&old).await, None);
}

#[tokio::test(start_paused = true)]
async fn a_successor_whose_log_is_missing_is_not_taken_for_one_without_changes() {
    let old = begun().await;
    let mut new = old.successor(false).await;
    new.flush().await;
    let before = new.all_objects().await;
    change(&new).await;
    new.mark(UnixMs::now()).await;
    new.stop();
    for name in new.all_objects().await.keys() {
        if name.contains("/log/") && !before.contains_key(name) {
            new.replace(name, None).await;
        }
    }
    change(&old).await;
    assert_eq!(chosen(&old).await, None);
}
