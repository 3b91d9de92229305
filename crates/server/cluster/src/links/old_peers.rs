//! Looks for running nodes that this build could not link to, before it changes a data folder.

use std::time::Duration;

use candor_dial::Destination;
use candor_replica::NodeId;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::handshake::{Caller, HandshakeError, Identity, Purpose, RunId, Secret, dial};
use super::wire::{PeerTls, Wire};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// `peers` have their `host:port`. One that does not answer counts as stopped.
pub async fn find_old_peers(
    me: NodeId,
    peers: impl Iterator<Item = (NodeId, String)>,
    tls: Option<&PeerTls>,
) -> Vec<NodeId> {
    let mut asking = JoinSet::new();
    for (node, address) in peers.filter(|(node, _)| *node != me) {
        let greeting = timeout(ANSWER_TIMEOUT, greet(me, node, address, tls.cloned()));
        asking.spawn(async move {
            let refusal = greeting.await.ok()?.err()?;
            matches!(
                refusal,
                HandshakeError::Version(_) | HandshakeError::Level { .. }
            )
            .then_some(node)
        });
    }
    let mut old = Vec::from_iter(asking.join_all().await.into_iter().flatten());
    old.sort();
    old
}

/// With no cluster's fingerprint, so that both ends stop after the hellos, and no link is disturbed.
async fn greet(
    me: NodeId,
    to: NodeId,
    address: String,
    tls: Option<PeerTls>,
) -> Result<Caller, HandshakeError> {
    let identity = Identity {
        node: me,
        run: RunId::fresh(),
        secret: Secret([0; 32]),
        keyring: Default::default(),
        fingerprint: [0; 32],
    };
    let stream = Destination::new(address).connect().await?;
    let mut wire = Wire::dial(stream, tls.as_ref(), to).await?;
    let (channel, attempt) = (0, 0);
    dial(
        &mut wire.stream(),
        &identity,
        to,
        Purpose { channel, attempt },
    )
    .await
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
    use tokio::net::TcpListener;

    use super::*;

    /// Answers a hello with the same one, of a version that is so much lower.
    async fn peer(versions_behind: u8) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        tokio::spawn(async move {
            let (mut reader, mut writer) = listener.accept().await?.0.into_split();
            let mut magic_and_version = [0; 9];
            reader.read_exact(&mut magic_and_version).await?;
            magic_and_version[8] -= versions_behind;
            writer.write_all(&magic_and_version).await?;
            copy(&mut reader, &mut writer).await
        });
        address
    }

    #[tokio::test]
    async fn only_a_peer_of_another_version_is_named() {
        let peers = [(NodeId(2), peer(0).await), (NodeId(3), peer(2).await)];
        assert_eq!(
            find_old_peers(NodeId(1), peers.into_iter(), None).await,
            [NodeId(3)]
        );
    }
}
