//! The text of a data folder's owner file.

use std::path::Path;

use candor_cluster::Layout;
use candor_process::pinned_folder::shown;
use candor_replica::{DataFolderId, NodeId};

use super::FolderError;

/// Builds of level 1 take the first value for the cluster's id. So they refuse the folder, even if
/// its layout file is lost.
const FIRST_LINE: &str = "not-for-level-1 00000000000000000000000000000000\n";

pub(super) struct Owner {
    pub cluster_id: [u8; 16],
    pub node: NodeId,
    pub folder: DataFolderId,
}

pub(super) fn admits_level_1(text: &str) -> bool {
    !text.starts_with(FIRST_LINE)
}

impl Owner {
    pub fn check(&self, path: &Path, node: NodeId, layout: &Layout) -> Result<(), FolderError> {
        let folder = shown(path);
        if self.cluster_id != layout.cluster_id {
            let found = hex::encode(self.cluster_id);
            return Err(FolderError::OtherCluster { folder, found });
        }
        if self.node != node {
            let found = self.node;
            return Err(FolderError::OtherNode { folder, found });
        }
        Ok(())
    }

    pub fn to_text(&self) -> String {
        let (cluster, node, folder) = (hex::encode(self.cluster_id), self.node, self.folder);
        format!("{FIRST_LINE}node {node}\nfolder {folder}\ncluster {cluster}")
    }

    pub fn parse(text: &str) -> Option<Self> {
        let value = |name| text.lines().find_map(|line| line.strip_prefix(name));
        Some(Self {
            cluster_id: hex::FromHex::from_hex(value("cluster ")?).ok()?,
            node: NodeId(value("node ")?.parse().ok()?),
            folder: DataFolderId(u64::from_str_radix(value("folder ")?, 16).ok()?),
        })
    }
}
