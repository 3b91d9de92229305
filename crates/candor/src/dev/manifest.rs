//! `cluster.json`, by which scripts and the command line find the nodes.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::Context;
use candor_process::files;
use candor_replica::NodeId;
use serde::{Deserialize, Serialize};

use crate::cli::client::Client;

const FILE: &str = "cluster.json";

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub nodes: Vec<NodeEntry>,
    pub admin_token: String,
    /// With `--tls`: the CA of all the nodes' certificates.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ca_file: Option<PathBuf>,
}

#[derive(Serialize, Deserialize)]
pub struct NodeEntry {
    pub id: NodeId,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub site: Option<String>,
    pub pid: u32,
    pub data_dir: PathBuf,
    pub config: PathBuf,
    pub log: PathBuf,
    pub imap: SocketAddr,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub imaps: Option<SocketAddr>,
    pub sieve: Option<SocketAddr>,
    pub pop3: Option<SocketAddr>,
    pub lmtp: SocketAddr,
    pub admin: SocketAddr,
    pub peer: SocketAddr,
    /// Starts the node again, from any working directory.
    pub command: Vec<String>,
}

impl Manifest {
    pub fn load(dir: &Path) -> anyhow::Result<Self> {
        let file = dir.join(FILE);
        let read = || anyhow::Ok(serde_json::from_str(&candor_text::read_settings(&file)?)?);
        read().with_context(|| format!("cannot read {}", file.display()))
    }

    pub fn save(&self, dir: &Path) -> anyhow::Result<()> {
        let file = dir.join(FILE);
        files::replace_private(&file, &(serde_json::to_string_pretty(self)? + "\n"))
            .with_context(|| format!("cannot write {}", file.display()))
    }

    pub fn client(&self) -> anyhow::Result<Client> {
        let addresses = self.nodes.iter().map(|node| node.admin.to_string());
        Client::new(addresses, &self.admin_token, self.ca_file.as_deref())
    }
}
