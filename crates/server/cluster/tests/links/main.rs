//! Whole links between two nodes on loopback.

mod rig;
mod tls;

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::atomic::Ordering::SeqCst;
use std::thread::sleep;
use std::time::Duration;

use bytes::Bytes;
use candor_cluster::{Lane, LinkSettings, MAX_FRAME_BYTES, Secret};
use candor_replica::NodeId;
use rig::{HIGH, LOW, Node, Port, Relay, eventually, settings};
use socket2::{Domain, Socket, Type};

/// Two ports. The low node reaches the high one through a relay.
struct Network {
    low: Port,
    high: Port,
    relay: Relay,
}

impl Network {
    fn new(haunted: bool) -> Network {
        let high = Port::new();
        Network {
            low: Port::new(),
            relay: Relay::new(high.address(), haunted),
            high,
        }
    }

    fn start(&self, node: NodeId) -> Node {
        match node {
            LOW => Node::start(&self.low, settings(LOW, self.relay.port.address())),
            _ => Node::start(&self.high, settings(HIGH, self.low.address())),
        }
    }

    fn linked(&self) -> (Node, Node) {
        let (high, low) = (self.start(HIGH), self.start(LOW));
        eventually(|| low.changes() == (1, 0) && high.changes() == (1, 0));
        eventually(|| {
            [&low, &high]
                .iter()
                .all(|node| node.received(Lane::Calls).len() == 1)
        });
        (low, high)
    }
}

#[test]
fn frames_of_every_size_arrive_in_order_both_ways() {
    let network = Network::new(false);
    let (low, high) = network.linked();
    let sizes = (0..3000).chain([MAX_FRAME_BYTES, 0, 1 << 20, 1]);
    let sent: Vec<Bytes> = sizes
        .map(|size| (0..size).map(|at| (at ^ size) as u8).collect())
        .collect();
    for frame in &sent {
        for lane in Lane::ALL {
            assert!(low.links.send(HIGH, lane, frame.clone()));
            assert!(high.links.send(LOW, lane, frame.clone()));
        }
    }
    for (node, lane) in [&low, &high]
        .into_iter()
        .flat_map(|node| Lane::ALL.map(|lane| (node, lane)))
    {
        let greetings = usize::from(lane == Lane::Calls);
        eventually(|| node.received(lane).len() == greetings + sent.len());
        assert!(node.received(lane)[greetings..] == sent);
    }
    assert!(
        !low.links
            .send(HIGH, Lane::Bulk, vec![0; MAX_FRAME_BYTES + 1].into())
    );
    assert!(!low.links.send(NodeId(9), Lane::Log, Bytes::new()));
    assert_eq!((low.changes(), high.changes()), ((1, 0), (1, 0)));
}

#[test]
fn an_idle_link_stays_up_past_every_silence_limit() {
    let network = Network::new(false);
    let (low, high) = network.linked();
    sleep(Duration::from_secs(11));
    assert_eq!((low.changes(), high.changes()), ((1, 0), (1, 0)));
    assert!(low.received(Lane::Log).is_empty());
}

#[test]
fn a_full_lane_refuses_frames_and_holds_up_no_other() {
    let network = Network::new(false);
    let (low, high) = network.linked();
    high.slow_bulk.store(true, SeqCst);
    let frame = Bytes::from(vec![0; 1 << 20]);
    let accepted = (0..500)
        .filter(|_| low.links.send(HIGH, Lane::Bulk, frame.clone()))
        .count();
    assert!((63..200).contains(&accepted), "{accepted}");

    assert!(low.links.send(HIGH, Lane::Log, Bytes::new()));
    eventually(|| high.received(Lane::Log).len() == 1);
    high.slow_bulk.store(false, SeqCst);
    eventually(|| high.received(Lane::Bulk).len() == accepted);
    eventually(|| low.links.send(HIGH, Lane::Bulk, frame.clone()));
}

#[test]
fn losing_any_one_lane_renews_the_whole_link() {
    let network = Network::new(false);
    let (low, high) = network.linked();
    for cuts in 1..=3 {
        network.relay.cut(usize::from(cuts) - 1);
        for node in [&low, &high] {
            eventually(|| node.changes() == (cuts + 1, cuts));
            eventually(|| node.received(Lane::Calls).last().unwrap()[..] == [cuts + 1]);
        }
    }
}

#[test]
fn down_waits_for_the_handler_and_old_frames_stay_behind() {
    let network = Network::new(false);
    let (low, high) = network.linked();
    high.slow_bulk.store(true, SeqCst);
    while low.links.send(HIGH, Lane::Bulk, vec![1; 1 << 20].into()) {}
    eventually(|| !high.received(Lane::Bulk).is_empty());
    (0..3).for_each(|which| network.relay.cut(which));
    eventually(|| !high.links.is_up(LOW));
    sleep(Duration::from_millis(200));
    assert_eq!(high.changes(), (1, 0));

    high.slow_bulk.store(false, SeqCst);
    eventually(|| high.changes().0 > 1 && low.links.is_up(HIGH));
    let before = high.received(Lane::Bulk).len();
    eventually(|| {
        low.links.send(HIGH, Lane::Bulk, Bytes::new());
        high.received(Lane::Bulk).len() > before
    });
    assert!(
        high.received(Lane::Bulk)[before..]
            .iter()
            .all(Bytes::is_empty)
    );
}

/// A linked pair: the survivor, then the victim.
fn survivor_and_victim(network: &Network, victim: NodeId) -> (Node, Node) {
    let (low, high) = network.linked();
    if victim == LOW {
        (high, low)
    } else {
        (low, high)
    }
}

#[test]
fn a_killed_peer_goes_down_and_comes_back() {
    for id in [LOW, HIGH] {
        let network = Network::new(false);
        let (survivor, victim) = survivor_and_victim(&network, id);
        drop(victim);
        eventually(|| survivor.changes() == (1, 1));
        assert!(!survivor.links.is_up(id));
        assert!(!survivor.links.send(id, Lane::Log, Bytes::new()));
        let restarted = network.start(id);
        eventually(|| survivor.links.is_up(id) && !restarted.received(Lane::Calls).is_empty());
    }
}

#[test]
fn a_restarted_peer_replaces_a_link_that_still_seems_alive() {
    for id in [LOW, HIGH] {
        let network = Network::new(true);
        let (survivor, victim) = survivor_and_victim(&network, id);
        drop(victim);
        sleep(Duration::from_millis(1500));
        assert_eq!(survivor.changes(), (1, 0));
        let restarted = network.start(id);
        eventually(|| survivor.changes() == (2, 1) && restarted.changes() == (1, 0));
    }
}

#[test]
fn a_paused_peer_goes_down_and_comes_back() {
    for id in [LOW, HIGH] {
        let network = Network::new(false);
        let (survivor, victim) = survivor_and_victim(&network, id);
        let pause = victim.pause();
        eventually(|| survivor.changes() == (1, 1));
        drop(pause);
        eventually(|| victim.changes() == (2, 1) && survivor.changes() == (2, 1));
    }
}

#[test]
fn nodes_that_stall_together_keep_their_link() {
    let network = Network::new(false);
    let (low, high) = network.linked();
    let pauses = (low.pause(), high.pause());
    sleep(Duration::from_secs(2));
    drop(pauses);
    sleep(Duration::from_secs(1));
    assert_eq!((low.changes(), high.changes()), ((1, 0), (1, 0)));
}

#[test]
fn nodes_that_disagree_never_link() {
    let changes: [fn(&mut LinkSettings); 3] = [
        |settings| settings.secret = Secret([9; 32]),
        |settings| settings.fingerprint = [9; 32],
        |settings| settings.me = NodeId(3),
    ];
    for change in changes {
        let network = Network::new(false);
        let mut other = settings(HIGH, network.low.address());
        change(&mut other);
        let (low, high) = (network.start(LOW), Node::start(&network.high, other));
        sleep(Duration::from_millis(700));
        assert_eq!((low.changes(), high.changes()), ((0, 0), (0, 0)));
    }
}

fn is_closed(mut stream: &TcpStream) -> bool {
    stream.set_nonblocking(true).unwrap();
    !matches!(stream.read_to_end(&mut Vec::new()), Err(error) if error.kind() == ErrorKind::WouldBlock)
}

#[test]
fn garbage_is_turned_away_and_disturbs_no_link() {
    let network = Network::new(false);
    let (low, high) = network.linked();
    for filler in [0, 1, 0xff] {
        for start in [&b"candorlk"[..], b"candorlk\x01\0", b"GET / HTTP/1.1"] {
            let mut stranger = TcpStream::connect(network.high.address()).unwrap();
            stranger
                .write_all(&[start, &[filler; 500]].concat())
                .unwrap();
            eventually(|| is_closed(&stranger));
        }
    }
    assert_eq!((low.changes(), high.changes()), ((1, 0), (1, 0)));
}

#[test]
fn silent_strangers_are_bounded_and_lock_no_peer_out() {
    let network = Network::new(false);
    let high = network.start(HIGH);
    let connect = |_| TcpStream::connect(network.high.address()).unwrap();
    let strangers: Vec<_> = (0..200).map(connect).collect();
    let low = network.start(LOW);
    eventually(|| low.links.is_up(HIGH) && high.links.is_up(LOW));
    assert!(strangers[..50].iter().all(is_closed));
    eventually(|| strangers.iter().all(is_closed));
}

#[test]
fn a_flood_from_another_address_displaces_no_handshake_that_is_under_way() {
    let network = Network::new(false);
    let _high = network.start(HIGH);
    let lanes = Lane::ALL.map(|_| TcpStream::connect(network.high.address()).unwrap());
    let connect = |_| {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        let elsewhere = SocketAddr::from(([127, 0, 0, 2], 0));
        socket.bind(&elsewhere.into()).unwrap();
        socket.connect(&network.high.address().into()).unwrap();
        TcpStream::from(socket)
    };
    let strangers: Vec<_> = (0..200).map(connect).collect();
    eventually(|| strangers[..50].iter().all(is_closed));
    assert!(!lanes.iter().any(is_closed));
}
