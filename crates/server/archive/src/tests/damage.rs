//! Each object in turn, spoilt in each way.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use candor_disk::{Disk, MemoryDisk};
use candor_store::PageId;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};

use super::rig::*;
use crate::{ArchiveError, Archiver, Bucket, History, Settings, Takeover, UnixMs};

async fn archived() -> Rig {
    let rig = Rig::new();
    rig.copy.fill(0..24);
    rig.flush().await;
    for round in 0..4 {
        rig.copy.edit(0..24, 10);
        rig.copy.fill(24 + round..26 + round);
        match round {
            1 => rig.take_set().await,
            _ => rig.flush().await,
        }
    }
    rig
}

fn spoilings(object: &Bytes, another: &Bytes) -> Vec<Option<Bytes>> {
    let flipped = |at: usize| {
        let mut bytes = object.to_vec();
        bytes[at] ^= 4;
        Some(bytes.into())
    };
    let length = object.len();
    let mut all = vec![None, Some(another.clone()), Some(Bytes::new())];
    all.extend([length / 2, length - 1].map(|end| Some(object.slice(..end))));
    all.extend([0, length / 2, length - 1].map(flipped));
    all
}

#[tokio::test(start_paused = true)]
async fn a_damaged_object_is_named_and_never_used() {
    let mut rig = archived().await;
    rig.stop();
    let (objects, contents) = (rig.all_objects().await, rig.copy.contents());
    let last_segment = objects.keys().rfind(|name| name.contains("/log/")).unwrap();
    let (mut refusals, mut successes) = (0, 0);
    for (name, object) in &objects {
        // One description rightly stands in for the other.
        let others = objects
            .iter()
            .filter(|(other, _)| *other != name && other.contains("/db0/"));
        let another = others.map(|(_, it)| it);
        let another = another.min_by_key(|it| it.len().abs_diff(object.len()));
        for spoilt in spoilings(object, another.unwrap()) {
            // Only a running cluster knows where the log ends, and which sets there were.
            let is_traceless =
                spoilt.is_none() && (name == last_segment || name.contains("/sets/"));
            rig.replace(name, spoilt).await;
            let bucket = Bucket::new("memory", rig.objects.clone(), None);
            let named = match History::choose(bucket, KEY, None, UnixMs::LATEST).await {
                Ok(history) => format!("{:?}", history.audit(DATABASE, IDENTITY).await.unwrap()),
                Err(error) => error.to_string(),
            };
            let but_for_time = name.rsplit_once('-').map_or(&**name, |(start, _)| start);
            assert!(
                is_traceless || named.contains(but_for_time),
                "{name}: {named}"
            );
            match rig.restore(UnixMs::LATEST).await {
                Ok(_) if is_traceless && name == last_segment => {}
                Ok(restored) => {
                    assert!(restored == contents, "{name}");
                    successes += 1;
                }
                Err(error) => {
                    assert!(error.to_string().contains(but_for_time), "{name}: {error}");
                    refusals += 1;
                }
            }
            let reader = rig.reader();
            let versions = rig.copy.versions();
            let found = reader
                .find_pages(DATABASE, IDENTITY, &versions)
                .await
                .unwrap();
            for (page, version) in versions {
                let exact = found.get(&page).filter(|it| it.version() == version);
                assert!(exact.is_none_or(|it| it.payload() == &*contents[&page]));
            }
        }
        rig.replace(name, Some(object.clone())).await;
    }
    assert!(refusals > 0 && successes > 0);
}

#[tokio::test(start_paused = true)]
async fn verifying_replaces_what_the_latest_state_needs() {
    for number in 0..archived().await.all_objects().await.len() {
        for is_deleted in [false, true] {
            let rig = archived().await;
            let (name, object) = rig.all_objects().await.into_iter().nth(number).unwrap();
            (rig.replace(&name, (!is_deleted).then(|| object.slice(1..)))).await;
            let verification = rig.archiver.verify().await.unwrap();
            assert!(verification.is_latest_whole, "{name}");
            let is_traceless = is_deleted && name.contains("/sets/");
            assert!(
                is_traceless || !verification.found.damaged.is_empty(),
                "{name}"
            );
            let audit = rig.reader().audit(DATABASE, IDENTITY).await.unwrap();
            assert!(audit.is_latest_whole, "{name}: {audit:?}");
            (rig.assert_restores(UnixMs::LATEST, &rig.copy.contents())).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_flush_notices_an_archive_that_has_been_emptied() {
    let rig = archived().await;
    for name in rig.all_objects().await.keys() {
        rig.replace(name, None).await;
    }
    assert!(rig.try_flush().await.is_err());
    assert!(rig.all_objects().await.is_empty());
    take_over(&rig.history, Takeover::BeginAnew).await.unwrap();
    rig.flush().await;
    (rig.assert_restores(UnixMs::LATEST, &rig.copy.contents())).await;
}

/// As when a share is unmounted.
#[tokio::test(start_paused = true)]
async fn an_emptied_archive_does_not_prove_that_a_page_is_lost() {
    let mut rig = archived().await;
    let is_conclusive = async |rig: &Rig| {
        tokio::time::sleep(Duration::from_secs(2)).await;
        let search = rig.history.find_own_pages(DATABASE, IDENTITY, &[], None);
        search.await.unwrap().1
    };
    assert!(is_conclusive(&rig).await);
    rig.stop();
    let objects = rig.all_objects().await;
    for name in objects.keys() {
        rig.replace(name, None).await;
    }
    assert!(!is_conclusive(&rig).await);
    moment().await;
    assert!(rig.history.join().await.is_err());
    assert!(!is_conclusive(&rig).await);
    for (name, object) in objects {
        rig.replace(&name, Some(object)).await;
    }
    assert!(is_conclusive(&rig).await);
}

#[tokio::test(start_paused = true)]
async fn an_emptied_archive_proves_nothing_after_a_restart_either() {
    let mut rig = archived().await;
    rig.stop();
    for name in rig.all_objects().await.keys() {
        rig.replace(name, None).await;
    }
    moment().await;
    for _ in 0..2 {
        let restarted = rig.reader();
        assert!(restarted.join().await.is_err());
        let search = restarted.find_own_pages(DATABASE, IDENTITY, &[], None);
        assert!(!search.await.unwrap().1);
    }
}

/// Mail flows while the newest set is taken, and the log of that time is then lost.
async fn without_the_log_of_the_newest_set() -> Rig {
    let mut rig = Rig::new();
    rig.copy.fill(0..200);
    rig.flush().await;
    rig.copy.edit(0..200, 5);
    rig.flush().await;
    rig.copy.is_busy.store(true, Ordering::Relaxed);
    rig.take_set().await;
    rig.stop();
    let timeline = rig.timeline();
    let set = timeline.sets().await.unwrap().pop().unwrap();
    for name in timeline.segments_from(set.from + 1).await.unwrap() {
        rig.replace(&timeline.segment_object(name), None).await;
    }
    rig
}

#[tokio::test(start_paused = true)]
async fn an_older_set_does_not_hide_that_the_end_of_the_log_is_missing() {
    let rig = without_the_log_of_the_newest_set().await;
    let restored = rig.restore(UnixMs::LATEST).await.map(drop);
    assert!(matches!(restored, Err(ArchiveError::LogEnds { .. })));
}

#[tokio::test(start_paused = true)]
async fn an_audit_asks_for_the_log_up_to_the_end_of_the_newest_set() {
    let rig = without_the_log_of_the_newest_set().await;
    let audit = rig.reader().audit(DATABASE, IDENTITY).await.unwrap();
    assert!(!audit.is_latest_whole);
}

#[tokio::test(start_paused = true)]
async fn a_flush_notices_that_the_packs_have_gone() {
    let rig = archived().await;
    // The first segment goes too, as if pruned, since the pages could be rebuilt from it.
    let names = Vec::from_iter(rig.all_objects().await.into_keys());
    let first = names.iter().find(|it| it.contains("/log/"));
    for name in names
        .iter()
        .filter(|it| it.contains("/packs/"))
        .chain(first)
    {
        rig.replace(name, None).await;
    }
    rig.flush().await;
    (rig.assert_restores(UnixMs::LATEST, &rig.copy.contents())).await;
}

#[tokio::test(start_paused = true)]
async fn a_restore_goes_round_a_damaged_segment_that_was_uploaded_again() {
    let mut rig = archived().await;
    rig.stop();
    let mut objects = rig.all_objects().await.into_iter();
    let (name, object) = objects.rfind(|(name, _)| name.contains("/log/")).unwrap();
    (rig.replace(&name, Some(object.slice(..object.len() - 40)))).await;
    rig.copy.edit(0..24, 3);
    rig.start();
    rig.flush().await;
    (rig.assert_restores(UnixMs::LATEST, &rig.copy.contents())).await;
}

#[tokio::test(start_paused = true)]
async fn an_archive_that_lacks_something_is_pruned_all_the_same() {
    let mut rig = archived().await;
    rig.take_set().await;
    rig.stop();
    let sets = rig.timeline().sets().await.unwrap();
    let settings = Settings {
        keep: Duration::ZERO,
        ..Settings::default()
    };
    let archiver = Archiver::new(
        rig.history.clone(),
        DATABASE,
        IDENTITY,
        rig.copy.clone(),
        settings,
    );
    let an_hour = async {
        rig.copy.edit(0..24, 1);
        tokio::time::sleep(Duration::from_secs(60)).await;
        let objects = rig.all_objects().await;
        let last = objects.keys().rfind(|it| it.contains("/log/")).unwrap();
        rig.replace(last, None).await;
        tokio::time::sleep(Duration::from_secs(3600)).await;
    };
    tokio::select! { _ = archiver.run() => {}, () = an_hour => {} }
    assert!(!rig.timeline().sets().await.unwrap().contains(&sets[0]));
}

#[tokio::test(start_paused = true)]
async fn a_folder_that_is_no_history_is_not_read() {
    let rig = archived().await;
    let stray = format!("lost+found/db0/{}/clock", u32::MAX);
    rig.replace(&stray, Some(Bytes::new())).await;
    assert_eq!(rig.history.last_timeline(DATABASE).await.unwrap().0, 0);
}

/// Its first set is the only source of its pages, and its last pack ends with the second index.
async fn of_two_ranges() -> (Rig, String, Bytes) {
    let mut rig = Rig::new();
    rig.copy.fill(0..24);
    rig.copy.fill(5000..5008);
    rig.flush().await;
    rig.stop();
    let mut objects = rig.all_objects().await.into_iter();
    let (name, pack) = objects.find(|(name, _)| name.contains("/packs/")).unwrap();
    (rig, name, pack)
}

#[tokio::test(start_paused = true)]
async fn a_damaged_index_loses_no_page() {
    let (rig, name, pack) = of_two_ranges().await;
    let mut bytes = pack.to_vec();
    bytes[pack.len() - 20] ^= 1;
    rig.replace(&name, Some(bytes.into())).await;
    (rig.assert_restores(UnixMs::LATEST, &rig.copy.contents())).await;
}

#[tokio::test(start_paused = true)]
async fn an_index_that_is_lost_with_pages_costs_only_its_range_if_loss_is_accepted() {
    let (rig, name, pack) = of_two_ranges().await;
    (rig.replace(&name, Some(pack.slice(..pack.len() - 1000)))).await;
    assert!(rig.restore(UnixMs::LATEST).await.is_err());
    let (disk, reader) = (MemoryDisk::new(), rig.reader());
    let disks = [&disk as &dyn Disk];
    let restored = reader.restore(IDENTITY, UnixMs::LATEST, true, config(IDENTITY), &disks);
    let lost = restored.await.unwrap().lost_pages;
    assert!(lost.iter().map(|page| page.0).eq(4096..8192));
}

#[tokio::test(start_paused = true)]
async fn the_next_uploader_replaces_a_pack_that_a_scrub_found_damaged() {
    let (mut rig, name, pack) = of_two_ranges().await;
    rig.start();
    rig.flush().await;
    let mut bytes = pack.to_vec();
    bytes[100] ^= 1;
    rig.replace(&name, Some(bytes.into())).await;
    // The set that follows the scrub waits for this page, and is cut short.
    rig.copy.withheld.lock().push(PageId(7));
    _ = tokio::time::timeout(Duration::from_secs(2), rig.archiver.verify()).await;
    rig.start();
    rig.copy.withheld.lock().clear();
    rig.flush().await;
    (rig.assert_restores(UnixMs::LATEST, &rig.copy.contents())).await;
}

#[tokio::test(start_paused = true)]
async fn an_outage_that_a_page_set_has_made_up_for_is_no_problem_any_more() {
    let rig = archived().await;
    let objects = Arc::new(ThrottledStore::new(
        InMemory::new(),
        ThrottleConfig::default(),
    ));
    let bucket = Bucket::new("memory", objects.clone(), None);
    let history = owner(bucket, description(1, 1));
    history.write_label(LABEL).await.unwrap();
    let archiver = Rig::archiver(&history, &rig.copy);
    let outage = async {
        for (hang_seconds, pages, has_problem) in [(0, 1, false), (3600, 1, true), (0, 1200, false)]
        {
            objects.config_mut(|it| it.wait_put_per_call = Duration::from_secs(hang_seconds));
            rig.copy.fill(0..pages);
            tokio::time::sleep(Duration::from_secs(90)).await;
            let problem = archiver.status().unwrap().problem;
            assert_eq!(problem.is_some(), has_problem, "{problem:?}");
        }
    };
    tokio::select! {
        never = archiver.run() => match never {},
        () = outage => {}
    }
}

#[tokio::test(start_paused = true)]
async fn an_uploader_that_hangs_says_so_within_the_ten_seconds_of_a_restore_point() {
    let hanging = ThrottleConfig {
        wait_put_per_call: Duration::from_secs(3600),
        ..ThrottleConfig::default()
    };
    let mut rig = archived().await;
    rig.stop();
    rig.copy.edit(0..8, 1);
    let objects = rig.objects.clone() as Arc<dyn object_store::ObjectStore>;
    let objects = Arc::new(ThrottledStore::new(objects, hanging));
    let history = owner(Bucket::new("memory", objects, None), description(1, 1));
    let archiver = Rig::archiver(&history, &rig.copy);
    let spare = Duration::from_secs(10) - Settings::default().log_every;
    tokio::select! {
        never = archiver.run() => match never {},
        () = tokio::time::sleep(spare) => assert!(archiver.is_stuck(), "nobody stands in"),
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_archive_has_all_but_ten_seconds_though_the_uploader_hangs() {
    hang_beside_a_slow_archive(false).await;
}

#[tokio::test(start_paused = true)]
async fn also_if_the_uploader_hangs_before_it_has_listed_the_archive() {
    hang_beside_a_slow_archive(true).await;
}

async fn hang_beside_a_slow_archive(from_the_start: bool) {
    let mut rig = archived().await;
    rig.stop();
    let through = |config| {
        let objects = rig.objects.clone() as Arc<dyn object_store::ObjectStore>;
        let objects = Arc::new(ThrottledStore::new(objects, config));
        let bucket = Bucket::new("memory", objects.clone(), None);
        let history = owner(bucket, description(1, 1));
        (objects, Rig::archiver(&history, &rig.copy))
    };
    let second = Duration::from_secs(1);
    let (_, partner) = through(ThrottleConfig {
        wait_get_per_call: second,
        wait_list_per_call: second,
        wait_list_with_delimiter_per_call: second,
        wait_put_per_call: second,
        ..ThrottleConfig::default()
    });
    *rig.copy.partner.lock() = Some(partner);
    let (objects, uploader) = through(ThrottleConfig::default());
    if from_the_start {
        objects.config_mut(|it| it.wait_get_per_call = 3600 * second);
        uploader.status();
        uploader.note_archived(rig.archiver.archived().unwrap());
    }
    let clients = async {
        rig.copy.edit(0..8, 1);
        tokio::time::sleep(second / 10).await;
        objects.config_mut(|it| it.wait_put_per_call = 3600 * second);
        for _ in 0..3 {
            rig.copy.edit(0..8, 1);
            tokio::time::sleep(10 * second).await;
            (rig.assert_restores(UnixMs::LATEST, &rig.copy.contents())).await;
        }
    };
    tokio::select! {
        never = uploader.run() => match never {},
        () = clients => {}
    }
}

#[tokio::test(start_paused = true)]
async fn a_partner_that_sees_another_archive_uploads_nothing_for_a_stuck_uploader() {
    let mut rig = archived().await;
    let (timeline, from) = rig.archiver.archived().unwrap();
    rig.stop();
    rig.copy.edit(0..8, 1);
    let before = rig.all_objects().await;
    let other = crate::Label { id: 1, ..LABEL };
    rig.history.set_ownership(crate::Ownership::Owner(other));
    let partner = Rig::archiver(&rig.history, &rig.copy);
    assert!(partner.relieve(timeline, from).await.is_err());
    assert!(rig.all_objects().await == before);
}
