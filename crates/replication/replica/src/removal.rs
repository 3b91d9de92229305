//! When a node runs a copy, and when it may delete a copy's files (I9, I11).
//!
//! Each step to a deletion needs the value that the one before has made:
//!
//! | the node | and has |
//! |---|---|
//! | reads the record, and asks its active how it is | a [`Clearance`] |
//! | closes the files, and asks the active for its history | a [`Verdict`] |
//! | looks which folder is at their path now | what a [`SpareProof`] lets it delete |
//!
//! Their pages must have been read right elsewhere too. A copy that has moved to another node asks
//! for that itself (`dismissed`). For the files that a copy has left on another disk, the node verifies that copy.

use candor_disk::{DatabaseId, Disk, FileId, FileKind};
use candor_store::sabotage::Sabotage;
use candor_store::{LogPoint, Store};

use crate::{Assignment, CopyStatus, DataFolderId, EpochHistory, NodeId, Placement, RoleName};

/// What a node does before it opens a database's copy.
pub struct OpeningPlan {
    pub save_first: Option<Placement>,
    /// With the placement that the copy starts from. `None` if the node has no copy to run.
    pub run: Option<Placement>,
}

impl OpeningPlan {
    /// `saved` is what the node's disk has, and `first` is the layout's placement.
    pub fn new(
        me: NodeId,
        (saved, first): (Option<Placement>, Placement),
        record: Option<&Assignment>,
        has_files: bool,
    ) -> Self {
        let is_known = saved.is_some() || first.has_voter(me);
        let saved = saved.unwrap_or(first);
        let is_wanted = saved.runs_on(me, record);
        let save_first = match (is_wanted, is_known) {
            // A joining copy that is cancelled while its node is down must be found again, and removed.
            (true, false) => Some(saved.clone()),
            // A first node with a new disk must learn again that its copy has moved. Otherwise three
            // such nodes and a wiped coordinator would make an empty database.
            (false, true) if saved.number == 0 => record.and_then(|it| saved.successor_in(it)),
            _ => None,
        };
        // Files that are left run as a copy without a voice, until a record dismisses them.
        let run = (is_wanted || has_files).then_some(saved);
        Self { save_first, run }
    }
}

impl Placement {
    /// The record's placement, if a node that has saved this one is to save that.
    pub fn successor_in(&self, record: &Assignment) -> Option<Self> {
        Some(record.placement()).filter(|it| it.number >= self.number.max(1) && it != self)
    }
}

/// What a copy's files hold.
pub enum Contents {
    /// No log, no pages and no segments.
    Nothing,
    Log(LogPoint, EpochHistory),
    /// Their root or map is beyond use, or they are another cluster's.
    Unknown,
}

impl Contents {
    pub fn of(store: &Store) -> Self {
        Self::Log(store.end(), EpochHistory::of(store))
    }

    /// It blocks. A disk that does not tell may hold anything.
    pub fn is_nothing_on(disk: &dyn Disk, database: DatabaseId) -> bool {
        let is_empty = |kind| disk.length(FileId { database, kind }) == Ok(0);
        [FileKind::Log, FileKind::Twin, FileKind::Pages]
            .into_iter()
            .all(is_empty)
            && disk.segments(database).is_ok_and(|it| it.is_empty())
    }
}

/// A copy's files, as they were read.
pub struct ReadFiles {
    pub database: DatabaseId,
    /// Found before they were opened.
    pub folder: DataFolderId,
    pub contents: Contents,
}

/// The database is served without this node's files.
///
/// A record stays published when all its copies are lost, and these files may then be the last.
/// So its active must have said that it serves, lacks no page, and has an acker.
pub struct Clearance {
    record: Assignment,
}

pub enum Verdict {
    Spare(SpareProof),
    /// They may hold mail that the database has given up.
    SetAside,
}

/// The database's present history has all that the files hold.
pub struct SpareProof {
    database: DatabaseId,
    folder: DataFolderId,
}

#[derive(Debug, thiserror::Error)]
#[error("another folder has been mounted there since its files were read")]
pub struct OtherFolder;

impl Clearance {
    /// `record` must have just been read from the coordinator, and `active` is the status that its
    /// active gave after that. An open copy must have said that it [is spare](crate::Replica::is_spare).
    pub fn for_moved_copy(
        me: NodeId,
        saved: &Placement,
        record: Assignment,
        active: &CopyStatus,
    ) -> Option<Self> {
        let is_fed = active.passives.iter().any(|it| it.node == me);
        let is_served = (serves(active, &record) && !is_fed) || Sabotage::DeleteOnOldRecord.is_on();
        (record.dismisses(me, saved) && is_served).then_some(Self { record })
    }

    /// The same, for files that this node's copy has left on another of its disks. `own` is that copy's status.
    pub fn for_old_files(
        me: NodeId,
        own: Option<&CopyStatus>,
        record: Assignment,
        active: &CopyStatus,
    ) -> Option<Self> {
        let is_whole =
            record.hosts().all(|it| it != me) || own.is_some_and(CopyStatus::is_whole_on_disk);
        (is_whole && !record.doubted && serves(active, &record)).then_some(Self { record })
    }

    pub fn record(&self) -> &Assignment {
        &self.record
    }

    /// Whether this node's copy must read every page right, before its old files may go.
    pub fn wants_verification(&self, me: NodeId, contents: &Contents) -> bool {
        self.record.hosts().any(|it| it == me)
            && !matches!(contents, Contents::Nothing)
            && !Sabotage::DeleteLastSource.is_on()
    }

    /// The files must be closed. `kept` is the history that the record's active has told since.
    pub fn judge(&self, files: &ReadFiles, kept: &EpochHistory) -> Verdict {
        let is_spare = match &files.contents {
            Contents::Nothing => true,
            Contents::Log(end, own) => {
                // Without its root and map a log ends where it begins, whatever it holds.
                let was_forced_since = |epoch| self.record.published_epoch.starts_timeline(epoch);
                self.record.has_history_of(*end)
                    && kept.includes(own)
                    && !own.last_epoch().is_some_and(was_forced_since)
            }
            Contents::Unknown => false,
        };
        let (database, folder) = (files.database, files.folder);
        match is_spare {
            true => Verdict::Spare(SpareProof { database, folder }),
            false => Verdict::SetAside,
        }
    }
}

fn serves(active: &CopyStatus, record: &Assignment) -> bool {
    (active.role, active.epoch) == (RoleName::Active, record.epoch)
        && active.pages_pending == 0
        && active.passives.iter().any(|it| it.is_acker)
}

impl SpareProof {
    /// The database whose files may be deleted from `folder`, which is what lies at their path now.
    pub fn database_in(&self, folder: DataFolderId) -> Result<DatabaseId, OtherFolder> {
        match folder == self.folder || Sabotage::DeleteInAnyFolder.is_on() {
            true => Ok(self.database),
            false => Err(OtherFolder),
        }
    }
}

impl CopyStatus {
    /// It has the active's log, on a disk that works.
    pub fn follows(&self) -> bool {
        self.caught_up && self.disk_trouble.is_none()
    }

    pub fn is_whole(&self) -> bool {
        self.follows() && !self.seeding && self.pages_pending == 0
    }

    /// It has also read back all that was repaired or seeded.
    pub fn is_whole_on_disk(&self) -> bool {
        self.is_whole() && self.pages_unconfirmed == 0
    }
}
