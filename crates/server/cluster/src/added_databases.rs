//! The databases that a cluster has been given since it was made.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use candor_planner::COPIES;
use candor_replica::NodeId;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddedDatabase {
    /// Until a copy moves.
    pub copies: [NodeId; COPIES],
    /// The restore that made this cluster wrote those copies. So it must never start empty.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_restored: bool,
    /// The first and last of each range of slots that it may ever have. Level 4.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub slots: Option<Vec<(u16, u16)>>,
}

/// As far as this process has heard, in the order of their numbers. Clones share the list, which
/// only grows.
#[derive(Clone, Debug, Default)]
pub struct AddedDatabases(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    list: watch::Sender<Vec<AddedDatabase>>,
    count: AtomicU32,
}

/// Growing does not make a cluster another one.
impl PartialEq for AddedDatabases {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for AddedDatabases {}

impl AddedDatabases {
    pub fn count(&self) -> u32 {
        self.0.count.load(Ordering::Acquire)
    }

    pub fn get(&self, index: u32) -> Option<AddedDatabase> {
        self.0.list.borrow().get(index as usize).cloned()
    }

    pub fn learn(&self, all: &[AddedDatabase]) {
        self.0.list.send_if_modified(|list| {
            let new = all.get(list.len()..).unwrap_or_default();
            list.extend_from_slice(new);
            self.0.count.store(list.len() as u32, Ordering::Release);
            !new.is_empty()
        });
    }

    pub async fn await_more_than(&self, count: u32) {
        let mut list = self.0.list.subscribe();
        drop(list.wait_for(|it| it.len() > count as usize).await);
    }
}
