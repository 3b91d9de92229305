//! What a copy and a stand-in say to each other. Any of it may be lost, and is then repeated.

use std::ops::Range;

use bytes::Bytes;
use candor_store::{Epoch, Lsn, Position, Run};
use serde::{Deserialize, Serialize};

use super::{Need, Release};
use crate::{DataFolderId, InstanceId};

/// From a copy to a node's [`crate::StandIn`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ToStandIn(pub(crate) Request);

/// From a node's [`crate::StandIn`] to a copy, with the data folder that it speaks of. Release 0.5.0 names none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FromStandIn(pub(crate) Answer, pub(crate) Option<DataFolderId>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    Save {
        active: (Epoch, InstanceId),
        records: Vec<Bytes>,
        /// The older half may go, if there is no room for these.
        may_give_way: bool,
    },
    /// After it has refused records. The position needs no new block of the disk.
    SaveCommit {
        active: (Epoch, InstanceId),
        commit: Position,
    },
    /// Asks what it holds. From then on it saves nothing for the actives of the epochs in `fence`.
    Tell {
        /// Comes back with the answer. The epoch is the one claimed, or zero before a claim.
        asker: (Epoch, InstanceId),
        fence: Range<Epoch>,
    },
    Fetch(Lsn),
    /// For a rebuild, which goes backwards. So it wants the records around this one.
    Lend(Lsn),
    Release(Release),
    /// Why the log cannot be released yet.
    Keep(Need),
    /// For a guarantor's echo.
    Probe {
        active: (Epoch, InstanceId),
        probe: u64,
    },
    /// Asks for its data folder.
    Greet,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Answer {
    Saved {
        active: (Epoch, InstanceId),
        /// `None` if it could not save the records, or would not.
        range: Option<Range<Position>>,
        /// The stand-in's own, unless it has been fenced.
        instance: Option<InstanceId>,
    },
    SavedCommit {
        active: (Epoch, InstanceId),
        /// `None` if it could not.
        commit: Option<Position>,
    },
    Holds {
        asker: (Epoch, InstanceId),
        holding: Holding,
    },
    /// No records means that it cannot produce the one at `from`.
    Log {
        from: Position,
        records: Vec<Bytes>,
    },
    Lent(Vec<Bytes>),
    /// Asks for a [`Request::Release`], or else a [`Request::Keep`], if that would change anything.
    StillHolds {
        /// From its first record to the end of its last.
        log: Range<Position>,
        /// A release from here on would empty a file.
        first_end: Lsn,
        need: Need,
        /// Its room is nearly used up.
        is_full: bool,
    },
    Echo {
        active: (Epoch, InstanceId),
        probe: u64,
        instance: Option<InstanceId>,
    },
    Greeted,
}

impl ToStandIn {
    pub fn is_release(&self) -> bool {
        matches!(self.0, Request::Release(_))
    }

    /// Whether an activation takes its answer for all that the node has.
    pub fn is_inquiry(&self) -> bool {
        matches!(self.0, Request::Tell { .. } | Request::Fetch(_))
    }

    /// The records that it carries.
    pub fn records_mut(&mut self) -> &mut [Bytes] {
        match &mut self.0 {
            Request::Save { records, .. } => records,
            _ => &mut [],
        }
    }
}

/// The log that a stand-in has.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Holding {
    pub runs: Vec<Run>,
    /// For each epoch, the highest commit position that its records carry, and those that it has kept.
    pub commits: Vec<Lsn>,
    pub instance: InstanceId,
    /// The end of the last record that this instance has saved, whatever its files show now.
    pub saved_since_start: Lsn,
    /// The receiver takes it from the [`FromStandIn`].
    #[serde(skip)]
    pub folder: Option<DataFolderId>,
}

impl Holding {
    /// Joins the runs that touch or overlap. Each comes with its highest commit position.
    pub(super) fn of(parts: impl Iterator<Item = (Run, Lsn)>) -> Self {
        let mut parts = Vec::from_iter(parts);
        parts.sort_by_key(|(run, _)| (run.epoch, run.start));
        let mut holding = Self::default();
        for (run, commit) in parts {
            match holding.runs.last_mut() {
                Some(last) if last.epoch == run.epoch && run.start <= last.end => {
                    last.end = last.end.max(run.end);
                }
                _ => holding.runs.push(run),
            }
            match holding.commits.last_mut() {
                Some(last) if last.epoch == commit.epoch => *last = commit.max(*last),
                _ => holding.commits.push(commit),
            }
        }
        holding
    }
}
