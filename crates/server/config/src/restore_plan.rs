//! The file in a new node's data folder that has it restore its copies from an archive.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use candor_archive::{RestoreBounds, UnixMs};
use candor_cluster::AddedDatabase;
use candor_cluster::ValidityMarks;
use candor_disk::DatabaseId;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RestorePlan {
    /// The id of the new cluster.
    #[serde(with = "hex")]
    pub cluster: [u8; 16],
    pub url: String,
    pub key_file: Option<PathBuf>,
    /// The id of the archived cluster.
    pub history: String,
    /// By default, the latest.
    pub at_unix_ms: Option<UnixMs>,
    #[serde(default)]
    pub bounds: RestoreBounds,
    pub accept_data_loss: bool,
    #[serde(default, skip_serializing_if = "ValidityMarks::is_empty")]
    pub validities: ValidityMarks,
    /// Those that the archived cluster had grown by.
    pub added_databases: Vec<AddedDatabase>,
    /// Those of them that did not exist yet at that time.
    pub left_empty: BTreeSet<DatabaseId>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_had_holds: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_had_domain_limits: bool,
    /// The format level at which the new cluster starts. Zero is that of the build.
    #[serde(default)]
    pub level: u64,
    /// Release 0.5.0 wrote this into its plans.
    #[serde(default, skip_serializing)]
    pub has_every_order: serde::de::IgnoredAny,
}

impl RestorePlan {
    pub const FILE: &str = "restore.json";

    pub fn load(data_folder: &Path, cluster: [u8; 16]) -> anyhow::Result<Option<Self>> {
        let file = data_folder.join(Self::FILE);
        let unreadable = || format!("cannot read {}", file.display());
        let text = match candor_text::read_settings(&file) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            text => text.with_context(unreadable)?,
        };
        let plan: Self = serde_json::from_str(&text).with_context(unreadable)?;
        ensure!(
            plan.cluster == cluster,
            "{} is another cluster's. Use the one that `candor init` wrote with this config",
            file.display()
        );
        Ok(Some(plan))
    }
}
