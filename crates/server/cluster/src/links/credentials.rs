//! After the handshake each end shows its credential, and refuses a process that its own
//! coordinator does not name.
//!
//! ```text
//! each end -> generation | address | port key | the port key that it has on record for the other
//! ```

use std::sync::atomic::Ordering;

use candor_replica::NodeId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::Peer;
use super::handshake::{HandshakeError, RunId};
use super::wire::Duplex;
use crate::admission::{Credential, Roster};

/// What a link rests on.
#[derive(Clone, Copy, Debug)]
pub struct Terms {
    /// The other end's.
    pub credential: Credential,
    /// The other end knows only our address, and lets us pass requests on while we are not admitted.
    /// It cannot see an admission by another coordinator, so we must end the link then.
    pub ends_at_admission: bool,
}

/// `node` is at the other end of `stream`.
pub async fn exchange_credentials(
    stream: &mut dyn Duplex,
    roster: &Roster,
    node: NodeId,
) -> Result<Terms, HandshakeError> {
    roster.await_removals_read().await;
    let (own, expected) = (roster.own(), roster.port_key_of(node));
    let words = [own.generation, own.address, own.port_key, expected];
    (stream.write_all(words.map(u64::to_le_bytes).as_flattened())).await?;
    stream.flush().await?;
    let credential = Credential {
        generation: stream.read_u64_le().await?,
        address: stream.read_u64_le().await?,
        port_key: stream.read_u64_le().await?,
    };
    let is_known_there = stream.read_u64_le().await? == own.port_key;
    if !roster.allows(node, credential) {
        return Err(HandshakeError::NotAdmitted(node));
    }
    Ok(Terms {
        credential,
        ends_at_admission: own.generation == 0 && !is_known_there,
    })
}

impl Peer {
    /// `run` is the process at the other end of `stream`.
    pub(super) async fn agree_on_terms(
        &self,
        stream: &mut dyn Duplex,
        run: RunId,
    ) -> Result<Terms, HandshakeError> {
        let terms = exchange_credentials(stream, &self.roster, self.node).await?;
        // The record may be unknown here, or the twin have the recorded address.
        let would_displace = (*self.linked.lock()).is_some_and(|(linked, its)| {
            linked != run && its.generation > terms.credential.generation
        });
        if would_displace {
            return Err(HandshakeError::NotAdmitted(self.node));
        }
        Ok(terms)
    }

    /// Whether the linked process is the recorded one, or the one that answers at the node's address.
    pub(super) fn is_verified(&self) -> bool {
        if self.is_verified.load(Ordering::SeqCst) {
            return true;
        }
        let linked = self.linked.lock();
        let is_verified = linked.is_some_and(|(run, shown)| {
            *self.dialled.lock() == Some(run) || self.roster.vouches_for(self.node, shown)
        });
        self.is_verified.store(is_verified, Ordering::SeqCst);
        is_verified
    }

    pub(super) fn note_link(&self, process: Option<(RunId, Credential)>) {
        let mut linked = self.linked.lock();
        *linked = process;
        self.is_verified.store(false, Ordering::SeqCst);
    }

    /// Ends, with the reason, once a link on these terms must.
    pub(super) async fn await_lapse(&self, terms: Terms) -> &'static str {
        tokio::select! {
            () = self.roster.await_replacement(self.node, terms.credential) => {
                "that process is no longer the registered one"
            }
            () = self.roster.await_removal(self.node) => "it has been removed from the cluster",
            () = self.roster.await_admission(), if terms.ends_at_admission => {
                "this process is now registered, and shows that on a new link"
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use candor_dial::Destination;
    use candor_replica::DataFolderId;
    use tokio::io::duplex;

    use super::*;
    use crate::{NodeRecord, Process};

    const NODE: NodeId = NodeId(1);

    /// A generation, a host and a port key.
    type Place = (u64, u8, u64);
    const RECORDED: Place = (2, 1, 7);

    fn address(host: u8) -> SocketAddr {
        ([10, 0, 0, host], 11003).into()
    }

    fn credential((generation, host, port_key): Place) -> Credential {
        Credential::new(generation, Some(address(host)), port_key)
    }

    fn note(peer: &Peer, (generation, host, port_key): Place) {
        let process = Process {
            host: "mail".into(),
            pid: 1,
            data_dir: "/data".into(),
            folder: DataFolderId(1),
            port_key,
            folder_key: 1,
        };
        let record = NodeRecord {
            address: address(host),
            generation,
            process: Some(process),
            challenged: false,
            folders: Default::default(),
        };
        peer.roster.note(NODE, &record);
    }

    struct End(Peer, Terms);

    impl End {
        /// Keeps one wait going while `change` happens, as a link does.
        async fn lapses_at(&self, change: impl FnOnce(&Peer)) -> bool {
            tokio::select! {
                biased;
                _ = self.0.await_lapse(self.1) => true,
                () = async { change(&self.0); tokio::task::yield_now().await } => false,
            }
        }
    }

    /// The ends of a link from a process at `place` to a node that has `RECORDED` for it.
    async fn link(place: Place) -> Option<[End; 2]> {
        let [caller, judge] = [(); 2].map(|()| Peer {
            level: 0.into(),
            node: NODE,
            address: Destination::new(address(1).to_string()),
            queues: Default::default(),
            sockets: Default::default(),
            linked: Default::default(),
            dialled: Default::default(),
            is_verified: Default::default(),
            roster: Roster::default(),
        });
        caller.roster.set_own(credential(place));
        note(&judge, RECORDED);
        let ((mut near, mut far), run) = (duplex(64), RunId::fresh());
        let (ours, theirs) = tokio::join!(
            caller.agree_on_terms(&mut near, run),
            judge.agree_on_terms(&mut far, run)
        );
        Some([End(caller, ours.unwrap()), End(judge, theirs.ok()?)])
    }

    #[tokio::test]
    async fn a_process_that_another_coordinator_admitted_is_refused_at_any_address() {
        assert!(link(RECORDED).await.is_some());
        for generation in 1..=3 {
            assert!(link((generation, 1, 8)).await.is_none());
            assert!(link((generation, 2, 8)).await.is_none());
        }
        assert!(link((0, 2, 8)).await.is_none());
    }

    #[tokio::test]
    async fn a_link_that_rests_on_an_address_alone_ends_at_admission() {
        for (port_key, ends) in [(7, false), (8, true)] {
            let [caller, _] = link((0, 1, port_key)).await.unwrap();
            assert!(!caller.lapses_at(|_| {}).await);
            let admit = |it: &Peer| it.roster.set_own(credential((3, 1, port_key)));
            assert_eq!(caller.lapses_at(admit).await, ends);
        }
    }

    #[tokio::test]
    async fn a_link_outlasts_a_restored_record_but_not_a_newer_one() {
        for (record, ends) in [((1, 2, 6), false), ((2, 1, 8), true), ((3, 2, 8), true)] {
            let [_, judge] = link(RECORDED).await.unwrap();
            assert_eq!(judge.lapses_at(|it| note(it, record)).await, ends);
        }
    }
}
