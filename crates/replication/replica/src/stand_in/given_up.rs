//! Which of a stand-in's records may be confirmed mail that the database has gone on without (I9).
//!
//! A record of an earlier epoch that the active's log lacks was most often never committed, and goes.
//! The rows of [`Release::has_given_up`] are the other cases. Those records are set aside, as a copy would be.

use candor_store::{Epoch, Lsn, Run};
use serde::{Deserialize, Serialize};

use super::index::Stretch;
use crate::failover::is_only_opened;

/// The active's word that some log is no longer needed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Release {
    /// The log up to here is committed.
    pub point: Lsn,
    /// The last epochs of the active's log. Release 0.5.0 tells none.
    pub kept: Vec<Run>,
    /// See [`crate::Assignment::unheard_epochs`].
    pub unheard_epochs: Vec<Epoch>,
}

impl Release {
    pub fn up_to(point: Lsn) -> Self {
        Self {
            point,
            ..Self::default()
        }
    }

    /// | the active's log lacks some of the stretch, and | since |
    /// |---|---|
    /// | a timeline has begun | a forcing may have given it up |
    /// | restarted disks ended its epoch without some node | nobody knows whether it was confirmed |
    /// | its records show that, or a whole epoch, to be committed | more disks have forgotten than a failover survives |
    pub(super) fn has_given_up(&self, stretch: &Stretch) -> bool {
        let run = stretch.run;
        let kept = self.kept.iter().find(|it| it.epoch == run.epoch);
        if run.epoch == self.point.epoch || kept.is_some_and(|it| run.end <= it.end) {
            return false;
        }
        let was_committed = match kept {
            Some(kept) => stretch.commit().position > kept.end,
            None => {
                self.kept.first().is_some_and(|it| it.epoch < run.epoch) && !is_only_opened(&run)
            }
        };
        self.point.epoch.starts_timeline(run.epoch)
            || self.unheard_epochs.contains(&run.epoch)
            || was_committed
    }
}
