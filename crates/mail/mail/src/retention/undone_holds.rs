//! What a node knows of the legal holds that a forcing or a restore has undone.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};

use candor_disk::DatabaseId;
use candor_store::Epoch;
use parking_lot::RwLock;

use crate::Address;

/// Shared by a node's copies. Until it is told otherwise, any account may lack a hold.
#[derive(Default)]
pub struct UndoneHolds {
    has_had_none: AtomicBool,
    /// All the accounts that may lack one, and the epoch in which that was found.
    accounts: RwLock<BTreeMap<DatabaseId, (Epoch, BTreeSet<String>)>>,
}

impl UndoneHolds {
    pub fn set_has_had_any(&self, has_had_any: bool) {
        self.has_had_none.store(!has_had_any, Ordering::Relaxed);
    }

    /// Whether the cluster is known never to have had a hold.
    pub fn has_had_none(&self) -> bool {
        self.has_had_none.load(Ordering::Relaxed)
    }

    /// `None` if they are not known.
    pub fn set(&self, database: DatabaseId, found: Option<(Epoch, BTreeSet<String>)>) {
        match found {
            Some(found) => self.accounts.write().insert(database, found),
            None => self.accounts.write().remove(&database),
        };
    }

    /// What was found before the timeline began says nothing of the forcing that began it.
    pub(crate) fn of(
        &self,
        database: DatabaseId,
        timeline: Epoch,
        account: &Address,
    ) -> UndoneHold {
        if self.has_had_none() {
            return UndoneHold::NeverAny;
        }
        match self.accounts.read().get(&database) {
            Some((epoch, all)) if *epoch >= timeline && !all.contains(account.as_str()) => {
                UndoneHold::NotThisOne
            }
            _ => UndoneHold::Possible,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum UndoneHold {
    Possible,
    NotThisOne,
    NeverAny,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_was_found_counts_only_for_its_database_and_timeline() {
        let holds = UndoneHolds::default();
        holds.set(
            DatabaseId(1),
            Some((Epoch(70), BTreeSet::from(["held@example.org".into()]))),
        );
        let of = |database, timeline, name: &str| {
            holds.of(
                DatabaseId(database),
                Epoch(timeline),
                &name.parse().unwrap(),
            )
        };
        assert_eq!(of(1, 60, "ann@example.org"), UndoneHold::NotThisOne);
        assert_eq!(of(1, 60, "held@example.org"), UndoneHold::Possible);
        assert_eq!(of(1, 80, "ann@example.org"), UndoneHold::Possible);
        assert_eq!(of(2, 60, "ann@example.org"), UndoneHold::Possible);
    }
}
