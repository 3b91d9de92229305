//! A stand-in's messages as release 0.5.0 exchanges them. They are used only on links to such a node.
//!
//! What that release does not know is not sent, which is the same as a lost message.

use std::ops::Range;

use bytes::Bytes;
use candor_store::{Epoch, Lsn, Position, Run};
use serde::{Deserialize, Serialize};

use super::{Answer, FromStandIn, Holding, Need, Release, Request, ToStandIn};
use crate::InstanceId;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LevelSixRequest {
    Save {
        active: (Epoch, InstanceId),
        records: Vec<Bytes>,
    },
    Tell {
        asker: (Epoch, InstanceId),
        fence: Range<Epoch>,
    },
    Fetch(Lsn),
    Release(Lsn),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LevelSixAnswer {
    Saved {
        active: (Epoch, InstanceId),
        range: Option<Range<Position>>,
    },
    Holds {
        asker: (Epoch, InstanceId),
        runs: Vec<Run>,
        commits: Vec<Lsn>,
    },
    Log {
        from: Position,
        records: Vec<Bytes>,
    },
    StillHolds,
}

impl LevelSixRequest {
    pub fn of(ToStandIn(request): ToStandIn) -> Option<Self> {
        match request {
            Request::Save {
                active, records, ..
            } => Some(Self::Save { active, records }),
            Request::Tell { asker, fence } => Some(Self::Tell { asker, fence }),
            Request::Fetch(wanted) => Some(Self::Fetch(wanted)),
            Request::Release(release) => Some(Self::Release(release.point)),
            Request::SaveCommit { .. }
            | Request::Lend(_)
            | Request::Keep(_)
            | Request::Probe { .. }
            | Request::Greet => None,
        }
    }

    /// The records that it carries.
    pub fn records_mut(&mut self) -> &mut [Bytes] {
        match self {
            Self::Save { records, .. } => records,
            _ => &mut [],
        }
    }
}

impl From<LevelSixRequest> for ToStandIn {
    fn from(request: LevelSixRequest) -> Self {
        Self(match request {
            LevelSixRequest::Save { active, records } => Request::Save {
                active,
                records,
                may_give_way: false,
            },
            LevelSixRequest::Tell { asker, fence } => Request::Tell { asker, fence },
            LevelSixRequest::Fetch(wanted) => Request::Fetch(wanted),
            LevelSixRequest::Release(point) => Request::Release(Release::up_to(point)),
        })
    }
}

impl LevelSixAnswer {
    pub fn of(FromStandIn(answer, _): FromStandIn) -> Option<Self> {
        match answer {
            Answer::Saved { active, range, .. } => Some(Self::Saved { active, range }),
            Answer::Holds { asker, holding } => Some(Self::Holds {
                asker,
                runs: holding.runs,
                commits: holding.commits,
            }),
            Answer::Log { from, records } => Some(Self::Log { from, records }),
            Answer::StillHolds { .. } => Some(Self::StillHolds),
            Answer::SavedCommit { .. }
            | Answer::Lent(_)
            | Answer::Echo { .. }
            | Answer::Greeted => None,
        }
    }
}

impl From<LevelSixAnswer> for FromStandIn {
    fn from(answer: LevelSixAnswer) -> Self {
        let answer = match answer {
            LevelSixAnswer::Saved { active, range } => Answer::Saved {
                active,
                range,
                instance: None,
            },
            LevelSixAnswer::Holds {
                asker,
                runs,
                commits,
            } => Answer::Holds {
                asker,
                holding: Holding {
                    runs,
                    commits,
                    ..Holding::default()
                },
            },
            LevelSixAnswer::Log { from, records } => Answer::Log { from, records },
            // It does not say which log it has, so no page is given up while it has any.
            LevelSixAnswer::StillHolds => Answer::StillHolds {
                log: Position(0)..Position(u64::MAX),
                first_end: Lsn::default(),
                need: Need::Passing,
                is_full: false,
            },
        };
        Self(answer, None)
    }
}
