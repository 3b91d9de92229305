//! Two restores give out the same UIDs, so their UIDVALIDITYs must differ. Those follow the epoch of
//! the new timeline in steps. A restore takes a step by creating an object that names its cluster.

use std::time::Duration;

use bytes::Bytes;
use candor_store::Epoch;

use crate::error::damage;
use crate::{History, Result, UnixMs};

const RESTORES: &str = "restores";

#[derive(Clone, Copy)]
pub(crate) struct Reserver {
    cluster_id: [u8; 16],
    step_seconds: u32,
}

impl History {
    /// Its restores are for the new cluster with this id, and will be served. Timelines that begin
    /// within one step of the clock show the same UIDVALIDITYs.
    pub fn reserve_timelines_for(&self, cluster_id: [u8; 16], step_seconds: u32) {
        self.0.reserver.get_or_init(|| Reserver {
            cluster_id,
            step_seconds,
        });
    }

    /// When the restore that made this cluster began, by the archive's clock, if it could write there.
    pub async fn restored_at(&self) -> Result<Option<UnixMs>> {
        let (bucket, mut times) = (self.bucket(), Vec::new());
        for (name, _) in bucket.list(RESTORES).await?.objects {
            let object = format!("{RESTORES}/{name}");
            if damage(bucket.get(&object).await)?.is_ok_and(|it| it == self.description().name()) {
                times.extend(damage(bucket.written_at(&object).await)?);
            }
        }
        Ok(times.into_iter().min())
    }

    /// The first epoch from this one on whose step no other cluster has. An archive that takes no
    /// writes must still be restored, so a failure is only returned beside it.
    pub(super) async fn reserve_timeline(&self, mut epoch: Epoch) -> (Epoch, Option<String>) {
        let Some(reserver) = self.0.reserver.get() else {
            return (epoch, None);
        };
        let own = Bytes::from(hex::encode(reserver.cluster_id));
        loop {
            let name = format!("{RESTORES}/{}", epoch.0 / reserver.step_seconds);
            match self.bucket().create_or_get(&name, own.clone()).await {
                Ok(holder) if holder == own => return (epoch, None),
                Ok(_) => {}
                Err(error) => return (epoch, Some(error.to_string())),
            }
            let Some(next) = epoch.0.checked_add(reserver.step_seconds) else {
                return (epoch, Some("no epoch is left".to_owned()));
            };
            epoch = Epoch(next);
            // The epoch must not get ahead of the clock, or a later restore could get a lower one.
            let step_ms = u64::from(reserver.step_seconds) * 1000;
            tokio::time::sleep(Duration::from_millis(step_ms - UnixMs::now().0 % step_ms)).await;
        }
    }
}
