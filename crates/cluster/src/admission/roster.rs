//! What this process knows of who is admitted: itself, and its peers.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use candor_replica::NodeId;
use tokio::sync::watch;

use super::NodeRecord;

/// What a process shows to its peers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Credential {
    /// Zero until the coordinator has admitted it.
    pub generation: u64,
    /// A hash of its address, or zero while it does not know that.
    pub address: u64,
}

impl Credential {
    fn new(generation: u64, address: Option<SocketAddr>) -> Self {
        let hash = |address: SocketAddr| {
            let hash = blake3::hash(address.to_string().as_bytes());
            u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes"))
        };
        Self {
            generation,
            address: address.map_or(0, hash),
        }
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
}

impl Roster {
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

    /// A process that is not admitted yet may link from the recorded address, so that a node which
    /// restarts while the coordinator is down can still pass requests on.
    pub(crate) fn allows(&self, node: NodeId, shown: Credential) -> bool {
        (self.0.recorded.borrow().get(&node)).is_none_or(|recorded| {
            shown.generation > recorded.generation
                || (shown.address == recorded.address
                    && [0, recorded.generation].contains(&shown.generation))
        })
    }

    /// Ends once `allows` no longer holds.
    pub(crate) async fn await_replacement(&self, node: NodeId, shown: Credential) {
        let mut changes = self.changes();
        while self.allows(node, shown) {
            changes.changed().await.expect("`self` has the sender");
        }
    }

    pub(super) fn changes(&self) -> watch::Receiver<BTreeMap<NodeId, Credential>> {
        self.0.recorded.subscribe()
    }

    pub(super) fn set_own(&self, generation: u64, address: Option<SocketAddr>) {
        self.0
            .own
            .send_replace(Credential::new(generation, address));
    }

    pub(super) fn note(&self, node: NodeId, record: &NodeRecord) {
        let credential = Credential::new(record.generation, Some(record.address));
        self.0.recorded.send_modify(|recorded| {
            recorded.insert(node, credential);
        });
    }
}
