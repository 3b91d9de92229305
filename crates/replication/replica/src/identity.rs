//! Who is speaking (I11). A node's id does not say: its config can run twice, and its data folder
//! can be another than last time.

use std::fmt;

use serde::{Deserialize, Serialize};

/// One opening of a copy by one process. It is random, and lives as long as the copy's memory does.
/// Epochs, promises, acknowledgements and trust belong to an instance.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InstanceId(pub u64);

/// One data folder. It is drawn at random when a node first finds the folder empty.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DataFolderId(pub u64);

impl fmt::Display for DataFolderId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// What stood behind a node's id when its copy last became the active or an acker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub instance: InstanceId,
    pub folder: DataFolderId,
    /// The folder before that one. It comes back when a missing disk is mounted again.
    pub former_folder: Option<DataFolderId>,
}

impl Member {
    /// The entry that replaces `last` when `instance` takes over in `folder`.
    pub fn succeeding(last: Option<Self>, instance: InstanceId, folder: DataFolderId) -> Self {
        let former_folder = last.and_then(|last| match last.folder == folder {
            true => last.former_folder,
            false => Some(last.folder),
        });
        Self {
            instance,
            folder,
            former_folder,
        }
    }
}
