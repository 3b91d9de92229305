use candor_store::{Epoch, EpochId, Position, Run};
use serde::{Deserialize, Serialize};

use crate::disk_waits::DiskWait;
use crate::{DataFolderId, InstanceId, NotedCommit, Placement, Voters};

/// What a copy says of itself, from memory.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Standing {
    pub instance: InstanceId,
    pub folder: DataFolderId,
    pub promised: Epoch,
    /// The highest version of the assignment that it has seen or logged.
    pub version: u64,
    /// It holds everything that this instance ever acknowledged (I7).
    pub trusted: bool,
    pub disk_works: bool,
    pub disk_lags: bool,
    pub disk_wait: DiskWait,
    pub disk_lies: bool,
    /// Its disk may hold committed records that it could not read at start.
    pub has_unread: bool,
    /// False for a while after it has failed to activate, so that another copy tries.
    pub willing: bool,
    pub is_filling: bool,
    pub has_pending_pages: bool,
    /// Its unbroken log: every uncommitted epoch, and a good many before.
    pub runs: Vec<Run>,
    /// Those of its last epochs, as far as it has committed them.
    pub ids: Vec<EpochId>,
    pub islands: Vec<Run>,
    /// Records before this are no longer to be had from it. See also [`Self::REFILLING`].
    pub log_start: Position,
    pub committed: Position,
    pub known_commit: Position,
    /// What a leader said was committed, however little of that had reached this copy.
    pub told_commit: NotedCommit,
    /// The timeline of its log's end.
    pub timeline: Epoch,
    /// The latest that it knows of.
    pub placement: Placement,
    pub voters: Voters,
}

impl Standing {
    /// The `log_start` of a copy that was empty, and has only a part of the past so far. A released
    /// message can get no further field, and older builds only rank candidates by this one.
    pub const REFILLING: Position = Position(u64::MAX);

    /// Logs compare by last epoch, then by length.
    pub(crate) fn log_end(&self) -> (Epoch, Position) {
        end_of(&self.runs)
    }

    /// Such a copy is no witness of the past, even in the data folder that the record names.
    pub(crate) fn lacks_past(&self) -> bool {
        self.is_empty() || self.log_start == Self::REFILLING
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.log_end().1 == Position::START && self.islands.is_empty()
    }

    /// The epoch in which `known_commit` lies, or the log's last if it lies beyond that.
    pub(crate) fn known_commit_epoch(&self) -> Epoch {
        let run = self.runs.iter().rfind(|run| run.start < self.known_commit);
        run.map_or(Epoch(0), |run| run.epoch)
    }

    /// Whether it holds log that `chain` gave up in a forced activation, or knows of such commits.
    /// `published` is the last published epoch. Before that, the copies that take part in the
    /// activation may still know of them: they kept their evidence when it was ordered.
    pub(crate) fn is_given_up_by(&self, chain: &[Run], published: Epoch) -> bool {
        let is_later = |run: &&Run| run.starts_timeline() && run.epoch > self.log_end().0;
        chain.iter().find(is_later).is_some_and(|forced| {
            let islands = self.islands.iter().map(|island| island.end);
            let has_lost_log = islands.fold(self.known_commit, Position::max) > forced.start;
            self.log_end() > (forced.parent, forced.start)
                || (has_lost_log && forced.epoch <= published)
        })
    }
}

pub(crate) fn end_of(runs: &[Run]) -> (Epoch, Position) {
    (runs.last()).map_or((Epoch(0), Position::START), |last| (last.epoch, last.end))
}

/// How far two logs are the same. One copy writes each epoch, so where they share an epoch they
/// share everything before it, and the shorter one's part of it.
pub fn common_end(ours: &[Run], theirs: &[Run]) -> Position {
    let shared = theirs.iter().rev().find_map(|their| {
        let at = ours
            .binary_search_by_key(&their.epoch, |our| our.epoch)
            .ok()?;
        (ours[at].start == their.start).then(|| ours[at].end.min(their.end))
    });
    shared.unwrap_or(Position::START)
}
