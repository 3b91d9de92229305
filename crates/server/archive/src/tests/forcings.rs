//! Restoring the times around a forced activation.

use std::time::Duration;

use candor_store::{Epoch, PageId};

use super::rig::*;
use super::times::{begun, misdate_newest_set, obstacle};
use crate::{LiveCopy, Obstacle, UnixMs};

/// Forced on, with changes since, and a first page set that is held up.
async fn force(rig: &mut Rig) {
    rig.copy.withheld.lock().push(PageId(7));
    rig.copy.lead(Epoch(Epoch::TIMELINE_GAP + 1));
    rig.copy.edit(0..7, 3);
    rig.start();
    tokio::time::sleep(Duration::from_secs(1)).await;
}

#[tokio::test(start_paused = true)]
async fn the_time_between_a_forcing_and_the_next_page_set_is_restored() {
    let mut rig = begun().await;
    rig.stop();
    rig.copy.edit(0..7, 3);
    let (before, old) = (moment().await, rig.copy.contents());
    force(&mut rig).await;
    let (during, new) = (moment().await, rig.copy.contents());
    rig.assert_restores(UnixMs::LATEST, &new).await;
    rig.copy.withheld.lock().clear();
    rig.copy.edit(0..7, 3);
    rig.flush().await;
    for (at, contents) in [(before, old), (during, new)] {
        rig.assert_restores(at, &contents).await;
        let snapshot = rig.reader().snapshot(DATABASE, IDENTITY, at).await.unwrap();
        let pages = Vec::from_iter(contents.keys().copied());
        for (page, image) in snapshot.read(&pages).await.unwrap() {
            assert!(image.unwrap().payload() == &*contents[&page]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_uploader_that_was_just_seeded_borrows_the_log_from_before_the_forcing() {
    let mut rig = begun().await;
    rig.stop();
    let copy = rig.copy.clone();
    let joint = copy.store.lock().end().position;
    while copy.store.lock().log_start() <= joint {
        let from = copy.store.lock().end().position;
        copy.fill(8..16);
        let records = copy.read_log(Epoch(0), from, 1 << 20).await;
        copy.lent.lock().extend(records);
    }
    force(&mut rig).await;
    rig.assert_restores(UnixMs::LATEST, &copy.contents()).await;
}

#[tokio::test(start_paused = true)]
async fn several_forcings_before_the_next_page_set_are_restored() {
    let (mut rig, mut states) = (begun().await, Vec::new());
    rig.copy.withheld.lock().push(PageId(7));
    for (gaps, is_uploaded) in [(1, false), (2, true), (3, true), (4, true)] {
        rig.stop();
        rig.copy.edit(0..7, 3);
        rig.copy.lead(Epoch(gaps * Epoch::TIMELINE_GAP + 1));
        rig.copy.edit(0..7, 3);
        states.push((moment().await, rig.copy.contents()));
        if is_uploaded {
            rig.start();
            tokio::time::sleep(Duration::from_secs(1)).await;
            rig.mark_if_uploaded().await;
        } else {
            let clock = format!("{}/clock", rig.timeline().prefix);
            rig.replace(&clock, Some("".into())).await;
        }
    }
    states.push((UnixMs::LATEST, rig.copy.contents()));
    for (at, contents) in states {
        rig.assert_restores(at, &contents).await;
        let snapshot = rig.reader().snapshot(DATABASE, IDENTITY, at).await.unwrap();
        let pages = Vec::from_iter(contents.keys().copied());
        for (page, image) in snapshot.read(&pages).await.unwrap() {
            assert!(image.unwrap().payload() == &*contents[&page]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn changes_that_a_forcing_gave_up_are_restored_only_for_their_own_time() {
    let mut lost = begun().await;
    lost.copy.fill(20..30);
    lost.flush().await;
    lost.stop();
    // It has the same log, but for the last change.
    let mut survivor = Rig::beside(lost.objects.clone(), description(1, 1));
    survivor.stop();
    let start = survivor.copy.store.lock().end().position;
    let mut records = lost.copy.read_log(Epoch(0), start, 1).await;
    survivor.copy.append(records.remove(0));
    let before = moment().await;
    lost.mark_if_uploaded().await;
    force(&mut survivor).await;
    (survivor.assert_restores(UnixMs::LATEST, &survivor.copy.contents())).await;
    survivor
        .assert_restores(before, &lost.copy.contents())
        .await;
}

#[tokio::test(start_paused = true)]
async fn a_forcing_of_a_copy_that_the_last_left_out_is_restored_before_its_page_set() {
    for (first_has_set, has_own_log) in [false, true]
        .into_iter()
        .flat_map(|it| [(it, true), (it, false)])
    {
        let mut first = begun().await;
        let mut second = Rig::beside(first.objects.clone(), description(1, 1));
        second.stop();
        let start = second.copy.store.lock().end().position;
        let mut records = first.copy.read_log(Epoch(0), start, 1).await;
        second.copy.append(records.remove(0));
        if has_own_log {
            second.copy.lead(Epoch(2));
            second.copy.edit(0..7, 3);
        }
        force(&mut first).await;
        if first_has_set {
            first.copy.withheld.lock().clear();
            first.flush().await;
        }
        first.stop();
        let between = moment().await;
        second.copy.withheld.lock().push(PageId(7));
        second.copy.lead(Epoch(Epoch::TIMELINE_GAP + 20));
        second.copy.edit(0..7, 3);
        second.start();
        tokio::time::sleep(Duration::from_secs(1)).await;
        for at in [UnixMs::LATEST, second.marked_moment().await] {
            second.assert_restores(at, &second.copy.contents()).await;
        }
        // As without this log: the first forcing's mail, or a refusal. Never the second's.
        if second.restore(between).await.is_ok() {
            first.assert_restores(between, &first.copy.contents()).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_timeline_that_was_given_up_stands_in_for_no_later_time() {
    let mut rig = begun().await;
    force(&mut rig).await;
    rig.stop();
    let timeline = rig.timeline();
    rig.replace(&format!("{}/clock", timeline.prefix), Some("".into()))
        .await;
    for name in timeline.segments_from(Default::default()).await.unwrap() {
        rig.replace(&timeline.segment_object(name), None).await;
    }
    assert_eq!(obstacle(&rig, UnixMs::LATEST).await, Obstacle::Forced);
}

#[tokio::test(start_paused = true)]
async fn a_first_set_from_a_clock_that_was_behind_prunes_no_timeline() {
    let mut rig = begun().await;
    rig.copy.lead(Epoch(Epoch::TIMELINE_GAP + 1));
    rig.flush().await;
    rig.stop();
    misdate_newest_set(&rig, UnixMs(1)).await;
    let cutoff = UnixMs::now().minus(Duration::from_secs(3600));
    rig.timeline().prune(cutoff).await.unwrap();
    assert_eq!(rig.history.timelines(DATABASE).await.unwrap().len(), 2);
}
