//! Links over mutual TLS: who may make one, and that it bears what a bare one does.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread::{sleep, spawn};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use candor_cluster::{Lane, LinkSettings, MAX_FRAME_BYTES, PeerTls, certified_name};
use candor_replica::NodeId;
use candor_tls::{Authority, Issued, Mutual, PairFiles};
use tempfile::TempDir;

use crate::rig::{HIGH, LOW, Node, Port, eventually, settings};

const CLUSTER: [u8; 16] = [7; 16];
const YEAR: Duration = Duration::from_secs(365 * 24 * 3600);

fn present() -> Range<SystemTime> {
    SystemTime::now() - YEAR..SystemTime::now() + YEAR
}

struct Ca(TempDir, PairFiles);

fn save(folder: &TempDir, stem: &str, issued: Issued) -> PairFiles {
    let [certificate, key] = ["pem", "key"].map(|it| folder.path().join(format!("{stem}.{it}")));
    std::fs::write(&certificate, issued.certificate).unwrap();
    std::fs::write(&key, issued.key).unwrap();
    PairFiles { certificate, key }
}

impl Ca {
    fn new() -> Self {
        let folder = TempDir::new().unwrap();
        let files = save(&folder, "ca", Authority::generate("CA", present()).unwrap());
        Self(folder, files)
    }

    fn issue(&self, name: String, valid: Range<SystemTime>) -> Option<PeerTls> {
        let issued = (Authority::load(&self.1).unwrap()).issue("node", vec![name.clone()], valid);
        let own = save(&self.0, "node", issued.unwrap());
        Some(PeerTls {
            mutual: Mutual::load(self.1.certificate.clone(), own, name).unwrap(),
            cluster_id: CLUSTER,
        })
    }

    fn certify(&self, node: NodeId) -> Option<PeerTls> {
        self.issue(certified_name(CLUSTER, node), present())
    }
}

fn start(me: NodeId, port: &Port, peer: SocketAddr, tls: Option<PeerTls>) -> Node {
    Node::start(
        port,
        LinkSettings {
            tls,
            ..settings(me, peer)
        },
    )
}

fn pair(low_tls: Option<PeerTls>, high_tls: Option<PeerTls>) -> (Node, Node) {
    let (low, high) = (Port::new(), Port::new());
    let high_node = start(HIGH, &high, low.address(), high_tls);
    (start(LOW, &low, high.address(), low_tls), high_node)
}

fn await_link(low: &Node, high: &Node) {
    eventually(|| low.changes() == (1, 0) && high.changes() == (1, 0));
}

fn linked() -> (Node, Node) {
    let ca = Ca::new();
    let (low, high) = pair(ca.certify(LOW), ca.certify(HIGH));
    await_link(&low, &high);
    (low, high)
}

#[test]
fn frames_of_every_size_arrive_in_order_both_ways() {
    let (low, high) = linked();
    let sizes = (0..3000).chain([MAX_FRAME_BYTES, 0, 1 << 20, 1]);
    let sent: Vec<Bytes> = sizes.map(|size| vec![size as u8; size].into()).collect();
    for frame in &sent {
        assert!(low.links.send(HIGH, Lane::Log, frame.clone()));
        assert!(high.links.send(LOW, Lane::Log, frame.clone()));
    }
    for node in [&low, &high] {
        eventually(|| node.received(Lane::Log).len() == sent.len());
        assert!(node.received(Lane::Log) == sent);
    }
}

#[test]
fn the_secret_is_not_enough_without_that_nodes_own_certificate() {
    let ca = Ca::new();
    let wrongs: [&dyn Fn(NodeId) -> Option<PeerTls>; 4] = [
        &|_| None,
        &|_| ca.certify(NodeId(3)),
        &|node| ca.issue(certified_name([8; 16], node), present()),
        &|node| {
            // It trusts the right CA as well, so the refusal has to be the other node's.
            let other = Ca::new();
            let both = [&other, &ca].map(|it| std::fs::read(&it.1.certificate).unwrap());
            std::fs::write(&other.1.certificate, both.concat()).unwrap();
            other.certify(node)
        },
    ];
    let pairs = wrongs.map(|wrong| {
        [
            pair(wrong(LOW), ca.certify(HIGH)),
            pair(ca.certify(LOW), wrong(HIGH)),
        ]
    });
    sleep(Duration::from_millis(1500));
    for (low, high) in pairs.iter().flatten() {
        assert_eq!((low.changes(), high.changes()), ((0, 0), (0, 0)));
    }
}

#[test]
fn certificates_that_this_clock_calls_expired_or_early_still_link() {
    let (ca, now) = (Ca::new(), SystemTime::now());
    let dated = |node, valid| ca.issue(certified_name(CLUSTER, node), valid);
    let (past, future) = (
        now - 9 * YEAR..now - 8 * YEAR,
        now + 8 * YEAR..now + 9 * YEAR,
    );
    let (low, high) = pair(dated(LOW, past), dated(HIGH, future));
    await_link(&low, &high);
}

#[test]
fn a_paused_peer_goes_down_and_comes_back() {
    let (low, high) = linked();
    let pause = high.pause();
    eventually(|| low.changes() == (1, 1));
    drop(pause);
    eventually(|| high.changes() == (2, 1) && low.changes() == (2, 1));
}

#[test]
fn nodes_that_stall_together_keep_their_link() {
    let (low, high) = linked();
    let pauses = (low.pause(), high.pause());
    sleep(Duration::from_secs(2));
    drop(pauses);
    sleep(Duration::from_secs(1));
    assert_eq!((low.changes(), high.changes()), ((1, 0), (1, 0)));
}

/// Once the flag is set, it passes 5 KB a second towards the target.
fn narrow_path(target: SocketAddr, is_slow: Arc<AtomicBool>) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    spawn(move || {
        for mut near in listener.incoming().flatten() {
            let (mut far, is_slow) = (TcpStream::connect(target).unwrap(), is_slow.clone());
            let mut back = (far.try_clone().unwrap(), near.try_clone().unwrap());
            spawn(move || std::io::copy(&mut back.0, &mut back.1));
            spawn(move || {
                let mut piece = [0; 500];
                while let Ok(count @ 1..) = near.read(&mut piece)
                    && far.write_all(&piece[..count]).is_ok()
                {
                    if is_slow.load(SeqCst) {
                        sleep(Duration::from_millis(100));
                    }
                }
            });
        }
    });
    address
}

#[test]
fn a_record_that_trickles_in_for_seconds_is_not_silence() {
    let (ca, low_port, high_port) = (Ca::new(), Port::new(), Port::new());
    let is_slow = Arc::new(AtomicBool::new(false));
    let path = narrow_path(high_port.address(), is_slow.clone());
    let high = start(HIGH, &high_port, low_port.address(), ca.certify(HIGH));
    let low = start(LOW, &low_port, path, ca.certify(LOW));
    await_link(&low, &high);
    is_slow.store(true, SeqCst);
    assert!(low.links.send(HIGH, Lane::Log, vec![0; 15_000].into()));
    eventually(|| high.received(Lane::Log).len() == 1);
    assert_eq!((low.changes(), high.changes()), ((1, 0), (1, 0)));
}
