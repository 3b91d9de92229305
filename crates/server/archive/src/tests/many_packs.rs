//! A database whose packs take minutes to list.

use std::sync::Arc;
use std::time::Duration;

use object_store::throttle::{ThrottleConfig, ThrottledStore};

use super::rig::*;
use crate::format::PackName;
use crate::{Bucket, UnixMs};

#[tokio::test(start_paused = true)]
async fn the_log_does_not_wait_for_a_long_listing_and_a_flush_does() {
    let mut rig = Rig::new();
    rig.copy.fill(0..8);
    rig.flush().await;
    rig.stop();
    for random in 0..4500 {
        let time = UnixMs::now();
        let object = rig.timeline().pack_object(PackName { time, random });
        rig.replace(&object, Some("left over".into())).await;
    }
    let slow = ThrottleConfig {
        wait_list_per_entry: Duration::from_millis(30),
        ..ThrottleConfig::default()
    };
    let objects = rig.objects.clone() as Arc<dyn object_store::ObjectStore>;
    let bucket = Bucket::new("memory", Arc::new(ThrottledStore::new(objects, slow)), None);
    rig.history = owner(bucket, description(1, 1));
    rig.copy.edit(0..8, 1);
    rig.start();

    tokio::time::sleep(Duration::from_secs(10)).await;
    let contents = rig.copy.contents();
    rig.assert_restores(UnixMs::LATEST, &contents).await;
    assert!(!rig.archiver.status().unwrap().is_restorable);
    rig.flush().await;
    assert!(rig.archiver.status().unwrap().is_restorable);
}
