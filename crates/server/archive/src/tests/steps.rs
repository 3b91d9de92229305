//! A snapshot tells apart the changes of one millisecond.

use candor_store::PageId;

use super::rig::*;
use super::times::begun;
use crate::UnixMs;

#[tokio::test(start_paused = true)]
async fn the_state_between_any_two_changes_of_one_millisecond_can_be_read() {
    let mut rig = begun().await;
    // An uploader that saw the commits could date them by its own clock.
    rig.stop();
    let at = moment().await;
    let mut states = vec![rig.copy.contents()];
    for (page, byte) in [(0, 2), (1, 4), (0, 6), (9, 8)] {
        rig.copy.fill_at(at, PageId(page), byte);
        states.push(rig.copy.contents());
    }
    rig.copy.fill_at(UnixMs(at.0 + 1), PageId(0), 10);
    rig.start();
    rig.flush().await;

    let reader = rig.reader();
    let snapshot = reader.stepwise_snapshot(DATABASE, IDENTITY, UnixMs(at.0 - 1));
    let mut snapshot = snapshot.await.unwrap();
    assert_eq!(snapshot.steps(), 4);
    let pages = Vec::from_iter((0..10).map(PageId));
    for step in [2, 4, 1, 3, 0] {
        snapshot.go_to_step(step);
        let images = snapshot.read(&pages).await.unwrap().into_iter();
        let found = images.filter_map(|(page, image)| Some((page, Box::new(*image?.payload()))));
        assert!(Contents::from_iter(found) == states[step], "step {step}");
    }
}
