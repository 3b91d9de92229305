//! The removals that this node has known since its host booted: journal/a-start-without-witness.md.
//!
//! They lie in a file in memory, which outlasts the process and does not go back with the data folder.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use candor_process::files::{inode_key, read_own, replace_private};
use candor_replica::NodeId;
use parking_lot::Mutex;

/// Unless systemd has made a folder for the service.
const SHARED_MEMORY: &str = "/dev/shm";

pub(crate) struct RemovalsSinceBoot {
    path: PathBuf,
    /// What the file has. `None` until a process has heard the coordinator.
    known: Mutex<Option<BTreeSet<NodeId>>>,
}

impl RemovalsSinceBoot {
    pub fn open(cluster_id: [u8; 16], me: NodeId) -> Self {
        let folder = std::env::var_os("RUNTIME_DIRECTORY").unwrap_or(SHARED_MEMORY.into());
        let node = format!("{cluster_id:?} {me}");
        // The name is another after a boot, in case the folder is not in memory.
        let name = format!("candor-removals-{:016x}", inode_key(folder.as_ref(), &node));
        let path = Path::new(&folder).join(name);
        let text = read_own(&path).ok();
        let known = Mutex::new(text.and_then(|it| serde_json::from_str(&it).ok()));
        Self { path, known }
    }

    /// Whether `removed` has every node whose removal has succeeded, as far as that can be known.
    pub fn are_among(&self, removed: &BTreeSet<NodeId>) -> bool {
        (self.known.lock().as_ref()).is_some_and(|it| it.is_subset(removed))
    }

    /// Only a list that has the coordinator's may begin the file.
    pub fn add(&self, removed: &BTreeSet<NodeId>, has_coordinators: bool) {
        let mut known = self.known.lock();
        let all = match &*known {
            Some(known) if !removed.is_subset(known) => known | removed,
            None if has_coordinators => removed.clone(),
            _ => return,
        };
        let text = serde_json::to_string(&all).expect("numbers can be encoded");
        if let Err(error) = replace_private(&self.path, &text) {
            _ = std::fs::remove_file(&self.path);
            let path = self.path.display();
            tracing::warn!(%error, %path, "cannot note the removals, so a restart of this node will wait for etcd");
        }
        *known = Some(all);
    }
}
