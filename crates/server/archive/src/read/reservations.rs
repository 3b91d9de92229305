//! Two restores give out the same UIDs, so their UIDVALIDITYs must differ. Those follow the epoch of
//! the new timeline in steps. A restore takes a step by creating an object that names its cluster.
//!
//! One that cannot write leaves no trace for the others to find. So it takes an odd step, and only even
//! steps are reserved.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use candor_store::Epoch;
use tokio::sync::OnceCell;

use crate::error::damage;
use crate::{History, Result, UnixMs};

const RESTORES: &str = "restores";

/// A restore begins so many steps above the last, which leaves room for the folders that were made there.
const STEPS_BETWEEN_RESTORES: u32 = 1 << 16;
/// Neither frequent rehearsals nor a stray object may use up the epochs.
const MAX_STEPS_AHEAD: u32 = 512 * STEPS_BETWEEN_RESTORES;

pub(crate) struct Reserver {
    /// The highest step that another cluster had when this one first looked.
    last_of_others: OnceCell<Option<u32>>,
    cluster_id: [u8; 16],
    step_seconds: u32,
    /// From this time on, the clock gives a higher step than any that this restore has taken.
    passed_at_ms: AtomicU64,
}

impl Reserver {
    /// The same moment in the first step from this one on that is even, or else odd.
    fn with_parity(&self, epoch: Epoch, is_even: bool) -> Epoch {
        match (epoch.0 / self.step_seconds).is_multiple_of(2) == is_even {
            true => epoch,
            false => Epoch(epoch.0.saturating_add(self.step_seconds)),
        }
    }

    /// When the clock leaves the step of `epoch`, if it gave `by_clock` at the time `now`.
    fn end_of_step(&self, epoch: Epoch, by_clock: Epoch, now: UnixMs) -> UnixMs {
        let step_ms = u64::from(self.step_seconds) * 1000;
        let ahead = u64::from((epoch.0 - by_clock.0) / self.step_seconds);
        UnixMs((now.0 / step_ms + ahead + 1) * step_ms)
    }
}

impl History {
    /// Its restores are for the new cluster with this id, and will be served. Timelines that begin
    /// within one step of the clock show the same UIDVALIDITYs.
    pub fn reserve_timelines_for(&self, cluster_id: [u8; 16], step_seconds: u32) {
        self.0.reserver.get_or_init(|| Reserver {
            last_of_others: OnceCell::new(),
            cluster_id,
            step_seconds,
            passed_at_ms: AtomicU64::new(0),
        });
    }

    /// The next restore takes its UIDVALIDITYs from the clock, and they must be higher. So call this
    /// before a restore ends. It takes two steps at most.
    pub async fn await_later_step(&self) {
        if let Some(reserver) = self.0.reserver.get() {
            let passed_at = UnixMs(reserver.passed_at_ms.load(Ordering::Relaxed));
            // A clock that was set back must not hold the restore up.
            let longest = Duration::from_secs(2 * u64::from(reserver.step_seconds));
            tokio::time::sleep(passed_at.since(UnixMs::now()).min(longest)).await;
        }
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

    async fn last_step_of_others(&self, own: &Bytes, step: u32) -> Result<Option<u32>> {
        let listed = self.bucket().list(RESTORES).await?.objects;
        let steps = BTreeSet::from_iter(
            listed
                .iter()
                .filter_map(|(name, _)| name.parse::<u32>().ok()),
        );
        let near =
            step.saturating_sub(STEPS_BETWEEN_RESTORES)..step.saturating_add(MAX_STEPS_AHEAD);
        for &taken in steps.range(near).rev() {
            if damage(self.bucket().get(&format!("{RESTORES}/{taken}")).await)?
                .as_ref()
                .ok()
                != Some(own)
            {
                return Ok(Some(taken));
            }
        }
        Ok(None)
    }

    /// The first epoch from this one on whose step no other cluster has. An archive that takes no
    /// writes must still be restored, so a failure is only returned beside it.
    pub(super) async fn reserve_timeline(&self, mut epoch: Epoch) -> (Epoch, Option<String>) {
        let Some(reserver) = self.0.reserver.get() else {
            return (epoch, None);
        };
        let (own, now) = (Bytes::from(hex::encode(reserver.cluster_id)), UnixMs::now());
        let step = epoch.0 / reserver.step_seconds;
        let last = reserver
            .last_of_others
            .get_or_try_init(|| self.last_step_of_others(&own, step));
        let last = last.await;
        if let Ok(Some(last)) = last {
            // In whole distances, so that the clock still tells apart two restores that cannot write.
            let lack = (last + STEPS_BETWEEN_RESTORES).saturating_sub(step);
            let steps = lack.next_multiple_of(STEPS_BETWEEN_RESTORES);
            epoch.0 = epoch.0.saturating_add(steps * reserver.step_seconds);
        }
        let (by_clock, mut problem) = (epoch, last.err().map(|it| it.to_string()));
        while problem.is_none() {
            let even = reserver.with_parity(epoch, true);
            let name = format!("{RESTORES}/{}", even.0 / reserver.step_seconds);
            let next = even.0.checked_add(reserver.step_seconds);
            match (self.bucket().create_or_get(&name, own.clone()).await, next) {
                (Ok(holder), _) if holder == own => break,
                (Ok(_), Some(next)) => {
                    // The epoch must not get further ahead of the clock, or a later restore could get a lower one.
                    let free_at = reserver.end_of_step(even, by_clock, now);
                    tokio::time::sleep(free_at.since(UnixMs::now())).await;
                    epoch = Epoch(next);
                }
                (Ok(_), None) => problem = Some("no epoch is left".to_owned()),
                (Err(error), _) => problem = Some(error.to_string()),
            }
        }
        let epoch = reserver.with_parity(epoch, problem.is_none());
        let passed_at = reserver.end_of_step(epoch, by_clock, now);
        (reserver.passed_at_ms).fetch_max(passed_at.0, Ordering::Relaxed);
        (epoch, problem)
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::sync::Arc;

    use object_store::local::LocalFileSystem;

    use super::*;
    use crate::Bucket;
    use crate::tests::rig::{KEY, description};

    const STEP_SECONDS: u32 = 8;
    const NOW: u32 = 2_000_000_000;

    /// A reservation goes to the bucket's URL, so one with a wrong URL can only read.
    fn restore(archive: &Path, cluster: u8, can_write: bool) -> History {
        let url = match can_write {
            true => format!("file://{}", archive.display()),
            false => "nowhere".to_owned(),
        };
        let files = Arc::new(LocalFileSystem::new_with_prefix(archive).unwrap());
        let history = History::new(Bucket::new(&url, files, None), KEY, description(1, 1));
        history.reserve_timelines_for([cluster; 16], STEP_SECONDS);
        history
    }

    /// Also whether it is reserved.
    async fn step_at(restore: &History, seconds: u32) -> (u32, bool) {
        let (epoch, problem) = restore.reserve_timeline(Epoch(seconds)).await;
        (epoch.0 / STEP_SECONDS, problem.is_none())
    }

    #[tokio::test]
    async fn a_restore_that_cannot_write_shares_no_step_with_one_that_can() {
        for (first, second) in [(0, 0), (0, 8), (8, 0), (8, 8), (8, 16), (16, 8)] {
            let archive = tempfile::tempdir().unwrap();
            let (one, is_reserved) = step_at(&restore(archive.path(), 1, false), NOW + first).await;
            let other = step_at(&restore(archive.path(), 2, true), NOW + second).await;
            assert!(!is_reserved && other.1);
            assert_ne!(one, other.0, "both have one step");
        }
    }

    /// The next one may read a copy of the archive, which has no trace of this one.
    #[tokio::test]
    async fn a_restore_ends_only_when_the_clock_has_passed_its_step() {
        for can_write in [true, false] {
            let archive = tempfile::tempdir().unwrap();
            let restore = restore(archive.path(), 1, can_write);
            let (step, _) = step_at(&restore, (UnixMs::now().0 / 1000) as u32).await;
            let (now, began) = (UnixMs::now(), tokio::time::Instant::now());
            tokio::time::pause();
            restore.await_later_step().await;
            let ended_ms = now.0 + began.elapsed().as_millis() as u64 + 1;
            tokio::time::resume();
            assert!(ended_ms / 1000 / u64::from(STEP_SECONDS) > u64::from(step));
        }
    }
}
