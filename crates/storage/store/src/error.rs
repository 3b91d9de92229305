use candor_disk::{Cause, DatabaseId, DiskError, FileId};

use crate::envelope::FORMAT;
use crate::{Epoch, Lsn, PageId, Position};

/// What is wrong with a page, a log record, a map frame or a root.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Damage {
    #[error("it is blank: the write was lost")]
    Blank,
    #[error("the file ends before it")]
    Truncated,
    #[error("its checksum does not match: it is torn or corrupt")]
    Corrupt,
    #[error("it belongs to another database, or was written with another `storage_secret`")]
    Foreign,
    #[error("it belongs in another place: a write was misdirected")]
    Misplaced,
    #[error(
        "it has format {found}, but this program reads format {FORMAT}; run the Candor that wrote it"
    )]
    UnknownFormat { found: u32 },
    #[error("it holds the older version {found}: a write was lost")]
    Stale { found: Lsn },
    #[error("it holds version {found}, which this copy's log lacks: the log's tail was lost")]
    Ahead { found: Lsn },
    #[error("it has the right version but other content: it comes from another history")]
    OtherHistory,
    #[error("it is left over from before: a write was lost")]
    Leftover,
    #[error("the log's last write is not all there: the power failed during it, or the disk lied")]
    Interrupted,
    #[error("it cannot be read: {0}")]
    Unreadable(Cause),
}

impl Damage {
    /// False for what a sound disk can leave behind when its power fails.
    pub fn proves_a_fault(&self) -> bool {
        *self != Self::Interrupted
    }
}

/// Damage, and where it is.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{file} is damaged at byte {offset}: {damage}")]
pub struct Finding {
    pub file: FileId,
    pub offset: u64,
    pub damage: Damage,
}

impl Finding {
    /// Unlike other damage, this says nothing about what the disk holds.
    pub fn is_read_error(&self) -> bool {
        matches!(self.damage, Damage::Unreadable(_))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("page {page} of {file} should have version {expected}, but {damage}")]
pub struct PageFault {
    pub file: FileId,
    pub page: PageId,
    pub expected: Lsn,
    pub damage: Damage,
}

/// Why a copy cannot be opened, or has stopped.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    #[error(transparent)]
    Disk(#[from] DiskError),
    #[error(transparent)]
    Damaged(#[from] Finding),
    #[error(
        "{file} has format {found}, but this program reads format {FORMAT}. Nothing was changed; \
         run the Candor that wrote it"
    )]
    Format { file: FileId, found: u32 },
    #[error("{0}. Nothing there was changed, and it will be read again; check the disk")]
    Unread(Finding),
    #[error("there is no copy of database {0} on this disk")]
    Absent(DatabaseId),
    #[error("{file} has pages of {found} bytes, which this program cannot use")]
    PageSize { file: FileId, found: u32 },
    #[error("a log of {0} bytes is too small or too large, or not a whole number of blocks")]
    LogSize(u64),
    #[error(
        "database {database}: the flush map in memory disagrees with the log at {position}. \
         The copy has stopped; suspect this server's memory"
    )]
    MapDiverged {
        database: DatabaseId,
        position: Position,
    },
    #[error("the database no longer has a copy on this node")]
    Moved,
    #[error(
        "this copy's log, which ends at {end} in epoch {epoch}, holds changes that database \
         {database} does not have"
    )]
    Diverged {
        database: DatabaseId,
        epoch: Epoch,
        end: Position,
    },
}

/// Why the log refused a change. Nothing has happened.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LogError {
    #[error("the copy has no room for more log until its writes catch up")]
    NoRoom,
    #[error("record {record} does not continue the log, which ends at {end}")]
    DoesNotFollow { record: Lsn, end: Position },
    #[error("epoch {0} is not above the log's")]
    OldEpoch(Epoch),
    #[error("the log ends at {end}, but was committed up to {committed}; only a peer has the rest")]
    LostTail { end: Position, committed: Position },
    #[error("the log cannot be cut at {0}, which is committed or inside a record")]
    BadCut(Position),
    #[error("the copy is leading, or has failed")]
    NotFollowing,
    #[error("the copy is following, or has failed")]
    NotLeading,
}
