//! Connections to the server, which are kept for the next operation, and patience with its refusals.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use candor_client::imap::Imap;
use candor_client::lmtp::Lmtp;
use candor_client::{QuickAck, Stream};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::ServerName;

use crate::cluster::{Cluster, PASSWORD};

const RETRY_PAUSE: Duration = Duration::from_millis(20);
const REFUSALS_TO_SHOW: u64 = 3;

/// One way into the server.
#[derive(Clone)]
pub struct Door {
    pub imap: SocketAddr,
    pub lmtp: SocketAddr,
    /// With this, `imap` takes TLS from the first byte, and LMTP uses STARTTLS.
    pub tls: Option<TlsConnector>,
}

impl Door {
    /// One for each node, with TLS if the cluster has it.
    pub fn all_of(cluster: &Cluster) -> anyhow::Result<Vec<Self>> {
        let trust = candor_tls::verifying_client(cluster.ca_file.as_deref())?;
        let tls = TlsConnector::from(Arc::new(trust));
        let doors = cluster.nodes.iter().map(|node| Self {
            imap: node.imaps.unwrap_or(node.imap),
            lmtp: node.lmtp,
            tls: node.imaps.map(|_| tls.clone()),
        });
        Ok(doors.collect())
    }
}

pub struct Pool<T> {
    idle: Mutex<Vec<T>>,
    turns: Semaphore,
}

impl<T> Pool<T> {
    pub fn new(limit: usize) -> Self {
        Self {
            idle: Mutex::default(),
            turns: Semaphore::new(limit),
        }
    }

    /// The right to use one connection. Waiting for it counts toward latency.
    pub async fn turn(&self) -> SemaphorePermit<'_> {
        self.turns.acquire().await.expect("it is never closed")
    }

    pub fn take(&self) -> Option<T> {
        self.idle.lock().pop()
    }

    pub fn keep(&self, connection: T) {
        self.idle.lock().push(connection);
    }

    pub fn close_idle_beyond(&self, count: usize) {
        self.idle.lock().truncate(count);
    }

    pub fn close_idle(&self) {
        self.idle.lock().clear();
    }
}

pub struct Doors {
    all: Vec<Door>,
    /// For certificates that have a name, and not the address.
    names: HashMap<IpAddr, ServerName<'static>>,
    retries: AtomicU64,
}

impl Doors {
    pub fn new(all: Vec<Door>) -> Self {
        Self {
            all,
            names: HashMap::new(),
            retries: AtomicU64::new(0),
        }
    }

    pub fn learn_names(&mut self, cluster: &Cluster) -> anyhow::Result<()> {
        for node in &cluster.nodes {
            if let Some(host) = node.host.clone() {
                self.names.insert(node.imap.ip(), host.try_into()?);
            }
        }
        Ok(())
    }

    fn name_of(&self, server: SocketAddr) -> ServerName<'static> {
        (self.names.get(&server.ip()).cloned()).unwrap_or(server.ip().into())
    }

    pub async fn sender(&self, door: usize) -> anyhow::Result<Lmtp> {
        let (stream, door) = self.connect(door, |it| it.lmtp).await?;
        let name = self.name_of(door.lmtp);
        match &door.tls {
            Some(tls) => Lmtp::greet_with_tls(stream, |plain| tls.connect(name, plain)).await,
            None => Lmtp::greet(stream).await,
        }
    }

    /// With INBOX selected.
    pub async fn session(&self, door: usize, address: &str) -> anyhow::Result<Imap> {
        let (stream, door) = self.connect(door, |it| it.imap).await?;
        let stream: Box<dyn Stream> = match &door.tls {
            Some(tls) => Box::new(tls.connect(self.name_of(door.imap), stream).await?),
            None => Box::new(stream),
        };
        let mut session = Imap::log_in(stream, address, PASSWORD).await?;
        session.exchange("SELECT INBOX").await?;
        Ok(session)
    }

    /// Takes the next door if that one is shut, as a load balancer would.
    async fn connect(
        &self,
        door: usize,
        port: fn(&Door) -> SocketAddr,
    ) -> anyhow::Result<(QuickAck, &Door)> {
        let (usual, next) = (&self.all[door], &self.all[(door + 1) % self.all.len()]);
        match QuickAck::connect(port(usual)).await {
            Ok(stream) => Ok((stream, usual)),
            Err(_) => Ok((QuickAck::connect(port(next)).await?, next)),
        }
    }

    /// A refusal or a broken connection is no wrong answer. Clients try again, and we count that.
    pub async fn pause_after(&self, error: anyhow::Error) {
        if self.retries.fetch_add(1, Relaxed) < REFUSALS_TO_SHOW {
            eprintln!("trying again: {error:#}");
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    }

    pub fn retries(&self) -> u64 {
        self.retries.load(Relaxed)
    }
}
