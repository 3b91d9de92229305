//! A page whose changes lie partly in one log, and partly in another.

use std::time::Duration;

use candor_store::{Epoch, PageId};
use futures_util::FutureExt;

use super::rig::*;
use crate::{OwnLog, UnixMs};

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

#[tokio::test(start_paused = true)]
async fn an_archive_that_lacks_the_last_log_is_not_taken_to_reach_its_end() {
    let rig = archived().await;
    for is_whole in [true, false] {
        let end = rig.copy.store.lock().applied().position;
        let reaches = rig.history.reaches(DATABASE, IDENTITY, end).await;
        assert_eq!(reaches.unwrap(), is_whole);
        rig.copy.edit(0..1, 1);
    }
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
