//! The servers behind the configured URLs, and which etcd cluster among them is used.
//!
//! A URL may stand for several addresses, and an address may lead to a stray cluster, such as a
//! replaced member that was started before `member add`. So a connection carries no request until
//! it has named its cluster, and that cluster has won the vote in `vote.rs`.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use candor_dial::{Destination, Race};
use candor_tls::Connector;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout};
use tonic::Status;
use tonic::transport::Endpoint;

use super::elections::ASK_EVERY;
use super::rpc::{Connection, explain};
use super::vote::{self, ClusterId, Identity};
use crate::coordinator::CoordinatorError;
use crate::coordinator::backend::ConnectionCount;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// However many servers hang, all URLs have been tried by then.
const TRY_ALL_URLS_WITHIN: Duration = Duration::from_millis(750);
/// While a large fleet starts, a late answer mostly means a busy etcd, and asking a second member would
/// double its work: `journal/a-fleet-on-a-small-etcd.md`. This still leaves a call time to get past a hung one.
const HEAD_START_IN_FLEET_START: Duration = Duration::from_millis(1200);
const TRY_ALL_ADDRESSES_WITHIN: Duration = Duration::from_millis(500);
/// How long a vote waits for servers that could still change it.
const VOTE_TIMEOUT: Duration = Duration::from_millis(500);
/// A busy server may miss one.
const SURVEYS_UNTIL_SILENT: usize = 2;

pub struct Endpoints {
    urls: Vec<Arc<Url>>,
    race: Race,
    chosen: Mutex<Option<ClusterId>>,
    /// The last that won a vote, in this process or the node's previous one.
    pub last_chosen: Mutex<Option<ClusterId>>,
    start_ends: Instant,
}

struct Url {
    /// As in the config.
    text: String,
    /// For each survey of the latest few, how many of its servers did not answer for the chosen cluster.
    missing: Mutex<VecDeque<usize>>,
    endpoint: Endpoint,
    name: Destination,
    tls: Option<Connector>,
    made: ConnectionCount,
    /// One for each address of the name. Empty until that has been looked up.
    servers: Mutex<Vec<Arc<Server>>>,
    race: Race,
}

struct Server {
    address: SocketAddr,
    connection: Mutex<Option<Connection>>,
    /// Its last answer, which keeps its vote while it is silent.
    identity: Mutex<Option<Identity>>,
    /// Since the last survey ended.
    has_answered: AtomicBool,
}

/// Whether a call shares a server's connection or gets one to itself.
#[derive(Clone, Copy, PartialEq)]
pub enum Sharing {
    Shared,
    Exclusive,
}

impl Url {
    fn new(
        url: String,
        tls: Option<Connector>,
        made: ConnectionCount,
    ) -> Result<Self, CoordinatorError> {
        let scheme = if tls.is_some() { "https" } else { "http" };
        let endpoint = Endpoint::from_shared(url.clone()).ok().filter(|endpoint| {
            let uri = endpoint.uri();
            uri.scheme_str() == Some(scheme) && uri.port().is_some()
        });
        let endpoint = endpoint.ok_or_else(|| CoordinatorError::BadAddress {
            address: url.clone(),
            reason: format!("an etcd URL looks like {scheme}://host:2379"),
        })?;
        let (host, port) =
            (endpoint.uri().host().zip(endpoint.uri().port_u16())).expect("it has a port");
        Ok(Self {
            text: url,
            missing: Mutex::default(),
            name: Destination::new(format!("{host}:{port}")),
            endpoint: endpoint.connect_timeout(CONNECT_TIMEOUT),
            tls,
            made,
            servers: Mutex::default(),
            race: Race::default(),
        })
    }

    /// Looks the name up only the first time. [`Self::connect`] keeps the addresses fresh.
    async fn servers(&self) -> std::io::Result<Vec<Arc<Server>>> {
        let addresses = match self.name.known_addresses() {
            Some(known) => known,
            None => self.name.addresses().await?,
        };
        let mut servers = self.servers.lock();
        servers.retain(|server| addresses.contains(&server.address));
        for address in addresses {
            if servers.iter().all(|server| server.address != address) {
                servers.push(Arc::new(Server {
                    address,
                    connection: Mutex::default(),
                    identity: Mutex::default(),
                    has_answered: AtomicBool::new(false),
                }));
            }
        }
        Ok(servers.clone())
    }

    fn count_missing(&self, chosen: Option<ClusterId>) {
        let is_missing = |server: &&Arc<Server>| {
            !server.has_answered.swap(false, Relaxed)
                || server.identity.lock().map(|it| it.cluster) != chosen
        };
        let servers = self.servers.lock().clone();
        let answering = servers.len() - servers.iter().filter(is_missing).count();
        // A member may have an address of each family, and listen on only one.
        let ipv4 = servers.iter().filter(|it| it.address.is_ipv4()).count();
        let members = ipv4.max(servers.len() - ipv4).max(1);
        let mut missing = self.missing.lock();
        missing.push_front(members.saturating_sub(answering));
        missing.truncate(SURVEYS_UNTIL_SILENT);
    }

    fn connect(&self, server: &Server, sharing: Sharing) -> Connection {
        let fresh = || {
            // If it cannot start, the old addresses stay.
            _ = self.name.start_lookup();
            Connection::new(
                &self.endpoint,
                server.address,
                self.tls.clone(),
                self.made.clone(),
            )
        };
        if sharing == Sharing::Exclusive {
            return fresh();
        }
        let mut shared = server.connection.lock();
        shared.take_if(|it| it.has_ended());
        shared.get_or_insert_with(fresh).clone()
    }

    /// A shared connection is found closed only by using it. Then a new one is tried at once.
    async fn ask<T, Call>(
        &self,
        server: &Server,
        sharing: Sharing,
        call: impl Fn(Connection) -> Call,
    ) -> Result<T, Status>
    where
        Call: Future<Output = Result<T, Status>>,
    {
        let connection = self.connect(server, sharing);
        match call(connection.clone()).await {
            Err(_) if connection.has_ended() => call(self.connect(server, sharing)).await,
            outcome => outcome,
        }
    }
}

impl Endpoints {
    pub fn new(
        urls: Vec<String>,
        tls: Option<Connector>,
        made: ConnectionCount,
        start_ends: Instant,
    ) -> Result<Self, CoordinatorError> {
        if urls.is_empty() {
            return Err(CoordinatorError::BadAddress {
                address: String::new(),
                reason: "it lists no etcd URL".into(),
            });
        }
        let url = |url| Url::new(url, tls.clone(), made.clone()).map(Arc::new);
        Ok(Self {
            urls: urls.into_iter().map(url).collect::<Result<_, _>>()?,
            race: Race::default(),
            chosen: Mutex::default(),
            last_chosen: Mutex::default(),
            start_ends,
        })
    }

    /// Makes the call on servers of the chosen cluster, moving on when one fails or is slow.
    pub async fn first_answer<T, Call>(
        &self,
        sharing: Sharing,
        call: impl Fn(Connection) -> Call,
    ) -> Result<T, CoordinatorError>
    where
        Call: Future<Output = Result<T, Status>>,
    {
        let call = &call;
        let ask_server = |url: Arc<Url>, server: Arc<Server>| async move {
            let server = &*server;
            let admitted = |connection| async move {
                self.admit(server, &connection).await?;
                call(connection).await
            };
            let outcome = url.ask(server, sharing, admitted).await;
            outcome.map_err(|status| explain(&status))
        };
        let ask_url = |url: Arc<Url>| async move {
            let failure = |why: String| format!("etcd at {}: {why}", url.endpoint.uri());
            let servers = (url.servers().await).map_err(|why| failure(why.to_string()))?;
            let ask = |server| ask_server(url.clone(), server);
            let outcome = url.race.run(&servers, TRY_ALL_ADDRESSES_WITHIN, ask).await;
            outcome.map_err(|causes| failure(causes.join(", ")))
        };
        let try_all_within = match Instant::now() < self.start_ends {
            true => {
                // A working etcd has no more hung members than this.
                let (urls, most_hung) = (self.urls.len() as u32, (self.urls.len() as u32 - 1) / 2);
                HEAD_START_IN_FLEET_START * urls / most_hung.max(1)
            }
            false => TRY_ALL_URLS_WITHIN,
        };
        let outcome = self.race.run(&self.urls, try_all_within, ask_url);
        (outcome.await).map_err(|failures| CoordinatorError::Unavailable(failures.join("; ")))
    }

    /// Asks every server until one has a leader in a later term. The next call begins with that server.
    pub async fn await_term_after(&self, term: u64) -> u64 {
        let ask = async |(place, url): (usize, &Url), (number, server): (usize, Arc<Server>)| loop {
            let asked_at = Instant::now();
            if let Ok(Some(status)) = url.connect(&server, Sharing::Shared).status().await
                && status.header.raft_term > term
                && !self.is_outvoted(ClusterId(status.header.cluster_id))
            {
                self.race.prefer(place);
                url.race.prefer(number);
                return status.header.raft_term;
            }
            sleep_until(asked_at + ASK_EVERY).await;
        };
        let mut asking = FuturesUnordered::new();
        for (place, url) in self.urls.iter().enumerate() {
            let servers = url.servers.lock().clone().into_iter().enumerate();
            asking.extend(servers.map(|server| ask((place, url), server)));
        }
        match asking.next().await {
            Some(term) => term,
            None => std::future::pending().await,
        }
    }

    async fn admit(&self, server: &Server, connection: &Connection) -> Result<(), Status> {
        if self.identities().len() == 1 {
            return Ok(());
        }
        let identity = connection.identity().await?;
        *server.identity.lock() = Some(identity);
        if !self.is_chosen(identity.cluster) {
            self.hold_vote(Vote::UntilMajority).await;
        }
        match self.is_chosen(identity.cluster) {
            true => Ok(()),
            false => Err(Status::failed_precondition(format!(
                "{} is ignored, since too few of the servers are in its etcd cluster {}; \
                 if that is the right one, list only its URLs",
                server.address, identity.cluster
            ))),
        }
    }

    fn is_chosen(&self, cluster: ClusterId) -> bool {
        *self.chosen.lock() == Some(cluster)
    }

    /// One server alone needs no vote.
    pub fn is_outvoted(&self, cluster: ClusterId) -> bool {
        !self.is_chosen(cluster) && self.identities().len() > 1
    }

    /// Asks every server for its cluster, so that a stray is reported before a call needs it.
    pub async fn survey(&self) {
        for url in &self.urls {
            _ = url.name.start_lookup();
        }
        if self.identities().len() > 1 {
            self.hold_vote(Vote::UntilAllAnswer).await;
            let chosen = *self.chosen.lock();
            self.urls.iter().for_each(|url| url.count_missing(chosen));
        }
    }

    /// The URL of each member that the latest surveys have missed.
    pub fn silent_members(&self) -> Vec<String> {
        let silent = self.urls.iter().flat_map(|url| {
            let missing = url.missing.lock();
            let throughout = missing.iter().min().copied();
            let count = throughout.filter(|_| missing.len() == SURVEYS_UNTIL_SILENT);
            vec![url.text.clone(); count.unwrap_or(0)]
        });
        silent.collect()
    }

    async fn hold_vote(&self, until: Vote) {
        let answered = tokio::sync::Notify::new();
        let ask_server = async |url: &Url, server: &Server| {
            let identify = |mut connection: Connection| async move { connection.identify().await };
            if let Ok(identity) = url.ask(server, Sharing::Shared, identify).await {
                *server.identity.lock() = Some(identity);
                server.has_answered.store(true, Relaxed);
                answered.notify_one();
            }
        };
        let ask_all = join_all(self.urls.iter().map(|url| async {
            let servers = url.servers().await.unwrap_or_default();
            join_all(servers.iter().map(|server| ask_server(url, server))).await;
        }));
        let majority = async {
            answered.notified().await;
            while !vote::has_majority(&self.identities()) {
                answered.notified().await;
            }
        };
        tokio::select! {
            _ = timeout(VOTE_TIMEOUT, ask_all) => {}
            () = majority, if until == Vote::UntilMajority => {}
        }
        let (mut chosen, mut last) = (self.chosen.lock(), self.last_chosen.lock());
        *chosen = vote::winner(&self.identities(), *chosen, *last);
        *last = chosen.or(*last);
    }

    /// One entry for each server, and for each URL whose addresses are unknown.
    fn identities(&self) -> Vec<Option<Identity>> {
        let mut identities = Vec::new();
        for url in &self.urls {
            let servers = url.servers.lock();
            identities.extend(servers.iter().map(|server| *server.identity.lock()));
            identities.extend(servers.is_empty().then_some(None));
        }
        identities
    }

    /// For the operator: each server that last answered for another cluster than the chosen one.
    pub fn strays(&self) -> Vec<String> {
        let Some(chosen) = *self.chosen.lock() else {
            return Vec::new();
        };
        let mut strays = Vec::new();
        for url in &self.urls {
            for server in url.servers.lock().iter() {
                let cluster = server.identity.lock().map(|it| it.cluster);
                strays.extend(cluster.filter(|it| *it != chosen).map(|other| {
                    format!(
                        "etcd at {} ({}) is ignored: it is in another etcd cluster ({other}) than \
                         most of the servers ({chosen}). Stop it, empty its data folder, and join \
                         it with `etcdctl member add`.",
                        url.endpoint.uri(),
                        server.address
                    )
                }));
            }
        }
        strays
    }

    pub fn forget_silent_connections(&self) {
        for url in &self.urls {
            for server in url.servers.lock().iter() {
                server.connection.lock().take_if(|it| it.is_silent());
            }
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Vote {
    UntilMajority,
    UntilAllAnswer,
}
