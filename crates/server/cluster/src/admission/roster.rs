//! What this process knows of who is admitted: itself, and its peers.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use candor_replica::NodeId;
use parking_lot::Mutex;
use tokio::sync::watch;

use super::NodeRecord;

/// What a process shows to its peers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Credential {
    /// Zero until the coordinator has admitted it.
    pub generation: u64,
    /// A hash of its address, or zero while it does not know that.
    pub address: u64,
    /// See [`super::Process::port_key`]. Zero in a record that names no process.
    pub port_key: u64,
}

impl Credential {
    pub fn new(generation: u64, address: Option<SocketAddr>, port_key: u64) -> Self {
        let hash = |address: SocketAddr| {
            let hash = blake3::hash(address.to_string().as_bytes());
            u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes"))
        };
        Self {
            generation,
            address: address.map_or(0, hash),
            port_key,
        }
    }

    /// The generation proves nothing here: a clone's coordinator counts on from the same number.
    fn names(self, shown: Self) -> bool {
        self.port_key != 0 && (self.address, self.port_key) == (shown.address, shown.port_key)
    }
}

/// Clones share one state. At first nobody is admitted, and no peer is shut out.
#[derive(Clone, Debug, Default)]
pub struct Roster(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    own: watch::Sender<Credential>,
    /// As last seen, and not the highest seen: a wiped coordinator counts from 1 again.
    recorded: watch::Sender<BTreeMap<NodeId, Credential>>,
    addresses: Mutex<BTreeMap<NodeId, SocketAddr>>,
    times_shown: Mutex<BTreeMap<NodeId, u64>>,
    is_listed: AtomicBool,
    removed: watch::Sender<BTreeSet<NodeId>>,
    lacks_removals: watch::Sender<bool>,
}

impl Roster {
    /// No link is made until [`Self::note_removals_read`].
    pub fn before_reading_removals() -> Self {
        let roster = Self::default();
        roster.0.lacks_removals.send_replace(true);
        roster
    }

    pub fn note_removals_read(&self) {
        self.0.lacks_removals.send_replace(false);
    }

    pub(crate) async fn await_removals_read(&self) {
        let mut lacks = self.0.lacks_removals.subscribe();
        drop(lacks.wait_for(|lacks| !lacks).await);
    }

    pub fn is_admitted(&self) -> bool {
        self.own().generation > 0
    }

    pub async fn await_admission(&self) {
        let mut own = self.0.own.subscribe();
        drop(own.wait_for(|own| own.generation > 0).await);
    }

    pub(crate) fn own(&self) -> Credential {
        *self.0.own.borrow()
    }

    fn recorded(&self, node: NodeId) -> Option<Credential> {
        self.0.recorded.borrow().get(&node).copied()
    }

    pub(crate) fn address_of(&self, node: NodeId) -> Option<SocketAddr> {
        self.0.addresses.lock().get(&node).copied()
    }

    /// Zero if no process is recorded.
    pub(crate) fn port_key_of(&self, node: NodeId) -> u64 {
        self.recorded(node).map_or(0, |recorded| recorded.port_key)
    }

    /// An admitted process must be the one that this node's coordinator names. One that is not
    /// admitted yet may link from the recorded address, so that a node which restarts while the
    /// coordinator is down can still pass requests on.
    pub fn allows(&self, node: NodeId, shown: Credential) -> bool {
        !self.is_removed(node)
            && self.recorded(node).is_none_or(|recorded| {
                recorded.names(shown)
                    || (shown.generation == 0 && shown.address == recorded.address)
            })
    }

    /// Like `allows`, but not for want of a record.
    pub(crate) fn vouches_for(&self, node: NodeId, shown: Credential) -> bool {
        self.recorded(node).is_some() && self.allows(node, shown)
    }

    /// Ends once `allows` no longer holds. But a process that has been named outlasts an older
    /// record: the coordinator was restored, and the process is about to put its own back.
    pub(crate) async fn await_replacement(&self, node: NodeId, shown: Credential) {
        let (mut changes, mut was_named) = (self.changes(), false);
        loop {
            let recorded = self.recorded(node).unwrap_or_default();
            was_named |= recorded.names(shown);
            let has_gone_back = was_named && recorded.generation < shown.generation;
            if !has_gone_back && !self.allows(node, shown) {
                return;
            }
            changes.changed().await.expect("`self` has the sender");
        }
    }

    /// No process is ever allowed as that node again.
    pub fn note_removal(&self, node: NodeId) {
        self.0.removed.send_if_modified(|it| it.insert(node));
    }

    pub fn is_removed(&self, node: NodeId) -> bool {
        self.0.removed.borrow().contains(&node)
    }

    pub fn removed(&self) -> BTreeSet<NodeId> {
        self.0.removed.borrow().clone()
    }

    pub(crate) async fn await_removal(&self, node: NodeId) {
        let mut removed = self.0.removed.subscribe();
        drop(removed.wait_for(|it| it.contains(&node)).await);
    }

    /// Ends once the node's record is shown anew after this call, or the first list is complete.
    pub(super) fn await_news_of(&self, node: NodeId) -> impl Future<Output = ()> {
        let state = move || {
            (
                self.is_listed(),
                self.0.times_shown.lock().get(&node).copied(),
            )
        };
        let (mut changes, before) = (self.changes(), state());
        async move { drop(changes.wait_for(|_| state() != before).await) }
    }

    fn changes(&self) -> watch::Receiver<BTreeMap<NodeId, Credential>> {
        self.0.recorded.subscribe()
    }

    pub(crate) fn set_own(&self, credential: Credential) {
        self.0.own.send_replace(credential);
    }

    /// Whether the coordinator has shown all its records. Until then `allows` may let a clone in.
    pub(super) fn is_listed(&self) -> bool {
        self.0.is_listed.load(Ordering::SeqCst)
    }

    pub(super) fn note_listed(&self) {
        (self.0.recorded).send_if_modified(|_| !self.0.is_listed.swap(true, Ordering::SeqCst));
    }

    pub fn note(&self, node: NodeId, record: &NodeRecord) {
        let port_key = record.process.as_ref().map_or(0, |it| it.port_key);
        let credential = Credential::new(record.generation, Some(record.address), port_key);
        self.0.addresses.lock().insert(node, record.address);
        *self.0.times_shown.lock().entry(node).or_default() += 1;
        self.0.recorded.send_modify(|recorded| {
            recorded.insert(node, credential);
        });
    }
}
