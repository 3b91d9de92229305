//! Connections to the server, which are kept for the next operation, and patience with its refusals.

use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Context;
use candor_client::imap::Imap;
use candor_client::lmtp::Lmtp;
use candor_client::{QuickAck, Stream};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::ServerName;
use tokio_util::sync::CancellationToken;

use super::cuttable::Cuttable;
use crate::cluster::{Cluster, PASSWORD};

const FIRST_PAUSE: Duration = Duration::from_millis(20);
const MAX_REASONS: usize = 40;
const MAX_REASON_CHARS: usize = 120;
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

/// The last pause of one operation, before chance was added.
#[derive(Default)]
pub struct Pause(Duration);

impl Pause {
    /// It doubles. Chance takes up to half of it away, so that clients fall out of step.
    fn next(&mut self, longest: Duration) -> Duration {
        self.0 = (self.0 * 2).min(longest).max(FIRST_PAUSE);
        let chance = f64::from(getrandom::u32().unwrap_or(0)) / f64::from(u32::MAX);
        self.0.mul_f64(1.0 - chance / 2.0).max(FIRST_PAUSE)
    }
}

pub struct Doors {
    all: Vec<Door>,
    /// For certificates that have a name, and not the address.
    names: HashMap<IpAddr, ServerName<'static>>,
    retries: AtomicU64,
    reasons: Mutex<BTreeMap<String, u64>>,
    longest_pause: Duration,
    taken_out: Mutex<Vec<usize>>,
    turns: AtomicU64,
    /// For each door, what its present connections end with.
    cuts: Vec<Mutex<CancellationToken>>,
}

impl Doors {
    pub fn new(all: Vec<Door>) -> Self {
        Self {
            cuts: all.iter().map(|_| Mutex::default()).collect(),
            all,
            names: HashMap::new(),
            retries: AtomicU64::new(0),
            reasons: Mutex::default(),
            longest_pause: FIRST_PAUSE,
            taken_out: Mutex::default(),
            turns: AtomicU64::new(0),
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

    /// Without this, clients pause as briefly before every try as before the second.
    pub fn back_off_up_to(&mut self, longest_pause: Duration) {
        self.longest_pause = longest_pause;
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

    /// Takes the next open door if that one is shut, as a load balancer would.
    async fn connect(
        &self,
        door: usize,
        port: fn(&Door) -> SocketAddr,
    ) -> anyhow::Result<(Cuttable, &Door)> {
        let open = async |door: usize| {
            let (cut, door) = (self.cuts[door].lock().clone(), &self.all[door]);
            let stream = cut.run_until_cancelled(QuickAck::connect(port(door))).await;
            let stream = stream.context("the server is silent")??;
            Ok((Cuttable::new(stream, &cut), door))
        };
        let mut door = self.balance(door);
        for _ in 0..self.all.len() {
            if let Ok(opened) = open(door).await {
                return Ok(opened);
            }
            door = self.balance((door + 1) % self.all.len());
        }
        open(door).await
    }

    /// Breaks the connections that it has now, and those that are being made.
    pub fn cut(&self, door: usize) {
        std::mem::take(&mut *self.cuts[door].lock()).cancel();
    }

    /// From now on, those doors' new connections are shared out among all the others.
    pub fn take_out(&self, doors: Vec<usize>) {
        *self.taken_out.lock() = doors;
    }

    fn balance(&self, door: usize) -> usize {
        let taken_out = self.taken_out.lock();
        if !taken_out.contains(&door) {
            return door;
        }
        let others = Vec::from_iter((0..self.all.len()).filter(|it| !taken_out.contains(it)));
        others[self.turns.fetch_add(1, Relaxed) as usize % others.len()]
    }

    /// A refusal or a broken connection is no wrong answer. Clients try again, and we count that.
    pub async fn pause_after(&self, error: anyhow::Error, pause: &mut Pause) {
        if self.retries.fetch_add(1, Relaxed) < REFUSALS_TO_SHOW {
            eprintln!("trying again: {error:#}");
        }
        self.count_reason(&error);
        tokio::time::sleep(pause.next(self.longest_pause)).await;
    }

    fn count_reason(&self, error: &anyhow::Error) {
        // Numbers are those of nodes, databases and accounts.
        let text = error.root_cause().to_string().replace(char::is_numeric, "");
        let mut reason = String::from_iter(text.chars().take(MAX_REASON_CHARS));
        let mut reasons = self.reasons.lock();
        if reasons.len() >= MAX_REASONS && !reasons.contains_key(&reason) {
            reason = "other reasons".into();
        }
        *reasons.entry(reason).or_default() += 1;
    }

    /// The retries since the last call, by what the server or the kernel said.
    pub fn take_reasons(&self) -> BTreeMap<String, u64> {
        std::mem::take(&mut self.reasons.lock())
    }

    pub fn retries(&self) -> u64 {
        self.retries.load(Relaxed)
    }
}
