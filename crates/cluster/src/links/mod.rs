//! Authenticated TCP links between pairs of nodes, shared by all databases.
//!
//! A link is three connections, one for each [`Lane`], that live and die together. Of each pair,
//! the node with the lower id dials. One task for each peer (`peer.rs`) owns that link's state.

mod accept;
pub(crate) mod credentials;
pub(crate) mod framing;
pub(crate) mod handshake;
mod lane;
mod losses;
mod peer;
mod queue;
#[cfg(test)]
mod tests;
mod throttle;
mod trial;
mod wire;

use std::collections::BTreeMap;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use candor_replica::{NodeId, PacketCounts};
use parking_lot::{Mutex, RwLock};
use tokio::net::TcpListener;
use tokio::sync::mpsc;

use crate::admission::{Credential, Roster};
use crate::destination::Destination;
pub use framing::{MAX_FRAME_BYTES, Parts};
pub use handshake::Secret;
use handshake::{Identity, RunId};
pub use lane::Lane;
pub use lane::after_ready_tasks;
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
    peers: Arc<BTreeMap<NodeId, Arc<Peer>>>,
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
    roster: Roster,
}

impl Links {
    pub fn new(settings: LinkSettings) -> Links {
        let others = settings
            .peers
            .into_iter()
            .filter(|(node, _)| *node != settings.me);
        let peers = others.map(|(node, address)| {
            let (address, queues) = (Destination::new(address), RwLock::new(None));
            (
                node,
                Arc::new(Peer {
                    node,
                    address,
                    queues,
                    sockets: Mutex::default(),
                    linked: Mutex::default(),
                    roster: settings.roster.clone(),
                }),
            )
        });
        Links {
            peers: Arc::new(peers.collect()),
            tls: settings.tls,
            identity: Arc::new(Identity {
                node: settings.me,
                run: RunId::fresh(),
                secret: settings.secret,
                fingerprint: settings.fingerprint,
            }),
        }
    }

    /// Starts to accept and to dial. Call it once, inside the tokio runtime that is to carry the
    /// links; they last as long as it does.
    pub fn start(&self, listener: TcpListener, handler: Arc<dyn LinkHandler>) {
        let mut inboxes = BTreeMap::new();
        for (&node, peer) in self.peers.iter() {
            let (inbox, arrivals) = mpsc::channel(WAITING_CONNECTIONS);
            inboxes.insert(node, (peer.clone(), inbox));
            let task = PeerTask {
                identity: self.identity.clone(),
                tls: self.tls.clone(),
                peer: peer.clone(),
                handler: handler.clone(),
            };
            tokio::spawn(task.run(arrivals));
        }
        let (identity, tls) = (self.identity.clone(), self.tls.clone());
        tokio::spawn(accept::serve(listener, identity, tls, inboxes));
    }

    /// Queues a frame, from any thread, without waiting.
    ///
    /// `false` means that it was dropped: the link is down, the lane's queue is full, or the frame
    /// is over [`MAX_FRAME_BYTES`]. The last two leave the link up, so later frames may arrive.
    pub fn send(&self, to: NodeId, lane: Lane, frame: Bytes) -> bool {
        self.send_parts(to, lane, frame.into())
    }

    pub fn send_parts(&self, to: NodeId, lane: Lane, frame: Parts) -> bool {
        self.peers.get(&to).is_some_and(|peer| {
            let queues = peer.queues.read();
            queues
                .as_ref()
                .is_some_and(|queues| queues[lane as usize].push(frame))
        })
    }

    /// `None` while the link is down. The counts stay zero if the kernel does not tell them.
    pub fn packets(&self, node: NodeId) -> Option<PacketCounts> {
        let sockets = self.peers.get(&node)?.sockets.lock().upgrade()?;
        Some(losses::count_packets(&sockets).unwrap_or_default())
    }

    pub fn is_up(&self, node: NodeId) -> bool {
        self.peers
            .get(&node)
            .is_some_and(|peer| peer.queues.read().is_some())
    }
}
