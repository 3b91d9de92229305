//! Mail is given up on the word of a search, so none may say that it is done before it is.

use std::time::Duration;

use candor_store::PageId;

use super::rig::*;

/// The three newest sets have lost their packs, and every set lacks the `withheld` pages.
async fn is_found_from_an_old_set(withheld: &[PageId]) -> bool {
    let mut rig = Rig::new();
    rig.stop();
    rig.copy.withheld.lock().extend(withheld);
    // The ring laps, so the archive never gets the log that made the first page.
    rig.copy.fill(0..1200);
    rig.start();
    let take_set = async || {
        rig.archiver.want_page_set();
        tokio::time::sleep(Duration::from_secs(20)).await;
    };
    take_set().await;
    let old = rig.all_objects().await;
    for _ in 0..3 {
        rig.copy.edit(0..1, 1);
        take_set().await;
    }
    rig.stop();
    for name in rig.all_objects().await.keys() {
        if name.contains("/packs/") && !old.contains_key(name) {
            rig.replace(name, None).await;
        }
    }
    let (reader, wanted) = (rig.reader(), rig.copy.versions()[0]);
    let found = reader.find_pages(DATABASE, IDENTITY, &[wanted]).await;
    found.unwrap().get(&wanted.0).map(|it| it.version()) == Some(wanted.1)
}

#[tokio::test(start_paused = true)]
async fn a_page_is_found_that_only_an_old_set_can_supply() {
    assert!(is_found_from_an_old_set(&[]).await);
}

#[tokio::test(start_paused = true)]
async fn a_page_is_found_that_only_an_old_set_with_a_hole_can_supply() {
    let is_found = is_found_from_an_old_set(&[PageId(1)]).await;
    assert!(is_found, "that set was not tried");
}

#[tokio::test(start_paused = true)]
async fn old_sets_that_lack_a_lost_page_are_not_read_at_every_search() {
    const SETS: u64 = 50;
    let mut rig = Rig::new();
    rig.stop();
    rig.copy.withheld.lock().push(PageId(0));
    rig.copy.fill(0..1200);
    rig.start();
    for _ in 0..SETS {
        rig.copy.edit(1..2, 1);
        rig.archiver.want_page_set();
        tokio::time::sleep(Duration::from_secs(20)).await;
    }
    rig.stop();
    let (reader, wanted) = (rig.reader(), &rig.copy.versions()[..1]);
    for is_first in [true, false] {
        let before = reader.bucket().traffic().requests;
        let found = reader.find_pages(DATABASE, IDENTITY, wanted).await;
        assert!(found.unwrap().is_empty());
        let requests = reader.bucket().traffic().requests - before;
        assert!(
            if is_first {
                requests > SETS
            } else {
                requests < 10
            },
            "{requests}"
        );
    }
}

/// The first page has that many changes, and those of the others fill the memory of a search.
async fn beside_64_mib_of_changes(changes: usize) -> Rig {
    let rig = Rig::new();
    rig.copy.fill(0..1);
    rig.flush().await;
    rig.copy.fill(4300..4301);
    rig.flush().await;
    rig.copy.edit(0..1, changes);
    for first in (1..4200).step_by(200) {
        rig.copy.fill(first..first + 200);
        rig.flush().await;
    }
    rig
}

#[tokio::test(start_paused = true)]
async fn a_page_is_found_whose_changes_do_not_fit_in_memory() {
    let rig = beside_64_mib_of_changes(20).await;
    let (reader, wanted) = (rig.reader(), rig.copy.versions());
    let found = reader.find_pages(DATABASE, IDENTITY, &wanted).await;
    let (page, version) = wanted[0];
    assert_eq!(found.unwrap()[&page].version(), version);
}

#[tokio::test(start_paused = true)]
async fn a_search_that_meets_too_many_changes_proves_no_loss() {
    let rig = beside_64_mib_of_changes(200).await;
    // Only a walk backwards gets round this gap.
    let log = rig
        .timeline()
        .segments_from(Default::default())
        .await
        .unwrap();
    let (reader, wanted) = (rig.reader(), rig.copy.versions());
    rig.replace(&rig.timeline().segment_object(log[0]), None)
        .await;
    let (page, version) = wanted[0];
    for (wanted, is_found) in [(&wanted[..], false), (&wanted[..1], true)] {
        let search = reader.find_own_pages(DATABASE, IDENTITY, wanted, None);
        let (found, is_conclusive) = search.await.unwrap();
        assert_eq!(found[&page].version() == version, is_found);
        assert_eq!(is_conclusive, is_found);
    }
}

#[tokio::test(start_paused = true)]
async fn a_page_is_found_however_many_changes_it_had() {
    let rig = beside_64_mib_of_changes(200).await;
    let (reader, wanted) = (rig.reader(), rig.copy.versions());
    let found = reader.find_pages(DATABASE, IDENTITY, &wanted).await;
    let (page, version) = wanted[0];
    assert!(
        found.unwrap()[&page].version() == version,
        "the search gave up"
    );
}
