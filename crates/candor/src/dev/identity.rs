//! What the first run on a folder fixes for good.

use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, bail};
use candor_cluster::{Layout, StorageSecret};
use candor_config::{COPIES, Keys, NO_STORAGE_SECRET};
use candor_process::files;
use candor_replica::NodeId;
use serde::{Deserialize, Serialize};

use super::Options;

const FILE: &str = "identity.json";
const LOG_MIB: u64 = 64;
const DEFAULT_DATABASES: u32 = 6;

#[derive(Serialize, Deserialize)]
pub struct Identity {
    pub keys: Keys,
    pub nodes: u16,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    racks: Option<u16>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    sites: Option<u16>,
    pub databases: u32,
    #[serde(default = "usual_log_mib")]
    pub log_mib: u64,
    /// A restore leaves it to the first run.
    uses_etcd: Option<bool>,
    /// The archive that it was restored from, if that has cold mail.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub former_holder: Option<String>,
}

fn usual_log_mib() -> u64 {
    LOG_MIB
}

impl Identity {
    pub fn restored(keys: Keys, nodes: u16, databases: u32, log_bytes: u64) -> Self {
        Self {
            keys,
            nodes,
            databases,
            log_mib: log_bytes >> 20,
            racks: None,
            sites: None,
            uses_etcd: None,
            former_holder: None,
        }
    }

    pub fn layout(&self) -> Layout {
        Layout {
            cluster_id: self.keys.cluster_id,
            added: Default::default(),
            secret_fingerprint: StorageSecret(self.keys.storage_secret).fingerprint(),
            nodes: (1..=self.nodes.into()).map(NodeId).collect(),
            databases: self.databases,
            racks: Default::default(),
            log_bytes: self.log_mib << 20,
        }
    }

    pub fn load_or_invent(dir: &Path, options: &Options) -> anyhow::Result<Self> {
        if options
            .nodes
            .is_some_and(|nodes| usize::from(nodes) < COPIES)
        {
            bail!("--nodes must be at least {COPIES}, one for each copy of a database");
        }
        let file = dir.join(FILE);
        let unreadable = || format!("cannot read {}", file.display());
        let text = match candor_text::read_settings(&file) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Self::invent(options),
            text => text.with_context(unreadable)?,
        };
        let json: serde_json::Value = serde_json::from_str(&text).with_context(unreadable)?;
        if json["keys"]["storage_secret"].is_null() {
            bail!("{}: {NO_STORAGE_SECRET}", file.display());
        }
        let mut stored: Self = serde_json::from_value(json).with_context(unreadable)?;
        stored.uses_etcd.get_or_insert(!options.etcd.is_empty());
        match stored.conflict(options) {
            None => Ok(stored),
            Some(how) => bail!(
                "the cluster in {} was created {how}, and that cannot change. \
                 Use another --dir for a new cluster",
                dir.display()
            ),
        }
    }

    pub fn save(&self, dir: &Path) -> anyhow::Result<()> {
        let file = dir.join(FILE);
        files::replace_private(&file, &serde_json::to_string_pretty(self)?)
            .with_context(|| format!("cannot write {}", file.display()))
    }

    pub fn replace_token(dir: &Path, token: &str) -> anyhow::Result<()> {
        let mut stored: Self = serde_json::from_str(&candor_text::read_settings(&dir.join(FILE))?)?;
        stored.keys.admin_token = token.into();
        stored.save(dir)
    }

    pub fn rack_of(&self, node: NodeId) -> Option<String> {
        Some(format!("rack{}", self.group_of(node, self.racks?)))
    }

    pub fn site_of(&self, node: NodeId) -> Option<String> {
        Some(format!("site{}", self.group_of(node, self.sites?)))
    }

    /// From 1, if neighbours share one of so many groups.
    fn group_of(&self, node: NodeId, groups: u16) -> u32 {
        (node.0 - 1) * u32::from(groups) / u32::from(self.nodes) + 1
    }

    fn invent(options: &Options) -> anyhow::Result<Self> {
        let nodes = options.nodes.unwrap_or(COPIES as u16);
        if (options.racks).is_some_and(|racks| !(COPIES as u16..=nodes).contains(&racks)) {
            bail!("--racks must be at least {COPIES}, one for each copy, and at most --nodes");
        }
        if (options.sites).is_some_and(|sites| !(1..=nodes).contains(&sites)) {
            bail!("--sites must be at least 1, and at most --nodes");
        }
        Ok(Self {
            keys: Keys::generate(),
            nodes,
            racks: options.racks,
            sites: options.sites,
            databases: options.databases.unwrap_or(DEFAULT_DATABASES),
            log_mib: LOG_MIB,
            former_holder: None,
            uses_etcd: Some(!options.etcd.is_empty()),
        })
    }

    fn conflict(&self, options: &Options) -> Option<String> {
        if options.nodes.is_some_and(|nodes| nodes != self.nodes) {
            return Some(format!("with --nodes {}", self.nodes));
        }
        for (name, given, stored) in [
            ("--racks", options.racks, self.racks),
            ("--sites", options.sites, self.sites),
        ] {
            if given.is_some() && given != stored {
                let with = stored.map(|number| format!("with {name} {number}"));
                return Some(with.unwrap_or(format!("without {name}")));
            }
        }
        if (options.databases).is_some_and(|databases| databases != self.databases) {
            return Some(format!("with --databases {}", self.databases));
        }
        match (self.uses_etcd, options.etcd.is_empty()) {
            (Some(true), true) => Some("with --etcd".into()),
            (Some(false), false) => Some("without --etcd".into()),
            _ => None,
        }
    }
}
