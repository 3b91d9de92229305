//! An archive from which all the log since a forcing has gone.

use candor_store::Epoch;

use super::rig::*;
use crate::{ArchiveError, UnixMs};

#[tokio::test(start_paused = true)]
async fn a_last_timeline_that_is_lost_fails_a_restore() {
    let mut rig = Rig::new();
    rig.copy.fill(0..8);
    rig.mark(UnixMs::now()).await;
    let (before, contents) = (moment().await, rig.copy.contents());
    rig.mark(before).await;
    rig.copy.lead(Epoch(Epoch::TIMELINE_GAP + 1));
    rig.copy.edit(0..8, 3);
    rig.mark(UnixMs::now()).await;
    rig.stop();
    for name in rig.all_objects().await.keys() {
        if name.starts_with(&rig.timeline().prefix) {
            rig.replace(name, None).await;
        }
    }
    let refusal = rig.restore(UnixMs::LATEST).await.map(drop);
    assert!(matches!(refusal, Err(ArchiveError::LogEnds { .. })));
    rig.assert_restores(before, &contents).await;
}
