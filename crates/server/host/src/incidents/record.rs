//! What is kept about one fault.

use std::collections::BTreeMap;
use std::sync::Arc;

use candor_disk::{DatabaseId, FileId, FileKind};
use candor_replica::{Incident, NodeId};
use candor_store::{Damage, Finding, PageId};
use jiff::Timestamp;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// All in words and plain numbers, so that a record outlives the types that it was made from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IncidentRecord {
    pub time: Timestamp,
    pub node: NodeId,
    /// The data folder.
    pub disk: String,
    pub database: DatabaseId,
    pub file: String,
    /// `None` for the log, the map and the root. Their records tell of the finding alone.
    pub page: Option<PageId>,
    pub offset: u64,
    pub kind: String,
    /// A version, as `epoch:position`.
    pub expected: Option<String>,
    /// Known only if an intact page lay there.
    pub found: Option<String>,
    /// `None` if no source had the page. A second record follows once one has, or it is given up.
    pub source: Option<String>,
    pub refused: Vec<RefusedSource>,
    pub took_ms: u64,
    /// Only for the kinds `forced` and `diverged`, which concern a whole copy.
    #[serde(default)]
    pub detail: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RefusedSource {
    pub node: NodeId,
    pub why: String,
}

/// Whose disk it is.
pub(super) struct Origin {
    pub node: NodeId,
    pub disk: String,
    /// For the copies that lie on another.
    pub disks: DiskPaths,
}

pub(super) type DiskPaths = Arc<Mutex<BTreeMap<DatabaseId, String>>>;

impl Origin {
    pub fn incident(&self, time: Timestamp, incident: &Incident) -> IncidentRecord {
        let fault = &incident.fault;
        let refused = incident.refused.iter().map(|(&node, why)| RefusedSource {
            node,
            why: why.to_string(),
        });
        IncidentRecord {
            page: Some(fault.page),
            expected: Some(fault.expected.to_string()),
            source: match incident.is_given_up {
                true => Some("nowhere: GIVEN UP".into()),
                false => incident.source.map(|source| source.to_string()),
            },
            refused: refused.collect(),
            took_ms: incident.took.as_millis() as u64,
            ..self.damage(time, fault.file, fault.page.offset(), &fault.damage)
        }
    }

    pub fn finding(&self, time: Timestamp, finding: &Finding) -> IncidentRecord {
        self.damage(time, finding.file, finding.offset, &finding.damage)
    }

    pub fn data_loss(
        &self,
        time: Timestamp,
        database: DatabaseId,
        kind: &str,
        detail: String,
    ) -> IncidentRecord {
        let log = FileId {
            database,
            kind: FileKind::Log,
        };
        IncidentRecord {
            kind: kind.into(),
            detail: Some(detail),
            ..self.damage(time, log, 0, &Damage::Truncated)
        }
    }

    fn damage(
        &self,
        time: Timestamp,
        file: FileId,
        offset: u64,
        damage: &Damage,
    ) -> IncidentRecord {
        let (kind, found) = match damage {
            Damage::Blank => ("blank", None),
            Damage::Truncated => ("truncated", None),
            Damage::Corrupt => ("corrupt", None),
            Damage::Foreign => ("foreign", None),
            Damage::Misplaced => ("misplaced", None),
            Damage::UnknownFormat { .. } => ("unknown-format", None),
            Damage::Stale { found } => ("stale", Some(found)),
            Damage::Ahead { found } => ("ahead", Some(found)),
            Damage::OtherHistory => ("other-history", None),
            Damage::Leftover => ("leftover", None),
            Damage::Interrupted => ("interrupted", None),
            Damage::Unreadable(_) => ("unreadable", None),
        };
        IncidentRecord {
            time,
            node: self.node,
            disk: (self.disks.lock().get(&file.database))
                .unwrap_or(&self.disk)
                .clone(),
            database: file.database,
            file: match file.kind {
                FileKind::Segment(name) => name.to_string(),
                kind => kind.name().into(),
            },
            page: None,
            offset,
            kind: kind.into(),
            expected: None,
            found: found.map(ToString::to_string),
            source: None,
            refused: Vec::new(),
            took_ms: 0,
            detail: None,
        }
    }
}
