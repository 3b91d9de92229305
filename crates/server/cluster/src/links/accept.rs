//! The peer port: authenticates each caller, and hands the connection to that peer's task.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use candor_replica::NodeId;
use parking_lot::{Mutex, RwLock};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use super::Peer;
use super::credentials::Terms;
use super::handshake::{self, Caller, HandshakeError, Identity};
use super::throttle::FailureLog;
use super::wire::{PeerTls, Wire};
use crate::Crowd;

const HANDSHAKE_TIME: Duration = Duration::from_secs(3);
/// Handshakes that may be pending, beyond those of every peer dialling at once.
const SPARE_HANDSHAKES: usize = 128;
/// Accepting fails when descriptors run out, and would fail again at once.
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(100);

pub struct Arrival {
    pub caller: Caller,
    pub terms: Terms,
    pub stream: Wire,
}

pub(super) type Inboxes = Arc<RwLock<BTreeMap<NodeId, (Arc<Peer>, mpsc::Sender<Arrival>)>>>;

struct Port {
    identity: Arc<Identity>,
    tls: Option<PeerTls>,
    inboxes: Inboxes,
    failures: Mutex<FailureLog>,
}

pub(super) async fn serve(
    listener: TcpListener,
    identity: Arc<Identity>,
    tls: Option<PeerTls>,
    inboxes: Inboxes,
) {
    let pending = Crowd::new(SPARE_HANDSHAKES + 3 * inboxes.read().len());
    let port = Arc::new(Port {
        identity,
        tls,
        inboxes,
        failures: Mutex::default(),
    });
    loop {
        let (stream, address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                port.failures.lock().report("a caller", &error.into());
                sleep(PAUSE_AFTER_ERROR).await;
                continue;
            }
        };
        let port = port.clone();
        tokio::spawn(pending.admit(address.ip(), async move {
            if let Err(error) = in_time(port.admit(stream)).await {
                port.failures.lock().report(address, &error);
            }
        }));
    }
}

impl Port {
    async fn admit(&self, stream: TcpStream) -> Result<(), HandshakeError> {
        let mut stream = Wire::accept(stream, self.tls.as_ref()).await?;
        let is_peer = |node| self.inboxes.read().contains_key(&node);
        let caller = handshake::accept(&mut stream.stream(), &self.identity, is_peer).await?;
        if !stream.may_be(caller.node, self.tls.as_ref()) {
            return Err(HandshakeError::Certificate(caller.node));
        }
        let Identity {
            node: me, keyring, ..
        } = &*self.identity;
        keyring.accept(stream.stream(), caller.node, *me).await?;
        let (peer, inbox) = self.inboxes.read()[&caller.node].clone();
        let terms = peer.agree_on_terms(stream.stream(), caller.run).await?;
        super::trial::accept(stream.stream()).await?;
        // This fails only as the runtime shuts down.
        let _ = inbox
            .send(Arrival {
                caller,
                terms,
                stream,
            })
            .await;
        Ok(())
    }
}

pub async fn in_time<T>(
    handshake: impl Future<Output = Result<T, HandshakeError>>,
) -> Result<T, HandshakeError> {
    let outcome = timeout(HANDSHAKE_TIME, handshake).await;
    outcome.map_err(|_| {
        io::Error::new(
            io::ErrorKind::TimedOut,
            "no handshake in time; if the node answers ping, check the name servers and the path's MTU",
        )
    })?
}
