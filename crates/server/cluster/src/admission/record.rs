//! What the coordinator holds for each node.

use std::fmt;
use std::net::SocketAddr;

use candor_replica::DataFolderId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRecord {
    /// Of its peer port.
    pub address: SocketAddr,
    /// Starts at 1, and rises whenever the last process is shut out without being known to be dead.
    pub generation: u64,
    /// None between a move and the first start at the new address.
    pub process: Option<Process>,
    /// Another process has the same address. The recorded one clears this to show that it is alive.
    pub challenged: bool,
    #[serde(default)]
    pub folders: FolderHistory,
}

/// Whether an earlier process had another data folder, which the present one cannot search.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FolderHistory {
    /// Release 0.4.0 has written the record, and it notes no change of folder.
    #[default]
    Unknown,
    Unchanged,
    Changed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process {
    pub host: String,
    pub pid: u32,
    pub data_dir: String,
    pub folder: DataFolderId,
    /// Names its peer port on one running kernel. Only one process can listen there, so a later
    /// process with the same key knows that this one is dead.
    pub port_key: u64,
    /// The same for its lock on the data folder.
    pub folder_key: u64,
}

impl NodeRecord {
    /// The record after an operator has said that the node is now at `address`.
    pub fn moved(last: Option<&Self>, address: SocketAddr) -> Self {
        match last {
            Some(last) if last.address == address => last.clone(),
            _ => Self {
                address,
                generation: last.map_or(0, |last| last.generation).saturating_add(1),
                process: None,
                challenged: false,
                // The id of its folder is dropped with the process.
                folders: last.map_or(FolderHistory::Unchanged, |_| FolderHistory::Changed),
            },
        }
    }
}

impl fmt::Display for NodeRecord {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.address)?;
        match &self.process {
            Some(it) => write!(
                f,
                " (host {}, process {}, data folder {})",
                it.host, it.pid, it.data_dir
            ),
            None => write!(f, " (where an operator has moved it)"),
        }
    }
}
