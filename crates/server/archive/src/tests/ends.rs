//! An archive that ends earlier than it did, or differs, or was not kept up.

use std::sync::atomic::Ordering;
use std::time::Duration;

use candor_store::{Epoch, PageId};

use super::rig::*;
use crate::{ArchiveError, LiveCopy, Obstacle, Takeover, UnixMs};

async fn archived() -> Rig {
    let rig = Rig::new();
    rig.copy.fill(0..8);
    rig.flush().await;
    rig
}

fn seconds_on(seconds: u64) -> UnixMs {
    UnixMs(UnixMs::now().0 + seconds * 1000)
}

async fn resume(rig: &Rig) -> u64 {
    take_over(&rig.history, Takeover::Resume).await.unwrap();
    *rig.copy.recorded_end.lock() = None;
    let applied = rig.copy.store.lock().applied().position;
    (rig.archiver.set_foreign_objects_aside(applied).await).unwrap()
}

/// It has the log of [`archived`], and the same coordinator's files.
async fn clone_of(rig: &Rig) -> Rig {
    let mut clone = Rig::beside(rig.objects.clone(), description(1, 1));
    clone.stop();
    let start = clone.copy.store.lock().end().position;
    for record in rig.copy.read_log(Epoch(0), start, 1 << 20).await {
        clone.copy.append(record);
    }
    clone.copy.lead(Epoch(2));
    clone
}

#[tokio::test(start_paused = true)]
async fn an_older_copy_is_refused_by_a_node_that_remembers_nothing_until_it_is_resumed() {
    let mut rig = archived().await;
    rig.mark(UnixMs::now()).await;
    let older = rig.all_objects().await;
    rig.copy.edit(0..8, 3);
    rig.mark(UnixMs::now()).await;
    rig.stop();
    for name in rig.all_objects().await.keys() {
        rig.replace(name, older.get(name).cloned()).await;
    }
    rig.history = rig.reader();
    rig.start();
    let refusal = rig.try_flush().await.unwrap_err().to_string();
    assert!(refusal.contains("older copy"), "{refusal}");
    assert!(rig.all_objects().await == older);
    assert_eq!(resume(&rig).await, 0);
    rig.flush().await;
    (rig.assert_restores(UnixMs::LATEST, &rig.copy.contents())).await;
}

#[tokio::test(start_paused = true)]
async fn a_last_segment_that_is_lost_fails_a_restore_and_is_uploaded_again() {
    let rig = archived().await;
    rig.copy.edit(0..8, 3);
    rig.mark(UnixMs::now()).await;
    let objects = rig.all_objects().await;
    let last = objects.keys().rfind(|it| it.contains("/log/")).unwrap();
    rig.replace(last, None).await;
    let refusal = rig.restore(UnixMs::LATEST).await.map(drop);
    assert!(matches!(refusal, Err(ArchiveError::LogEnds { .. })));
    rig.flush().await;
    (rig.assert_restores(UnixMs::LATEST, &rig.copy.contents())).await;
}

#[tokio::test(start_paused = true)]
async fn what_a_clone_wrote_fails_every_flush_until_it_is_set_aside() {
    let forced = Epoch(Epoch::TIMELINE_GAP + 1);
    for (ours, theirs, epoch) in [(0, 5, 3), (1, 5, 3), (9, 1, 3), (1, 1, forced.0)] {
        let rig = archived().await;
        rig.mark(UnixMs::now()).await;
        let mut clone = clone_of(&rig).await;
        clone.copy.lead(Epoch(epoch));
        clone.copy.edit(0..8, theirs);
        clone.start();
        clone.take_set().await;
        clone.stop();
        rig.copy.fill(8..8 + ours);
        tokio::time::sleep(Duration::from_secs(6)).await;
        for _ in 0..2 {
            let refusal = rig.try_flush().await.unwrap_err().to_string();
            assert!(refusal.contains("clone"), "{refusal}");
        }
        assert!(rig.archiver.status().unwrap().problem.is_some());

        assert!(resume(&rig).await > 0);
        rig.flush().await;
        (rig.assert_restores(UnixMs::LATEST, &rig.copy.contents())).await;
        assert!(clone.history.join().await.is_err());
    }
}

/// Both write the same pages at the same positions, in the same epoch. Only the clone has uploaded.
async fn after_a_look_alike() -> Rig {
    let mut rig = archived().await;
    rig.mark(UnixMs::now()).await;
    rig.stop();
    let mut clone = clone_of(&rig).await;
    rig.copy.lead(Epoch(2));
    clone.start();
    for page in [PageId(0), PageId(1)] {
        rig.copy.fill_at(UnixMs::now(), page, 0x11);
        clone.copy.fill_at(UnixMs::now(), page, 0x22);
        clone.take_set().await;
    }
    clone.stop();
    rig
}

fn wrap_the_ring(rig: &Rig) {
    let end = rig.copy.store.lock().applied().position;
    while rig.copy.store.lock().log_start() <= end + config(IDENTITY).log_bytes {
        rig.copy.fill(8..72);
    }
}

#[tokio::test(start_paused = true)]
async fn a_clones_log_stays_foreign_after_the_ring_has_wrapped() {
    let mut rig = after_a_look_alike().await;
    let then = moment().await;
    rig.start();
    assert!(rig.try_flush().await.is_err());
    wrap_the_ring(&rig);
    rig.start();
    assert!(rig.try_flush().await.is_err());
    assert!(resume(&rig).await > 0);
    rig.flush().await;
    (rig.assert_restores(UnixMs::LATEST, &rig.copy.contents())).await;
    assert!(
        rig.restore(then).await.is_err(),
        "only the clone archived that time"
    );
}

#[tokio::test(start_paused = true)]
async fn a_page_set_after_a_gap_takes_no_page_from_a_clone_that_went_unnoticed() {
    let mut rig = after_a_look_alike().await;
    wrap_the_ring(&rig);
    rig.start();
    rig.flush().await;
    (rig.assert_restores(UnixMs::LATEST, &rig.copy.contents())).await;
}

#[tokio::test(start_paused = true)]
async fn a_restore_follows_no_log_that_contradicts_the_marks() {
    let rig = archived().await;
    let mut clone = clone_of(&rig).await;
    clone.copy.fill(0..16);
    clone.start();
    clone.flush().await;
    rig.copy.edit(0..8, 1);
    tokio::time::sleep(Duration::from_secs(6)).await;
    let (archive, mark) = rig.archiver.completeness().unwrap();
    rig.history.save_marks(archive, &[mark]).await.unwrap();
    if let Ok(restored) = rig.restore(UnixMs::LATEST).await {
        assert!(restored == rig.copy.contents(), "it has the clone's mail");
    }
}

#[tokio::test(start_paused = true)]
async fn a_time_is_restored_only_if_the_archive_was_kept_up_until_then() {
    let rig = archived().await;
    let (until, contents) = (seconds_on(600), rig.copy.contents());
    rig.mark(until).await;
    rig.assert_restores(until, &contents).await;
    match rig.restore(seconds_on(601)).await.map(drop) {
        Err(ArchiveError::LogEnds {
            whole_until,
            cause: Obstacle::Incomplete(_),
            ..
        }) => assert_eq!(whole_until, until),
        other => panic!("{other:?}"),
    }
    rig.assert_restores(UnixMs::LATEST, &contents).await;
}

#[tokio::test(start_paused = true)]
async fn a_time_is_marked_only_once_its_log_is_uploaded() {
    let rig = archived().await;
    rig.copy.edit(0..8, 1);
    let (time, applied) = (seconds_on(60), rig.copy.store.lock().applied().position);
    rig.archiver.note_saved(time, (Epoch(0), applied));
    assert!(rig.archiver.completeness().unwrap().1.until < time);
    rig.flush().await;
    assert_eq!(rig.archiver.completeness().unwrap().1.until, time);
}

#[tokio::test(start_paused = true)]
async fn nothing_is_pruned_by_one_clock() {
    let days = Duration::from_secs(40 * 24 * 3600);
    let mut rig = archived().await;
    rig.copy.fill(0..8);
    rig.take_set().await;
    rig.stop();
    let sets = rig.timeline().sets().await.unwrap();
    // To this node and to the archive, both sets are older than `keep`.
    for (agreed, is_pruned) in [
        (None, false),
        (Some(UnixMs::now().minus(days)), false),
        (Some(UnixMs::LATEST), true),
    ] {
        *rig.copy.rough_time.lock() = agreed;
        let archiver = rig.archiver_that_keeps(Duration::ZERO);
        _ = tokio::time::timeout(Duration::from_secs(3700), archiver.run()).await;
        assert_eq!(rig.timeline().sets().await.unwrap() != sets, is_pruned);
    }
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_is_outvoted_dates_no_page_set() {
    let rig = Rig::new();
    rig.copy.has_other_clocks.store(true, Ordering::Relaxed);
    rig.copy.other_clocks_error.store(3600, Ordering::Relaxed);
    rig.copy.fill(0..8);
    rig.flush().await;
    let (timeline, earliest) = (rig.timeline(), seconds_on(3000));
    let (sets, packs) = (timeline.sets().await, timeline.packs().await);
    assert!(sets.unwrap()[0].time > earliest);
    assert!(packs.unwrap().pop_first().unwrap().0.time > earliest);
}
