//! A restore gives the time that was asked for, or refuses.

use std::sync::atomic::Ordering;
use std::time::Duration;

use candor_store::{Epoch, PageId};

use super::rig::*;
use crate::format::{Mark, SetName};
use crate::rules::Stall;
use crate::{ArchiveError, LiveCopy, Obstacle, Timings, UnixMs};

const HOUR_SECONDS: i64 = 3600;

/// Makes a change whose record has the time of so many hours from now.
fn edit_in(rig: &Rig, hours: i64) {
    (rig.copy.clock_error).store(hours * HOUR_SECONDS, Ordering::Relaxed);
    rig.copy.edit(0..8, 1);
}

fn hours_on(hours: f64) -> UnixMs {
    UnixMs(UnixMs::now().0 + (hours * 3_600_000.0) as u64)
}

pub(super) async fn begun() -> Rig {
    let rig = Rig::new();
    rig.copy.fill(0..8);
    rig.flush().await;
    rig
}

pub(super) async fn obstacle(rig: &Rig, at: UnixMs) -> Obstacle {
    match rig.restore(at).await.map(drop) {
        Err(ArchiveError::LogEnds { cause, .. }) => cause,
        other => panic!("{other:?}"),
    }
}

/// Renames the newest set, as if its uploader's clock had shown that time.
pub(super) async fn misdate_newest_set(rig: &Rig, time: UnixMs) {
    let timeline = rig.timeline();
    let set = timeline.sets().await.unwrap().pop().unwrap();
    let manifest = timeline.manifest(set).await.unwrap();
    rig.replace(&timeline.set_object(set), None).await;
    let misdated = SetName { time, ..set };
    timeline.put_manifest(misdated, &manifest).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn log_that_no_uploader_saw_being_written_keeps_its_times() {
    let mut rig = begun().await;
    rig.stop();
    let mut moments = Vec::new();
    for _ in 0..3 {
        rig.copy.edit(0..8, 2);
        moments.push((moment().await, rig.copy.contents()));
    }
    rig.start();
    rig.flush().await;
    rig.mark_if_uploaded().await;
    for (at, contents) in &moments {
        rig.assert_restores(*at, contents).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_time_before_which_undated_changes_may_have_been_made_is_refused() {
    let mut rig = begun().await;
    rig.stop();
    rig.copy.edit_without_time(PageId(0));
    let downtime = moment().await;
    rig.start();
    rig.flush().await;
    let cause = obstacle(&rig, downtime).await;
    assert!(matches!(cause, Obstacle::Undated(_)));
    rig.assert_restores(rig.marked_moment().await, &rig.copy.contents())
        .await;
}

#[tokio::test(start_paused = true)]
async fn what_an_earlier_release_uploaded_after_a_restart_is_not_misdated() {
    for uploads_before_election in [false, true] {
        let mut rig = begun().await;
        rig.stop();
        rig.copy.edit_without_time(PageId(0));
        let downtime = moment().await;
        rig.start();
        if uploads_before_election {
            rig.flush().await;
        }
        rig.copy.lead(Epoch(2));
        date_last_change_by_marks(&mut rig).await;
        assert!(matches!(
            obstacle(&rig, downtime).await,
            Obstacle::Undated(_)
        ));
    }
}

#[tokio::test(start_paused = true)]
async fn no_time_before_an_earlier_releases_undated_change_is_taken_for_quiet() {
    let mut rig = begun().await;
    let before = moment().await;
    rig.copy.edit_without_time(PageId(0));
    date_last_change_by_marks(&mut rig).await;
    assert!(matches!(obstacle(&rig, before).await, Obstacle::Undated(_)));
    rig.assert_restores(rig.marked_moment().await, &rig.copy.contents())
        .await;
}

/// Uploads it as a release whose records had no times did.
async fn date_last_change_by_marks(rig: &mut Rig) {
    rig.flush().await;
    rig.stop();
    let timeline = rig.timeline();
    let name = timeline.last_change().await.unwrap().unwrap();
    let object = timeline.segment_object(name);
    let trailer = timeline.trailer(name).await.unwrap();
    let mut bytes = rig.all_objects().await[&object][..name.trailer_offset() as usize].to_vec();
    let old_trailer = crate::format::encode(&(trailer.end, trailer.marks));
    timeline.seal(&object).append(&mut bytes, &old_trailer);
    rig.replace(&object, Some(bytes.into())).await;
}

#[tokio::test(start_paused = true)]
async fn only_the_times_that_a_wrong_clock_makes_doubtful_are_refused() {
    let rig = begun().await;
    edit_in(&rig, 1);
    let early = rig.copy.contents();
    [6, 3, 4, 7].into_iter().for_each(|it| edit_in(&rig, it));
    let late = rig.copy.contents();
    rig.flush().await;
    edit_in(&rig, 9);
    rig.mark(hours_on(10.0)).await;
    rig.assert_restores(hours_on(2.0), &early).await;
    for doubtful in [3.5, 5.0] {
        let cause = obstacle(&rig, hours_on(doubtful)).await;
        assert!(matches!(cause, Obstacle::Clock(..)));
    }
    rig.assert_restores(hours_on(9.5), &rig.copy.contents())
        .await;
    rig.assert_restores(hours_on(8.0), &late).await;
}

#[tokio::test(start_paused = true)]
async fn a_time_that_other_clocks_show_to_be_ahead_spoils_no_later_one() {
    let rig = begun().await;
    rig.copy.has_other_clocks.store(true, Ordering::Relaxed);
    for hours in [48, 0] {
        edit_in(&rig, hours);
        rig.flush().await;
    }
    rig.assert_restores(rig.marked_moment().await, &rig.copy.contents())
        .await;
}

#[tokio::test(start_paused = true)]
async fn a_change_whose_commit_stalls_is_not_restored_too_early() {
    let rig = begun().await;
    let old = rig.copy.contents();
    rig.copy.log_without_commit(PageId(0));
    let then = moment().await;
    assert!(rig.copy.contents().len() == old.len());
    rig.flush().await;
    rig.mark_if_uploaded().await;
    let restored = rig.restore(then).await.unwrap();
    assert!(restored == old, "it has a change that was saved later");
    let later = hours_on(0.001);
    rig.mark(later).await;
    rig.assert_restores(later, &rig.copy.contents()).await;
}

#[tokio::test(start_paused = true)]
async fn a_change_whose_stall_ends_in_a_failover_is_not_restored_too_early() {
    let rig = begun().await;
    let old = rig.copy.contents();
    rig.copy.log_without_commit(PageId(0));
    let then = moment().await;
    rig.copy.lead(Epoch(2));
    rig.flush().await;
    rig.mark_if_uploaded().await;
    let restored = rig.restore(then).await.unwrap();
    assert!(restored == old, "it has a change that was saved later");
}

#[tokio::test(start_paused = true)]
async fn a_stall_that_a_deposed_leader_saw_hides_nothing_that_its_successor_saved() {
    let rig = begun().await;
    let start = rig.copy.store.lock().end().position;
    rig.copy.edit(0..8, 1);
    let (epoch, end, ms) = (Epoch(1), rig.copy.store.lock().end().position, 3_600_000);
    let stall = Stall {
        epoch,
        start,
        end,
        ms,
    };
    (rig.copy.timings_elsewhere.lock()).push(Timings {
        stalls: vec![stall],
        ..Timings::default()
    });
    rig.flush().await;
    rig.copy.lead(Epoch(2));
    rig.copy.edit(0..8, 1);
    rig.flush().await;
    rig.assert_restores(rig.marked_moment().await, &rig.copy.contents())
        .await;
}

#[tokio::test(start_paused = true)]
async fn a_stall_that_a_deposed_leader_saw_hides_nothing_though_no_change_follows() {
    let rig = begun().await;
    let start = rig.copy.store.lock().end().position;
    rig.copy.edit(0..8, 1);
    let (epoch, end, ms) = (Epoch(1), rig.copy.store.lock().end().position, 3_600_000);
    let stall = Stall {
        epoch,
        start,
        end,
        ms,
    };
    (rig.copy.timings_elsewhere.lock()).push(Timings {
        stalls: vec![stall],
        ..Timings::default()
    });
    rig.flush().await;
    rig.copy.lead(Epoch(2));
    rig.flush().await;
    let restored = rig.restore(rig.marked_moment().await).await.unwrap();
    assert!(restored == rig.copy.contents(), "saved mail is left out");
}

#[tokio::test(start_paused = true)]
async fn a_deposed_leader_that_uploads_late_goes_by_its_successor() {
    let rig = begun().await;
    rig.copy.log_without_commit(PageId(0));
    let (time, position) = (moment().await, rig.copy.store.lock().end().position);
    (rig.copy.timings_elsewhere.lock()).push(Timings {
        openings: vec![Mark { time, position }],
        ..Timings::default()
    });
    let then = moment().await;
    rig.copy.lead(Epoch(2));
    rig.flush().await;
    rig.mark_if_uploaded().await;
    rig.assert_restores(then, &rig.copy.contents()).await;
}

#[tokio::test(start_paused = true)]
async fn a_dead_leaders_change_counts_from_when_another_copy_got_it() {
    // Unless a second copy has forgotten too: that one may have had it at once.
    for (forgetful, is_late) in [(1, true), (2, false)] {
        let (leader, mut rig) = (Rig::new(), Rig::new());
        rig.stop();
        let append_news = async |rig: &Rig| {
            let from = rig.copy.store.lock().end().position;
            for record in leader.copy.read_log(Epoch(0), from, 1 << 20).await {
                rig.copy.append(record);
            }
        };
        leader.copy.fill(0..8);
        append_news(&rig).await;
        rig.start();
        rig.flush().await;
        let old = rig.copy.contents();
        *rig.copy.timings_elsewhere.lock() = vec![Timings::default(); forgetful];
        std::thread::sleep(Duration::from_millis(2));
        leader.copy.edit(0..8, 1);
        std::thread::sleep(Duration::from_millis(100));
        let then = moment().await;
        append_news(&rig).await;
        rig.flush().await;
        rig.mark_if_uploaded().await;
        let new = rig.copy.contents();
        (rig.assert_restores(then, if is_late { &old } else { &new })).await;
        rig.assert_restores(rig.marked_moment().await, &new).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_stall_is_remembered_though_all_copies_restart_before_the_upload() {
    let mut rig = begun().await;
    let old = rig.copy.contents();
    rig.copy.log_without_commit(PageId(0));
    let then = moment().await;
    rig.copy.lead(Epoch(2));
    rig.start();
    rig.flush().await;
    rig.mark_if_uploaded().await;
    let restored = rig.restore(then).await.unwrap();
    assert!(restored == old, "it has a change that was saved later");
}

#[tokio::test(start_paused = true)]
async fn a_set_from_a_clock_that_was_behind_hides_no_earlier_time_and_prunes_none() {
    let mut rig = begun().await;
    let (then, old) = (moment().await, rig.copy.contents());
    edit_in(&rig, 1);
    rig.take_set().await;
    rig.stop();
    misdate_newest_set(&rig, UnixMs(1)).await;
    rig.assert_restores(then, &old).await;
    rig.timeline().prune(then).await.unwrap();
    rig.assert_restores(then, &old).await;
}
