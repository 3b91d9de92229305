//! The handshake, framing and queue on their own. Whole links are tested in `tests/links`.

use std::io::Write;
use std::time::Duration;

use bytes::Bytes;
use candor_replica::NodeId;
use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

use super::framing::{FrameReader, MAX_FRAME_BYTES, Parts, write_frames, write_heartbeat};
use super::handshake::{self, Caller, HandshakeError, Identity, Purpose, RunId, Secret};
use super::lane::{Lane, read_lane};
use super::queue::frame_queue;

const PURPOSE: Purpose = Purpose {
    channel: 2,
    attempt: 7,
};
const HELLO_BYTES: usize = 99;
const PROOF_BYTES: usize = 32;

fn node(id: u32) -> Identity {
    Identity {
        node: NodeId(id),
        run: RunId::fresh(),
        secret: Secret([1; 32]),
        keyring: Default::default(),
        fingerprint: [2; 32],
    }
}

type Outcomes = (
    Result<Caller, HandshakeError>,
    Result<Caller, HandshakeError>,
);

/// `dialler` calls node 2, and reaches `acceptor`, whose only peer is node 1. `tamper` sees the
/// four messages in turn.
async fn shake(
    dialler: &Identity,
    acceptor: &Identity,
    mut tamper: impl FnMut(usize, &mut Vec<u8>),
) -> Outcomes {
    let (mut near, near_wire) = duplex(1024);
    let (mut far, far_wire) = duplex(1024);
    let (dialled, accepted, _) = tokio::join!(
        async move { handshake::dial(&mut near, dialler, NodeId(2), PURPOSE).await },
        async move { handshake::accept(&mut far, acceptor, |node| node == NodeId(1)).await },
        async move {
            let mut wires = [near_wire, far_wire];
            for step in 0..4 {
                let mut message = vec![0; if step < 2 { HELLO_BYTES } else { PROOF_BYTES }];
                wires[step % 2].read_exact(&mut message).await?;
                tamper(step, &mut message);
                wires[1 - step % 2].write_all(&message).await?;
            }
            std::io::Result::Ok(())
        }
    );
    (dialled, accepted)
}

#[tokio::test]
async fn each_end_learns_the_others_run() {
    let (one, two) = (node(1), node(2));
    let (dialled, accepted) = shake(&one, &two, |_, _| {}).await;
    assert_eq!(dialled.unwrap().run, two.run);
    assert_eq!(
        accepted.unwrap(),
        Caller {
            node: one.node,
            run: one.run,
            level: crate::Build::this().level as u8,
            purpose: PURPOSE
        }
    );
}

#[tokio::test]
async fn an_acceptor_takes_its_other_secret_and_no_third() {
    let mut two = node(2);
    two.keyring.other_secrets.push(Secret([5; 32]));
    for (byte, is_taken) in [(1, true), (5, true), (6, false)] {
        let secret = Secret([byte; 32]);
        let (dialled, accepted) = shake(&Identity { secret, ..node(1) }, &two, |_, _| {}).await;
        assert_eq!([dialled.is_ok(), accepted.is_ok()], [is_taken; 2]);
    }
}

#[tokio::test]
async fn each_mismatch_is_named() {
    use HandshakeError as E;
    let other = Identity {
        secret: Secret([9; 32]),
        ..node(2)
    };
    let outcomes = shake(&node(1), &other, |_, _| {}).await;
    assert!(matches!(outcomes, (Err(E::Secret(_)), Err(E::Secret(_)))));

    let other = Identity {
        fingerprint: [9; 32],
        ..node(2)
    };
    let outcomes = shake(&node(1), &other, |_, _| {}).await;
    assert!(matches!(
        outcomes,
        (Err(E::Fingerprint(_)), Err(E::Fingerprint(_)))
    ));

    let outcomes = shake(&node(1), &node(3), |_, _| {}).await;
    assert!(matches!(
        outcomes,
        (Err(E::WrongNode { .. }), Err(E::WrongNode { .. }))
    ));

    let outcomes = shake(&node(4), &node(2), |_, _| {}).await;
    assert!(matches!(outcomes, (Err(_), Err(E::UnknownNode(NodeId(4))))));

    let outcomes = shake(&node(1), &node(2), |_, message| message[8] = 4).await;
    assert!(matches!(outcomes, (Err(E::Version(4)), Err(E::Version(4)))));

    let outcomes = shake(&node(1), &node(2), |_, message| message[9] += 2).await;
    assert!(matches!(
        outcomes,
        (Err(E::Level { .. }), Err(E::Level { .. }))
    ));
}

#[tokio::test]
async fn every_byte_of_the_handshake_is_vouched_for() {
    for (step, length) in [HELLO_BYTES, HELLO_BYTES, PROOF_BYTES, PROOF_BYTES]
        .iter()
        .enumerate()
    {
        for position in 0..*length {
            let flip = |at, message: &mut Vec<u8>| {
                if at == step {
                    message[position] ^= 1;
                }
            };
            let (dialled, accepted) = shake(&node(1), &node(2), flip).await;
            assert!(dialled.is_err(), "message {step}, byte {position}");
            assert!(
                accepted.is_err() || step == 3,
                "message {step}, byte {position}"
            );
        }
    }
}

#[tokio::test]
async fn replayed_and_reflected_proofs_are_refused() {
    let (one, two) = (node(1), node(2));
    let mut recorded = Vec::new();
    shake(&one, &two, |_, message| recorded.push(message.clone()))
        .await
        .0
        .unwrap();
    let replay = |side| {
        let recorded = &recorded;
        move |step: usize, message: &mut Vec<u8>| {
            if step % 2 == side {
                message.clone_from(&recorded[step]);
            }
        }
    };
    assert!(matches!(
        shake(&one, &two, replay(0)).await.1,
        Err(HandshakeError::Secret(_))
    ));
    assert!(matches!(
        shake(&one, &two, replay(1)).await.0,
        Err(HandshakeError::Secret(_))
    ));

    let mut previous = Vec::new();
    let reflect = |step, message: &mut Vec<u8>| match step {
        3 => message.clone_from(&previous),
        _ => previous.clone_from(message),
    };
    assert!(matches!(
        shake(&one, &two, reflect).await.0,
        Err(HandshakeError::Secret(_))
    ));
}

#[test]
fn a_secret_does_not_print() {
    assert_eq!(format!("{:?}", Secret([7; 32])), "Secret(..)");
}

#[tokio::test]
async fn frames_survive_any_split_of_the_stream() {
    let sent =
        [0, 1, 5, 0, 3000, 2, 70_000, 0].map(|length| Bytes::from(vec![length as u8; length]));
    for pipe_bytes in [1, 3, 7, 2048, 1 << 20] {
        let (mut writer, reader) = duplex(pipe_bytes);
        let write = async {
            for frames in sent.chunks(3) {
                write_heartbeat(&mut writer, false).await.unwrap();
                let halves = |frame: &Bytes| Parts {
                    first: frame.slice(..frame.len() / 2),
                    rest: vec![frame.slice(frame.len() / 2..)],
                };
                let frames: Vec<_> = frames.iter().map(halves).collect();
                write_frames(&mut writer, &frames).await.unwrap();
            }
            drop(writer);
        };
        let mut received = Vec::new();
        let mut reader = FrameReader::new(reader);
        tokio::join!(write, async {
            while reader.read(&mut received).await.is_ok() {}
        });
        assert_eq!(received, sent);
    }
}

#[tokio::test]
async fn an_oversized_length_is_an_error() {
    let header = (MAX_FRAME_BYTES as u32 + 1).to_le_bytes();
    let error = FrameReader::new(&header[..])
        .read(&mut Vec::new())
        .await
        .unwrap_err();
    assert_eq!(error.kind(), std::io::ErrorKind::InvalidData);
}

#[test]
fn empty_frames_fill_the_queue_too() {
    let (sender, _receiver) = frame_queue();
    assert!((0..2_000_000).any(|_| !sender.push(Bytes::new().into())));
}

#[tokio::test]
async fn a_stalled_reader_looks_at_its_socket_before_blaming_the_peer() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut peer = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let (stream, _) = listener.accept().await.unwrap();
    let (heard, mut hearing) = tokio::sync::mpsc::unbounded_channel();
    tokio::spawn(read_lane(
        stream,
        Lane::Log,
        Box::leak(Box::default()),
        move |_| heard.send(()).unwrap(),
    ));
    tokio::time::sleep(Duration::from_millis(50)).await;

    // Stall past the limit, and let the reader's timer fire before its frame is noticed.
    std::thread::sleep(Duration::from_millis(1500));
    tokio::time::sleep(Duration::from_millis(1)).await;
    peer.write_all(&0u32.to_le_bytes()).unwrap();
    assert_eq!(hearing.recv().await, Some(()));
}
