//! The little that a coordinator must do: get, compare and swap, list and watch.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::{CoordinatorError, built_in, etcd};
use crate::Secret;

/// A healthy watch is never silent for much longer than this.
pub const HEARTBEAT: Duration = Duration::from_millis(500);
/// Room for three nodes' notes of the most databases that a layout allows.
pub const MAX_MESSAGE_BYTES: usize = 8 << 20;
/// How many entries of a list travel together.
pub const PAGE_ENTRIES: usize = 1000;

#[derive(Clone, Debug)]
pub enum CoordinatorAddress {
    /// The `http://` URLs of the members of one etcd cluster.
    Etcd {
        urls: Vec<String>,
        /// Needed if the URLs are `https`, and only then.
        tls: Option<candor_tls::Connector>,
    },
    /// The `host:port` of a [`BuiltInCoordinator`](crate::BuiltInCoordinator).
    BuiltIn { address: String, secret: Secret },
}

/// One atomic, linearizable step: first the swap, then the gets, whether it swapped or not.
/// It may be carried out more than once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Transaction {
    pub swap: Option<Swap>,
    pub gets: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Swap {
    pub key: String,
    /// The very bytes that the key must hold, or `None` if it must be absent.
    pub expected: Option<Bytes>,
    pub new: Bytes,
}

/// Several transactions as one. Each swap is made or not by itself, and then come all the gets.
#[derive(Default)]
pub struct Batch {
    /// Of different keys.
    pub swaps: Vec<Swap>,
    /// Sorted.
    pub gets: Vec<String>,
    pub status: AskStatus,
}

/// When to ask the member for its status, which has the length of its raft log.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum AskStatus {
    #[default]
    Never,
    /// In the transaction's own round trip. The status may then be older than its answer.
    Beside,
    /// Once the transaction is answered, and of a member that has reached its revision.
    After,
}

/// What each of a transaction's gets found.
pub type Values = Vec<Option<Bytes>>;

/// How far etcd had come at a transaction.
#[derive(Clone, Copy)]
pub struct Progress {
    pub revision: u64,
    /// Some releases tell only root.
    pub raft_index: Option<u64>,
    /// A revision that the raft log had reached by that index. It is no higher than `revision`.
    pub revision_at_index: u64,
    /// Rises with each election, and so with each outage of the whole of etcd.
    pub raft_term: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub key: String,
    pub value: Bytes,
}

/// Goes up before any answer comes from a coordinator that may have restarted.
#[derive(Clone, Default)]
pub struct ConnectionCount(watch::Sender<u64>);

impl ConnectionCount {
    pub fn raise(&self) {
        self.0.send_modify(|count| *count += 1);
    }

    pub fn subscribe(&self) -> watch::Receiver<u64> {
        self.0.subscribe()
    }
}

/// No call has a deadline of its own: the caller sets one.
pub enum Backend {
    Etcd(etcd::Client),
    BuiltIn(built_in::Client),
}

impl Backend {
    pub fn new(
        address: CoordinatorAddress,
        made: ConnectionCount,
        start_ends: tokio::time::Instant,
    ) -> Result<Self, CoordinatorError> {
        match address {
            CoordinatorAddress::Etcd { urls, tls } => {
                etcd::Client::new(urls, tls, made, start_ends).map(Self::Etcd)
            }
            CoordinatorAddress::BuiltIn { address, secret } => {
                built_in::Client::new(address, secret, made).map(Self::BuiltIn)
            }
        }
    }

    /// Lists the keys under a prefix that ends in `/`, and then follows them without a gap.
    pub async fn list_and_watch(&self, prefix: &str) -> Result<Watch, CoordinatorError> {
        Ok(match self {
            Self::Etcd(client) => Watch::Etcd(Box::new(client.list_and_watch(prefix).await?)),
            Self::BuiltIn(client) => Watch::BuiltIn(Box::new(client.list_and_watch(prefix).await?)),
        })
    }

    /// After a timeout, since a connection that died silently would never report it.
    pub fn forget_silent_connections(&self) {
        match self {
            Self::Etcd(client) => client.forget_silent_connections(),
            Self::BuiltIn(client) => client.forget_connections(),
        }
    }
}

pub fn complete(values: Values, gets: &[String]) -> Result<Values, CoordinatorError> {
    match values.len() == gets.len() {
        true => Ok(values),
        false => Err(CoordinatorError::unavailable("its answer was incomplete")),
    }
}

/// It has a connection to itself, so a slow reader holds up no transaction.
pub enum Watch {
    Etcd(Box<etcd::Watch>),
    BuiltIn(Box<built_in::Watch>),
}

impl Watch {
    /// Ends once `next` has something to say. Until then etcd is not asked for heartbeats.
    /// Cancelling loses nothing.
    pub async fn await_news(&mut self) {
        if let Self::Etcd(watch) = self {
            watch.await_news().await;
        }
    }

    /// The next entries, or none as a heartbeat. An error means that some may have been missed.
    pub async fn next(&mut self) -> Result<Vec<Entry>, CoordinatorError> {
        match self {
            Self::Etcd(watch) => watch.next().await,
            Self::BuiltIn(watch) => watch.next().await,
        }
    }
}
