//! Authenticated TCP links between pairs of nodes, shared by all databases.
//!
//! A link is three connections, one for each [`Lane`], that live and die together. Of each pair,
//! the node with the lower id dials. One task for each peer (`peer.rs`) owns that link's state.

mod accept;
mod congestion;
pub(crate) mod credentials;
mod dozing;
pub(crate) mod framing;
pub(crate) mod handshake;
pub(crate) mod keyring;
mod lane;
pub(crate) mod losses;
pub(crate) mod old_peers;
mod peer;
mod queue;
#[cfg(test)]
mod tests;
mod throttle;
mod trial;
mod wire;

use std::collections::BTreeMap;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use candor_dial::Destination;
use candor_replica::{NodeId, PacketCounts};
use parking_lot::{Mutex, RwLock};
use tokio::net::TcpListener;
use tokio::sync::mpsc;

use crate::admission::{Credential, Roster};
pub use framing::{MAX_FRAME_BYTES, Parts};
pub use handshake::Secret;
use handshake::{Identity, RunId};
use keyring::Keyring;
pub use lane::Lane;
use peer::PeerTask;
use queue::FrameSender;
pub use wire::{PeerTls, certified_name};

/// Authenticated connections that may wait for one peer's task.
const WAITING_CONNECTIONS: usize = 16;

#[derive(Clone, Debug)]
pub struct LinkSettings {
    pub me: NodeId,
    /// Each peer's `host:port`. An entry for `me` is ignored.
    pub peers: BTreeMap<NodeId, String>,
    pub secret: Secret,
    pub keyring: Keyring,
    /// A hash of the cluster's id and layout. Nodes that disagree on it refuse each other.
    pub fingerprint: [u8; 32],
    /// All nodes use it, or none does.
    pub tls: Option<PeerTls>,
    pub roster: Roster,
}

/// Hears what happens on the links. Calls come from tokio tasks, and must not block for long.
///
/// For one peer, `up` and `down` alternate, starting with `up`, and overlap no other call about
/// that peer. Frames come only between them, and only from that link. Different lanes may call
/// `frames` at the same time.
pub trait LinkHandler: Send + Sync + 'static {
    /// [`Links::send`] already works during this call.
    fn up(&self, node: NodeId);
    /// Frames that were sent on the link may or may not have arrived. None is sent again.
    fn down(&self, node: NodeId);
    /// All the whole frames that one read brought, in order. What is left in `frames` is dropped.
    /// They share a read buffer, so copy a small frame that is to be kept for long.
    fn frames(&self, node: NodeId, lane: Lane, frames: &mut Vec<Bytes>);
}

/// This node's links to all its peers.
#[derive(Clone)]
pub struct Links {
    identity: Arc<Identity>,
    tls: Option<PeerTls>,
    roster: Roster,
    /// Entries are never taken out. The roster shuts out a node that was removed.
    peers: Arc<RwLock<BTreeMap<NodeId, Arc<Peer>>>>,
    inboxes: accept::Inboxes,
    may_doze: bool,
}

struct Peer {
    node: NodeId,
    address: Destination,
    /// The current link's queues, by lane. Each link has its own, so no frame outlives its link.
    queues: RwLock<Option<[FrameSender; 3]>>,
    /// Of the current link's lanes that clients wait for. The link's task keeps them open.
    sockets: Mutex<Weak<Vec<OwnedFd>>>,
    /// The process at the other end of the current link.
    linked: Mutex<Option<(RunId, Credential)>>,
    /// The process that last answered at `address`.
    dialled: Mutex<Option<RunId>>,
    /// Of the current link. It changes only while `linked` is locked.
    is_verified: AtomicBool,
    /// The format level of the build at the other end of the latest link.
    level: AtomicU8,
    roster: Roster,
}

impl Peer {
    fn new(node: NodeId, address: String, roster: &Roster) -> Arc<Self> {
        Arc::new(Self {
            node,
            address: Destination::new(address),
            queues: RwLock::default(),
            sockets: Mutex::default(),
            linked: Mutex::default(),
            dialled: Mutex::default(),
            is_verified: false.into(),
            level: 0.into(),
            roster: roster.clone(),
        })
    }
}

impl Links {
    pub fn new(settings: LinkSettings) -> Links {
        let may_doze = settings.peers.len() >= dozing::MIN_PEERS_TO_DOZE;
        let others = settings
            .peers
            .into_iter()
            .filter(|(node, _)| *node != settings.me);
        let peers =
            others.map(|(node, address)| (node, Peer::new(node, address, &settings.roster)));
        Links {
            peers: Arc::new(RwLock::new(peers.collect())),
            inboxes: Arc::default(),
            may_doze,
            roster: settings.roster,
            tls: settings.tls,
            identity: Arc::new(Identity {
                node: settings.me,
                run: RunId::fresh(),
                secret: settings.secret,
                keyring: settings.keyring,
                fingerprint: settings.fingerprint,
            }),
        }
    }

    /// Starts to accept and to dial. Call it once, inside the tokio runtime that is to carry the
    /// links; they last as long as it does.
    pub fn start(&self, listener: TcpListener, handler: Arc<dyn LinkHandler>) {
        for peer in self.peers.read().values() {
            self.start_task(peer.clone(), handler.clone(), false);
        }
        let (identity, tls) = (self.identity.clone(), self.tls.clone());
        tokio::spawn(accept::serve(listener, identity, tls, self.inboxes.clone()));
    }

    /// Call it after [`Self::start`], in the same runtime. A known peer keeps its address.
    pub fn add_peer(&self, node: NodeId, address: String, handler: Arc<dyn LinkHandler>) {
        let mut peers = self.peers.write();
        if node != self.identity.node && !peers.contains_key(&node) {
            let peer = Peer::new(node, address, &self.roster);
            peers.insert(node, peer.clone());
            self.start_task(peer, handler, true);
        }
    }

    fn start_task(&self, peer: Arc<Peer>, handler: Arc<dyn LinkHandler>, was_added: bool) {
        let (inbox, arrivals) = mpsc::channel(WAITING_CONNECTIONS);
        (self.inboxes.write()).insert(peer.node, (peer.clone(), inbox));
        let task = PeerTask {
            identity: self.identity.clone(),
            tls: self.tls.clone(),
            peer,
            handler,
            pool: candor_threads::Pool::current(),
            was_added,
            may_doze: self.may_doze,
            is_carrying: false.into(),
            path: Default::default(),
        };
        tokio::spawn(task.run(arrivals));
    }

    /// Queues a frame, from any thread, without waiting.
    ///
    /// `false` means that it was dropped: the link is down, the lane's queue is full, or the frame
    /// is over [`MAX_FRAME_BYTES`]. The last two leave the link up, so later frames may arrive.
    pub fn send(&self, to: NodeId, lane: Lane, frame: Bytes) -> bool {
        self.send_parts(to, lane, frame.into())
    }

    pub fn send_parts(&self, to: NodeId, lane: Lane, frame: Parts) -> bool {
        self.peers.read().get(&to).is_some_and(|peer| {
            let queues = peer.queues.read();
            queues
                .as_ref()
                .is_some_and(|queues| queues[lane as usize].push(frame))
        })
    }

    /// Like [`Self::send_parts`], but also drops the frame unless [`Self::is_verified`].
    pub fn send_if_verified(&self, to: NodeId, lane: Lane, frame: Parts) -> bool {
        self.peers.read().get(&to).is_some_and(|peer| {
            // While this is held, no other link can take the place of the verified one.
            let queues = peer.queues.read();
            (queues.as_ref())
                .is_some_and(|queues| peer.is_verified() && queues[lane as usize].push(frame))
        })
    }

    /// Whether the linked process is known to be that node. A clone's can get a link too, while
    /// this node has no record of the peer.
    pub fn is_verified(&self, node: NodeId) -> bool {
        (self.peers.read().get(&node)).is_some_and(|peer| peer.is_verified())
    }

    /// The highest format level that the build at the other end of the latest link reads.
    pub fn level_of(&self, node: NodeId) -> Option<u64> {
        Some(
            self.peers
                .read()
                .get(&node)?
                .level
                .load(Ordering::Relaxed)
                .into(),
        )
    }

    /// `None` while the link is down. The counts stay zero if the kernel does not tell them.
    pub fn packets(&self, node: NodeId) -> Option<PacketCounts> {
        let sockets = self.peers.read().get(&node)?.sockets.lock().upgrade()?;
        Some(losses::count_packets(&sockets).unwrap_or_default())
    }

    /// If so, a dead peer may go unnoticed for half a minute, unless it is sent a frame.
    pub fn may_doze(&self) -> bool {
        self.peers.read().len() >= dozing::MIN_PEERS_TO_DOZE
    }

    pub fn keyring(&self) -> &Keyring {
        &self.identity.keyring
    }

    pub fn is_up(&self, node: NodeId) -> bool {
        self.peers
            .read()
            .get(&node)
            .is_some_and(|peer| peer.queues.read().is_some())
    }
}
