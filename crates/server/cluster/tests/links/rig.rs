//! Nodes that can be killed and paused, and a relay that can fail in chosen ways.

use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use bytes::Bytes;
use candor_cluster::{Lane, LinkHandler, LinkSettings, Links, Secret};
use candor_replica::NodeId;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};
use tokio::task::AbortHandle;

pub const LOW: NodeId = NodeId(1);
pub const HIGH: NodeId = NodeId(2);

#[track_caller]
pub fn eventually(mut holds: impl FnMut() -> bool) {
    let started = Instant::now();
    while !holds() {
        assert!(
            started.elapsed() < Duration::from_secs(8),
            "it never happened"
        );
        std::thread::sleep(Duration::from_millis(2));
    }
}

/// A port that outlives its node, so that no other test can take it during a restart.
pub struct Port(TcpListener);

impl Port {
    pub fn new() -> Port {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        Port(listener)
    }

    pub fn address(&self) -> SocketAddr {
        self.0.local_addr().unwrap()
    }

    fn listen(&self) -> tokio::net::TcpListener {
        tokio::net::TcpListener::from_std(self.0.try_clone().unwrap()).unwrap()
    }
}

#[derive(Default)]
pub struct Record {
    pub ups: u8,
    pub downs: u8,
    /// By lane.
    pub frames: [Vec<Bytes>; 3],
    readers_inside: usize,
    broken_promises: Vec<&'static str>,
}

/// Records what it hears, greets each new link with its number, and checks the order of calls.
struct Recorder {
    links: Links,
    record: Arc<Mutex<Record>>,
    slow_bulk: Arc<AtomicBool>,
}

impl Record {
    fn expect(&mut self, up: bool, promise: &'static str) {
        if self.ups != self.downs + u8::from(up) {
            self.broken_promises.push(promise);
        }
    }
}

impl LinkHandler for Recorder {
    fn up(&self, node: NodeId) {
        let mut record = self.record.lock();
        record.expect(false, "up follows down");
        record.ups += 1;
        if !self.links.send(node, Lane::Calls, vec![record.ups].into()) {
            record.broken_promises.push("sending works inside up");
        }
    }

    fn down(&self, _: NodeId) {
        let mut record = self.record.lock();
        record.expect(true, "down follows up");
        record.downs += 1;
        if record.readers_inside > 0 {
            record.broken_promises.push("down overlaps no frames");
        }
    }

    fn frames(&self, _: NodeId, lane: Lane, frames: &mut Vec<Bytes>) {
        let mut record = self.record.lock();
        record.expect(true, "frames come while up");
        record.frames[lane as usize].append(frames);
        if lane == Lane::Bulk && self.slow_bulk.load(SeqCst) {
            record.readers_inside += 1;
            drop(record);
            tokio::task::block_in_place(|| eventually(|| !self.slow_bulk.load(SeqCst)));
            self.record.lock().readers_inside -= 1;
        }
    }
}

/// Dropping it closes its sockets, as a kill would.
pub struct Node {
    pub links: Links,
    pub record: Arc<Mutex<Record>>,
    /// While set, the bulk lane's reader stays inside the handler.
    pub slow_bulk: Arc<AtomicBool>,
    runtime: Runtime,
}

pub fn settings(me: NodeId, peer_address: SocketAddr) -> LinkSettings {
    let peer = if me == LOW { HIGH } else { LOW };
    let peers = [(peer, peer_address.to_string())].into();
    LinkSettings {
        me,
        tls: None,
        roster: Default::default(),
        peers,
        secret: Secret([1; 32]),
        keyring: Default::default(),
        fingerprint: [2; 32],
    }
}

fn runtime() -> Runtime {
    Builder::new_multi_thread()
        .worker_threads(1)
        .enable_all()
        .build()
        .unwrap()
}

impl Node {
    pub fn start(port: &Port, settings: LinkSettings) -> Node {
        let (links, record, slow_bulk) = (Links::new(settings), Arc::default(), Arc::default());
        let node = Node {
            links,
            record,
            slow_bulk,
            runtime: runtime(),
        };
        let handler = Recorder {
            links: node.links.clone(),
            record: node.record.clone(),
            slow_bulk: node.slow_bulk.clone(),
        };
        node.runtime
            .block_on(async { node.links.start(port.listen(), Arc::new(handler)) });
        node
    }

    /// Stops the node's only thread, as SIGSTOP would, until the result is dropped.
    pub fn pause(&self) -> impl Sized + use<> {
        let (resume, resumed) = std::sync::mpsc::channel::<()>();
        self.runtime.spawn(async move { resumed.recv() });
        resume
    }

    /// How many links have come up, and how many have gone down.
    pub fn changes(&self) -> (u8, u8) {
        let record = self.record.lock();
        (record.ups, record.downs)
    }

    pub fn received(&self, lane: Lane) -> Vec<Bytes> {
        self.record.lock().frames[lane as usize].clone()
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            assert_eq!(self.record.lock().broken_promises, [""; 0]);
        }
    }
}

/// Stands in front of a port.
pub struct Relay {
    pub port: Port,
    connections: Arc<Mutex<Vec<AbortHandle>>>,
    _runtime: Runtime,
}

impl Relay {
    /// With `haunted`, a linked node never learns that the other has gone: heartbeats go on.
    pub fn new(target: SocketAddr, haunted: bool) -> Relay {
        let (port, runtime) = (Port::new(), runtime());
        let connections = Arc::<Mutex<Vec<_>>>::default();
        let listener = runtime.block_on(async { port.listen() });
        let tasks = connections.clone();
        runtime.spawn(async move {
            while let Ok((near, _)) = listener.accept().await {
                tasks
                    .lock()
                    .push(tokio::spawn(relay(near, target, haunted)).abort_handle());
            }
        });
        Relay {
            port,
            connections,
            _runtime: runtime,
        }
    }

    /// Closes one of the three newest connections.
    pub fn cut(&self, which: usize) {
        self.connections
            .lock()
            .iter()
            .rev()
            .nth(which)
            .unwrap()
            .abort();
    }
}

async fn relay(mut near: TcpStream, target: SocketAddr, haunted: bool) {
    use tokio::io::AsyncWriteExt;
    let mut far = TcpStream::connect(target).await.unwrap();
    let ((mut near_in, mut near_out), (mut far_in, mut far_out)) = (near.split(), far.split());
    tokio::select! {
        _ = tokio::io::copy(&mut near_in, &mut far_out) => {}
        _ = tokio::io::copy(&mut far_in, &mut near_out) => {}
    }
    let heartbeat = [0xff; 4];
    while haunted
        && near_out.write_all(&heartbeat).await.is_ok()
            | far_out.write_all(&heartbeat).await.is_ok()
    {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}
