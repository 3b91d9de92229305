//! The body of `POST /v1/faults`.

use std::collections::BTreeMap;

use candor_disk::{DatabaseId, Fault, FileId, FileKind, Filter, Slowness};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "action", rename_all = "kebab-case", deny_unknown_fields)]
pub enum FaultAction {
    /// Replaces the rates that held before.
    Rates {
        rates: BTreeMap<Fault, f64>,
        #[serde(default)]
        files: Vec<FileName>,
        #[serde(default)]
        databases: Vec<DatabaseId>,
    },
    /// Replaces the slowness that held before.
    Slow(Slowness),
    /// Ends rates, scripts and slowness, and lets held-back writes land. The damage stays.
    Clear {},
    Script {
        fault: Fault,
        database: DatabaseId,
        file: FileName,
        page: Option<u32>,
        #[serde(default = "once")]
        times: u64,
    },
    StartCacheFault {
        #[serde(default)]
        files: Vec<FileName>,
        #[serde(default)]
        databases: Vec<DatabaseId>,
    },
    LoseCache {},
    FlipBit {
        database: DatabaseId,
        file: FileName,
        offset: u64,
    },
    Full {
        on: bool,
    },
    DropPageCache {},
}

fn once() -> u64 {
    1
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum FileName {
    Pages,
    Log,
    /// Both files of the flush map
    Map,
    Root,
}

impl FileName {
    pub fn of(kind: FileKind) -> Self {
        match kind {
            FileKind::Pages => Self::Pages,
            FileKind::Log | FileKind::Segment(_) | FileKind::Twin => Self::Log,
            FileKind::MapA | FileKind::MapB => Self::Map,
            FileKind::Root => Self::Root,
        }
    }

    fn kinds(self) -> impl Iterator<Item = FileKind> {
        (FileKind::ALL.into_iter()).filter(move |&kind| Self::of(kind) == self)
    }

    pub fn in_database(self, database: DatabaseId) -> impl Iterator<Item = FileId> {
        self.kinds().map(move |kind| FileId { database, kind })
    }

    pub fn filter(names: &[Self], databases: Vec<DatabaseId>) -> Filter {
        let kinds = names.iter().flat_map(|name| name.kinds()).collect();
        Filter { kinds, databases }
    }
}

impl std::fmt::Display for FileName {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(f)
    }
}
