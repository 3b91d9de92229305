//! One thing that is wrong, or worth knowing.

use candor_disk::DatabaseId;
use candor_host::DiskNumber;
use candor_replica::NodeId;
use serde::{Deserialize, Serialize};

#[derive(Debug, Serialize, Deserialize)]
pub struct Problem {
    pub kind: ProblemKind,
    pub severity: Severity,
    pub node: Option<NodeId>,
    /// If it is set, `text` begins with the disk's name and a colon.
    pub disk: Option<DiskNumber>,
    pub databases: Vec<DatabaseId>,
    pub text: String,
}

/// The worst comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// Mail waits, or is in danger.
    Critical,
    Attention,
    /// It does not change the verdict.
    Note,
}

/// Among problems of one severity, this is their order: causes come before their effects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProblemKind {
    Coordinator,
    SiteDown,
    NodeDown,
    NodeSuspected,
    NoVote,
    DiskFull,
    DiskFault,
    DiskLies,
    LostPages,
    RejectedPages,
    BadPages,
    KeptLog,
    LogHoles,
    Sweeping,
    ReadPath,
    DatabaseOffline,
    LastResort,
    ShortOfRoom,
    TwoDisks,
    Quarantine,
    InternalError,
    AccountsInDoubt,
    Diverged,
    SetAside,
    CopyUnhealthy,
    SiteLoss,
    Move,
    OldCopies,
    Archive,
    Cold,
    Growth,
    OauthKeys,
    /// One that only a later release knows.
    #[serde(other)]
    Other,
}

impl Problem {
    pub(super) fn new(severity: Severity, kind: ProblemKind, text: impl Into<String>) -> Self {
        Self {
            kind,
            severity,
            node: None,
            disk: None,
            databases: Vec::new(),
            text: text.into(),
        }
    }

    pub(super) fn on(self, node: NodeId) -> Self {
        let node = Some(node);
        Self { node, ..self }
    }

    pub(super) fn of(mut self, databases: impl IntoIterator<Item = DatabaseId>) -> Self {
        self.databases.extend(databases);
        self
    }
}
