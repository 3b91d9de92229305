mod damage;
mod doubt;
mod ends;
mod forcings;
mod histories;
mod joints;
mod labels;
mod limits;
mod lost_timeline;
mod many_packs;
pub(crate) mod rig;
mod rules;
mod steps;
mod times;
mod unreadable;
mod upkeep;

use std::sync::atomic::Ordering;
use std::time::Duration;

use candor_store::{Epoch, PAGE_BYTES, PageId};

use crate::format::SetKind;
use crate::{ArchiveError, Archiver, Bucket, History, Key, Settings, UnixMs};
use rig::*;

#[tokio::test(start_paused = true)]
async fn every_moment_comes_back_across_busy_page_sets_and_new_uploaders() {
    let mut rig = Rig::new();
    rig.copy.fill(0..200);
    rig.copy.fill(5000..5010);
    rig.flush().await;
    let mut moments = Vec::new();
    for round in 0..6 {
        rig.copy.edit(0..200, 100);
        rig.copy.fill(200 + 10 * round..215 + 10 * round);
        moments.push((moment().await, rig.copy.contents()));
        match round % 3 {
            0 => {}
            1 => {
                rig.copy.is_busy.store(true, Ordering::Relaxed);
                rig.take_set().await;
            }
            _ => {
                rig.flush().await;
                rig.copy.lead(Epoch(round + 2));
                rig.start();
            }
        }
    }
    rig.flush().await;
    rig.mark_if_uploaded().await;
    for (at, contents) in &moments {
        rig.assert_restores(*at, contents).await;
        let snapshot = rig
            .reader()
            .snapshot(DATABASE, IDENTITY, *at)
            .await
            .unwrap();
        let pages = Vec::from_iter((0..300).map(PageId));
        for (page, image) in snapshot.read(&pages).await.unwrap() {
            assert!(image.map(|it| Box::new(*it.payload())).as_ref() == contents.get(&page));
        }
    }
    (rig.assert_restores(UnixMs::LATEST, &rig.copy.contents())).await;
    let too_early = rig.restore(UnixMs(1)).await.map(drop);
    assert!(matches!(
        too_early,
        Err(ArchiveError::NoRestorePoint { .. })
    ));
}

#[tokio::test(start_paused = true)]
async fn a_set_uploads_what_changed_and_a_page_is_found_without_reading_the_rest() {
    let rig = Rig::new();
    rig.copy.fill(0..400);
    rig.take_set().await;
    rig.copy.edit(0..3, 30);
    rig.flush().await;
    let before = rig.history.bucket().traffic().bytes_written;
    rig.take_set().await;
    assert!(rig.history.bucket().traffic().bytes_written - before < 4 * PAGE_BYTES as u64);

    rig.copy.edit(2..4, 30);
    rig.flush().await;
    let versions = rig.copy.versions();
    for wanted in [versions[399], versions[2]] {
        let reader = rig.reader();
        let found = reader.find_pages(DATABASE, IDENTITY, &[wanted]).await;
        assert_eq!(found.unwrap()[&wanted.0].version(), wanted.1);
        let traffic = reader.bucket().traffic();
        assert!(traffic.bytes_read < 2 * PAGE_BYTES as u64 && traffic.requests <= 7);
    }
}

#[tokio::test(start_paused = true)]
async fn a_page_set_closes_the_gap_that_the_ring_leaves_in_an_outage() {
    let mut rig = Rig::new();
    rig.copy.fill(0..100);
    rig.flush().await;
    let (before, old) = (moment().await, rig.copy.contents());
    rig.stop();
    rig.copy.fill(50..1200);
    let during = moment().await;
    rig.start();
    rig.flush().await;
    (rig.assert_restores(UnixMs::LATEST, &rig.copy.contents())).await;
    for at in [before, during] {
        let refusal = rig.restore(at).await.map(drop);
        let Err(ArchiveError::LogEnds { whole_until, .. }) = refusal else {
            panic!("{refusal:?}");
        };
        rig.assert_restores(whole_until, &old).await;
    }
}

#[tokio::test(start_paused = true)]
async fn two_uploaders_at_once_do_no_harm() {
    let rig = Rig::new();
    rig.flush().await;
    let twin = Rig::archiver(&rig.history, &rig.copy);
    let work = async {
        for round in 0..20 {
            rig.copy.fill(round..round + 20);
            rig.copy.edit(0..20, 5);
            if round % 4 == 0 {
                twin.want_page_set();
                rig.take_set().await;
            }
            tokio::time::sleep(Duration::from_millis(1700)).await;
        }
        rig.flush().await;
    };
    tokio::select! { _ = twin.run() => {}, () = work => {} }
    (rig.assert_restores(UnixMs::LATEST, &rig.copy.contents())).await;
    let audit = rig.reader().audit(DATABASE, IDENTITY).await.unwrap();
    assert!(
        audit.is_latest_whole && audit.damaged.is_empty(),
        "{audit:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn pruning_keeps_every_point_since_the_cutoff_and_frees_the_rest() {
    let rig = Rig::new();
    rig.copy.fill(0..200);
    rig.flush().await;
    let mut moments = Vec::new();
    for round in 0..8 {
        if round == 2 {
            rig.copy.lead(Epoch(Epoch::TIMELINE_GAP + 1));
        }
        rig.copy.fill(0..150);
        rig.take_set().await;
        rig.copy.edit(0..200, 20);
        moments.push((moment().await, rig.copy.contents()));
        rig.mark(UnixMs::now()).await;
    }
    for (number, (cutoff, _)) in moments.iter().enumerate() {
        rig.timeline().prune(*cutoff).await.unwrap();
        for (at, contents) in &moments[number..] {
            rig.assert_restores(*at, contents).await;
        }
        let audit = rig.reader().audit(DATABASE, IDENTITY).await.unwrap();
        assert!(audit.damaged.is_empty(), "{audit:?}");
    }
    let bytes: usize = rig.all_objects().await.values().map(|it| it.len()).sum();
    // Of over 2,500 that were uploaded. A pack is emptied by the set after the one that finds it sparse.
    assert!(bytes < 2 * 200 * PAGE_BYTES, "{bytes}");
}

#[tokio::test(start_paused = true)]
async fn a_set_that_lacks_a_page_lets_no_source_of_it_be_pruned() {
    let rig = Rig::new();
    rig.copy.fill(0..20);
    rig.take_set().await;
    rig.copy.edit(7..8, 3);
    rig.copy.withheld.lock().push(PageId(7));
    rig.take_set().await;
    let last = *rig.timeline().sets().await.unwrap().last().unwrap();
    assert_eq!(last.kind, SetKind::Holed);
    rig.timeline().prune(moment().await).await.unwrap();
    (rig.assert_restores(UnixMs::LATEST, &rig.copy.contents())).await;
}

#[tokio::test(start_paused = true)]
async fn a_new_uploader_goes_on_with_a_set_that_was_interrupted() {
    let mut rig = Rig::new();
    rig.copy.fill(0..200);
    rig.copy.fill(5000..5001);
    rig.copy.withheld.lock().push(PageId(5000));
    tokio::time::sleep(Duration::from_secs(2)).await;
    rig.start();
    rig.copy.withheld.lock().clear();
    let before = rig.history.bucket().traffic().bytes_written;
    rig.flush().await;
    assert!(rig.history.bucket().traffic().bytes_written - before < 2 * PAGE_BYTES as u64);
    (rig.assert_restores(UnixMs::LATEST, &rig.copy.contents())).await;
}

#[tokio::test(start_paused = true)]
async fn an_uploader_prunes_and_scrubs_by_itself() {
    let mut rig = Rig::new();
    for _ in 0..3 {
        rig.copy.fill(0..20);
        rig.take_set().await;
    }
    rig.stop();
    let objects = rig.all_objects().await;
    let packs = objects.keys().filter(|name| name.contains("/packs/"));
    let sets = rig.timeline().sets().await.unwrap();
    for name in packs {
        let mut bytes = objects[name].to_vec();
        bytes[100] ^= 1;
        rig.replace(name, Some(bytes.into())).await;
    }
    let settings = Settings {
        keep: Duration::ZERO,
        scrub_every: Duration::from_millis(1),
        ..Settings::default()
    };
    let archiver = Archiver::new(
        rig.history.clone(),
        DATABASE,
        IDENTITY,
        rig.copy.clone(),
        settings,
    );
    _ = tokio::time::timeout(Duration::from_secs(2 * 3600 + 60), archiver.run()).await;
    assert!(!rig.timeline().sets().await.unwrap().contains(&sets[0]));
    let audit = rig.reader().audit(DATABASE, IDENTITY).await.unwrap();
    assert!(audit.is_latest_whole, "{audit:?}");
}

#[tokio::test(start_paused = true)]
async fn a_flush_fails_while_no_whole_set_can_be_taken() {
    let rig = Rig::new();
    rig.copy.fill(0..20);
    rig.copy.withheld.lock().push(PageId(7));
    assert!(matches!(
        rig.try_flush().await,
        Err(ArchiveError::Stalled(_))
    ));
    rig.copy.withheld.lock().clear();
    rig.flush().await;
}

#[tokio::test(start_paused = true)]
async fn other_keys_clusters_and_clones_are_refused() {
    let mut rig = Rig::new();
    rig.copy.fill(0..16);
    rig.flush().await;
    rig.stop();
    let choose = |key| {
        let bucket = Bucket::new("memory", rig.objects.clone(), None);
        History::choose(bucket, key, None, UnixMs::LATEST)
    };
    assert!(choose(KEY).await.is_ok());
    assert!(matches!(
        choose(Key([8; 32])).await,
        Err(ArchiveError::WrongKey(_))
    ));
    assert!(matches!(
        choose(Key::NONE).await,
        Err(ArchiveError::NeedsKey(_))
    ));

    let log = async || {
        let mut objects = rig.all_objects().await;
        // Each rig writes the same label again.
        objects.retain(|name, _| !name.contains("/label-"));
        objects
    };
    let before = log().await;
    for (description, words) in [
        (description(2, 2), "another cluster"),
        (description(1, 1), "clone"),
    ] {
        let other = Rig::beside(rig.objects.clone(), description);
        other.copy.edit(0..1, 1);
        other.copy.fill(0..32);
        let refusal = other.try_flush().await.unwrap_err().to_string();
        assert!(refusal.contains(words), "{refusal}");
    }
    assert!(log().await == before);
}

#[tokio::test(start_paused = true)]
async fn a_flush_fails_once_a_clone_has_opened_a_later_timeline() {
    let rig = Rig::new();
    rig.flush().await;
    let clone = Rig::beside(rig.objects.clone(), description(1, 1));
    clone.copy.lead(Epoch(Epoch::TIMELINE_GAP + 1));
    clone.flush().await;
    assert!(matches!(
        rig.try_flush().await,
        Err(ArchiveError::Diverged(_))
    ));
}

#[tokio::test(start_paused = true)]
async fn an_uploader_is_stuck_only_while_it_keeps_failing() {
    let mut rig = Rig::new();
    rig.history.set_ownership(crate::Ownership::NoArchive);
    tokio::time::sleep(Duration::from_millis(5200)).await;
    assert!(rig.archiver.is_stuck());
    rig.stop();
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert!(!rig.archiver.is_stuck());
}
