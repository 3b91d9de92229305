//! A link's bytes, cut into pieces by the first. As frames, they must come out as a plain reading
//! gives them. As either side of a handshake, they must be refused: they don't know the secret.

use candor_cluster::fuzzing::{FrameReader, Identity, Purpose, RunId, accept, dial};
use candor_cluster::{MAX_FRAME_BYTES, Secret};
use candor_replica::NodeId;
use tokio::io::{AsyncReadExt, AsyncWriteExt, join, sink};

use crate::rigs::sessions::{block_on, connection};

const PURPOSE: Purpose = Purpose {
    channel: 1,
    attempt: 1,
};

pub fn run(input: &[u8]) {
    let Some((&piece_bytes, input)) = input.split_first() else {
        return;
    };
    block_on(async {
        let (stream, mut sending, _) = connection(piece_bytes);
        let read = async move {
            let (mut reader, mut frames) = (FrameReader::new(stream), Vec::new());
            while reader.read(&mut frames).await.is_ok() {}
            frames
        };
        let (frames, ()) = tokio::join!(read, async move { drop(sending.write_all(input).await) });
        assert_eq!(frames, plain_frames(input));

        let (me, stranger) = (identity(1), || join(input, sink()));
        assert!(
            accept(&mut stranger(), &me, |node| node == NodeId(0))
                .await
                .is_err()
        );
        assert!(
            dial(&mut stranger(), &me, NodeId(0), PURPOSE)
                .await
                .is_err()
        );
    });
}

fn plain_frames(mut input: &[u8]) -> Vec<&[u8]> {
    let mut frames = Vec::new();
    while let Some((&header, rest)) = input.split_first_chunk() {
        input = rest;
        match u32::from_le_bytes(header) as usize {
            0xFFFF_FFFF => {}
            length if length > MAX_FRAME_BYTES.min(input.len()) => break,
            length => frames.extend(input.split_off(..length)),
        }
    }
    frames
}

fn identity(node: u32) -> Identity {
    Identity {
        node: NodeId(node),
        run: RunId::fresh(),
        secret: Secret([9; 32]),
        keyring: Default::default(),
        fingerprint: [0; 32],
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    // A true hello, from a call that nobody answers, and then a guess at the proof.
    let mut handshake = vec![0];
    block_on(async {
        let (mut stream, _, mut receiving) = connection(0);
        dial(&mut stream, &identity(0), NodeId(1), PURPOSE)
            .await
            .unwrap_err();
        drop(stream);
        receiving.read_to_end(&mut handshake).await.unwrap();
    });
    handshake.extend([0; 32]);
    let long = [&[0][..], &3000u32.to_le_bytes(), &[7; 3000], &[0xFF; 4]].concat();
    vec![
        handshake,
        long,
        b"\x03\x02\0\0\0ab\xff\xff\xff\xff\0\0\0\0\x09\0\0\0c".into(),
    ]
}
