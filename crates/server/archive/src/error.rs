use candor_disk::{DatabaseId, DiskError};
use candor_store::{PageId, Position};
use serde::{Deserialize, Serialize};

use crate::UnixMs;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Flaw {
    #[error("is missing")]
    Missing,
    #[error("is cut short")]
    CutShort,
    /// Each object has a key of its own, so these cannot be told apart.
    #[error("was altered, or holds what belongs to another object or cluster")]
    Altered,
    /// It is authentic, so a program has made a mistake, or a cluster was cloned.
    #[error("does not hold what its name or the index says")]
    Inconsistent,
    /// The store may get it back, so this never proves that a page is lost.
    #[error("cannot be read, though other objects can")]
    Unreadable,
}

/// An object that cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("the archive's object {object} {flaw}")]
pub struct Damaged {
    pub object: String,
    pub flaw: Flaw,
}

/// Why a restore cannot be sure to hold just what was asked for.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Obstacle {
    #[error(transparent)]
    Damaged(#[from] Damaged),
    #[error("a clock was wrong: the log's times go from {0} back to {1}")]
    Clock(UnixMs, UnixMs),
    #[error(
        "some changes are only known to be from before {0}, since they were made by an earlier \
         release or without [archive]"
    )]
    Undated(UnixMs),
    #[error(
        "the database was forced on, and the archive has neither a page set from then nor all the log"
    )]
    Forced,
    #[error("the archive is known to be complete only up to {0}")]
    Incomplete(UnixMs),
}

/// Why what lies at the URL is not this cluster's to write to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Mismatch {
    #[error("the coordinator has not yet told this node which archive is the cluster's")]
    OwnerUnknown,
    #[error(
        "no archive has been begun there. If it is a folder, check that it is mounted. Then run \
         `candor archive begin`"
    )]
    NotBegun,
    #[error(
        "an earlier release wrote what is there, and nothing tells whose it is. If \
         it is this cluster's archive, and this is no copy of the cluster, run `candor archive claim`"
    )]
    Unlabelled,
    #[error(
        "the cluster's archive is not there. Is the folder mounted? If that archive is gone for \
         good, run `candor archive begin --anew`"
    )]
    Missing,
    #[error(
        "another archive is there than the one that the cluster had. Is the folder mounted? To go \
         on with what is there, run `candor archive resume`"
    )]
    OtherArchive,
    #[error(
        "what is there lacks the last uploads, so it is an older copy of the archive. Is the \
         folder mounted? To go on with it, run `candor archive resume`"
    )]
    OlderCopy,
    #[error(
        "the archive was claimed under another coordinator, or before this one was restored. If \
         this is a copy of a cluster, give it another archive or none. Otherwise run \
         `candor archive claim`"
    )]
    OtherOwner,
    #[error(
        "the archive is that of a cluster with this id and another peer_secret. If this is a copy \
         of that cluster, give it another archive or none. If the secret has been changed, run \
         `candor archive claim`"
    )]
    OtherSecret,
    #[error(
        "another running node writes there as this one, so one of the two is in a copy of the \
         cluster. Give the copy another archive or none. Only if this is the original, then run \
         `candor archive resume`"
    )]
    Twin,
    #[error(
        "most other nodes that are up do not find there what this one writes. Is the folder \
         mounted, and the same on every node?"
    )]
    NotShared,
}

impl Flaw {
    pub(crate) fn of(self, object: &str) -> Damaged {
        let object = object.to_owned();
        Damaged { object, flaw: self }
    }
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum ArchiveError {
    #[error("{0} is no archive URL. Expected file:///folder or s3://bucket/prefix")]
    BadUrl(String),
    #[error("cannot use the archive at {url}: {cause}")]
    Unavailable { url: String, cause: String },
    #[error(transparent)]
    Damaged(#[from] Damaged),
    #[error("the archive at {0} was written with another key. Nothing was changed")]
    WrongKey(String),
    #[error("the archive at {0} is encrypted, and no key was given. Nothing was changed")]
    NeedsKey(String),
    #[error("the archive at {url} has format {found}, which this program cannot read")]
    Format { url: String, found: u32 },
    #[error(
        "the archive at {url} belongs to another cluster ({cluster}), so nothing is written to it. \
         Give each cluster a folder or prefix of its own"
    )]
    OtherCluster { url: String, cluster: String },
    #[error("nothing is archived to {url}, since {reason}")]
    NotOurs { url: String, reason: Mismatch },
    #[error("there is no archive at {0}")]
    Empty(String),
    #[error("{problem}. Choose one with --history: {}", histories.join(", "))]
    WhichHistory {
        problem: &'static str,
        histories: Vec<String>,
    },
    #[error(
        "the archive holds log of database {0} that the database does not have, so nothing is \
         added to it. Does a clone of this cluster write there too? Stop that, and run \
         `candor archive resume`"
    )]
    Diverged(DatabaseId),
    #[error(
        "the archive holds database {0}, which this cluster does not have, and a restore would take \
         accounts from it. Has a clone of this cluster written there? Stop that, and run `candor archive resume`"
    )]
    ForeignDatabase(DatabaseId),
    #[error("the archive has nothing of database {database} from that time{}", since(*.earliest))]
    NoRestorePoint {
        database: DatabaseId,
        earliest: Option<UnixMs>,
    },
    #[error(
        "{cause}. Database {database} can be restored as it was at {whole_until}, which gives up \
         what was saved later"
    )]
    LogEnds {
        database: DatabaseId,
        whole_until: UnixMs,
        cause: Obstacle,
    },
    #[error("the archive lacks {count} pages of database {database}, such as page {first}{cause}")]
    PagesLost {
        database: DatabaseId,
        count: usize,
        first: PageId,
        /// Empty, or a colon and the damaged objects.
        cause: String,
    },
    #[error("no copy of database {0} could supply its log at {1}")]
    LogUnreadable(DatabaseId, Position),
    #[error("this copy is closed, or another does the archiving")]
    NotUploading,
    #[error("the archive has no remnant of that name: see `candor archive remnants`")]
    NoSuchRemnant,
    #[error("a running cluster writes to that history. Stop it first")]
    HistoryInUse,
    #[error("{0}")]
    Stalled(String),
    #[error(transparent)]
    Disk(#[from] DiskError),
}

impl ArchiveError {
    /// It says nothing about what the archive holds.
    pub fn is_outage(&self) -> bool {
        matches!(self, Self::Unavailable { .. })
    }
}

fn since(earliest: Option<UnixMs>) -> String {
    earliest.map_or(String::new(), |time| format!(". It goes back to {time}"))
}

/// Tells an object that is damaged from an archive that cannot be reached.
pub(crate) fn damage<T>(result: crate::Result<T>) -> crate::Result<Result<T, Damaged>> {
    match result {
        Ok(value) => Ok(Ok(value)),
        Err(ArchiveError::Damaged(damaged)) => Ok(Err(damaged)),
        Err(error) => Err(error),
    }
}
