//! A page whose changes lie partly in one log, and partly in another.

use std::time::Duration;

use candor_store::{Epoch, Lsn, PageId};
use futures_util::FutureExt;

use super::rig::*;
use crate::{ArchiveError, LiveCopy, Obstacle, OwnLog, UnixMs};

/// The archive has page 0 in a set, and changes to it in the log. Then uploading stops.
async fn archived() -> Rig {
    let mut rig = Rig::new();
    rig.copy.fill(0..8);
    rig.flush().await;
    rig.copy.edit(0..1, 3);
    rig.flush().await;
    rig.stop();
    rig
}

async fn is_found(rig: &Rig, own: Option<OwnLog<'_>>) -> bool {
    let (reader, wanted) = (rig.reader(), [rig.copy.versions()[0]]);
    let found = reader
        .find_own_pages(DATABASE, IDENTITY, &wanted, own)
        .await;
    found.unwrap().0[&PageId(0)].version() == wanted[0].1
}

async fn is_reached(rig: &Rig) -> bool {
    let applied = rig.copy.store.lock().applied();
    let (epoch, position) = (applied.last.epoch, applied.position);
    let end = Lsn { epoch, position };
    rig.history.reaches(DATABASE, IDENTITY, end).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn an_archive_that_lacks_the_last_log_is_not_taken_to_reach_its_end() {
    let rig = archived().await;
    for is_whole in [true, false] {
        assert_eq!(is_reached(&rig).await, is_whole);
        rig.copy.edit(0..1, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn the_longer_log_of_an_undone_timeline_is_not_taken_to_reach_the_end() {
    let (undone, mut forced) = (archived().await, Rig::new());
    forced.stop();
    forced.copy.fill(0..8);
    forced.copy.lead(Epoch(Epoch::TIMELINE_GAP + 1));
    forced.start();
    forced.flush().await;
    assert!(is_reached(&forced).await);
    // A mere election begins no timeline.
    forced.copy.lead(Epoch(Epoch::TIMELINE_GAP + 2));
    forced.flush().await;
    assert!(is_reached(&forced).await);
    let ends = [&undone, &forced].map(|it| it.copy.store.lock().applied().position);
    assert!(ends[0] > ends[1]);
    forced.history = undone.reader();
    assert!(!is_reached(&forced).await);
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_has_the_log_that_came_just_after_the_last_was_read() {
    let mut rig = archived().await;
    rig.start();
    let reader = rig.reader();
    let began = tokio::time::Instant::now();
    for _ in 0..2 {
        rig.copy.edit(0..1, 1);
        rig.flush().await;
        let snapshot = reader.snapshot(DATABASE, IDENTITY, UnixMs::LATEST).await;
        let pages = snapshot.unwrap().read(&[PageId(0)]).await.unwrap();
        let version = pages[&PageId(0)].as_ref().unwrap().version();
        assert_eq!(version, rig.copy.versions()[0].1);
    }
    assert!(began.elapsed() < Duration::from_secs(1), "listings expired");
}

#[tokio::test(start_paused = true)]
async fn a_page_is_found_that_the_first_set_after_a_forcing_lacks() {
    for is_changed_after in [false, true] {
        let mut rig = archived().await;
        rig.copy.edit(0..1, 1);
        rig.copy.withheld.lock().push(PageId(0));
        rig.copy.lead(Epoch(Epoch::TIMELINE_GAP + 1));
        rig.copy.edit(0..1, is_changed_after.into());
        rig.start();
        tokio::time::sleep(Duration::from_secs(20)).await;
        assert!(is_found(&rig, None).await);
        rig.assert_restores(UnixMs::LATEST, &rig.copy.contents())
            .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_page_is_found_whose_last_change_only_the_copys_own_log_has() {
    let rig = archived().await;
    // The ring laps between the archive's last change and the copy's.
    rig.copy.fill(1..1200);
    rig.copy.edit(0..1, 2);
    assert!(!is_found(&rig, None).await);
    let read = |at| std::future::ready(rig.copy.record(at)).boxed();
    assert!(is_found(&rig, Some(&read)).await);
}

#[tokio::test(start_paused = true)]
async fn a_time_between_two_forcings_is_restored_though_the_second_kept_a_longer_log() {
    for left_out in [1, 30] {
        let mut first = Rig::new();
        first.copy.fill(0..8);
        first.flush().await;
        first.stop();
        let mut second = Rig::beside(first.objects.clone(), description(1, 1));
        second.stop();
        let start = second.copy.store.lock().end().position;
        let mut records = first.copy.read_log(Epoch(0), start, 1).await;
        second.copy.append(records.remove(0));
        second.copy.lead(Epoch(2));
        second.copy.edit(0..7, left_out);
        let mut times = Vec::new();
        for (rig, epoch) in [(&mut first, 1), (&mut second, 20)] {
            rig.copy.withheld.lock().push(PageId(7));
            rig.copy.lead(Epoch(Epoch::TIMELINE_GAP + epoch));
            rig.copy.edit(0..7, 3);
            rig.start();
            tokio::time::sleep(Duration::from_secs(1)).await;
            rig.stop();
            times.push(moment().await);
            rig.mark_if_uploaded().await;
            rig.assert_restores(UnixMs::LATEST, &rig.copy.contents())
                .await;
        }
        match second.restore(times[0]).await {
            Err(ArchiveError::LogEnds {
                cause: Obstacle::Forced,
                ..
            }) => panic!("it is refused, with {left_out} changes left out"),
            restored => assert!(restored.unwrap() == first.copy.contents()),
        }
    }
}
