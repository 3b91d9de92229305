//! Word of where a stopping active's commits ended: `journal/clean-stops.md`.
//!
//! A restarted copy cannot vouch that it lacks no commit (I7). This word does that for it.

use candor_store::{Epoch, EpochId, Position};
use serde::{Deserialize, Serialize};

use super::Heard;
use crate::Assignment;
use crate::standing::Standing;

/// How far a copy's node is in stopping. It never goes back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stopping {
    /// The copy claims no epoch.
    Soon,
    /// It also commits and answers nothing more. If it is the active, it leaves word of that.
    Now,
}

/// Claims keep it, and the next publishing ends it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CleanStop {
    pub epoch: Epoch,
    /// Nothing beyond this was committed, or ever will be in this epoch.
    pub position: Position,
    /// From the log's hash chain. It tells this epoch from a fork's that has the same number.
    pub id: Option<EpochId>,
}

/// Whether the copies that answer are known to hold every commit between them. Two must have followed
/// that active or an earlier one, so an empty disk makes no pair with a copy that has been replaced unawares.
pub(super) fn is_reached(record: &Assignment, heard: &Heard) -> bool {
    is_reached_by(2, record, heard)
}

pub(super) fn is_reached_by(copies: usize, record: &Assignment, heard: &Heard) -> bool {
    let is_valid = |stop: &&CleanStop| !record.doubted && stop.epoch == record.published_epoch;
    let Some(stop) = record.clean_stop.as_deref().filter(is_valid) else {
        return false;
    };
    let end = |its: &Standing| {
        let is_fork = stop.id.is_some_and(|id| id.contradicts(&its.ids));
        let run = its
            .runs
            .iter()
            .find(|run| run.epoch == stop.epoch && !is_fork)?;
        Some(run.end)
    };
    let ends = Vec::from_iter(heard.values().filter_map(end));
    let stopped_earlier = heard.iter().filter(|&(&node, its)| {
        record.names_folder(node, its.folder)
            && !its.lacks_past()
            && (Epoch(1)..stop.epoch).contains(&its.log_end().0)
    });
    ends.len() + stopped_earlier.count() >= copies && ends.iter().any(|&end| end >= stop.position)
}
