//! What keeps an archive in order over time: despite a slow link, a fast clock and restarts.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use candor_store::{Epoch, PageId, Position};
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use tokio::time::{sleep, timeout};

use super::rig::*;
use super::times::{begun, misdate_newest_set};
use crate::format::SegmentName;
use crate::timeline::Timeline;
use crate::{Bucket, Settings, UnixMs};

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

/// How many versions of the page can be found in the packs, with the key and without any index.
async fn versions_of(timeline: &Timeline, page: u32) -> usize {
    let mut found = 0;
    for pack in timeline.packs().await.unwrap().into_keys() {
        let pages = timeline.pages_in(pack).await.unwrap();
        found += pages.iter().filter(|it| it.0 == PageId(page)).count();
    }
    found
}

async fn keep_up_once(rig: &mut Rig, keep: Duration) {
    rig.stop();
    moment().await;
    _ = timeout(ROUND_OF_UPKEEP, rig.archiver_that_keeps(keep).run()).await;
}

#[tokio::test(start_paused = true)]
async fn an_outdated_page_leaves_its_pack_as_soon_as_no_kept_time_needs_it() {
    let mut rig = begun().await;
    rig.copy.fill_at(days_on(-35), PageId(0), 0xaa);
    misdate_newest_set(&rig, days_on(-40)).await;
    rig.start();
    rig.take_set().await;
    rig.timeline().prune(moment().await).await.unwrap();
    misdate_newest_set(&rig, days_on(-31)).await;
    rig.start();
    rig.copy.fill(2..3);
    let (then, contents) = (rig.marked_moment().await, rig.copy.contents());
    rig.copy.fill(1..2);
    rig.take_set().await;
    let timeline = rig.timeline();
    assert_eq!(versions_of(&timeline, 0).await, 2);

    keep_up_once(&mut rig, Settings::default().keep).await;
    assert_eq!(versions_of(&timeline, 0).await, 1);
    assert_eq!(versions_of(&timeline, 1).await, 2);
    rig.assert_restores(then, &contents).await;
    (rig.assert_restores(UnixMs::LATEST, &rig.copy.contents())).await;

    keep_up_once(&mut rig, Duration::ZERO).await;
    assert_eq!(versions_of(&timeline, 1).await, 1);
    (rig.assert_restores(UnixMs::LATEST, &rig.copy.contents())).await;
    let audit = rig.reader().audit(DATABASE, IDENTITY).await.unwrap();
    assert_eq!(audit.damaged_objects, 0);
}

#[tokio::test(start_paused = true)]
async fn a_forcing_does_not_prolong_the_life_of_older_points() {
    let mut rig = begun().await;
    let earlier = rig.timeline();
    rig.copy.fill(0..8);
    rig.take_set().await;
    let (then, contents) = (rig.marked_moment().await, rig.copy.contents());
    rig.copy.fill(1..2);
    rig.flush().await;
    rig.copy.lead(Epoch(Epoch::TIMELINE_GAP + 1));
    rig.copy.fill(1..2);
    rig.start();
    rig.flush().await;
    rig.timeline().prune(then).await.unwrap();
    assert_eq!(versions_of(&earlier, 0).await, 1);
    rig.assert_restores(then, &contents).await;
    (rig.assert_restores(UnixMs::LATEST, &rig.copy.contents())).await;
}

#[tokio::test(start_paused = true)]
async fn pruning_comes_though_no_session_lasts_an_hour() {
    let rig = begun().await;
    for forcings in 1..=3 {
        sleep(ROUND_OF_UPKEEP / 2).await;
        rig.copy.lead(Epoch(forcings * (Epoch::TIMELINE_GAP + 1)));
    }
    assert!(
        rig.all_objects()
            .await
            .keys()
            .any(|it| it.ends_with("/clock"))
    );
}

#[tokio::test(start_paused = true)]
async fn an_overdue_pruning_runs_at_the_start_and_only_once() {
    let mut rig = begun().await;
    misdate_newest_set(&rig, days_on(-2)).await;
    let probe = format!("{}/clock", rig.timeline().prefix);
    for is_overdue in [true, false] {
        rig.replace(&probe, None).await;
        // In the first seconds after a start, no two clocks agree.
        *rig.copy.rough_time.lock() = None;
        rig.start();
        sleep(Duration::from_secs(2)).await;
        *rig.copy.rough_time.lock() = Some(UnixMs::LATEST);
        sleep(Duration::from_secs(10)).await;
        assert_eq!(rig.all_objects().await.contains_key(&probe), is_overdue);
    }
}

#[tokio::test(start_paused = true)]
async fn sessions_of_ten_seconds_remove_an_outdated_page() {
    let mut rig = begun().await;
    rig.copy.fill_at(days_on(-35), PageId(0), 0xaa);
    misdate_newest_set(&rig, days_on(-40)).await;
    rig.start();
    rig.take_set().await;
    rig.stop();
    rig.timeline().prune(moment().await).await.unwrap();
    misdate_newest_set(&rig, days_on(-31)).await;
    let history = rig.history.description().name();
    rig.replace(&format!("{history}/pruned/0"), None).await;
    assert_eq!(versions_of(&rig.timeline(), 0).await, 2);
    rig.start();
    sleep(Duration::from_secs(10)).await;
    assert_eq!(versions_of(&rig.timeline(), 0).await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_listing_of_the_log_may_take_minutes() {
    let store = Arc::new(ThrottledStore::new(
        InMemory::new(),
        ThrottleConfig::default(),
    ));
    let mut rig = Rig::new();
    rig.history = owner(
        Bucket::new("memory", store.clone(), None),
        description(1, 1),
    );
    let timeline = rig.timeline();
    for start in 0..3000 {
        let (start, end, time) = (Position(start), Position(start + 1), UnixMs(1));
        let object = timeline.segment_object(SegmentName { start, end, time });
        timeline.bucket().write(&object, "x".into()).await.unwrap();
    }
    store.config_mut(|it| {
        it.wait_list_per_entry = Duration::from_millis(30);
        it.wait_list_with_delimiter_per_entry = Duration::from_millis(30);
    });
    assert_eq!(timeline.shard(0).await.unwrap().len(), 3000);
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
    assert_leftovers_are_pruned_within(ROUND_OF_UPKEEP).await;
}

#[tokio::test]
async fn an_uploader_that_runs_for_only_ten_minutes_prunes() {
    assert_leftovers_are_pruned_within(Duration::from_secs(600)).await;
}

async fn assert_leftovers_are_pruned_within(time: Duration) {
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
    sleep(time).await;
    assert_eq!(
        [old, under_way].map(|it| it.try_exists().unwrap()),
        [false, true]
    );
}
