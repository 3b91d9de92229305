//! The copies that this node runs now. Moves add and remove them.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use candor_disk::DatabaseId;
use candor_replica::NodeId;
use parking_lot::Mutex;

use crate::copy::HostedCopy;
use crate::per_database::PerDatabase;

#[derive(Default)]
pub(crate) struct Copies {
    slots: PerDatabase<Slot>,
    /// A copy that starts to run has missed the news of these links.
    peers_up: Mutex<BTreeSet<NodeId>>,
    last_link_made: Mutex<Option<Instant>>,
}

#[derive(Default)]
struct Slot {
    copy: OnceLock<Arc<HostedCopy>>,
    is_running: AtomicBool,
}

impl Slot {
    fn running(&self) -> Option<&Arc<HostedCopy>> {
        (self.copy.get()).filter(|_| self.is_running.load(Ordering::Acquire))
    }
}

impl Copies {
    pub fn get(&self, database: &DatabaseId) -> Option<&Arc<HostedCopy>> {
        self.slots.get(*database)?.running()
    }

    pub fn contains_key(&self, database: &DatabaseId) -> bool {
        self.get(database).is_some()
    }

    pub fn values(&self) -> impl Iterator<Item = &Arc<HostedCopy>> {
        self.slots.values().filter_map(Slot::running)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&DatabaseId, &Arc<HostedCopy>)> {
        self.values().map(|copy| (&copy.id, copy))
    }

    pub fn len(&self) -> usize {
        self.values().count()
    }

    /// The database's copy, which does not run yet. Only the first caller gets it.
    pub fn create(&self, database: DatabaseId) -> Option<Arc<HostedCopy>> {
        let (slot, mut is_new) = (self.slots.get_or_init(database, Slot::default), false);
        let copy = slot.copy.get_or_init(|| {
            is_new = true;
            HostedCopy::new(database)
        });
        is_new.then(|| copy.clone())
    }

    pub fn note_reassigned(&self, database: DatabaseId) {
        if let Some(copy) = (self.slots.get(database)).and_then(|slot| slot.copy.get()) {
            copy.reassigned.notify_one();
        }
    }

    /// The copy must be closed.
    pub fn set_running(&self, copy: &HostedCopy, is_running: bool) {
        let (peers_up, slot) = (
            self.peers_up.lock(),
            self.slots.get_or_init(copy.id, Slot::default),
        );
        if slot.is_running.load(Ordering::Acquire) != is_running {
            copy.set_peers_up(peers_up.clone());
            slot.is_running.store(is_running, Ordering::Release);
        }
    }

    /// For how long the clock can be believed. A machine that was frozen may not see that on its
    /// clocks, but its peers have dropped their links meanwhile, so it makes new ones.
    pub fn surely_awake(&self) -> Duration {
        (self.last_link_made.lock()).map_or(Duration::MAX, |it| it.elapsed())
    }

    /// Call it before the running copies are told.
    pub fn note_link(&self, node: NodeId, is_up: bool) {
        if is_up {
            *self.last_link_made.lock() = Some(Instant::now());
        }
        match is_up {
            true => self.peers_up.lock().insert(node),
            false => self.peers_up.lock().remove(&node),
        };
    }
}
