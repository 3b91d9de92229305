//! The active has confirmed a change and died, and no failover tells the uploader of the commit.

use std::time::Duration;

use candor_store::{Epoch, PageId};

use super::rig::*;
use crate::{LiveCopy, UnixMs};

async fn left_in_doubt() -> Rig {
    let rig = Rig::new();
    rig.copy.fill(0..8);
    rig.flush().await;
    rig.copy.log_without_commit(PageId(8));
    tokio::time::sleep(Duration::from_secs(25)).await;
    rig
}

#[tokio::test(start_paused = true)]
async fn log_that_stays_in_doubt_shows_as_lag() {
    let rig = left_in_doubt().await;
    let status = rig.archiver.status().unwrap();
    assert!(status.lag_bytes > 0 && status.lag_ms > 20_000 && status.problem.is_some());
    rig.copy.edit(0..1, 1);
    rig.flush().await;
    let status = rig.archiver.status().unwrap();
    assert_eq!((status.lag_bytes, status.problem), (0, None));
}

#[tokio::test(start_paused = true)]
async fn the_last_commit_of_a_dead_active_is_archived_without_a_failover() {
    let restored = left_in_doubt().await.restore(UnixMs::LATEST).await.unwrap();
    assert!(restored.contains_key(&PageId(8)), "the restore lacks it");
}

#[tokio::test(start_paused = true)]
async fn a_tail_that_a_failover_gave_up_is_not_restored() {
    let mut dead = left_in_doubt().await;
    dead.stop();
    assert_eq!(dead.timeline().tails().await.unwrap().len(), 1);
    let mut successor = Rig::beside(dead.objects.clone(), description(1, 1));
    successor.stop();
    let start = successor.copy.store.lock().end().position;
    for record in dead.copy.read_log(Epoch(0), start, 1 << 20).await {
        successor.copy.append(record);
    }
    successor.copy.lead(Epoch(2));
    successor.start();
    successor.flush().await;
    let contents = successor.copy.contents();
    assert!(!contents.contains_key(&PageId(8)));
    successor.assert_restores(UnixMs::LATEST, &contents).await;
}

#[tokio::test(start_paused = true)]
async fn a_tail_that_is_damaged_or_goes_missing_fails_the_restore_and_its_rehearsal() {
    for is_removed in [false, true] {
        let mut rig = left_in_doubt().await;
        rig.stop();
        let reader = rig.reader();
        reader
            .pin_ends(vec![DATABASE], UnixMs::LATEST)
            .await
            .unwrap();
        let mut objects = rig.all_objects().await.into_iter();
        let (name, bytes) = objects.find(|it| it.0.contains("/tails/")).unwrap();
        rig.replace(&name, (!is_removed).then(|| bytes.slice(1..)))
            .await;
        let restore = reader.restore(IDENTITY, UnixMs::LATEST, false, config(IDENTITY), &[]);
        assert!(restore.await.unwrap_err().to_string().contains("/tails/"));
        let audit = reader.audit(DATABASE, IDENTITY).await.unwrap();
        assert_eq!(
            audit.damaged.iter().any(|it| it.object == name),
            !is_removed
        );
        assert!(
            reader
                .rehearse_restore(DATABASE, IDENTITY, &audit)
                .await
                .is_err()
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_tail_that_was_lost_before_the_restore_began_is_known_from_the_marks() {
    let mut rig = left_in_doubt().await;
    rig.stop();
    rig.history.save_marks(LABEL.id, &[]).await.unwrap();
    let tail = rig.timeline().tails().await.unwrap()[0];
    rig.replace(&rig.timeline().tail_object(tail), None).await;
    let reader = rig.reader();
    reader
        .pin_ends(vec![DATABASE], UnixMs::LATEST)
        .await
        .unwrap();
    let restore = reader.restore(IDENTITY, UnixMs::LATEST, false, config(IDENTITY), &[]);
    assert!(restore.await.unwrap_err().to_string().contains("/tails/"));
}
