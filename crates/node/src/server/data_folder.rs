//! Keeps a node out of a data folder that is somebody else's.
//!
//! The owner file guards against an operator's slip. It lies on a disk that may lie, so only an
//! intact one can refuse a node. Safety does not rest on it: the store checks identity too.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};

use candor_replica::NodeId;

use crate::files::FolderLock;

const OWNER_FILE: &str = "owner";
const MAX_OWNER_BYTES: u64 = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Owner {
    pub cluster_id: [u8; 16],
    pub node: NodeId,
}

#[derive(Debug, thiserror::Error)]
pub enum FolderError {
    #[error("the data folder {0} is in use by another process; stop that one first")]
    InUse(PathBuf),
    #[error(
        "the data folder {folder} belongs to another cluster ({found}); nothing was changed. \
         Check `data_dir`, and which disk is mounted there"
    )]
    OtherCluster { folder: PathBuf, found: String },
    #[error(
        "the data folder {folder} belongs to another node (node {found}); nothing was changed. \
         Check `node` and `data_dir`, and which disk is mounted there"
    )]
    OtherNode { folder: PathBuf, found: NodeId },
    #[error("cannot use the data folder {folder}: {cause}")]
    Unusable { folder: PathBuf, cause: io::Error },
}

pub fn claim(folder: &Path, me: Owner) -> Result<FolderLock, FolderError> {
    let unusable = |cause| FolderError::Unusable {
        folder: folder.to_owned(),
        cause,
    };
    let lock = FolderLock::take(folder).map_err(unusable)?;
    let lock = lock.ok_or_else(|| FolderError::InUse(folder.to_owned()))?;
    let path = folder.join(OWNER_FILE);
    match Owner::read(&path) {
        Some(found) if found.cluster_id != me.cluster_id => Err(FolderError::OtherCluster {
            folder: folder.to_owned(),
            found: hex::encode(found.cluster_id),
        }),
        Some(found) if found.node != me.node => Err(FolderError::OtherNode {
            folder: folder.to_owned(),
            found: found.node,
        }),
        Some(_) => Ok(lock),
        None => match me.write(&path) {
            Ok(()) => Ok(lock),
            Err(error) if error.kind() == ErrorKind::PermissionDenied => Err(unusable(error)),
            Err(error) => {
                // A node with a failing disk can still pass requests on, and lend its pages.
                tracing::warn!(%error, file = %path.display(), "cannot write the owner file");
                Ok(lock)
            }
        },
    }
}

impl Owner {
    fn to_text(self) -> String {
        let (cluster, node) = (hex::encode(self.cluster_id), self.node);
        let body = format!("cluster {cluster}\nnode {node}\n");
        format!("{body}checksum {}\n", blake3::hash(body.as_bytes()))
    }

    fn read(path: &Path) -> Option<Self> {
        let mut text = String::new();
        let mut file = File::open(path).ok()?.take(MAX_OWNER_BYTES);
        file.read_to_string(&mut text).ok()?;
        let mut values = text.split_whitespace().skip(1).step_by(2);
        let owner = Self {
            cluster_id: hex::FromHex::from_hex(values.next()?).ok()?,
            node: NodeId(values.next()?.parse().ok()?),
        };
        (owner.to_text() == text).then_some(owner)
    }

    /// In place, since a torn file is just written again at the next start.
    fn write(self, path: &Path) -> io::Result<()> {
        let mut file = File::create(path)?;
        file.write_all(self.to_text().as_bytes())?;
        file.sync_all()
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    const ME: Owner = Owner {
        cluster_id: [7; 16],
        node: NodeId(1),
    };
    const NEIGHBOUR: Owner = Owner {
        node: NodeId(2),
        ..ME
    };

    #[test]
    fn a_new_folder_or_a_fresh_mount_is_taken() {
        let root = tempfile::tempdir().unwrap();
        claim(&root.path().join("new/data"), ME).unwrap();
        fs::create_dir_all(root.path().join("mount/lost+found")).unwrap();
        claim(&root.path().join("mount"), ME).unwrap();
    }

    #[test]
    fn a_folder_in_use_is_refused_until_it_is_let_go() {
        let folder = tempfile::tempdir().unwrap();
        let held = claim(folder.path(), ME).unwrap();
        let second = claim(folder.path(), ME);
        assert!(matches!(second, Err(FolderError::InUse(_))));
        drop(held);
        claim(folder.path(), ME).unwrap();
    }

    #[test]
    fn the_folder_of_another_node_or_cluster_is_refused_and_left_alone() {
        let folder = tempfile::tempdir().unwrap();
        claim(folder.path(), ME).unwrap();
        let refusal = claim(folder.path(), NEIGHBOUR);
        assert!(matches!(refusal, Err(FolderError::OtherNode { found, .. }) if found == ME.node));
        let cluster_id = [8; 16];
        let refusal = claim(folder.path(), Owner { cluster_id, ..ME });
        assert!(matches!(refusal, Err(FolderError::OtherCluster { .. })));
        claim(folder.path(), ME).unwrap();
    }

    #[test]
    fn a_garbled_owner_file_is_written_again() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join(OWNER_FILE);
        let good = ME.to_text().into_bytes();
        let flipped = (0..good.len()).map(|index| {
            let mut bytes = good.clone();
            bytes[index] ^= 2;
            bytes
        });
        for garbled in flipped.chain([vec![], vec![0; 4096], vec![0xff; 100]]) {
            fs::write(&path, garbled).unwrap();
            claim(folder.path(), ME).unwrap();
            assert_eq!(fs::read(&path).unwrap(), good);
        }
    }
}
