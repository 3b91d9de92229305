//! How far a move has got.

use std::fmt;

use candor_disk::DatabaseId;
use candor_host::CopyReport;
use candor_replica::{Assignment, NodeId};
use serde::{Deserialize, Serialize};

use super::Survey;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MoveStatus {
    pub from: NodeId,
    pub to: NodeId,
    pub stage: MoveStage,
    /// Of the database. While the new copy does not answer, this and the next are zero.
    pub pages: u32,
    /// Those that are copied, while seeding, and those that are read back, while verifying.
    pub pages_done: u32,
    /// Why it does not get on.
    pub problem: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MoveStage {
    Seeding,
    Verifying,
    Closing,
    Cancelling,
}

impl fmt::Display for MoveStage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl Survey {
    pub(super) fn describe_move(&self, id: DatabaseId, record: &Assignment) -> Option<MoveStatus> {
        let moving = record.moving.or(record.closing)?;
        let (from, to) = (moving.leaving, moving.joining);
        let mut status = MoveStatus {
            from,
            to,
            stage: MoveStage::Seeding,
            pages: 0,
            pages_done: 0,
            problem: None,
        };
        let problem = match self.report(to).map(|report| report.copies.get(&id)) {
            None => Some(format!("node {to} does not answer")),
            Some(None) => Some(format!("node {to} has not started its copy yet")),
            Some(Some(CopyReport::Closed(why))) => Some(format!("on node {to}: {why}")),
            Some(Some(CopyReport::Open(copy))) => {
                status.pages = copy.scrubbed.1;
                status.pages_done = (status.pages).saturating_sub(copy.pages_pending as u32);
                if copy.caught_up && !copy.seeding {
                    status.stage = MoveStage::Verifying;
                    status.pages_done = copy.verified.map_or(0, |(passed, _)| passed);
                }
                let lost = (copy.pages_unrepairable > 0)
                    .then(|| format!("no copy that is up has {} pages", copy.pages_unrepairable));
                let trouble = copy.disk_trouble.as_ref();
                lost.or(trouble.map(|trouble| format!("on node {to}: {trouble}")))
            }
        };
        status.problem = problem.or(match self.leader(id) {
            None => Some("the database has no active copy".to_owned()),
            Some((leader, its)) => (leader == from && its.waiting.is_some())
                .then(|| format!("the copy on node {from} is the only one; move another first")),
        });
        if record.closing.is_some() {
            status.stage = (record.moving).map_or(MoveStage::Cancelling, |_| MoveStage::Closing);
            status.pages_done = status.pages;
        }
        Some(status)
    }
}
