//! An upload is read back whole, but repair and restores read parts. A store may get only those wrong.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::sleep;

use super::archiver::{RETRY_AFTER, Task};
use super::{Archiver, LiveCopy};
use crate::error::damage;
use crate::format::SegmentName;
use crate::timeline::Timeline;
use crate::{ArchiveError, Result};

const TRY_AGAIN_AFTER: Duration = Duration::from_secs(5);

impl<C: LiveCopy> Archiver<C> {
    /// Once in each session, as soon as this copy has uploaded log, and again for as long as it fails.
    pub(super) async fn try_ranges(&self, timeline: &Timeline) -> Infallible {
        loop {
            sleep(RETRY_AFTER).await;
            let Some(segment) = self.state.lock().last_segment else {
                continue;
            };
            // The other tasks report an archive that is away.
            match timeline.serves_part_of(segment).await {
                Ok(true) => break,
                Ok(false) => {
                    let problem = "the archive serves whole objects, but not parts of them, which \
                        repair and restores need. Run `candor doctor`";
                    let outcome = Err::<(), _>(ArchiveError::Stalled(problem.to_owned()));
                    self.note(Task::Ranges, &outcome);
                }
                // It may have been pruned.
                Err(ArchiveError::Damaged(_)) => {
                    (self.state.lock().last_segment).take_if(|it| *it == segment);
                    self.note(Task::Ranges, &Ok(()));
                }
                Err(_) => {}
            }
            sleep(TRY_AGAIN_AFTER).await;
        }
        self.note(Task::Ranges, &Ok(()));
        std::future::pending().await
    }
}

impl Timeline {
    /// It fails if the segment cannot be read whole either.
    async fn serves_part_of(&self, segment: SegmentName) -> Result<bool> {
        if damage(self.trailer(segment).await)?.is_ok() {
            return Ok(true);
        }
        self.segment(segment).await?;
        // It may have been damaged, and replaced since.
        Ok(damage(self.trailer(segment).await)?.is_ok())
    }
}
