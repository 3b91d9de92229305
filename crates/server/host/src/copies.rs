//! The copies that this node runs now. Moves add and remove them.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use candor_disk::DatabaseId;
use candor_mail::{Call, Database, HasGrown, NodeShares, Operation};
use candor_replica::{Input, NodeId};
use candor_store::{PageCache, Position};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::copy::{CopyServices, HostedCopy, Work};
use crate::node_state::NodeState;
use crate::peers::Peers;
use crate::per_database::PerDatabase;
use crate::push::Interest;
use crate::wire::Question;

/// Finds the running copies, and hands them their work.
pub struct Copies {
    pub(crate) node: Arc<NodeState>,
    pub(crate) peers: Arc<Peers>,
    pub(crate) cache: Arc<PageCache>,
    pub(crate) shares: NodeShares,
    pub(crate) has_grown: HasGrown,
    pub(crate) redirect_waits: Notify,
    pub(crate) services: OnceLock<Box<dyn CopyServices>>,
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
    pub(crate) fn new(node: Arc<NodeState>, peers: Arc<Peers>, cache_bytes: usize) -> Self {
        Self {
            node,
            peers,
            slots: Default::default(),
            peers_up: Default::default(),
            last_link_made: Default::default(),
            cache: PageCache::new(cache_bytes),
            shares: Default::default(),
            has_grown: Default::default(),
            redirect_waits: Default::default(),
            services: Default::default(),
        }
    }

    pub(crate) fn get(&self, database: &DatabaseId) -> Option<&Arc<HostedCopy>> {
        self.slots.get(*database)?.running()
    }

    pub(crate) fn contains_key(&self, database: &DatabaseId) -> bool {
        self.get(database).is_some()
    }

    pub(crate) fn values(&self) -> impl Iterator<Item = &Arc<HostedCopy>> {
        self.slots.values().filter_map(Slot::running)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (&DatabaseId, &Arc<HostedCopy>)> {
        self.values().map(|copy| (&copy.id, copy))
    }

    pub(crate) fn len(&self) -> usize {
        self.values().count()
    }

    /// The database's copy, which does not run yet. Only the first caller gets it.
    pub(crate) fn create(&self, database: DatabaseId) -> Option<Arc<HostedCopy>> {
        let (slot, mut is_new) = (self.slots.get_or_init(database, Slot::default), false);
        let copy = slot.copy.get_or_init(|| {
            is_new = true;
            HostedCopy::new(database)
        });
        is_new.then(|| copy.clone())
    }

    pub(crate) fn note_reassigned(&self, database: DatabaseId) {
        if let Some(copy) = (self.slots.get(database)).and_then(|slot| slot.copy.get()) {
            copy.reassigned.notify_one();
        }
    }

    /// The copy must be closed.
    pub(crate) fn set_running(&self, copy: &HostedCopy, is_running: bool) {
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
    pub(crate) fn note_link(&self, node: NodeId, is_up: bool) {
        if is_up {
            *self.last_link_made.lock() = Some(Instant::now());
        }
        match is_up {
            true => self.peers_up.lock().insert(node),
            false => self.peers_up.lock().remove(&node),
        };
    }

    /// So that the next reads reach the disk.
    pub fn drop_page_cache(&self) {
        self.cache.clear();
    }

    /// Whether a copy here knows of a commit, which takes other nodes with the same layout.
    pub fn has_commit(&self) -> bool {
        let has_commit = |it: &Database| it.replica().store().known_commit() > Position::START;
        (self.values()).any(|copy| copy.inspect(has_commit) == Ok(true))
    }

    pub fn copy_count(&self) -> usize {
        self.len()
    }

    /// Has this node's copy save from memory what its log has lost. Nothing waits for that.
    pub fn save_truncated_log(self: &Arc<Self>, database: DatabaseId) {
        self.drive(database, [Work::Input(Input::LogTruncated)]);
    }

    /// A query goes with the word of this node's copy, if that is a passive one.
    pub(crate) fn question_for(
        &self,
        database: DatabaseId,
        call: Box<Call>,
        interest: Option<Interest>,
    ) -> Question {
        let witness = match call.request.operation {
            Operation::Query(_) => self.get(&database).and_then(|copy| copy.witness()),
            Operation::Change(_) => None,
        };
        Question::Call(database, call, interest, witness)
    }

    pub(crate) fn drive(
        self: &Arc<Self>,
        database: DatabaseId,
        work: impl IntoIterator<Item = Work>,
    ) {
        if let Some(copy) = self.get(&database) {
            copy.drive(self, work);
        }
    }

    pub(crate) fn tell_copies(self: &Arc<Self>, input: impl Fn() -> Input) {
        for copy in self.values() {
            copy.drive(self, [Work::Input(input())]);
        }
    }

    pub(crate) fn services(&self) -> &dyn CopyServices {
        &**self.services.get().expect("the host has started")
    }
}
