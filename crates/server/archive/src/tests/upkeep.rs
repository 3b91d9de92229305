//! What keeps an archive in order over time: despite a slow link, a fast clock and restarts.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use object_store::throttle::{ThrottleConfig, ThrottledStore};
use tokio::time::{sleep, timeout};

use super::rig::*;
use super::times::{begun, misdate_newest_set};
use crate::{Bucket, UnixMs};

const DAY_SECONDS: i64 = 24 * 3600;
const ROUND_OF_UPKEEP: Duration = Duration::from_secs(3700);

fn days_on(days: i64) -> UnixMs {
    UnixMs(
        UnixMs::now()
            .0
            .saturating_add_signed(days * DAY_SECONDS * 1000),
    )
}

#[tokio::test(start_paused = true)]
async fn an_object_may_take_minutes_to_go_up() {
    let store = Arc::new(ThrottledStore::new(
        Rig::new().objects.clone(),
        ThrottleConfig::default(),
    ));
    store.config_mut(|it| it.wait_put_per_call = Duration::from_secs(200));
    let bucket = Bucket::new("memory", store, None);
    let began = tokio::time::Instant::now();
    let upload = async |number: u8| {
        bucket
            .write(&number.to_string(), vec![number; 4 << 20].into())
            .await
    };
    futures_util::future::try_join_all((0..5).map(upload))
        .await
        .unwrap();
    assert_eq!(
        began.elapsed().as_secs(),
        400,
        "the fifth waits for its turn"
    );
    assert!(bucket.write("small", "x".into()).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_was_a_year_ahead_stops_neither_later_restores_nor_pruning() {
    let mut rig = begun().await;
    rig.copy
        .clock_error
        .store(365 * DAY_SECONDS, Ordering::Relaxed);
    rig.copy.edit(0..8, 1);
    rig.take_set().await;
    misdate_newest_set(&rig, days_on(365)).await;
    rig.copy.clock_error.store(0, Ordering::Relaxed);
    rig.copy.has_other_clocks.store(true, Ordering::Relaxed);
    rig.start();
    sleep(ROUND_OF_UPKEEP).await;

    rig.copy.edit(0..8, 1);
    rig.take_set().await;
    let (then, contents) = (rig.marked_moment().await, rig.copy.contents());
    rig.assert_restores(then, &contents).await;
    rig.timeline().prune(then).await.unwrap();
    assert_eq!(rig.timeline().sets().await.unwrap().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn an_idle_database_replaces_an_old_pack_that_has_one_outdated_page() {
    let mut rig = begun().await;
    let (first, _) = rig.timeline().packs().await.unwrap().pop_first().unwrap();
    rig.copy.fill(0..1);
    rig.take_set().await;
    rig.stop();
    for _ in 0..2 {
        moment().await;
        _ = timeout(
            ROUND_OF_UPKEEP,
            rig.archiver_that_keeps(Duration::ZERO).run(),
        )
        .await;
    }
    assert!(!rig.timeline().packs().await.unwrap().contains_key(&first));
    (rig.assert_restores(UnixMs::LATEST, &rig.copy.contents())).await;
}

#[tokio::test(start_paused = true)]
async fn a_scrub_that_is_due_outlasts_a_restart_and_is_done_once() {
    let mut rig = begun().await;
    misdate_newest_set(&rig, days_on(-40)).await;
    let mut objects = rig.all_objects().await.into_iter();
    let (pack, bytes) = objects.find(|it| it.0.contains("/packs/")).unwrap();
    rig.replace(&pack, Some(vec![0; bytes.len()].into())).await;
    for found in [1, 0] {
        rig.start();
        sleep(ROUND_OF_UPKEEP).await;
        assert_eq!(rig.archiver.status().unwrap().damaged_objects, found);
    }
}

#[tokio::test]
async fn what_a_killed_uploader_left_in_a_folder_is_removed() {
    let (folder, mut rig) = (tempfile::tempdir().unwrap(), Rig::new());
    let bucket = Bucket::open(&format!("file://{}", folder.path().display())).unwrap();
    rig.history = owner(bucket, description(1, 1));
    rig.history.write_label(LABEL).await.unwrap();
    rig.copy.fill(0..8);
    rig.start();
    rig.flush().await;
    let packs = folder.path().join(rig.timeline().prefix).join("packs");
    let [old, under_way] = ["old#1", "new#1"].map(|it| packs.join(it));
    std::fs::File::create(&old)
        .unwrap()
        .set_modified(std::time::UNIX_EPOCH)
        .unwrap();
    std::fs::File::create(&under_way).unwrap();
    tokio::time::pause();
    sleep(ROUND_OF_UPKEEP).await;
    assert_eq!(
        [old, under_way].map(|it| it.try_exists().unwrap()),
        [false, true]
    );
}
