//! Which of a node's data folders have files set aside. A removal can then refuse, though the node
//! is down or runs without that folder.
//!
//! ```text
//! /candor/<cluster id>/set_aside/<node>  {"format":1,"set_aside":{"<folder id>":"<path of one entry>"}}
//! ```

use std::collections::BTreeMap;

use candor_replica::{DataFolderId, NodeId};
use serde::{Deserialize, Serialize};

use super::records::Record;
use super::{Coordinator, CoordinatorError};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct SetAsideNotes(BTreeMap<String, String>);

impl Record for SetAsideNotes {
    const NAME: &str = "set_aside";
}

impl Coordinator {
    /// Writes nothing if the note is there already.
    pub async fn note_set_aside(
        &self,
        node: NodeId,
        folder: DataFolderId,
        entry: Option<&str>,
    ) -> Result<(), CoordinatorError> {
        let key = self.set_aside_key(node);
        let (stored, bytes) = (self.transact_record::<SetAsideNotes>(key.clone(), None)).await?;
        let (stored, folder) = (stored.unwrap_or_default(), format!("{:016x}", folder.0));
        let mut notes = stored.clone();
        match entry {
            Some(path) => notes.0.insert(folder, path.to_owned()),
            None => notes.0.remove(&folder),
        };
        if notes != stored {
            let (saved, _) = (self.transact_record(key, Some((bytes, notes.clone())))).await?;
            if saved != Some(notes) {
                return Err(CoordinatorError::unavailable(
                    "another process has changed it",
                ));
            }
            self.news().notify_one();
        }
        Ok(())
    }

    /// The path of one entry, if any folder of the node has some.
    pub async fn noted_set_aside(&self, node: NodeId) -> Result<Option<String>, CoordinatorError> {
        let (stored, _) =
            (self.transact_record::<SetAsideNotes>(self.set_aside_key(node), None)).await?;
        Ok(stored.and_then(|it| it.0.into_values().next()))
    }

    fn set_aside_key(&self, node: NodeId) -> String {
        self.keys()
            .other(&format!("{}/{node}", SetAsideNotes::NAME))
    }
}
