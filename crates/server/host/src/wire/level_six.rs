//! Translates the frames that release 0.5.0 has in another form, on the links to such a node.

use candor_cluster::Build;
use candor_mail::{Change, Operation};
use candor_replica::{LevelSixAnswer, LevelSixRequest, WaitReason};

use super::{Frame, Question, Response};
use crate::CopyReport;

const LEVEL: u64 = 6;

impl Frame {
    /// For a peer whose build has that format level. `None` if the frame means nothing to it.
    pub fn for_build(mut self, level: u64) -> Option<Self> {
        if level.min(Build::this().level) > LEVEL {
            return Some(self);
        }
        self.edit_change(|change| match change {
            Change::Deliver(it) => Change::DeliverAtLevelSix(it.map_origins(drop).into()),
            other => other,
        });
        Some(match self {
            Self::ToStandIn(id, it) => Self::ToStandInAtLevelSix(id, LevelSixRequest::of(it)?),
            Self::FromStandIn(id, it) => Self::FromStandInAtLevelSix(id, LevelSixAnswer::of(it)?),
            Self::Respond(number, Response::Report(mut report)) => {
                for copy in report.copies.values_mut() {
                    if let CopyReport::Open(status) = copy
                        && let Some(waiting) = &mut status.waiting
                        && waiting.reason as u8 > WaitReason::NoThirdDisk as u8
                    {
                        waiting.reason = WaitReason::NoThirdDisk;
                    }
                }
                Self::Respond(number, Response::Report(report))
            }
            other => other,
        })
    }

    /// Leaves none of the older forms.
    pub(super) fn into_current(mut self) -> Self {
        self.edit_change(|change| match change {
            Change::DeliverAtLevelSix(it) => {
                Change::Deliver(it.map_origins(|()| Default::default()).into())
            }
            other => other,
        });
        match self {
            Self::ToStandInAtLevelSix(id, request) => Self::ToStandIn(id, request.into()),
            Self::FromStandInAtLevelSix(id, answer) => Self::FromStandIn(id, answer.into()),
            other => other,
        }
    }

    fn edit_change(&mut self, edit: impl FnOnce(Change) -> Change) {
        if let Self::Ask(_, Question::Call(_, call, ..) | Question::Relay(_, _, call, _)) = self
            && let Operation::Change(change @ (Change::Deliver(_) | Change::DeliverAtLevelSix(_))) =
                &mut call.request.operation
        {
            *change = edit(std::mem::replace(change, Change::DeleteAccount));
        }
    }
}
