//! Listing and watching a prefix on one member of etcd.
//!
//! The watch is opened first, and the list is read at the revision where the watch began. The
//! other order would hide a restore between the two: etcd lets a watch wait for a revision that
//! is still to come.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::select_all;
use tokio::sync::mpsc;
use tokio::time::sleep;
use tonic::{Status, Streaming};

use super::endpoints::Endpoints;
use super::messages::{
    FILTER_OUT_DELETES, KeyValue, RangeRequest, WatchCreateRequest, WatchRequest, WatchResponse,
};
use super::rpc::{Connection, explain};
use super::vote::ClusterId;
use crate::coordinator::CoordinatorError;
use crate::coordinator::backend::{Entry, HEARTBEAT, PAGE_ENTRIES};

/// A read that was passed to a dead leader may hang for long after the election. So others follow it.
const PROBES_AFTER_HEARTBEATS: [u32; 4] = [1, 3, 4, 5];
const ELECTION_ERRORS: [&str; 2] = ["etcdserver: leader changed", "etcdserver: no leader"];
const PAUSE_IN_AN_ELECTION: Duration = Duration::from_millis(50);

pub struct Watch {
    connection: Connection,
    endpoints: Arc<Endpoints>,
    cluster: ClusterId,
    responses: Streaming<WatchResponse>,
    /// Keeps our half of the stream open.
    _requests: mpsc::Sender<WatchRequest>,
    prefix: Vec<u8>,
    /// The part of the list that is still to be read.
    unlisted: Option<RangeRequest>,
    revision: i64,
    /// What `await_news` has taken from the stream.
    arrived: Option<Result<Option<WatchResponse>, Status>>,
}

impl Watch {
    pub(super) async fn open(
        mut connection: Connection,
        endpoints: Arc<Endpoints>,
        prefix: Vec<u8>,
    ) -> Result<Self, Status> {
        let mut range_end = prefix.clone();
        *range_end.last_mut().expect("a prefix ends in a slash") += 1;
        let create = WatchCreateRequest {
            key: prefix.clone(),
            range_end: range_end.clone(),
            filters: vec![FILTER_OUT_DELETES],
        };
        let (requests, queue) = mpsc::channel(1);
        let queued = requests.try_send(WatchRequest { create });
        queued.expect("a new queue has room");
        let mut responses = connection.watch(queue).await?;
        let header = unbroken(responses.message().await?)?.header;
        let revision = header.revision;
        Ok(Self {
            connection,
            endpoints,
            cluster: ClusterId(header.cluster_id),
            responses,
            _requests: requests,
            unlisted: Some(RangeRequest {
                key: prefix.clone(),
                range_end,
                limit: PAGE_ENTRIES as i64,
                revision,
                ..RangeRequest::default()
            }),
            prefix,
            revision,
            arrived: None,
        })
    }

    pub async fn await_news(&mut self) {
        if self.unlisted.is_none() && self.arrived.is_none() {
            self.arrived = Some(self.responses.message().await);
        }
    }

    pub async fn next(&mut self) -> Result<Vec<Entry>, CoordinatorError> {
        let found = match self.unlisted.take() {
            Some(range) => self.list(range).await,
            None => self.follow().await,
        };
        let found = found.map_err(|status| CoordinatorError::Unavailable(explain(&status)))?;
        if self.endpoints.is_outvoted(self.cluster) {
            return Err(CoordinatorError::unavailable(
                "most of its servers are in another cluster",
            ));
        }
        let entries = found.into_iter().filter_map(|KeyValue { key, value }| {
            let key = String::from_utf8(key).ok()?;
            Some(Entry { key, value })
        });
        Ok(entries.collect())
    }

    async fn list(&mut self, range: RangeRequest) -> Result<Vec<KeyValue>, Status> {
        let page = self.connection.range(range.clone()).await?;
        if let Some(last) = page.kvs.last().filter(|_| page.more) {
            let key = [&last.key[..], &[0]].concat();
            self.unlisted = Some(RangeRequest { key, ..range });
        }
        Ok(page.kvs)
    }

    async fn follow(&mut self) -> Result<Vec<KeyValue>, Status> {
        // A linearizable read proves the connection and that the member is part of a quorum.
        // A ping or a progress request would prove only the first.
        let probes = PROBES_AFTER_HEARTBEATS.map(|beats| {
            let (connection, key) = (self.connection.clone(), self.prefix.clone());
            Box::pin(async move {
                sleep(HEARTBEAT * beats).await;
                read_revision(connection, key).await
            })
        });
        let known = self.revision;
        tokio::select! {
            biased;
            () = self.await_news() => {}
            (revision, ..) = select_all(probes) => {
                if revision? < known {
                    return Err(Status::aborted("etcd went back to an older revision"));
                }
            }
        }
        let Some(response) = self.arrived.take() else {
            return Ok(Vec::new());
        };
        let response = unbroken(response?)?;
        self.revision = self.revision.max(response.header.revision);
        Ok(response.events.into_iter().map(|event| event.kv).collect())
    }
}

/// An election fails the reads that it meets, but the member and its watch go on. Half of the nodes
/// are a quorum only while that watch lasts, and a lost site often takes etcd's leader along.
/// A split vote takes seconds, so it keeps trying. The caller gives up once another member answers.
async fn read_revision(mut connection: Connection, key: Vec<u8>) -> Result<i64, Status> {
    let probe = RangeRequest {
        key,
        ..RangeRequest::default()
    };
    loop {
        match connection.range(probe.clone()).await {
            Err(status) if ELECTION_ERRORS.contains(&status.message()) => {
                sleep(PAUSE_IN_AN_ELECTION).await;
            }
            answer => return Ok(answer?.header.revision),
        }
    }
}

fn unbroken(response: Option<WatchResponse>) -> Result<WatchResponse, Status> {
    response
        .filter(|response| !response.canceled && response.compact_revision == 0)
        .ok_or_else(|| Status::aborted("etcd ended the watch"))
}
